# Bug 215: a log server wrote its host's undone catalog over the registry's

**How it showed.** A revision added a source. The log folders were put back from before, other rules were applied, and then that restore was undone. In one start of five the rules
that had been given up were in force for good, under the first revision's number.

**Found by.** A tester of the operator's tools.

**The cause.** The host's catalog had the same version as the registry's, by which alone it was confirmed, and by which alone the registry swaps. It lacked the source, so the server
[put that back](bug-201-lost-sources-come-back-on-other-servers.md) into the host's catalog, and stored the result.

**The fix.** Right before each such change, a server reads the registry's catalog, and goes on only if that has the version, the revisions and the table of sources of its own
(`Catalog::is_stored_as`). It does not compare the bytes, which another version may have encoded.

**The cost.** One more read before something is put back.

**The test.** `tests/bugs/215_undone_catalog_is_written_over_the_registrys.py`.
