# A beat, and a pace by the load

> **Partly replaced.** The default pace has since been [halved](the-tail-of-the-reference.md).

## The problem
The reference took 17 cores where 2.4 would do. The cost was in many small turns: 300 cuts a second, each of which wakes hundreds of programs, and a turn at every server for nearly each write.

## The method
`bench/cost` on a virtual machine of 32 cores that ran nothing else. The cluster had 24 and the clients 8, so it had three shards where it has four on 32. **Single runs** of 12 s, with seed 2027 and every check but the oracle's.
All rows are of one binary, with the witness's open file. Sharing their cores, the clients had taken up to eight; pinned, they take under four.

| reference | cores | gateways; logs; programs | median; p99 | acknowledgement, median |
|---|---|---|---|---|
| a pace of 3 ms, as before | 14.7 | 2.9; 2.9; 5.9 | 18; 38 ms | 5.4 ms |
| 5 ms, and a beat of 1.25 ms | 13.1 | 2.3; 2.8; 5.4 | 19; 33 | 5.7 |
| 20 ms | 10.3 | 2.4; 2.6; 3.5 | 36; 49 | 4.1 |
| 20 ms, and a beat of 2 ms | 9.8 | 2.0; 2.4; 3.6 | 39; 50 | 6.9 |
| 20 ms, and a beat of 4 ms | 10.0 | 1.9; 2.3; 3.9 | 43; 57 | 9.7 |
| the same with two shards | 10.5 | 2.0; 2.3; 4.2 | 47; 62 | 10.7 |

**The pace gains 4.4 cores by itself,** for 18 ms at the median. **The beat gains 0.6** in gateways and logs, for 3 ms. A prototype without programs had promised 1.4 to 2.3; on a full machine the servers batch anyway.
A beat of 4 ms costs twice the wait and gains nothing more. So the default `--wait 50ms` has a pace of 16 ms and a beat of 2. That pair was not among these runs.

The other cases, with the same binary and method, and so with 20 ms and a beat of 4:

| | cores | median; p99 | aim |
|---|---|---|---|
| held to eight cores | 6.5 | 134; 248 ms | 50; 100 ms |
| the same at a fixed pace of 25 ms | 6.6 | 139; 560 | |
| a tenth of the traffic | 4.4 | 27; 47 | 2.2 cores |
| `ledger` | 16.1 | 78; 297 | 100 ms |
| `ledger` without a beat, while the machine's host withheld 107 CPU seconds | 14.9 | 527; 1,050 | |
| ten writes a second | 2.5 | 30; 34 | as before |

All miss their aims. The last row timed no lone write: there were 56 cuts a second, probably for the acknowledgements of the audit's second streams. The case now has none of those.
On eight cores, 58 ms of the mean pass before a write is acknowledged, so the servers wait among the programs. A lower priority for those is the next thing to try.

## The tail
With the clients pinned apart, the reference's p99 at the old pace was 38 ms, where runs with shared cores had 66 to 99. Those were of other builds, so this suggests the cause and does not show it.
At the old pace the largest group of slow diffs was in the first quarter of a second, when all producers connect. In `ledger` most of the slowest were in the first half second. Both longest waits of about 200 ms came in runs in which a client's own loop stalled for over 130.

## The pace
It is the shortest while all nodes together take under one core, and that of `--wait` above two, by the lesser of the last two seconds. A network that is small or quiet thus cuts at once, as before.
The wait itself is not fed back. Its tail is made of stalls that more cuts would not shorten, so such a loop would spend CPU when there is least.

## The beat
An HTTP thread that has nothing to do sleeps until the next multiple of the beat on the wall clock. That would slow a producer that writes as fast as it is answered, and any large transfer.
So the socket notes how soon each request follows its answer, and how much it moves, and there is a beat only for a crowd that is in no hurry.

## The witness
It opened its file four times and decoded it twice for each note. It now keeps the file and the notes, encodes them once for both slots, and reads only after a failure. That was not timed by itself.
Its two threads still take 15% of a gateway's CPU, nearly all of it in the sync.

## Not built
A route for writes that passes the router. In a profile of the gateways no function of axum, hyper or the router has over 0.6%, and a second way to check tokens and quotas is a risk.
