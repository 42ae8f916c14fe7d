import os

import pytest
from harness.s3 import S3


@pytest.fixture
def s3():
    return S3(os.environ.get("SEAWEEDFS") or pytest.skip("it needs SeaweedFS: name its program `weed` in SEAWEEDFS"))
