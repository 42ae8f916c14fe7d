"""A cluster's sink leaves a target that follows a later restore of the archive from which it has come itself.

The later one is of an earlier time. A third restore lies between the two, or the first has yet to archive.
"""

import pytest
from harness import Cluster, wait_for
from harness.archives import Archive
from harness.sinks import ALARMS, FILES, Receiver, start_sink, stop, subscribe


def rows_of(receiver):
    rows = set()
    for event in list(receiver.events):
        change = event["changes"].get("alarms", {})
        rows = set() if event["event"] == "snapshot" else rows - {it[0] for it in change.get("delete", [])}
        rows |= {it[0] for it in change.get("insert", [])}
    return rows


def deliver(cluster, receiver, vm):
    sink = start_sink(cluster, receiver, "--lease", "2s")
    cluster.write("s", insert={"e": [[vm, 22]]})
    assert wait_for(lambda: rows_of(receiver) == {vm}), sink.said()
    stop(sink)


@pytest.mark.bug(1481)
@pytest.mark.parametrize("case", ["a_third_restore", "before_it_archives", "control"])
def test_a_restore_of_an_archive_names_all_that_it_replaces(case):
    with Cluster(FILES) as first:
        subscribe(first, {"alarms": ALARMS})
        archive, receiver = Archive(first), Receiver()
        archiver = archive.start()
        archive.catch_up()
        time_of_first = archive.catch_up()
        archive.stop(archiver)
        first.stop()
        with archive.restore()[0] as second:
            if case != "before_it_archives":
                archive.start(cluster=second)
                archive.catch_up(second)
                archive.catch_up(second)
            deliver(second, receiver, "dead")
            second.crash()
            if case == "a_third_restore":
                with archive.restore("--at", time_of_first)[0] as third:
                    archive.start(cluster=third)
                    archive.catch_up(third)
                    archive.catch_up(third)
            with archive.restore("--at", time_of_first)[0] as last:
                deliver(last, receiver, "live")
                second.start()
                sink = start_sink(second, receiver)
                wait_for(lambda: sink.has_ended() or rows_of(receiver) != {"live"})
                assert rows_of(receiver) == {"live"}, "the target is taken back"
