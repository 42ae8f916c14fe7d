"""Bug 141, again. feeds.md: "A `write` during which the cluster is restored exits with 1". Its lines have their own `producer`, and count their `seq` from 0.
No cut may have half of their transaction. With CONTROL=1 they count from 1."""
from feedkit import *

FIRST = 1 if os.environ.get("CONTROL") else 0
with Cluster(network("route(id: number)")) as cluster:
    cluster.write("db", insert={"route": [[100]]})
    cluster.cli("backup", cluster.folder / "backup", check=True)
    writer = subprocess.Popen([BINARY, "write", "db"], env=access(cluster), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    send = lambda seq, **transaction: print(json.dumps({"producer": "loader", "seq": seq} | transaction), file=writer.stdin, flush=True)
    send(FIRST, clear=["route"], insert={"route": [[1]]}, continued=True)
    writer.stdout.readline() or unclear("the first part was not written")
    cluster.stop()
    shutil.rmtree(cluster.data())
    subprocess.run([BINARY, "restore", cluster.folder / "backup", "--data", cluster.data()], check=True, capture_output=True)
    cluster.start()
    send(FIRST + 1, insert={"route": [[2]]})
    writer.communicate(timeout=90)
    routes = settled(cluster, "route")
    (holds if routes == [(100,)] and writer.returncode == 1 else broken)(f"`write` exited with {writer.returncode}, and `route` is {routes}; the old rows were [100], and the new [1, 2]")
