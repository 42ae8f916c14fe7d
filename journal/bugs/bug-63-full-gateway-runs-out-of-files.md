# Bug 63: a full gateway ran out of files, and exited

**Found by.** The review of 0.2.0.

**How it showed.** A full gateway had 64 `why`s waiting, or more evaluators to dial after a `reshard`. It could not read the next catalog, and exited with all its connections.

**Cause.** Its reserve of files was worked out once, without links to examiners, which had no bound. A failed read of the catalog was fatal.

**Fix.** At most 20 questions have a link, and those are in the reserve. The reserve follows the catalog, so a gateway that has more peers takes no new connection until
enough have closed. A node that has no file to read a catalog with tries again.

**Cost.** A gateway takes 20 connections fewer. After a very large `reshard`, a full one may reach some evaluators only once connections have closed.

**Test.** `tests/bugs/063_full_gateway_dies_in_reshard.py`; the test of bug 73 bounds the links.
