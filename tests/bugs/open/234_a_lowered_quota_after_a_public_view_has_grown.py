"""A public view grows well within a tenant's `memory`, and then the quota is lowered. A cut in which the tenant only shrinks must not end its query.

CONTROL=1 gives the tenant a write of its own between the growth and the revision.
"""

from kit import Cluster, broken, holds, os, time, unclear

NETWORK = (
    '[sources.s]\nschema = "s.dl"\n[views.entry]\nfrom = "s.entry"\npublic = true\n'
    '[views.host]\nfrom = "s.host"\ntenant_column = "tenant"\n'
)
FILES = {
    "s.dl": ".decl host(tenant: symbol, n: number)\n.decl entry(list: number, value: number)\n",
    "network.toml": NETWORK,
}
QUERY = ".decl answer(n: number)\n.output answer\nanswer(n) :- host(_, n), !entry(1, n)."


def read(position):
    return cluster.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")


with Cluster(FILES) as cluster:
    position = cluster.write("s", insert={"entry": [[1, 0]], "host": [["t", n] for n in range(5)]})
    cluster.register("t", "q", QUERY)
    read(position)
    time.sleep(1)
    for first in range(0, 20_000, 2000):
        position = cluster.write("s", insert={"entry": [[2, first + n] for n in range(2000)]})
        read(position)
    if os.environ.get("CONTROL"):
        read(position := cluster.write("s", delete={"host": [["t", 3]]}))
    time.sleep(1)
    cluster.define({"network.toml": NETWORK + '[quotas.default]\nmemory = "1MiB"\n'})
    preview = cluster.cli("apply", cluster.folder / "network.toml", "--preview")
    if cluster.cli("apply", cluster.folder / "network.toml").returncode or read(position)[0] != 200:
        unclear("the query did not outlast the revision")
    time.sleep(1)
    status, answer = read(cluster.write("s", delete={"host": [["t", 4]]}))
    (holds if status == 200 else broken)(
        f"after a deletion: {status} {answer.get('detail', '')}; the preview was {preview.stdout.strip()}"
    )
