# A node unpacks the network, and does not check it

**Problem.** The reference network has 826 processes, and each needs the whole network and layout. They must come from
what `up` was started with: the operator may have edited the files by the time a node restarts.

**First version.** `up` saved the text of the network file and of the rule files, and each node checked it again, compiling
each distinct list of files once. The guess was that this costs a few milliseconds and that the garbage goes back to the
system. Both were wrong. A program node's own memory (resident less shared, from `/proc/PID/statm`) was 4.3 MiB on the
reference network against 1.1 MiB on a network of two programs, and was still that after nine seconds: mimalloc returns
freed pages only in the course of later allocation, and an idle node does next to none.

Median of the 26 program nodes of one host in 40, with the other hosts down. The machine was busy, so the CPU times are
good only side by side.

| how a node gets the network | own memory | CPU in its first second |
|---|---|---|
| checks the saved text | 4,368 KiB | 15.9 ms |
| the same, with `MIMALLOC_PURGE_DELAY=0` | 1,972 KiB | not comparable: another run |
| unpacks what `up` has checked | 1,376 KiB | 8.7 ms |

**Chosen: unpacking.** It saves 2.4 GiB over the cluster. Purging at once would save most of that, but it would apply to every
later free too, and a network with hundreds of different rule files would still be compiled once in each process. A digest
of the packed bytes is also the fingerprint on which nodes must agree, which replaced a hash of its own.

The text is still kept, in `cluster.json`. The packed form means something to one build only, so whether a network has
changed is decided by checking the old text and the new with the same compiler. That also lets comments, spacing and the
names of files change.

**Found on the way.** With the other hosts down, two of six nodes used a whole core each. An outlet whose stream was still
empty never cleared the flag that says it has readers to serve, so a node that was being waited for polled without pause.
