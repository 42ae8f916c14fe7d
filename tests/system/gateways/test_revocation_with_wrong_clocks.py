"""`revoke` voids every token that has been served, whatever the clocks of its issuer and of the gateways say."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from harness import Cluster, eventually, network
from harness.faults import library, url

FILES = network("item(id: number)")
# Each process's clocks are behind by as many seconds as the files named for it have bytes.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    static int (*true_time)(clockid_t, struct timespec *);
    if (!true_time) true_time = dlsym(RTLD_NEXT, "clock_gettime");
    int result = true_time(clock, now);
    char name[512];
    struct stat file;
    snprintf(name, sizeof name, "FOLDER/%s-%d", clock == CLOCK_REALTIME ? "wall" : "steady", getpid());
    if ((clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) && !stat(name, &file)) now->tv_sec -= file.st_size;
    return result;
}
"""


def status(cluster, token, gateway=None, target="/v1/queries"):
    headers = {"Authorization": f"Bearer {token}"}
    return httpx.get((gateway or cluster.urls()[0]) + target, headers=headers, trust_env=False, timeout=40).status_code


def verdict(cluster, token):
    return eventually(lambda: (code := status(cluster, token)) not in (307, 503) and code)


def with_settable_clocks(monkeypatch):
    cluster = Cluster(FILES, "--move-after", "1h", hosts=3)
    monkeypatch.setenv("LD_PRELOAD", library(cluster, SHIM.replace("FOLDER", str(cluster.folder))))
    return cluster


def set_back(cluster, node, seconds, *clocks):
    for clock in clocks:
        (cluster.folder / f"{clock}-{node['pid']}").write_bytes(bytes(seconds))


@pytest.mark.bug(349)
@pytest.mark.parametrize("ahead", [3, 7200])
def test_a_token_from_the_future_is_void_even_after_a_restart(ahead):
    with Cluster(FILES) as cluster:
        token = cluster.token("tenant:t", 86400, iat=time.time() + ahead)
        assert verdict(cluster, token) == 200
        if ahead > 60:
            cluster.crash()
            cluster.start()
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "tenant:t"})
        assert verdict(cluster, token) == 401
        assert verdict(cluster, cluster.token("tenant:t", 86400, iat=int(time.time()) + ahead)) == 200


@pytest.mark.bug(349)
def test_an_absurd_iat_neither_outlasts_a_revocation_nor_locks_its_subject_out():
    with Cluster(FILES) as cluster:
        in_milliseconds = cluster.token("tenant:t", iat=int(time.time() * 1000))
        assert verdict(cluster, in_milliseconds) == 200
        assert verdict(cluster, cluster.token("tenant:t", iat=time.time() + 365 * 86400)) == 401
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "tenant:t"})
        assert verdict(cluster, in_milliseconds) == 401
        assert verdict(cluster, cluster.token("tenant:t", iat=int(time.time()))) == 200


def test_a_token_that_is_signed_during_a_revocation_is_told_to_try_again():
    with Cluster(FILES) as cluster, ThreadPoolExecutor() as pool:
        old = cluster.token("tenant:t", iat=time.time() - 1)
        revoking = pool.submit(cluster.ok, "operator", "POST", "/v1/revocations", {"subject": "tenant:t"})
        eventually(lambda: status(cluster, old) == 401)
        signed = time.time()
        code = status(cluster, cluster.token("tenant:t", iat=signed))
        assert code != 401 or time.time() - signed > 1
        revoking.result()


@pytest.mark.bug(349)
def test_a_gateway_whose_clock_is_behind_revokes_recent_tokens(monkeypatch):
    with with_settable_clocks(monkeypatch) as cluster:
        set_back(cluster, cluster.nodes("gateway", 3)[0], 600, "wall")
        token = cluster.token("tenant:t", iat=time.time() - 60)
        assert verdict(cluster, token) == 200
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "tenant:t"}, url=url(3))
        assert verdict(cluster, token) == 401


@pytest.mark.bug(349)
def test_a_gateway_whose_clock_is_days_behind_serves_good_tokens(monkeypatch):
    with with_settable_clocks(monkeypatch) as cluster:
        set_back(cluster, cluster.nodes("gateway", 3)[0], 2 * 86400, "wall")
        eventually(lambda: status(cluster, cluster.token("tenant:t", iat=time.time()), url(3)) == 200, 20)


@pytest.mark.slow
@pytest.mark.parametrize(
    "clocks",
    [pytest.param(["wall", "steady"], marks=pytest.mark.known_issue(358, match="is served")), ["steady"]],
    ids=["trigger", "control"],
)
def test_a_gateway_that_was_frozen_with_its_clocks_serves_no_revoked_token(clocks, monkeypatch):
    with with_settable_clocks(monkeypatch) as cluster:
        token, [gateway] = cluster.token("tenant:t"), cluster.nodes("gateway", 3)
        eventually(lambda: status(cluster, token, url(3), "/v1/gateways") == 200)
        began = time.monotonic()
        for pid in cluster.ups[3].pid, gateway["pid"]:
            os.kill(pid, signal.SIGSTOP)
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "tenant:t"}, url=url(1))
        set_back(cluster, gateway, int(time.monotonic() - began), *clocks)
        os.kill(gateway["pid"], signal.SIGCONT)
        code = status(cluster, token, url(3), "/v1/gateways")
        os.kill(cluster.ups[3].pid, signal.SIGCONT)
        assert code != 200, "the revoked token is served"
