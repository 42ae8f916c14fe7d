# Bug 251: stalls of the cut log's leader keep a log server on a dead host

**How it showed.** Under faults on 27 hosts, a log server left its dead host after 331 s, and not after the 60 s that are documented. Meanwhile one more restart would have stopped its logs. Nothing was lost. 0.5.0 has it too.

**Found by.** A tester, in the run on many hosts.

**The cause.** A leader that is new, or has not looked at the hosts for 3 s, begins their silence anew, as it may be the one that has been deaf (`look` in `log/src/cutter/hosts.rs`).

**The fix.** None has been tried, and **the bug is open**. To leave out only the time without a look would mend it for stalls. For elections, every replica would have to keep that count. The way on is to drain the dead host.

**The cost.** None.

**The test.** `tests/bugs/open/251_*.py` is expected to fail.
