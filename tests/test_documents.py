"""Does what the README, the documents and the demo tell a reader to do, and compares what comes of it.

In a document, a block marked `title="NAME"` is a file to write. In a `console` block a line that starts with `$` is a
command, `^C` stops all that still run, and every other line must be printed after the latest command began.
Cuts, times, the number of nodes and the demo's positions may differ, and `…` stands for anything.
"""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import BINARY, ROOT, wait_for

BLOCK = re.compile(r"^```(.*?)\n(.*?)^```$", re.MULTILINE | re.DOTALL)
STEP = re.compile(r"^\$ ((?:\\\n|[^'\n]|'[^']*')*)\n|^(.+)\n", re.MULTILINE)
STARTS_CLUSTER = re.compile(r"^cutwater (up|demo)\b")
VARIES = re.compile(r"cut \d+|\d[-\d]+T\S+Z|after [\d.]+ s|infra:\d+|\d+ nodes")
GOES_ON = re.compile(r"^cutwater (up|demo|watch|feed)\b(?!.*--count)|python3? (follow|pager)")
PATH = f"{BINARY.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"
"""The binary under test comes first, and then the Python that has the client installed."""
PAGES = [
    str(path.relative_to(ROOT))
    for pattern in (
        "*.md",
        "docs/*.md",
        "journal/**/README.md",
        "bench/**/*.md",
        "crates/**/README.md",
        "tests/*.md",
        "tests/*/*.md",
        "clients/*/*.md",
        "examples/*/*.md",
    )
    for path in sorted(ROOT.glob(pattern))
]
"""The entries of the journal are left out, as they may speak of files that are gone."""


class Reader:
    """Someone with an empty folder and as many terminals as it takes, whose output all goes to one transcript."""

    def __init__(self, folder, port):
        self.folder, self.port, self.running, self.start = folder, port, [], 0
        self.transcript = folder / "transcript"
        self.transcript.touch()

    def follow(self, document):
        for marks, text in BLOCK.findall(document):
            # Other clusters may be running here, and the binary under test is built already.
            text = text.replace("7400", str(self.port)).replace("7401", str(self.port + 1))
            text = re.sub(r"cargo run --release --|target/release/cutwater", "cutwater", text)
            if name := re.search(r'title="(.+)"', marks):
                (self.folder / name[1]).write_text(text)
            elif marks == "console":
                for command, line in STEP.findall(text):
                    self.type(command) if command else self.interrupt() if line == "^C" else self.see(line)

    def type(self, command):
        print("$", command)
        command = STARTS_CLUSTER.sub(rf"\g<0> --port {self.port}", command).replace("~/cutwater", str(ROOT))
        data = next(self.folder.glob("cutwater-demo-*/data"), "data")
        # The pages show a terminal, which gets only warnings.
        environment = {"PATH": PATH, "TMPDIR": self.folder, "CUTWATER_DATA": data, "CUTWATER_LOG": "warn"}
        # `scripts/test install-python` has fetched what the client needs.
        environment |= {"PIP_NO_INDEX": "1", "PIP_FIND_LINKS": BINARY.parent.parent / "wheels"}
        self.start = len(self.transcript.read_text())
        with self.transcript.open("a") as out:
            streams = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": out}
            process = subprocess.Popen(
                ["bash", "-c", command],
                cwd=self.folder,
                env=os.environ | environment,
                start_new_session=True,
                **streams,
            )
        self.running.append(process)
        if command.startswith("cutwater demo"):
            self.see("Ctrl-C …")
        elif not GOES_ON.search(command):
            assert (process.wait() != 0) == self.printed().startswith("error: ")

    def printed(self):
        return self.transcript.read_text()[self.start :]

    def see(self, line):
        pattern = ".*".join(map(re.escape, VARIES.sub("…", line.strip()).split("…")))
        print("expecting", line)
        wait_for(lambda: re.search(rf"^ *{pattern} *$", self.printed(), re.MULTILINE))

    def interrupt(self):
        for process in reversed(self.running):
            if process.poll() is None:
                # Not SIGINT, which is ignored if the tests were started in the background.
                os.killpg(process.pid, signal.SIGTERM)
                process.wait()


