"""A rule joins the elements of an array with a relation by their key, also if both have the tenant's variable.

One transaction has a page of 5,000 instances, 100 kB, and an address for each. A query joins them by id.
"""

import pytest
from harness import Cluster
from harness.steps import read

FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        views.page = { from = "s.page", tenant_column = "t" }
        views.address = { from = "s.address", tenant_column = "t" }""",
    "s.dl": ".decl page(t: symbol, doc: json) .decl address(t: symbol, vm: symbol, ip: number)",
}
INSTANCES = [f"i-{n:08}" for n in range(5000)]


@pytest.mark.bug(1050)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_the_elements_of_an_array_are_joined_by_their_key(trigger):
    rule = f""".decl placed(vm: symbol, ip: number) .output placed
        placed(vm, ip) :- page(t, d), i = json_each(d, "/Instances"), vm = json_text(i, "/id"),
            address({"t" if trigger else "_"}, vm, ip)."""
    addresses = [[vm, n] for n, vm in enumerate(INSTANCES)]
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", rule)
        page = {"Instances": [{"id": vm} for vm in INSTANCES]}
        position = cluster.write("s", insert={"page": [["t", page]], "address": [["t", *it] for it in addresses]})
        status, answer = read(cluster, position, patience=120)

    assert status == 200, f"a join of 5,000 rows with 5,000 has failed: {answer}"
    assert sorted(answer["rows"]) == addresses


@pytest.mark.parametrize(
    "other",
    ["", pytest.param(', !address(t, "retired", ip)', marks=pytest.mark.known_issue(1410, match="`work`"))],
    ids=["alone", "beside-another-view"],
)
@pytest.mark.bug(1050)
def test_so_are_those_of_many_small_documents(other):
    rule = f""".decl placed(vm: symbol, ip: number) .output placed
        placed(vm, ip) :- page(t, d), vm = json_text(json_each(d, "/Instances"), "/id"), address(t, vm, ip){other}."""
    with Cluster(FILES | {"network.toml": FILES["network.toml"] + "\nquotas.default.work = 2_000_000"}) as cluster:
        cluster.register("t", "q", rule)
        pages = [["t", {"Instances": [{"id": vm}]}] for vm in INSTANCES[:2000]]
        addresses = [["t", vm, n] for n, vm in enumerate(INSTANCES[:2000])]
        status, answer = read(cluster, cluster.write("s", insert={"page": pages, "address": addresses}))
    assert status == 200, answer
    assert len(answer["rows"]) == 2000
