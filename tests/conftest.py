"""Tests of what is not Rust, against real clusters: the Python client, its example, the console and the documents."""

import tempfile
from pathlib import Path

import pytest
from cluster import Demo, free_ports
from postgres import Postgres


def pytest_itemcollected(item):
    if item.path.parent.name == "disks":
        item.add_marker("disk")


@pytest.fixture
def tmp_path():
    """Unlike pytest's, it is among the test's own temporary files."""
    return Path(tempfile.mkdtemp())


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
