"""The Python client."""

import signal
import socket
import threading
import time
from contextlib import contextmanager, suppress
from itertools import chain, repeat

import httpx
import pytest
from cluster import wait_for
from cutwater import Client, Refused, Unavailable
from cutwater.health import Health

ROUTE = {"route": [("acme", "edge", "vault")]}
DATABASE = frozenset({("db-1", 5432)})
FIRST_ROWS = {"infra": 1, "policy": 1}
NOTHING = frozenset()


def next_diff(watch):
    return next(event for event in watch if event.kind != "progress")


@contextmanager
def relay(gateway, until=None, delay=lambda: 0):
    """The address of a relay, which passes on what the gateway sends after a delay.

    It hangs up on its first connection just before `until`, and then stops listening. The others are health checks.
    """

    def pass_on(source, sink, until=None, delay=lambda: 0):
        with suppress(OSError):
            while (received := source.recv(65536)) and not (until and until in received):
                time.sleep(delay())
                sink.sendall(received)
            if received:
                sink.sendall(received[: received.index(until)])
                listener.shutdown(socket.SHUT_RDWR)
                hung_up.set()
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        with listener, suppress(OSError):
            for end in chain([until], repeat(None)):
                near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                for arguments in [(near, far), (far, near, end, delay)]:
                    threading.Thread(target=pass_on, args=arguments, daemon=True).start()

    listener, port, hung_up = socket.create_server(("127.0.0.1", 0)), int(gateway.split(":")[2]), threading.Event()
    threading.Thread(target=serve, daemon=True).start()
    yield f"http://127.0.0.1:{listener.getsockname()[1]}"
    if until:
        hung_up.wait()


def test_a_write_that_was_given_up_can_be_repeated_under_its_name_and_seq(demo):
    with relay(demo.gateways[0], until=b"HTTP/1.1 200") as lossy:
        impatient = Client(lossy, demo.token("source:infra"), timeout=0).producer("infra", "ingest", seq=0)
        with pytest.raises(Unavailable, match="is the cluster up"):
            impatient.write(insert=ROUTE)
    assert impatient.seq == 1
    assert demo.client("source:infra").producer("infra", "ingest", seq=0).write(insert=ROUTE) == 2


def test_a_client_that_was_told_of_one_gateway_learns_of_the_other(demo):
    client = Client(demo.gateways[0], demo.token("source:infra"), timeout=0)
    producer = client.producer("infra")
    wait_for(lambda: producer.write(insert=ROUTE) and len(client._gateways._health._gateways) == 2)
    demo.signal(signal.SIGSTOP, "gateway-0")
    with pytest.raises(Unavailable) as left:
        producer.write(delete=ROUTE)
    assert not isinstance(left.value.__cause__, httpx.TimeoutException)
    assert left.value.receipt.result() == producer.seq + 1


@pytest.mark.no_handicap("late-replica", reason="a client leaves only for a gateway that is prompt")
def test_a_watch_leaves_a_gateway_that_is_slow_but_never_silent(demo):
    tokens = []

    def token():
        tokens.append(demo.token("tenant:acme"))
        return tokens[-1]

    with relay(demo.gateways[0], delay=lambda: 0.5 * is_slow) as slow:
        is_slow, client = False, Client([slow, demo.gateways[1]], token)
        watch = client.watch("alarms", at_least=FIRST_ROWS, progress_ms=10)
        next(watch)
        is_slow = True
        wait_for(lambda: next(watch) and len(tokens) > 1)
        demo.infra().write(insert=ROUTE)
        assert next_diff(watch).changes["alarms"].insert == DATABASE


def test_a_zone_is_not_tried_twice_while_another_has_not_failed():
    health = Health([f"http://{zone}{number}" for zone in "abc" for number in range(4)], httpx.Client())
    for gateway in health._gateways:
        gateway.zone = gateway.url[-2]
    tried = []
    for _ in range(12):
        tried.append(health.acquire())
        health.release(tried[-1])
        health.note_failure(tried[-1])
    assert len({gateway.zone for gateway in tried[:3]}) == 3
    assert len(set(tried)) == 12


def test_any_symbol_and_any_number_arrive_as_they_were_written(demo):
    acme, row = demo.client("tenant:acme"), ('a\u2028\x85\r\n"é', -(2**63))
    acme.add_query("..", ".decl a(vm: symbol, port: number) .output a a(vm, port) :- exposed(_, vm, port), port < 0.")
    demo.infra().write(insert={"listens": [("acme", *row)], "placed": [("acme", row[0], "edge")]})
    position = (
        demo.client("source:policy")
        .producer("policy")
        .write(insert={"allow": [("acme", "edge", row[1])]}, follows={"infra": 2})
    )
    assert next(acme.watch("..", at_least={"policy": position})).changes[".."].insert == {row}


def test_refusals_say_why(demo):
    acme = demo.client("tenant:acme")
    with pytest.raises(Refused, match=r"(?s)exposd\(_, x, _\).*\^\^\^") as refused:
        acme.add_query("wrong", ".decl a(x: symbol)\n.output a\na(x) :- exposd(_, x, _).")
    assert refused.value.code == "bad_query"

    watch = acme.watch("alarms", at_least=FIRST_ROWS)
    next(watch)
    for _ in range(2):
        acme.remove_query("alarms")
    assert acme.queries() == {}
    with pytest.raises(Refused) as refused:
        next_diff(watch)
    assert refused.value.code == "query_deleted"


def test_a_row_that_a_diff_deleted_is_explained_at_the_cursor_before(demo):
    acme, [row] = demo.client("tenant:acme"), DATABASE
    inserted = demo.infra().write(insert=ROUTE)
    before = acme.answer("alarms", at_least=FIRST_ROWS | {"infra": inserted}).cursor
    acme.answer("alarms", at_least={"infra": demo.infra().write(delete=ROUTE)})
    with pytest.raises(Refused, match="no such row"):
        acme.why("alarms", row)
    assert [node.kind for node in acme.why("alarms", row, cursor=before).nodes] == ["rule", "view", "absent"]
    nodes = demo.client("operator").why("alarms", row, tenant="acme", cursor=before).nodes
    assert (ROUTE["route"][0], "infra", inserted) in [(node.row, node.source, node.position) for node in nodes]


def test_a_relation_is_replaced_in_parts_that_appear_at_one_cut(demo):
    acme, infra = demo.client("tenant:acme"), demo.client("source:infra")
    producer = infra.producer("infra", "snapshot")
    producer.write(insert=ROUTE)
    watch = acme.watch("alarms", at_least=FIRST_ROWS | {"infra": 2}, progress_ms=10)
    assert next(watch).changes["alarms"].insert >= DATABASE
    # Only now is the write sure to be in the latest cut.
    routes = demo.run("show", "infra.route", check=True).stdout.splitlines()

    producer.write(clear=["route"], continued=True)
    assert infra.latest_write("infra", "snapshot").continued
    assert acme.answer("alarms").positions["infra"] == 2
    for route in routes:
        producer.send(insert={"route": [route.split("\t")]}, continued=True)
    restored = producer.write()
    for event in watch:
        assert event.kind == "progress" and event.positions["infra"] in (2, restored)
        if event.positions["infra"] == restored:
            break

    cleared = producer.write(clear=["route"])
    assert acme.answer("alarms", at_least={"infra": cleared}).rows == NOTHING


def test_two_names_in_one_are_refused_as_their_events_would_be_empty():
    with pytest.raises(ValueError, match="comma"):
        next(Client("http://127.0.0.1:1", "token", timeout=0).watch("a,b"))
