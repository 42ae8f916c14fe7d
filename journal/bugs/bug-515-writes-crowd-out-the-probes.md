# Bug 515: a host failed its probes while its gateway took writes

**Found by** `test_kubernetes.py`, which failed once. The fix of bug 417 had caused it.

**How it showed.** `/stoppable` said for 30 s that the cut log had no leader, though all nodes were healthy. In 2 of about 60 further runs it did so for over 12 s.

**The cause.** A probe was sent only on links that had nothing else to send. Earlier in the same tick, the host had put its gateway's latest writes on them.

**The fix.** Probes and heartbeats are held back only by 64 KiB. To send the probe first would have crowded out those writes instead. A link that hangs may now queue that much.

**The test.** `tests/system/hosts/test_probes_beside_writes.py`, which failed before the fix.
