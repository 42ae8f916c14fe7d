"""operations.md: "Never replace a second host of the same log while `cutwater_logs_catching_up` is above 0". It must be, while a log server is gone."""
from kit import *

with Cluster({"s.dl": ".decl item(n: number)\n", "network.toml": '[sources.s]\nschema = "s.dl"\n'}) as c:
    lines = lambda: str(c.call("operator", "GET", "/metrics")[1]).splitlines()
    value = lambda name: [line.split()[-1] for line in lines() if line.startswith(f'cutwater_{name}{{node="log-0"')]
    wait_for(lambda: value("logs_catching_up") == ["0"], 60) or unclear("it never caught up")
    c.signal("log-0", signal.SIGSTOP)
    wait_for(lambda: value("node_up") == ["0"], 60) or unclear("it never fell silent")
    holds("it is 1") if wait_for(lambda: value("logs_catching_up") == ["1"], 10) else broken(f"it is {value('logs_catching_up')}")
