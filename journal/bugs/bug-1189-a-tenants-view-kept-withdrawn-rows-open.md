# Bug 1189: a tenants' view kept withdrawn rows open at earlier cuts

**Found by** an independent test of the fix of bug 1166.

**How it showed.** A tenants' view was of the operator's notes by mistake, and was pointed elsewhere. An `ask` at an earlier cursor still gave the notes.

**The cause.** That fix compared the relations of public views only.

**The fix.** It compares those of all views.

**The cost.** A tenant cannot ask why a row was there before a revision took a relation out of its view. The operator can.

**The test.** `tests/system/revisions/test_a_relation_that_a_tenants_view_has_lost_is_closed.py`.
