#!/usr/bin/env python3
"""How each formatN.tar.gz was made: make.py BINARY. That was a build of commit 0eeeddd for format 3, and of 3f52bfe for
4.

An archive holds `data`, the folder as that build left it, and `served.json`, what it answered just before it stopped.
The first run has a short retention, so that the logs are compacted and an answer is saved. The second leaves a tail.
"""

import contextlib
import http.client
import json
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE, BINARY, PORT = Path(__file__).resolve().parent, Path(sys.argv[1]).resolve(), 7400
HEAD = ".decl answer(a: number, b: number)\n.output answer\n"
REACH = HEAD + "answer(a, b) :- reach(_, a, b).\n"
NOTES = HEAD + "answer(n, strlen(text)) :- note(n, text).\n"
ENDLESS = HEAD + "answer(a, b) :- reach(_, a, b).\nanswer(a, b + 1) :- answer(a, b).\n"
served = []


@contextlib.contextmanager
def running(retention):
    command = [BINARY, "up", "network.toml", "--data", "data", "--port", str(PORT), "--retention", retention]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            next(line for line in up.stdout if line.startswith("ready"))
            yield
        finally:
            up.terminate()


def send(subject, method, path, body=""):
    token = subprocess.check_output([BINARY, "token", subject, "--data", "data"], text=True).strip()
    connection = http.client.HTTPConnection("127.0.0.1", PORT)
    connection.request(method, f"/v1/{path}", body.encode(), {"Authorization": f"Bearer {token}"})
    return connection.getresponse()


def call(*request):
    response = send(*request)
    text = response.read().decode()
    assert response.status < 300, text
    return json.loads(text) if text else None


def write(source, **transaction):
    request = (f"source:{source}", "POST", f"sources/{source}/transactions", json.dumps(transaction))
    return call(*request)["position"]


def acknowledge(tenant, query, at_least):
    answer = call(tenant, "GET", f"queries/{query}/answer?at_least={at_least}")
    call(tenant, "POST", "acks", json.dumps({"queries": [query], "cursor": answer["cursor"]}))
    return answer["cut"]


def record(subject, method, path, body=""):
    """Notes a reply's documents. Of a watch, these are the events before the first `progress` after a `diff`."""
    response = send(subject, method, path, body)
    if path.startswith("watch") and response.status == 200:
        documents, kind, data = [], "", ""
        while not (kind == "progress" and documents):
            field, _, value = response.readline().decode().rstrip("\n").partition(": ")
            kind, data = value if field == "event" else kind, data + value if field == "data" else data
            if not field and data:
                documents += [json.loads(data)] if kind != "progress" else []
                data = ""
    else:
        text = response.read().decode()
        documents = [json.loads(part) for part in (text.splitlines() if "?after=" in path else [text]) if part]
    request = {"subject": subject, "method": method, "path": path, "body": body}
    served.append(request | {"status": response.status, "documents": documents})


def edges(tenant, *pairs):
    return {"edge": [[tenant, a, b] for a, b in pairs]}


def make():
    early = {"producer": "early", "seq": 7, "insert": edges("acme", (1, 2), (2, 3)) | {"owner": [["acme", "Zoë"]]}}
    late = {"producer": "late", "seq": 1, "delete": edges("acme", (3, 4)), "insert": edges("acme", (3, -5))}
    with running("5s"):
        write("cloud", **early)
        write("cloud", insert=edges("bolt", (8, 9), (-(2**63), 2**63 - 1)))
        write("notes", insert={"note": [[0, ""]]})
        for tenant, name, text in [("acme", "saved", REACH), ("acme", "gone", REACH), ("bolt", "endless", ENDLESS)]:
            call(f"tenant:{tenant}", "PUT", f"queries/{name}", text)
        acknowledge("tenant:acme", "saved", "cloud:2")
        write("cloud", insert=edges("acme", (3, 4)))
        while send("tenant:bolt", "GET", "queries/endless/answer").status in (200, 503):
            time.sleep(1)
        cut = call("operator", "GET", "status")["cut"]
        while call("operator", "GET", "status")["floor"] <= cut:
            time.sleep(1)
        time.sleep(5)
    assert len(list(Path("data/nodes").glob("log-*/*.state"))) == 3 * 4, "each replica of each log has a snapshot"
    with running("100y"):
        call("tenant:acme", "DELETE", "queries/gone")
        call("tenant:bolt", "PUT", "queries/recent", REACH)
        call("operator", "PUT", "queries/notes", NOTES)
        acknowledge("tenant:bolt", "recent", "cloud:3")
        write("cloud", **late)
        write("notes", insert={"note": [[n, "long " * 200] for n in range(1, 141)]})  # So large that it is sliced.
    with running("100y"):  # The entries above are in the archives now, and this one stays in the write-ahead log.
        write("cloud", follows={"notes": 2}, delete=edges("bolt", (8, 9)))
        for subject, query in [("tenant:acme", "saved"), ("tenant:bolt", "recent"), ("operator", "notes")]:
            record(subject, "GET", "queries")
            record(subject, "GET", f"queries/{query}/answer?at_least=cloud:5,notes:2")
        record("tenant:bolt", "GET", "queries/endless/answer")
        record("tenant:acme", "GET", "watch?queries=saved&after=acked")
        record("tenant:bolt", "GET", "watch?queries=recent&after=acked")
        for source, after in [("cloud", 0), ("cloud", 3), ("notes", 1)]:
            record("operator", "GET", f"sources/{source}/transactions?after={after}")
        for retry in [early, late, early | {"seq": 6}, late | {"insert": {}}]:
            record("source:cloud", "POST", "sources/cloud/transactions", json.dumps(retry))
    Path("served.json").write_text(json.dumps(served, indent=1))
    Path("data/nodes.json").unlink()  # It names processes and paths, and each `up` writes it anew.
    number = json.loads(Path("data/cluster.json").read_text())["format"]
    subprocess.check_call(["tar", "--numeric-owner", "-czf", HERE / f"format{number}.tar.gz", "data", "served.json"])


with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
    for file in [HERE / "network.toml", *HERE.glob("*.dl")]:
        shutil.copy(file, folder)
    make()
