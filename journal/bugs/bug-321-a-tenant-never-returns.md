# Bug 321: a tenant that was set aside never returned

**Who found it.** An independent test of programs.

**How it showed.** With default settings and no fault, after one large load or one bad row that was deleted again, a tenant's confirmed writes reached no answer. Each attempt to take it back delayed the others.

**The cause.** Its trial is from scratch, but it returned as one change, with a turn of four times the trial's work. A change may take any multiple of that: in one test it pairs 150,000 rows with as many, before a negation takes the pairs away.
The allowance never grew. The program's limits of work and memory could end the return in the same way.

**The fix** is in `program/src/returns.rs`. If the step of a return fails, the copy reports nothing. It loads that cut with the tenant, and writes the difference from its stream, which is the delta that the step would have made.
A replay does the same, and gives the returning tenant a turn for that purpose. The load's patience follows the trial's work, and the tenant's allowance doubles with each return that fails even so.

| other option | why not |
|---|---|
| only double the turn | The others would wait for 22 billion pairs, and the limit of work ends the step first. |
| make the trial a change too | It would fail for ever, though the rows can be evaluated. |
| always return by a load | Every return would cost all tenants a load. |
| load the cut before with the tenant, and step from there | Nobody has evaluated that state. It may fail where another copy has served the next. |

**The cost.** Such a return keeps the others waiting for one turn and one load, and the copy holds its output twice meanwhile. That load had no turns at first, which was [bug 441](bug-441-a-runaway-during-a-trial.md).

**The other retries of programs.**

| retry | finding |
|---|---|
| trials within a gap for all | They left out the first 16 tenants that they had blamed, for good. A seventeenth kept the gap open though the 16 were mended. The list now begins anew when it is full and the inputs have changed. That is by reading, and has no test. |
| a tenant's trial that was cut short | It was not repeated beside a long one: [bug 371](bug-371-a-runaways-trial-keeps-others-waiting.md). |
| a staged program's trial that fails | The revision waited for its timeout: [bug 373](bug-373-a-revision-that-fails-for-a-tenant-is-not-refused.md). |
| trials that run out of work, the load at a gap's end, the load of a copy that has failed alone | Each gets more than the last. |

**The tests.** `test_a_return_may_take_a_load.py` has a turn of no time, so that only counted work decides. It was seen to fail before the fix. The two `test_a_tenant_returns_…` in `tests/system/programs` are the first reproductions.
