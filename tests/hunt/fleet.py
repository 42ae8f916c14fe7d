"""A cluster whose hosts come and go, each in a network namespace, and the faults that suit it."""

import contextlib
import multiprocessing
import os
import signal
import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path

from cluster import Cluster, Nemesis, make_hosts, process_state, within

ADDRESSES = 16


class Nodes(dict):
    """The present nodes. One that has just gone can still be looked up."""

    def __init__(self, present, earlier):
        super().__init__(present)
        self.known = getattr(earlier, "known", {}) | present

    def __missing__(self, name):
        return self.known[name]


class Urls:
    """The present gateways, as a list that forked processes share."""

    def __init__(self):
        self.text = multiprocessing.get_context("fork").Array("c", 4096)

    def __len__(self):
        return 60  # Any few gateways divide it, and it does not change between two calls.

    def __getitem__(self, at):
        urls = str(self).split(",")
        return urls[at % len(urls)]

    def __str__(self):
        return self.text.value.decode()


def children(pid):
    found = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            found += [int(path.parent.name)] * (process_state(path)[1] == pid)
    return found


def signal_all(pids, number):
    """Their parent must be frozen: it then reaps none of them, so no other process can get one of these ids."""
    for pid in pids:
        os.kill(pid, number)


class Fleet(Cluster):
    def __init__(self, options, network, folder, secret, rng, backup):
        self.folder, self.secret, self.binary, self.ups, self.nodes, self.urls = (
            folder,
            secret,
            options.binary,
            {},
            {},
            Urls(),
        )
        (folder / "old").mkdir(parents=True)
        (folder / "secret").write_bytes(secret)
        (folder / "secret").chmod(0o600)
        self.spare = rng.sample(list(make_hosts(ADDRESSES).items()), ADDRESSES)
        self.hosts, self.exits, self.is_stopped = (
            dict(self.spare.pop() for _ in range(rng.choice([3, 3, 4]))),
            [],
            False,
        )
        self.host_locks, self.first_hosts = defaultdict(threading.RLock), list(self.hosts)
        self.common = ["--secret-file", folder / "secret", "--move-after", f"{options.move_after}s"]
        self.first = [
            network,
            "--hosts",
            ",".join(self.hosts),
            "--port",
            str(options.port),
            "--retention",
            f"{options.retention}s",
            "--shards",
            str(rng.choice([1, 2])),
        ]
        if not backup:
            subprocess.run(
                [self.binary, "init", "--data", folder / self.first_hosts[0]], check=True, capture_output=True
            )
        for host in self.hosts:
            if backup:
                subprocess.run(
                    [self.binary, "restore", backup, "--data", folder / host], check=True, capture_output=True
                )
            self.start(host)
        self.supervisor = threading.Thread(target=self.supervise, daemon=True)
        self.supervisor.start()
        while {node["host"] for node in self.nodes.values()} != set(self.hosts):
            if self.exits:
                self.stop()
                raise SystemExit(f"FAILED: the cluster did not start; see {folder}")
            time.sleep(0.05)

    def start(self, host):
        placing = self.first if host in self.first_hosts else ["--join", str(self.urls)]
        command = [self.binary, "up", *placing, *self.common, "--host", host, "--data", self.folder / host]
        with open(self.folder / f"up-{host}.log", "a") as log:
            self.ups[host] = subprocess.Popen(
                within(self.hosts[host], *command),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"NO_COLOR": "1"},
            )

    def supervise(self):
        """Keeps the list of nodes current, and restarts an `up` that has ended by itself, as systemd would."""
        while not self.is_stopped:
            present = {}
            for host in self.hosts:
                with contextlib.suppress(OSError):
                    present |= {node["name"]: node for node in self.listing(host)}
                if self.host_locks[host].acquire(blocking=False):
                    if host in self.hosts and self.ups[host].poll() is not None:
                        if not self.may_end(host):
                            self.exits.append(
                                f"`up` on {host} ended with {self.ups[host].returncode} at {time.time():.3f}"
                            )
                        self.start(host)
                    self.host_locks[host].release()
            self.nodes = Nodes(present, self.nodes)
            if urls := [node["url"] for node in present.values() if node["role"] == "gateway"]:
                self.urls.text.value = ",".join(urls).encode()
            time.sleep(0.2)

    def may_end(self, host):
        """A first join is a request like any other: during a fault it may be refused, and must be made again."""
        lines = (self.folder / f"up-{host}.log").read_text(errors="replace").splitlines()
        return lines and all(line.startswith("error: cannot join: no gateway served the request") for line in lines)

    def join(self):
        host, namespace = self.spare.pop()
        with self.host_locks[host]:
            self.hosts = self.hosts | {host: namespace}
            self.start(host)

    def remove(self, host):
        with self.host_locks[host]:
            self.hosts = {name: namespace for name, namespace in self.hosts.items() if name != host}
            self.ups[host].kill()
            self.ups[host].wait()

    @contextlib.contextmanager
    def absent(self, host, is_frozen):
        """Kills or freezes a host. Afterwards it is back, with all that it had and believed."""
        with self.host_locks[host]:
            namespace, up = self.hosts[host], self.ups[host]
            self.hosts = {name: it for name, it in self.hosts.items() if name != host}
            up.send_signal(signal.SIGSTOP if is_frozen else signal.SIGKILL)
            pids = children(up.pid) if is_frozen else []
            signal_all(pids, signal.SIGSTOP)
        yield
        with self.host_locks[host]:
            self.hosts = self.hosts | {host: namespace}
            if is_frozen:
                signal_all([*pids, up.pid], signal.SIGCONT)
            else:
                up.wait()
                self.start(host)

    def stop(self):
        self.is_stopped = True
        self.supervisor.join()
        super().stop()

    def deafen(self, host, senders):
        with self.host_locks[host, "network"], contextlib.suppress(KeyError):
            super().deafen(host, senders)

    def log(self):
        return "".join(path.read_text(errors="replace") for path in self.folder.glob("up-*.log"))


class FleetNemesis(Nemesis):
    """While a host is dead for good, its disk is the one that is lost, and no log server restarts, which is a known
    limit.
    """

    def __init__(self, cluster, retention):
        super().__init__(cluster, retention)
        self.locks, self.spares_logs = defaultdict(threading.Lock), False

    def harm(self, rng, name):
        if name and not (self.spares_logs and self.cluster.nodes[name]["role"] == "log"):
            try:
                super().harm(rng, name)
            except (FileNotFoundError, NotADirectoryError):  # It has moved, and `up` is deleting its folder.
                self.locks[name].release()

    def kill_host(self, rng):
        self.kill_hosts([rng.choice(list(self.cluster.hosts))], 0.5 + self.duration(rng))

    def kill_hosts(self, hosts, seconds):
        with contextlib.ExitStack() as held:
            for host in sorted(hosts):
                held.enter_context(self.cluster.host_locks[host])
            hosts = [host for host in hosts if host in self.cluster.hosts]
            if self.spares_logs or not hosts:
                return
            for name in sorted(name for name, node in self.cluster.nodes.items() if node["host"] in hosts):
                held.enter_context(self.locks[name])
            with self.noted("kill-host" if len(hosts) == 1 else "kill-all-hosts", hosts):
                for host in hosts:
                    self.cluster.ups[host].kill()
                    self.cluster.ups[host].wait()
                time.sleep(seconds)
                for host in hosts:
                    self.cluster.start(host)
