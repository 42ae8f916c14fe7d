"""An upload that the store takes whole and never answers is repeated within seconds of the timeout.

With AWS_TIMEOUT=3s, the store reads the whole body of one part's PUT and then says nothing, as when a balancer or a
NAT loses the connection. All other requests work. In the control that one is answered.
"""

import os
import threading

import pytest
from harness import Cluster, eventually, wait_for
from harness.archives import BLOBS, Archive, start_with_parts
from harness.s3 import S3
from harness.steps import status


@pytest.mark.bug(1182)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_upload_that_is_never_answered_fails_in_its_timeout(trigger):
    s3, seen, ended = S3(os.environ["SEAWEEDFS"]), [], threading.Event()

    def hang(method, path):
        if method == "PUT" and "/parts/" in path and not seen:
            seen.append(path)
            ended.wait(120 * trigger)

    s3.intercept = hang
    with Cluster(BLOBS) as cluster:
        archive = Archive(cluster, s3.url, s3.environment | {"AWS_TIMEOUT": "3s"})
        archiver = start_with_parts(archive, "record")
        eventually(lambda: seen)
        cut = status(cluster)["cut"]
        has_caught_up = wait_for(lambda: archive.note()["cut"] > cut, 45)
        ended.set()
        assert has_caught_up, f"the lag is {archive.note()['lag_ms']} ms: {archiver.said()}"
