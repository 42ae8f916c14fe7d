"""What is no row replaces no relation, whatever is said of the first line."""

import pytest
from harness import Cluster, eventually, network, settled

HTML = "<html>\n<body>502 Bad Gateway</body>\n</html>\n"
PAGES = "vm\nvm-1\nvm\nvm-2\n"
CASES = {
    "trigger-html": ([HTML], ["--header"]),
    "trigger-pages": ([PAGES], ["--header"]),
    "trigger-footer": (["vm\nvm-1\nvm-2\n\n(2 row(s) affected)\n"], []),
    "control": ([HTML, PAGES, "vm\nvm-1\nvm-2\n\n(2 rows affected)\n"], []),
}


@pytest.mark.bug(409)
@pytest.mark.parametrize("case", CASES)
def test_header_lets_no_markup_replace_a_relation(case):
    outputs, flags = CASES[case]
    with Cluster(network("waived(vm: symbol)")) as cluster:
        cluster.write("db", insert={"waived": [["vm-0"]]})
        for output in outputs:
            cluster.define({"output": output})
            export = f"cat {cluster.folder}/output"
            done = cluster.cli("write", "db", "--from", export, "--relation", "waived", "--replace", *flags)
            outcome = done.returncode, settled(cluster, "waived")
            assert outcome == (1, [("vm-0",)]), f"{outcome} {done.stderr!r}"


@pytest.mark.bug(429)
def test_a_column_with_a_similar_name_is_ignored_only_if_it_is_named():
    definition = "[sources.db]\nschema = 'db.dl'\ndefaults.zoned = { zone = 'none' }"
    files = {"db.dl": ".decl zoned(vm: symbol, zone: symbol)", "network.toml": definition}
    with Cluster(files | {"zoned.csv": "vm,done\nvm-1,yes\n"}) as cluster:
        load = ["write", "db", "--file", cluster.folder / "zoned.csv", "--replace"]
        for flags in [], ["--header"], ["--header", "--other-column", "note"]:
            refused = cluster.cli(*load, *flags)
            assert refused.returncode == 1 and "give --header and name it with --other-column" in refused.stderr
        cluster.cli(*load, "--header", "--other-column", "done", check=True)
        eventually(lambda: "none" in cluster.cli("show", "db.zoned").stdout)
