# Bug 1116: `explain` showed a row that a view gives to another tenant

**Found by** an independent test of the isolation of tenants.

**How it showed.** A view gave `peering(owner, peer, note)` to its owner. A program read it by the peer, behind a view with `explain`, and the peer's `why` had the owner's note.

**The cause.** For a source without a `tenant_column`, any column passed for the tenant's. The views of that relation were not asked.

**The fix.** `check` and `apply` refuse that, unless a view shows the relation to that column's tenant too. A stored network must still start, so there `explain` has no effect on such a view.

**The test.** `tests/system/revisions/test_explain_shows_no_row_of_another_tenants_view.py`, and one in `topology/src/explained.rs` for the stored network.
