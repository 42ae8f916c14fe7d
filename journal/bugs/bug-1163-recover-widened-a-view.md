# Bug 1163: `recover` gave a view back a hidden column

**Found by** an independent test of the fix of bug 1121.

**How it showed.** A union had left a view's last column out. A recovery with the earlier network showed it again.

**The cause.** `recover` did not compare columns.

**The fix.** It refuses a view that is wider than the latest catalog's, where that one's relations have more columns.

**The test.** `tests/system/restore/test_recover_refuses_a_network_that_widens_a_view.py`.
