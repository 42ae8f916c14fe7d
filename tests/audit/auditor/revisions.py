"""Applies a workload's other networks while the traffic flows, and tells afterwards which was in force at a cut."""

import subprocess
import time
from bisect import bisect_right
from concurrent.futures import ThreadPoolExecutor

from . import AuditError
from .drive import say
from .wire import as_object
from .workload import FIRST_NETWORK

LEAD = 3  # seconds of traffic before the first


class Operator:
    """Spreads the revisions evenly over the traffic, whatever faults there are meanwhile."""

    def __init__(self, workload, options):
        self.workload, self.names, self.patience = workload, options.revisions, options.patience
        for before, name in zip([FIRST_NETWORK, *self.names], self.names, strict=False):
            if name == before:
                raise AuditError(f"applying {name} when it is in force would make no revision")
            workload.revision(name)

    def revise(self, cluster, faults, start, end):
        """Injects the faults meanwhile. Returns a record of each revision."""
        with ThreadPoolExecutor(1) as thread:
            applied = thread.submit(lambda: list(self.apply_all(cluster, start + LEAD, end)))
            faults.inject(cluster, start, end)
            return applied.result()

    def apply_all(self, cluster, start, end):
        for turn, name in enumerate(self.names):
            time.sleep(max(0, start + (end - start) * turn / len(self.names) - time.time()))
            yield (applied := self.apply(cluster, name))
            if "cut" not in applied:
                return
            say(
                f"revision {applied['revision']} ({name}): cut {applied['cut']}, "
                f"{applied['end'] - applied['start']:.1f} s"
            )

    def apply(self, cluster, name):
        """Runs the command again until it succeeds, as an operator would whom a fault has cut off."""
        start, errors = time.time(), []
        while (left := start + self.patience - time.time()) > 0:
            command = [
                cluster.binary,
                "apply",
                self.workload.revision(name).path,
                "--url",
                ",".join(cluster.urls()),
                "--secret-file",
                cluster.data / "secret",
            ]
            try:
                done = subprocess.run(command, capture_output=True, text=True, timeout=left)
            except subprocess.TimeoutExpired:
                break
            if done.returncode == 0:
                return {"name": name, "start": start, "end": time.time(), "errors": errors} | as_object(done.stdout)
            errors.append(done.stderr[-300:])
            time.sleep(0.5)
        return {"name": name, "start": start, "end": time.time(), "errors": errors}


class History:
    """The revisions of a run, as `apply` printed them."""

    def __init__(self, workload, applied):
        in_force = [one for one in applied if "cut" in one]
        self.cuts = [one["cut"] for one in in_force]
        self.networks = [workload.network, *(workload.revision(one["name"]) for one in in_force)]

    def number(self, cut):
        return 1 + bisect_right(self.cuts, cut)

    def network(self, cut):
        return self.networks[self.number(cut) - 1]
