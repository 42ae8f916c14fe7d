"""A receiver that follows the manual's recipe, and has not asked for parts, never acts on half a transaction.

The sink has its defaults, and a proxy before the receiver takes bodies of up to 1 MiB, as nginx does by default. One
transaction moves the alarm of each of 40,000 machines to another port, or in the control of 4,000. So every machine
has an alarm at every cut.
"""

import pytest
from harness import Cluster, eventually, wait_for
from harness.sinks import ALARMS, FILES, Receiver, start_sink, subscribe


class BehindNginx(Receiver):
    def take(self, request):
        if (size := int(request.headers["content-length"])) <= 1 << 20:
            return super().take(request)
        request.rfile.read(size)
        request.send_error(413)

    def states(self):
        """The alarms after each event on which it has acted."""
        rows, states = set(), []
        for event in list(self.events):
            change = event["changes"].get("alarms", {"insert": [], "delete": []})
            rows = rows - set(map(tuple, change["delete"])) | set(map(tuple, change["insert"]))
            states.append(rows)
        return states


@pytest.mark.bug(1003)
@pytest.mark.parametrize("trigger", [True, False], ids=["trigger", "control"])
def test_a_webhook_gets_half_a_cut_only_if_it_asked(trigger):
    machines = [f"vm-{n:08}" for n in range(40_000 if trigger else 4_000)]
    before, after = ({(vm, port) for vm in machines} for port in (22, 23))
    with Cluster(FILES) as cluster:
        subscribe(cluster, {"alarms": ALARMS})
        cluster.write("s", insert={"e": list(before)})
        receiver = BehindNginx()
        sink = start_sink(cluster, receiver, "--retry-refusals", "0s")
        eventually(lambda: receiver.states() == [before])

        cluster.write("s", delete={"e": list(before)}, insert={"e": list(after)})

        assert wait_for(lambda: receiver.states()[-1] == after or sink.has_ended())
        torn = [len(rows) for rows in receiver.states() if rows not in (before, after)]
        assert not torn, f"the receiver has acted on states of {torn} alarms, where every cut has {len(machines)}"
        assert receiver.states()[-1] == after or "--max-body" in sink.said()
