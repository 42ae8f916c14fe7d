# History never goes back within one cluster

## The problem

Up to 0.5.0 a cluster repaired a put-back in place. It kept its id, and used positions, terms and incarnations again. So every link had to
tell two histories apart, and each mechanism for that patched the one before: generations of terms, epochs, terms from the clock, a check of
restores, a gate on reads, and tenures compared by their times. Bugs 161, 170, 213 and 219 were what was left. Three trials showed worse:

| trial | what 0.5.0 did |
|---|---|
| two disks are lost while the third replica is behind | confirmed a position a second time |
| all three log folders are put back from copies | the same, and logged nothing |
| the registry's folders are put back to before a view was made private | showed one tenant another's rows |

## The options

| option | why not, or why |
|---|---|
| Another repair for each case | Bug 213 had had several. Each left a remainder, as a server cannot know which history its operator wants. |
| A counter of starts in each folder | All folders that go back together agree on it. |
| Inode numbers as the mark of a copy | File systems use them again at once. |
| **Wait, and leave the choice to the operator** | Chosen. It is what etcd does: a restore makes another cluster. |

Three rules find that history has gone back. [The model](../docs/model.md#history-never-goes-back) has the argument.

1. **Seals** find copies, with no witness.
2. **The roll call** finds snapshots of volumes, if any server knows better.
3. **Branches** keep two histories apart if one has gone on unnoticed.

All three stand in front of the tenure. A server without one has no admitted link, so it runs no Raft, and nothing else had to learn
about waiting. The first design put the roll call into each log's recovery. That needs links, and so tenures, which a server that waits should not take.

## What the design on paper lacked

- **A newcomer is sealed at once.** The paper had one sealed folder suffice "if it has every commit by a handover". That needs a durable record of when
  it stops being true. The other way round is simpler: after a handover the seat owes nothing, so the newcomer's empty folder is whole. A sealed
  mate vouches that no process of that incarnation has had a tenure. A founder is the same case.
- **Two restarts are enough for a roll call,** not three. Two volumes that go back beside a server that runs and is behind lose writes just as well.
- **Seals are renewed every 3 s,** and not only at each start. Otherwise `rsync` from a copy of a running cluster leaves the seal in place.
- **A branch may never be taken.** A server can sync one, and lose its disk before the others hear of it. If that disk returns, it must be an old one and no fork.
- **Only committed entries, or a later term, are beyond a branch.** An old disk may have an entry that nobody else ever had.
- **One set that waits halts all.** `recover` makes a new cluster, so whatever the others confirmed meanwhile would be lost.

## Wrong guesses

| guess | what showed it wrong | what is done instead |
|---|---|---|
| A source's streams say which cuts its server knew. | A test took the cut log back by ten seconds and restarted all. It went on, and used cut 4 again. | Each such server saves the number of its latest cut every second. |
| That closes the gap. | 3 of 400 simulated runs took the cut log back by less than that second. | A set must also have gone beyond every branch that a peer knows it to have taken. That finds any snapshot from before its last start. The second remained for snapshots of a running set, and the simulation waited it out, until [bug 331](bugs/bug-331-snapshots-from-the-last-second.md). |
| What is committed after a branch has a later term. | 3 of 960 runs waited for ever after two restarts. The third server had stayed the leader, in its term. | That check compares indexes. |
| Each set may check only its own logs. | The cut log took cuts for the second until a source's servers told of their loss. | The cut log's servers check all sets, and go on first. |
| An empty folder can judge by the branches that it hears. | It may hear the two hosts of the undone history first, as they dial ten times a second. | A server that has been turned away, by a history without its move, says so until it restarts. No empty folder joins it. |
| A hello says whether its sender has a tenure. | That of a dialer never does. So a server that two running mates had dialed began a branch while they committed. A simulated run then killed one before it had heard of that, and it was taken for a fork. | A standing names its phase. And no link is admitted while one end has a branch that the other is beyond. |
| A branch that was begun on stale answers is given up. | Two mates took it back from each other for ever, and their leader gave neither a link. Two simulated runs stalled so. | A process remembers what it has given up. |
| A seal speaks for its folder's contents. | One flipped byte in a write-ahead log, beside one lost disk, lost 15 of 21 writes. | A start that finds entries missing records that, and the folder counts as unsealed for those logs. A marker at the start of each batch tells damage from a torn write. |
| A folder of 0.5.0 is sealed only once. | The copies that one takes before an upgrade were sealed whenever they were put back. | A folder without branches does not count if its server is known to have taken one. |
| Only copies are old. | After a move to new disks the originals were still sealed, and two that came back lost a write. | A folder records its tenure, and does not count if a mate knows a later one. That finds most snapshots from before a restart too. |
| Sealing takes less than the second after which a server raises the alarm. | On a loaded machine, a plain founding logged that writes may be lost. | Three founders that have never had a tenure raise none. |
| A seal that is mended under a waiting server is its own. | The latest folders were moved into place without a restart. The servers went on with the old logs in their memory, and overwrote the latest. | A server stops if the seals at its path are not those that it has left, and starts anew from the disk. |
| A waiting server may serve its streams. | Servers of the undone history fed their cuts to the sources' servers of the other. | The cut log's servers need their tenure for that. |

## What it costs

- After a restart of two of the cut log's servers, a set with two servers down holds up the whole cluster.
- Copying two folders to new disks stops a sound cluster until `reseal`.
- A log server syncs an empty file every 3 s, and one without the cut log a small file every second, both on other threads.
- Two cases remain that no server can notice. [The fault model](../docs/guarantees.md#the-fault-model) has them.

## Tests that went

Within one cluster no second epoch begins any more. So the tests went in which a replica, an evaluator or a gateway was left behind in an earlier one.
The checks of epochs stay, for what was derived before a `restore`.
