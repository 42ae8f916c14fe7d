# Bug 376: `drain` gave up in an outage

**Found by** [a run of `record.py`](../checks-of-columns-and-partial-watches.md), once, in which all hosts lost power during a drain.

**How it showed.** `cutwater drain` exited with 1, and again when it was repeated at once. Killing all hosts for 8 s during a drain gives the first exit every time.

**The cause.** The command polls the status, with a client that gives up after 5 s. A restart of all hosts takes longer, and a command that is repeated at once meets the same outage.

**The fix.** Once their change is recorded, `drain`, `reshard` and `scale` wait through an outage of up to five minutes. A command that starts during one still fails after 5 s, and says that no gateway serves.

**The cost.** Beside a cluster that stays down, they end that much later.

**The test.** `tests/system/hosts/test_a_drain_outlasts_an_outage.py`, which failed before the fix.
