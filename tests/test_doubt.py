"""What the Python client, and the Rust one behind the commands, do about attempts whose outcome they do not know."""

import base64
import json
import signal
import subprocess
import time
from contextlib import ExitStack

import httpx
import pytest
from cluster import BINARY, Cluster, wait_for
from cutwater import Client, Refused, Unavailable
from http_server import serving

RULES = ".decl a(n: number) .output a a(1)."


def row(number):
    return {"listens": [("acme", "counter", number)]}


def forward(send):
    return send()


def drop(_):
    return None


def mute(send):
    send()


def refuse(_):
    """As a gateway does, once a revision has removed the relation."""
    problem = {"title": "Bad Request", "status": 400, "code": "bad_body", "detail": "there is no such relation"}
    return httpx.Response(400, json=problem, headers={"content-type": "application/problem+json"})


class Proxy:
    """Hands each request that changes something to the next of `faults`, or once none is left, to `otherwise`."""

    def __init__(self, demo):
        self.demo, self.faults, self.otherwise, self.stalled = demo, [], forward, []

    def respond(self, method, path, headers, body):
        def send():
            url = self.demo.gateways[0] + path
            # The only faults are those of the test.
            while True:
                response = httpx.request(method, url, headers=headers, content=body, trust_env=False, timeout=None)
                if response.status_code not in (307, 503):
                    return response
                url = response.headers.get("location", url)

        return (forward if method == "GET" else self.faults.pop(0) if self.faults else self.otherwise)(send)

    def stall(self, send):
        self.stalled.append(send)

    def client(self, subject, **options):
        return Client(self.url, self.demo.token(subject), **options)

    def run(self, subject, *arguments, **options):
        command = [BINARY, *arguments, "--url", self.url, "--token", self.demo.token(subject)]
        return subprocess.run(command, capture_output=True, text=True, **options)


@pytest.fixture
def proxy(demo):
    proxy = Proxy(demo)
    with serving(proxy.respond) as proxy.url:
        yield proxy


def test_a_row_that_is_no_sequence_of_values_is_not_written_as_one(proxy):
    producer = proxy.client("source:infra").producer("infra")
    for mistake in ({"tenant": "acme", "vm": "a", "port": 1}, {"acme", "a", 1}, b"abc"):
        with pytest.raises(TypeError):
            producer.write(insert={"listens": [mistake]})


def test_the_refusal_of_a_retry_is_not_the_commands_outcome_until_the_first_attempt_is_fenced(proxy):
    def write(*faults, **header):
        proxy.faults = list(faults)
        return proxy.run("source:infra", "write", "infra", input=json.dumps({"insert": row(0)} | header))

    assert write(mute, refuse).stdout == "infra:2\n"
    assert "transaction 1: there is no such relation" in write(proxy.stall, refuse).stderr
    assert proxy.stalled.pop()().status_code == 409
    assert write(proxy.stall, refuse, lambda fence: proxy.stalled.pop()() and fence()).stdout == "infra:4\n"
    assert "may have been written" in write(mute, refuse, producer="shared", seq=1).stderr


def test_what_is_queued_is_tried_through_an_outage_and_closing_says_what_it_gives_up(demo, proxy):
    client = proxy.client("source:infra", timeout=0)
    producer, proxy.faults = client.producer("infra"), [drop] * 3
    wait_for(producer.send(insert=row(2)).done)
    proxy.otherwise = drop
    producer.send(insert=row(3))
    with pytest.raises(Unavailable, match="may not be written"):
        client.close()

    with pytest.raises(Refused), demo.client("source:infra") as client:
        wait_for(client.producer("infra").send(insert={"listens": [("too short",)]}).done)


@pytest.mark.parametrize("by", ["flush", "close"])
def test_the_refusal_of_a_write_that_was_given_up_is_not_passed_over(proxy, by):
    client = proxy.client("source:infra", timeout=0)
    producer, proxy.otherwise = client.producer("infra"), drop
    with pytest.raises(Unavailable) as outage:
        producer.write(insert={"listens": [("too short",)]})
    proxy.otherwise = forward
    wait_for(outage.value.receipt.done)
    with pytest.raises(Refused):
        producer.flush() if by == "flush" else client.close()
    client.close()


@pytest.mark.parametrize("by", ["client", "command"])
def test_a_late_attempt_neither_deletes_a_new_query_nor_brings_back_a_deleted_one(proxy, by):
    client = proxy.client("tenant:acme")

    def add():
        if by == "client":
            return client.add_query("alarms", RULES)
        return proxy.run("tenant:acme", "query", "add", "alarms", "--rules", RULES, check=True)

    def remove():
        if by == "client":
            return client.remove_query("alarms")
        return proxy.run("tenant:acme", "query", "remove", "alarms", check=True)

    proxy.faults = [proxy.stall, forward, proxy.stall]
    remove()
    add()
    proxy.stalled.pop(0)()
    assert client.queries() == {"alarms": RULES}
    proxy.faults = [mute]
    remove()
    proxy.stalled.pop(0)()
    assert client.queries() == {}


