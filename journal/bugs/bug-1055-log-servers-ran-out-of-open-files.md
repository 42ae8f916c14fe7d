# Bug 1055: log servers ran out of open files

**How it showed.** 60 sources were each read by 50 programs, at a limit of 4,096 open files, where the manual asked for 2,200. All three log servers ended with `Too many open files`, again and again. With 200 programs the same happened at 20,000.

**Found by** an independent test of large networks.

**The cause.** A reader dialed a socket for each source at each replica, so a server needed copies times sources. The check counted four for each node. And a server accepted connections until no file was left, so that its next `open` ended it.

**The fix.**
- All the streams that one process reads at another [share a connection](../trunks.md).
- A log server keeps 24 files for each log and 64 more from its connections, but leaves those at least half of its limit. At that bound it closes the oldest connection that has yet to authenticate, which may be the new one.
- The count had a second error. On a server's own host an evaluator takes six files, and not four: 22 shards took 240 more than two. The spare files cover 80 nodes that are neither programs nor relays, and each further one now counts for two more.
  A first rule, of four more beyond 32, refused 32 shards at 700 files, which can run.

A rule by the number of the accepted descriptor would need no count, and was given up on paper: links would take each low number that a log frees, until the logs had only the top ones.

**The cost.** A cluster with more than about 35 shards is asked for two more files for each further evaluator.

**The tests.** `tests/system/size/test_log_servers_need_no_more_open_files_than_the_manual_says.py`, and that of `crates/runtime/src/process/links.rs`.
