"""A machine that has asked to join, and has never run, does not stop the cluster at its next restart."""

import subprocess

import pytest
from harness import eventually
from harness.hosts import Hosts
from harness.recovery import await_more_cuts
from harness.steps import run, status

NEW = "127.0.0.4"


def has_joined(cluster):
    """By the registry's catalog. `/v1/status` goes by its gateway's, which may be behind."""
    return {200: True, 404: False}[cluster.call("operator", "GET", f"/v1/hosts/{NEW}")[0]]


def fail(cluster, why, *flags):
    cluster.launch(4, *flags, join=True)
    assert cluster.ups.pop(4).wait(60) == 1
    assert why in cluster.log(4)


def with_tls(cluster):
    make = "openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=x"
    subprocess.run(make.split(), cwd=cluster.folder, check=True, capture_output=True)
    fail(cluster, "if, and only if", "--tls-cert", cluster.folder / "cert", "--tls-key", cluster.folder / "key")
    assert not has_joined(cluster)


def with_too_few_files(cluster):
    binary, cluster.binary = cluster.binary, cluster.folder / "limited"
    cluster.binary.write_text(f'#!/bin/sh\nulimit -n 64\nexec "{binary}" "$@"\n')
    cluster.binary.chmod(0o700)
    fail(cluster, "open files")
    cluster.binary = binary
    assert has_joined(cluster)


def dies_once_it_has_asked(cluster):
    cluster.ok("operator", "PUT", f"/v1/hosts/{NEW}", {})


def dies_as_it_returns_from_a_drain(cluster):
    cluster.join(4)
    eventually(lambda: (NEW, "healthy") in [(it["name"], it["health"]) for it in status(cluster)["hosts"]])
    run(cluster, "drain", NEW)
    cluster.empty(4)
    dies_once_it_has_asked(cluster)


def restart_the_first_three(cluster):
    await_more_cuts(cluster)
    cluster.stop()
    for host in 1, 2, 3:
        cluster.launch(host)


@pytest.mark.bug(418)
@pytest.mark.parametrize(
    "join", [with_tls, with_too_few_files, dies_once_it_has_asked, dies_as_it_returns_from_a_drain]
)
def test_the_cluster_restarts_without_it(join):
    with Hosts() as cluster:
        cluster.add()
        join(cluster)
        restart_the_first_three(cluster)
        cluster.add(1)
        cluster.assert_serves_all(1)


def test_it_is_waited_for_once_a_later_attempt_has_succeeded():
    with Hosts() as cluster:
        cluster.add()
        with_too_few_files(cluster)
        cluster.join(4)
        restart_the_first_three(cluster)
        cluster.await_warning(1, f"has yet to hear {NEW}")
