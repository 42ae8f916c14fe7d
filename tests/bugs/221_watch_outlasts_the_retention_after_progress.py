"""A subscriber that has acknowledged every diff goes on after it was out of reach for longer than the retention, though `progress` events had followed.

With CONTROL=1 each subscriber is started anew when the link is back, and so resumes from the cursor that it has acknowledged.
"""
import math

from feedkit import *

cutwater = python_client()
RETENTION, CONTROL = 4, os.environ.get("CONTROL")
RULES = ".decl a(vm: symbol, port: number) .output a a(vm, port) :- open(vm, port)."


def follow(after):
    try:
        with cutwater.Client(proxy.url, cluster.token("operator"), timeout=math.inf) as client:
            for event in client.watch("library", after=after):
                if CONTROL and is_back and not after:
                    return
                if event.kind != "progress":
                    client.acknowledge("library", cursor=event.cursor)
                    seen.extend(vm for vm, _ in event.changes["library"].insert)
    except cutwater.Refused as refusal:
        seen.append(refusal.code)


def subscribe(after=None):
    environment = os.environ | {"CUTWATER_URL": proxy.url, "CUTWATER_TOKEN": cluster.token("operator"), "PYTHONPATH": os.pathsep.join(sys.path[:2])}
    agent = [sys.executable, "examples/quarantine/agent.py", cluster.folder / "agent.db", "--url", proxy.url]
    command = [BINARY, "watch", "command", "--ack", *(["--after", after] if after else [])]
    threading.Thread(target=follow, args=(after,), daemon=True).start()
    return [subprocess.Popen(words, env=environment, stdout=open(cluster.folder / name, "a"), stderr=subprocess.STDOUT) for name, words in (("agent", agent), ("command", command))]


with Cluster(network("open(vm: symbol, port: number)"), "--retention", f"{RETENTION}s") as cluster:
    for name in "alarms", "command", "library":
        cluster.call("operator", "PUT", f"/v1/queries/{name}", RULES)
    cluster.write("db", insert={"open": [["first", 22]]})
    proxy, seen, is_back = Proxy(PORT + 91, cluster.urls()[0]), [], False
    told = lambda: {"agent": (cluster.folder / "agent").read_text(), "command": (cluster.folder / "command").read_text(), "library": " ".join(seen)}
    lacking = lambda vm: {name: text[-300:] for name, text in told().items() if vm not in text}
    processes = subscribe()
    try:
        wait_for(lambda: not lacking("first"), 60) or unclear(f"no snapshot: {told()}")
        time.sleep(3)  # Each has acknowledged its snapshot, and has had progress since.
        processes[0].send_signal(signal.SIGSTOP)  # As when its machine is suspended.
        proxy.mode = "drop"
        cluster.write("db", insert={"open": [["second", 22]]})
        time.sleep(4 * RETENTION)
        cluster.write("db", insert={"open": [["brief", 22]]})
        settled(cluster, "open")
        cluster.write("db", delete={"open": [["brief", 22]]})
        settled(cluster, "open")
        proxy.mode, is_back = "pass", True
        processes[0].send_signal(signal.SIGCONT)
        if CONTROL:
            [process.kill() for process in processes]
            processes = subscribe("acked")
        wait_for(lambda: not lacking("brief"), 60)
        if missed := lacking("brief"):
            resumed = cluster.open("operator", "GET", "/v1/watch?queries=command&after=acked").status
            broken(f"these never heard of an alarm from within the retention, though `after=acked` answers {resumed}: {missed}")
        holds("all three have gone on")
    finally:
        [process.kill() for process in processes]
