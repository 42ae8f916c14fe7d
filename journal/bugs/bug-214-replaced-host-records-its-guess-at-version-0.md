# Bug 214: a replaced host recorded its guess at version 0, and its log server stopped for good

**How it showed.** An `apply` had added a relation that was not declared last. A host was replaced by an empty one with the present network file. Once its log server had fetched
the source's snapshot, it exited with `has rows of ["y"], from before the registry was put back`, at every start. Nothing had been put back.

**Found by.** A tester of the operator's tools.

**The cause.** An empty host works out version 0 from its file, which numbers the relations in another order than the revisions did. Version 0 counted as confirmed, as no registry can go
back to before it. So the server [recorded](bug-113-relations-after-a-restored-registry.md) that guess, if it ran for one tick before the real catalog came.

**The fix.** A server records nothing until the registry has answered with the very catalog that it has (`log/src/relation_record/mod.rs`). Since format 9, a folder that has
already recorded a guess goes on once both its mates have the real relations.

**The cost.** Each log server reads the catalog once more at its start, and once a second while its own is another.

**The test.** `tests/bugs/214_replaced_host_records_its_guess_at_version_0.py`.

**Still open.** Before format 9, a folder in which 0.4.0 has recorded a guess still stops its server. That is the stop of [bug 113](bug-113-relations-after-a-restored-registry.md), and has no script of its own.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
