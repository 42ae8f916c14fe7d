# Three questions for real machines

## Is anything lost when all hosts lose power, and one stays dead?
A kill on one machine keeps the page cache, so it cannot show a missing sync. The simulation drops unsynced writes, but of a disk of its own. The last real trial was [of 0.2](many-machines.md#loss-of-power), before the write-ahead log's notes, images and sleeping logs.
Three hosts and a machine of clients are the fewest that answer it.

## Do storms arrive within 2 s on hosts of two cores, and is the p99 under 60 ms on 102 of them?
One machine's 32 cores are shared by all its hosts, and a packet costs it little. The aim is stated for 102 hosts, and was [last timed](small-hosts-with-one-clock.md) with 0.6.0.

## Does the full size hold its times beside 50,000 reads a second, while a host is destroyed and a zone is lost?
One machine has neither the disk for it nor a network. [The last run](where-the-time-goes.md#the-second-table) had no reads, and no such faults.
