# Idle logs

**The problem.** A source without writes cost its three servers a tick, heartbeats, a comparison of rows and a step at every cut. All new logs were opened in one turn.
And every event named every source: 79 kB with 3,000 of them.

**Sleep.** A leader that has been idle for 2 s, and whose followers have all its entries, tells them and stops ticking, as a quiesced range of CockroachDB does. To Raft that is
a clock which stands still, so safety does not depend on it. The servers' own gossip stands in for the heartbeats: when a mate falls silent or returns, all groups wake.
Longer heartbeats for idle logs would have been simpler, but make failover slower by as much, and leave the cost of each cut.

**Rest.** A replica with nothing under way is left out of the server's turns. A cut wakes only the logs that have moved in it, and the outlet extends the other streams by itself.
New logs are opened 16 to a turn.

**Moved positions.** A reader may accept events that name only the positions that differ from the event before. The first try was a query parameter. A gateway refuses parameters
that it does not know, so a new client could not watch at an old gateway. It is now a parameter of the `Accept` header, which old gateways ignore and browsers send without a preflight.

## Figures

`bench/fleet/growth sources --sources 800`: three hosts with one set of log servers, one run each, on four cores of a machine whose other load differed. The figures show a direction.

| | before | after |
|---|---|---|
| idle: cores in all; of the log servers; median diff of another source | 0.95; 0.64; 16 ms | 0.65; 0.35; 9 ms |
| 500 writes a second: cores; median diff | 2.02; 37 ms | 1.88; 23 ms |
| longest write while they are applied | 0.65 s | 0.43 s |

3,000 sources were not measured: a log takes 24 open files, and the machine allowed 20,000.

**What remains.** Idle sources are cheaper, and not free. A reader of many sources still gets a frame for each of them at every cut; one frame for a group would end that.

**A removed source's log is not freed.** The manual promises that a source which is added again has its rows, positions and producers back, so something can always need it.
To free it takes a way for the operator to say otherwise. Meanwhile it sleeps.
