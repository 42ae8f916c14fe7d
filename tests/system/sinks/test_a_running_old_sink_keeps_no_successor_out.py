"""A target comes to follow a restored cluster, though the old cluster's sink still runs.

That sink posts 20 diffs a second to a webhook. Or it is idle in Postgres, where the snapshot takes seconds.
"""

import subprocess
import threading
import time
from contextlib import ExitStack

import pytest
from harness import PORT, Cluster, Postgres, eventually, wait_for
from harness.sinks import ALARMS, FILES, Receiver, select, start_sink, stop, subscribe
from harness.steps import run

BOTH = pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])


def restored(old):
    run(old, "backup", old.folder / "backup")
    new = Cluster(FILES, port=PORT + 100)
    subprocess.run(
        [old.binary, "restore", old.folder / "backup", "--data", new.data()], check=True, capture_output=True
    )
    return new


@pytest.mark.bug(1480)
@BOTH
def test_a_webhook_comes_to_follow_the_successor(trigger):
    with Cluster(FILES) as old:
        subscribe(old, {"alarms": ALARMS})
        start_sink(old, receiver := Receiver(), "--lease", "2s")
        eventually(lambda: receiver.cursor)

        def write():
            for number in range(10**6 if trigger else 3):
                if done.is_set():
                    break
                old.append("s", insert={"e": [[f"old-{number}", 22]]})
                time.sleep(0.05)

        def has_new_row():
            return any(["new", 1] in it["changes"].get("alarms", {}).get("insert", []) for it in list(receiver.events))

        done, writer = threading.Event(), threading.Thread(target=write)
        with ExitStack() as stack:
            writer.start()
            stack.callback(writer.join)
            stack.callback(done.set)
            new = stack.enter_context(restored(old))
            new.write("s", insert={"e": [["new", 1]]})
            sink = start_sink(new, receiver)
            assert wait_for(has_new_row, 45), "the target stays at the dead history: " + sink.said()[-600:]


@pytest.mark.bug(1480)
@BOTH
def test_postgres_comes_to_follow_the_successor(trigger):
    with Cluster(FILES) as old, Postgres() as postgres:
        subscribe(old, {"alarms": ALARMS})
        old.write("s", insert={"e": [[f"vm-{number}", 22] for number in range(10**6)]})
        old_sink = start_sink(old, postgres)
        eventually(lambda: select(postgres, "SELECT count(*) FROM alarms") == [(10**6,)])
        with restored(old) as new:
            new.write("s", insert={"e": [["new", 1]]})
            if not trigger:
                stop(old_sink)
            sink = start_sink(new, postgres)
            has_new_row = wait_for(lambda: select(postgres, "SELECT vm FROM alarms WHERE port = 1"), 60, 1)
            assert has_new_row, "the target stays at the dead history: " + sink.said()[-600:]
