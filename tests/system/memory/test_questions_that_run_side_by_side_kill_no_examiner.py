"""Tenants' questions that run side by side kill no examiner.

Every process may take 300 MiB (`ulimit -d`). Four tenants each `ask` a question, within their quotas, that joins a
view of 3,000 rows with itself. In the control they ask one after the other, and each gets that `429`.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster
from harness.faults import limit
from harness.steps import numbers

FILES = {
    "s.dl": ".decl e(n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.e = { from = "s.e", public = true }',
}
RULES = """.decl p(a: number, b: number) .decl q(n: number) .output q
p(a, b) :- e(a), e(b), a < 300.
p(b, a) :- p(a, b).
q(n) :- n = count : { p(_, _) }.
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "trigger",
    [pytest.param(True, marks=pytest.mark.known_issue(1230, match="killed nodes")), False],
    ids=["trigger", "control"],
)
def test_questions_that_run_side_by_side_kill_no_examiner(trigger):
    with limit(Cluster(FILES), "-d", 300 * 1024) as cluster:
        cluster.write("s", insert={"e": numbers(3000)})

        def ask(tenant):
            return cluster.once(f"tenant:t{tenant}", "POST", "/v1/ask", {"rules": RULES}, timeout=10)[0]

        for _ in range(2):
            with ThreadPoolExecutor(4 if trigger else 1) as pool:
                statuses = list(pool.map(ask, range(4)))
            ends = [line for line in cluster.log().splitlines() if "a node has ended" in line]
            assert not ends, f"the questions got {statuses}, and killed nodes:\n" + "\n".join(ends)
