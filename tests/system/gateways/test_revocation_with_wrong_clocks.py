"""`revoke` voids every token that has been served, whatever the clocks of its issuer and of the gateways say."""

import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest
from harness import Cluster, eventually, network
from harness.clocks import SLOW_CLOCKS
from harness.faults import library, url

FILES = network("item(id: number)")


def status(cluster, token, gateway=None, target="/v1/queries"):
    headers = {"Authorization": f"Bearer {token}"}
    return httpx.get((gateway or cluster.urls()[0]) + target, headers=headers, trust_env=False, timeout=40).status_code


def verdict(cluster, token):
    return eventually(lambda: (code := status(cluster, token)) not in (307, 503) and code)


def with_settable_clocks(monkeypatch):
    cluster = Cluster(FILES, "--move-after", "1h", hosts=3)
    monkeypatch.setenv("LD_PRELOAD", library(cluster, SLOW_CLOCKS.replace("FOLDER", str(cluster.folder))))
    return cluster


def set_back(cluster, node, seconds, *clocks):
    for clock in clocks:
        (cluster.folder / f"{clock}-{node['pid']}").write_bytes(bytes(seconds))


@pytest.mark.bug(349)
@pytest.mark.parametrize("ahead", [3, 7200])
def test_a_token_from_the_future_is_either_never_served_or_voided(ahead):
    with Cluster(FILES) as cluster:
        token = cluster.token("tenant:t", 86400, iat=time.time() + ahead)
        assert verdict(cluster, token) == (200 if ahead < 4 else 401)
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "tenant:t"})
        assert verdict(cluster, token) == 401
        assert verdict(cluster, cluster.token("tenant:t", iat=int(time.time()))) == 200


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
