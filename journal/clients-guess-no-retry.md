# The clients guess at no retry

**Problem.** After `Unavailable` a program either repeats its `write`, or goes on and later writes the same rows again. The Python and TypeScript clients told the two apart by reading the log
([bug 30](bugs/bug-30-clients-guess-a-retry.md)). They also tried to tell an empty iterator from one that a failed call had used up. Each fix left a remainder: bugs 142, 143, 173, 181, 182, 207 and 223.
The last two open ones, 182 and 207, could empty a relation or drop a confirmed write. A named producer had a third guess with no fault at all: it began at `seq` 1, so a job that ran twice had its second write confirmed as a retry.

**Options.**

| | what it costs | why not |
|---|---|---|
| Guess better | some 400 lines so far, and up to 100,000 transactions read for one call | A retry and a new write are the same call. Nothing in the client can tell them apart. |
| Every call is new, and nothing more | nothing | The obvious loop around `write` then writes twice, silently, and may bring a deleted row back. |
| The caller names each request, as with Stripe | an argument for each call | It is there already, as `name` and `seq`. As the only way, it burdens every small program. |
| **Every call is new, and none is taken while an outcome is unheard** | Threads that share a producer see one another's `Unresolved`. | Chosen. The obvious loop fails at its second call, and the error names the receipt. |

Kafka's producer likewise removes only its own repeats. `Unresolved` is no subclass of `Unavailable`, or that loop would catch it for ever. The Rust client never guessed, but its `write` gave up a transaction that
could still land. It now keeps it, and `flush` goes on with it.

**Rows** must have a length, be no iterator, and have that length before and after they are read. We first thought of `collections.abc.Collection`, but by its methods a progress bar around a generator is one, and a result set that caches its rows need not be.

**A name without a `seq`** reads its latest write in the sender, so `send` still does not block, and a `write` in an outage still has a receipt. Two more cases came up:

- If the latest write was `continued`, a plain write would publish half of a dead job's transaction. Before, the stale `seq` happened to be refused. Now that is refused by a rule, unless the `seq` is given.
- Two live producers of one name take the same `seq`, and the log takes the second's equal write for a retry. The client cannot see that from the answer, as a gateway repeats requests too. So such a producer sends a random `instance`,
  which enters the digest. Kafka fences by an epoch, which would cost a write at each start and a field for each producer.

**Size.** The sources of the Python and TypeScript clients lost 916 lines and gained 403, counting code that moved between files.

**Speed.** One local cluster, debug builds, four shared cores, and a load average of 200 to 320 from other work, so only large differences mean anything. Three runs in turn, before and after this and [`history`](positions-name-their-history.md).
A write is the median of 1,000, or in Rust the mean of 2,000. A batched one is the mean of 50,000 or more `send`s.

| | a write before, ms | after | a batched one before, µs | after |
|---|---|---|---|---|
| Python | 5.6, 6.2, 6.4 | 7.0, 7.1, 7.7 | 27, 21, 28 | 18, 18, 27 |
| TypeScript | 4.5, 4.6, 4.3 | 4.4, 4.8, 5.6 | 25, 26, 24 | 20, 21, 24 |
| Rust, by `cutwater write` | 3.2, 3.3, 4.7 | 3.1, 3.1, 3.9 | 5.1, 3.6, 6.2 | 3.6, 2.8, 4.9 |

Python's write looked a fifth slower. With both clients against one cluster, four times in turn, it was 6.9, 6.2, 6.7 and 7.0 ms before, and 7.1, 6.4, 6.9 and 7.3 after: 3 to 5% more, at the same 2.3 to 2.5 ms of CPU. The rest is not explained.
