"""The manual's statement gives the answer at a time, or else says that the table of changes has a gap there."""

import re

import pytest
from harness import ROOT, Cluster, eventually
from harness.sinks import ALARMS, FILES, LOW, await_rows, order_snapshot, select, start_sink, stop, subscribe
from harness.steps import await_floor

DOCUMENTED = re.search(r"```sql\n(.*?);\n```", (ROOT / "docs/sinks.md").read_text(), re.DOTALL)[1]
CHANGES = "--changes", "changes"
GAP = "gap in the record"


def at(postgres, time):
    statement = DOCUMENTED.replace("'exposed'", "'alarms'").replace("yesterday 12:00", time)
    return sorted(
        row for (row,) in postgres.sql(f"""SELECT coalesce("row"->>'vm', "row"::text) FROM ({statement}) t""")
    )


def has_gap(postgres, time):
    return any(GAP in row for row in at(postgres, time))


def write(cluster, **changes):
    """Gives the time of a cut that has the write."""
    position = cluster.write("s", **{verb: {"e": rows} for verb, rows in changes.items()})
    return cluster.ok("operator", "GET", f"/v1/queries/alarms/answer?partial=ok&at_least=s:{position}")["time"]


def await_time(sink, postgres, time):
    await_rows(sink, postgres, [(1,)], f"SELECT 1 FROM cutwater_sinks WHERE time > '{time}'")


@pytest.mark.bug(556)
@pytest.mark.parametrize("case", ["merged diff", "snapshot", "run without it", "short absence"])
def test_a_row_that_came_and_went_unrecorded_leaves_a_gap(postgres, case):
    with Cluster(FILES, "--retention", "8s" if case == "merged diff" else "10m") as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        sink = start_sink(cluster, postgres, *CHANGES)
        eventually(lambda: select(postgres, "TABLE cutwater_sinks"))
        before = write(cluster, insert=[["a", 1]])
        await_time(sink, postgres, before)
        write(cluster, insert=[["b", 1]])
        await_rows(sink, postgres, [("a", 1), ("b", 1)])
        stop(sink)
        during = write(cluster, insert=[["hole", 22]])
        closed = write(cluster, delete=[["hole", 22]])
        assert has_gap(postgres, during), "the sink has not come so far"
        if case == "merged diff":
            await_floor(cluster)
            await_floor(cluster)
        elif case == "snapshot":
            order_snapshot(cluster)
        elif case == "run without it":
            await_time(sink := start_sink(cluster, postgres), postgres, closed)
            stop(sink)

        sink = start_sink(cluster, postgres, *CHANGES)
        await_time(sink, postgres, write(cluster, delete=[["b", 1]]))
        after = write(cluster, insert=[["c", 1]])
        await_time(sink, postgres, after)

        assert at(postgres, during) == ["a", "b", "hole"] if case == "short absence" else has_gap(postgres, during)
        assert (at(postgres, before), at(postgres, after)) == (["a"], ["a", "c"])


@pytest.mark.bug(770)
@pytest.mark.parametrize("was_in_it", [True, False], ids=["removed", "new"])
def test_the_time_for_which_a_query_is_not_in_its_subscription_is_a_gap(cluster, postgres, was_in_it):
    def record(*queries):
        subscribe(cluster, {query: {"alarms": ALARMS, "low": LOW}[query] for query in queries})
        await_rows(sink, postgres, [(query,) for query in queries], "SELECT query FROM cutwater_sink_tables")

    sink = start_sink(cluster, postgres, *CHANGES)
    await_rows(sink, postgres, [])
    if not was_in_it:
        record("low")
    await_time(sink, postgres, before := write(cluster, insert=[["a", 1]]))
    await_time(sink, postgres, write(cluster, insert=[["b", 1]]))
    record("low")
    during = write(cluster, insert=[["hole", 22]])
    await_time(sink, postgres, write(cluster, delete=[["hole", 22]]))
    assert has_gap(postgres, during), "it has yet to be added"

    record("alarms", "low")
    await_time(sink, postgres, after := write(cluster, insert=[["c", 1]]))
    assert has_gap(postgres, during) and at(postgres, after) == ["a", "b", "c"]
    assert at(postgres, before) == ["a"] if was_in_it else has_gap(postgres, before)


RELATION = ".decl e(vm: symbol, port: number)\n"
FAILING = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.e = "s.e" }
        views.e = { from = "p.next", tenant_column = "vm" }""",
    "s.dl": RELATION,
    "p.dl": RELATION + ".input e .decl next(vm: symbol, port: number) .output next next(t, n + 1) :- e(t, n).",
}


@pytest.mark.bug(556)
def test_the_time_for_which_a_tenant_is_behind_is_a_gap(postgres):
    overflow = [["big", 2**63 - 1]]
    with Cluster(FAILING) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        sink = start_sink(cluster, postgres, *CHANGES, "--partial")
        await_time(sink, postgres, write(cluster, insert=[["big", 1]]))
        write(cluster, insert=overflow)
        during = write(cluster, insert=[["small", 1]])
        await_time(sink, postgres, during)
        assert has_gap(postgres, during)

        write(cluster, delete=overflow)
        await_rows(sink, postgres, [("{}",)], "SELECT behind::text FROM cutwater_sinks")
        after = write(cluster, delete=[["small", 1]])
        await_time(sink, postgres, after)
        assert has_gap(postgres, during) and at(postgres, after) == ["big"]


def test_a_table_that_takes_only_inserts_and_deletes_goes_on_working(cluster, postgres):
    postgres.sql("""CREATE TYPE sign AS ENUM ('insert', 'delete');
        CREATE TABLE changes (cut bigint, time timestamptz, query text, change sign, "row" jsonb)""")
    write(cluster, insert=[["a", 1]])
    sink = start_sink(cluster, postgres, *CHANGES)
    await_rows(sink, postgres, [("a", 1)])
    stop(sink)
    write(cluster, insert=[["b", 1]])
    order_snapshot(cluster)

    sink = start_sink(cluster, postgres, *CHANGES)
    await_rows(sink, postgres, [("insert",)] * 2, "SELECT change FROM changes")
    assert "takes no `gap`" in sink.said()


@pytest.mark.bug(1029)
def test_the_table_does_not_know_the_time_before_its_sink_began_or_while_that_runs_without_it(cluster, postgres):
    before = write(cluster, insert=[["hole", 22]])
    write(cluster, delete=[["hole", 22]])
    sink = start_sink(cluster, postgres, *CHANGES)
    await_rows(sink, postgres, [])
    quiet = write(cluster)
    await_time(sink, postgres, write(cluster, insert=[["a", 1]]))
    assert has_gap(postgres, before) and at(postgres, quiet) == []

    stop(sink)
    sink = start_sink(cluster, postgres)
    await_time(sink, postgres, during := write(cluster, insert=[["hole", 22]]))
    assert has_gap(postgres, during)
