"""A `write` with a checkpoint meets an outage, and is written later. Its producer writes something unrelated, and another producer deletes the row.
The retry of the first must raise `Ambiguous`, and not bring the row back. With CONTROL=1 it has no checkpoint. Run it in the repository's root."""
from feedkit import *

cutwater = python_client()
with Cluster(network("allow(id: number)", "alive(id: number)")) as cluster:
    proxy = Proxy(PORT + 80, cluster.urls()[0])
    producer = cutwater.Client(proxy.url, cluster.token("source:db"), timeout=2).producer("db")
    grant = lambda: producer.write(insert={"allow": [[1]]}, checkpoint=None if os.environ.get("CONTROL") else "offset-7")
    proxy.mode = "drop"
    with contextlib.suppress(cutwater.Unavailable):
        grant()
    proxy.mode = "pass"
    time.sleep(1)
    producer.write(insert={"alive": [[1]]})  # A heartbeat, with no checkpoint.
    assert settled(cluster, "allow") == [(1,)]
    cluster.write("db", delete={"allow": [[1]]}, producer="quarantine", seq=1)
    try:
        said = grant()
    except cutwater.Ambiguous:
        said = "Ambiguous"
    found, times = settled(cluster, "allow"), sum("allow" in it.get("insert", {}) for it in logged(cluster))
    (broken if found else holds)(f"the retry gave {said}; `allow` is {found}, and the log has the grant {times} times")
