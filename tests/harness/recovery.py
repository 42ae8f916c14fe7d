"""Taking log servers' folders back, and going on from what is left by `cutwater recover`."""

import json
import os
import shutil
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .cluster import Cluster, Node
from .waiting import HarnessError, eventually


class Snapshot:
    """Some folders, as a snapshot of their volumes has them: the seals in them stay whole."""

    def __init__(self, cluster: Cluster, folders: Iterable[str | Path]) -> None:
        place = Path(tempfile.mkdtemp(dir=cluster.folder))
        self.copies = {Path(folder): place / str(number) for number, folder in enumerate(folders)}
        for folder, copy in self.copies.items():
            _copy(folder, copy)

    def put_back(self) -> None:
        for folder, copy in self.copies.items():
            shutil.rmtree(folder, ignore_errors=True)
            _copy(copy, folder)


def _copy(source: Path, target: Path) -> None:
    def copy_file(old: str, new: str) -> object:
        return (os.link if Path(old).name.startswith("seal-") else shutil.copy2)(old, new)

    shutil.copytree(source, target, copy_function=copy_file, ignore=shutil.ignore_patterns("up.sockets"))


def log_folders(cluster: Cluster, source: str | None) -> list[str]:
    """Those of a source's servers, or with None of the servers that have only the cut log and the registry."""

    def is_meant(node: Node) -> bool:
        return source in node["sources"] if source else not node["sources"]

    return [node["dir"] for node in cluster.nodes("log") if is_meant(node)]


def is_healthy(cluster: Cluster) -> bool:
    """Whether every log server has caught up."""
    nodes = cluster.ok("operator", "GET", "/v1/status")["nodes"]
    return all(node["health"] == "healthy" for node in nodes if node["role"] == "log")


def launch(cluster: Cluster, *hosts: int) -> None:
    """Starts these hosts, or all of the first ones, and waits until each has listed its nodes' processes."""
    hosts = hosts or tuple(range(1, cluster.hosts + 1))
    for host in hosts:
        (cluster.data(host) / "nodes.json").unlink(missing_ok=True)
        cluster.launch(host)

    def has_started(host: int) -> bool:
        nodes = cluster.nodes(host=host)
        return bool(nodes) and all(node.get("pid") for node in nodes)

    eventually(lambda: all(map(has_started, hosts)))


def recover(cluster: Cluster, network: str = "network.toml", *flags: object) -> dict[str, Any]:
    """Runs `recover` into the file `recovered`, and gives what it has printed."""
    ran = cluster.cli("recover", cluster.folder / network, cluster.folder / "recovered", *flags)
    if ran.returncode:
        raise HarnessError(f"recover says: {ran.stderr}")
    return dict(json.loads(ran.stdout))


def findings(recovered: dict[str, Any], kind: str) -> list[dict[str, Any]]:
    """Those of one kind, without that."""
    found = [finding for finding in recovered["findings"] if finding["kind"] == kind]
    return [{name: value for name, value in finding.items() if name != "kind"} for finding in found]


def restore(cluster: Cluster, *flags: object, hosts: int = 1) -> None:
    """Replaces the cluster with one that begins with the file `recovered`."""
    cluster.crash()
    for folder in cluster.folder.glob("data-*"):
        shutil.rmtree(folder)
    cluster.hosts, cluster.flags = hosts, [*map(str, flags)]
    for host in range(1, hosts + 1):
        ran = cluster.cli("restore", cluster.folder / "recovered", "--data", cluster.data(host))
        if ran.returncode:
            raise HarnessError(f"restore says: {ran.stderr}")
    cluster.start()


def await_more_cuts(cluster: Cluster) -> None:
    """By then the hosts have seen a cut with all that was written before."""

    def latest() -> int:
        return int(cluster.ok("operator", "GET", "/v1/status")["cut"])

    first = latest()
    eventually(lambda: latest() > first + 3)
