# Bug 330: `recover` dropped the network to roll back to

**Found by** an independent test of the operator's tools.

**How it showed.** `recover` reported no loss, and after the restore `rollback` said that the cluster had had only one network. A file that differed only in quotas, `memory` or `alone` also replaced those without a finding.

**The cause.** As in [302](bug-302-recover-dropped-revocations.md), the field was not taken over. And the comparison of the networks left their settings out.

**The fix.** The previous network is kept. A network that differs in anything is the next revision, `other_network` lists the differences, and `rollback` returns to the last known one.

**What it costs.** Nothing.

**The test.** `tests/system/restore/test_recovered_revisions.py`.
