"""clients/python/README.md: "To be exact across its own crashes, a program gives a `name` that lasts, and the `seq` of its `latest_write`".
Such a program has been started again, and has not yet written, when the cluster is restored. No cut may have half of a transaction, and the
checkpoint may not pass over what was undone. With CONTROL=1 the cluster is only restarted. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
with Cluster(network("route(id: number)", "event(id: number)")) as cluster:
    client = cutwater.Client(cluster.urls(), cluster.token("source:db"))
    loader, agent = client.producer("db", "loader"), client.producer("db", "agent")
    loader.write(insert={"route": [[100]]})
    agent.write(insert={"event": [[1]]}, checkpoint="1")
    cluster.cli("backup", cluster.folder / "backup", check=True)
    agent.write(insert={"event": [[2]]}, checkpoint="2")
    loader.write(clear=["route"], insert={"route": [[1]]}, continued=True)
    loader, agent = (client.producer("db", name, seq=client.latest_write("db", name).seq) for name in ("loader", "agent"))

    cluster.stop()
    receipts = [loader.send(insert={"route": [[2]]}), agent.send(insert={"event": [[3]]}, checkpoint="3")]
    if not os.environ.get("CONTROL"):
        shutil.rmtree(cluster.data())
        subprocess.run([BINARY, "restore", cluster.folder / "backup", "--data", cluster.data()], check=True, capture_output=True)
    cluster.start()
    for receipt in receipts:
        try:
            receipt.result()
        except cutwater.Error as error:
            print("the producer says:", repr(error))
    routes, events, checkpoint = settled(cluster, "route"), settled(cluster, "event"), client.latest_write("db", "agent").checkpoint
    faults = [f"`route` is {routes}: neither the old rows nor the new"] * (routes not in ([(100,)], [(1,), (2,)]))
    faults += [f"the checkpoint is {checkpoint}, and `event` is {events}"] * (len(events) != int(checkpoint))
    broken("; ".join(faults)) if faults else holds(f"{routes}, {events}")
