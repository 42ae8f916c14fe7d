# Bug 1166: a view's name kept withdrawn rows open at earlier cuts

**Found by** an independent test of the fix of bug 1011.

**How it showed.** A public view was pointed at another relation, or its name was used again. An `ask` at an earlier cursor gave the first relation's rows. So did `why` for a relation that no view had any more.

**The cause.** Only names and audiences were compared, and a relation that nothing showed counted as nobody else's.

**The fix.** A public view must still have the relations that it had. Each source's relation behind an earlier explanation must now be in a whole view, or behind an explained one, by the same column.

**What is left.** A view whose program has other rules counts as the same view. Otherwise no tenant could ask why a revision has deleted a row.

**The test.** `tests/system/revisions/test_what_a_revision_takes_from_a_view_is_closed_at_earlier_cuts.py`.
