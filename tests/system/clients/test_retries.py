"""The Python client guesses at no retry: each confirmed call is in the log once, and each refused one never."""

import csv
import itertools
import json
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from cutwater import Client, Refused, Unavailable, Unresolved
from harness import PORT, Cluster, Proxy, eventually, network, settled


@pytest.fixture
def cluster():
    with Cluster(network("rule(id: number)")) as cluster:
        cluster.write("db")
        yield cluster


@pytest.fixture
def proxy(cluster):
    return Proxy(PORT + 70, cluster.urls()[0])


def connect(cluster, url=None, **options):
    return Client(url or cluster.urls(), cluster.token("source:db"), **options)


def rule(number):
    return {"rule": [[number]]}


def log(cluster):
    """Each transaction after the first, as the number that it inserts, or less the one that it deletes."""
    with cluster.open("operator", "GET", "/v1/sources/db/transactions?after=1") as lines:
        later = [json.loads(line) for line in lines]
    return [each["insert"]["rule"][0][0] if "insert" in each else -each["delete"]["rule"][0][0] for each in later]


def patiently(wait):
    while True:
        try:
            return wait()
        except Unavailable:
            pass


@pytest.mark.bug(143, 207, 223)
@pytest.mark.parametrize("outage", ["drop", "mute"])
@pytest.mark.parametrize("by", ["receipt", "flush"])
def test_after_a_write_without_an_outcome_nothing_is_queued_until_a_caller_has_that(cluster, proxy, outage, by):
    first = {"insert": rule(1), "checkpoint": "a"}

    def assert_all_is_refused():
        for call, write in itertools.product([producer.write, producer.send], [first, {"insert": rule(9)}]):
            with pytest.raises(Unresolved):
                call(**write)

    with connect(cluster, proxy.url, timeout=0.5) as client:
        producer, proxy.mode = client.producer("db"), outage
        receipt = pytest.raises(Unavailable, producer.write, **first).value.receipt
        resolve = producer.flush if by == "flush" else receipt.result
        pytest.raises(Unavailable, resolve)
        assert_all_is_refused()
        proxy.mode = "pass"
        eventually(receipt.done)
        assert_all_is_refused()
        resolve()
        cluster.write("db", delete=rule(1))
        later = [producer.send(insert=rule(2), checkpoint="b"), producer.send(**first), producer.send(**first)]
        assert [patiently(each.result) for each in [receipt, *later]] == [2, 4, 5, 6]
        assert patiently(lambda: client.latest_write("db", producer.name)).checkpoint == "a"
    assert log(cluster) == [1, -1, 2, 1, 1]


@pytest.mark.bug(207)
def test_each_thread_that_met_an_outage_has_its_own_outcome(cluster, proxy):
    with connect(cluster, proxy.url, timeout=2) as client, ThreadPoolExecutor(4) as threads:
        producer, proxy.mode, together = client.producer("db"), "drop", threading.Barrier(4)

        def write(number):
            together.wait()
            return pytest.raises((Unavailable, Unresolved), producer.write, insert=rule(number)).value

        outcomes = dict(enumerate(threads.map(write, range(4))))
        receipts = {number: error.receipt for number, error in outcomes.items() if isinstance(error, Unavailable)}
        proxy.mode, positions = "pass", {}
        for number, receipt in receipts.items():
            pytest.raises(Unresolved, producer.send, insert=rule(9))
            positions[patiently(receipt.result)] = number
    assert dict(enumerate(log(cluster), 2)) == positions


