# Bug 251: stalls of the cut log's leader keep a log server on a dead host

**How it showed.** Under faults on 27 hosts, a log server left its dead host after 331 s, and not after the 60 s that are documented. Meanwhile one more restart would have stopped its logs. Nothing was lost. 0.5.0 has it too.

**Found by.** A tester, in the run on many hosts.

**The cause.** A leader that is new, or has not looked at the hosts for 3 s, begins their silence anew, as it may be the one that has been deaf (`look` in `log/src/cutter/hosts.rs`).

**The fix.** A stall is left out of the count, and does not begin it anew. For elections, the two followers keep the same count while cuts reach them, which shows that they are not deaf. Only the leader acts on it.

**The cost.** A follower judges the hosts twice a second, as the leader does. One that alone has not heard a host for the whole timeout moves its nodes as soon as it leads, where it used to wait that long again.

**The test.** `tests/system/hosts/test_dead_host.py` stalls both other servers, or each in turn. Both cases fail on 0.5.0.
