import os

import pytest
from harness import Postgres


@pytest.fixture
def new_bin():
    """The folder of the programs of Postgres 18."""
    return os.environ.get("NEW_POSTGRES") or pytest.skip("it needs Postgres 18: name its folder `bin` in NEW_POSTGRES")


@pytest.fixture
def new_postgres(new_bin):
    with Postgres(bin=new_bin) as postgres:
        yield postgres


@pytest.fixture(params=["installed", "18"])
def any_postgres(request):
    with Postgres(bin=request.getfixturevalue("new_bin") if request.param == "18" else None) as postgres:
        yield postgres
