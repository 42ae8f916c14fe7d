"""The audit, as it is run on many machines."""

import json
import subprocess
import sys

from harness import ROOT, Cluster

AUDIT = [sys.executable, ROOT / "tests/audit/audit"]


def test_its_parts_judge_a_run_that_outlasts_the_retention(tmp_path):
    workload, records = tmp_path / "workload", [tmp_path / "1", tmp_path / "2"]
    generator = [sys.executable, ROOT / "bench/workloads/metering.py"]
    subprocess.run([*generator, "--out", workload, "--scale", "0.002", "--seconds", "10"], check=True)
    files = {path.name: path.read_text() for path in workload.glob("rules/*.dl")}
    files["network.toml"] = (workload / "network.toml").read_text().replace("rules/", "")
    with Cluster(files, "--retention", "1s") as cluster:
        drive = [*AUDIT, "drive", workload, "--urls", ",".join(cluster.urls()), "--meet", "127.0.0.1:7399"]
        drive += ["--secret-file", cluster.folder / "secret", "--retention", "1s", "--second-streams", "0"]
        parts = [subprocess.Popen([*drive, "--out", record, "--part", f"{record.name}/2"]) for record in records]
        assert [part.wait() for part in parts] == [0, 0]
    assert (
        subprocess.run(
            [*AUDIT, "check", workload, *records, "--latency-report-only", "--oracle-seconds", "1", "--jobs", "2"]
        ).returncode
        == 0
    )
    assert json.loads((records[0] / "report.json").read_text())["counts"]["expired_entries"]
