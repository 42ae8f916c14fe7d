"""A real cluster on loopback addresses, which a test can break, and a plain HTTP client of it."""

import base64
import hashlib
import hmac
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import tomllib
from collections.abc import Mapping
from contextlib import closing, suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Self, cast
from urllib.parse import urlsplit

from . import processes
from .streams import Response
from .waiting import HarnessError, wait_for

ROOT = Path(__file__).resolve().parents[2]
BINARY = str(
    ROOT / os.environ.get("CUTWATER_BINARY", Path(os.environ.get("CARGO_TARGET_DIR", "target"), "debug/cutwater"))
)
PORT = 21000
"""A cluster's first port. Each test has a network of its own, so all ports are free."""

_PRODUCER, _SEQS = f"test-{os.urandom(4).hex()}", itertools.count(1)

Body = str | bytes | dict[str, Any] | None
Outcome = tuple[int | None, Any]
Node = dict[str, Any]


class Cluster:
    """`files` maps names to texts, and has a network.toml. `flags` are those of `cutwater up`.

    Host N is 127.0.0.N, with its data in `data(N)` and its log in `log(N)`. It runs within a `with` block.
    """

    def __init__(
        self, files: Mapping[str, str], *flags: object, hosts: int = 1, port: int = PORT, binary: str = BINARY
    ) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="cutwater-"))
        self.ups: dict[int, subprocess.Popen[bytes]] = {}
        self.flags, self.hosts, self.port, self.binary = [*map(str, flags)], hosts, port, binary
        self.secret = os.urandom(32).hex().encode()
        (self.folder / "secret").touch(0o600)
        (self.folder / "secret").write_bytes(self.secret)
        self.define(files)
        self.needs_init = hosts > 1

    def __enter__(self) -> Self:
        try:
            self.start()
            # Tests go on to name a node or a gateway, whose host may have started later than the first.
            wait_for(lambda: all((self.data(host) / "nodes.json").exists() for host in self.ups), 30)
            wait_for(lambda: all(self.once(None, "GET", "/readyz", url=url)[0] == 200 for url in self.urls()), 30)
        except BaseException as error:
            self.__exit__(type(error))
            raise
        return self

    def __exit__(self, failure: type[BaseException] | None = None, *_: object) -> None:
        self.crash()
        if failure:
            for log in sorted(self.folder.glob("up-*.log")):
                print(f"--- the end of {log}\n{log.read_text(errors='replace')[-4000:]}")
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def define(self, files: Mapping[str, str]) -> None:
        """Writes these files into its folder."""
        for name, text in files.items():
            (self.folder / name).write_text(text)

    def address(self, host: int) -> str:
        """Its `--host`."""
        return f"127.0.0.{host}"

    def data(self, host: int = 1) -> Path:
        return self.folder / f"data-{host}"

    def log(self, host: int = 1) -> str:
        return (self.folder / f"up-{host}.log").read_text(errors="replace")

    def init(self, host: int = 1) -> subprocess.CompletedProcess[str]:
        """Runs `cutwater init`, which a restored folder refuses, and a build before 0.6.0 lacks."""
        self.needs_init = False
        return subprocess.run([self.binary, "init", "--data", self.data(host)], capture_output=True, text=True)

    def is_tiny(self) -> bool:
        """Whether a small machine would give the network one shard."""
        network = tomllib.loads((self.folder / "network.toml").read_text())
        return len(network.get("sources", {})) + len(network.get("programs", {})) <= 8

    def launch(self, host: int = 1, *flags: object, join: bool = False) -> None:
        """Starts `cutwater up` for one host, and does not wait. The first of several gets one `init`."""
        if self.needs_init and host == 1:
            self.init()
        address = self.address(host)
        what: list[object]
        if join:
            what = ["--join", ",".join(self.urls()), "--host", address]
        else:
            what = [self.folder / "network.toml", "--port", self.port, *self.flags]
            is_new = self.hosts == 1 and not self.data(host).exists()
            if is_new and "--shards" not in [*what, *flags] and self.is_tiny():
                # Whatever the machine, tests can then tell which evaluators have a tenant.
                what += ["--shards", 1]
            if self.hosts > 1:
                what += ["--hosts", ",".join(f"127.0.0.{n + 1}" for n in range(self.hosts)), "--host", address]
        command = [self.binary, "up", *what, "--data", self.data(host), "--secret-file", self.folder / "secret", *flags]
        with open(self.folder / f"up-{host}.log", "a") as log:
            self.ups[host] = subprocess.Popen(
                [*map(str, command)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"NO_COLOR": "1"},
                start_new_session=True,
            )

    def start(self) -> None:
        """Starts the hosts, and waits until a gateway is ready."""
        for host in range(1, self.hosts + 1):
            self.launch(host)
        self.wait_until_ready()

    def wait_until_ready(self) -> None:
        if not wait_for(lambda: self.urls() and self.once(None, "GET", "/readyz")[0] == 200, 120):
            raise HarnessError("the cluster did not start: " + self.log()[-1000:])

    def stop(self, *hosts: int) -> None:
        """SIGTERM to the supervisors of these hosts, or of all."""
        for up in [self.ups.pop(host) for host in hosts or list(self.ups)]:
            up.terminate()
            up.wait()

    def crash(self, *hosts: int) -> None:
        """Kills these hosts, or all, and their machines' memory is lost."""
        hosts = hosts or tuple(self.ups)
        self.kill_up(*hosts)
        for host in hosts:
            for folder in self.data(host).glob("nodes/log-*"):
                forget_note(folder)

    def kill_up(self, *hosts: int) -> None:
        """SIGKILL to the supervisors of these hosts, or of all, and to their nodes. All have ended on return."""
        ups = [self.ups.pop(host) for host in hosts or list(self.ups)]
        pids = [pid for up in ups if up.poll() is None for pid in (up.pid, *processes.children(up.pid))]
        processes.send(pids, signal.SIGKILL)
        for up in ups:
            up.wait()

    def restore(self, backup: Path) -> None:
        """Stops all hosts, and starts them again from a backup."""
        self.stop()
        for host in range(1, self.hosts + 1):
            shutil.rmtree(self.data(host))
            subprocess.run([self.binary, "restore", backup, "--data", self.data(host)], check=True, capture_output=True)
        self.start()

    def nodes(self, role: str | None = None, host: int | None = None) -> list[Node]:
        """The entries of nodes.json, on one host or on all that run."""
        listings = [self.data(n) / "nodes.json" for n in ([host] if host else self.ups)]
        return [node for file in listings for node in _listed(file) if role in (None, node["role"])]

    def node(self, name: str) -> Node:
        return next(node for node in self.nodes() if node["name"] == name)

    def signal(self, name: str, number: int = signal.SIGKILL) -> None:
        os.kill(pid := self.node(name)["pid"], number)
        processes.await_effect(pid, number)

    def reboot(self, name: str) -> None:
        """Kills a log server, which then starts as after a reboot of its machine."""
        forget_note(Path(self.node(name)["dir"]))
        self.signal(name)

    def urls(self) -> list[str]:
        return [node["url"] for node in self.nodes("gateway")]

    def token(self, subject: str, seconds: float = 3600, **more: object) -> str:
        """A token for a subject such as `operator`, `tenant:t` or `source:s`. With `#NAME`, for that subscription."""
        subject, _, name = subject.partition("#")
        claims = {"sub": subject, "exp": int(time.time() + seconds)} | ({"subscription": name} if name else {}) | more
        signed = _base64(b'{"alg":"HS256","typ":"JWT"}') + b"." + _base64(json.dumps(claims).encode())
        return (signed + b"." + _base64(hmac.digest(self.secret, signed, "sha256"))).decode()

    def open(self, *request: Any, **how: Any) -> Response:
        """The response to `send`. Without a `url` it tries gateways until one serves, as a client would."""
        deadline = time.monotonic() + 30
        while not how.get("url") and time.monotonic() < deadline:
            with suppress(ConnectionError):
                if (response := self.send(*request, **how)).status != 503:
                    return response
                response.close()
            time.sleep(0.1)
        return self.send(*request, **how)

    def send(
        self,
        who: str | None,
        method: str,
        target: str,
        body: Body = None,
        url: str | None = None,
        timeout: float = 40,
        token: str | None = None,
        accept: str | None = None,
    ) -> Response:
        """One request as the subject `who`. The gateway at `url` answers it itself. Without that, any gateway does."""
        token = token or (who and self.token(who))
        headers = {"Content-Type": "text/plain" if isinstance(body, str) else "application/json"}
        headers |= {"Authorization": f"Bearer {token}"} if token else {}
        headers |= {"Accept": accept} if accept else {}
        # A gateway that has been paused may redirect writes, but not a browser's.
        headers |= {"Origin": "null"} if url and method == "POST" else {}
        text = json.dumps(body) if isinstance(body, dict) else body
        connection = http.client.HTTPConnection(urlsplit(url or random.choice(self.urls())).netloc, timeout=timeout)
        connection.response_class, began = Response, datetime.now(UTC).isoformat()
        connection.request(method, target, text.encode() if isinstance(text, str) else text, headers)
        response = cast(Response, connection.getresponse())
        if response.status == 307:
            return self.send(who, method, target, body, response.getheader("Location"), timeout, token, accept)
        response.target, response.may_be_shed = target, lambda: self._has_shed_since(began)
        response.reopen = lambda target: self.open(who, method, target, url=url, timeout=timeout, token=token)
        return response

    def _has_shed_since(self, time: str) -> bool:
        lines = (line for host in list(self.ups) for line in self.log(host).splitlines())
        return any(line > time for line in lines if "slower than the other gateways; sending clients" in line)

    def once(self, *request: Any, **how: Any) -> Outcome:
        """The status and the body of `send`, parsed if it is JSON. The status is None if no response came."""
        try:
            with closing(self.send(*request, **how)) as response:
                body = response.read()
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error)
        try:
            return response.status, json.loads(body)
        except ValueError:
            return response.status, body.decode(errors="replace")

    def call(self, *request: Any, patience: float = 60, **how: Any) -> Outcome:
        """Repeats `once` until its outcome is known, or patience ends."""
        deadline = time.monotonic() + patience
        while (outcome := self.once(*request, **how))[0] in (None, 503) and time.monotonic() < deadline:
            time.sleep(0.1)
        return outcome

    def ok(self, *request: Any, **how: Any) -> Any:
        """The body of a `call` that must succeed."""
        status, answer = self.call(*request, **how)
        if status is None or not 200 <= status < 300:
            raise HarnessError(f"{request[:3]} got {status}: {answer}")
        return answer

    def write(self, source: str, **transaction: Any) -> int:
        """Writes a transaction once, waits until a cut has it, and gives its position. A part is in no cut yet."""
        position = self.append(source, **transaction)
        if not transaction.get("continued"):
            self.await_cut(source, position)
        return position

    def append(self, source: str, **transaction: Any) -> int:
        """The same, but it returns at the acknowledgement: for a load, or while no cut can be taken.

        Each thread is a producer, unless the transaction names one. So a retry writes nothing twice.
        """
        if "producer" not in transaction:
            transaction |= {"producer": f"{_PRODUCER}-{threading.get_native_id()}", "seq": next(_SEQS)}
        return int(self.ok(f"source:{source}", "POST", f"/v1/sources/{source}/transactions", transaction)["position"])

    def await_cut(self, source: str, position: int) -> None:
        target = f"/v1/sources/{source}/transactions?after={position - 1}&limit=1&cuts=true"

        def is_cut() -> bool:
            status, logged = self.once(f"source:{source}", "GET", target)
            # A log drops only what a cut has.
            return status == 410 or (status == 200 and isinstance(logged, dict) and "cut" in logged)

        if not wait_for(is_cut, pause=0.01):
            raise HarnessError(f"no cut has {source}:{position}; use `append` if none can be taken")

    def register(self, tenant: str, name: str, rules: str) -> None:
        self.ok(f"tenant:{tenant}", "PUT", f"/v1/queries/{name}", rules)

    def access(self) -> dict[str, str]:
        """The environment in which a command of `cutwater` uses this cluster."""
        secret = str(self.folder / "secret")
        gateways = {"CUTWATER_URL": urls} if (urls := ",".join(self.urls())) else {}
        return os.environ | gateways | {"CUTWATER_SECRET_FILE": secret, "NO_COLOR": "1"}

    def cli(self, *words: object, timeout: float = 120, **how: Any) -> subprocess.CompletedProcess[str]:
        """Runs a command of `cutwater` against it. `how` is for `subprocess.run`."""
        command = [self.binary, *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=self.access(), **how)


def forget_note(folder: Path) -> None:
    """Removes the note by which the log server with this folder could resume beside a dead mate."""
    notes = Path(os.environ.get("RUNTIME_DIRECTORY", "/dev/shm"), f"cutwater-{os.geteuid()}")
    (notes / hashlib.sha256(os.fsencode(folder.parent.resolve() / folder.name)).hexdigest()).unlink(missing_ok=True)


def _listed(file: Path) -> list[Node]:
    """The file is never synced, so after a loss of power it can be blank until `up` has written it again."""
    text = file.read_text().strip("\0") if file.exists() else ""
    return list(json.loads(text)) if text else []


def _base64(data: bytes) -> bytes:
    return base64.urlsafe_b64encode(data).rstrip(b"=")
