# Probes, and a host that hands over

## The problem

A rolling restart that waited for each gateway's `/readyz` stopped writes in four rounds of four. That probe was `200` after 0.4 s, before the host's log replica voted.
Nine hosts of twelve had no port to ask at all.

## Who answers

| option | why not |
|---|---|
| the supervisor asks its own nodes | it cannot say whether the other copies serve, so `/stoppable` would need a second way |
| the supervisor reads `/v1/status` | it needs a gateway, TLS and a token, and a document of all nodes for each probe of each host |
| the leader answers every heartbeat, and the supervisor keeps the last answer | that is up to a second old. A script that stops one host and asks the next gets the yes from before the stop |
| **the supervisor asks the cut log's leader when a request waits** | chosen |

Only the last was built. Probes are numbered, and a request takes only an answer to one that was sent after it came. They are sent at the host's tick, so a port without tokens
costs the leader at most five passes over the layout a second, and nothing while nobody asks. A report counts only while its link is open: by age alone, a stopped host would serve for 3 s more.

Readiness is latched. Standbys defer work for up to 4 s in a storm, and every pod of an orchestrator would turn unready together. `/stoppable` is not latched, as that is just when no first copy should go.

## Handing over

A log server transfers each leadership and answers what it has accepted. A gateway sheds all clients by the way that a slow one does. Programs and evaluators are killed as before, since a closed link is the fastest word that their readers can get.
The systemd unit needed `KillMode=mixed`: by default every node gets SIGTERM too, and would be dead before it is asked.

`bench/rolling-restart` restarts twelve hosts in three zones, as processes on one quiet machine of 32 cores. One producer writes some 200 rows a second through one program to one watch, and every diff is checked.
The two ways took turns, nine times each, both guided by the probes:

| a host ends by | longest write | longest diff | p99 of diffs |
|---|---|---|---|
| SIGTERM, handing over | 11 to 25 ms | 78 to 118 ms | 35 to 58 ms |
| SIGKILL | 9 to 39 ms | 82 to 265 ms | 48 to 162 ms |

So the probes alone keep the 500 ms. The guess that handing over would mainly help writes was wrong on loopback, where a closed link already starts an election at once. It halves the worst diff.
Neither the reference workload nor real distances were timed.

The first form was worse than a crash, with longest diffs of 177 to 254 ms against 106 to 140, on a busy machine. The stopping gateway still took new watches, so a client could resume there and be cut off a second time. It now refuses them at once.

## While the cluster waits

`status` said only "this gateway hears no cuts" for three reasons. A server that is merely down says nothing, so the gateway now names those that do not answer.
The client printed the failure of the last gateway that it tried, which was a dead one's "connection refused"; it now prefers what a living one has said. And the servers were asked only
while no cuts came (bug 269); they are now also asked whenever `status` finds one loading or silent.

Without cuts, `/v1/status` is still `503` if only servers are missing. A `200` would keep a client at a gateway that is merely cut off, and would silence monitors that go by the code.
