"""A tenant may write no parts, so its `--replace` goes in one write, and is refused whole if no write takes that."""

import pytest
from harness import Cluster
from harness.proxy import nginx

pytestmark = pytest.mark.bug(1117)

FILES = {
    "network.toml": 'sources.s = { schema = "s.dl", tenant_column = "t" }',
    "s.dl": ".decl e(t: symbol, x: number, note: symbol)",
}
OLD = [["acme", -1, "old"]]
REPLACE = "--replace", "--where", "t=acme"


@pytest.fixture
def cluster():
    with Cluster(FILES) as cluster:
        cluster.write("s", insert={"e": OLD})
        yield cluster


def load(cluster, rows, *how):
    cluster.define({"e.facts": "".join("{}\t{}\t{}\n".format(*row) for row in rows)})
    return cluster.cli("write", "s", "--file", cluster.folder / "e.facts", *how)


def own_rows(cluster):
    return sorted(cluster.ok("tenant:acme", "GET", "/v1/sources/s/relations/e")["rows"])


@pytest.mark.parametrize("count, width", [(70_000, 1), (7_000, 1_000)], ids=["narrow", "wide"])
@pytest.mark.parametrize("is_named", [True, False], ids=["--tenant", "--token"])
def test_a_tenant_replaces_all_that_fits_one_write(cluster, count, width, is_named):
    rows = [["acme", x, "n" * width] for x in range(count)]
    who = ["--tenant", "acme"] if is_named else ["--token", cluster.token("tenant:acme")]
    done = load(cluster, rows, *who, *REPLACE)
    assert done.returncode == 0, done.stderr
    assert own_rows(cluster) == rows


@pytest.mark.parametrize("count", [9_000, 70_000])
def test_a_larger_replacement_changes_nothing_and_says_what_to_do(cluster, count):
    done = load(cluster, [["acme", x, "n" * 1_000] for x in range(count)], "--tenant", "acme", *REPLACE)
    assert done.returncode == 1 and "must fit one write" in done.stderr, done.stderr
    assert own_rows(cluster) == OLD


def test_a_tenants_plain_load_has_no_parts_however_small_a_proxy_makes_its_writes(cluster):
    rows = [["acme", x, "n" * 400_000] for x in range(8)]
    with nginx(cluster) as proxy:
        done = load(cluster, rows, "--tenant", "acme", "--url", proxy)
    assert done.returncode == 0, done.stderr
    assert own_rows(cluster) == OLD + rows
