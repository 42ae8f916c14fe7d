# Bug 290: a mended tenant waits again at a revision

It is open. Every answer is exact, but promise 9 says *one* merged diff, and here there are two.

**How it showed.** `consumers.py` with `overflow sinks revisions` failed I9d at seed 410111, on 171123c3. The program in force took the tenant back at cut 3816. The staged one tries the tenant
by its own schedule, and took it back at 3835. The revision came into force at 3834, so that one cut was a gap again. `partial.py` had met the same at seed 410025, with a second wait of 14 cuts and a quarter of a second.
That was first taken for the hunt's mistake, and excused. The excuse is gone, so both hunts fail when they meet it. No test brings it about at will.

**The cause.** The rollout lets a staged program have a gap for any tenant that has had one (`Cuts::excuses`), so that a failed tenant does not keep out every revision. It does not ask whether the program in force has ended its own.

| option | why not |
|---|---|
| Delay the commit while a staged program has a tenant's gap that none in force has. | It narrows the window and does not close it: both gaps may be open at the commit, and only the old one end before the revision's first cut. Rules that really fail for that tenant would be discarded only at the timeout. |
| End a tenant's gap in both programs at one cut. | A revision that is not yet in force would then delay a tenant. |

Neither was built.
