# Bug 527: `status` gave the wrong advice for a full disk

**Found by** a [lead](../leads-about-readers-and-restarts.md), which was then reproduced with one host and with three.

**How it showed.** The disks were filled from outside to the last byte. `status` said that the log servers did not answer, and advised to start their hosts, to start an empty one, or to run `recover`. The hosts were running, and their folders were whole.

**The cause.** A log server that cannot write ends. Its host's log says `No space left on device`, but nothing led there. A gateway cannot name the cause: it hears of hosts only through the log servers.

**The fix.** The advice begins with reading the log of a host that is running, and says that its disk may be full or failing. It has no cost.

**The test.** `tests/system/disks/test_status_leads_to_a_full_disk.py`, which failed before the fix.
