# Bug 197: A replaced host took the present network file for version 0

**How it showed.** A host was replaced by its own command, whose file had been edited and applied since the first start. Later the cut log's folders were lost, and one was trusted.
That host went back to another version 0 than the rest, and no cut was taken. With all three replaced, the sources' servers exited at every start.

**Found by.** A tester of the operator's tools.

**The cause.** An empty host works out version 0 from the file that it is given, and then adopts the cluster's catalog. Only a host that had joined or been restored doubted its version 0.

**The fix.** A host takes its version 0 only if that has the digest of the catalog that it holds, unless that catalog came from another cluster. Otherwise it does as one that has joined
(bug 148): it keeps its nodes running until the registry has stored a catalog.

**The cost.** Such a host counts as no first host, so what is open of bug 148 applies if all are such.

**The test.** `tests/bugs/197_*.py`, also with `REPLACED=123`.

**Ended** in 0.6.0 by [explicit founding](../founding.md). What is told above is how it was until then.
