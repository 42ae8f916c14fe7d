"""A transaction that is `alone` has a diff of its own, which names it. No tenant sees its `meta`."""

import json
import os
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count, islice, takewhile

import pytest
from cutwater import Cause, Client, Refused
from harness import Cluster, Feed, Postgres, network, node, wait_for
from harness.faults import leader_first
from harness.hosts import SixHosts
from harness.recovery import is_healthy
from harness.steps import apply

FILES = {
    "network.toml": """
        [sources.wall]
        schema = "s.dl"
        alone = true
        [sources.net]
        schema = "s.dl"
        [programs.p]
        rules = "p.dl"
        inputs.open = ["wall.open", "net.open"]
        [views.hole]
        from = ["p.hole"]
        tenant_column = "tenant"
    """,
    "s.dl": ".decl open(tenant: symbol, port: number)",
    "p.dl": ".decl open, hole(tenant: symbol, port: number) .input open .output hole hole(t, p) :- open(t, p).",
}
BACKLOG = 32_768
QUERY = ".decl out(port: number) .output out out(p) :- hole(_, p)."


def rows(*ports, tenant="ann"):
    return {"open": [[tenant, port] for port in ports]}


def client(cluster, subject):
    return Client(cluster.urls(), cluster.token(subject), timeout=120)


def begin(reader):
    """Registers the query, and gives a cursor of it."""
    reader.add_query("q", QUERY)
    return reader.answer("q").cursor


def diffs(reader, cursor):
    """The ports that each diff opens and closes, and its cause."""
    for event in reader.watch("q", after=cursor):
        if event.kind == "diff":
            change = event.changes["q"]
            yield sorted(port for (port,) in change.insert), sorted(port for (port,) in change.delete), event.cause


def post(cluster, source, endpoint="transactions", **body):
    return cluster.call(f"source:{source}", "POST", f"/v1/sources/{source}/{endpoint}", body)


def log(cluster, source, parameters=""):
    with cluster.open(f"source:{source}", "GET", f"/v1/sources/{source}/transactions{parameters}") as lines:
        return list(map(json.loads, lines))


def test_every_shortest_hole_is_seen_with_its_two_causes_through_failovers_and_a_replay():
    expected = [(*(([22], []) if at % 2 else ([], [22])), Cause("wall", at, {"n": at})) for at in range(1, 2001)]
    done = threading.Event()

    def churn():
        with client(cluster, "source:net") as writer:
            producer = writer.producer("net")
            for port in count(100):
                if done.wait(0.01):
                    return
                producer.write(insert=rows(port), delete=rows(port - 1))

    def of_the_hole(operator):
        return (diff for diff in diffs(operator, cursor) if diff[2] or 22 in diff[0] + diff[1])

    with (
        Cluster(FILES, hosts=3) as cluster,
        client(cluster, "operator") as operator,
        client(cluster, "source:wall") as writer,
        ThreadPoolExecutor() as pool,
    ):
        cursor, producer, churning = begin(operator), writer.producer("wall"), pool.submit(churn)
        live, seen = of_the_hole(operator), []
        try:
            for part, failing in enumerate(["cuts", "source-wall"]):
                for opened, closed, cause in expected[1000 * part :][:1000]:
                    producer.send(insert=rows(*opened), delete=rows(*closed), meta=cause.meta)
                host = leader_first(cluster, failing)[0]
                seen += islice(live, 10)
                cluster.crash(host)
                cluster.launch(host)
                seen += islice(live, 990)
                assert wait_for(lambda: is_healthy(cluster), 120)
        finally:
            done.set()
        churning.result()
        assert seen == expected
        folders = [each["dir"] for each in cluster.nodes() if each["role"] != "log"]
        cluster.stop()
        for folder in folders:
            shutil.rmtree(folder, ignore_errors=True)
        cluster.start()
        assert list(islice(of_the_hole(operator), 2000)) == expected


