# The dearest inputs of each route

These are the dearest that an independent test found in 45 minutes, on the build d3c8a43f, before the fixes of bugs 1330 to 1337. They are no proof of a bound.

## Method

A real cluster on one host, in a network namespace of its own: three log servers, two gateways, one shard and the operator's with two copies each, and an examiner. It had four cores, often shared with a second such cluster, so times are rough.
Each process ran under `ulimit -d` of 2 GiB, unless a section says otherwise. That limit counts reserved memory too, so a process can abort at a resident size of 750 MiB. Most requests had 60 s.

CPU time is the change of `utime + stime` in `/proc/PID/stat`. The peak is `VmHWM`, reset through `clear_refs` before each input, and the growth is its rise. Each is that of the worst process of a role. Roles below about 0.2 s and 15 MiB are left out.
For a process that aborted, the figure is the last sample, at 50 ms. Inputs of one table share a cluster, so a peak may include what the one before left. Each row is a single run, but for the finds.

A bystander wrote to another source and read another tenant's `answer` ten times a second. The last column has its longest write and its longest read.
A tenant's or the operator's large body first waits for the quota `requests`, at 2 MB a second, which explains outcomes of 4 to 9 s.

## The finds

| find | input | outcome |
|---|---|---|
| 1330 | a tenant's text of 1 MB, which a program joins with 3,000 rows | both evaluators abort again and again |
| 1331 | a malformed write of 64 MiB: a `where` of 13 million members, or a string of DEL for a number | the gateway aborts |
| 1332 | a write of 63 MB whose canonical JSON has 277 MB | `503` each time on an idle cluster |
| 1333 | four batches of 48 MiB with `meta` | 1.5 to 1.9 GiB at the gateway; one abort |
| 1334 | a dozen `apply`s of 620 kB of rules, under 400 MiB | all servers abort, then `up`, which cannot start again |
| 1335 | a tenant's 99,000 made-up peers in a view's `tenant_column` | 0.5 to 1 GiB at each evaluator; aborts under 1 GiB |
| 1336 | a network of 9 kB with many alternatives, of 12 MB with errors, or of 15 MB of TOML | the gateway aborts |
| 1337 | 30 backups side by side after a write of 28 MB or more | the source's leader aborts |

## Writes: `POST /transactions`, `/batches`, `GET /transactions`

