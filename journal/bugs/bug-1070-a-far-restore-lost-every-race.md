# Bug 1070: a restore from afar lost every race for the next record

**Found by.** An independent test of the archive.

**How it showed.** With 300 ms for each request and the old archiver alive, a restore never ended.

**The cause.** It needs several requests from reading the chain's end to adding its record, and the archiver adds one each second.

**The fix.** After its second loss it creates `endings/RECORD`. Archivers look there after every fourth record, and pause for 30 s. The chain alone still decides who wins, so a request that is ignored or left behind costs only time.

**The cost.** One listing for four records. A restore that dies after asking makes the archive lag by 30 s.

**The tests.** `tests/system/archive/test_stores.py`.
