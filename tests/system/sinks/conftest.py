import pytest
from harness import Cluster, Postgres
from harness.sinks import ALARMS, FILES, subscribe


@pytest.fixture
def cluster():
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        yield cluster


@pytest.fixture
def postgres():
    with Postgres() as postgres:
        yield postgres
