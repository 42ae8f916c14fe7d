"""After a query has been replaced, its table has the new answer, or the sink stops before it changes a row."""

import pytest
from harness.sinks import LOW, await_rows, error_of, start_sink
from harness.steps import run

pytestmark = pytest.mark.bug(558)

ROWS = [("vm-1", 22), ("vm-2", 443)]


def replace(cluster, rules):
    run(cluster, "query", "add", "alarms", "--replace", "--rules", rules)


def test_with_the_same_columns_only_the_difference_is_written(cluster, postgres):
    cluster.write("s", insert={"e": ROWS})
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, ROWS)
    version = postgres.sql("SELECT xmin FROM alarms WHERE port = 22")
    replace(cluster, LOW)
    await_rows(sink, postgres, ROWS[:1])
    assert postgres.sql("SELECT xmin FROM alarms") == version


def test_with_other_columns_it_goes_on_once_the_table_is_dropped(cluster, postgres):
    cluster.write("s", insert={"e": ROWS})
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, ROWS)
    replace(cluster, ".decl q(name: symbol) .output q q(vm) :- e(vm, _).")
    assert "alter or drop it" in error_of(sink)
    assert sorted(postgres.sql("TABLE alarms")) == ROWS
    postgres.sql("DROP TABLE alarms")
    await_rows(start_sink(cluster, postgres), postgres, [("vm-1",), ("vm-2",)])
