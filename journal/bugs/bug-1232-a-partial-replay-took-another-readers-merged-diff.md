# Bug 1232: a partial replay took another reader's merged diff

**Found by** the simulation with small buffers, in seed 31 of `--packed`. The fix of 1102 had caused it, and no release had it.

**How it showed.** A reader with `partial=ok` had a diff at cut 113, with a tenant behind, and another at 114. Its replay had one merged diff at 114. No row was wrong.

**The cause.** A reader without `partial=ok` had waited for that tenant, and had released the merged diff. Any reader that comes to a released merged diff is sent that, as its parts would be held again.

**The fix.** A partial reader passes a released merged diff by if its own next event lies at a cut at which other readers have none. After that, 900 seeds of that kind pass.

**The test.** `a_partial_replay_keeps_its_diffs_though_another_reader_has_released_their_sum`, in `crates/sim/src/packed.rs`.
