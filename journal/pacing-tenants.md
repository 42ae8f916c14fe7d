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
