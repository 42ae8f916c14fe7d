"""At a tenant's `rows` or `memory`, the query that has grown most ends. If all fit after a cut, none does."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, eventually, wait_for
from harness.steps import apply, ended, is_served, preview, read

SCHEMA = """
.decl alarm, host, uses(tenant: symbol, n: number)
.decl entry(list: number, value: number)
"""
WIDE_USES = """
.decl alarm(tenant: symbol, n: number)
.decl uses(tenant: symbol, who: number, list: number)
.decl entry(list: number, value: number)
"""
HEAD = ".decl answer(n: number) .output answer\n"
ALARMS = "answer(n) :- alarm(_, n)."
INDEXED = "answer(n) :- host(_, n), !entry(1, n)."


def network(quota, private=("alarm", "host", "uses"), keys=""):
    """`entry` is public."""
    views = "".join(f'[views.{name}]\nfrom = "s.{name}"\ntenant_column = "tenant"\n' for name in private)
    public = '[views.entry]\nfrom = "s.entry"\npublic = true\n'
    return f'[sources.s]\nschema = "s.dl"\n{keys}\n{public}{views}[quotas.default]\n{quota}\n'


def cluster_with(quota='memory = "2MiB"', schema=SCHEMA, **shape):
    return Cluster({"s.dl": schema, "network.toml": network(quota, **shape)})


def own(*bounds, tenant="t"):
    return [[tenant, n] for n in range(*bounds)]


def entries(key, *bounds):
    return [[key, n] for n in range(*bounds)]


def begin(cluster, queries, tenant="t", **rows):
    """Writes the rows and registers the queries, which must fit. Gives the position."""
    position = cluster.write("s", insert=rows)
    for name, rules in queries.items():
        cluster.register(tenant, name, HEAD + rules)
    assert not ended(cluster, position, queries, tenant), "the queries do not fit to begin with"
    return position


def all_come_back(cluster, queries, **transaction):
    position = cluster.write("s", **transaction)
    eventually(lambda: not ended(cluster, position, queries))


@pytest.mark.bug(224)
def test_a_query_that_outgrows_the_rows_ends_alone():
    """The same cut adds a few rows to a small query of that tenant."""
    queries = {"large": "answer(n) :- host(_, n).", "small": ALARMS}
    with cluster_with("rows = 10000") as cluster:
        begin(cluster, queries, host=own(-1000, 0))
        position = cluster.write("s", insert={"host": own(9800), "alarm": own(300)})
        assert ended(cluster, position, queries) == ["large"]
        assert len(read(cluster, position, "small")[1]["rows"]) == 300


@pytest.mark.bug(224)
def test_a_stratum_may_grow_by_what_a_later_one_loses():
    """The query needs 60% of the quota before the cut and after it."""
    rules = ".decl waived(n: number) waived(n) :- alarm(_, n). answer(n) :- host(_, n), !waived(n)."
    with cluster_with("rows = 10000") as cluster:
        position = begin(cluster, {"q": rules}, host=own(6000))
        assert len(read(cluster, position)[1]["rows"]) == 6000
        status, answer = read(cluster, cluster.write("s", insert={"alarm": own(6000)}))
        assert status == 200 and answer["rows"] == [], answer


@pytest.mark.bug(225)
def test_a_query_may_leave_a_public_key_as_that_grows():
    """It needs one row of the view before the cut, and one after it."""
    rules = "answer(value) :- uses(_, list), entry(list, value)."
    with cluster_with(keys='keys.uses = ["tenant"]') as cluster:
        position = begin(cluster, {"q": rules}, uses=[["t", 1]], entry=[[1, 0], [2, 7]])
        assert read(cluster, position)[1]["rows"] == [[0]]
        status, answer = read(cluster, cluster.write("s", insert={"uses": [["t", 2]], "entry": entries(1, 60_000)}))
        assert status == 200 and answer["rows"] == [[7]], answer


@pytest.mark.bug(225)
def test_a_query_whose_rows_are_replaced_outlasts_the_reader_of_a_key_that_grows():
    """Each of some tenants gains another number of rows."""
    queries = {"large": "answer(n) :- uses(_, list), n = count : { entry(list, _) }.", "small": ALARMS}
    with cluster_with('memory = "512KiB"', SCHEMA.replace("value: number", "value: symbol")) as cluster:
        for gain in range(4000, 5200, 50):
            tenant = f"t{gain}"
            old, new = own(1000, 2000, tenant=tenant), own(2000, 3000, tenant=tenant)
            begin(cluster, queries, tenant, uses=[[tenant, gain]], alarm=old)
            growth = [[gain, f"{n:084}"] for n in range(gain)]
            position = cluster.write("s", delete={"alarm": old}, insert={"entry": growth, "alarm": new})
            assert ended(cluster, position, queries, tenant) == ["large"], f"at a gain of {gain}"


@pytest.mark.bug(225)
def test_a_query_that_is_rebuilt_has_not_grown():
    """It leaves a public key as that grows, and keeps its size. In the same cut another outgrows the rows."""
    queries = {"steady": "answer(n) :- host(_, n). answer(n) :- uses(_, list), entry(list, n).", "growing": ALARMS}
    with cluster_with('memory = "2MiB"\nrows = 10000') as cluster:
        begin(cluster, queries, uses=[["t", 1]], entry=[[1, 0], [2, 0]], host=own(6000))
        rows = {"entry": entries(1, 60_000), "uses": [["t", 2]], "alarm": own(5000)}
        assert ended(cluster, cluster.write("s", delete={"uses": [["t", 1]]}, insert=rows), queries) == ["growing"]


@pytest.mark.bug(225)
def test_an_index_that_outgrows_the_memory_cut_by_cut_ends_its_query():
    """The view grows towards ten times the quota, and each cut also deletes one of the tenant's rows."""
    queries = {"indexed": INDEXED, "small": ALARMS}
    with cluster_with('memory = "512KiB"') as cluster:
        begin(cluster, queries, entry=[[1, 0]], host=own(3000))
        for step in range(80):
            growth = entries(2, 1000 * step, 1000 * (step + 1))
            position = cluster.write("s", delete={"host": [["t", 1 + step]]}, insert={"entry": growth})
            if ended(cluster, position, queries):
                break
        assert ended(cluster, cluster.write("s", insert={"alarm": [["t", 1]]}), queries) == ["indexed"]


