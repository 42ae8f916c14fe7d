# Rows travel in parts

## The problem
A row was never divided, and nor was a transaction that is read back. So credit bounded how many of them waited for a reader that had stopped, and not how
long they were. [Seats](what-one-token-can-hoard.md#long-rows-and-pages) for readers of long ones were mended three times. They still made honest readers wait for one
another, and rows just too short for a seat, of control characters, took 4.7 GiB for 5,000 unread answers.

## The options
1. **More tiers of seats.** Any limit on whole rows must refuse somebody, as one row can be longer than everybody's share.
2. **One text for all readers of a row.** It does nothing against readers of different rows, and others' pieces still wait behind a long one.
3. **Cut between rows, and within a row only if it is long.** The sender must then parse all that it sends, and the receiver needs the hard case anyway.
4. **Cut anywhere.** The evaluator and the log server send ranges of bytes, and only the gateway parses them.

The choice is the fourth.

- **A piece** ends with its watch's credit, but may always have 2 KiB, so that a small event is never cut. A long row lies in the history as entries of 24 KiB, so a
  watch in the middle of one holds an offset, and a piece costs a read of about its own size.
- **A page of a log** is a range of the entries as they are stored, read a slice at a time. Its bookmark names the entry and not only the position, which `trust-disk` can give to another transaction.
- **The gateway** holds back up to 1 KiB until the next part comes. So a short row is always written whole, and a comment can follow it. Within a longer row a stream is silent if its evaluator is.
- **A window** of 16 KiB to 1 MiB bounds what is fetched ahead, and a frame of text ends at a quarter of that. No frame is made while 4 KiB have yet to reach the socket.

## What it came to
Single runs on real processes, on a machine that others kept busy. Memory is the gateway's peak.

| | with seats | in parts |
|---|---|---|
| 5,000 unread answers, of rows of 127 KiB of control characters | 4.7 GiB | 232 MiB |
| the same and 10,000 unread streams | not tried; about 14 GiB by extrapolation | 661 MiB, and none refused |
| 5,000 unread logs of those rows; 5,000 unread listings of texts of 64 KiB | not tried | 216 MiB; 444 MiB |
| 100 readers at 4 MiB/s each want 20 rows of 8 MiB, which takes one 40 s | the last after 158 s | all after 40 s |
| the same from the source's log | not tried | after 40 to 90 s |
| 200 watches resume before a diff of one row of 20 MiB | stopped after 230 s, when 153 had no byte of it, with both evaluators busy | all served, for 3.3 s of the evaluators' time and no more of their memory |

A lone reader gets long rows sooner. For short ones the runs differ by more than the builds do, though parts may cost a tenth. Each figure is the median of nine
readings; there were four runs of each build, and the later one also has the new bounds on connections.

| | whole | in parts | the gateway's CPU time |
|---|---|---|---|
| an answer of 2.9 million short rows, 92 MiB | 163 to 252 ms | 182 to 312 ms | 247 to 321 ms; 223 to 266 |
| the same as a snapshot | 204 to 257 ms | 210 to 265 ms | 273 to 335 ms; 223 to 271 |
| an answer of six rows of 20 MiB | 544 to 682 ms | 198 to 258 ms | 340 to 390 ms; 227 to 258 |
| the log that has those | 575 to 665 ms | 499 to 663 ms | 392 to 420 ms; 199 to 303 |

Four builds side by side, with 21 readings of the first, took 256 ms whole, 258 and 277 in parts, and 245 with 128 KiB allowed to wait for the socket. That was not worth its memory.

Instructions were counted by callgrind, outside the kernel. The last figure for a diff at the gateway is from before the bounds on connections, with which it is 9,706 and 9,794.

| | whole | first form | now |
|---|---|---|---|
| the gateway, for each row of a snapshot, of two short symbols and two numbers | 724 | 821 | 715 |
| the gateway, for each diff of three rows, to 1,000 streams | 9,157; 9,185 | 9,335; 9,388 | 9,207; 9,248 |
| the evaluator, for the same diff; this varies with how long the run takes | 4,113; 4,094 | 4,111; 4,217 | 4,108 to 4,371 |

The first form asked for one fragment at a time, and trimmed each frame's buffer. A loop within the unpacker, and no trimming, took a row to 775. The rest came from
finding the bytes that need escapes in a table, which would have helped before too.

## Wrong guesses
- **That the role knew how many responses a tenant has.** It chose the window, but it forgets an answer with its last piece, read or not. Any number of answers of
  under 1 MiB each got the largest window. Now a window counts until its response's last frame has gone to the socket.
- **That a slow watch held only its place in the history.** It did, but to learn the cut of its next diff it read the block with that diff, and so the whole long row.
- **That rows are all that a piece weighs.** A watch of many queries can have a run for each row of two bytes, so a run now counts too.

## What is left
A listing's page has at least one whole text, as a query may be deleted between two pages. So an unread listing can hold 64 KiB, whatever its window.

Each subject has its own 4 MiB to share out, so its first four responses of each kind may hold 1.25 MiB each. Nothing bounds the sum over many subjects but the number of connections.

An unread snapshot stays at the evaluator, shared by all who read the same answer. Beyond 512 MiB of different ones for a tenant, the oldest readers lose their event, as before.
Snapshots of up to 32 KiB are not counted towards that.
