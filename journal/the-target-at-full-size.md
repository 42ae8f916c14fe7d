# `estate` at scale 5

## The question
Does a cluster of at most 64 cores and 80 GiB carry 200 million facts, a million queries on 100,000 streams and 25,000 changes a second, with a p99 of 100 ms, and exactly, through its storm and through faults?

One machine cannot say. On one of 32 cores with 92 GB of disk, ce124308 refused the load of scale 3 at the logs' low watermark, with 39 GB still free.
At scale 0.1 a replica stores 61 bytes for a fact as a row, 21 as an entry, 22 in its stream and 27 in the stream's snapshot. It reserves about twice the row's size more, for a snapshot that does not compress and for deleting it.
So scale 5 needs 150 GB or more for the logs, and not the 60 that were estimated.

The machines to be had have 24 GiB of disk each. The first three log servers of a larger cluster hold no sources, so the smallest cluster with room to spare has 15 hosts, of four cores each, in three zones.

A second cluster of the same size then asked it of the release: are the answers still exact through those faults, and what are the figures with the new pace, clients that keep up, and clocks that agree?