These make the entries of a source's log: transactions, batches, clears, notes and producers. Without "tenant" they have the source's token.

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| 64 MiB+1 of spaces | 413 body_too_large in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| 64 MiB of [ | 400 bad_body in 0.2 s | gateway 0.2 s 94 MiB (+63) | 0.0 / 0.0 |
| where with 13M members | no response in 2.6 s; **1 abort(s), first gateway-1** | gateway 2.3 s 733 MiB (+700) | 0.0 / 0.0 |
| tenant: where with 1.6M members | 400 bad_body in 4.2 s | gateway 0.4 s 158 MiB (+127) | 0.0 / 0.0 |
| meta of 64 MiB [0,..] | 400 bad_body in 1.1 s | gateway 0.9 s 159 MiB (+127) | 0.0 / 0.0 |
| meta of 64 MiB [{},..] | 400 bad_body in 0.8 s | gateway 0.8 s 160 MiB (+128) | 0.0 / 0.0 |
| relation name 64MiB | 400 bad_body in 0.5 s | gateway 0.4 s 224 MiB (+192) | 0.0 / 0.0 |
| seq is string 64MiB DEL | no response in 4.3 s; **1 abort(s), first gateway-0** | gateway 4.0 s 892 MiB (+860) | 0.0 / 0.0 |
| pipeline with junk | 400 bad_body in 0.1 s | gateway 0.1 s 95 MiB (+64) | 0.0 / 0.0 |
| extra column nested 64MiB | 400 bad_body in 0.4 s | gateway 0.3 s 159 MiB (+128) | 0.0 / 0.0 |
| json nested 64MiB | 400 bad_body in 0.3 s | gateway 0.2 s 129 MiB (+97) | 0.0 / 0.0 |
| dup key 30MiB | 400 bad_body in 0.1 s | gateway 0.0 s 128 MiB (+96) | 0.0 / 0.0 |
| delete row of 64MiB | 200 in 1.5 s | gateway 0.6 s 289 MiB (+256); log 0.6 s 206 MiB (+172) | 0.1 / 0.1 |
| 22M nullary rows | 200 in 2.6 s | gateway 0.7 s 161 MiB (+129); log 1.6 s 92 MiB (+55) | 0.0 / 0.1 |
| 16M equal rows | 200 in 3.5 s | gateway 1.4 s 243 MiB (+210); log 1.6 s 147 MiB (+107) | 0.2 / 0.0 |
| 22M empty txns | 400 bad_body in 1.3 s | gateway 1.3 s 228 MiB (+195) | 0.0 / 0.0 |
| 4M empty txns | 200 in 0.7 s | gateway 0.3 s 120 MiB (+87); log 0.4 s 105 MiB (+66) | 0.0 / 0.0 |
| 4M txns with meta {} | 200 in 4.6 s | gateway 3.0 s 603 MiB (+570); log 1.1 s 149 MiB (+110) | 0.0 / 0.7 |
| log: 1 of that, cuts | 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| log: 100k of that, cuts | 200 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| 2.7M txns one row | 200 in 2.0 s | gateway 1.1 s 192 MiB (+159); log 0.7 s 112 MiB (+70) | 0.0 / 0.1 |
| 65536 whole clears + inserts | 200 in 1.1 s | log 0.8 s 51 MiB (+12) | 0.0 / 0.0 |
| json 1e20 x 13M | 503 unavailable in 3.7 s | gateway 3.5 s 670 MiB (+634) | 0.0 / 0.0 |
| backup | 200 in 0.3 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| json expands to 250MB | 200 in 11.5 s | gateway 3.4 s 801 MiB (+771); log 4.5 s 776 MiB (+742) | 1.3 / 0.7 |
| 2 batches of 48MB with meta | 200, 200 in 5.6 s | gateway 5.1 s 1073 MiB (+1040); log 1.6 s 217 MiB (+176) | 0.6 / 0.2 |
| 4 batches of 48MB with meta | no response, no response, no response, no response in 3.3 s; **1 abort(s), first gateway-0** | gateway 8.4 s 1861 MiB (+1823) | 0.4 / 0.0 |
| 5.6M meta | 400 bad_body in 2.6 s | gateway 2.3 s 645 MiB (+613) | 0.0 / 0.0 |
| 4M alone | 413 body_too_large in 1.3 s | gateway 1.3 s 608 MiB (+60) | 0.0 / 0.0 |
| 5M keyed rows | 200 in 8.7 s | gateway 3.5 s 448 MiB (+410); log 6.6 s 421 MiB (+383); query 0.7 s 196 MiB (+168) | 0.0 / 0.1 |
| clear 5M | 200 in 2.8 s | log 3.6 s 268 MiB (+149); query 4.5 s 912 MiB (+739) | 0.0 / 0.5 |
| 32768 alone | 200 in 0.2 s | gateway 0.3 s 39 MiB (+4); log 1.2 s 123 MiB (+7); query 4.0 s 916 MiB (+323) | 0.1 / 0.0 |

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| 5000 producers with 4KiB checkpoints | in 3.0 s | gateway 0.6 s 33 MiB (+1); log 0.7 s 117 MiB (+85) | 0.0 / 0.0 |
| 50000 producers with 4KiB checkpoints | in 31.5 s | gateway 6.1 s 33 MiB (+1); log 8.3 s 706 MiB (+639) | 0.1 / 0.1 |
| backup | 200 in 3.1 s | gateway 0.5 s 34 MiB (+1); log 1.2 s 951 MiB (+674) | 0.1 / 0.0 |
| 65000 txns clear by 4 cols + insert | 200 in 0.8 s | gateway 0.2 s 84 MiB (+51); log 0.6 s 375 MiB (+98) | 0.0 / 0.0 |
| read 1 of those | 200 in 0.1 s | log 0.3 s 368 MiB (+17) | 0.0 / 0.1 |
| read 1000 of those | 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| read 65000 of those | 200 in 1.2 s | log 1.1 s 292 MiB (+13) | 0.0 / 0.1 |

The backup in that table is of the 55,000 producers, whose state is 235 MB.

## Registering and first reading a query: `PUT /v1/queries/NAME`, `POST …/read`

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| query: 4000 facts (30918 B) | 201, 200 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: coalesce 60 args (11608 B) | 201, 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: coalesce nested (8548 B) | 201, 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: coalesce nested aggr (367 B) | 201, 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: coalesce gen (1592 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: nested aggr 30 (1273 B) | 201, 200 in 0.2 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: 100 atoms (25378 B) | 201, 200 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: recursive 60 atoms (15414 B) | 400 bad_query in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: recursive 127 atoms (16179 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: recursive 127 distinct (27070 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: 256 alts x16 (1460 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: overflow tests (8614 B) | 400 bad_query in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: overflow 4 x many (64980 B) | 400 bad_query in 0.2 s | gateway 0.2 s 67 MiB (+23) | 0.0 / 0.0 |
| query: now x100 (6683 B) | 201, 200 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: now x many rules (64990 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: ranges (64998 B) | 201, 200 in 0.9 s | gateway 0.2 s 62 MiB (+18); query 0.6 s 118 MiB (+70) | 0.0 / 0.0 |
| query: neg ranges (5878 B) | 201, 200 in 7.5 s | gateway 0.6 s 87 MiB (+26); query 6.6 s 352 MiB (+260) | 0.0 / 0.0 |
| query: cidr (64975 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: match 2000 (64984 B) | 201, 200 in 0.2 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: match bad (64966 B) | 201, 200 in 0.1 s | query 0.2 s 284 MiB (+13) | 0.0 / 0.0 |
| query: match 120/rule (64930 B) | 201, 200 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: const cat (64840 B) | 201, 200 in 0.6 s | query 0.5 s 63 MiB (+10) | 0.0 / 0.0 |
| query: long const alts (60134 B) | 201, 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: long const alts heads (60239 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: long const 4000 heads (62927 B) | 201, 200 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: long comment overflow (58914 B) | 201, 200 in 0.4 s | query 0.2 s 66 MiB (+4) | 0.0 / 0.0 |
| query: long const coalesce (55338 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: wide decls (56990 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: eqrel (25629 B) | 201, 200 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: types chain (64986 B) | 201, 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: unknown names (64948 B) | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: strata 2000 (49405 B) | 201, 200 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: param chain (47726 B) | 201, 429 too_much_work in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| query: param perms (2197 B) | 201, 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |

Then 3,499 texts nested two of 16 kinds of expression up to 30 deep, in five contexts, under `memory = "64MiB"` and 1 GiB for each process. None killed a node, and the slowest took about 1 s.

## Questions, reads and parameters

The tenant has `memory = "64MiB"`, 5,000 rows and one symbol of 1 MB. From "show" on, the token is the operator's.

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| ask 5000 x 1MB | 429 too_much_work in 0.2 s | examiner 0.1 s 96 MiB (+75) | 0.0 / 0.0 |
| answer 5000 x 1MB | 409 query_failed in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| why of failed | 409 query_failed in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| read param 5000 x 1MB | 429 too_much_work in 0.0 s | query 0.0 s 95 MiB (+64) | 0.0 / 0.0 |
| read param 5000 x 1MB limit 1 | 429 too_much_work in 0.0 s | query 0.0 s 96 MiB (+64) | 0.0 / 0.0 |
| answer count of them | 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| why count | 429 too_much_work in 0.0 s | examiner 0.0 s 97 MiB (+70) | 0.0 / 0.0 |
| why absent count | 429 too_much_work in 0.1 s | examiner 0.0 s 97 MiB (+68) | 0.0 / 0.0 |
| why chain 5000 x 1MB | 429 too_much_work in 0.1 s | examiner 0.0 s 96 MiB (+66) | 0.0 / 0.0 |
| why absent chain | 429 too_much_work in 0.1 s | examiner 0.0 s 97 MiB (+66) | 0.0 / 0.0 |
| why absent 5000 branches x 1MB | 200 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| why chain 300k | 200 in 42.8 s | examiner 27.7 s 45 MiB (+13) | 0.1 / 0.3 |
| why absent unbounded | 200 in 0.3 s | examiner 0.1 s 63 MiB (+34) | 0.1 / 0.0 |
| why absent cube | 200 in 2.0 s | examiner 0.8 s 44 MiB (+0); query 0.8 s 23 MiB (+0) | 0.0 / 0.0 |
| why 90k nodes of 60kB rule | 200 in 33.9 s | examiner 17.6 s 67 MiB (+36) | 0.0 / 0.0 |
| read order x60000 | 400 bad_body in 0.1 s | query 0.1 s 60 MiB (+19) | 0.0 / 0.0 |
| read page of 8MB | 400 bad_cursor in 3.6 s | gateway 0.1 s 55 MiB (+15) | 0.0 / 0.0 |
| read limit 2^64-1 | 200 in 0.6 s | query 0.2 s 83 MiB (+32) | 0.0 / 0.0 |
| read 25k args | 400 bad_argument in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| watch 12k unknown | 404 unknown_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| at_least x15000 | 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| history x10000 | 410 position_gone in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| acks 60k names | 204 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| subscription 60k names | 201 in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| rows by 64KB where | 400 bad_request in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| unknown relation 64KB | 404 unknown_relation in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| producer 64KB | 404 unknown_producer in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| URL 70KB | 414 bad_request in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| tenant seq string | 400 bad_body in 4.3 s | gateway 0.5 s 143 MiB (+106) | 0.0 / 0.0 |
| show unknown 32KB | 404 unknown_relation in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| cuts max | 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| log max | 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| rollout max | 404 unknown_revision in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| suppose 16MB equal rows | 200 in 9.3 s | examiner 0.8 s 171 MiB (+142); gateway 0.5 s 71 MiB (+32) | 0.0 / 0.0 |
| suppose 1.5M rows | 429 too_much_work in 8.7 s | examiner 1.1 s 158 MiB (+129); gateway 0.3 s 74 MiB (+36) | 0.0 / 0.0 |
| suppose 1.5M names | 404 unknown_source in 8.5 s | gateway 0.9 s 188 MiB (+150) | 0.0 / 0.0 |
| scale log_servers 3e9 | 400 bad_body in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| scale gateways 3e9 | 400 bad_body in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| shards 3e9 | 400 bad_body in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |

## The registry's entries: queries, replacements, subscriptions and acknowledgements

"neg KxN" is N rules with K negated ranges each. The tenant `small` has 16 MiB of `memory` and 1,000,000 of `work`.

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| small neg 5x10 | 201, 409 query_failed in 0.2 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| small neg 10x10 | 201, 409 query_failed in 0.7 s | query 0.3 s 50 MiB (+13) | 0.0 / 0.0 |
| small neg 20x10 | 201, 409 query_failed in 1.6 s | gateway 0.5 s 86 MiB (+49); query 1.1 s 90 MiB (+40) | 0.0 / 0.0 |
| small neg 30x10 | 400 bad_query in 0.0 s | query 0.2 s 93 MiB (+3) | 0.0 / 0.0 |
| small neg 40x4 | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| small neg 60x2 | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| small neg 20x20 | 400 bad_query in 0.2 s | gateway 0.2 s 43 MiB (+5) | 0.0 / 0.0 |
| a neg 30x5 | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| a neg 40x2 | 400 bad_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| replace a subscribed query x1000 | {'200': 1000} in 7.0 s | gateway 0.7 s 40 MiB (+0); log 1.2 s 35 MiB (+2); query 0.5 s 37 MiB (+7) | 0.0 / 0.0 |
| replace a subscribed query x10000 | {'200': 10000} in 73.9 s | gateway 6.2 s 0 MiB (+0); log 12.5 s 43 MiB (+8); query 5.5 s 88 MiB (+51) | 0.1 / 0.1 |
| then answer | 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| then register | 201 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| 10,000 queries | {'201': 10000} in 13.4 s | gateway 2.5 s 38 MiB (+2); log 2.4 s 50 MiB (+7); query 1.8 s 132 MiB (+52) | 0.0 / 0.1 |
| 30 subscriptions of 10,000 | {'201': 20, "429 too_many_queries": 10} in 0.8 s | log 0.3 s 88 MiB (+38) | 0.0 / 0.1 |
| 200 changes of a subscription of 10,000 | {'200': 100, "429 too_many_queries": 100} in 3.6 s | gateway 0.3 s 40 MiB (+0); log 1.1 s 90 MiB (+2) | 0.0 / 0.0 |
| 200 acks of 10,000 | {'204': 200} in 11.6 s | gateway 1.1 s 52 MiB (+12); log 4.7 s 123 MiB (+35); query 0.8 s 123 MiB (+2) | 0.1 / 0.1 |
| 3000 deletes of queries in 20 subscriptions | {'204': 3000} in 3.7 s | gateway 0.5 s 39 MiB (+1); log 0.7 s 115 MiB (+0) | 0.1 / 0.0 |
| metrics | {'200': 5} in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| status | {'200': 5} in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| tenants/queries | {'200': 5} in 0.1 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| tenants/subs | {'200': 5} in 0.0 s | log 0.3 s 115 MiB (+6) | 0.0 / 0.0 |

## Pins beyond `saved_answers`

The quota is 1 MiB and the retention 5 s. Only the tenant itself waited, and the floor rose.

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| 20 pins of 1M rows beyond saved_answers | own worst 10.3 s; floor 146/70 in 15.8 s | query 8.2 s 162 MiB (+106) | 0.0 / 0.0 |
| 200 pins of 1M rows beyond saved_answers | own worst 3.9 s; floor 1073/994 in 11.9 s | query 8.6 s 322 MiB (+194) | 0.0 / 0.0 |

## Many streams and slow readers

One tenant with `memory = "64MiB"`, at one gateway, under 1.5 GiB. The last two rows are a source's writes.

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| 9000 idle gzip watches | {'200': 9000} in 4.9 s | gateway 3.7 s 253 MiB (+221) | 0.1 / 0.1 |
| 3000 unread gzip snapshots of 1.5MB | {'200': 3000} in 4.4 s | gateway 2.3 s 346 MiB (+101); query 0.3 s 43 MiB (+5) | 0.0 / 1.1 |
| 3000 unread answers | {'200': 3000} in 4.3 s | gateway 1.1 s 340 MiB (+294) | 0.0 / 0.9 |
| 3000 unread reads | {'200': 96, 'pending': 2904} in 4.3 s | gateway 0.5 s 346 MiB (+6); query 3.6 s 88 MiB (+51) | 0.0 / 0.0 |
| 3000 unread source rows | {'200': 563, 'pending': 463, '429': 1974} in 4.3 s | gateway 0.8 s 213 MiB (+47); log 3.6 s 259 MiB (+220) | 0.0 / 0.0 |
| 3000 asks | {'200': 1, 'pending': 64, '429': 2935} in 4.3 s | gateway 0.5 s 96 MiB (+50) | 0.0 / 0.0 |
| 3000 waits with 64KB at_least | {'pending': 186, '429': 2814} in 4.4 s | gateway 1.1 s 127 MiB (+34) | 0.3 / 0.1 |
| 3000 waiting reads with 30k order | {'pending': 3000} in 4.4 s | gateway 0.5 s 276 MiB (+150) | 0.2 / 0.0 |
| 100k tenants in one write | in 0.3 s | log 0.1 s 52 MiB (+15); query 1.7 s 547 MiB (+508) | 0.0 / 1.8 |
| 1M tenants in one write | in 3.6 s; **28 abort(s), first query-0-0** | gateway 1.5 s 177 MiB (+48); log 2.7 s 325 MiB (+94); query 5.7 s 1183 MiB (+649) | 0.8 / 60.1 |

## Merged diffs, deadlines at three workers of 64 MiB, and slow links

The first three rows ran under 4 GB. A slow link is `tc tbf` on the namespace's loopback.

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| 1000 unread resumptions with merged diffs | {'200': 670, 'pending': 330} in 12.1 s | gateway 0.5 s 121 MiB (+87); query 14.0 s 322 MiB (+79) | 0.0 / 0.0 |
| 4 batches of {} | 200, 200, 200, 200 in 2.9 s | gateway 2.0 s 502 MiB (+381); log 1.4 s 192 MiB (+158); query 2.1 s 166 MiB (+45) | 0.1 / 0.8 |
| 4 batches of {"meta":{}} | 200, 200, 200, 200 in 7.5 s | gateway 10.9 s 1537 MiB (+1486); log 3.5 s 258 MiB (+218); query 0.4 s 107 MiB (+11) | 0.5 / 0.3 |
| deadlines 50000 | None in 3.3 s | log 0.2 s 48 MiB (+16) | 0.0 / 0.0 |
| deadlines 200000 | None in 3.8 s | log 0.4 s 64 MiB (+26); program 0.1 s 44 MiB (+22) | 0.0 / 0.2 |
| deadlines 500000 | None in 5.0 s | gateway 0.2 s 57 MiB (+23); log 0.7 s 84 MiB (+40); program 0.4 s 76 MiB (+38) | 0.4 / 0.1 |
| deadlines 1000000 | None in 6.0 s | gateway 0.2 s 73 MiB (+39); log 1.0 s 107 MiB (+58); program 0.4 s 127 MiB (+58) | 0.1 / 0.1 |
| 40MB write, all links share 80 Mbit/s | 200 in 5.4 s | gateway 0.7 s 189 MiB (+156); log 1.2 s 170 MiB (+137); query 0.2 s 159 MiB (+132) | 0.1 / 0.1 |
| retry | 200 in 5.1 s | gateway 0.5 s 187 MiB (+156); log 0.6 s 135 MiB (+94) | 0.2 / 0.1 |
| ulimit -n 1024: 1500 watches at one gateway, and a write | ({'200': 672, 'ConnectionResetError': 580, '503': 226, '': 22}) in 2.3 s | gateway 0.2 s 52 MiB (+20) | 0.2 / 0.2 |
| 10MB write, all links share 8 Mbit/s | 200 in 11.0 s | gateway 0.3 s 72 MiB (+39); log 0.4 s 73 MiB (+41) | 0.6 / 0.5 |

## A tenant's facts through programs and views

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| program joins 1 MB symbol with 100 rows | 200 in 0.3 s | log 0.3 s 41 MiB (+8); program 0.9 s 100 MiB (+83); query 0.7 s 223 MiB (+200) | 0.0 / 0.6 |
| program joins 1 MB symbol with 1000 rows | 200 in 0.3 s | log 0.2 s 41 MiB (+8); program 8.1 s 120 MiB (+103); query 2.6 s 822 MiB (+795) | 0.2 / 6.0 |
| program joins 1 MB symbol with 3000 rows | 200 in 0.3 s; **9 abort(s), first query-0-0** | gateway 0.3 s 36 MiB (+4); log 0.6 s 39 MiB (+7); program 5.9 s 61 MiB (+45); query 0.7 s 908 MiB (+885) | 0.0 / 9.2 |
| trickle 3000 rows by 10 | in 20.8 s | log 0.9 s 38 MiB (+2); program 6.6 s 62 MiB (+46); query 6.4 s 170 MiB (+143) | 0.1 / 0.0 |
| delete text | 200 in 0.0 s; **6 abort(s), first query-0-0** | gateway 0.3 s 33 MiB (+0); log 0.6 s 40 MiB (+3); program 9.2 s 235 MiB (+178); query 0.5 s 756 MiB (+701) | 0.0 / 2.1 |
| 99k rows, one peer | 200 in 0.9 s | log 0.2 s 53 MiB (+21) | 0.1 / 0.0 |
| 99k rows, new peers | 200 in 1.8 s | log 0.6 s 66 MiB (+25); query 1.3 s 542 MiB (+510) | 0.1 / 0.7 |
| 99k rows, new peers | 200 in 2.1 s | log 0.6 s 67 MiB (+24); query 3.7 s 1047 MiB (+519) | 0.1 / 4.1 |
| 99k rows, new peers | 200 in 1.6 s | log 0.7 s 66 MiB (+24); query 2.6 s 1066 MiB (+370) | 0.0 / 2.7 |
| 99k rows, new peers | 200 in 1.9 s | log 0.8 s 72 MiB (+30); query 2.6 s 1057 MiB (+369) | 0.1 / 2.1 |
| 99k rows, new peers | 200 in 2.1 s | log 0.7 s 69 MiB (+25); query 3.3 s 1076 MiB (+380) | 0.1 / 3.0 |
| 99k rows, new peers | 200 in 1.6 s | log 0.7 s 66 MiB (+24); query 3.1 s 1053 MiB (+365) | 0.1 / 3.3 |

## The catalog's entries: `POST /v1/revisions`

Each row of the first table has a fresh cluster. In the second, a program of 10,000 rules is applied again and again under 400 MiB, with changed rules or a changed quota.

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| revision: facts 1MB | 200, in_force in 3.7 s | examiner 0.1 s 61 MiB (+41); gateway 0.6 s 150 MiB (+118); log 0.3 s 77 MiB (+44); query 0.2 s 84 MiB (+57) | 0.1 / 0.1 |
| revision: facts 10MB | 200, in_force in 24.8 s | examiner 1.1 s 443 MiB (+423); gateway 5.2 s 1062 MiB (+1030); log 2.2 s 464 MiB (+431); query 2.5 s 578 MiB (+550) | 0.1 / 0.4 |
| revision: rules 10k | 200, in_force in 0.8 s | gateway 0.1 s 65 MiB (+34) | 0.0 / 0.0 |
| revision: rules 100k | 200, in_force in 6.2 s | examiner 0.2 s 123 MiB (+103); gateway 1.3 s 287 MiB (+255); log 0.5 s 143 MiB (+111); query 0.3 s 130 MiB (+106) | 0.1 / 0.1 |
| revision: alts 2^14 x 50 (6kB) | no response in 5.2 s; **1 abort(s), first gateway-1** | gateway 4.3 s 1931 MiB (+1899) | 0.0 / 0.3 |
| revision: comment 15MB | 200, in_force in 22.1 s | examiner 0.2 s 107 MiB (+87); gateway 0.8 s 119 MiB (+87); log 6.4 s 250 MiB (+217); query 0.3 s 110 MiB (+87) | 1.0 / 0.9 |
| revision: toml 15MB array | no response in 10.2 s; **1 abort(s), first gateway-1** | gateway 2.6 s 933 MiB (+900) | 0.0 / 0.1 |
| revision: toml nested | 400 bad_network in 0.5 s | gateway 0.2 s 86 MiB (+53) | 0.0 / 0.0 |
| revision: quotas 10k | 200, in_force in 0.7 s | gateway 0.1 s 53 MiB (+23) | 0.1 / 0.0 |
| revision: quotas 100k | 200, in_force in 4.4 s | examiner 0.3 s 110 MiB (+90); gateway 1.1 s 258 MiB (+228); log 0.5 s 126 MiB (+94); query 0.3 s 140 MiB (+117) | 0.1 / 0.1 |
| revision: views 1k | 200, in_force in 0.3 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| revision: views 10k | 200, in_force in 0.9 s | examiner 0.0 s 35 MiB (+15); gateway 0.2 s 56 MiB (+24); log 0.2 s 63 MiB (+30); query 0.7 s 107 MiB (+84) | 0.1 / 0.2 |
| revision: relations 10k | 200, in_force in 1.5 s | gateway 0.5 s 46 MiB (+13); log 0.2 s 55 MiB (+22); query 0.1 s 40 MiB (+17) | 0.0 / 0.2 |
| revision: relations 100k | 200, in_force in 76.5 s | examiner 0.4 s 116 MiB (+96); gateway 45.6 s 131 MiB (+99); log 3.1 s 188 MiB (+156); query 0.7 s 138 MiB (+114) | 0.2 / 0.8 |
| revision: errors 1M | no response in 8.7 s; **1 abort(s), first gateway-1** | gateway 2.3 s 1935 MiB (+1904) | 0.3 / 0.0 |
| revision: glob stars | 400 bad_network in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| rules: applies 1-8 | in 13.6 s | examiner 0.9 s 102 MiB (+82); gateway 1.5 s 122 MiB (+91); log 1.6 s 119 MiB (+87); query 1.0 s 140 MiB (+116) | 0.1 / 0.1 |
| rules: applies 9-16 | in 33.3 s | examiner 2.6 s 183 MiB (+124); gateway 3.5 s 207 MiB (+129); log 4.2 s 204 MiB (+129); program 0.2 s 85 MiB (+53); query 2.7 s 251 MiB (+159) | 0.2 / 0.2 |
| rules: applies 17-24 | in 49.2 s; **9 abort(s), first query-0-0** | examiner 4.4 s 265 MiB (+168); gateway 5.3 s 289 MiB (+179); log 5.7 s 276 MiB (+162); program 0.3 s 132 MiB (+101); query 3.6 s 349 MiB (+183) | 1.3 / 0.3 |
| rules: applies 25-32 | in 56.2 s; **20 abort(s), first examiner-0** | examiner 1.4 s 286 MiB (+151); gateway 5.2 s 345 MiB (+208); log 4.2 s 324 MiB (+176); program 0.3 s 181 MiB (+149); query 4.3 s 361 MiB (+222) | 1.3 / 0.7 |
| quotas: applies 1-8 | in 5.9 s | examiner 0.3 s 36 MiB (+16); gateway 0.8 s 77 MiB (+47); log 0.6 s 50 MiB (+18); query 0.3 s 43 MiB (+20) | 0.1 / 0.1 |
| quotas: applies 9-16 | in 7.4 s | gateway 1.0 s 76 MiB (+27); log 0.6 s 49 MiB (+6) | 0.3 / 0.2 |
| quotas: applies 17-24 | in 6.5 s | gateway 0.8 s 77 MiB (+21); log 0.6 s 51 MiB (+6); query 0.4 s 40 MiB (+6) | 0.1 / 0.1 |
| quotas: applies 25-32 | in 4.7 s | examiner 0.3 s 37 MiB (+5); gateway 0.9 s 77 MiB (+21); log 0.6 s 51 MiB (+6); query 0.4 s 41 MiB (+6) | 0.0 / 0.0 |
| quotas: applies 33-40 | in 4.7 s | examiner 0.4 s 38 MiB (+6); gateway 1.1 s 78 MiB (+22); log 0.7 s 51 MiB (+6); query 0.4 s 41 MiB (+6) | 0.0 / 0.1 |
| quotas: applies 41-48 | in 10.6 s | gateway 1.0 s 78 MiB (+21); log 0.8 s 52 MiB (+6); query 0.5 s 42 MiB (+6) | 0.7 / 1.3 |

## The other routes, and faults during a large write

Up to "1e20 8MB" the token is a tenant's, and the first rows are of a subscription. A killed write was retried, and was logged once.

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| acks 250KB cursor | 400 bad_cursor in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| release 250KB cursor | 400 bad_cursor in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| columns 64KB | 400 bad_cursor in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| lease huge | 400 bad_request in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| lease huge h | 400 bad_request in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| end lease max | 409 lease_conflict in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| progress_ms max | 200 in 2.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| 2000 resnapshots | ({204: 2000}) in 2.9 s | gateway 0.6 s 34 MiB (+1); log 1.1 s 34 MiB (+1) | 0.0 / 0.0 |
| version max | 404 unknown_query in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| why 120k cols | 400 bad_row in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| 16384 txns, 256 clears | 200 in 0.7 s | log 0.3 s 54 MiB (+20) | 0.0 / 0.0 |
| beyond facts | 429 too_many_facts in 3.8 s | gateway 0.2 s 57 MiB (+19); log 0.5 s 79 MiB (+36) | 0.0 / 0.0 |
| 8MB delete row | 200 in 3.8 s | gateway 0.1 s 65 MiB (+31) | 0.0 / 0.0 |
| 1e20 8MB | 200 in 4.9 s | gateway 0.6 s 149 MiB (+114); log 0.6 s 163 MiB (+112); query 0.2 s 98 MiB (+70) | 0.0 / 0.2 |
| archive junk | 413 body_too_large in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| archive junk 2 | 400 bad_body in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| host body 5KB | 413 body_too_large in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| profile unknown | 404 unknown_program in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| timeout_ms max | 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| answer after | 200 in 0.0 s | under 0.2 s, 15 MiB | 0.0 / 0.0 |
| preview runaway | 429 too_much_work in 20.5 s | examiner 19.4 s 668 MiB (+648) | 0.0 / 0.0 |
| 57MB write, log-0 killed within | 1 in 2.6 s | gateway 0.7 s 247 MiB (+209); log 1.4 s 227 MiB (+187) | 0.1 / 0.1 |
| 57MB write, log-1 killed within | 2 in 3.1 s | gateway 0.7 s 248 MiB (+208); log 2.2 s 328 MiB (+272) | 0.1 / 0.2 |
| 57MB write, log-2 killed within | 3 in 3.1 s | gateway 0.6 s 247 MiB (+210); log 2.1 s 338 MiB (+264); query 1.7 s 536 MiB (+345) | 0.2 / 0.3 |
| 40 unread backups | ({200: 40}) in 6.5 s; **2 abort(s), first log-0** | log 2.7 s 871 MiB (+789); query 2.2 s 559 MiB (+252) | 1.2 / 0.0 |

| input | outcome | CPU time, peak (growth) | bystander, s |
|---|---|---|---|
| 30 backups kill=1 600000 | in 0.4 s; **1 abort(s), first log-0** | log 3.8 s 1190 MiB (+1115); query 0.7 s 539 MiB (+141) | 0.1 / 0.3 |
| 30 backups kill=1 600000 | in 0.3 s | log 3.1 s 381 MiB (+309); query 1.5 s 538 MiB (+323) | 0.0 / 0.1 |
| 1 backups kill=1 600000 | in 0.1 s | log 1.3 s 363 MiB (+283); query 2.1 s 539 MiB (+299) | 0.0 / 0.0 |

300 revocations, 100 at a time, got `204` or `503` in 5.9 s, for 0.5 s of a log server's CPU.

## Full and hanging disks

A checker compared each event of a watch with a model, under writes of up to 30,000 rows. In 33 faults of 9 s, one or both copies of the program or the evaluator had hanging writes or `ENOSPC`, for all files or only for images and spill files, and about half ended with a kill.
25 came from an `LD_PRELOAD` shim, which a restarted process escapes, and 8 from a full tmpfs. No event was wrong, and the reader had caught up within 3 s of each fault's end. A program on a full disk exits with 74, and is restarted.
The third run ended early, at a race in the test's own remount. It was not confirmed that any spill file was written during a fault.

## Growth that is worse than linear, with no test

- A source with 100,000 relations takes 45 s of a gateway's CPU to apply, and one with 10,000 takes 0.5 s.
- `why` through a recursion with `n + 1` in its head takes 18 to 28 s of an examiner, at 90,000 to 300,000 steps. It seems to scan the relation at each step. No smaller size was measured.
- Six batches of 48 MiB with only empty transactions, which fit `gateway_body_bytes`, abort a gateway under 1.5 GiB.
- A backup takes about three times the producers' state at the leader.

## Not tried

- Several hosts, TLS, identity providers, the audit log, the console's files, and the nodes' own ports.
- Joins and drains of many hosts, and accepted values of `scale` and `shards` near their limits. Only refusals were tried.
- Valid requests to `/v1/archive`; `profile`, `rules` and `/v1/network` of a huge program; `/v1/views` and `/v1/gateways` at size.
- Hundreds of sources or programs, and 16,384 revocations.
- `follows`, `if_positions`, pipelines and `continued` transactions at size; columns with `defaults`; a body that takes two minutes.
- The cut log's entries, but for 32,768 `alone` cuts; saved answers near 4 GiB; the five minutes of `tenant_lag`.
- A cap on open files for anything but a gateway's connections; limits by cgroup; a full disk under a log server.
- Whether the shard of 1330 recovers once the rows are gone, and whether the cluster of 1334 recovers after the retention.
