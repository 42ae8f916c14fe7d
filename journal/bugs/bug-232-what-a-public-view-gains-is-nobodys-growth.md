# Bug 232: what a public view gained was nobody's growth, so a bystander was ended

> **Partly replaced.** [A query that fails now has a gap](../a-query-has-a-gap.md), and blame is no longer exact.

**How it showed.** Under `memory = "2MiB"`, one cut added 41,000 rows to the public key that one query read, and 8,000 rows to a small query. The small one was ended, and the reader lived.

**Found by.** A tester of the core.

**The cause.** Caches and indexes grow before any query runs, and the verdict knew only what runs and summaries had added.

**The fix.** What they have gained is the growth of the queries that need it at the verdict (`tenant/src/blame.rs`). That is every reader of a row that a cache has gained, whoever fetched it,
and the users of a view's last charged index. Rows that a reader's keys have lost are set against that, but only to rank it: a query that has gained anything can be ended, once those that have grown are gone.

**The cost.** One more entry in a hash table for each row that a cache gains or loses, until the verdict. During an upgrade, a copy of an earlier version can still end the bystander, and the tenant then loses both.

**What is left.** By reading, a query counts all its rows as growth when its whole tenant is rebuilt, as before.

**The test.** `tests/bugs/232_the_reader_of_a_public_key_that_grows_ends.py`, and `crates/engine/tests/delta/verdicts.rs`.
That also takes tenants through random cuts: one that fits loses no query, any other ends within its quota, and a copy that started a cut earlier ends the same queries.

**A fault of that fix.** A tester found that one new row of a public view now ended all users of its index, when another query had outgrown `memory` by longer texts: new symbols ranked below any other growth, as they may only have replaced others.
They now count as far as the tenant's symbols have really grown. The test is `tests/bugs/232_a_row_of_an_index_is_not_blamed_for_longer_texts.py`.

**Another.** All queries that moved from one large key to another were ended, where only the first to fetch it had been. Rows that nobody reads any more now count as freed by the queries that have gained in that view, each by its share.
So one whose key truly grows in that very cut may rank too low. The tests are `tests/bugs/232_queries_that_move_to_another_key_have_not_grown.py`, and `232_a_key_that_was_left_is_credited_once.py` for a first form that gave each all of it.

**A third.** The readers of one key were ended one by one, and 3,000 held up their tenant for 51 s. They now end together, as [the users of an index](bug-233-an-index-is-judged-before-the-queries-run.md) do, if most of the culprit's growth is under keys that just they read.
The tests are `so_do_the_readers_of_a_key` in `verdicts.rs`, and `tests/bugs/by-hand/232_*.py`.

**Two more.** A tester of those fixes showed two cases that 0.5.0 judged better. A query that only moves to another key is ended in place of one whose key grows by less than that. And the ninth culprit of a cut takes all the readers of its key with it, though it alone was enough.
Both came from guesses that stood in for facts, and those are gone.

- The read set now remembers who has left each public key, until the verdict. Only a rebuilt query, whose reads are forgotten, still gets a share of what nobody is known to have left.
- What made each culprit dear was the sweep that showed whether it had been enough. One pass now works out, for the whole ranking, with which query each cached row and each symbol loses its last holder (`garbage_after_each`).
  So from the ninth on, culprits are removed in order until the rest fit, with one sweep for all. To double the batch in each round would have been shorter, and would again have ended queries that fit.

Two tests had expected all hundred readers of a key or an index to end, though 23 and 2 of them fitted. They now compare with a tenant that has only the survivors.

**Unswept texts.** A tester showed that a query's texts counted as growth only if they were new to the interner, and only as far as that had grown. Both depend on what has been swept, so the query that had grown less was ended, and a restart changed which.

Each run of a query that makes texts now notes how many more or fewer of its values have each (`tenant/src/made_texts.rs`). Only if the tenant is beyond its quota, one pass over its rows turns that into the texts that each query has gained and lost.
A first form left out those that another query holds. Seed 473 of the random test showed that a rank then depended on who had been ended early.
The texts of views, before the cut or after it, are nobody's. To sweep before each cut would have been exact too, but reads every row each time.

It costs such a query one entry in a hash table for each text that changes, until the verdict, and any run a look through its code. A tenant that is beyond a lowered quota is swept whenever such texts change.
The tests are `test_texts_that_an_earlier_cut_has_deleted_hide_no_growth`, which was seen to fail with ccd38e1d, and `memory_ends_the_same_queries_whatever_the_tenants_past`.
