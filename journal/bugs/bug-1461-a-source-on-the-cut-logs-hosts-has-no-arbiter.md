# Bug 1461: a source on the cut log's hosts has no arbiter (open)

**Found by** an independent test of the fix of [bug 1061](bug-1061-a-note-named-the-mate-that-died.md), of which it is a remainder.

**How it shows.** Six log servers are on three of five hosts. Cutwater is stopped on one, a second dies, and the first starts again. The cut log goes on, and the source takes no write.

**The cause.** Only the cut log's servers hear the supervisors. Any other takes a server of the cut log for its arbiter, and all three are on its replicas' hosts.

**No fix has been tried.** A server of the cut log could pass on the word of its own arbiter, which needs a search of the model first.

**The test.** `tests/system/hosts/test_a_source_on_the_cut_logs_hosts_has_an_arbiter.py` is expected to fail.