def test_a_backup_signs_a_token_that_outlasts_hours_of_it(tmp_path):
    lasts = []

    def respond(_method, path, headers, _body):
        if path == "/v1/backup":
            claims = httpx.Headers(headers)["authorization"].split(".")[1]
            lasts.append(json.loads(base64.urlsafe_b64decode(claims + "=="))["exp"] - time.time())
        return refuse(None)

    (tmp_path / "secret").write_text("s" * 32)
    with serving(respond) as url:
        subprocess.run([BINARY, "backup", tmp_path / "saved", "--url", url, "--secret-file", tmp_path / "secret"])
    assert lasts[0] > 23 * 3600


def test_a_request_without_a_version_counts_for_those_with_one(demo):
    def request(method, path, **options):
        return demo.request(method, f"/v1/queries/{path}", demo.token("tenant:acme"), **options)

    known = request("GET", "new/version").json()
    assert not known["exists"] and request("DELETE", "new").status_code == 404
    assert request("PUT", f"new?version={known['version']}", content=RULES).json()["code"] == "version_conflict"
    assert request("PUT", "new?version=some", content=RULES).status_code == 400


def test_idle_clients_learn_where_the_gateways_have_moved():
    gateways, told = [], set()

    def respond(method, path, headers, _):
        listed = list(gateways)
        moves = {"Cutwater-Gateway-Moves": str(len(listed))}
        if path == "/v1/gateways":
            told.add((httpx.Headers(headers)["authorization"], len(listed)))
            return httpx.Response(200, json=[{"url": url, "zone": None} for url in listed], headers=moves)
        return httpx.Response(200, json={"position": 1}, headers=moves)

    with serving(respond) as new:
        with serving(respond) as old:
            gateways.append(old)
            client = Client(old, "python")
            command = [BINARY, "write", "infra", "--url", old, "--token", "rust"]
            write = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            wait_for(lambda: len(told) == 2)
            gateways.append(new)
            wait_for(lambda: len(told) == 4)
            # A client asks for one thing at a time, so by then each has taken in the list.
            gateways.append(new)
            wait_for(lambda: len(told) == 6)
        assert write.communicate("{}")[0] == "infra:1\n"
        with client:
            assert client.producer("infra").write() == 1


def test_a_load_that_has_to_wait_says_why(demo, proxy, tmp_path):
    (tmp_path / "listens.csv").write_text("acme,counter,2\n")
    proxy.otherwise, flags = drop, ["--url", proxy.url, "--token", demo.token("source:infra")]
    command = [BINARY, "write", "infra", "--file", tmp_path / "listens.csv", *flags]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as write:
        try:
            assert "waiting for the cluster" in write.stderr.readline()
        finally:
            write.kill()


@pytest.mark.bug(284)
def test_a_replacement_does_not_go_on_from_the_parts_of_another_at_its_seq_after_a_restore(tmp_path, port):
    files = {"db.dl": ".decl note(id: number, text: symbol)", "network.toml": '[sources.db]\nschema = "db.dl"'}

    def replace_in_part(letter):
        """A command that has made its claims and written one part, and is stopped as it sends the next."""
        (tmp_path / "note.csv").write_text("".join(f"{id},{letter * 1000}\n" for id in range(6000)))
        proxy = Proxy(cluster)

        def stop(send):
            write.send_signal(signal.SIGSTOP)
            proxy.stall(send)

        # It may send that again before the signal has stopped it.
        proxy.faults, proxy.otherwise = [*[forward] * 4, stop], drop
        flags = ["--url", stack.enter_context(serving(proxy.respond)), "--token", cluster.token("source:db")]
        command = [BINARY, "write", "db", "--file", tmp_path / "note.csv", "--replace", *flags]
        write = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
        stack.callback(write.kill)
        wait_for(lambda: proxy.stalled)
        return write, proxy

    with Cluster.of(files, tmp_path, port) as cluster, ExitStack() as stack:
        cluster.run("backup", "saved", check=True)
        first, proxy = replace_in_part("a")
        cluster.restore("saved")
        replace_in_part("b")
        assert proxy.stalled[0]().status_code == 409, "a part that comes late ends the other's transaction"
        proxy.otherwise = forward
        first.send_signal(signal.SIGCONT)
        assert "the source has lost writes" in first.stderr.read()