@pytest.mark.parametrize(
    "name",
    [
        "README.md",
        "docs/tutorial.md",
        "docs/recipes.md",
        "docs/network-file.md",
        "examples/network-policy/README.md",
        "examples/authorization/README.md",
        "examples/aws/README.md",
    ],
)
def test_a_reader_sees_what_the_document_shows(name, tmp_path, port):
    reader = Reader(tmp_path, port)
    try:
        reader.follow((ROOT / name).read_text())
        assert reader.running
    finally:
        reader.interrupt()
        print(reader.transcript.read_text())


def test_a_reader_gets_from_a_postgres_table_to_a_diff(tmp_path, port, postgres, monkeypatch):
    monkeypatch.setenv("DATABASE", postgres.url)
    monkeypatch.setenv("PGPASSWORD", postgres.environment["PGPASSWORD"])
    test_a_reader_sees_what_the_document_shows("docs/postgres.md", tmp_path, port)


def anchors(page):
    headings = re.findall(r"^#+ (.+)", BLOCK.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"\]\(.*?\)|[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("name", PAGES)
def test_every_link_leads_somewhere(name):
    page = ROOT / name
    for path, anchor in re.findall(r"\]\(([^):#]*)(?:#([^)]*))?\)", page.read_text()):
        target = page.parent / path if path else page
        assert target.exists()
        assert not anchor or anchor in anchors(target), f"{target} has no heading for #{anchor}"


def test_each_alert_names_the_runbook_that_the_guide_links_it_to():
    rules = (ROOT / "deploy/prometheus/alerts.yml").read_text().split("- alert: ")[1:]
    named = {rule.split()[0]: re.findall(r'runbook: "docs/(.+)"', rule) for rule in rules}
    linked = re.findall(r"\[`(Cutwater\w+)`\]\((.+?)\)", (ROOT / "docs/monitoring.md").read_text())
    assert named == {alert: [runbook] for alert, runbook in linked}


def test_the_known_issues_agree_with_the_tests_and_the_readme():
    def numbers(text):
        cells = re.findall(r"^\|([^|]*)\|(?! effect)(?!-)", text, re.MULTILINE)
        return {number.strip() for cell in cells for number in cell.split(",")}

    page = (ROOT / "docs/known-issues.md").read_text()
    python = "".join(file.read_text() for file in (ROOT / "tests").rglob("test_*.py"))
    rust = "".join(file.read_text() for file in (ROOT / "crates").rglob("*.rs"))
    marked = re.findall(r"mark\.known_issue\(\s*(\d+)", python) + re.findall(r'panic\(expected = "bug (\d+)', rust)
    assert set(marked) == numbers(page.split("## Without a test")[0])
    summary = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    assert set(re.findall(r"(?<=[( ])\d+(?=[,)])", summary)) == numbers(page)


def test_the_demo_s_three_things_work_and_it_leaves_nothing_behind(demo):
    watch, write, freeze = [line for line in demo.invitation if line.startswith((str(BINARY), "kill "))]
    reader, pids = Reader(demo.folder, None), [node["pid"] for node in demo.nodes()]
    try:
        reader.type(watch.replace(str(BINARY), "cutwater"))
        reader.see("+ alarms(ci-1, 8080)")
        reader.type(re.sub(r"sleep \d+", lambda _: write, freeze))
        reader.see("+ alarms(db-1, 5432)")
    finally:
        reader.interrupt()
    demo.process.send_signal(signal.SIGINT)
    assert demo.process.wait() == 0
    assert not any(Path(f"/proc/{pid}").exists() for pid in pids)
    assert not demo.data.parent.exists()
