# Too many connections

> **Partly replaced.** Connections are no longer ranked and evicted: see [one rule for limits](one-rule-for-limits.md).

**The problem.** At scale 6 both gateways ran out of open files, and writers' new connections got no answer. Anybody could have done the
same without a token, by connecting and waiting. That breaks promises 6 and 7. `crates/cutwater/tests/cluster/floods.rs` runs a cluster
with 512 files a process and opens 1,024 connections, and all four of its tests failed: three got no answer within 30 s.

The fourth was a surprise. The port between nodes was thought safe, as it keeps at most 4,096 strangers. But that number ignored the limit
on files, and below it a flood **ended a log server**, which could not open a file. Strangers now get at most a quarter of the limit.

**The options** were weighed by reasoning; only the last was built.

| option | against it |
|---|---|
| stop accepting, or answer `503` and close, when full | whoever came first keeps everybody else out |
| shorter timeouts | a request renews them, and honest load fills a gateway too |
| a limit for each address | behind a load balancer all have one |
| a shared table in order of use | a lock between threads on every request |
| accept always, and dismiss the least deserving | a look at all connections when full |

**The design.** A request writes only to its own connection's `Guest`: one reading of the clock and one store. The doorkeeper, on a thread
of its own, reads them all when the gateway is full, and dismisses one in 128 at a time to pay for the look. It resets them, because an
answer to HTTP/1.0 ends where the connection does, and an orderly close could pass for its end.

- *Strangers first* is not enough. In a fast flood all are within their grace, and the next in line would be the writers. So strangers
  beyond a sixteenth displace only one another.
- *A grace for every stranger* was the first design, and a check from outside broke it. A sixteenth of the places for half a second each is a limit
  on the rate of admission, once a tenant holds the rest. With 1,024 files and 600 silent connections a second, nine of twelve writes got no answer
  in 30 s; with 20,000 files and 6,000 a second they took up to 21 s. Any fixed grace has such a rate. So a stranger in a crowd gets only a
  hearing, in which its thread reads what it has sent, and an honest request that waited in the backlog is there to be read. In the same two
  trials, and at 6,000 a second on 1,024 files, all twelve writes then took under 50 ms. Against a flood as fast as two processes could make it, they took up to 1.3 s.
- *A crowd that displaces nobody* was broken by the next check. With TLS the request comes a round trip later, and a tenant that held the rest left the crowd
  so few places that a far client was reset before then: twelve of twelve writes at 150 ms, with 1,024 files and 600 silent connections a second. Now a crowd
  takes places from any subject that has more than it, and all twelve got through; so they did at 300 ms, 20,000 files and 6,000 a second. But any room is finite. A flood
  that fills what is left for newcomers within a round trip still resets all twelve: 6,000 a second on 1,024 files at 300 ms. One tenant's connections
  halve that room, with its streams it leaves a sixth, and many tenants can leave a sixteenth. The [last section](#telling-a-flood-from-a-client) goes on from there.
- *Whoever has most* would pick a source with eight busy lanes before thousands of tenants with one idle connection each. So up to one in
  256 counts as a few, and among those the longest idle goes. A source with more lanes than that still loses its quietest first.
- A stream is safe only while the role counts it. If that lasted until its body was dropped, a tenant could stop reading, delete
  the query, and repeat, until it had every connection.

**Streams** are counted by the role, which already counts each tenant's. A tenant may have eight for each that is still free: one rule,
with no table of shares, under which the largest are refused first and the last free one goes to a tenant with fewer than eight.

**The shares.** For each unit of scale the audit has about 5,060 steady streams, a tenth more with habits, and 1,500 lanes (counted at scale 1).
At scale 4 that makes about 11,100 streams and 3,000 writers for each of two gateways. The first guess left a sixth of 19,900 connections to requests other than
streams, which the 4,500 writers of scale 6 would have overrun. A quarter leaves them 4,970, and 14,900 to streams, of which one tenant can have 13,200.
The price: at scale 3 the 16,700 streams no longer all fit one gateway while the other is down, under a limit of 20,000.

**Measured,** once each, on a busy machine with a limit of 20,000.

- *A flood.* Two processes opened 106,000 silent connections to one gateway in 12 s, holding up to 30,000, and a third 210,000 to a log server.
  Thirty writes meanwhile, each on a new connection, all got `200`: half within 4 ms, and the slowest in 161 ms. No node ended, and the log has one warning.
- *Scale 6,* under the audit without its oracle. Each gateway took 14,902 streams and answered the rest with `503`. `/readyz`, asked of one every 10 s, took at
  most 9 ms. The audit waits for all its streams before it sends traffic, so it gave up there: writers beside that many streams were not tried.

## Telling a flood from a client

More room only moves the rate at which a far client is reset. The fault was in the order: a crowd lost its *oldest*, and a far client is always that.

| option, by reasoning | against it |
|---|---|
| dismiss at random | no cliff, but the chance of staying still falls exponentially with the rate |
| a grace of a few of the connection's own round trips | the flood chooses its round trip |
| leave silent connections with the kernel (`TCP_DEFER_ACCEPT`) | one byte defeats it |
| remember the addresses that good tokens came from | a table to bound, and no help to a new client |
| the address that has most goes first | a /24 has more addresses than a small gateway has room |
| **the widest network that has most, then the narrower, down to one address** | five sorts for each batch |

The last was built. Within one address, those who have sent a TLS hello are set against those who have not. Simply preferring the hello would
have let a flood of hellos reset every client whose own is 2 ms late. Two more rules had to change, or the slow client would still have gone first:
only the front half of a crowd can be chosen, as it might otherwise be the only one that has been heard; and being overdue no longer
puts a stranger before a subject that has more than a few, unless there is a crowd.

Twelve writes with TLS, once each, on a busy machine. The round trip is a wait after the handshake. The limit is 1,024 files.

| the flood, each second | from | beside it | round trip | 20d1c3b | now |
|---|---|---|---|---|---|
| 6,000 silent | 400 addresses | nobody | 300 ms | all reset | all answered |
| 600 silent | 400 addresses | 32 tenants fill the gateway | 150 ms | all reset | all answered |
| 600 hellos | 400 addresses | a tenant's connections | 700 ms | all reset | all answered |
| 2,000 hellos | 400 addresses | a tenant's connections and streams | 300 ms | all reset | all answered |
| 2,000 silent | the writer's address | the same | 300 ms | all reset | all answered |
| 2,000 hellos | the writer's address | the same | 300 ms | all reset | **all reset** |

In the last row nothing tells the two apart until the token comes. The price of the rule: against a flood from all over, many honest newcomers
from one network share that network's part of the room, where before each had the same chance as any stranger.
