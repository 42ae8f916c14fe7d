# Bug 178: two replaced hosts ignored the one replica that was left

**How it showed.** Log servers had changed places among the first hosts. Two of those were then replaced, and kept the first layout, though the third replica called them. All writes got `503`.

**Found by.** A tester of the fixes of bug 167, one of which had brought it.

**The cause.** An empty host followed only a caller that heard a majority, and it was itself what the caller lacked for that.

**The fix.** Such a host now [listens at its start](bug-177-one-old-and-two-new-disks.md). If the caller comes up later, a host that has no cluster follows a call that names it as a replica.

**The cost.** None.

**The test.** `tests/bugs/178_replaced_hosts_follow_the_last_replica.py`, and `a_new_host_follows_a_lone_caller_that_needs_it` in `cli/src/up/calls.rs`.
