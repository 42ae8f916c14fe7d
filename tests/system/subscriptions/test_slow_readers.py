"""A reader keeps its lease while it works through events that are too old to be acknowledged."""

import sys

import pytest
from harness import ROOT, Cluster, eventually, wait_for
from harness.command import Command
from harness.sinks import ALARMS, FILES, Receiver, start_sink, state, subscribe

PYTHON = """import cutwater, sys, time
for event in cutwater.Client(*sys.argv[1:]).subscribe("s", lease=6):
    time.sleep(0.5)"""
TYPESCRIPT = f"""import {{ Client }} from "{ROOT}/clients/typescript/dist/index.js";
for await (const event of new Client(...process.argv.slice(1)).subscribe("s", {{ leaseMs: 6000 }}))
    await new Promise((resolve) => setTimeout(resolve, 500));"""
READERS = {"python": [sys.executable, "-c", PYTHON], "typescript": ["node", "--input-type=module", "-e", TYPESCRIPT]}


@pytest.mark.parametrize("client", [pytest.param("rust", marks=pytest.mark.bug(361)), *READERS])
def test_a_reader_that_falls_behind_the_retention_keeps_its_lease(client):
    with Cluster(FILES, "--retention", "3s") as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        if client == "rust":
            receiver = Receiver()
            receiver.busy = 0.5
            reader = start_sink(cluster, receiver, "--lease", "6s")
        else:
            environment = cluster.access() | {"PYTHONPATH": str(ROOT / "clients/python/src")}
            access = environment["CUTWATER_URL"], cluster.token("operator")
            reader = Command(*READERS[client], *access, environment=environment)
        eventually(lambda: state(cluster)["acked"])
        lease = state(cluster)["lease"]

        for port in range(80):
            cluster.append("s", alone=True, insert={"e": [["vm", port]]})

        assert wait_for(lambda: (now := state(cluster))["lease"] != lease or now["lag_ms"] > 20_000), reader.said()
        assert state(cluster)["lease"] == lease and not reader.has_ended(), reader.said()
