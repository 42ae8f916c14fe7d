"""looking-inside.md: a preview's counts are those of the diff that each subscriber would get. A program has failed for longer than the
retention, and a subscriber waits with 2 rows. The mended rule gives those and 4 more, so the preview must count 4 inserts."""
import json
import shutil

from kit import *

NETWORK = "[sources.s]\nschema = 's.dl'\n[programs.hops]\nrules = 'hops.dl'\nmemory = '8MiB'\ninputs.edge = 's.edge'\n[views.hops]\nfrom = 'hops.out'\npublic = true\n"
HOPS = ".decl edge, out(a: number, b: number)\n.input edge\n.output out\nout(0, 0).\nout(b, n + 1) :- out(a, n), edge(a, b)%s.\n"

with Cluster({"network.toml": NETWORK, "s.dl": ".decl edge(a: number, b: number)\n", "hops.dl": HOPS % ""}, "--retention", "2s") as cluster:
    status = lambda: cluster.call("operator", "GET", "/v1/status")[1]
    cluster.register("t", "q", ".decl a(a: number, b: number) .output a a(a, b) :- hops(a, b).")
    position = cluster.write("s", insert={"edge": [[0, 1]]})
    assert cluster.call("tenant:t", "GET", f"/v1/queries/q/answer?at_least=s:{position}")[0] == 200
    cluster.write("s", insert={"edge": [[1, 0]]})
    if not wait_for(lambda: status()["programs"][0].get("failure"), 40):
        unclear("the program did not fail")
    # The source compacts its stream, and a program that starts with an empty disk then has no earlier cut.
    churn = {"edge": [[n, n] for n in range(10, 100_000)]}
    for _ in range(8):
        cluster.write("s", insert=churn), cluster.write("s", delete=churn)
    failed = status()["cut"]
    if not wait_for(lambda: status()["floor"] > failed, 40):
        unclear("the floor did not pass the failure")
    time.sleep(3)
    folders = [cluster.node(f"hops-{copy}")["dir"] for copy in (0, 1)]
    cluster.stop()
    for folder in folders:
        shutil.rmtree(folder)
    cluster.start()
    cluster.define({"hops.dl": HOPS % ", n < 5"})
    preview = cluster.cli("apply", cluster.folder / "network.toml", "--preview")
    counts = [(it["inserts"], it["deletes"]) for it in json.loads(preview.stdout)["queries"]]
    (holds if counts == [(4, 0)] else broken)(f"the preview counts {counts}")
