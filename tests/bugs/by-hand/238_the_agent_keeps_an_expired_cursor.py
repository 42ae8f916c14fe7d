"""The quarantine agent acts on each alarm exactly once, whenever it is killed. That includes a brief alarm during a restart of a moment,
some time after the agent was paused for longer than the retention, and caught up, and the cluster was restarted.
With a third argument, `control`, it is not paused."""
from feedkit import *

python_client()
RETENTION = 6
RULES = ".decl a(vm: symbol, port: number) .output a a(vm, port) :- open(vm, port)."


def start():
    environment = os.environ | {"CUTWATER_TOKEN": cluster.token("operator"), "PYTHONPATH": os.pathsep.join(sys.path[:2])}
    command = [sys.executable, "examples/quarantine/agent.py", cluster.folder / "agent.db", "--url", ",".join(cluster.urls())]
    return subprocess.Popen(command, env=environment, stdout=open(cluster.folder / "agent", "a"), stderr=subprocess.STDOUT)


def raise_alarm(vm):
    cluster.write("db", insert={"open": [[vm, 22]]})
    settled(cluster, "open")


with Cluster(network("open(vm: symbol, port: number)"), "--retention", f"{RETENTION}s") as cluster:
    cluster.call("operator", "PUT", "/v1/queries/alarms", RULES)
    told = lambda: (cluster.folder / "agent").read_text()
    await_action = lambda vm: wait_for(lambda: f"quarantine {vm}" in told(), 60) or unclear(f"no action on {vm}: {told()}")
    agent = start()
    try:
        raise_alarm("first"), await_action("first"), time.sleep(2)
        "control" in sys.argv or agent.send_signal(signal.SIGSTOP)
        raise_alarm("second")
        time.sleep(3 * RETENTION)
        agent.send_signal(signal.SIGCONT)
        await_action("second"), time.sleep(RETENTION)  # It has caught up, and gets progress.
        cluster.stop(), cluster.start(), time.sleep(RETENTION)
        agent.kill(), agent.wait()
        killed = time.time()
        raise_alarm("brief")
        cluster.write("db", delete={"open": [["brief", 22]]})
        raise_alarm("last")
        agent = start()
        await_action("last")
        if (away := time.time() - killed) >= RETENTION:
            unclear(f"the restart took {away:.1f} s")
        if "quarantine brief" not in told():
            broken(f"the agent was away for {away:.1f} s, and never acted on an alarm of that time: {told()!r}")
        holds("it has acted on the brief alarm")
    finally:
        agent.kill()
