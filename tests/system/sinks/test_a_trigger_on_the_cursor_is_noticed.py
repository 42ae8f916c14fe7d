"""A trigger on `cutwater_sinks` may do anything but change an answer."""

import pytest
from harness import wait_for
from harness.sinks import await_rows, error_of, start_sink


def start_with_trigger(cluster, postgres, body, kind="TRIGGER", timing=""):
    cluster.write("s", insert={"e": [["a", 1]]})
    postgres.sql("CREATE TABLE alarms (vm text, port bigint, cut bigint)")
    sink = start_sink(cluster, postgres)
    await_rows(sink, postgres, [("a",)], "SELECT vm FROM alarms")
    postgres.sql(f"""CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {body}; RETURN NULL; END$$;
        CREATE {kind} act AFTER UPDATE ON cutwater_sinks {timing} FOR EACH ROW EXECUTE FUNCTION act()""")
    return sink


@pytest.mark.bug(365)
@pytest.mark.parametrize("how", [(), ("CONSTRAINT TRIGGER", "INITIALLY DEFERRED")], ids=["at once", "deferred"])
def test_one_that_changes_an_answer_ends_the_sink(cluster, postgres, how):
    sink = start_with_trigger(cluster, postgres, "DELETE FROM alarms", *how)
    wait_for(lambda: sink.has_ended() or not postgres.sql("TABLE alarms"))
    assert postgres.sql("SELECT vm FROM alarms") == [("a",)] and "a trigger keeps" in error_of(sink)


def test_one_may_set_the_users_own_columns(cluster, postgres):
    sink = start_with_trigger(cluster, postgres, "UPDATE alarms SET cut = new.cut")
    cluster.write("s", insert={"e": [["b", 1]]})
    await_rows(sink, postgres, [("a",), ("b",)], "SELECT vm FROM alarms JOIN cutwater_sinks USING (cut)")
