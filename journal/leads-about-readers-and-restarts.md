# Leads about readers and restarts

These were judged by reading.

- **The quarantine example ignores `removed`.** No bug. `firewall.py` handles it, and `agent.py` uses a watch, whose queries never change.
- **The replay in looking-inside.md lacked `--now`.** The page now gives the cut's time.
- **A reader that starts from `ACKED` resets `unchanged_since`.** It does, with the first `progress` that it acknowledges. Another instance's older cursor then lasts only for the retention, after which it gets `cursor_gone` and no wrong diff.
  A client cannot safely fetch the old value, as another reader may acknowledge a diff meanwhile. The stream would have to give it. Not done.
- **`apply` times out while an `up` is paused.** A host's nodes get their catalog from its `up`, so they probably go on reporting without ever learning of the revision. Not settled.
- **With completely full disks, errors say that a log server "does not answer".** The gateway knows only that it cannot reach the server. Not settled.
- **TypeScript's tests of doubt and of watches have failed on a very busy machine.** Not examined.
