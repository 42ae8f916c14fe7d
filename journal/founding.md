# Founding a cluster, and what an empty host believes

## The problem

An empty folder looks the same at a first start as after the loss of a disk. Up to 0.5.0, `up` guessed. Each host worked out catalog version 0 from its own file and flags, started
its nodes by that, and the log servers founded a cluster if all were blank. Twelve bugs came of it:

| bugs | what was guessed |
|---|---|
| [167](bugs/bug-167-replaced-first-hosts-found-a-second-cluster.md), [177](bugs/bug-177-one-old-and-two-new-disks.md), [179](bugs/bug-179-host-replaced-by-restore.md), [249](bugs/bug-249-an-empty-host-joined-two-leftovers.md) | that silence means a first start. A second cluster confirmed writes |
| [148](bugs/bug-148-version-0-is-not-stored.md), [197](bugs/bug-197-a-replaced-host-takes-its-file-for-version-0.md), [214](bugs/bug-214-replaced-host-records-its-guess-at-version-0.md), [242](bugs/bug-242-a-replacement-had-no-files.md) | that today's file and flags give version 0 |
| [200](bugs/bug-200-a-replaced-host-cannot-go-back.md), [245](bugs/bug-245-a-joined-host-keeps-an-old-retention.md) | the format, and the retention |
| [248](bugs/bug-248-an-old-disk-whose-host-has-another-log-server.md), [250](bugs/bug-250-an-old-disk-takes-itself-for-a-put-back.md) | from wall clocks, whether a host was behind or had been put back |

Each fix added a rule and left a case. None of that code ran in the simulation, whose hosts were handed version 0.

## The design

CockroachDB, TigerBeetle and Kafka begin a cluster only on command, and now so does this. A host runs no node until it has a catalog. `membership/src/state.rs` has its five states, and asserts
at each change that it begins only what was ordered, goes with its logs, and never goes back.

Founding is checked twice. The first host asks every log host, and begins once all have answered that they have none. Its log server then founds only if it is linked to all the others, all are blank, and
the permit is still there. The second check makes it safe, as an answer may be out of date. The first keeps hosts from running nodes on a guess meanwhile.

## The choices

None of these was decided by a measurement.

**How the founder asks.**

| option | for | against |
|---|---|---|
| start blank log servers by the guessed catalog, and let them decide | the least change | that is the guess of bugs 200 and 214 again |
| an empty host listens on its log server's TCP port | needs no UDP | which port that is follows from the guessed layout; and it has to be handed over |
| **UDP, at each host's first port** | the calls use it already, and the manual asked for it. A member's answer says where the registry is, so an empty host with other defaults finds it too | a first start now fails without UDP. `up` says so |

**Where version 0 is stored.** As an entry of the registry it would come too late: the log servers need it before they have elected anybody. So it is in each host's `catalog` and each label, and a replica sends its host's while the registry has
none. That also lets a cluster on one host go on following its `--port` and its quotas, with no entry to keep in step. Folders of earlier formats get theirs from `cluster.json`, once.
On several hosts that freedom is gone: it was bug 242.

**The permit** is a file, as a flag would stay in a unit file. It is named after its own time of birth, so an image of a folder founds nothing. It is removed before a catalog from the cluster is saved, the founder's own with the new id included.
A first plan moved it into the log server's folder, to be used up there. That would have changed every harness that starts a log server, and closes only a window of milliseconds in which all three logs would also have to be lost.

**A restore** is an order too, and asks like a founder: every log host must have the same backup. A replacement that was restored so waits while its cluster is down, where it used to begin a second one.

**Calls only say where to dial.** The address book never went back, so a wrong call deafened a host for good, and most of the old rules were there to avoid following one. Now a host *visits* announced places for 5 s and returns, and
the catalog is judged on the link: by the cluster's id, by whether it follows from the host's own, and by the replica's branches. No clock is compared.

**A lone replica's word** is enough for an empty host, after it has listened for a better one. To demand a majority would stop a cluster that loses a disk just after a move, when only one replica has a cluster. Whether the set may then start is for the seals to say.

**The retention** (bug 245) stays a flag. Once a host has joined without it, the catalog records the longest that any host was given.

## Wrong guesses

- That the catalogs alone would tell two histories apart, without branches. With the sightings deleted, a put-back host alone beside the later hosts took their catalog, and answered without a confirmed row. `test_two_histories.py` has that case.
- That every old layout names its hosts. Formats 3 and 4 do not, and are still laid out anew from the flags.
- That an offer which is no later than the last one shows another history. It does only if the last one was the host's own.
- That a host which has a catalog may start at once. Three hosts that went back by snapshots to before a drain confirmed a position again, though the host that had taken the log server ran on and called them: its
  server has the highest id, and dials nobody. A log host now listens for half a second. At first only the registry's hosts called, and no drained host was called, so the same held for a source's server.
  Now the host of any moved log server tells all, and [the roll call takes its word](bugs/bug-261-a-moved-server-is-no-witness.md). A dial by the moved server would only have raced the roll call.

## Found on the way

- `status` called a log server healthy by the report of the process before it, for up to 3 s. Tests that waited for health and then stopped the next host stopped the logs, as an operator's script would. A closed link now ends that report.
- In 1 schedule of 16, `first_copies_leave_a_host_that_stays_slow` had the healthy host of a worker taken for slow. A worker whose messages are delayed is ahead of the others by just as much as its reports are late, so their lags do not tell
  who holds up whom. The other nodes on their hosts now decide a near tie: 0 of 16. Hosts that have nothing but workers can still be mistaken, which costs moves and no answer.

## What is left

- `init` on the replacement of the first host, with all other log hosts of the first layout empty too, founds a second cluster if the real one is down or out of reach. That is what the order says. So does a `restore` on all of them.
- An empty host that hears only the hosts of an undone history joins them.
- A leftover folder at a first start makes the empty hosts join its cluster, which then waits. All have to be emptied.

## The tests

`sim/src/founding.rs` runs the role and real log servers under an operator who runs `init`, empties folders and restores at random, with crashes between the steps. `tests/system/hosts` has the same on processes.
