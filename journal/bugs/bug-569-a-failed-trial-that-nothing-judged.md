# Bug 569: a failed trial that nothing judged

**Found by** the simulation, in one of 22,000 new seeds: `cutwater-sim 27011106015 --tenants` at 48509a76.

**How it showed.** With all faults healed, a revision neither came into force nor was discarded. On a real cluster `apply` would have waited out its `--timeout`, with the floor held and no other revision possible.

**The cause.** The last line of the run named a disk that had failed to sync, which had nothing to do with it. The leader's state after 100 s showed the tenant `bob` as the only straggler.

| cut | |
|---|---|
| 337 | The staged `p0` fails for `bob`. That is excused, as he waits in a program that is in force. |
| 381 | His trial in the staged `p0` fails. His rows there never change again, so there is no other trial. |
| 383 | His last gap in the programs in force ends. It was in `p2`, which has other inputs. |

Two rules then looked at different cuts. The commit waited, since he is served *now* and would begin to wait. The refusal, from bug 373, did not apply, since he had waited at or after *the trial's cut*.
It had assumed that whatever ends a wait also changes the rows that were tried, and so brings a later trial.

**The fix.** A copy reports a failed trial only while the tenant's rows are unchanged, so the failure holds for every cut that the copy has finished. The leader now judges it at the cut where the tenant's last wait ended, once the staged copy and the replaced
programs have finished that. Both rules then ask only which gaps are open, and leave nothing between them.

| option | why not |
|---|---|
| Judge at the staged copy's latest cut. | A replaced program that stays a few cuts behind it would never be found to have finished that. |
| Repeat the trial when any gap ends. | The result is known, and a runaway's trial takes a minute. |
| Refuse as soon as no gap is open. | The write that has ended the wait may mend the new rules too, and the staged copy may not have had it yet. |

**The test.** `a_trial_that_failed_while_its_tenant_waited_elsewhere_refuses_the_revision_once_that_wait_is_over` in `crates/control/src/rollout/tests.rs` scripts those cuts and reports. The seed passes at 48509a76 with this change alone.
