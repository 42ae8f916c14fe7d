# A tenant's requests are paced, and not counted

## The problem
A gateway's threads serve connections in turn. One tenant listed its 50 queries again and again over 9,000 connections, while a
source wrote through the same gateway, one small transaction at a time.

| single runs of 8 s, on a machine with a load of 53 | the flood's answers | the source's writes | their p50 | their p99 |
|---|---|---|---|---|
| before | 231,000 | 161 | 15 ms | 300 ms |
| paced | 33,000 | 586 | 6 ms | 28 ms |

## The options
1. **Count the requests in flight, and refuse beyond a limit.** A tenant may open 10,000 streams at once, so the limit would be
   above this flood. And a refusal takes a turn too, so a client that asks again at once costs nearly as much as before.
2. **Let a few in at a time, and queue the rest.** A request may wait 30 s for `at_least` or two minutes for its body, so a tenant
   could lock itself out, unless places lapsed.
3. **Give each request the tenant's next free moment.** Taken. It is one number for each tenant, and a sleeping request costs
   nothing. The first thousand go in at once, 10,000 streams take 2.3 s, and whatever would wait over 5 s is refused, a second late.

Only the third was built. A source's token is the operator's to give, and its log bounds what it has in flight, so a write pays
one comparison and no more.

## Requests are not all alike
Counting each request as one was a wrong guess, found by reading. A watch or an acknowledgement may name 10,000 queries, a query may
have 64 KiB, and a listing has many pages. All of that is work for the registry, and acknowledgements and queries are written to
its disks even when they change nothing.

A tenant with 10,000 queries sent each kind over 800 connections, and the last over 2,000. Another client meanwhile wrote one
transaction at a time, and read an answer that had to include it. These are single runs of 8 s on eight cores of a machine with a
load of 10 to 58. With no flood, the client made about 1,130 rounds and the nodes' folders had 24 MB.

| the flood | rounds before | the slowest | also | rounds after | the slowest |
|---|---|---|---|---|---|
| listings | 28 | 0.6 s | 435 MB at a log server | 805 | 0.03 s |
| acknowledgements of all its queries | 12 | 3.9 s | | 855 | 0.1 s |
| acknowledgements of 2,000 long names that it lacks | 35 | 0.6 s | 14 times `503`; **3.2 GB on the disks**, now 72 MB | 1,076 | 0.2 s |
| the same query of 64 KiB, again and again | 237 | 0.2 s | **3.3 GB on the disks**, now 72 MB | 1,025 | 0.06 s |
| watches of all its queries that are refused | 9 | 5.0 s | a `503` | 775 | 0.1 s |
| answers with 8,000 positions in `at_least` | 20 | 1.1 s | | 777 | 0.3 s |
| watches of all its queries that stay open | 24 | 5.6 s | two `503`; 2.1 GB at the gateway, now 162 MB | 939 | 0.6 s |

- **A request takes one more turn for each 512 bytes** of its target or its body. A limit for each kind of list would have left out
  the next kind. With 256 bytes, 10,000 streams that each name 60 positions would no longer fit the 5 s.
- **A listing cannot be priced beforehand.** Charged afterwards, a crowd of them would all be fetched before the first was paid for.
  So a tenant has four pages in flight. That is the second option above, which does no harm here, as a page waits for the registry alone.
- **Streams are counted by their queries too,** as pacing only slows how fast they pile up: 200,000 for a tenant at one gateway.
