"""Plays the pods of deploy/kubernetes.yaml in namespaces, as a kubelet would run them."""

import os
import shlex
import shutil
import signal
import subprocess

import pytest
from harness import ROOT, Cluster, eventually
from harness.faults import require_root
from harness.operated import FILES, QUERY, Traffic
from harness.steps import status

yaml = pytest.importorskip("yaml")
*_, STATEFUL_SET = yaml.safe_load_all((ROOT / "deploy/kubernetes.yaml").read_text())
POD = STATEFUL_SET["spec"]["template"]["spec"]
(CONTAINER,) = POD["containers"]
PORTS = {port["name"]: port["containerPort"] for port in CONTAINER["ports"]}
USER = "--userspec={runAsUser}:{runAsGroup}".format(**POD["securityContext"])


def sh(command):
    subprocess.run(command, shell=True, check=True)


def name(pod):
    return f"cutwater-{pod}.{STATEFUL_SET['spec']['serviceName']}.test.svc"


class Pods(Cluster):
    """The image is this machine's /usr, with the binary."""

    def __init__(self):
        super().__init__({})
        self.addresses, self.starts, self.image = {}, 0, self.folder / "image"

    def data(self, host=0):
        return self.folder / f"claim-{host}/data"

    def volume(self, kind, files, mode):
        """Its files are links, as a kubelet makes them."""
        (self.folder / kind / "..data").mkdir(parents=True)
        for file, text in files.items():
            (self.folder / kind / file).symlink_to(f"..data/{file}")
            (self.folder / kind / file).write_text(text)
            (self.folder / kind / file).chmod(mode)
            os.chown(self.folder / kind / file, 0, POD["securityContext"]["fsGroup"])

    def start(self):
        self.volume("network-volume", FILES, 0o644)
        self.volume("secret-volume", {"secret": self.secret.decode()}, POD["volumes"][1]["secret"]["defaultMode"])
        for path in ["/usr", "/proc", "/dev", "/opt", *(mount["mountPath"] for mount in CONTAINER["volumeMounts"])]:
            (self.image / path[1:]).mkdir(parents=True)
        for link in ("bin", "lib", "lib64"):
            (self.image / link).symlink_to(f"usr/{link}")
        shutil.copy(self.binary, self.image / "opt/cutwater")
        sh(f"touch {self.image}/etc/hosts && mount --bind {self.image}/etc/hosts /etc/hosts")
        sh("ip link add name sw0 type bridge && ip addr add 10.9.0.254/24 dev sw0")
        sh("ip link set sw0 address 02:00:00:00:00:01 up")
        for pod in range(STATEFUL_SET["spec"]["replicas"]):
            self.launch(pod)
            self.await_probe(pod, "livenessProbe")
        self.execute(0, ["cutwater", "init", "--data", "/var/lib/cutwater/data"])
        for pod in self.ups:
            self.await_probe(pod, "readinessProbe")

    def launch(self, pod):
        self.starts += 1
        self.addresses[pod], image = f"10.9.0.{self.starts}", self.image
        steps = [
            "read linked",
            f"ip addr add {self.addresses[pod]}/24 dev eth9",
            "ip link set eth9 up",
            "ip link set lo up",
        ]
        steps += [f"mount --bind -o ro {image} {image}", f"mount --bind -o ro /usr {image}/usr"]
        steps += [f"mount --bind /dev {image}/dev", f"mount -t proc proc {image}/proc"]
        for mount in CONTAINER["volumeMounts"]:
            source = self.data(pod).parent if mount["name"] == "data" else self.folder / f"{mount['name']}-volume"
            steps.append(
                f"mount --bind -o {'ro' if mount.get('readOnly') else 'rw'} {source} {image}{mount['mountPath']}"
            )
        steps.append("exec " + shlex.join(self.contained(pod, CONTAINER["command"])))
        sh(f"install --directory --mode 2775 --group {POD['securityContext']['fsGroup']} {self.data(pod).parent}")
        command = ["unshare", "--net", "--mount", "--pid", "--kill-child", "sh", "-ec", "\n".join(steps)]
        with open(self.folder / f"up-{pod}.log", "a") as log:
            up = self.ups[pod] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        eventually(lambda: self.first_process(pod))
        sh(f"ip link add v{self.starts} type veth peer name eth9 netns {up.pid}")
        sh(f"ip link set v{self.starts} master sw0 up")
        with open(image / "etc/hosts", "r+") as hosts:
            hosts.write("".join(f"{address:16} {name(it)}\n" for it, address in self.addresses.items()))
        with up.stdin:
            up.stdin.write(b"\n")

    def contained(self, pod, command):
        fields = {"metadata.name": f"cutwater-{pod}", "metadata.namespace": "test"}
        variables = [f"{it['name']}={fields[it['valueFrom']['fieldRef']['fieldPath']]}" for it in CONTAINER["env"]]
        return ["chroot", USER, str(self.image), "env", "-i", "PATH=/opt:/usr/bin", *variables, *command]

    def first_process(self, pod):
        return subprocess.run(["pgrep", "-P", str(self.ups[pod].pid)], capture_output=True, text=True).stdout.strip()

    def execute(self, pod, command):
        subprocess.run(
            ["nsenter", "-t", self.first_process(pod), "-n", "-m", "-p", *self.contained(pod, command)], check=True
        )

    def await_probe(self, pod, kind):
        request = CONTAINER[kind]["httpGet"]
        url = f"http://{self.addresses[pod]}:{PORTS[request['port']]}"
        eventually(lambda: self.once(None, "GET", request["path"], url=url, timeout=2)[0] == 200)

    def delete(self, pod):
        self.execute(pod, CONTAINER["lifecycle"]["preStop"]["exec"]["command"])
        os.kill(int(self.first_process(pod)), signal.SIGTERM)
        assert self.ups.pop(pod).wait(POD["terminationGracePeriodSeconds"]) == 0

    def crash(self):
        """The ids in nodes.json are those within the pods."""
        for up in self.ups.values():
            up.kill()


def test_the_pods_found_a_cluster_restart_in_turn_and_take_another():
    require_root()
    with Pods() as cluster:
        cluster.register("t", "q", QUERY)
        assert cluster.urls() == [f"http://{name(pod)}:{PORTS['http']}" for pod in range(3)]
        assert not status(cluster)["single_points_of_failure"]
        with Traffic(cluster):
            for pod in (2, 1, 0, 3):
                if pod in cluster.ups:
                    cluster.delete(pod)
                cluster.launch(pod)
                cluster.await_probe(pod, "readinessProbe")
        eventually(lambda: [host["health"] for host in status(cluster)["hosts"]] == ["healthy"] * 4)
