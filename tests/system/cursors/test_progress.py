"""A subscriber that has acknowledged every diff goes on after more than the retention, whatever progress it has had."""

import json
import math
import signal
import threading
import time

import cutwater
import pytest
from harness import PORT, Cluster, Proxy, eventually, network, settled, wait_for
from harness.command import start, start_agent
from harness.folders import copy_aside, reseal, swap
from harness.steps import run

RETENTION = 4
FILES = network("open(vm: symbol, port: number)", "other(id: number)")
RULES = ".decl a(vm: symbol, port: number) .output a a(vm, port) :- open(vm, port)."


def register(cluster, *names, rules=RULES):
    for name in names:
        cluster.ok("operator", "PUT", f"/v1/queries/{name}", rules)


def raise_alarm(cluster, vm):
    cluster.write("db", insert={"open": [[vm, 22]]})
    settled(cluster, "open")


@pytest.mark.bug(221)
def test_the_agent_the_command_and_the_library_go_on_after_being_out_of_reach():
    seen = []

    def follow():
        try:
            with cutwater.Client(proxy.url, cluster.token("operator"), timeout=math.inf) as client:
                for event in client.watch("library"):
                    if event.kind != "progress":
                        client.acknowledge("library", cursor=event.cursor)
                        seen.extend(vm for vm, _ in event.changes["library"].insert)
        except cutwater.Refused as refusal:
            seen.append(refusal.code)

    def lacking(vm):
        told = {"agent": agent.said(), "command": command.said(), "library": " ".join(seen)}
        return {name: text[-300:] for name, text in told.items() if vm not in text}

    with Cluster(FILES, "--retention", f"{RETENTION}s") as cluster:
        register(cluster, "alarms", "command", "library")
        cluster.write("db", insert={"open": [["first", 22]]})
        proxy = Proxy(PORT + 91, cluster.urls()[0])
        threading.Thread(target=follow, daemon=True).start()
        agent = start_agent(cluster, proxy.url)
        command = start(cluster, "watch", "command", "--ack", CUTWATER_URL=proxy.url)
        eventually(lambda: not lacking("first"))
        time.sleep(3)  # Each has acknowledged its snapshot, and has had progress since.
        agent.signal(signal.SIGSTOP)  # As when its machine is suspended.
        proxy.mode = "drop"
        cluster.write("db", insert={"open": [["second", 22]]})
        time.sleep(4 * RETENTION)
        raise_alarm(cluster, "brief")
        cluster.write("db", delete={"open": [["brief", 22]]})
        settled(cluster, "open")
        proxy.mode = "pass"
        agent.signal(signal.SIGCONT)
        assert wait_for(lambda: not lacking("brief")), lacking("brief")


@pytest.mark.parametrize(
    "begins_with_acked",
    [
        pytest.param(False, id="acknowledges progress", marks=pytest.mark.bug(221)),
        pytest.param(True, id="began with acked", marks=pytest.mark.bug(221)),
    ],
)
def test_a_watch_with_progress_goes_on_after_it_was_suspended(begins_with_acked):
    def write_elsewhere(seconds):
        for _ in range(2 * seconds):
            cluster.append("db", insert={"other": [[time.time_ns()]]})
            time.sleep(0.5)

    with Cluster(FILES, "--retention", f"{RETENTION}s") as cluster:
        register(cluster, "q")
        cluster.write("db", insert={"open": [["first", 22]]})
        proxy = Proxy(PORT + 91, cluster.urls()[0])
        if begins_with_acked:
            run(cluster, "watch", "q", "--ack", "--count", 1, "--at-least", "db:1")
        flags = ["--after", "acked"] if begins_with_acked else ["--ack"]
        watch = start(cluster, "watch", "q", "--progress", *flags, CUTWATER_URL=proxy.url)
        eventually(lambda: watch.said() if begins_with_acked else "first" in watch.said())
        write_elsewhere(3)
        watch.signal(signal.SIGSTOP)
        write_elsewhere(3)  # A progress event is on its way.
        proxy.mode = "drop"
        cluster.write("db", insert={"open": [["second", 22]]})
        write_elsewhere(4 * RETENTION)
        proxy.mode = "pass"
        watch.signal(signal.SIGCONT)
        wait_for(lambda: "second" in watch.said() or watch.has_ended())
        assert "second" in watch.said(), f"it has not gone on: {watch.said()[-600:]}"


@pytest.mark.slow
@pytest.mark.bug(221)
def test_a_watch_whose_progress_was_undone_does_not_go_backwards(tmp_path):
    """It has had progress for twenty writes, and the folder is put back to between its snapshot and those."""
    seen, refusals = [], []

    def follow():
        try:
            with cutwater.Client(cluster.urls(), cluster.token("operator"), timeout=math.inf) as client:
                seen.extend(event.positions["db"] for event in client.watch("q"))
        except cutwater.Refused as refusal:
            refusals.append(refusal.code)

    def printed():
        lines = [line for line in command.said().splitlines() if line.startswith("{") and line.endswith("}")]
        return [json.loads(line)["positions"]["db"] for line in lines]

    with Cluster(FILES) as cluster:
        register(cluster, "q", rules=".decl a(vm: symbol) .output a a(vm) :- open(vm, 22).")
        raise_alarm(cluster, "first")
        threading.Thread(target=follow, daemon=True).start()
        command = start(cluster, "watch", "q", "--progress", "--json")
        eventually(lambda: seen and printed())
        cluster.stop()
        copies = copy_aside([cluster.data()], tmp_path)
        cluster.start()
        for n in range(20):
            last = cluster.write("db", insert={"open": [[f"web-{n}", 443]]})
        eventually(lambda: seen[-1] == printed()[-1] == last)
        cluster.stop()
        swap(copies)
        reseal(cluster, 1)
        before = len(seen), len(printed())
        cluster.start()
        eventually(lambda: refusals or len(seen) > before[0] + 1, 90)
        eventually(lambda: command.has_ended() or len(printed()) > before[1] + 1, 90)
        assert seen == sorted(seen) and printed() == sorted(printed())


@pytest.mark.slow
@pytest.mark.bug(238)
def test_the_agent_acts_on_an_alarm_during_a_brief_restart_long_after_a_pause():
    """It was paused for longer than the retention and caught up, and then the cluster was restarted."""
    retention = 6

    def await_action(vm):
        eventually(lambda: f"quarantine {vm}" in agent.said())

    with Cluster(FILES, "--retention", f"{retention}s") as cluster:
        register(cluster, "alarms")
        agent = start_agent(cluster, ",".join(cluster.urls()))
        raise_alarm(cluster, "first")
        await_action("first")
        time.sleep(2)
        agent.signal(signal.SIGSTOP)
        raise_alarm(cluster, "second")
        time.sleep(3 * retention)
        agent.signal(signal.SIGCONT)
        await_action("second")
        time.sleep(retention)  # It has caught up, and gets progress.
        cluster.stop()
        cluster.start()
        time.sleep(retention)
        agent.process.kill()
        agent.process.wait()
        killed = time.monotonic()
        raise_alarm(cluster, "brief")
        cluster.write("db", delete={"open": [["brief", 22]]})
        raise_alarm(cluster, "last")
        agent = start_agent(cluster, ",".join(cluster.urls()))
        await_action("last")
        assert time.monotonic() - killed < retention, "the restart took too long to tell"
        assert "quarantine brief" in agent.said()
