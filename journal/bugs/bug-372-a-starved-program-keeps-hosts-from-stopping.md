# Bug 372: a program that waits for more memory kept its hosts from being stoppable

**Who found it.** It was a lead, and was traced by reading. An independent test on real processes showed that the first fix was not enough: the evaluators that waited for the program still counted.

**How it showed.** `/stoppable` is `503` while a program's other copies report a failure. Within a gap they report none: with a gap for all, and with one for a tenant, three hosts answered `200` and were restarted in turn.
But under a [lowered `ulimit`](bug-80-restart-fails-a-healthy-program.md) all copies report one until their hosts are restarted, which the probe forbade.

**The cause.** The probe asked whether a copy would take over, and not whether there was anything left to stop.

**The fix.** A program whose copies are all heard to have failed does not count, for `/readyz` either. While there is one, nor do other programs and evaluators of which no copy can serve. It costs nothing.

**The test.** `a_program_keeps_no_host_from_stopping_once_all_its_copies_have_failed` in `control/src/probes.rs`, and `tests/system/hosts/test_a_starved_program_keeps_no_host_from_stopping.py`.
