"""A large program starts from an image of its tables: its own, its twin's, or that of the version before it."""

import itertools
import shutil
import signal
from pathlib import Path

import pytest
from harness import Cluster, wait_for
from harness.steps import apply, read
from harness.streams import events

pytestmark = pytest.mark.timeout(300)

DECLARATION = ".decl seed(n: number)\n"
RULES = """.input seed .decl item(k: number, name: symbol) .decl best(name: symbol) .output best
item(n, cat("item-", to_string(n * 100000 + i))) :- seed(n), i = range(0, 40000).
best(m) :- seed(n), m = max name : { item(n, name) }."""
FILES = {
    "network.toml": """sources.s.schema = "s.dl"
        programs.p = { rules = "p.dl", inputs.seed = "s.seed" }
        views.best = { from = "p.best", public = true }""",
    "s.dl": DECLARATION,
    "p.dl": DECLARATION + RULES,
}


def answer(cluster, position):
    status, document = read(cluster, position)
    assert status == 200, document
    return sorted(document["rows"])


def best(*seeds):
    return [[f"item-{n}39999"] for n in seeds]


def images(cluster, copy):
    return [file for file in Path(cluster.node(copy)["dir"]).glob("image.*") if file.name.count(".") == 1]


@pytest.fixture
def cluster():
    """Each copy has an image of the seeds 1 to 3."""
    with Cluster(FILES) as cluster:
        cluster.register("t", "q", ".decl a(name: symbol) .output a a(x) :- best(x).")
        assert answer(cluster, cluster.write("s", insert={"seed": [[1], [2], [3]]})) == best(1, 2, 3)
        assert wait_for(lambda: images(cluster, "p-0") and images(cluster, "p-1"), 120)
        yield cluster


def test_after_a_kill_of_all_a_copy_goes_on_from_its_image_unless_that_is_damaged(cluster):
    damaged = images(cluster, "p-1")
    cluster.write("s", delete={"seed": [[2]]})
    cluster.crash()
    for image in damaged:
        content = bytearray(image.read_bytes())
        content[len(content) // 2] ^= 1
        image.write_bytes(content)
    cluster.start()

    assert answer(cluster, cluster.write("s", delete={"seed": [[1]]}, insert={"seed": [[4]]})) == best(3, 4)
    assert wait_for(lambda: "goes on from an image" in cluster.log() and "it is damaged" in cluster.log(), 60)
    assert wait_for(lambda: not any(image.exists() for image in damaged), 60)


def test_copies_that_have_lost_their_folders_fetch_those_of_their_twins_and_serve_an_old_cursor(cluster):
    cursor = read(cluster, 1)[1]["cursor"]
    position = cluster.write("s", delete={"seed": [[2]]})
    assert wait_for(lambda: list(Path(cluster.node("query-0-1")["dir"]).glob("manifest-*[0-9]")), 60)
    for name in ("p-0", "query-0-0"):
        cluster.signal(name, signal.SIGSTOP)
        shutil.rmtree(cluster.node(name)["dir"])
        cluster.signal(name)
    said = ("fetched the files of another copy", "fetched the history of another copy", "goes on from an image")
    assert wait_for(lambda: all(text in cluster.log() for text in said), 60)

    for name in ("p-1", "query-0-1"):
        cluster.signal(name, signal.SIGSTOP)
    assert answer(cluster, cluster.write("s", insert={"seed": [[4]]})) == best(1, 3, 4)
    watch = events(cluster.open("tenant:t", "GET", f"/v1/watch?queries=q&after={cursor}"))
    diff = next(document for kind, _, document in watch if kind == "diff")
    assert (diff["positions"], diff["changes"]["q"]["delete"]) == ({"s": position}, best(2))


def test_a_revision_adopts_the_tables_that_it_leaves_alone_and_then_has_images_of_its_own(cluster):
    cluster.write("s", delete={"seed": [[2]]})
    apply(cluster, {"p.dl": FILES["p.dl"] + '\nbest("more") :- item(3, "item-300007").'})
    assert answer(cluster, cluster.write("s", insert={"seed": [[4]]})) == [*best(1, 3, 4), ["more"]]
    assert "adopts tables" in cluster.log()

    assert wait_for(lambda: images(cluster, "p-0-v1") and images(cluster, "p-1-v1"), 120)
    cluster.crash()
    cluster.start()
    assert answer(cluster, cluster.write("s", delete={"seed": [[3]]})) == best(1, 4)
    assert "differs from" not in cluster.log()


@pytest.mark.slow
def test_copies_that_have_gone_on_from_images_derive_their_tables_again_while_they_serve(cluster):
    cluster.crash()
    cluster.start()
    seeds = itertools.count(4)

    def have_both_been_audited():
        seed = next(seeds)
        position = cluster.write("s", delete={"seed": [[seed - 1]]}, insert={"seed": [[seed]]})
        assert answer(cluster, position) == sorted(best(1, 2, seed))
        return cluster.log().count("goes on with tables that it has derived from scratch") == 2

    assert wait_for(have_both_been_audited, 240, 0.2)
    assert cluster.log().count("goes on from an image") == 2
    assert all(have_both_been_audited() for _ in range(10))
    assert "differs from" not in cluster.log()
