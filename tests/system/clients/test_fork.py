"""A Python client may be used after a fork, as under `multiprocessing` or a web server that preloads."""

import multiprocessing
import time

import cutwater
import pytest
from harness import Cluster, network, settled

pytestmark = pytest.mark.bug(144)

FILES = network("rule(id: number)")
FORK = multiprocessing.get_context("fork")


def in_children(function, count=1):
    """Calls it with its number in each of so many children, and gives the results."""
    results = FORK.Queue()

    def child(number):
        try:
            results.put((function(number), None))
        except Exception as error:
            results.put((None, repr(error)))

    for number in range(count):
        FORK.Process(target=child, args=(number,), daemon=True).start()
    outcomes = [results.get() for _ in range(count)]
    assert not [error for _, error in outcomes if error]
    return [value for value, _ in outcomes]


def write(client, id):
    return client.producer("db").write(insert={"rule": [[id]]})


def test_a_child_is_served_though_a_gateway_was_named_several_times():
    with Cluster(FILES) as cluster:
        cluster.write("db")
        client = cutwater.Client(cluster.urls() * 3, cluster.token("source:db"), timeout=10)
        position = write(client, 2)
        time.sleep(3)  # It learns of the gateways.
        assert in_children(lambda _: [write(client, 2), write(client, 2)]) == [[position + 1, position + 2]]


def test_a_child_knows_the_gateways_that_its_parent_has_learnt_of():
    with Cluster(FILES, hosts=3) as cluster:
        cluster.write("db")
        client = cutwater.Client(cluster.nodes("gateway", 1)[0]["url"], cluster.token("source:db"), timeout=10)
        write(client, 1)
        time.sleep(3)  # It learns of the gateways.
        cluster.crash(1)
        position = write(client, 2)
        assert in_children(lambda _: write(client, 2)) == [position + 1]


def test_each_child_gets_the_answer_of_the_query_that_it_names():
    barrier = FORK.Barrier(2)

    def foreign_rows(number):
        barrier.wait()
        return [row for _ in range(20) for row in client.answer(f"q{number}").rows if row != (number,)]

    with Cluster(FILES) as cluster:
        position = cluster.write("db", insert={"rule": [[0], [1]]})
        for number in 0, 1:
            rules = f".decl o(id: number) .output o o(id) :- rule(id), id = {number}."
            cluster.ok("operator", "PUT", f"/v1/queries/q{number}", rules)
        client = cutwater.Client(cluster.urls(), cluster.token("operator"))
        for _ in range(10):
            client.answer("q0", at_least={"db": position})
            assert in_children(foreign_rows, 2) == [[], []]


def test_a_second_childs_write_is_not_taken_for_a_repetition_of_the_firsts():
    with Cluster(FILES) as cluster:
        producer = cutwater.Client(cluster.urls(), cluster.token("source:db")).producer("db")
        in_children(lambda _: producer.write(insert={"rule": [[7]]}))
        cluster.write("db", delete={"rule": [[7]]})
        in_children(lambda _: producer.write(insert={"rule": [[7]]}))
        assert settled(cluster, "rule") == [(7,)]