@pytest.mark.bug(232)
def test_a_key_that_was_left_is_credited_once():
    """In one cut a query leaves a large key, two others each begin to read one, and five small ones gain rows."""
    queries = {f"reader{n}": f"answer(v) :- uses(_, {n}, l), entry(l, v), v < 1." for n in range(3)}
    queries |= {f"small{n}": f"answer(n + {n}) :- alarm(_, n)." for n in range(5)}
    with cluster_with(schema=WIDE_USES, private=("alarm", "uses")) as cluster:
        begin(cluster, queries, entry=[row for key in range(3) for row in entries(key, 27_000)], uses=[["t", 0, 0]])
        rows = {"uses": [["t", 1, 1], ["t", 2, 2]], "alarm": own(100)}
        names = ended(cluster, cluster.write("s", delete={"uses": [["t", 0, 0]]}, insert=rows), queries)
        assert names and all(name.startswith("reader") for name in names), names


@pytest.mark.bug(232)
def test_the_users_of_an_index_that_end_for_longer_texts_come_back():
    """One cut lengthens the texts that a query makes, and adds one row to a view whose index five others need."""
    labels = """.decl label(text: symbol)
        label(cat(p, to_string(n))) :- prefix(_, p), host(_, n).
        answer(0) :- label(text), strlen(text) < 2."""
    queries = {"labels": labels} | {f"small{n}": f"answer({n}) :- host(_, {n}), !entry(1, {n})." for n in range(5)}
    schema = SCHEMA + ".decl prefix(tenant: symbol, text: symbol)"
    with cluster_with(schema=schema, private=("host", "prefix")) as cluster:
        begin(cluster, queries, entry=[[1, 0]], host=own(1000), prefix=[["t", "xx"]])
        rows = {"prefix": [["t", "y" * 2200]], "entry": [[2, 0]]}
        position = cluster.write("s", delete={"prefix": [["t", "xx"]]}, insert=rows)
        assert "labels" in ended(cluster, position, queries)
        eventually(lambda: ended(cluster, position, queries) == ["labels"])


