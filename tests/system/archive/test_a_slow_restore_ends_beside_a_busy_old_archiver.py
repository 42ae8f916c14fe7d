"""A restore ends, though the old cluster's archiver adds to the archive faster than the restore can read it.

The archiver adds about 130 kB/s. The new host reads the store at 125 kB/s, and the archive takes it over 30 s to read.
"""

import base64
import json
import os
import subprocess
import threading
import time

import pytest
from harness import PORT, Cluster
from harness.archives import BLOBS, Archive
from harness.relay import SlowLink

RATE = 125_000


class SharedLink(SlowLink):
    """All connections share the rate."""

    lock = threading.Lock()

    def pump(self, source, target, is_response):
        try:
            while data := source.recv(8192):
                if is_response:
                    with self.lock:
                        time.sleep(len(data) / self.rate)
                target.sendall(data)
            target.shutdown(2)
        except OSError:
            pass


@pytest.mark.bug(1352)
@pytest.mark.slow
@pytest.mark.timeout(400)
def test_a_slow_restore_ends_beside_a_busy_old_archiver(s3):
    with Cluster(BLOBS) as cluster:
        archive = Archive(cluster, s3.url, s3.environment)
        archiver, is_over = archive.start(), threading.Event()
        archive.catch_up()

        def write():
            while not is_over.wait(0.24):
                cluster.append("s", insert={"blob": [[base64.b64encode(os.urandom(32_000)).decode()]]})

        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        time.sleep(33)
        far = s3.environment | {"AWS_ENDPOINT_URL": SharedLink(PORT + 60, s3.environment["AWS_ENDPOINT_URL"], RATE).url}
        words = [cluster.binary, "restore", "--archive", s3.url, "--data", cluster.folder / "new"]
        try:
            done = subprocess.run(words, env=far, capture_output=True, text=True, timeout=270)
        except subprocess.TimeoutExpired as late:
            pytest.fail(
                f"the restore has not ended in 270 s, and has said {late.stderr}. The archiver: {archiver.said()}"
            )
        finally:
            is_over.set()
            writer.join()
        assert done.returncode == 0, done.stderr
        assert json.loads(done.stdout)["cut"] == json.loads(archive.try_restore().stdout)["cut"]
