"""Bug 30 again: Python confirms a write that it did not make. A `write` raises Unavailable, and is written later. The cluster is restored to before it,
and the program writes its rows again. With CONTROL=1 the first write meets no outage. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
with Cluster(network("rule(id: number)")) as cluster:
    client = cutwater.Client(cluster.urls(), cluster.token("source:db"), timeout=3)
    producer = client.producer("db")
    cluster.cli("backup", cluster.folder / "backup", check=True)
    if os.environ.get("CONTROL"):
        producer.write(insert={"rule": [[1]]})
    else:
        cluster.stop()
        with contextlib.suppress(cutwater.Unavailable):
            producer.write(insert={"rule": [[1]]})
        cluster.start()
    wait_for(lambda: rows(cluster, "rule") == [(1,)], 30) or unclear("it was never written")

    cluster.stop()
    shutil.rmtree(cluster.data())
    subprocess.run([BINARY, "restore", cluster.folder / "backup", "--data", cluster.data()], check=True, capture_output=True)
    cluster.start()
    cluster.write("db")
    try:
        position = producer.write(insert={"rule": [[1]]})
    except cutwater.Error as error:
        holds(f"it says {error!r}")
    found = settled(cluster, "rule")
    holds("it is written") if found else broken(f"`write` gave position {position} after the restore, and the relation is empty; the log has {logged(cluster)}")
