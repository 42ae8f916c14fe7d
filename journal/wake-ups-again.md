# What each saving of wake-ups still buys

## The problem
Huddling, the mailboxes, the run-up and the tour were each added for a gain that was measured once, before writes came in batches. Whatever now gains
less than a tenth, in CPU and in latency, was to go.

## The runs
One binary (d9bd7c7 with a switch for each), scale 1, `--batch 1000 --producers 1`, 10 s, on an idle machine of 32 cores, in this order. Every check but the oracle's was made, and held.
They are single runs, and the machine's speed drifted, as the clients' cores show. So the programs' cores are also given over those of the other nodes.

| without | median | p99 | cores | programs | programs / the rest | clients | peak MiB |
|---|---|---|---|---|---|---|---|
| nothing | 32.7 ms | 41.8 ms | 7.74 | 3.31 | 0.75 | 3.05 | 5,579 |
| huddling | 33.0 | 45.3 | 8.03 | 3.62 | 0.82 | 2.99 | 5,182 |
| mailboxes | 33.5 | 46.2 | 9.02 | 4.43 | 0.97 | 2.79 | 5,173 |
| the run-up | 33.0 | 42.0 | 6.17 | 2.74 | 0.80 | 2.53 | 5,328 |
| `Io::hurry`, and so the run-up too | 39.1 | 50.2 | 8.21 | 3.62 | 0.79 | 3.28 | 5,150 |
| `Io::expect` | 34.2 | 48.0 | 8.84 | 4.29 | 0.94 | 3.04 | 5,166 |
| nothing | 32.1 | 44.1 | 7.30 | 3.15 | 0.76 | 2.89 | 5,301 |

## The choice
- **Huddling goes.** It saved about 6% of the cores, and 5% of the p99.
- **The run-up goes.** It saved under a millisecond, though the run without it had the machine at its fastest.
- **The mailboxes and `expect` stay.** Each saves about a sixth of the cores.
- **`hurry` stays,** for the time in which a cut is being committed: without it the median was a fifth longer.
- **The tour stays, and was not measured again.** It acts only [between zones](zones-and-round-trips.md), where it took a producer without batches from 13.8 s to 606 ms,
  and it now also leads writers away from a slow gateway. [It was measured later](redirects-with-batches.md).

The two removals were not timed together.
