# Windows are lent to those that read

## The problem
A watch gets one window for each round trip to its evaluator, and [most had 64 KiB](bugs/bug-1091-the-ninth-stream-had-a-small-window.md): 4 MB a second at 15 ms. A window of 1 MiB for all would let a tenant's 10,000 unread streams hold 10 GiB.

## The options
Only the last was built.

| option | |
|---|---|
| eight large windows that pass from idle streams to busy ones | What a stalled client has been sent cannot be taken back without ending its stream. So eight of those keep all. |
| a loan that ends with its event | It needs no recall, but does nothing for a backlog of events under 64 KiB, and each large one starts slowly. |
| to recall by subscribing anew | It needs no new message, but costs as much as the watch has queries, and may turn a trimmed diff into a merged one. |
| slow start for all, with no large windows at first | One mechanism fewer, but four more round trips for the storm of every tenant with a few streams. An idle window holds nothing, so the first eight stay. |
| **slow start, from an allowance in bytes** | A window grows by what its client has taken, while that has emptied at least half of it. |

- **The allowance** is a sixteenth of the tenant's `memory`, taken from the part for small windows, so the bound is what it was. No tenant's loans depend on another's.
- **A client that never reads still takes a few hundred kilobytes,** into its sockets. A thousand of those would use the allowance up. So a watch may borrow only while the allowance is used to a smaller part than it has taken of 1 MiB.
  Clients that read over 1 MiB at full speed and then stall can use it up: 68 of them, with the default quota. The tenant's other streams then have the windows that they had before.
- **A recall is not confirmed.** The loan counts for another half second, and after that for as long as the gateway holds pieces beyond the watch's own window. An evaluator that sends more and hears of the recall later than that overdraws the allowance by that loan, once.
- It is in the role and not in the HTTP threads. There a piece that waits in the fair queue counts as unread, and every simulated client borrows.

## What it gains
Three hosts on four cores, whose packets one Python process delays; builds with debug assertions; three diffs each. The machine was busy, and more so for the earlier build.

| round trip | the tenant's streams | s before | s after | gateway's peak, MiB |
|---|---|---|---|---|
| 15 ms | one, with a diff of 24 MB | 0.72; 0.59; 0.61 | 0.58; 0.48; 0.51 | 60 → 61 |
| 15 ms | the same, after eight idle ones | 6.61; 6.61; 6.66 | 0.63; 0.56; 0.57 | 61 → 61 |
| 3 ms | the same | 2.07; 1.99; 1.95 | 0.19; 0.17; 0.21 | 60 → 60 |
| 15 ms | the same, after 200 that have that diff too and are never read | 6.77; 6.26; 6.13 | 0.90; 0.55; 0.57 | 100 → 120 |
| 15 ms | eight idle, and 1,000 with 480 kB each | 3.17; 2.75; 2.90 | 2.83; 2.72; 2.79 | 125 → 104 |

The first row's code is the same in both, so it shows the noise. In the last, the small windows together already fill the link. One stream each of thousands of tenants has a large window from the start, as before.
