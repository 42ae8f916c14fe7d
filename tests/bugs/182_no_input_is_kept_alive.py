"""Python: a loop of sound, confirmed writes keeps the inputs of the last 1,024 alive, if their rows are a built-in iterator: all that a `zip` or a
`csv.reader` refers to, open files too. No call fails. With CONTROL=1 the rows are given as lists. Run it in the repository's root."""
import csv
import gc
import io
import resource

from feedkit import *

cutwater, given = python_client(), list if os.environ.get("CONTROL") else lambda rows: rows
resident = lambda: int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize() >> 20

with Cluster(network("vm(id: symbol, zone: symbol)")) as cluster:
    producer = cutwater.Client(cluster.urls(), cluster.token("source:db")).producer("db")

    def replace():
        body = "".join(f"vm-{n:0200},zone-{n:0200}\n" for n in range(2500))  # 1 MB, as from an inventory's HTTP API.
        producer.write(clear=["vm"], insert={"vm": given(csv.reader(io.StringIO(body)))})

    replace(), replace()
    before = resident()
    for _ in range(100):
        replace()
    gc.collect()
    grown = resident() - before

    (file := cluster.folder / "vm.csv").write_text("vm-1,zone-1\n")
    descriptors = len(os.listdir("/proc/self/fd"))
    for _ in range(100):
        producer.write(insert={"vm": given(csv.reader(file.open()))})
    gc.collect()
    left = len(os.listdir("/proc/self/fd")) - descriptors
    (broken if grown > 100 or left > 50 else holds)(f"100 confirmed writes of 1 MB left {grown} MB in the writer, and 100 from a file left {left} files open")
