# Temporary producers

## The problem
A source [never forgets its own producers](producers-are-never-forgotten.md), but a tenant must not fill its memory. So it kept 1,024 of each tenant, and took any other name for a new one.
A second of other writes then had a retry applied twice ([bug 1001](bugs/bug-1001-a-forgotten-producer-passed-for-a-new-one.md)).
No bounded memory can tell every old name from every new one, unless the name helps.

## The options
None was timed: the table decides it.

| | a late retry | a program with a new producer for each write |
|---|---|---|
| keep more, or keep each for some time | **applied twice** in the end | works |
| forget into a Bloom filter | refused | refused ever more often |
| keep all, up to a quota | answered | **refused for good** at the quota, also `cutwater write` in a cron job |
| a retry says that it is one | a first attempt that comes late is **applied twice** | works |
| the source hands out ids, as Kafka's brokers do | refused | works, with a further round trip; and raw clients gain nothing |
| each write says when it was first sent | refused | works, but a read of the producer cannot tell, and an earlier gateway refuses the member |
| keep all up to a quota, but forget those whose name says when they were made | answered or refused | works with such names |

## The choice
The last. The source keeps one number for each tenant: when the youngest forgotten producer was made. An unknown name that is younger is new, and any other is refused for good.

- **No clock is trusted.** The rule compares names with names. A wrong clock gets its writer refused, or a producer kept for longer.
- **A name from the future** would keep all others out once it was forgotten. So a producer is forgotten only a minute after it was made, by the gateway's clock, which is in the entry.
- **Every other name is safe as it is,** so raw clients and earlier libraries need no change until they reach the quota. Its refusal is `too_many_facts`, which those libraries already take for final.
- **Each kind has its own room,** so a tenant that has filled one with lasting names can go on with temporary ones.
- **A forgotten name stays dead.** So a client with no attempt in doubt can take another. It then sends `previous`, as the new name's `seq` cannot show a restore.

## What is left
A lasting producer cannot be deleted. A tenant at that quota needs temporary names, names that it has used, or a larger quota.
The simulation has no tenants' writes, so tests of the state machine and on real processes cover this.
