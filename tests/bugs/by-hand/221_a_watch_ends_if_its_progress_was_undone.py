"""A watch ends with `cursor_gone` if a restore has undone an event that it gave, and its positions never go backwards (bug 221's fix).
A subscriber has had `progress` for twenty writes. The folder of the cluster is put back to between its snapshot and those.
With a third argument, `control`, the cluster is only restarted."""
import math

from feedkit import *

cutwater = python_client()
RULES = ".decl a(vm: symbol) .output a a(vm) :- open(vm, 22)."
seen, stream = [], lambda: (cluster.folder / "command").read_text().splitlines()


def follow():
    try:
        with cutwater.Client(cluster.urls(), cluster.token("operator"), timeout=math.inf) as client:
            for event in client.watch("q"):
                seen.append(event.positions["db"])
    except cutwater.Refused as refusal:
        ended.append(refusal.code)


with Cluster(network("open(vm: symbol, port: number)")) as cluster:
    cluster.call("operator", "PUT", "/v1/queries/q", RULES)
    cluster.write("db", insert={"open": [["first", 22]]})
    ended, copy = [], cluster.folder / "copy"
    told = lambda: {"Python": seen, "cutwater watch": [json.loads(line)["positions"]["db"] for line in stream() if line.endswith("}")]}
    settled(cluster, "open")
    threading.Thread(target=follow, daemon=True).start()
    command = subprocess.Popen([BINARY, "watch", "q", "--progress", "--json"], env=access(cluster), stdout=open(cluster.folder / "command", "w"), stderr=subprocess.DEVNULL)
    try:
        wait_for(lambda: all(told().values()), 60) or unclear("no snapshot")
        cluster.stop(), shutil.copytree(cluster.data(), copy, ignore=lambda folder, names: [it for it in names if Path(folder, it).is_socket()]), cluster.start()
        last = [cluster.write("db", insert={"open": [[f"web-{n}", 443]]}) for n in range(20)][-1]
        wait_for(lambda: all(positions[-1] == last for positions in told().values()), 60) or unclear(f"no progress: {told()}")
        cluster.stop()
        if "control" not in sys.argv:
            shutil.rmtree(cluster.data()), copy.rename(cluster.data())
        counts = {name: len(positions) for name, positions in told().items()}
        cluster.start()
        has_gone_on = lambda name: len(told()[name]) > counts[name] + 1
        wait_for(lambda: (ended or has_gone_on("Python")) and (command.poll() is not None or has_gone_on("cutwater watch")), 90) or unclear(f"nothing comes: {told()}")
        if backwards := {name: positions for name, positions in told().items() if positions != sorted(positions)}:
            broken(f"positions went backwards within one watch, which raised nothing: {backwards}")
        holds(f"no position went backwards; Python's watch ended with {ended}")
    finally:
        command.kill()
