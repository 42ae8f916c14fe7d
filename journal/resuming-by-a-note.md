# A restart beside a dead mate

**The problem.** With one of a log's three servers dead, a restart of a second stopped the log until a person came. A folder cannot tell whether it has gone back, so a start
needed the word of both mates. [Pairs](pairs.md) tried to do without one by a record on disk, and lost writes.

**The rule.** A server keeps a *note* in its machine's memory: where its write-ahead log ends, its tenure, the tenures that it knows, and one mate, the *voucher*. It writes that before it acknowledges a batch.
If the next process finds a sound folder that reaches the note, it has all that its predecessor has promised. It then goes on as that one would after a pause, which every rule of the logs already allows.
So it skips the roll call and recovery, and adds no case to either. `log/src/consensus/note.rs` has the rules.

## The options

None was decided by a measurement.

| option | why not, or why |
|---|---|
| The note alone, with no voucher. | A stopped machine that is restored with its memory uses its note twice. The model loses a write in six steps. |
| Either mate may vouch. | The same in six steps: the second start goes to the other mate. |
| A new tenure by the clock. | It could come above one that a clone has taken after a roll call, and shut out a process with writes that it lacks. A resumed tenure keeps its predecessor's number, and the voucher grants it as a compare-and-swap. No clock is read, so the model has none. |
| Note the term and the end of each log. | An end can fall when a leader overwrites entries, so an old folder may seem ahead. It would also grow with the sources. |
| Note only the file and its length. | Every start begins a later file, so an old folder gets there by restarting. The lengths on disk now name the process that wrote them. |
| Resume whenever the note fits. | A server that hears both mates running recovers as before, which does not rest on its own machine's memory. |
| **A parting word to the voucher, for a clean reboot.** | **Dropped, as it is not safe.** See below. |
| Two servers that restart together vouch for each other. | Two machines that are restored with their memory would then pass, where they wait now. |

## Why no note outlasts a boot

A server that stops cleanly could leave its note with the voucher. But then an ordinary snapshot of its volume is as good as one with the memory, and the model's one remaining loss needs only faults that are within [the fault model](../docs/guarantees.md#the-fault-model):

1. A stops, and leaves its word with B. Its volume gets a snapshot.
2. B is cut off, and a new machine takes its name. A starts beside that and C, and writes follow.
3. A's volume is reverted. It reaches only the old B, which runs on and has the word. The two are a majority without those writes.

In 0.7.0 A waits for C. To A and the old B this is a slow reboot beside a dead C, bit for bit, and nobody can reach the old B to tell it. So a reboot still needs both mates, or the dead one's [move](retiring-hosts.md).
For the same reason `/stoppable` still refuses beside a dead mate: it cannot know that no reboot is meant.

## The model

`log/tests/fence_model.rs` has notes now. All of these are safe.

| faults, beside lost disks | moves | starts | states |
|---|---|---|---|
| machines are replaced under their names, and run on | 0; 1 | 4; 3 | 1,616,961; 9,305,644 |
| a stopped machine is restored or cloned with its memory | 0; 1 | 3; 2 | 2,276,206; 575,000 |

It loses the write without any one of five rules. It also does in two cases that the fault model leaves out:

- A machine is restored with the memory of a server that was running. That takes three steps, and no note: 0.7.0 loses it too. What is new is that a restart of Cutwater alone no longer makes such a machine safe. A reboot does.
- A stopped machine is restored with its memory, while one that was replaced under its name runs on.

The second was first found with an ordinary move, because the model's moves had no handover. With the handover, in which both stayers shut the leaver out, moves are safe.

The worst case of an earlier design is scripted in `log/tests/logs/resuming.rs`: one zone is reverted, while a second was away and the third is silent. It waits.

## What reading found

- A mate that starts meanwhile would begin a branch, believing that the log stands still. So a server says that it may yet resume, and gives that up before any mate takes a tenure.
- A snapshot that is installed writes nothing to the write-ahead log, and recovery may end before the new term is durable. A note covers such a log only after the next sync.
- The systemd unit has `DynamicUser`, which clears a service's shared memory whenever it stops. So the note goes to `$RUNTIME_DIRECTORY` if there is one. That was not tried under systemd.

## The cost

One `pwrite` to memory for each batch, and ten more bytes in each record of a length. A start in which a server could have resumed takes one more round trip. A file of 4 KiB stays in memory for each log server's folder until the next boot.

## An arbiter

Bugs [1061](bugs/bug-1061-a-note-named-the-mate-that-died.md), [1062](bugs/bug-1062-any-move-voided-a-note.md) and [1063](bugs/bug-1063-a-start-outdated-its-note.md) each voided a sound note. No one rule covers all three.
The last two were flaws of bookkeeping: a note now names its logs, and is written ahead of each step of a start. The first is a matter of quorums. Any two uses of one note must meet in a process that has not gone back, and the two mates alone cannot give that if either may be dead.

| option | why not, or why |
|---|---|
| Either mate may vouch, and a machine with restored memory must always reboot. | It gives up a promise of the fault model for availability. |
| The other mate takes the role over after a silence. | The first may be only cut off. Both would have to count on the other's death. |
| A server compares its machine's uptime with its mate's, to see whether it was restored. | A clone may lag by nothing, and no other rule for durability rests on a clock. |
| A majority of the hosts vouches. | It needs more hosts to be up than the log does, and links from each to every log server. |
| **One process on a fourth host grants the claim, and then either mate.** | Chosen. It needs no new link and no disk. |

For the cut log's servers the arbiter is a supervisor, and for any other it is a server of the cut log. A note names the process by a random id, so one that has restarted and forgotten its grants is never asked.
A server names one only while both mates run and neither is leaving. Beside a mate that is already down it names the other, as before, and so depends on no third.

The model has the arbiter, grants that their process never hears, and starts that are cut short. All of these are safe.

| faults, beside lost disks | moves | starts | states |
|---|---|---|---|
| machines are replaced under their names, and run on | 0; 1 | 3; 2 | 2,677,945; 3,425,088 |
| a stopped machine is restored or cloned with its memory | 0; 1 | 3; 2 | 31,404,442; 2,806,685 |

It loses the write if a mate may vouch without the arbiter, if an arbiter that has restarted counts, or if any tenure up to a noted claim passes for unused.
