# Bug 360: a standby's `--resnapshot` passes a later held diff

**Found by** an independent reading of the clients and connectors, and then reproduced.

**How it showed.** Two sinks were started with the flag. When the second took over, it passed a diff that had been held since.

**The cause.** The flag lasted until that process had applied an event.

**The fix.** With `hold_above`, the order is bound to where the subscription stood when the sink began: the held cursor, or else the acknowledged one. It lapses when that changes, and after a lease plus five minutes.

For a supervisor that restarts a command with the flag, see bug 308.

**The cost.** To replace a healthy sink by one with the flag, stop it first.

**The test.** `tests/system/sinks/test_brake.py`.
