"""Copies of data folders, and what a cluster says when it is started on them."""

import shutil
from collections.abc import Iterable
from pathlib import Path

from .cluster import Cluster
from .waiting import eventually


def copy_aside(folders: Iterable[Path], to: Path) -> dict[Path, Path]:
    """Copies folders that nothing runs in, and gives each one's copy."""
    return {folder: Path(shutil.copytree(folder, to / str(n), ignore=_sockets)) for n, folder in enumerate(folders)}


def swap(folders: dict[Path, Path]) -> None:
    """Exchanges each folder with another. That only renames them, so it breaks no seal, and a second call undoes it."""
    for one, other in folders.items():
        spare = one.rename(other.with_name("spare"))
        other.rename(one)
        spare.rename(other)


def reseal(cluster: Cluster, *hosts: int) -> None:
    """After this, copies look like snapshots of their volumes."""
    for host in hosts:
        done = cluster.cli("reseal", "--data", cluster.data(host))
        assert done.returncode == 0, done.stderr


def do_without(cluster: Cluster, absent: Iterable[int], waiting: Iterable[int]) -> None:
    """Lets the cut log's servers, which are starting on the `waiting` hosts, do without the `absent` ones."""
    names = [f"127.0.0.{host}" for host in absent]

    def give(host: int) -> None:
        eventually(lambda: cluster.cli("do-without", *names, "--data", cluster.data(host)).returncode == 0)

    for host in waiting:
        give(host)


def why_it_waits(cluster: Cluster) -> str:
    """What `status` says, once the log servers wait for their operator."""

    def waiting() -> list[str] | None:
        if not cluster.urls():
            return None
        status, body = cluster.once("operator", "GET", "/v1/status", timeout=10)
        return body.get("waiting") if status == 200 else None

    return "\n".join(eventually(waiting))


def _sockets(folder: str, names: list[str]) -> list[str]:
    return [name for name in names if Path(folder, name).is_socket()]
