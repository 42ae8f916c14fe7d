"""The load balancer of the manual, and the proxy in deploy/, outwait every request that may send nothing for long."""

import re

import pytest
from harness import ROOT

UNITS = {"s": 1, "m": 60}


def seconds(path, pattern):
    number, unit = re.search(pattern + r" +(\d+) ?([sm])", (ROOT / path).read_text()).groups()
    return int(number) * UNITS[unit]


@pytest.mark.bug(1088)
def test_a_proxy_waits_as_long_as_the_commands():
    client = "".join(path.read_text() for path in (ROOT / "crates/client/src").glob("*.rs"))
    waits = dict(re.findall(r"const (\w+)_TIMEOUT: Duration = Duration::from_secs\((\d+)\)", client))
    longest = max(int(waits[name]) for name in ("PREVIEW", "BACKUP_IDLE", "RESPONSE"))
    assert seconds("docs/deployment.md", "idle timeout above") >= longest
    assert seconds("deploy/haproxy.cfg", "timeout server") > longest
