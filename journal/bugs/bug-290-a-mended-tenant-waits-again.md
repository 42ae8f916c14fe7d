# Bug 290: a mended tenant waited again at a revision

**Who found it.** The hunt. `consumers.py` with `overflow sinks revisions` failed I9d at seed 410111. `partial.py` had met the same at seed 410025, which was first taken for the hunt's mistake, and excused.
An independent test of the known issues then brought it about at will.

**How it showed.** The program in force took a tenant back at cut 3816. The staged one tries the tenant by its own schedule, and took it back at 3835. The revision came into force at 3834, so the tenant
got a second merged diff, where promise 9 says one. Such a diff can swallow transactions that were `alone`.

**The cause.** A staged program may have a gap for any tenant that has had one, so that a failed tenant does not keep out every revision. The commit did not ask whether that tenant still waited.

**The fix** has two halves, as either alone leaves a window.

- The commit waits until the staged programs have taken back each tenant that no longer waits for those in force, or is just about to return there.
- Once the commit has been asked for, a version that it replaces takes no tenant back while another program lacks it. The tenant then has one longer wait.

Ending both gaps at one cut was the other option. A revision that is never committed would then delay a tenant.

**Two cases were left by that,** of which a test of the fix showed the first.

- A tenant that waited in two programs, and was mended in one, waited again for that one after a revision of both: a wait in any replaced program excused all. Now every view that the staged program would hold up must be one that the tenant waits for already.
- A new leader did not know of a commit that its predecessor had in flight. It now assumes one from the catalog that it finds, and any leader assumes its own until there is a later catalog. If the revision is not ready, it stores the same catalog as a new version, so that the registry refuses that commit. `control/src/rollout/tests.rs` scripts the new leader's side of this race, and was seen to fail without that assumption.

**The cost.** If the new rules really fail for a tenant that the old ones serve again, the revision is [refused](bug-373-a-revision-that-fails-for-a-tenant-is-not-refused.md). Before, it came into force and stopped that tenant. A change of leader may add a version of the catalog.

**The tests.** `tests/system/revisions/test_mended_tenant.py`, and `test_a_tenant_mended_in_one_of_two_programs_does_not_wait_again.py`, which failed before the first case was fixed.
