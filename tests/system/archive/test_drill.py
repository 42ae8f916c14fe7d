"""Follows the manual's drill for a lost region, with its own commands: all hosts and an archiver go under load."""

import json
import re
import shlex
import shutil
import subprocess
import threading
import time
from contextlib import suppress

import pytest
from harness import PORT, ROOT, Cluster, eventually, wait_for
from harness.archives import Archive, seconds
from harness.command import Command
from harness.recovery import is_healthy
from harness.steps import read

FILES = {
    "s.dl": ".decl item(n: number)",
    "network.toml": 'sources.s.schema = "s.dl"\nviews.items = { from = "s.item", public = true }',
}


def documented(start, cluster, s3, **values):
    """The words of the manual's command that begins so, with the test's own values for some flags."""
    [line] = re.findall(
        rf"^ +(?:sudo -E )?cutwater ({start} .*)$", (ROOT / "docs/archive.md").read_text(), re.MULTILINE
    )
    words = [s3.url if word.startswith("s3://") else word for word in shlex.split(line)]
    for flag, value in values.items():
        words[words.index("--" + flag.replace("_", "-")) + 1] = value
    return [cluster.binary, *words]


def start_archiver(cluster, s3):
    (token := cluster.folder / "operator.token").write_text(cluster.token("operator"))
    words = documented("archive", cluster, s3, url=cluster.urls()[0], token_file=token)
    return Command(*words, environment=s3.environment)


@pytest.mark.slow
def test_a_lost_region_is_restored_to_the_last_archived_cut_and_is_archived_again(s3):
    acknowledged = []

    def write(cluster):
        with suppress(Exception):
            for n in range(1, 1 << 30):
                changes = {"producer": "p", "seq": n, "insert": {"item": [[n]]}, "delete": {"item": [[n - 100]]}}
                if cluster.call("source:s", "POST", "/v1/sources/s/transactions", changes, patience=10)[0] != 200:
                    return
                acknowledged.append(n)

    with Cluster(FILES, hosts=3) as old:
        archive = Archive(old, s3.url, s3.environment)
        archivers = [start_archiver(old, s3) for _ in range(2)]
        old.register("t", "q", ".decl q(n: number) .output q q(n) :- items(n).")
        threading.Thread(target=write, args=[old], daemon=True).start()
        archive.catch_up()
        eventually(lambda: len(acknowledged) > 200)
        promised = len(acknowledged)
        for _ in range(3):
            archive.catch_up()
        archived = seconds(archive.note()["time"])
        archivers[0].process.kill()
        old.crash()
        lost_at, last = time.time(), max(acknowledged)
        for host in 1, 2, 3:
            shutil.rmtree(old.data(host))

        new = Cluster(FILES, hosts=3, port=PORT + 100)
        shutil.copy(old.folder / "secret", new.folder)
        new.secret, new.needs_init = old.secret, False
        commands = [documented("restore", new, s3, data=new.data(host)) for host in (1, 2, 3)]
        [printed] = {subprocess.check_output(command, env=s3.environment) for command in commands}
        cut_at = seconds(json.loads(printed)["time"])
        with new:
            assert wait_for(lambda: is_healthy(new))
            position = new.ok("operator", "GET", "/v1/sources/s/producers/p")["seq"]
            print(f"lost {lost_at - cut_at:.2f} s and {last - position} of {last} writes")
            assert cut_at >= archived and promised <= position <= last + 1
            assert sorted(read(new, position)[1]["rows"]) == [[n] for n in range(position - 99, position + 1)]

            start_archiver(new, s3)
            new.write("s", producer="p", seq=position + 1, insert={"item": [[0]]})
            archive.catch_up(new)
            at = archive.catch_up(new)
            rules = ".decl q(n: number) .output q q(n) :- items(n), n < 1."
            for when, expected in (at, [[0]]), (json.loads(printed)["time"], []):
                assert json.loads(archive.run("ask", "--rules", rules, "--at", when, "--json"))["rows"] == expected
