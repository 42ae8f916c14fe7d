"""Reads through HTTP, the command line and the Python client."""

import json
import signal

import pytest
from cutwater import Client, Refused
from harness import Cluster

FILES = {
    "s.dl": ".decl doc(t: symbol, user: symbol, d: symbol, size: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.doc = { from = "s.doc", tenant_column = "t" }',
}
ALL = ".decl q(d: symbol, size: number) .output q q(d, size) :- doc(_, _, d, size)."
OF_USER = (
    ".param user: symbol, least: number .decl q(d: symbol, size: number) .output q"
    " q(d, size) :- doc(_, user, d, size), size >= least."
)
DOCS = [["t", "007", f"doc-{n:04}", n % 7] for n in range(1000)]
ARGS = {"user": "007", "least": 0}


@pytest.fixture
def cluster():
    with Cluster(FILES) as cluster:
        cluster.register("t", "all", ALL)
        cluster.register("t", "of", OF_USER)
        cluster.append("s", insert={"doc": [*DOCS, ["other", "007", "secret", 1]]})
        yield cluster


def read(cluster, query, **body):
    return cluster.call("tenant:t", "POST", f"/v1/queries/{query}/read", json.dumps(body).encode())


def refusal(outcome):
    return outcome[0], outcome[1]["code"]


@pytest.mark.parametrize(("query", "args"), [("all", {}), ("of", ARGS)])
def test_a_row_that_stays_comes_in_exactly_one_page(cluster, query, args):
    rows, cuts = [], []
    with Client(cluster.urls(), cluster.token("tenant:t")) as client:
        for number, page in enumerate(client.pages(query, args, order=["-size"], limit=150)):
            rows += page.rows
            cuts.append(page.cut)
            # The row at which the page has ended goes, and one comes before it.
            cluster.append(
                "s", delete={"doc": [["t", "007", *page.rows[-1]]]}, insert={"doc": [["t", "007", str(number), 9]]}
            )
        with pytest.raises(Refused, match="no parameter"):
            client.read(query, {"nobody": 1})
    assert rows == sorted(((d, size) for _, _, d, size in DOCS), key=lambda row: (-row[1], row[0]))
    assert cuts == sorted(set(cuts))


def test_a_read_an_answer_and_a_question_reflect_the_write_before_them(cluster):
    for n in range(10, 16):
        cluster.append("s", insert={"doc": [["t", "007", "new", n]]})
        found = [
            lambda: read(cluster, "of", args=ARGS),
            lambda: cluster.call("tenant:t", "GET", "/v1/queries/all/answer"),
            lambda: cluster.call("tenant:t", "POST", "/v1/ask", {"rules": ALL}),
        ][n % 3]()
        assert ["new", n] in found[1]["rows"]


def test_no_read_waits_for_a_transaction_in_parts_and_either_copy_serves_a_page(cluster):
    first = read(cluster, "all", limit=999)[1]
    cluster.append("s", insert={"doc": [["t", "007", "part", 0]]}, continued=True)
    cluster.signal("query-0-0", signal.SIGSTOP)
    last = read(cluster, "all", page=first["next"])[1]
    cluster.signal("query-0-0", signal.SIGCONT)
    assert (last["rows"], last["next"]) == ([DOCS[-1][2:]], None)


def test_bad_reads_are_refused(cluster):
    for args in [
        {},
        {"user": "007"},
        ARGS | {"x": 1},
        ARGS | {"user": 7},
        ARGS | {"least": "0"},
        ARGS | {"least": 0.5},
    ]:
        assert refusal(read(cluster, "of", args=args)) == (400, "bad_argument")
    for body in [{"order": ["x"]}, {"order": ["d", "-d"]}, {"limit": 0}, {"at_least": {"x": 1}}, {"cursor": "x"}]:
        assert refusal(read(cluster, "all", **body)) == (400, "bad_body")
    token = read(cluster, "of", args=ARGS, limit=1)[1]["next"]
    assert refusal(read(cluster, "of", args=ARGS, page="x")) == (400, "bad_cursor")
    assert refusal(read(cluster, "of", args=ARGS | {"least": 1}, page=token)) == (400, "bad_cursor")
    assert refusal(read(cluster, "all", page=token)) == (410, "cursor_gone")
    assert refusal(read(cluster, "none")) == (404, "unknown_query")


def test_a_query_with_parameters_can_only_be_read(cluster):
    cluster.ok("tenant:t", "PUT", "/v1/subscriptions/named", {"queries": ["all"]})
    cluster.ok("tenant:t", "PUT", "/v1/subscriptions/every", {"queries": "*"})
    cluster.register("t", "later", OF_USER)
    cursor = cluster.ok("tenant:t", "GET", "/v1/queries/all/answer")["cursor"]
    for request in [
        ("GET", "/v1/queries/of/answer"),
        ("GET", "/v1/watch?queries=all,of"),
        ("POST", "/v1/acks", {"queries": ["all", "of"], "cursor": cursor}),
        ("POST", "/v1/queries/of/why", {"row": ["doc-0000", 0]}),
        ("POST", "/v1/ask", {"rules": OF_USER}),
        ("PUT", "/v1/subscriptions/new", {"queries": ["of"]}),
        ("PUT", "/v1/queries/all?replace=true", OF_USER),
    ]:
        assert refusal(cluster.call("tenant:t", *request)) == (409, "has_parameters"), request
    assert cluster.ok("tenant:t", "GET", "/v1/subscriptions/every")["queries"] == ["all"]
    scanning = OF_USER.replace("doc(_, user,", "contains(user, d), doc(_, _,")
    assert (
        "no parameter narrows" in cluster.ok("tenant:t", "PUT", "/v1/queries/scan", scanning)["warnings"][0]["message"]
    )


def test_the_command_takes_digits_for_a_symbol_too(cluster):
    command = "read of --tenant t --arg user=007 --arg least=6 --order -d --limit 2"
    done = cluster.cli(*command.split())
    assert done.stdout.split() == ["doc-0993", "6", "doc-0986", "6"] and "--page " in done.stderr
