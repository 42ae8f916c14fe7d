# Bug 447: a reader that waited for a starved program held up the restarts

**Found by** an independent test of the fix of [bug 372](bug-372-a-starved-program-keeps-hosts-from-stopping.md).

**How it showed.** The hosts got a lower `ulimit` in turn. The restarts that were to mend that stayed at the first host's `/readyz`.

**The cause.** One copy of an evaluator had loaded before the program's last copy failed. It stood still, but counted as serving, so the probe waited for its twin, which could not load.

**The fix.** A copy that waits for a stopped program counts as stopped too, through any chain of programs.

**The cost.** While a program is starved, the probes let the last loaded copy of such a reader be restarted.

**The test.** The slow `tests/system/hosts/test_hosts_that_were_starved_in_turn_can_be_restarted.py`, which was seen to fail before the fix.
