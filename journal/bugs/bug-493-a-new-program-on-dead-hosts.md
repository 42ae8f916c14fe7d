# Bug 493: `apply` put a new program on dead hosts

**Found by** an independent test of the operator's tools.

**How it showed.** With two of five hosts down, both copies of a new program were put there, and the revision timed out.

**The cause.** A new program went to the least loaded hosts, up or not. Nothing is moved while a quarter of the hosts are silent.

**The fix.** It goes to hosts that are heard, if there is one for each copy. A revision that is staged again keeps to the hosts that it had. The cost: a host that was briefly silent gets no share of the new programs.

**The test.** `tests/system/revisions/test_a_new_program_is_not_placed_on_dead_hosts.py`, which failed before the fix.

**A second cause.** Without a wait of 8 s after the crash, that test failed in 1 of 16 runs, although the status had called both hosts silent. They had joined and died within 0.4 s. A host is listed as silent until the leader's next look, which then finds its last heartbeat fresh, and so it was healthy for the `apply`.
Any host passes for healthy for 3 s after its death. With the new copies, both dead hosts then counted as unwell, and nothing is moved from two of five.

| option | outcome |
|---|---|
| Wait for fresh reports before staging, as `scale` does. | Every `apply` would wait, and a host can die just after its report. |
| Move every staged node whose host is silent. | A short cut would discard a long load that no revision waits for. |
| **Move one copy of a staged program when all its copies and their supervisors are silent.** | Built. Only then does the revision wait. It needs neither `--move-after` nor few unwell hosts. |

**Its cost.** If all the hosts of a staged program are unheard for 3 s, one copy begins its load again. The revision may come into force with one live copy, as before.

**Its test.** The second of that file failed before, and the first has lost its wait.
