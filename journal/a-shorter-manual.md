# A manual that says each thing once

## The problem

The manual had grown from 56,100 words in 0.5.0 to 75,400, counted by `wc -w` over the pages at the root and in `docs/`. Each fix had added its sentence, often on three pages.
A trial from a user's side found the operations guide useless at night, and the second half of the limits to be accounting. Earlier attempts to keep the count down had
squeezed the sentences, and left riddles such as "a seat has one process".

## The options

| option | what came of it |
|---|---|
| squeeze further | not tried again: it is what made the pages hard to read |
| delete what is rare | it would have lost thresholds and proofs that nobody could easily derive again |
| **give each page one job, and move mechanism out** | chosen |

A sentence stayed if a reader would act differently for knowing it. The promises had been on two pages, the language on two and the glossary on two, and each is now on one.
The changelog keeps every upgrade step, and leaves the list of old fixes to [the entries on bugs](README.md#bugs).

Not all that left the manual is gone. About 10,000 words moved, unchanged, to [the argument in full](the-argument-in-full.md), [how the limits are counted](how-limits-are-counted.md) and
[the rules of placement and failover](rules-of-placement-and-failover.md). The code's own words moved to [crates/README.md](../crates/README.md).

The runbooks were written from a drill on three hosts on loopback addresses: a dead host, its replacement, a drain, a lost quorum, copied folders, two lost disks, a restore,
a held source, a held diff and a failed program. The test of links had checked only files, and now checks their headings too, and that each alert names its runbook.

A reader who had seen none of it, a model, then followed the README, both examples and several runbooks in a fresh clone. It was stuck three times:
`cutwater` was not on its `PATH`, several clusters ran on its machine, and a tenant's subscription needed `--tenant`. Our own drill had taken all three for granted.
It also took a watch's output for that of `write`, as one block showed both. The pages now say each of these.

## The console at a million queries

One tenant had 990,010 queries of about 105 bytes, and another 9,990. These are single runs in Chromium, on a busy machine.

| | before | after |
|---|---|---|
| the network page | 0.3 s | 0.3 s |
| the list of 9,990 queries | 0.3 s | 0.3 s |
| the list of 990,010 | 2.5 s | 2.9 s |
| open one beyond the first 200 | impossible | 0.3 s |
| register one more | 2.6 s | 0.3 s |

We had expected the listing to need pages and a search at the gateway. It did not: the browser filters a million names at once. So the console gained a search field, and fetches the list only once.
That list is still some 130 MB, so it no longer has a timeout, and the editor works while it comes.

## Moved from the architecture: where the product departs from the first design

| it said | it is | why |
|---|---|---|
| programs run on differential dataflow | on delta rules | [faster, in storms too](programs-on-delta-rules.md), and [on workers](workers-in-parts.md) |
| ten cuts a second at full load | one in 18 ms, for the reference network on one host | [wake-ups were the cost](wake-ups.md), then [messages](mailboxes.md); and [the pace](pace-of-cuts.md) |
| the evaluator has its own thread, on tokio | one plain event loop | [nothing needs the second](roles-as-state-machines.md) |
| a cut's rows are sorted; the other copy is always heard | unsorted; asked only on suspicion | [changing copies](changing-copies.md) |
| gateways follow the built-in source | they look queries up at its leader | [gateways keep nothing](gateways-keep-nothing.md) |
