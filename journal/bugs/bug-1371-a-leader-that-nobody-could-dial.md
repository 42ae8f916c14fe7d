# Bug 1371: a leader that nobody could dial went on leading

**Found by.** [A test of the fixes of 0.8](../breaking-the-fixes-of-0.8.md), by a packet filter that dropped more than was meant.

**How it showed.** All packets to one log server's port were dropped. The sources that it led took no write, though two sound replicas were there.

**Cause.** Of two log servers the first dials, so that one kept both its links, and with them its lease.

**Fix.** A gateway sends each log server that it has dialed a beat every second. A server gossips how many gateways it has heard within 3 s. One that hears fewer than a mate asks to lead no log, and after 2 s transfers those that it leads (`log/src/server/reach.rs`).
That is Raft's own transfer, so no rule changes on which a write rests, and no model does.

| what else was considered | why not |
|---|---|
| to count the open links | A listener takes a minute or more to notice a dead one, and longer with bytes in flight. |
| to give way only with no gateway at all | The gateway of its own host reaches it past any filter. |
| to have the mates avoid it, as a slow leader | That takes both, so it fails with one dead. |
| a gateway's complaint, while it knows no leader | It ends once another leads, and the preferred replica then takes the lead back. |

**Cost.** One small message a second from each gateway to each log server that it uses. If each replica is missed by as many gateways, the lead stays, and the clients of those go to another gateway.

**Test.** `tests/system/hosts/test_a_leader_that_nobody_can_dial_gives_way.py`, and `sim/src/giving_way.rs`.
