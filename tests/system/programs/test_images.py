"""A large program starts from an image of its tables, and from scratch if that is damaged."""

from pathlib import Path

import pytest
from harness import Cluster, wait_for
from harness.steps import read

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
