# Elections back off

## The problem
A test that restarted all log servers on disks whose fsync took 0.5 to 1 s found the registry without a leader for 32 s. A vote is two
fsyncs in a row, the candidate's and the voter's, and a candidate waited only about 1.2 s before it stood again in a new term. With fsyncs
of 1 to 2 s, a simulated log had no leader after five minutes. No answer was wrong, but a slow disk had become an outage.

## The options
Only the last was built.

1. **A longer timeout** would make every failover slower, for the sake of a rare disk.
2. **A candidate's clock stands while its own vote is being saved.** The voter's fsync is still not counted, and the voter times out too.
3. **Each term without a leader slows every replica's clock**, by one more tick skipped for each that counts, up to seven. All replicas
   see the terms, so they slow down together with no message of their own. The first election is as fast as before.

## The choice
The third. `a_leader_is_elected_even_if_a_vote_takes_longer_to_save_…` failed without it.

## Slower still
That wait stopped growing at about 10 s. With fsyncs of 8 s at both followers, a simulated log still had no leader after twenty minutes.

4. **Go on doubling the wait.** Any election then ends, but an outage leaves a wait of about its own length behind. With one disk hung and
   one replica away, no election can end. When that replica is back, the two sound ones should not wait for minutes.
5. **Double only while some replica says that it is saving a vote.** This was built, and failed the test of just that case: a hung disk says so for ever.
6. **Double unless two replicas are ready.** One without a leader says at each tick that it could vote, unless its server's last write took a
   second or more. A server whose last write was slow takes checkpoints even when it is idle, or it would never find out that its disk is sound again.

The sixth was chosen. The first eight elections are timed as they were, and so are all of them once two disks are sound. In the simulation,
with the leader killed:

| fsyncs of the two followers | a leader after |
|---|---|
| 8 s and 8 s | 112 s |
| 12 s and a sound disk, either way round | 72 s, 84 s |
| 7 s and 60 s | 307 s |

Writes still time out on such disks, but they are committed, and a retry learns of that once the disks are faster.