def test_a_batch_is_divided_where_it_says_and_a_hold_is_not():
    meta = {"user": "bob", "id": 2**70}
    with Cluster(FILES) as cluster, client(cluster, "operator") as operator, client(cluster, "tenant:ann") as tenant:
        cursors = begin(operator), begin(tenant)
        batch = [{"insert": rows(port)} for port in range(1, 6)]
        batch[2] |= {"alone": True, "meta": meta}
        post(cluster, "net", "batches", transactions=batch)
        cluster.write("wall", insert=rows(6), producer="p", seq=1, continued=True, follows={"net": 5})
        cluster.append("wall", insert=rows(7), alone=True)
        post(cluster, "wall", "batches", producer="p", seq=2, transactions=[{"insert": rows(8)}, {"insert": rows(9)}])
        post(cluster, "wall", "batches", transactions=[{}, {"insert": rows(9)}, {"clear": ["open"]}])

        for reader, cursor, shown in zip([operator, tenant], cursors, [meta, None], strict=True):
            assert list(islice(diffs(reader, cursor), 5)) == [
                ([1, 2], [], None),
                ([3], [], Cause("net", 3, shown)),
                ([4, 5], [], None),
                ([6, 7, 8, 9], [], None),
                ([], [6, 7, 8, 9], Cause("wall", 7)),
            ]
        event = next(event for event in operator.watch("q", after=cursors[0]) if event.cause)
        fact = operator.why("q", [3]).nodes[-1]
        assert (fact.position, fact.cut, fact.time, fact.meta) == (3, event.cut, event.time, meta)
        assert "bob" not in json.dumps(cluster.ok("tenant:ann", "POST", "/v1/queries/q/why", {"row": [3]}))
        assert (
            f"net:3, cut {event.cut}" in (said := cluster.cli("why", "q", "out(3)").stdout) and '"user":"bob"' in said
        )
        time = event.time.isoformat(timespec="milliseconds").replace("+00:00", "Z")
        batch[2] |= {"cut": event.cut, "time": time}
        assert wait_for(lambda: "cut" in log(cluster, "net", "?cuts=true")[-1], 30)
        assert log(cluster, "net") == [each | {"position": at} for at, each in enumerate(batch, 1)]
        cuts = [each["cut"] for each in log(cluster, "net", "?cuts=true")]
        assert cuts[0] == cuts[1] < event.cut < cuts[3] == cuts[4]


def test_bad_members_are_refused_and_a_retry_must_have_the_same():
    path, deep = "/v1/sources/net/transactions", json.loads("[" * 40 + "]" * 40)
    with Cluster(FILES) as cluster:
        for meta in ["x", [], {"a": "x" * 1017}, {"a": deep}, {"a": "\ud800"}]:
            assert post(cluster, "net", meta=meta)[0] == 400
        assert post(cluster, "net", alone=1)[0] == 400
        assert post(cluster, "net", alone=True, continued=True, producer="p", seq=1)[0] == 400
        assert post(cluster, "net", "batches", alone=True, transactions=[{}])[0] == 400
        first = {"producer": "p", "seq": 1, "meta": {"a": "x" * 1016}}
        assert cluster.write("net", **first) == cluster.write("net", **first) == 1
        assert [post(cluster, "net", **first | other)[0] for other in [{"meta": {}}, {"alone": True}]] == [409, 409]
        meta = {"a": [' " \\', 1.5, None]}
        cluster.ok("source:net", "POST", path, json.dumps({"meta": meta}, indent=2))
        assert log(cluster, "net")[1]["meta"] == meta


def test_a_long_backlog_refuses_more_of_its_kind_and_lets_other_sources_pass():
    with Cluster(FILES) as cluster, client(cluster, "operator") as operator:
        begin(operator)
        assert post(cluster, "wall", "batches", transactions=[{"alone": True}] * BACKLOG)[0] == 200
        more = {"transactions": [{"insert": rows(1)}] * BACKLOG}
        status, problem = cluster.once("source:wall", "POST", "/v1/sources/wall/batches", more)
        assert (status, problem["limit"]) == (503, "alone_backlog")
        cluster.write("net", insert=rows(2), alone=True)
        answer = operator.answer("q", at_least={"net": cluster.write("net", insert=rows(3))})
        assert answer.rows == {(2,), (3,)} and answer.positions["wall"] < BACKLOG


