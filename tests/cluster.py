"""The demo, or any network, as a real cluster on free ports, which a test can break."""

import json
import os
import re
import shutil
import socket
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import harness
import httpx
from cutwater import Client

ROOT, BINARY = harness.ROOT, Path(harness.BINARY).resolve()
PORTS = range(7950, 8400)
"""Below the ports that the kernel hands out, and apart from those of the tests in Rust."""
PORTS_PER_CLUSTER = 30


def wait_for(condition):
    """Its first true value. The test's timeout ends the wait."""
    while not (value := condition()):
        time.sleep(0.01)
    return value


@contextmanager
def free_ports():
    """The first of a block. Holding its last port keeps other tests out of it."""
    for first in PORTS[::PORTS_PER_CLUSTER]:
        try:
            claim = socket.create_server(("127.0.0.1", first + PORTS_PER_CLUSTER - 1))
            for port in range(first, first + PORTS_PER_CLUSTER - 1):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        with claim:
            yield first
        return
    raise RuntimeError(f"no block of ports is free in {PORTS}")


def issue_certificate(folder, name):
    """The files of a new certificate for 127.0.0.1, which signs itself, and of its key."""
    certificate, key = folder / f"{name}.crt", folder / f"{name}.key"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
    names = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=critical,CA:FALSE"]
    subprocess.run([*command.split(), *names, "-out", certificate, "-keyout", key], check=True, capture_output=True)
    return certificate, key


def start(command):
    """The process of a `cutwater up`, once it is ready."""
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    try:
        assert any(line.startswith("ready") for line in process.stdout), "`up` has ended"
    except BaseException:
        stop(process)
        raise
    return process


def stop(process):
    with process:
        process.terminate()


class Cluster:
    """A running cluster, with a test's `folder` and its own `data`."""

    def __init__(self, folder, data):
        self.folder, self.data = folder, data
        self.gateways = [node["url"] for node in self.nodes() if node["role"] == "gateway"]

    @classmethod
    @contextmanager
    def up(cls, folder, port, *flags, network=ROOT / "examples/cloud/network.toml"):
        """`cutwater up` with these flags. By default it has the demo's network, without its rows."""
        command = [BINARY, "up", network, "--data", folder / "data", "--port", str(port), "--log", "warn"]
        process = start([*command, "--shards=1", *flags])
        cluster = cls(folder, folder / "data")
        cluster.process = process
        try:
            yield cluster
        finally:
            stop(cluster.process)

    @classmethod
    def of(cls, files, folder, port, *flags):
        """`cutwater up` of a network, given as the text of each file."""
        for name, text in files.items():
            (folder / name).write_text(text)
        return cls.up(folder, port, *flags, network=folder / "network.toml")

    def nodes(self):
        return json.loads((self.data / "nodes.json").read_text())

    def pid(self, name):
        return wait_for(lambda: next(node.get("pid") for node in self.nodes() if node["name"] == name))

    def signal(self, number, *names):
        for name in names:
            os.kill(self.pid(name), number)

    def restart(self, name):
        before = self.pid(name)
        os.kill(before, 9)
        wait_for(lambda: self.pid(name) != before)

    def restore(self, backup):
        """Stops it, and starts it again from a backup. The secret stays, and so do the ports."""
        stop(self.process)
        secret = (self.data / "secret").read_bytes()
        shutil.rmtree(self.data)
        self.run("restore", backup, check=True)
        (self.data / "secret").touch(0o600)
        (self.data / "secret").write_bytes(secret)
        self.process = start(self.process.args)

    def token(self, subject, ttl="1h"):
        return subprocess.check_output([BINARY, "token", subject, "--ttl", ttl, "--data", self.data], text=True).strip()

    def request(self, method, path, token, **options):
        """One request to the first gateway, which is not repeated."""
        options = {"headers": {"Authorization": f"Bearer {token}"}, "trust_env": False, "timeout": 60} | options
        return httpx.request(method, self.gateways[0] + path, **options)

    def metric(self, name):
        """The value at the first gateway of a metric without labels."""
        text = self.request("GET", "/metrics", self.token("monitor"), verify=False).text
        return float(re.search(rf"^cutwater_{name} (.+)$", text, re.MULTILINE)[1])

    def client(self, subject, **options):
        return Client(self.gateways, self.token(subject), **options)

    def run(self, *arguments, **options):
        """A command of `cutwater`, in its folder."""
        command = [BINARY, *arguments, "--data", self.data]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True, **options)

    def holders(self):
        """The producers that hold a source."""
        status = self.run("status", "--json")
        sources = json.loads(status.stdout)["sources"] if status.returncode == 0 else []
        return [producer for source in sources for producer in source["held_by"]]


class Demo(Cluster):
    """`cutwater demo --still`, with its temporary folder in `folder`."""

    def __init__(self, folder, port):
        self.folder = folder
        command = [BINARY, "demo", "--still", "--port", str(port)]
        environment = {"TMPDIR": folder, "LD_PRELOAD": os.environ.get("LD_PRELOAD", "")}
        self.process = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True)

    @classmethod
    @contextmanager
    def running(cls, folder, port):
        demo = cls(folder, port)
        with demo.process:
            try:
                demo.await_invitation()
                yield demo
            finally:
                demo.process.terminate()

    def await_invitation(self):
        self.invitation = []
        while not (line := self.process.stdout.readline()).startswith("Ctrl-C"):
            assert line, "the demo has ended"
            self.invitation.append(line.strip())
        super().__init__(self.folder, *self.folder.glob("cutwater-demo-*/data"))
        self.console = next(line for line in self.invitation if "/console/" in line)

    def infra(self):
        return self.client("source:infra").producer("infra")
