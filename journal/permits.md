# Permits for heavy cuts

**The problem.** No gap may begin at a cut that has been served, and a silent copy may have served any. So the other copy replayed a failed cut with a margin, to show that nobody could have finished it.
A tenant's turn is a matter of time and has no such margin, so the replay had no turns, and took minutes ([bug 334](bugs/bug-334-bystanders-are-stopped.md)). The margin of memory took a process beyond twice its `memory` ([bug 370](bugs/bug-370-a-lone-copy-takes-too-much-memory.md)).

| option | why not, or why |
|---|---|
| end a turn at a count of work, whatever the time, and replay with twice that | No count suits all machines, and cuts that were served without turns would exceed it. |
| log a fence as soon as a copy is silent | It misses a runaway within the 4 s before that, which may be what has ended the copy. And each fence stays in the lineage. |
| a lease on publishing | The same window, and a message to every program all the time. |
| log each cut before it is served | A commit in every hop. |
| **log only heavy cuts** | Chosen. |
| let the leader permit those without logging | A new leader would know nothing, and a host may take the leader and a copy with it. |

Only the chosen one was built. A cut is *heavy* if one tenant takes half the work of a turn, if it adds half the program's `memory`, or if it is loaded for a tenant's return. The copy sends its rows as ever, and holds back their end until the cut log has the permit.
The leader logs a delay, or a step that has added the whole `memory`, unless that worker has a permit for the cut or a later one. Then the copy replays as before. Both go through the one log, so they cannot cross.

**What it assumes.** Two copies do not count one step's work or growth differently by a factor of two. The replay's margins assume as much.

**The cost.** A heavy cut waits for one report and one more cut at each program where it is heavy. That is from 12.5 million units of one tenant's work on, and so includes the restoring of the deep storm, which takes 18 million. It was not measured.
A copy that cannot reach the cut log finishes no heavy cut. The entry is new in format 11.

**The test.** `a_copy_that_is_cut_off_from_the_cut_log_finishes_no_heavy_cut` in `sim/src/edges.rs`.
