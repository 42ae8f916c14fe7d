"""A proxy's 429 passes, even if its body is a problem as in RFC 9457."""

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
BODY = b'{"type":"about:blank","title":"Too Many Requests","status":429,"detail":"Rate limit exceeded"}'
CASES = {
    f"{case}-{it}": (kind, it)
    for case, kind in [("trigger", b"problem+json"), ("control", b"json")]
    for it in ["python", "typescript"]
}
CASES["control-rust"] = (b"problem+json", "rust")


class Limiting(Proxy):
    kind = requests = 0

    def pump(self, source, target, is_response):
        with suppress(OSError):
            while data := source.recv(65536):
                self.requests += b"/events" in data
                if self.kind and not is_response:
                    head = b"HTTP/1.1 429 No\r\nconnection: close\r\n"
                    head += b"content-type: application/%s\r\ncontent-length: %d\r\n\r\n"
                    source.sendall(head % (self.kind, len(BODY)) + BODY)
                    break
                target.sendall(data)
        for end in (source, target):
            with suppress(OSError):
                end.shutdown(2)


@pytest.mark.bug(414)
@pytest.mark.parametrize("case", CASES)
def test_a_standby_outlasts_a_proxys_429_with_a_problem(case):
    kind, language = CASES[case]
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        first = start(cluster, *READERS["rust"][1:])
        eventually(lambda: state(cluster)["acked"])
        proxy = Limiting(PORT + 95, cluster.urls()[0])
        access = {
            "CUTWATER_URL": proxy.url,
            "CUTWATER_TOKEN": cluster.token("operator"),
            "PYTHONPATH": str(ROOT / "clients/python/src"),
        }
        standby = Command(*READERS[language], environment=os.environ | access)
        eventually(lambda: proxy.requests > 3)
        proxy.kind = kind
        time.sleep(2)
        proxy.kind = 0
        first.signal(signal.SIGKILL)
        cluster.write("s", insert={"e": [["vm-1", 22]]})
        wait_for(lambda: "vm-1" in standby.said() or standby.has_ended())
        assert "vm-1" in standby.said(), [
            it for it in standby.said().splitlines() if "Refused: " in it or "Error: " in it
        ]
