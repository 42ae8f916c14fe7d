# Bug 157: an abandoned attempt of `apply` brought rolled-back rules into force again

**Found by.** A tester of the operator's tools.

**How it showed.** A gateway behind a proxy was paused. `apply` left it and succeeded at another, and `rollback` succeeded. The gateway resumed, read the first attempt, and the bad rules were in force again. A late `reshard` did the same.

**The cause.** Changes of the catalog had no condition. The fix of [bug 16](bug-16-late-request-undoes-a-later-one.md) covered only queries.

**The fix.** An `apply`, a join, a drain and a `reshard` may name the catalog's version, and the commands always do. A gateway makes the change only on that version, by the registry's compare-and-swap.
The command reads the version anew when it is refused; an attempt that it has given up cannot. It needs no format, but a gateway before 0.4.0 ignores it.
A command that has itself ended without an outcome may still take effect, as it says, until the catalog next changes.

**The cost.** Up to two more requests for each change, and an `apply` sends its text twice. `GET /v1/network` has a member `version`.

**The test.** `tests/bugs/157_late_apply_undoes_a_rollback.py`.

**A second tester's attack on the fix** found that the command forgot its attempts in doubt. It reported a refusal although one of them could still take effect, and it applied again what had been staged and rolled back. In both cases it now says that the change may have begun
(`tests/bugs/157_refused_…` and `157_retried_…`). A `rollback` also ends if another revision has come into force since it read the one before (`tests/bugs/157_rollback_ends_if_it_is_overtaken.py`).

**A third tester** showed the second of those for `reshard`, and that an overtaken one waited for ever. Changes of the hosts now end in the same way (`tests/bugs/157_retried_reshard_…`), but for a join that is the cluster's first change, and wait a minute at most to be shown.
