"""A target that is slow keeps its sink, and one that is cut off loses it."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import eventually, wait_for
from harness.faults import filter_packets
from harness.sinks import Receiver, await_rows, select, start_sink

LARGE = [[f"{n:01000}", n] for n in range(12_000)]
"""More than the sockets' buffers hold."""


@pytest.mark.bug(316)
@pytest.mark.parametrize("table", ["alarms", "changes"])
def test_a_table_may_take_longer_than_the_lease_over_a_large_diff(cluster, postgres, table):
    sink = start_sink(cluster, postgres, "--lease", "4s", *(["--changes", table] if table == "changes" else []))
    eventually(lambda: select(postgres, "TABLE cutwater_sinks"))
    postgres.sql(f"""CREATE FUNCTION work() RETURNS trigger LANGUAGE plpgsql AS
        $$BEGIN PERFORM pg_sleep_until(now() + '12 s'); RETURN new; END$$;
        CREATE TRIGGER work BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION work()""")
    cluster.write("s", insert={"e": LARGE})
    await_rows(sink, postgres, [(len(LARGE),)], "SELECT count(*) FROM alarms")


@pytest.mark.bug(316)
def test_a_receiver_may_wait_for_longer_than_the_lease_before_it_reads(cluster):
    receiver = Receiver()
    sink = start_sink(cluster, receiver, "--lease", "4s")
    eventually(lambda: receiver.events)
    receiver.busy = 10
    for count, rows in enumerate([[["a", 1]], LARGE], 2):
        cluster.write("s", insert={"e": rows})
        assert wait_for(lambda count=count: len(receiver.events) == count), sink.said()


@pytest.mark.parametrize("rows", [[["a", 1]], LARGE[:100]], ids=["small", "large"])
def test_a_sink_that_is_cut_off_from_its_receiver_gives_up_before_the_post_times_out(cluster, rows):
    receiver = Receiver("127.0.0.2")
    sink = start_sink(cluster, receiver, "--lease", "4s")
    eventually(lambda: receiver.events)
    cluster.write("s", insert={"e": rows})
    eventually(lambda: len(receiver.events) == 2)
    filter_packets("ip daddr 127.0.0.2 drop")
    cluster.write("s", clear=["e"])
    assert wait_for(lambda: "did not answer" in sink.said(), 25), sink.said()


@pytest.mark.bug(316)
def test_a_table_may_be_locked_for_longer_than_the_lease(cluster, postgres):
    sink = start_sink(cluster, postgres, "--lease", "4s")
    await_rows(sink, postgres, [])
    with ThreadPoolExecutor() as threads:
        threads.submit(postgres.sql, "LOCK alarms IN SHARE MODE; SELECT pg_sleep(15)")
        eventually(lambda: postgres.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
        cluster.write("s", insert={"e": [[str(n), 1] for n in range(17_000)]})
    await_rows(sink, postgres, [(17_000,)], "SELECT count(*) FROM alarms")
    assert "Connection timed out" not in sink.said()
