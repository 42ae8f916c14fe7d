"""On the AWS example as it ships, "why is the database not exposed?" gets five wrong causes, and nowhere the right one.

Load examples/aws, where the only obstacle is that `sg-db` admits 10.0.0.0/16. Ask `why exposed 'db, 5432' --absent`.
The control asks with `--limit 10000`.
"""

import subprocess
import sys

import pytest
from harness import ROOT, Cluster

EXAMPLE = ROOT / "examples/aws"


@pytest.mark.bug(1089)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_why_not_shows_the_closed_group_of_the_aws_example(trigger):
    files = {it.name: it.read_text() for it in EXAMPLE.iterdir() if it.suffix in (".dl", ".toml")}
    with Cluster(files) as cluster:
        reload = [sys.executable, EXAMPLE / "reload.py", "acme", "1111", *EXAMPLE.glob("accounts/1111/*.json")]
        assert cluster.cli("write", "aws", input=subprocess.check_output(reload, text=True)).returncode == 0
        cluster.register("acme", "exposed", files["exposed.dl"])
        assert cluster.ok("tenant:acme", "GET", "/v1/queries/exposed/answer")["rows"] == [["web", 443]]
        limit = [] if trigger else ["--limit", 10000]
        said = cluster.cli("why", "exposed", "db, 5432", "--absent", "--tenant", "acme", *limit).stdout
        assert "with 10.0.0.0/16, 198.51.100.1" in said, said[said.index("the likeliest causes") :]
