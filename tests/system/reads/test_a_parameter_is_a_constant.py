"""A parameter has its argument's value everywhere in a query, and no spelling of `.param` hides it from the cluster."""

import pytest
from harness import Cluster

FILES = {
    "s.dl": ".decl doc(t: symbol, user: symbol, d: symbol)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.doc = { from = "s.doc", tenant_column = "t" }',
}
HEAD = ".decl q(x: symbol) .output q q(x) :- x = "


@pytest.mark.bug(1021)
@pytest.mark.parametrize(
    ("value", "of_bob", "of_eve"),
    [
        ('min cat(user, "/", d) : { doc(_, user, d) }', [["bob/notes"]], []),
        ("to_string(sum strlen(user) : { doc(_, user, _) })", [["6"]], [["0"]]),
        ("min e : { doc(_, _, _), e = min cat(user, d) : { doc(_, user, d) } }", [["bobnotes"]], []),
    ],
    ids=["min", "sum", "nested"],
)
def test_a_parameter_is_a_constant_in_the_target_of_an_aggregate(value, of_bob, of_eve):
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", f".param user: symbol {HEAD}{value}.")
        rows = [["t", "ann", "salaries"], ["t", "bob", "notes"], ["t", "bob", "plans"]]
        at_least = {"s": cluster.write("s", insert={"doc": rows})}
        for user, expected in [("bob", of_bob), ("eve", of_eve)]:
            request = {"args": {"user": user}, "at_least": at_least}
            assert cluster.ok("tenant:t", "POST", "/v1/queries/q/read", request)["rows"] == expected


@pytest.mark.bug(1022)
@pytest.mark.parametrize("spelling", [". param", "./**/param"])
def test_param_is_one_word(spelling):
    with Cluster(FILES) as cluster:
        status, refusal = cluster.call("tenant:t", "PUT", "/v1/queries/q", f"{spelling} user: symbol {HEAD}user.")
        assert status == 400 and "one word" in str(refusal)
