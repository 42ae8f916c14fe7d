"""Tests of what is not Rust, against real clusters: the Python client, its example, the console and the documents."""

import gc

import pytest
from cluster import Demo, free_ports
from cutwater.gateways import Gateways
from cutwater.health import Health
from cutwater.producer import Producer
from postgres import Postgres


@pytest.fixture(autouse=True)
def close_clients():
    """A client that a test left open would go on calling its ports, where the next test's cluster is."""
    yield
    alive = gc.get_objects()
    # One whose constructor has refused lacks its attributes.
    for gateways in (each for each in alive if type(each) is Gateways and hasattr(each, "_process")):
        gateways.patience = 0
        gateways.close()
    for producer in (each for each in alive if type(each) is Producer and getattr(each, "_is_sending", False)):
        producer._close()
    # The checks of a client that is gone run on while a cycle of references holds them.
    for health in (each for each in alive if type(each) is Health):
        health.close()


@pytest.fixture
def port():
    with free_ports() as first:
        yield first


@pytest.fixture
def demo(tmp_path, port):
    with Demo.running(tmp_path, port) as demo:
        yield demo


@pytest.fixture
def postgres():
    with free_ports() as first, Postgres.running(first) as server:
        yield server
