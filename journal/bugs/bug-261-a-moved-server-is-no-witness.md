# Bug 261: a server that has moved is no witness

## The problem

Six hosts have a log server each. The sixth is drained, and its server, which has only sources, moves to a seventh. Then the first six go back to snapshots from before the drain, and the seventh runs on.
It has the later writes, but the highest id, so it dials nobody, and the others dial its predecessor.

A first fix had the seventh host call all others, and the sixth start nothing meanwhile. That stopped the source's writes. But the cut log's servers need only two sealed folders of each set, so they went on, and a query
answered `200` with the old rows. The wait had faults of its own. A leftover of an undone history could be told from a true witness only by a visit to its registry, so one that had only a source's server kept the sixth host waiting for as long as it ran.
And one refused visit ended every later wait.

## The options

None was decided by a measurement.

| option | for | against |
|---|---|---|
| every log host waits for the caller's catalog | small | a sound registry whose hosts have all failed to save that catalog is the only place to get it from, so they would wait for ever |
| a host visits the moved server, which sends its catalog | the roll call stays as it is | a catalog that is taken stays taken, and a host of a third set has none of the branches that would show it to be undone |
| the moved server dials | no datagrams | it races the roll call |
| the call carries its catalog's version, and the host decides whether the caller is a leftover | | a host with an empty or an old disk cannot tell, and would halt a sound cluster |
| **the call carries that version and the ids of its branches, and the roll call decides** | no host waits, and nothing is stored. The cut log's servers hear two sealed folders of the very set | the word has to get from `up` to its nodes |

## The rule

A `Succession` counts as a loss if the registry lacks its catalog, unless some answer has a taken branch with the predecessor in it that the newcomer lacks. A host's catalog is committed, so any two sealed folders of a sound registry
have it. A datagram has room for 64 ids, and the caller counts the earlier ones: a folder of its own history cannot have more unnamed branches than that.

A newcomer that has never run makes no call. It has nothing to lose and no branches, so nothing could ever refute it.

The hosts' wait is deleted, with the visits to a successor.

## A leftover's catalog was handed on

The test of a leftover showed an older fault. A replica of the registry that stays in recovery for 5 s asks the hosts for a later catalog, and handed on the leftover's. The hosts of a sound cluster took it, and from then on testified against their own registry.

At first the leftover itself declined, if the replica's branches showed its move to be undone. That failed in 2 of 12 runs side by side: a server hears of another set's branch a tick after its first commit, and had been stopped before.
Now a replica hands on only a catalog that its own log has. All that it ever needed from the host was the word that this entry is committed. That also covers leftovers without a log server.

## The new host is down

That fix needed the seventh host to be heard in the half second before the others started their nodes, and the rest was written down as a limit. An independent test of the logs showed it with four hosts:
position 2 was confirmed twice, though the catalog listed the host that was down. The roll call asked only the log servers of its own catalog.

The cut log's servers now [hear every undrained host](../hosts-as-witnesses.md), and wait for one that is down. That page has the cost. Successions stay, for a host that joined after the snapshots.
The test is `test_hosts_that_have_gone_back_to_before_a_drain_wait_for_the_new_host_though_it_is_down` in `tests/system/history/test_hosts_as_witnesses.py`.
