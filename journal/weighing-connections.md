# Weighing connections

> **Replaced.** Connections are no longer weighed: see [one rule for limits](one-rule-for-limits.md).

**The problem.** A gateway took as many connections as it had files for, and each could make it hold a head of 128 KiB, a body of 256 KiB, and
megabytes in the kernel. So anybody could exhaust its memory, and one source could keep the whole budget for large bodies from the others.

| option | against it |
|---|---|
| shorter heads and bodies | the documented lists of names need them, and 15,000 times anything useful is too much |
| a budget for each subject, with the rest left in the sockets | that only moves it: 10,000 unread sockets took 1.2 GiB of the kernel, which allows all sockets about a tenth of the memory. Half-read requests would also wait for one another |
| a fixed small receive buffer | a far source could not send 64 MiB in time |
| close a connection after a long head | a stream has no "after" |
| **count what each holds, and dismiss whoever has most** | an honest subject that alone holds more than the budget is reset, not slowed |

Only the last was built. It is the [doorkeeper's rule](too-many-connections.md) again, by bytes: the first 16 KiB of a connection are free, the rest share
512 MiB, and the number of connections is limited by memory as well as by files. An ordinary request touches nothing shared.

- *A head counts for the life of its connection,* as the HTTP library never shrinks its buffer. A body does not, because the library is given 15 KiB at a time, and so never grows it for one.
- *A stream can be dismissed for its weight,* or 10,000 streams with padded heads would be safe. One with a head of under 16 KiB weighs nothing.
- *A response that is made in one piece counts until it is sent.* A refusal can quote its request at seven times the length.
- *Long requests are not read while the budget is exceeded.* Otherwise the threads could read every ready socket before the doorkeeper had closed any.
- *A large body has a share of another budget,* 320 MiB, of which one source gets 192. It waits for its source's part first, so the common line is never one source's.

## Wrong guesses
- *A socket that the library is not waiting on can be counted as full.* A client that sends one more line break after its request looks the same: 4,500 of 9,000 such streams were reset.
- *So count it if anything is left in it.* But a body is read over several turns. When 6,000 tenants each sent 40 KB at the same moment, 5,024 were reset.
  Now something has to be left for a whole turn in which nothing is read, and all 6,000 get `201`.
- *What is made of a head is about as long as the head.* An `at_least` that repeated one source for 64 KB took 398 KiB for each stream. Now only a source's highest position is kept, and it takes 82.
- *The role's limit on the names in a tenant's streams bounds them.* A tenant can end its unread streams by deleting a query, and their bodies keep the names: 3,560 that each named 10,000 took
  2,425 MiB in 70 s, and rising. Now the names count with their head, and the same stays at 806 MiB.
- *The library's queue of 128 KiB for writing needs a gate.* One was built, and taken out again: responses have windows of their own.

## Measured
15,000 connections with small buffers at one gateway, single runs on a busy machine. Peaks of resident memory, and what the kernel's sockets held at the end.

| each connection | before (fc091ca) | kernel | after (22d3879) | kernel |
|---|---|---|---|---|
| has no token, and sends most of a head of 128 KiB | 2,081 MiB | 0 | 1,034 MiB | 0 |
| the same, 100,000 of them one after another | | | 1,186 MiB | 0 |
| the same, just within what is free | | | 602 MiB | 0 |
| has no token, pipelines requests, and reads nothing | | | 65 MiB | 130 MiB |
| is a tenant's, and sends most of a body of 256 KiB | 7,347 MiB | 0 | 1,142 MiB | 0 |
| is a tenant's stream, with a head of 120 KB | 1,314 MiB | 0 | 938 MiB | 0 |
| is a tenant's stream, with 200 KB behind its head | 269 MiB | 1,244 MiB | 76 MiB | 123 MiB |
| is a tenant's stream, and is not read | 463 MiB | 3,345 MiB | 516 MiB | 159 MiB |
| is a source's, and sends the start of 64 MiB | 6,206 MiB | 0 | 196 MiB | 454 MiB |
| five of these mixed; and with TLS | | | 973 MiB; 1,648 MiB | 295 MiB; 237 MiB |

So a counted byte takes about two. Beside each flood, another tenant and another source sent short and long requests. All were answered, the slowest in 1 s,
or in 2.5 s in one earlier run with more floods at once. Before, that source's write of 1 MiB was never answered beside the other source's flood.

**What it costs.** The meter made a small write about 3% dearer in CPU time, and timing requests without a boxed function won that back: 55.2, 50.7 and 46.3 µs before,
and 55.2, 50.5 and 45.7 after, side by side. With at most 16 KiB unsent in the kernel, an answer of 57 MiB took 0.76 s for 0.74 at a round trip of 20 ms, and 4.7 s for 4.3 at 150 ms.
A transaction of 64 MiB took as long as before.

## Far clients at a full gateway
A stranger was overdue after half a second, and a crowd lost its overdue before any subject lost anything. So with 1,024 files and one tenant that held the rest, 327 of 400 writers who came
6 ms apart from 700 ms away were reset. Taking from the tenant first would let a flood of any speed grow to the size of the largest subject: at 100 a second, two honest tenants lost 288 of
900 idle connections instead of 48. A grace of 2 s lets all 400 through, and makes that loss 194. A flood could always do as much by being four times as fast.

Counting a tenant's streams against its other connections would double the room for newcomers. It was not built: any flood could then take nearly all the other connections of an honest tenant with many streams.
