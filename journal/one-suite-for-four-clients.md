# One suite for four clients, and a client in Go

**The problem.** Three clients repeated one protocol, and had had 40 bugs. A bug's test was written for the clients in which it was seen, with a script for each in a string and a proxy of its own.
So a fourth client would have begun with none of them, and nobody knew which of the three had which case.

## The suite

| option | |
|---|---|
| Scenarios as data, and an interpreter in each language | Faults, kills and waits would be written four times, or need a language of their own |
| Drivers with the command line of `cutwater subscription`, as there were for two clients | They print all events as they come. A test cannot say "you have had this event, and have not asked for the next", which is what acknowledgements and leases are about. Rust's was the command, and not the library |
| **A driver that takes one command at a time, and scenarios in Python** | Chosen. A driver has 75 to 205 lines, and no logic of its own |

The proxy works on requests, and not on bytes, so a fault is one function. It speaks HTTP/1.0, in which a body that is cut off looks whole, and hides the cluster's own `503`, so that a scenario counts only its own faults.

It replaced six files of tests, two drivers, and 16 tests of single clients. What only one client has stays where it was: forks, browsers, pipelines, the memory of histories, and the commands.
Its first run found [bug 930](bugs/bug-930-a-refusal-that-was-cut-off.md) in the Rust client. Nine faults that were put into the Go and Python clients, one at a time, each failed the scenario that was meant for it.

**A mistake.** The first helper that waited for a `waiting` notice cleared the earlier ones first. The reader was already asking, so the notice could come before that. It failed once in four.

The gate runs the suite on the checkout. `scripts/test installed` installs each client from its package and from a git URL, and runs it again. That is left out of the gate, as it builds the Rust client anew and needs the registries.

## What the Go client leaves out

Python's client has 2,400 lines. Most are for what a Go program does better by itself, or seldom needs.

| in the others | in Go |
|---|---|
| A queue, a thread, receipts and a pipeline | `Write` takes many transactions and blocks. Goroutines give the rest. A distant producer has one write in flight |
| A memory of each position's history, as they take plain numbers | A `Position` carries its history, and nothing else is taken |
| A read of the producer's latest write before any that does not follow directly | Every write is `consecutive`, and names the `previous` history |
| Reading the latest `seq`, then the fence, then the `seq` again | The fence first. Only its conflict needs the read |
| `positions=moved` | Whole vectors. With thousands of sources its events are larger |
| A monitor that leaves a gateway which is 40 ms slower | A check only while something has waited 1.5 s. So the client needs no `Close` |
| A timeout | The context. A watch retries until that ends, and `OnRetry` hears why |

`encoding/json` writes a string that is no UTF-8 with U+FFFD, and a `[]byte` in base 64. Either would store another symbol in silence, so both are refused.

The module is named `cutwater`, and is found by a `replace`. The project has no public address, and a name on a host that is not its own could be taken by somebody else.

## The agent

Go's standard library has no database. The outbox is a file with a line for each diff, which has both the actions and the cursor, so one write is the transaction. A torn line is no JSON, and is skipped.
A lease would not protect a local file from a paused agent, so it uses `flock`. The first version forgot `removed`: after a replacement of the query it would have kept the old one's quarantines for ever.
