"""Tenants whose names differ are two to the Postgres sink, though Postgres cannot store a NUL."""

import pytest
from harness import eventually, wait_for
from harness.command import start
from harness.sinks import ALARMS, await_rows, error_of, stop

WITH_NUL, REPLACED = "a\0", "a\ufffd"


def start_for(cluster, postgres, tenant):
    subject = f"tenant:{tenant}"
    cluster.ok(subject, "PUT", "/v1/queries/alarms", ALARMS)
    eventually(lambda: cluster.call(subject, "PUT", "/v1/subscriptions/s", {"queries": ["alarms"]})[0] in (200, 201))
    return start(cluster, "sink", "postgres", "s", "--database", postgres.url, "--token", cluster.token(subject))


@pytest.mark.bug(475)
@pytest.mark.parametrize("tenants", [(WITH_NUL, REPLACED), (REPLACED, WITH_NUL)], ids=["nul first", "nul second"])
def test_a_sink_does_not_take_the_tables_of_a_tenant_with_a_similar_name(cluster, postgres, tenants):
    sink = start_for(cluster, postgres, tenants[0])
    await_rows(sink, postgres, [])
    stop(sink)
    cluster.write("s", insert={"e": [["a", 1]]})
    sink = start_for(cluster, postgres, tenants[1])
    wait_for(lambda: sink.has_ended() or postgres.sql("TABLE alarms"))
    assert postgres.sql("TABLE alarms") == [] and "another tenant's" in error_of(sink)


def test_a_sink_goes_on_from_the_name_that_version_0_6_has_stored(cluster, postgres):
    sink = start_for(cluster, postgres, WITH_NUL)
    await_rows(sink, postgres, [])
    stop(sink)
    postgres.sql("ALTER TABLE cutwater_sinks DROP changes, DROP changes_file")
    postgres.sql(f"UPDATE cutwater_sinks SET tenant = '{REPLACED}'")
    for port in 1, 2:
        cluster.write("s", clear=["e"], insert={"e": [["a", port]]})
        sink = start_for(cluster, postgres, WITH_NUL)
        await_rows(sink, postgres, [("a", port)])
        stop(sink)
