"""A standby of `subscribe` goes on waiting while a proxy answers `429`."""

import json
import os
import signal
import sys
import time
from contextlib import suppress

import pytest
from harness import BINARY, PORT, ROOT, Cluster, Proxy, eventually, wait_for
from harness.command import Command, start
from harness.sinks import ALARMS, FILES, state, subscribe

PYTHON = """
import os, cutwater
for event in cutwater.Client(os.environ["CUTWATER_URL"], os.environ["CUTWATER_TOKEN"]).subscribe("s", lease=3):
    print(event, flush=True)
"""
TYPESCRIPT = f"""
import * as cutwater from {json.dumps(str(ROOT / "clients/typescript/dist/index.js"))};
const client = new cutwater.Client(process.env.CUTWATER_URL, process.env.CUTWATER_TOKEN);
for await (const event of client.subscribe("s", {{ leaseMs: 3000 }})) console.log(JSON.stringify(event));
"""
READERS = {
    "python": [sys.executable, "-c", PYTHON],
    "typescript": ["node", "--input-type=module", "-e", TYPESCRIPT],
    "rust": [BINARY, "subscription", "read", "s", "--lease", "3s"],
}
CASES = {
    f"{case}-{language}": (status, language)
    for case, status in [("trigger", 429), ("control", 503)]
    for language in ["python", "typescript"]
}
CASES["control-rust"] = (429, "rust")


class Limiting(Proxy):
    status = requests = 0

    def pump(self, source, target, is_response):
        with suppress(OSError):
            while data := source.recv(65536):
                self.requests += b"/events" in data
                if self.status and not is_response:
                    source.sendall(
                        b"HTTP/1.1 %d No\r\nconnection: close\r\ncontent-length: 6\r\n\r\n<html>" % self.status
                    )
                    break
                target.sendall(data)
        for end in (source, target):
            with suppress(OSError):
                end.shutdown(2)


@pytest.mark.bug(414)
@pytest.mark.parametrize("case", CASES)
def test_a_standby_outlasts_a_proxys_429(case):
    status, language = CASES[case]
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        first = start(cluster, *READERS["rust"][1:])
        eventually(lambda: state(cluster)["acked"])
        proxy = Limiting(PORT + 95, cluster.urls()[0])
        access = {"CUTWATER_URL": proxy.url, "CUTWATER_TOKEN": cluster.token("operator")}
        standby = Command(
            *READERS[language], environment=os.environ | access | {"PYTHONPATH": str(ROOT / "clients/python/src")}
        )
        eventually(lambda: proxy.requests > 3)

        proxy.status = status
        time.sleep(2)
        proxy.status = 0
        first.signal(signal.SIGKILL)
        cluster.write("s", insert={"e": [["vm-1", 22]]})

        wait_for(lambda: "vm-1" in standby.said() or standby.has_ended())
        assert "vm-1" in standby.said(), [line for line in standby.said().splitlines() if "Refused: " in line]
