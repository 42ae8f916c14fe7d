"""After the upgrade, an archiver whose store has lost the archive says that it is empty.

0.8.0 archives to s3://… with AWS_ENDPOINT_URL. All is stopped and upgraded. The store then has nothing under that
URL, as when it has come back without its volume. In the control both halves run one build.
"""

import os

import pytest
from harness import BINARY, Cluster, eventually
from harness.archives import BLOBS, Archive
from harness.s3 import BUCKET, S3


@pytest.mark.bug(1183)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_an_empty_store_is_noticed_after_the_upgrade(trigger):
    s3 = S3(os.environ["SEAWEEDFS"])
    with Cluster(BLOBS, binary=os.environ["EARLIER_BINARY"] if trigger else BINARY) as cluster:
        archive = Archive(cluster, f"s3://{BUCKET}/path", s3.environment)
        archive.stop(archive.start())
        cluster.stop()
        assert s3.status(s3.port + 3, "DELETE", f"/buckets/{BUCKET}/path?recursive=true") == 204
        cluster.binary = BINARY
        cluster.start()
        archiver = archive.start()
        eventually(lambda: "is empty" in archiver.said() or "a backup is archived" in archiver.said())
        assert "is empty" in archiver.said(), archiver.said()


@pytest.mark.known_issue(1183, match="another archive has begun")
def test_an_empty_store_is_noticed_under_another_spelling_of_its_endpoint(cluster, s3):
    archive = Archive(cluster, f"s3://{BUCKET}/path", s3.environment)
    archive.stop(archive.start())
    assert s3.status(s3.port + 3, "DELETE", f"/buckets/{BUCKET}/path?recursive=true") == 204
    archive.environment["AWS_ENDPOINT_URL"] = s3.environment["AWS_ENDPOINT_URL"].replace("127.0.0.1", "localhost")
    archiver = archive.start()
    eventually(lambda: "Mount it again" in archiver.said() or "a backup is archived" in archiver.said())
    assert "Mount it again" in archiver.said(), "another archive has begun"
