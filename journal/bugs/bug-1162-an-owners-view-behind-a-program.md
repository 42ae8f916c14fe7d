# Bug 1162: `explain` showed a row that a program gives to another tenant

**Found by** an independent test of the fix of bug 1116.

**How it showed.** The owners' view went through a program, or the peers' view lacked the secret column. The peer's `why` had the whole row.

**The cause.** That fix asked only the views directly on the source, and took a narrower one for a whole one.

**The fix.** If all that lies behind the tenants' views reads a source's relation by more than one column, nothing says whose a row is. `explain` then needs a whole view by its own column, or the source's `tenant_column`.

**The cost.** The true owner's `explain` needs such a view too, which shows it nothing more than the explanation does.

**The test.** `tests/system/revisions/test_explain_shows_no_row_that_a_program_gives_to_another.py`.