@pytest.mark.bug(232)
def test_queries_that_move_to_a_key_of_the_same_size_have_not_grown():
    queries = {f"reader{n}": f"answer(v) :- uses(_, l), entry(l, v), v < {n + 1}." for n in range(5)}
    queries["grower"] = ALARMS
    with cluster_with() as cluster:
        begin(cluster, queries, entry=entries(1, 40_000) + entries(2, 40_000), uses=[["t", 1]])
        rows = {"uses": [["t", 2]], "alarm": own(12_000)}
        assert ended(cluster, cluster.write("s", delete={"uses": [["t", 1]]}, insert=rows), queries) == ["grower"]


@pytest.mark.bug(232)
def test_a_query_that_ends_for_the_public_rows_of_another_comes_back_as_those_go():
    """The key takes over nine tenths of the memory, and in the same cut another query grows by a small part of it."""
    queries = {"reader": "answer(v) :- uses(_, l), entry(l, v), v < 10.", "small": ALARMS}
    with cluster_with() as cluster:
        begin(cluster, queries, entry=[[1, 0]], uses=[["t", 1]])
        rows = {"entry": entries(1, 41_000), "uses": [["t", 1]], "alarm": own(8000)}
        assert ended(cluster, cluster.write("s", insert=rows), queries) == ["small"]
        all_come_back(cluster, queries, delete={"entry": entries(1, 1, 41_000)})


@pytest.mark.bug(232)
def test_a_query_that_moves_outlasts_one_whose_key_grows():
    queries = {name: f"answer(v) :- uses(_, {n}, l), entry(l, v), v < 1." for n, name in enumerate(("mover", "grower"))}
    with cluster_with(schema=WIDE_USES, private=("uses",)) as cluster:
        begin(cluster, queries, entry=entries(1, 30_000) + entries(2, 30_000), uses=[["t", 0, 1], ["t", 1, 3]])
        rows = {"uses": [["t", 0, 2]], "entry": entries(3, 18_000)}
        names = ended(cluster, cluster.write("s", delete={"uses": [["t", 0, 1]]}, insert=rows), queries)
        assert "mover" not in names, "the mover has ended"
        assert names == ["grower"]


@pytest.mark.bug(232)
def test_the_readers_of_keys_that_grow_take_no_other_reader_with_them_and_come_back():
    """Each gains a key of its own, and one that twenty small queries read too."""
    large = range(1, 10)
    queries = {f"large{n}": f"answer(v) :- uses(_, {n}, l), entry(l, v), v < 1." for n in large}
    queries |= {f"small{n}": f"answer(v + {n}) :- uses(_, 0, l), entry(l, v), v < 1." for n in range(20)}
    queries["still"] = "answer(v) :- uses(_, 99, l), entry(l, v), v < 1."
    with cluster_with(schema=WIDE_USES, private=("uses",)) as cluster:
        uses = [["t", 0, 0], ["t", 99, 99], *(["t", n, key] for n in large for key in (0, n))]
        begin(cluster, queries, entry=entries(99, 36_000), uses=uses)
        rows = entries(0, 5000) + [row for key in large for row in entries(key, 4500)]
        position = cluster.write("s", insert={"entry": rows})
        assert "still" not in ended(cluster, position, queries)
        eventually(lambda: ended(cluster, position, queries) == [f"large{n}" for n in large])
        all_come_back(cluster, queries, delete={"entry": rows})


@pytest.mark.bug(233)
def test_an_index_grows_into_the_room_that_its_cut_frees():
    queries = {"indexed": INDEXED, "large": ALARMS}
    with cluster_with() as cluster:
        begin(cluster, queries, entry=[[1, 0]], host=own(2), alarm=own(55_000))
        position = cluster.write("s", delete={"alarm": own(55_000)}, insert={"entry": entries(2, 20_000)})
        assert not ended(cluster, position, queries)


@pytest.mark.bug(233)
def test_one_user_of_an_index_ends_if_that_is_enough():
    """In one cut the index grows into most of the room, and one of its six users by more than the rest."""
    queries = {f"small{n}": f"answer({n}) :- host(_, {n}), !entry(1, {n})." for n in range(5)}
    queries["grower"] = f"{ALARMS}\n{INDEXED}"
    with cluster_with() as cluster:
        begin(cluster, queries, entry=[[1, 0]], host=own(5))
        position = cluster.write("s", insert={"alarm": own(36_000), "entry": entries(2, 22_000)})
        assert ended(cluster, position, queries) == ["grower"]


