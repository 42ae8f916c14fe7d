# Bug 375: a false warning of lost entries

**Found by** checks under faults, which saw it in the logs of servers that had been killed.

**How it showed.** A server that started warned that entries `follow one that is lost`, though none was.

**The cause,** by reading. The replay warned of each record that did not fit the log so far. But the write-ahead log keeps the records of a deposed leader, while the archive may already have the later term that replaced them.

**The fix.** The replay remembers the last entry that it has left out. The server warns once all is replayed, and only if that entry is later than the end of its log. It costs nothing.

**The test.** `a_record_that_does_not_fit_is_missed_only_if_no_later_term_has_replaced_it` in `crates/log/src/storage/store.rs`. The warning was not reproduced on real processes.
