# Bug 302: `recover` dropped every revocation

**Found by** an independent test of the operator's tools.

**How it showed.** Revoked tokens read and wrote again in a cluster that was restored from what `recover` had saved, and no finding said so.

**The cause.** The recovered catalog began as a first one, and took over only the fields that were listed.

**The fix.** It takes the revocations of every folder, even of a history that is left out. `Catalog::inherit` names every field of a catalog, so a new one does not compile until it is kept or dropped there. The registry's state is kept whole, as before. The findings about the registry now name revocations, a staged revision is reported as `staged_lost`, and `restore` says what it undoes.

**What it costs.** Nothing.

**The test.** `tests/system/restore/test_recovered_revocations.py`.
