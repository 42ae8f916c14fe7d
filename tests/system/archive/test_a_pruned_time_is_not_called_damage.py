"""What is pruned while a restore reads it is no damage. The restore begins again, or says which times are left.

The restore has listed the backups and is then paused, until the archiver has pruned that backup and its records.
"""

import signal
import subprocess

import pytest
from harness import eventually
from harness.archives import Archive


@pytest.mark.bug(1355)
@pytest.mark.parametrize("is_named", [False, True], ids=["latest", "named"])
def test_a_pruned_time_is_not_called_damage(cluster, s3, is_named):
    archive, fetched = Archive(cluster, s3.url, s3.environment), []
    archiver = archive.start("--keep", "8s")
    archive.catch_up()
    cluster.write("s", insert={"blob": [["a"]]})
    time = archive.catch_up()
    archiver.signal(signal.SIGSTOP)

    def pause(method, path):
        if method == "GET" and "/backups/" in path and "list-type" not in path and not fetched:
            restore.send_signal(signal.SIGSTOP)
            fetched.append(path)
            archiver.signal(signal.SIGCONT)

    s3.intercept = pause
    words = [cluster.binary, "restore", "--archive", s3.url, "--as-copy", "--data", cluster.folder / "new"]
    restore = subprocess.Popen(
        [*words, *["--at", time] * is_named], env=s3.environment, stderr=subprocess.PIPE, text=True
    )
    eventually(lambda: fetched and "has nothing before" in archive.try_restore("--at", time).stderr)
    restore.send_signal(signal.SIGCONT)
    said = restore.communicate()[1]
    assert "good time" not in said, said
    assert restore.returncode == 0 or is_named and "has nothing before" in said, said
