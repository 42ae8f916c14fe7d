# Bug 1093: a standby that followed the Go README repeated a diff

**Found by.** An independent test of the clients.

**How it showed.** Two instances stored each cursor with its effect, and passed it as `After`. The standby acted again on what the first had done while it waited.

**Cause.** The recipe lacked the check that the stored cursor is still the one before. A standby reads its cursor before it has the lease.

**Fix.** The README has the check, and a loop that subscribes again when it fails. The sections on subscriptions for Python and TypeScript had the same short form, and now name the check too.

**Cost.** None. A program that followed the old recipe with two instances must add the check.

**Test.** `tests/clients/test_go_recipe.py` compiles the README's own code, and has a standby take over.
