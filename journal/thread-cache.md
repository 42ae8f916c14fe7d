# No thread cache in front of mimalloc

## The problem
One instruction had 5 to 8% of the profile of log servers, gateways and evaluators: mimalloc's load of the next free block. It hands out a page's other free blocks before the one that was just freed, and in a large heap those are cold.

## What was tried
Each thread kept its last 2 KiB of freed blocks of every size up to 1 KiB, last in, first out (8124b2c4, which 275c3338 removes).
Two clusters ran `ledger` at scale 0.25 side by side on busy cores, once, with `--pace 20ms --replicas 1` and without the oracle.

| cores | without | with |
|---|---|---|
| gateways, log servers and evaluators, in five seconds | 1.18 | 1.08 |
| the same, in the whole run | 1.12 | 1.09 |
| programs | 0.56 | 0.57 |
| MiB in all | 1,393 | 1,417 |

Half of the miss only moved, as many blocks live long or are freed by another thread.

## The choice
It goes: 1 to 4% of a cluster's CPU does not pay for 150 lines of unsafe code under every allocation.
Tagged messages are now encoded on the stack, since growing their vectors was part of another 2 to 8%. That was not timed by itself.
