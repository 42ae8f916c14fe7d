"""Tests of what is not Rust, against real clusters: the Python client, its example, the console and the documents."""

import pytest
from cluster import Demo, free_ports
from postgres import Postgres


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
