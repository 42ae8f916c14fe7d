# Bug 72: one tenant's work froze the evaluator's own thread

**Found by.** The review of 0.2.0.

**How it showed.** Sixteen recursive queries of 2 KB, or the deletion of one that had read 20 million keys, kept every other tenant of the shard waiting for 8 to 16 s.

**The cause.** Rules were rewritten without a meter when a query was added. And a task counted as light by its rows alone.

**The fix.** Rewriting is part of the commit, and is charged for its work and for the rules that it adds. A task is light only if its tenant has also read few keys and has
little memory, its new plans are small, and it builds no large index. A fetch is charged work for the bytes of its rows.

**The cost.** Rewriting has the quota `work` to itself, and a query that needs more is ended. A tenant that has read over 50,000 keys has its small changes applied in the pool.

**The test.** `rewriting_is_metered` in `crates/engine/tests/delta/sharing.rs`; `a_query_that_has_read_many_keys_is_not_deleted_on_the_shared_thread` in `crates/query/tests/query/isolation.rs`.
