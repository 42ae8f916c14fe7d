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
@pytest.mark.bug(1230)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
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


@pytest.mark.bug(1230)
@pytest.mark.timeout(300)
def test_questions_that_each_fit_alone_are_all_answered():
    """Each takes over half of the memory that there is for evaluations."""
    with limit(Cluster(FILES), "-d", 300 * 1024) as cluster:
        cluster.write("s", insert={"e": numbers(3000)})
        question = {"rules": RULES.replace("300", "100")}

        def ask(asker):
            status, answer = cluster.call(asker, "POST", "/v1/ask", question)
            return answer["rows"] if status == 200 else answer

        askers = [f"tenant:t{n}" for n in range(4)] + ["operator"] * 4
        with ThreadPoolExecutor(len(askers)) as pool:
            answers = list(pool.map(ask, askers))
        assert "a node has ended" not in cluster.log()
        assert answers == [[[2 * 100 * 3000 - 100 * 100]]] * len(askers)
