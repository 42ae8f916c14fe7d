# Bug 535: `revoke` printed only the last refusal

**Found by** an unsteady test.

The command tries another gateway after a `503`, and prints only what the last one said. It does exit with 1.

**The fix.** The Rust client keeps the last four different refusals of any request, and its error has them all. To rank them would have needed a code for "recorded", and helped only this command.

**The test.** `test_revoke_prints_each_refusal_and_not_only_the_last`, in `tests/system/gateways/test_revocation_behind_a_partition.py`.
