"""The Python client's producer, which batches by itself."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager

import httpx
import pytest
from cutwater import Aborted, Client, LatestWrite, Refused, Unavailable
from test_client import relay

BAD = {"insert": {"listens": [("too short",)]}}


def numbered(number):
    """It has its number as its checkpoint. The demo has written once, so the numbers begin at 2, as positions do."""
    return {"insert": {"listens": [("acme", "counter", number)]}, "checkpoint": str(number)}


def logged(demo):
    """The numbers in the log, and how many batches they came in."""
    url, token = f"{demo.gateways[1]}/v1/sources/infra/transactions?after=1&limit=10000000", demo.token("operator")
    response = httpx.get(url, headers={"Authorization": f"Bearer {token}"}, timeout=None).raise_for_status()
    log = [json.loads(line) for line in response.iter_lines()]
    return [each["insert"]["listens"][0][2] for each in log], sum("checkpoint" in each for each in log)


@contextmanager
def paused_gateways(demo):
    demo.signal(signal.SIGSTOP, "gateway-0", "gateway-1")
    yield
    demo.signal(signal.SIGCONT, "gateway-0", "gateway-1")


def test_each_transaction_is_written_once_and_in_order_while_a_gateway_and_each_log_server_are_killed(demo):
    receipts = []

    def send(count):
        for _ in range(count):
            receipts.append(producer.send(**numbered(2 + len(receipts))))

    with demo.client("source:infra").producer("infra", buffer_bytes=64 << 10) as producer, ThreadPoolExecutor() as pool:
        for victim in ("log-0", "log-1", "log-2", "gateway-0"):
            # So that the kill is sure to find a batch that has been sent, and not answered.
            demo.signal(signal.SIGSTOP, victim)
            # With a full buffer, these sends may be waiting for the paused node.
            wait([sending := pool.submit(send, 100)], timeout=2)
            killing = pool.submit(demo.restart, victim)
            sending.result()
            while not killing.done():
                send(10)
            killing.result()
            send(1000)
    assert all(receipt.done() for receipt in receipts)
    assert [receipt.result() for receipt in receipts] == logged(demo)[0] == list(range(2, 2 + len(receipts)))


def test_what_comes_up_during_one_request_goes_in_the_next(demo):
    with demo.client("source:infra") as client, paused_gateways(demo):
        producer = client.producer("infra")
        for number in range(2, 1000):
            producer.send(**numbered(number))
    numbers, batches = logged(demo)
    assert numbers == list(range(2, 1000))
    assert batches <= 2


def test_a_full_buffer_blocks_its_caller(demo):
    producer, receipts = demo.client("source:infra").producer("infra", buffer_bytes=4000), []
    for number in range(2, 300):
        receipts.append(producer.send(**numbered(number)))
        assert sum(not receipt.done() for receipt in receipts) < 16
    producer.flush()


def test_a_batch_that_was_given_up_is_sent_again_unchanged_though_more_has_come_up(demo):
    def token():
        return next(tokens, good if is_renewed else expired)

    # The first attempt is written, and its answer is lost. The others find their token expired.
    good, expired = demo.token("source:infra"), demo.token("source:infra", "0s")
    tokens, is_renewed = iter([good]), False
    with relay(demo.gateways[0], until=b"HTTP/1.1 200") as lossy:
        producer = Client([lossy, demo.gateways[1]], token).producer("infra")
        first = producer.send(**numbered(2))
        with pytest.raises(Unavailable, match="expired"):
            first.result()
    receipt, is_renewed = producer.send(**numbered(3)), True
    assert (first.result(), receipt.result()) == (2, 3)
    assert logged(demo)[0] == [2, 3]


def test_all_before_a_bad_transaction_is_written_and_nothing_after_it(demo):
    producer = demo.infra()
    with paused_gateways(demo):
        receipts = {number: producer.send(**(BAD if number == 38 else numbered(number))) for number in range(2, 100)}
    for call in (producer.flush, receipts[38].result):
        with pytest.raises(Refused, match="a row of listens"):
            call()
    for call in (receipts[39].result, receipts[99].result, producer.send, producer.write):
        with pytest.raises(Aborted, match="a row of listens"):
            call()
    assert [receipts[number].result() for number in range(2, 38)] == logged(demo)[0] == list(range(2, 38))


def test_a_bad_write_fails_alone_among_threads_that_each_wait_for_theirs(demo):
    producer = demo.infra()
    with ThreadPoolExecutor(16) as pool:
        writes = {n: pool.submit(producer.write, **(BAD if n % 10 == 0 else numbered(n))) for n in range(200)}
    assert all(isinstance(writes.pop(number).exception(), Refused) for number in range(0, 200, 10))
    assert dict(enumerate(logged(demo)[0], 2)) == {write.result(): number for number, write in writes.items()}


def test_a_transaction_may_follow_one_that_its_own_producer_has_yet_to_send(demo):
    producer = demo.infra()
    with paused_gateways(demo):
        receipts = [producer.send(**numbered(n), follows={"infra": 4} if n == 5 else None) for n in range(2, 7)]
    assert [receipt.result() for receipt in receipts] == [2, 3, 4, 5, 6]


def test_a_program_that_starts_again_goes_on_where_it_left_off(demo):
    client = demo.client("source:infra")
    assert client.latest_write("infra", "../copier") is None
    with client.producer("infra", "../copier") as producer:
        for number in range(2, 10):
            producer.send(**numbered(number))
    assert client.latest_write("infra", "../copier") == LatestWrite(seq=8, position=9, checkpoint="9")
    assert client.producer("infra", "../copier", seq=8).write(**numbered(10)) == 10
