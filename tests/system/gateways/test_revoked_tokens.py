"""`cutwater revoke` voids a subject's earlier tokens, at every gateway and for good."""

import os
import signal
import time

import httpx
from harness import Cluster, events, eventually, wait_for
from harness.operated import FILES, QUERY, Operated
from harness.steps import STEADY, run


def codes(urls, token):
    headers = {"Authorization": f"Bearer {token}"}
    return {httpx.get(f"{url}/v1/queries", headers=headers, timeout=40, trust_env=False).status_code for url in urls}


def served(url, token):
    """What a gateway tells an operator's token of its own knowledge."""

    def get(path):
        return httpx.get(url + path, headers={"Authorization": f"Bearer {token}"}, timeout=40, trust_env=False)

    paths = {path for path in ("/v1/views", "/v1/gateways") if get(path).status_code == 200}
    return paths | {line for line in get("/metrics").text.splitlines() if line.startswith("cutwater_")}


def test_earlier_tokens_are_void_through_a_restart_and_a_restore():
    with Cluster(FILES, "--shards", 1, *STEADY) as cluster:
        cluster.register("t", "q", QUERY)
        void = [cluster.token("tenant:t"), cluster.cli("token", "tenant:t").stdout.strip()]
        stream = events(cluster.open("tenant:t", "GET", "/v1/watch?queries=q"))
        assert next(stream)[0] == "snapshot"
        assert cluster.call("tenant:u", "POST", "/v1/revocations", {"subject": "tenant:t"})[0] == 403
        assert cluster.call("operator", "POST", "/v1/revocations", {"subject": "t"})[0] == 400

        run(cluster, "revoke", "tenant:t")
        good = [cluster.token("tenant:t", iat=int(time.time())), cluster.token("tenant:u")]
        assert codes(cluster.urls(), void[1]) <= {401, 503}
        cluster.write("s", insert={"item": [[1]]})
        ((kind, _, error),) = (event for event in stream if event[0] not in ("comment", "progress"))
        assert (kind, error["code"]) == ("error", "token_expired")

        run(cluster, "backup", cluster.folder / "backup")
        for step in (
            lambda: None,
            lambda: (cluster.crash(), cluster.start()),
            lambda: cluster.restore(cluster.folder / "backup"),
        ):
            step()
            eventually(lambda: all(cluster.once(None, "GET", "/readyz", url=url)[0] == 200 for url in cluster.urls()))
            assert [codes(cluster.urls(), token) for token in void] == [{401}, {401}]
            eventually(lambda: all(codes(cluster.urls(), token) == {200} for token in good))


def test_whoever_has_the_secret_goes_on_and_the_tokens_that_it_gives_out_end_one_generation_at_a_time():
    with Cluster(FILES, "--shards", 1, *STEADY) as cluster:
        tokens = []
        for _ in range(2):
            tokens.append(cluster.cli("token", "operator").stdout.strip())
            assert wait_for(lambda: codes(cluster.urls(), tokens[-1]) == {200})
            run(cluster, "revoke", "operator")
            assert wait_for(lambda: all(codes(cluster.urls(), token) == {401} for token in tokens))
            run(cluster, "status")

        # A signer learns the generation from a refusal, and its clock then has no say.
        sign = cluster.token
        cluster.token = lambda who: sign(who, cutwater_generation=0)
        generation = cluster.call("operator", "GET", "/v1/queries")[1]["generation"]
        for iat in 0, time.time() + 86400:
            token = sign("operator", cutwater_generation=generation, iat=iat)
            assert wait_for(lambda token=token: codes(cluster.urls(), token) == {200})


def test_a_gateway_that_cannot_get_the_revocation_serves_nobody():
    with Operated("--shards", 1) as cluster:
        token, (first, _, third) = cluster.token("tenant:t"), cluster.urls()
        eventually(lambda: codes([third], token) == {200})
        os.kill(cluster.ups[3].pid, signal.SIGSTOP)
        cluster.ok("operator", "POST", "/v1/revocations", {"subject": "tenant:t"}, url=first)
        assert codes([third], token) == {503}
        operator = cluster.token("operator")
        assert served(third, operator) == {"cutwater_cut_log_up 0"}
        assert cluster.once("operator", "GET", "/v1/hosts/127.0.0.1", url=third)[0] == 503
        os.kill(cluster.ups[3].pid, signal.SIGCONT)
        eventually(lambda: codes([third], token) == {401})
        eventually(lambda: served(third, operator) > {"/v1/views", "/v1/gateways", "cutwater_cut_log_up 1"})

        # To the third, that is as if it were cut off.
        cluster.crash(1, 2)
        eventually(lambda: served(third, operator) == {"cutwater_cut_log_up 0"})
