"""`cutwater watch` waits for its snapshot as long as `cutwater answer` does: a gateway holds either for up to 30 s while a view is behind.

With CONTROL=1 the watch has an `--at-least` that is long reached, which is all that gives it that time.
"""
from concurrent.futures import ThreadPoolExecutor

from feedkit import *

cutwater = python_client()
FILES = {"network.toml": '[sources.db]\nschema = "db.dl"\n[programs.p]\nrules = ["db.dl", "p.dl"]\ninputs.open = ["db.open"]\n[views.seen]\nfrom = ["p.seen"]\n',
         "db.dl": ".decl open(vm: symbol)", "p.dl": ".input open .decl seen(vm: symbol) .output seen seen(vm) :- open(vm)."}
with Cluster(FILES) as cluster, ThreadPoolExecutor() as threads:
    cluster.call("operator", "PUT", "/v1/queries/q", ".decl a(vm: symbol) .output a a(vm) :- seen(vm).")
    cluster.write("db", insert={"open": [["first"]]})
    cluster.call("operator", "GET", "/v1/queries/q/answer?at_least=db:1")
    copies = [node["pid"] for node in cluster.nodes("program")]
    [os.kill(pid, signal.SIGSTOP) for pid in copies]
    cluster.write("db", insert={"open": [["second"]]})
    time.sleep(1)
    # By this name a client learns of no other gateway, so no short stall makes it move and use up its attempts.
    cluster.urls = lambda: [f"http://localhost:{PORT}"]
    answer = threads.submit(cluster.cli, "answer", "q")
    watch = threads.submit(cluster.cli, "watch", "q", "--count", 1, *(["--at-least", "db:1"] if os.environ.get("CONTROL") else []))
    client = cutwater.Client(cluster.urls(), cluster.token("operator"), timeout=1)
    library = threads.submit(next, client.watch("q"))
    time.sleep(18)
    [os.kill(pid, signal.SIGCONT) for pid in copies]
    if "second" not in answer.result().stdout:
        unclear(f"no answer came either: {answer.result().stderr}")
    if error := library.exception():
        broken(f"the answer came, and Python's watch raised {error!r}")
    holds("all have waited") if "second" in watch.result().stdout else broken(f"the answer came, and the watch said {watch.result().stderr}")
