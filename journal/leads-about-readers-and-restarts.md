# Leads about readers and restarts

These were judged by reading.

- **The quarantine example ignores `removed`.** No bug. `firewall.py` handles it, and `agent.py` uses a watch, whose queries never change.
- **The replay in looking-inside.md lacked `--now`.** The page now gives the cut's time.
- **A reader that starts from `ACKED` resets `unchanged_since`.** It does, with the first `progress` that it acknowledges. Another instance's older cursor then lasts only for the retention, after which it gets `cursor_gone` and no wrong diff.
  A client cannot safely fetch the old value, as another reader may acknowledge a diff meanwhile. The stream would have to give it. Not done.
- **`apply` times out while an `up` is paused.** It does: see [bug 526](bugs/bug-526-nothing-named-a-paused-supervisor.md).
- **With completely full disks, errors say that a log server "does not answer".** See [bug 527](bugs/bug-527-wrong-advice-for-a-full-disk.md).
- **A jump of the clock shortens a subscription's lease.** No bug, but [the design](subscriptions.md): a clock decides only when the next lease may be taken, and the number fences off the earlier reader, as after a pause. The manual now says so.
- **TypeScript's tests of doubt and of watches have failed on a very busy machine.** Not examined.
- **Two readings of a subscription with `partial=ok` differed once.** Its queries had changed while a tenant waited. A resume within the retention gave one empty merged diff, where a later replay gave two diffs. The rows were right in both. It was not repeated, and is not settled.
