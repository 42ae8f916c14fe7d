"""A reader that is behind the retention keeps its stream when its gateway is slow for a moment."""

import signal
import sys
import time

import pytest
from harness import ROOT, Cluster, eventually, wait_for
from harness.command import Command
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, subscribe

# Each is busy with its second event until a file exists.
PYTHON = """import cutwater, os, sys, time
for number, event in enumerate(cutwater.Client(*sys.argv[2:]).subscribe("s")):
    print(event, flush=True)
    while number and not os.path.exists(sys.argv[1]):
        time.sleep(0.1)"""
TYPESCRIPT = f"""import {{ Client }} from "{ROOT}/clients/typescript/dist/index.js";
import {{ existsSync }} from "node:fs";
for await (const event of new Client(...process.argv.slice(2)).subscribe("s")) {{
    console.dir(event, {{ depth: null }});
    while (event.kind !== "snapshot" && !existsSync(process.argv[1]))
        await new Promise((resolve) => setTimeout(resolve, 100));
}}"""
READERS = {"python": [sys.executable, "-c", PYTHON], "typescript": ["node", "--input-type=module", "-e", TYPESCRIPT]}


@pytest.mark.bug(357)
@pytest.mark.parametrize("client", ["rust", *READERS])
def test_a_gateways_pause_costs_a_busy_reader_no_event(client, tmp_path):
    with Cluster(FILES, "--retention", "3s") as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        receiver = Receiver()
        if client == "rust":
            reader = start_sink(cluster, receiver, "--lease", "60s")
        else:
            environment = cluster.access() | {"PYTHONPATH": str(ROOT / "clients/python/src")}
            access = environment["CUTWATER_URL"], cluster.token("operator")
            reader = Command(*READERS[client], tmp_path / "go", *access, environment=environment)
        eventually(lambda: state(cluster)["acked"])

        with receiver.lock:
            for name in ("vm-first", "vm-second"):
                cluster.write("s", alone=True, insert={"e": [[name, 1]]})
            eventually(lambda: state(cluster)["lag_ms"] > 10_000)
            for gateway in cluster.nodes("gateway"):
                cluster.signal(gateway["name"], signal.SIGSTOP)
                time.sleep(0.8)
                cluster.signal(gateway["name"], signal.SIGCONT)
            cluster.write("s", alone=True, insert={"e": [["vm-third", 1]]})
            eventually(lambda: state(cluster)["lag_ms"] > 19_000)
        (tmp_path / "go").touch()
        cluster.write("s", alone=True, insert={"e": [["vm-last", 1]]})

        def seen():
            return str(receiver.events) + reader.said()

        wait_for(lambda: "vm-last" in seen() or reader.has_ended())
        assert [seen().count(f"vm-{name}") for name in ("first", "second", "third", "last")] == [1] * 4, seen()
