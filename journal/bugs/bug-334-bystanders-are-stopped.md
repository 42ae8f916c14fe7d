# Bug 334: tenants that failed a program stopped the others too

**Who found it.** A comparison of the known limits with promises 7 and 9.

**How it showed.** Forty tenants that overflowed at one cut failed the program for all. And while one copy was down, a runaway kept every tenant waiting for minutes.

## Many at one cut

**The cause.** A failure named one tenant, and each cost a load. After 16, or with 256 waiting, the cause was taken to be common to all.

**The fix** is in `program/src/blame.rs`. An error names every tenant that has it, and one entry begins all their gaps. Runaways can only be found one by one. After 16 at one cut, all tenants whose rows that cut
changes are set aside, and their trials tell them apart. If the cut fails even then, a common row has set them off, or it is a load, as after a restore. So all tenants that have rows are set aside next. To go on one by one without a bound would keep everybody waiting for hours after one bad write for thousands of tenants.

**The cost.** A tenant that has written in the same cut as 17 runaways waits for its trial, and gets a merged diff. So does every tenant in the last round, and they return one by one, even if a common row was at fault for all. A failure has one more field, in format 11.

**What is left.** At most 4,096 tenants wait for one program, as every notice lists them; 1,500 were tested. So a program with more tenants than that has no last round. A higher limit would only move the threshold. To have none, notices and marks would have to be changes rather than lists,
and trials be shared. That was not built. `test_even_if_over_4096_tenants_overflow` is expected to fail.

**Without the limit.** That was tried, with so many tenants that overflow in one write, and one bystander. It was one run each, of a debug build with one copy on a crowded machine.

| tenants that wait | the bystander's median from write to answer | returned 20 s after the correction |
|---|---|---|
| 1,000 | 0.03 s | all |
| 4,097 | 0.05 s | 279 |
| 16,000 | 0.32 s | 56 |

Each return takes a cut, and each cut goes through all who wait. So at that rate 16,000 would need over an hour, where a gap for all ends with one load. The limit stays until returns and trials go in batches.

## While a copy is down

**The cause.** The silent copy might have served the cut, so the other replayed it without turns.

**The fix.** [Permits](../permits.md) prove that it has not. And a copy that replays a cut for its margin keeps the turns of the cuts that were new to it.

**The tests.** `tests/system/programs/test_bystanders_are_served.py` and `test_many_runaways_at_once.py`, whose new cases were seen to fail before the fix.
