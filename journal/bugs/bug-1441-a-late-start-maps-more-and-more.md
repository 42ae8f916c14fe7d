# Bug 1441: a late start maps more and more (open)

**Found by** an attempt to break the fix of [bug 1330](bug-1330-a-long-text-in-many-rows-killed-a-shard.md), with a cluster that 0.8.0 had left in that bug.

**How it showed.** After the upgrade the program set the tenant aside at its next change, and deleted its 3 GB of rows from the stream. The evaluators started at the latest cut, and under a `ulimit -d` of 2 GiB aborted about a minute later, each time. In some runs the program's copies aborted too, once each, while their readers took that stream.

**The cause** is not known. While an evaluator netted those 6 GB of rows of 1 MB in its tally that spills, at most 200 MiB were resident, but its data segment grew steadily by 1 GB. So the allocator seems not to use again, or not to unmap, some of the blocks of that size.

**What was tried.** The fix of [bug 1440](bug-1440-an-arena-took-a-gigabyte-of-the-ulimit.md) gave it another GiB. With that, on a very busy machine, the shard came back in two runs of four, which took 120 to 150 s in all. The others were given up after 140 s and 160 s.
In the one whose log was read, no evaluator ended after its late start, but both copies of the program did. Next would be to release the allocator's memory between the tally's parts, and while such a stream is served.

**No test** is kept, as it neither fails nor passes every time. The steps: under 0.8.0, make the two writes of bug 1330, wait for four aborts, upgrade, write a row of another tenant, and read its answer.
