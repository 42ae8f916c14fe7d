# Bug 1462: a scaling beside a drain put two replicas on one host

**Found by** an independent test of the fix of [bug 1065](bug-1065-a-new-set-never-left-a-dead-host.md), which caused it.

**How it showed.** A drain waited for the fourth host, which was down. `scale` then put a new set on two hosts, and a source moved there unwarned.

**The cause.** A new set had to be on as many hosts as the others are without their draining hosts, which was two.

**The fix.** Draining hosts count for the other sets, up to the number of hosts that are not draining. So the scaling waits for the fourth host too.

**The tests.** `tests/system/hosts/test_a_new_set_waits_for_a_third_host.py`, and `a_new_set_is_on_as_many_hosts_as_the_others_are`.
