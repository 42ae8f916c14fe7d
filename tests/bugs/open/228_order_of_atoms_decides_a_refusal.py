"""Two orders of the literals of one rule must both be taken, or both be refused."""
from kit import Cluster, broken, holds

FILES = {
    "s.dl": ".decl stop(at: number)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.stop]\nfrom = "s.stop"\npublic = true\n',
}
QUERY = """
.decl answer(at: number, hops: number)
.output answer
answer(x, 0) :- stop(x).
answer(x, n + 1) :- {}, before = count : {{ stop(y), y < n }}, before < 3.
"""

with Cluster(FILES) as cluster:
    orders = ["answer(n, _), answer(x, n)", "answer(x, n), answer(n, _)"]
    outcomes = [cluster.call("tenant:t", "PUT", f"/v1/queries/q{at}", QUERY.format(orders[at])) for at in (0, 1)]
    codes = [code for code, _ in outcomes]
    if codes[0] != codes[1]:
        broken(f"{dict(zip(orders, codes, strict=True))}")
    holds(f"both answer {codes[0]}")
