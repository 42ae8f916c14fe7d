"""To release the cursor that a `held` notice names frees no other diff, also if a later notice has split that one.

A subscription has `hold_above` 5. A producer clears 1,000 rows by mistake, writes them again, and adds ten. The
reader is held at a diff that is merged for the quota `history`, and has those ten rows. While a person looks at it,
the quota is raised and the evaluators lose their folders. They have the single diffs again, so the reader is now
held at the mistake. The person releases the cursor of the ten rows. The control also gives that notice's `after`.
"""

import shutil
import signal
import threading
import time
from contextlib import suppress

import pytest
from harness import Cluster, events, eventually, processes, wait_for
from harness.steps import apply, numbers

NETWORK = 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", public = true }\nquotas.default.history = "%s"'
PATH = "/v1/subscriptions/x"
ROWS = [[n * 7919] for n in range(100, 1100)]


def read(cluster):
    """Gives the list into which a reader from `acked` puts its notices and diffs."""
    seen, response = [], cluster.open("tenant:t", "GET", PATH + "/events?after=acked&replay=false", timeout=300)

    def run():
        with suppress(OSError):
            seen.extend(event for kind, _, event in events(response) if kind in ("diff", "waiting"))

    threading.Thread(target=run, daemon=True).start()
    return seen


@pytest.mark.bug(1231)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_the_cursor_of_a_merged_notice_frees_none_of_its_parts(trigger):
    with Cluster({"s.dl": ".decl e(n: number)", "network.toml": NETWORK % "1KiB"}) as cluster:
        cluster.register("t", "q", ".decl q(n: number) .output q q(n) :- e(n).")
        cluster.write("s", insert={"e": ROWS})
        cluster.ok("tenant:t", "PUT", PATH, {"queries": ["q"], "hold_above": 5})
        with cluster.open("tenant:t", "GET", PATH + "/events") as response:
            cluster.ok("tenant:t", "POST", PATH + "/acks", {"cursor": next(events(response))[1]})
        cluster.write("s", clear=["e"])
        cluster.write("s", insert={"e": ROWS + numbers(10)})
        time.sleep(4)
        seen = read(cluster)
        eventually(lambda: seen)
        notice = seen[0]
        assert notice["rows"] == 10

        apply(cluster, {"network.toml": NETWORK % "1GiB"})
        evaluators = [node for node in cluster.nodes() if node["name"].startswith("query-")]
        processes.send([node["pid"] for node in evaluators], signal.SIGSTOP)
        for node in evaluators:
            shutil.rmtree(node["dir"])
        processes.send([node["pid"] for node in evaluators], signal.SIGKILL)
        eventually(lambda: seen[-1].get("rows") == 1000, 20)

        release = {"cursor": notice["cursor"]} | ({} if trigger else {"after": notice["after"]})
        cluster.ok("tenant:t", "POST", PATH + "/release", release)

        def deletes():
            return [len(it["changes"]["q"]["delete"]) for it in seen if it.get("changes")]

        wait_for(deletes, 8)
        assert not any(deletes()), f"ten inserts were released, and diffs came with these deletes: {deletes()}"