@pytest.mark.bug(142)
def test_an_equal_write_after_a_restore_is_refused_or_written(cluster, proxy):
    assert cluster.cli("backup", cluster.folder / "backup").returncode == 0
    with connect(cluster, proxy.url, timeout=0.5) as client:
        producer, proxy.mode = client.producer("db"), "mute"
        receipt = pytest.raises(Unavailable, producer.write, insert=rule(1)).value.receipt
        proxy.mode = "pass"
        eventually(receipt.done)
        cluster.restore(cluster.folder / "backup")
        pytest.raises(Unresolved, producer.write, insert=rule(1))
        producer.flush()
        with pytest.raises(Refused, match="put back"):
            patiently(producer.send(insert=rule(1)).result)
        assert patiently(client.producer("db").send(insert=rule(1)).result) == 2
    assert log(cluster) == [1]


class Cursor:
    """As that of psycopg up to 3.2: it is used up, and has no `__next__`."""

    def __init__(self):
        self.unread = [[2]]

    def __iter__(self):
        while self.unread:
            yield self.unread.pop()


class Queue(Cursor):
    def __len__(self):
        return len(self.unread)


class Progress:
    """As `tqdm(spent, total=1)`."""

    def __len__(self):
        return 1

    def __iter__(self):
        return iter([])


@pytest.mark.bug(173, 182)
def test_rows_that_can_be_read_only_once_are_refused_at_the_first_call(cluster):
    database = sqlite3.connect(":memory:")
    once = [iter([[2]]), iter([]), (row for row in [[2]]), zip([2], strict=True), itertools.islice([[2]], 1)]
    once += [csv.reader(["2"]), database.execute("SELECT 2"), Cursor(), Progress(), [iter([2])]]
    with connect(cluster) as client:
        producer = client.producer("db")
        producer.write(insert=rule(1))
        for call, member in itertools.product([producer.write, producer.send], ["insert", "delete"]):
            for rows in [*once, Queue()]:
                with pytest.raises(TypeError):
                    call(clear=["rule"], **{member: {"rule": rows}})
    assert log(cluster) == [1]


@pytest.mark.bug(182)
def test_any_collection_is_written_as_often_as_it_is_given_and_so_is_an_empty_one(cluster):
    with connect(cluster) as client:
        producer, allowed = client.producer("db"), {"a": (3,)}
        pytest.raises(Refused, producer.write, insert={"unknown": [[0]]})
        for rows in [((1,),), {(2,)}, allowed.values()] * 2:
            producer.write(clear=["rule"], insert={"rule": rows})
        assert log(cluster) == [1, 2, 3] * 2
        allowed.clear()
        producer.write(clear=["rule"], insert={"rule": allowed.values()})
    assert settled(cluster, "rule") == []


def python_job(cluster, *numbers):
    with connect(cluster) as client, client.producer("db", "job") as producer:
        for number in numbers:
            producer.send(insert=rule(number))


def command_job(cluster, *numbers):
    lines = "\n".join(json.dumps({"producer": "job", "insert": rule(number)}) for number in numbers)
    if (done := cluster.cli("write", "db", input=lines)).returncode:
        raise Refused({"code": "", "detail": done.stderr})


@pytest.mark.parametrize("job", [python_job, command_job])
def test_a_name_without_a_seq_continues_after_its_latest_write_unless_that_was_a_part(cluster, job):
    job(cluster, 1)
    cluster.write("db", delete=rule(1))
    job(cluster, 1)
    job(cluster, 1, 2)
    assert cluster.ok("source:db", "GET", "/v1/sources/db/producers/job")["seq"] == 4
    cluster.write("db", producer="job", seq=5, continued=True, insert=rule(3))
    with pytest.raises(Refused, match="unfinished"):
        job(cluster, 4)
    assert log(cluster) == [1, -1, 1, 1, 2, 3]


def test_an_equal_write_of_another_producer_of_the_same_name_is_not_taken_for_a_retry(cluster):
    with connect(cluster) as client:
        first = client.producer("db", "job")
        first.write(insert=rule(1))
        python_job(cluster, 2)
        cluster.write("db", delete=rule(2))
        with pytest.raises(Refused, match="this producer has sent"):
            first.write(insert=rule(2))
    assert log(cluster) == [1, 2, -2]
