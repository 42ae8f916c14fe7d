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
The third. `a_leader_is_elected_even_if_a_vote_takes_longer_to_save_…` failed without it. The wait stops growing at about 10 s, so with
fsyncs of more than about 5 s an election may still not end; by then every write has timed out as well.
