"""The manual's statement gives no deleted row, though the oldest entries of the table of changes are gone."""

import re

import pytest
from harness import ROOT
from harness.sinks import await_rows, start_sink, stop

DOCUMENTED = re.search(r"```sql\n(.*?);", (ROOT / "docs/sinks.md").read_text(), re.DOTALL)[1]
PRESENT = DOCUMENTED.replace("exposed", "alarms").replace("yesterday 12:00", "infinity")


@pytest.mark.bug(476)
def test_a_trimmed_table_of_changes_shows_no_deleted_row(cluster, postgres):
    def run_through(answers, *flags):
        sink = start_sink(cluster, postgres, *flags)
        for vms in answers:
            cluster.write("s", clear=["e"], insert={"e": [[vm, 1] for vm in vms]})
            await_rows(sink, postgres, [(vm, 1) for vm in vms])
        stop(sink)
        return "".join(vm for (vm,) in postgres.sql(f"""SELECT "row"->>'vm' FROM ({PRESENT}) present"""))

    run_through(["abc", "", "b"], "--changes", "changes")
    postgres.sql("DELETE FROM changes WHERE id IN (SELECT id FROM changes ORDER BY id LIMIT 3)")
    assert run_through(["bd"], "--changes", "changes") == "bd"
    run_through(["cd"])
    assert run_through(["cde"], "--changes", "changes") == "cde"
