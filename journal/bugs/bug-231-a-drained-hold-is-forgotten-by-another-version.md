# Bug 231: a leader of another version forgot a drained host's `--max-format`

**How it showed.** One host of four went from 0.5.0 to 0.6.0 with `--max-format 9`, and was drained and stopped. When the others were upgraded, format 10 came into force, and none could go back.

**Found by.** A tester of the operator's tools.

**The cause.** A leader knew only the holds of its own version. The refusal of [bug 100](bug-100-max-format-is-lost.md) took only versions before 0.4.0 for ones that forget, and any other host at its own latest format for a second holder.

**The fix.** `drain` refuses the last live holder while any host runs an earlier version than it does. And a leader knows the holds of 0.4.0 and 0.5.0 too.

**The cost.** During an upgrade, that host can be drained only once another has the flag, or the last is upgraded. A command of an earlier version at a gateway of an earlier version is still not stopped.

**The test.** `the_last_hold_is_not_drained_away_…` in `cli/src/remote/hosts.rs`, and `the_hold_of_an_earlier_version_outlasts_its_drained_host_too` in `log/src/cutter/upgrade.rs`. `tests/bugs/earlier/231_*.py` needs 0.5.0; it is its finder's script, but drains later if it is refused.

**A fault of that fix.** A tester found that a drained and stopped host of 0.5.0, which is now remembered for its hold, had every new network refused for its version. The gateway and the leader now pass over such a host.
See `an_earlier_version_that_holds_the_format_refuses_…` in `upgrade.rs`, and `tests/bugs/earlier/231_a_drained_hold_stops_no_apply.py`.

**Since then.** The fix and the scripts that are named above were never released. They were dropped for the designs that remove this bug's root: one spoken format, explicit founding, and a history that never goes back.

**Since format 10** no earlier build is talked to, so this has ended, and its code and tests are gone: see [one spoken format](../one-spoken-format.md).
