"""The Python client."""

import signal
import socket
import threading
from contextlib import contextmanager

import pytest
from cutwater import ACKED, Change, Client, Refused, Unavailable

ROUTE = {"route": [("acme", "edge", "vault")]}
DATABASE = frozenset({("db-1", 5432)})
FIRST_ROWS = {"infra": 1, "policy": 1}
NOTHING = frozenset()


def next_diff(watch):
    return next(event for event in watch if event.kind != "progress")


@contextmanager
def relay(gateway, until):
    """The address of a relay for one connection. It hangs up just before `until` in what the gateway sends."""

    def serve():
        with listener, listener.accept()[0] as near, socket.create_connection(("127.0.0.1", port)) as far:
            near.settimeout(None)
            threading.Thread(target=lambda: [far.sendall(sent) for sent in iter(lambda: near.recv(65536), b"")]).start()
            while until not in (received := far.recv(65536)):
                near.sendall(received)
            near.sendall(received[: received.index(until)])
            near.shutdown(socket.SHUT_RDWR)
            hung_up.set()

    listener, port, hung_up = socket.create_server(("127.0.0.1", 0)), int(gateway.split(":")[2]), threading.Event()
    threading.Thread(target=serve, daemon=True).start()
    yield f"http://127.0.0.1:{listener.getsockname()[1]}"
    hung_up.wait()


def test_a_write_whose_answer_is_lost_is_applied_once(demo):
    with relay(demo.gateways[0], until=b"HTTP/1.1 200") as lossy:
        producer = Client([lossy, demo.gateways[1]], demo.token("source:infra")).producer("infra")
        assert producer.write(insert=ROUTE) == 2
    assert producer.write(insert=ROUTE) == 3


def test_a_write_that_was_given_up_can_be_repeated(demo):
    with relay(demo.gateways[0], until=b"HTTP/1.1 200") as lossy:
        impatient = Client(lossy, demo.token("source:infra"), patience=0).producer("infra", "ingest")
        for _ in range(2):
            with pytest.raises(Unavailable, match="is the cluster up"):
                impatient.write(insert=ROUTE)
    assert impatient.seq == 1
    assert demo.client("source:infra").producer("infra", "ingest", seq=0).write(insert=ROUTE) == 2


def test_an_event_that_is_cut_off_comes_whole_from_the_next_gateway(demo):
    with relay(demo.gateways[0], until=b"5432") as lossy:
        watch = Client([lossy, demo.gateways[1]], demo.token("tenant:acme")).watch("alarms", at_least=FIRST_ROWS)
        assert next(watch).kind == "snapshot"
        position = demo.infra().write(insert=ROUTE)
        diff = next_diff(watch)
    assert (diff.kind, diff.positions["infra"], diff.changes) == (
        "diff",
        position,
        {"alarms": Change(DATABASE, NOTHING)},
    )


def test_a_watch_leaves_a_gateway_that_is_silent(demo):
    watch = demo.client("tenant:acme").watch("alarms", at_least=FIRST_ROWS)
    next(watch)
    demo.signal(signal.SIGSTOP, "gateway-0")
    Client(demo.gateways[1], demo.token("source:infra")).producer("infra").write(insert=ROUTE)
    assert next_diff(watch).changes["alarms"].insert == DATABASE


def test_a_watch_outlives_its_token_only_if_it_can_get_another(demo):
    tokens = iter([demo.token("tenant:acme", "5s"), demo.token("tenant:acme")])
    renewed = Client(demo.gateways, lambda: next(tokens)).watch("alarms", at_least=FIRST_ROWS)
    next(renewed)
    with pytest.raises(Refused, match="expired"):
        list(Client(demo.gateways, demo.token("tenant:acme", "5s")).watch("alarms", at_least=FIRST_ROWS))
    demo.infra().write(insert=ROUTE)
    assert next_diff(renewed).changes["alarms"].insert == DATABASE


def test_a_watch_resumes_at_the_acknowledged_cursor(demo):
    acme, infra = demo.client("tenant:acme"), demo.infra()
    answer = acme.answer("alarms", at_least={"infra": infra.write(insert=ROUTE)})
    assert answer.rows >= DATABASE
    acme.acknowledge("alarms", cursor=answer.cursor)
    infra.write(delete=ROUTE)
    assert next_diff(acme.watch("alarms", after=ACKED)).changes["alarms"] == Change(NOTHING, DATABASE)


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
