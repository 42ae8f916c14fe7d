# Bug 1274: streams that wait their turn begin again (open)

**Found by** an independent test of [shared connections](../trunks.md), which cause it.

**How it shows.** A program reloads 200 sources of 120 MB in all over a link of 40 Mbit/s. That took 377 MB and 26 s, where separate connections took 206 MB and 15 s, in one run each. Its answers were right. Another tenant's longest wait fell from 3 to 51 s to 0.3 to 3 s in such runs.

**The likely cause.** A snapshot that waits behind others on its connection is taken for silent, and is begun again at another copy.

**No fix has been tried,** and it has no test yet. Any traffic on the connection could count as a sign of life for a stream that is within a snapshot.
