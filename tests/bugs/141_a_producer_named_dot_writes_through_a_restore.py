"""Bug 141. feeds.md: "A `write` during which the cluster is restored exits with 1". Its lines are a transaction in parts, by a producer that is named `.`,
and their `seq`s are not consecutive. No cut may have half of that. With CONTROL=1 the producer has another name."""
from feedkit import *

with Cluster(network("route(id: number)")) as cluster:
    cluster.write("db", insert={"route": [[100]]})
    cluster.cli("backup", cluster.folder / "backup", check=True)
    writer = subprocess.Popen([BINARY, "write", "db"], env=access(cluster), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send(seq, **transaction):
        own = {"producer": "loader" if os.environ.get("CONTROL") else ".", "seq": seq}
        print(json.dumps(own | transaction), file=writer.stdin, flush=True)

    send(10, clear=["route"], insert={"route": [[1]]}, continued=True)
    writer.stdout.readline() or unclear("the first part was not written")
    cluster.stop()
    shutil.rmtree(cluster.data())
    subprocess.run([BINARY, "restore", cluster.folder / "backup", "--data", cluster.data()], check=True, capture_output=True)
    cluster.start()
    send(20, insert={"route": [[2]]})
    writer.communicate(timeout=90)
    routes = settled(cluster, "route")
    (holds if routes == [(100,)] and writer.returncode == 1 else broken)(f"`write` exited with {writer.returncode}, and `route` is {routes}; the old rows were [100], and the new [1, 2]")
