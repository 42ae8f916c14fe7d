"""The audit log of a running cluster."""

import json
import signal

import httpx
import pytest
from cluster import Cluster, wait_for

RULES = '.decl answer(vm: symbol)\n.output answer\nanswer(vm) :- exposed(_, vm, _), vm != "a-private-name".'


@pytest.fixture
def path(tmp_path):
    return tmp_path / "audit.jsonl"


@pytest.fixture
def cluster(tmp_path, port, path):
    with Cluster.up(tmp_path, port, "--audit-log", path) as cluster:
        yield cluster


def read(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]] if path.exists() else []


def summaries(path, count):
    wait_for(lambda: len(read(path)) >= count)
    return ["{subject} {action} {outcome}: {method} {path} {status} {code}".format(**line) for line in read(path)]


def test_it_says_who_registered_deleted_or_was_refused_and_holds_no_token_and_no_row(cluster, path):
    acme, expired = cluster.token("tenant:acme"), cluster.token("tenant:acme", "0s")
    write, rows = "/v1/sources/infra/transactions", '{"insert": {"route": [["acme", "a-private-name", "b"]]}}'
    for method, target, token, body in [
        ("POST", write, cluster.token("source:infra"), rows),
        ("PUT", "/v1/queries/mine", acme, RULES),
        ("GET", "/v1/queries/mine/answer", acme, None),
        ("PUT", "/v1/queries/typo", acme, RULES + ' "a-private-name"'),
        ("POST", write, acme, rows),
        ("GET", f"/v1/queries/{acme}/answer?token={acme}", expired, None),
        ("DELETE", "/v1/queries/mine", acme[:-2], None),
        ("DELETE", "/v1/queries/mine", acme, None),
    ]:
        cluster.request(method, target, token, content=body)
    assert summaries(path, 6) == [
        "tenant:acme register done: PUT /v1/queries/mine 201 None",
        "tenant:acme register refused: PUT /v1/queries/typo 400 bad_query",
        "tenant:acme access refused: POST /v1/sources/infra/transactions 403 forbidden",
        "None access refused: GET /v1/queries/{name}/answer 401 token_expired",
        "None delete refused: DELETE /v1/queries/{name} 401 bad_token",
        "tenant:acme delete done: DELETE /v1/queries/mine 204 None",
    ]
    assert {(line["gateway"], line["peer"]) for line in read(path)} == {("gateway-0", "127.0.0.1")}
    assert not any(secret in path.read_text() for secret in ["a-private-name", *acme.split("."), *expired.split(".")])
    assert path.stat().st_mode & 0o077 == 0


def test_it_says_who_changed_the_hosts(cluster, path):
    operator = cluster.token("operator")
    cluster.request("POST", "/v1/hosts/127.0.0.1/drain", operator)
    cluster.request("PUT", "/v1/hosts/other", operator, json={})
    cluster.request("POST", "/v1/hosts/other/drain", operator)
    cluster.request("PUT", "/v1/shards", operator, json={"shards": 2})
    assert summaries(path, 4) == [
        "operator drain refused: POST /v1/hosts/127.0.0.1/drain 409 host_conflict",
        "operator join done: PUT /v1/hosts/other 200 None",
        "operator drain done: POST /v1/hosts/other/drain 204 None",
        "operator reshard done: PUT /v1/shards 204 None",
    ]


def test_it_says_who_looked_inside_and_not_at_which_row(cluster, path):
    acme, operator = cluster.token("tenant:acme"), cluster.token("operator")
    cluster.request("POST", "/v1/queries/mine/why", acme, content='{"row": ["a-private-name"]}')
    for target, token in [("/v1/relations/infra/route", operator), ("/v1/tenants/queries", operator)]:
        cluster.request("GET", target, token)
    assert summaries(path, 3) == [
        "tenant:acme why refused: POST /v1/queries/mine/why 404 unknown_query",
        "operator show done: GET /v1/relations/infra/route 200 None",
        "operator list_all done: GET /v1/tenants/queries 200 None",
    ]
    assert "a-private-name" not in path.read_text()


def test_a_client_that_disconnects_before_the_answer_is_recorded_all_the_same(cluster, path):
    acme = cluster.token("tenant:acme")
    cluster.signal(signal.SIGSTOP, "log-0", "log-1", "log-2")
    with pytest.raises(httpx.TimeoutException):
        cluster.request("DELETE", "/v1/queries/mine", acme, timeout=0.5)
    assert summaries(path, 1) == ["tenant:acme delete unknown: DELETE /v1/queries/mine None None"]
    cluster.signal(signal.SIGCONT, "log-0", "log-1", "log-2")


def test_a_flood_of_refusals_is_counted_and_hides_nobody_else(cluster, path):
    acme, flood = cluster.token("tenant:acme"), 0
    with httpx.Client(base_url=cluster.gateways[0], trust_env=False) as client:
        while not any(line["action"] == "suppressed" for line in read(path)):
            flood += sum(client.get("/v1/status").status_code == 401 for _ in range(50))
        assert client.get("/v1/status", headers={"Authorization": f"Bearer {acme}"}).status_code == 403
    wait_for(lambda: sum(line.get("count", 1) for line in read(path)) == flood + 1)
    assert len(read(path)) < flood
    assert [line["status"] for line in read(path) if line["subject"] == "tenant:acme"] == [403]


def test_the_file_can_be_rotated_and_one_that_cannot_be_written_stops_no_request(cluster, path):
    acme = cluster.token("tenant:acme")
    path.rename(path.with_suffix(".1"))
    path.mkdir()
    assert cluster.request("PUT", "/v1/queries/mine", acme, content=RULES).status_code == 201
    wait_for(lambda: cluster.metric("audit_log_lost_lines_total") == 1)
    path.rmdir()
    cluster.request("DELETE", "/v1/queries/mine", acme)
    assert summaries(path, 1) == ["tenant:acme delete done: DELETE /v1/queries/mine 204 None"]
