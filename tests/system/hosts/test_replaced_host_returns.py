"""A host that seemed dead is replaced under its name, and then the old machine comes back."""

import subprocess
import time

import pytest
from harness import PORT, Cluster, eventually
from harness.faults import require_root

FILES = {
    "s.dl": ".decl item(text: symbol)\n",
    "network.toml": '[sources.s]\nschema = "s.dl"\n[views.item]\nfrom = "s.item"\npublic = true\n',
}
LOG = "/v1/sources/s/transactions"
OLD, B, C, NEW = 1, 2, 3, 4
NAMES = {OLD: "a", B: "b", C: "c", NEW: "a"}


def sh(line):
    subprocess.run(line, shell=True, check=True)


def url(machine):
    return f"http://10.9.0.{machine}:{PORT}"


def blackholes(verb, machine, others):
    for other in others:
        sh(f"ip -n m{machine} route {verb} blackhole 10.9.0.{other}/32")
        sh(f"ip -n m{other} route {verb} blackhole 10.9.0.{machine}/32")


class Machines(Cluster):
    """Each has a network namespace, on a bridge within the test's own. A name is the machine's that started last."""

    def __init__(self):
        require_root()
        super().__init__(FILES | {"hosts": ""}, hosts=3)
        sh(f"mount --bind {self.folder}/hosts /etc/hosts && mount -t tmpfs none /run")
        sh("ip link add net type bridge && ip address add 10.9.0.254/24 dev net && ip link set net up")
        for m in NAMES:
            sh(f"ip netns add m{m} && ip link add v{m} type veth peer name eth netns m{m}")
            sh(f"ip link set v{m} master net up && ip -n m{m} address add 10.9.0.{m}/24 dev eth")
            sh(f"ip -n m{m} link set eth up && ip -n m{m} link set lo up")
        self.init(OLD)

    def launch(self, host=1):
        a = NEW if host == NEW else OLD
        self.define({"hosts": f"127.0.0.1 localhost\n10.9.0.{a} a\n10.9.0.{B} b\n10.9.0.{C} c\n"})
        command = ["ip", "netns", "exec", f"m{host}", self.binary, "up", self.folder / "network.toml"]
        command += ["--port", str(PORT), "--hosts", "a,b,c", "--host", NAMES[host], "--move-after", "1h"]
        command += ["--data", self.data(host), "--secret-file", self.folder / "secret"]
        with open(self.folder / f"up-{host}.log", "a") as log:
            self.ups[host] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def urls(self):
        return [url(B), url(C)]

    def offer(self, machine, text):
        """The position of a write at that machine, if it is acknowledged."""
        body = {"producer": text, "seq": 1, "insert": {"item": [[text]]}}
        status, answer = self.call("source:s", "POST", LOG, body, url=url(machine), timeout=5, patience=25)
        return answer["position"] if status == 200 else None

    def is_whole(self):
        status, report = self.once("operator", "GET", "/v1/status", timeout=3)
        return status == 200 and all(node["health"] == "healthy" for node in report["nodes"])


@pytest.mark.bug(10)
@pytest.mark.slow
def test_the_old_machine_and_its_replacement_make_no_two_majorities():
    with Machines() as cluster:
        assert cluster.offer(B, "first")
        blackholes("add", OLD, [B, C, NEW])
        time.sleep(5)
        cluster.launch(NEW)
        time.sleep(8)  # Until then, the old machine's last reports may count.
        eventually(cluster.is_whole)

        blackholes("del", OLD, [B])
        blackholes("add", B, [C, NEW])
        time.sleep(5)
        positions = {"left": cluster.offer(B, "left"), "right": cluster.offer(C, "right")}
        cluster.crash(OLD)
        blackholes("del", B, [C, NEW])
        acknowledged = {text: position for text, position in positions.items() if position}
        assert len(set(acknowledged.values())) == len(acknowledged), "a position is confirmed twice"
        log = str(cluster.ok("source:s", "GET", LOG + "?after=0", url=url(C)))
        assert all(text in log for text in ["first", *acknowledged]), log
