"""A plugin of pytest that runs each test in a process of its own, with its own network, mounts and process ids.

So all ports are free, and no process, thread, mount, firewall rule or temporary file outlasts its test. The network has
only loopback addresses. A user who is not root gets a user namespace for that.

Its temporary files are in memory, so that it does not wait for the syncs of other tests and of builds, unless it has
the marker `disk`. Its limit on open files is the same on every machine.

Three processes take part: one makes the namespaces, its child is their init, and that one's child runs the test. When
the init ends, the kernel kills whatever is left.
"""

import ctypes
import fcntl
import os
import pickle
import resource
import shutil
import signal
import socket
import struct
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import IO, NoReturn

import pytest
from _pytest.runner import runtestprotocol

CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWPID, CLONE_NEWNET = 0x20000, 0x10000000, 0x20000000, 0x40000000
MS_NOSUID_NODEV_NOEXEC, MS_REC, MS_PRIVATE = 0xE, 0x4000, 0x40000
PR_SET_PDEATHSIG, SIOCSIFFLAGS, IFF_UP = 1, 0x8914, 1
OPEN_FILES = 16_384
"""With fewer, `up` warns."""
GRACE_SECONDS = 30
"""What a test that has timed out gets to clean up and report, before it is killed."""


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item: pytest.Item) -> bool:
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for report in _reports(item):
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


def _reports(item: pytest.Item) -> list[pytest.TestReport]:
    # pytest-timeout has set a timer, which a child does not inherit. It does inherit the handler.
    seconds, _ = signal.setitimer(signal.ITIMER_REAL, 0)
    folder = tempfile.mkdtemp(prefix="test-")
    os.chmod(folder, 0o755)  # Postgres does not run as root.
    with tempfile.TemporaryFile() as results:
        try:
            status = _await(_fork(lambda: _isolate(lambda: _run(item, folder, seconds, results), seconds)))
        finally:
            if not os.environ.get("KEEP"):
                shutil.rmtree(folder, ignore_errors=True)
        results.seek(0)
        if status == 0:
            hook, config = item.config.hook, item.config
            return [hook.pytest_report_from_serializable(config=config, data=data) for data in pickle.load(results)]
    why = f"the test's process ended with status {status}, and gave no report"
    return [pytest.TestReport(item.nodeid, item.location, {}, "failed", why, "call")]


def _run(item: pytest.Item, folder: str, seconds: float, results: IO[bytes]) -> int:
    if not (item.get_closest_marker("disk") or os.environ.get("KEEP")):
        _libc("mount", b"test", folder.encode(), b"tmpfs", 0, b"mode=755,size=32g")
    os.environ["TMPDIR"] = tempfile.tempdir = folder
    files = min(OPEN_FILES, resource.getrlimit(resource.RLIMIT_NOFILE)[1])
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    signal.setitimer(signal.ITIMER_REAL, seconds)
    reports = runtestprotocol(item, log=False)
    hook, config = item.config.hook, item.config
    pickle.dump([hook.pytest_report_to_serializable(config=config, report=report) for report in reports], results)
    results.flush()
    return 0


def _isolate(test: Callable[[], int], seconds: float) -> int:
    def init() -> int:
        os.setsid()  # Linux shares the CPU among sessions first, and each cluster has its own.
        _libc("mount", b"none", b"/", None, MS_REC | MS_PRIVATE, None)
        _libc("mount", b"proc", b"/proc", b"proc", MS_NOSUID_NODEV_NOEXEC, None)
        with socket.socket() as any_socket:
            fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
        return _await(_fork(test))

    user, group = os.getuid(), os.getgid()
    _libc("unshare", CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWNET | (CLONE_NEWUSER if user else 0))
    if user:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"{user} {user} 1")
        Path("/proc/self/gid_map").write_text(f"{group} {group} 1")
    child = _fork(init)
    if seconds:
        signal.signal(signal.SIGALRM, lambda *_: os.kill(child, signal.SIGKILL))
        signal.setitimer(signal.ITIMER_REAL, seconds + GRACE_SECONDS)
    return _await(child)


def _fork(body: Callable[[], int]) -> int:
    """Starts a child, which ends with its parent, and gives its id."""
    sys.stdout.flush()
    sys.stderr.flush()
    return os.fork() or _exit_after(body)


def _exit_after(body: Callable[[], int]) -> NoReturn:
    status = 1
    try:
        _libc("prctl", PR_SET_PDEATHSIG, signal.SIGKILL)
        status = body()
        sys.stdout.flush()
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


def _await(child: int) -> int:
    """The child's status, as a shell gives it. An init reaps the orphans too."""
    while (ended := os.waitpid(-1 if os.getpid() == 1 else child, 0))[0] != child:
        pass
    status = os.waitstatus_to_exitcode(ended[1])
    return status if status >= 0 else 128 - status


def _libc(name: str, *arguments: object) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
