"""Bug 156 on the command line. `cutwater write` is given rows as JSON in place of transactions. HTTP refuses each line with 400. The command must too, or write the rows.
With CONTROL=1 the columns are in the other order."""
from feedkit import *

given = [["vm-1", 22], ["vm-2", 443]]
with Cluster(network("open(vm: symbol, port: number)")) as cluster:
    done = cluster.cli("write", "db", input="".join(json.dumps(row[::-1] if os.environ.get("CONTROL") else row) + "\n" for row in given))
    found = settled(cluster, "open")
    (holds if done.returncode or found else broken)(f"it exits with {done.returncode} and prints {done.stdout.split()}; the relation has {found}, and the log {logged(cluster)}")
