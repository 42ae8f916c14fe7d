# Bug 355: one restart during a move waited for the dead host

**Found by** an independent test of [hosts as witnesses](../hosts-as-witnesses.md), which had caused it. No release had it.

**How it showed.** A host of the cut log died, and its server moved by itself. Another of the three restarted before the newcomer had caught up. All three then ran, and waited for the dead host.

**The cause.** The roll call heard every undrained host unless both mates had caught up. The newcomer had not, and the dead host was not drained.

**The fix.** What lets a server skip the hosts is that two processes have, whatever their disks were, all that their seats ever promised. One that has caught up does. So does the first process after a move, as the handover
leaves nothing to its seat. It cannot tell from its disk that it is the first, but a mate that has caught up can: no process takes part before both its mates know of its tenure. Once it has a tenure, it remembers that this was the first.

| option | why not |
|---|---|
| Ask no host if one mate has caught up. | That mate may have been cut off while the other two confirmed writes. If both are reverted, only the hosts know. |
| Do without the host that a server has left. | It may only be cut off, and be the only one that has served the latest writes. |
| Count any newcomer that is sealed and has no tenure on its disk. | Its volume may have gone back to that moment. |

**The cost.** One flag in a standing. Two restarts within one move still wait for the dead host, as any two do.

**The tests.** `tests/system/history/test_a_restart_during_a_move.py`, which is in the slow tier as it races the move, and `one_restart_during_a_move_does_not_wait_for_the_dead_host` in `crates/sim/src/witnesses.rs`. Both fail without the fix.
`a_newcomer_that_has_gone_back_to_its_first_start_does_not_pass_for_the_first` guards against the last option, which is a planted bug.