@pytest.mark.bug(234)
def test_a_tenant_that_only_shrinks_outlasts_a_quota_that_was_lowered_after_a_public_view_grew():
    with cluster_with("") as cluster:
        begin(cluster, {"q": INDEXED}, entry=[[1, 0]], host=own(5))
        time.sleep(1)
        for first in range(0, 20_000, 2000):
            position = cluster.write("s", insert={"entry": entries(2, first, first + 2000)})
            assert is_served(cluster, position)
        time.sleep(1)
        preview(cluster, {"network.toml": network('memory = "1MiB"')})
        apply(cluster)
        assert is_served(cluster, position)
        time.sleep(1)
        position = cluster.write("s", delete={"host": [["t", 4]]})
        assert not ended(cluster, position, ["q"]), "a deletion has ended the query"


@pytest.mark.bug(234)
def test_a_restart_judges_an_index_as_the_first_run_did():
    """For a moment a view is a little larger than the quota can index. The query ends at that cut, or not at all."""
    growth = {"entry": entries(2, 18_000)}
    with cluster_with('memory = "1MiB"') as cluster:
        begin(cluster, {"q": INDEXED}, entry=[[1, 0]], host=own(2))
        time.sleep(1)
        if ended(cluster, cluster.write("s", insert=growth), ["q"]):
            return
        read(cluster, cluster.write("s", delete=growth))
        time.sleep(1)
        position = cluster.write("s", insert={"host": [["t", 2]]})
        assert not wait_for(lambda: not is_served(cluster, position), 2)
        cluster.signal([node["name"] for node in cluster.nodes("query") if "operator" not in node["name"]][1])
        assert not wait_for(lambda: read(cluster, position)[0] == 409, 8), "the restart has ended the query"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("columns", "first", "rules", "growth"),
    [
        pytest.param(
            "list: number, value: number, text: symbol",
            {"entry": [[1, 0, ""]]},
            "answer(n) :- entry(1, n, _), n < 1.",
            lambda: [[1, n + 1, str(n) + "x" * 7800] for n in range(2000)],
            id="readers of a key",
            marks=pytest.mark.bug(232),
        ),
        pytest.param(
            "list: number, value: number",
            {"entry": [[1, 0]], "host": own(2)},
            INDEXED,
            lambda: entries(2, 250_000),
            id="users of an index",
            marks=pytest.mark.bug(233),
        ),
    ],
)
def test_thousands_of_queries_end_together_and_do_not_hold_up_their_tenants_other(columns, first, rules, growth):
    schema = f".decl host(tenant: symbol, n: number) .decl name(tenant: symbol, text: symbol) .decl entry({columns})"
    with cluster_with('memory = "16MiB"', schema, private=("host", "name")) as cluster, ThreadPoolExecutor(16) as pool:
        position = cluster.write("s", insert=first | {"name": [["t", f"name-{n}"] for n in range(300_000)]})
        cluster.register("t", "other", HEAD + 'answer(1) :- name(_, "name-1").')
        list(pool.map(lambda n: cluster.register("t", f"q{n}", HEAD + rules), range(3000)))
        assert is_served(cluster, position, "q2999", patience=0, timeout=15)
        assert is_served(cluster, cluster.write("s", insert={"entry": growth()}), "other", patience=0, timeout=15)


@pytest.mark.bug(232)
@pytest.mark.parametrize("deleted", [900, 0], ids=["trigger", "control"])
def test_texts_that_an_earlier_cut_has_deleted_change_no_verdict(deleted):
    """Both queries are empty before the last cut, at which the tables of `other` grow most."""
    labels = f""".decl label(text: symbol) label(cat("{"x" * 1000}", to_string(n))) :- host(_, n).
        answer(0) :- label(text), strlen(text) < 2."""
    queries = {"labels": labels, "other": ALARMS}
    with cluster_with() as cluster:
        begin(cluster, queries, uses=own(1))
        for sign in "insert", "delete":
            assert not ended(cluster, cluster.write("s", **{sign: {"host": own(-deleted, 0)}}), queries)
        position = cluster.write("s", insert={"host": own(1600), "alarm": own(40_000)})
        assert ended(cluster, position, queries) == ["other"]
        all_come_back(cluster, queries, delete={"host": own(1600)})
