"""An export begins anew as soon as `write --replace` has called the cluster. What is written must be the whole file."""
from feedkit import *


class Exporter(Proxy):
    def pump(self, source, target, is_response):
        file.write_text("0,vm-")
        super().pump(source, target, is_response)


with Cluster(network("blocked(id: number, vm: symbol)")) as cluster:
    file = cluster.folder / "blocked.csv"
    file.write_text("".join(f"{n},vm-{n}\n" for n in range(1000)))
    write = cluster.cli("write", "db", "--file", file, "--replace", "--url", Exporter(PORT + 80, cluster.urls()[0]).url)
    rows = settled(cluster, "blocked")
    (holds if len(rows) == 1000 else broken)(f"it exits with {write.returncode}, and leaves {len(rows)} rows: {write.stderr}")