@pytest.mark.bug(329)
def test_no_batch_takes_a_source_beyond_its_backlog():
    with Cluster(FILES) as cluster, ThreadPoolExecutor() as pool:
        for source, each in ("net", {"alone": True}), ("wall", {"insert": rows(1)}):
            status, problem = post(cluster, source, "batches", transactions=[each] * (BACKLOG + 1))
            assert (status, problem.get("limit")) == (413, "alone_backlog")
        assert post(cluster, "net", "batches", transactions=[{"alone": True}] + [{}] * BACKLOG)[0] == 200

        def send(_):
            return cluster.once(
                "source:net", "POST", "/v1/sources/net/batches", {"transactions": [{"alone": True}] * 32_000}
            )[0]

        assert sorted(pool.map(send, range(4))) == [200, 503, 503, 503]


@pytest.mark.bug(329)
def test_a_full_backlog_refuses_a_single_transaction_but_not_its_retry():
    with SixHosts() as cluster:
        cluster.add(4)
        for server in [server for host in (1, 2, 3) for server in cluster.nodes("log", host=host)]:
            os.kill(server["pid"], signal.SIGSTOP)  # Without cuts, the backlog stays as it is.

        def send(how, endpoint, **body):
            return how("source:s", "POST", f"/v1/sources/s/{endpoint}", body | {"producer": "p"}, url=cluster.url(4))

        send(cluster.ok, "batches", seq=1, transactions=[{"alone": True}] * (BACKLOG - 2))
        answers = [send(cluster.once, "transactions", seq=BACKLOG + at, alone=True) for at in range(3)]
        assert (answers[-1][0], answers[-1][1].get("limit")) == (503, "alone_backlog"), answers
        last = max(at for at, (status, _) in enumerate(answers) if status == 200)
        assert send(cluster.call, "transactions", seq=BACKLOG + last, alone=True) == answers[last]


@pytest.mark.bug(329)
def test_a_retry_of_a_batch_larger_than_the_backlog_gets_its_position():
    with Cluster(FILES) as cluster:
        batch = {"producer": "p", "seq": 1, "transactions": [{"insert": rows(1)}] * 40_000}
        first = post(cluster, "net", "batches", **batch)
        apply(cluster, {"network.toml": FILES["network.toml"].replace("[programs.p]", "alone = true\n[programs.p]")})
        assert first[0] == 200
        assert post(cluster, "net", "batches", **batch) == first


def test_a_revision_makes_a_source_alone_and_a_backup_within_a_batch_has_all_of_it():
    with Cluster(FILES) as cluster:
        cluster.define({"network.toml": FILES["network.toml"].replace("[programs.p]", "alone = true\n[programs.p]")})
        assert cluster.cli("apply", cluster.folder / "network.toml").returncode == 0
        with client(cluster, "operator") as operator, ThreadPoolExecutor() as pool:
            cursor, backup = begin(operator), cluster.folder / "backup"
            live, taking = diffs(operator, cursor), None
            # A batch always waits behind the one that is being cut, so hardly any cut is between two.
            for first in count(0, 500):
                post(cluster, "net", "batches", transactions=[{"insert": rows(first + at)} for at in range(500)])
                if first:
                    assert [diff[2].position for diff in islice(live, 500)] == list(range(first - 499, first + 1))
                    taking = taking or pool.submit(cluster.cli, "backup", backup)
                    if taking.done():
                        break
        assert taking.result().returncode == 0
        cluster.restore(backup)
        with client(cluster, "operator") as operator:
            answer = operator.answer("q")
            end = answer.positions["net"]
            assert end >= 1000 and end % 500 == 0 and answer.rows == {(port,) for port in range(end)}
            cluster.write("net", delete=rows(0))
            assert next(diffs(operator, answer.cursor)) == ([], [0], Cause("net", end + 1))


