import os

import pytest
from harness import Cluster
from harness.archives import BLOBS
from harness.s3 import S3


def start_s3():
    return S3(os.environ.get("SEAWEEDFS") or pytest.skip("it needs SeaweedFS: name its program `weed` in SEAWEEDFS"))


s3, other_s3 = (pytest.fixture(start_s3, name=name) for name in ("s3", "other_s3"))


@pytest.fixture
def cluster():
    with Cluster(BLOBS) as cluster:
        yield cluster
