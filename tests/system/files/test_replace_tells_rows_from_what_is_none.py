"""A replacement takes no second header and no error page, and does take what `cutwater show` has printed."""

import pytest
from harness import Cluster, network, settled


def replace(cluster, name, text, *flags):
    cluster.define({name: text})
    return cluster.cli("write", "db", "--file", cluster.folder / name, "--replace", *flags)


@pytest.mark.bug(409)
@pytest.mark.parametrize("page", ["team,vm\nblue,vm-2\n", "VM,Team\nvm-2,blue\n"], ids=["order", "case"])
@pytest.mark.parametrize("flags", [["--header"], []], ids=["trigger", "control"])
def test_a_second_header_is_no_row(flags, page):
    with Cluster(network("owner(vm: symbol, team: symbol)")) as cluster:
        done = replace(cluster, "owner.csv", "vm,team\nvm-1,red\n" + page, *flags)
        assert done.returncode == 1, f"{settled(cluster, 'owner')} {done.stderr!r}"


@pytest.mark.bug(409)
@pytest.mark.parametrize("name", ["waived.facts", "waived.csv"], ids=["trigger", "control"])
def test_an_error_page_is_no_facts(name):
    with Cluster(network("waived(vm: symbol)")) as cluster:
        done = replace(cluster, name, "<html>\n<body>502 Bad Gateway</body>\n</html>\n")
        assert done.returncode == 1, f"{settled(cluster, 'waived')} {done.stderr!r}"


@pytest.mark.bug(437)
@pytest.mark.parametrize("first", [0, 1], ids=["trigger", "control"])
def test_saved_facts_can_be_put_back(first):
    with Cluster(network("level(name: symbol)")) as cluster:
        cluster.write("db", insert={"level": [[f"{n} {it}"] for n, it in enumerate(["low", "medium", "high"], first)]})
        settled(cluster, "level")
        done = replace(cluster, "level.facts", cluster.cli("show", "db.level", check=True).stdout, "--no-header")
        assert done.returncode == 0, done.stderr
