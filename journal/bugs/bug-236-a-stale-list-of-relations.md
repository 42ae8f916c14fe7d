# Bug 236: a feed left a relation out, as a gateway that was cut off listed the old ones

**How it showed.** A relation was added while one host was cut off from the others. A feed of every relation asked that host first, and never wrote the new one. Each cut then had half of a transaction that wrote both tables.

**Found by.** A tester of the clients.

**The cause.** The list came from the gateway's own catalog. The fix of bug 93 confirms only refusals.

**The fix.** The gateway asks the registry for the catalog's version before it lists a source's relations. The list of views is left as it was: nothing acts on it, and a refusal of a query is confirmed.

**The cost.** One more round trip, and `503` while the registry has no leader. So a feed does not start meanwhile, nor does a `write` of files or `--replace`, and a producer cannot judge an equal `write`. Plain writes go on. Gateways of earlier versions still list what they have.

**The test.** `a_gateway_that_has_missed_a_revision_does_not_call_a_request_wrong` in `cli/tests/cluster/inside.rs`, and `tests/bugs/by-hand/236_*.py`.

**A fault of that fix.** `write` lists the relations first, which now waits for the registry. So the reproduction of [bug 35](bug-35-file-is-read-again-after-it-was-checked.md) failed again: an export that began anew meanwhile was read half written.
Files are now copied before that. The test is `tests/bugs/236_a_file_is_copied_before_the_cluster_is_waited_for.py`.
