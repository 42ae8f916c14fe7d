# Producers are never forgotten

## The problem
A source knows a retry by its producer's last `seq`. The first version forgot a producer once its last write was below the floor
and 100,000 others had written since, to keep memory level. Reading the code against promise 1 showed the hole: that producer's
retry was then applied a second time. A unit test even asserted it.

## The options
No bounded memory can tell every old name from every new one, so something has to give.

| | a late retry | a new producer | memory |
|---|---|---|---|
| forget the oldest | **applied twice** | taken | level |
| forget them into a Bloom filter, and refuse what it may hold | refused, and never learns its position | refused ever more often, and in the end always | level |
| keep them all | answered | taken | 48 bytes and a hash table's slot for each name |

None was timed: the table decides it.

## The choice
Keep them all. The promise has no exception, and the filter would turn a slow leak into an outage. A producer is now data, like a
row: a million names cost about 60 MB at each replica. An ingest program should keep its producers' names across its restarts.