def test_a_feed_nets_no_transactions_of_a_source_that_is_alone():
    files = network("hole(tenant: symbol, port: number)")
    files["network.toml"] = files["network.toml"].replace("[sources.db]", "[sources.db]\nalone = true")
    with Postgres() as postgres, Cluster(files) as cluster, client(cluster, "operator") as operator:
        postgres.sql("CREATE TABLE hole (tenant text PRIMARY KEY, port int NOT NULL)")
        with Feed(cluster, postgres) as feed:
            feed.await_stream()
            cursor, hole = begin(operator), "INSERT INTO hole VALUES ('ann', n); COMMIT; DELETE FROM hole; COMMIT;"
            postgres.sql(f"DO $$ BEGIN FOR n IN 1..100 LOOP {hole} END LOOP; END $$")
            postgres.sql("INSERT INTO hole VALUES ('end', 0)")
            seen = [diff[:2] for diff in takewhile(lambda diff: 0 not in diff[0], diffs(operator, cursor))]
    assert seen == [diff for port in range(1, 101) for diff in [([port], []), ([], [port])]]


def test_a_conditional_write_is_refused_once_its_source_has_changed():
    with Cluster(FILES) as cluster:
        assert cluster.write("net", insert=rows(1), if_positions={"net": 0}) == 1
        cluster.write("net")
        cluster.write("net", insert=rows(1))
        cluster.stop()
        cluster.start()
        assert [post(cluster, "net", if_positions={"net": at})[1]["code"] for at in [0, 4]] == ["source_changed"] * 2
        assert post(cluster, "net", if_positions={"wall": 0})[0] == 400
        rivals = [{"producer": f"p{n}", "seq": 1, "insert": rows(n), "if_positions": {"net": 1}} for n in range(2, 10)]
        with ThreadPoolExecutor(8) as pool:
            outcomes = list(pool.map(lambda rival: post(cluster, "net", **rival), rivals))
        assert sorted(status for status, _ in outcomes) == [200] + [409] * 7
        assert [post(cluster, "net", **rival) for rival in rivals] == outcomes
        assert len(log(cluster, "net")) == 4


TYPESCRIPT = """
const [url, token, operator, cursor, meta] = process.argv.slice(2);
const [writer, reader] = [new cutwater.Client(url, token), new cutwater.Client(url, operator)];
const transaction = { insert: { open: [["ann", 1]] }, meta: JSON.parse(meta), alone: true, ifPositions: { net: 0 } };
const producer = writer.producer("net");
const receipts = await Promise.all([producer.send(transaction), producer.send(transaction)]);
const code = await receipts[1].position().catch((error) => error.code);
for await (const event of reader.watch(["q"], { after: cursor })) {
  if (!event.cause) continue;
  console.log(JSON.stringify([code, event.cause]));
  break;
}
await reader.close();
"""
META = {"share": 0.30000000000000004, "$bigint": "x"}


def by_python(cluster, _):
    with client(cluster, "source:net") as writer:
        producer = writer.producer("net")
        receipts = [producer.send(insert=rows(1), meta=META, alone=True, if_positions={"net": 0}) for _ in range(2)]
        with pytest.raises(Refused, match="if_positions"):
            receipts[1].result()


def by_typescript(cluster, cursor):
    tokens = map(cluster.token, ["source:net", "operator"])
    said = node(TYPESCRIPT, cluster.urls()[0], *tokens, cursor, json.dumps(META))
    assert said == ["source_changed", {"source": "net", "position": 1, "meta": META}]


def by_command(cluster, _):
    words = ["write", "net", "-i", "open(ann, 1)", "--meta", json.dumps(META), "--alone", "--if-positions", "net:0"]
    assert cluster.cli(*words).stdout == "net:1\n"
    assert "if_positions" in cluster.cli(*words).stderr


@pytest.mark.parametrize("write_twice", [by_python, by_typescript, by_command])
def test_each_client_sends_the_members(write_twice):
    with Cluster(FILES) as cluster, client(cluster, "operator") as operator:
        cursor = begin(operator)
        write_twice(cluster, cursor)
        assert next(diffs(operator, cursor)) == ([1], [], Cause("net", 1, META))
        assert len(log(cluster, "net")) == 1
