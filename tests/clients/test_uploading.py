"""A large write stays at a gateway that misses a check, and leaves one that falls silent."""

import threading
import time

import pytest
from harness import eventually
from harness.faulty_proxy import FaultyProxy, answer, drop, forward

pytestmark = pytest.mark.bug(1086)
WRITES, CHECKS = "/transactions", "/readyz"
LARGE = {"insert": {"pair": [["x" * 1000, x] for x in range(400)]}}


@pytest.fixture
def upload(cluster, proxy, start):
    """A write that its gateway has been taking for a while. Gives its writer, a rival, and what lets it arrive."""
    rival, has_arrived = FaultyProxy(cluster), threading.Event()
    rival.otherwise[CHECKS] = answer(503)
    proxy.next[WRITES] = [lambda exchange: has_arrived.wait(120) and forward(exchange)]
    writer = start("source:s", [proxy.url, rival.url])
    # Otherwise an idle client could turn from a gateway that is late with its first answer.
    rival.otherwise[WRITES] = answer(503)
    writer.tell("write", transactions=[LARGE])
    eventually(lambda: proxy.seen(WRITES))
    time.sleep(9)
    rival.otherwise.clear()
    return writer, rival, has_arrived


def test_a_lost_check_does_not_begin_a_large_write_again(proxy, upload):
    writer, rival, has_arrived = upload
    before = len(rival.seen(WRITES))

    def lose(_):
        rival.next[CHECKS] = [forward]
        time.sleep(3)

    proxy.next[CHECKS] = [lose]
    eventually(lambda: rival.next.get(CHECKS) == [])
    checks = len(proxy.seen(CHECKS))
    eventually(lambda: len(proxy.seen(CHECKS)) > checks + 1 or not writer.replies.empty())
    has_arrived.set()

    assert writer.reply() == 1
    assert (len(proxy.seen(WRITES)), len(rival.seen(WRITES))) == (1, before)


def test_a_large_write_leaves_a_gateway_that_answers_no_more(proxy, upload):
    writer, _, _ = upload
    proxy.otherwise[CHECKS] = drop
    checks = len(proxy.seen(CHECKS))

    assert writer.reply() == 1
    assert len(proxy.seen(WRITES)) == 1 and len(proxy.seen(CHECKS)) > checks + 1
