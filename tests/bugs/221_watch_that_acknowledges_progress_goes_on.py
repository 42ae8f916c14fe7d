"""Bug 221. `cutwater watch --ack --progress` is suspended for longer than the retention. It has acknowledged every diff, and `after=acked` works, so it must go on.
With CONTROL=1 it has no --progress."""
from feedkit import *

RETENTION = 4
with Cluster(network("open(vm: symbol)", "other(id: number)"), "--retention", f"{RETENTION}s") as cluster:
    cluster.call("operator", "PUT", "/v1/queries/q", ".decl a(vm: symbol) .output a a(vm) :- open(vm).")
    cluster.write("db", insert={"open": [["first"]]})
    proxy, told = Proxy(PORT + 91, cluster.urls()[0]), (cluster.folder / "told").read_text
    command = [BINARY, "watch", "q", "--ack", *([] if os.environ.get("CONTROL") else ["--progress"])]
    watch = subprocess.Popen(command, env=access(cluster) | {"CUTWATER_URL": proxy.url}, stdout=open(cluster.folder / "told", "a"), stderr=subprocess.STDOUT)

    def write_elsewhere(seconds):
        for _ in range(2 * seconds):
            cluster.write("db", insert={"other": [[random.randrange(1 << 30)]]})
            time.sleep(0.5)

    try:
        wait_for(lambda: "first" in told(), 60) or unclear(told())
        write_elsewhere(3)
        watch.send_signal(signal.SIGSTOP)
        write_elsewhere(3)  # A progress event is on its way.
        proxy.mode = "drop"
        cluster.write("db", insert={"open": [["second"]]})
        write_elsewhere(4 * RETENTION)
        proxy.mode = "pass"
        watch.send_signal(signal.SIGCONT)
        wait_for(lambda: "second" in told() or watch.poll() is not None, 60)
        resumed = cluster.open("operator", "GET", "/v1/watch?queries=q&after=acked").status
        holds("it has gone on") if "second" in told() else broken(f"`after=acked` answers {resumed}, and the watch said {told()[-600:]}")
    finally:
        watch.kill()
