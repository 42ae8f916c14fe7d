# Bug 1003: a webhook got half a cut unasked

**Found by** an independent test of the sinks.

**How it showed.** Behind a proxy that takes 1 MiB, one transaction moved 40,000 alarms. After the `413` the sink sent parts, deletes first, and a receiver that followed the manual lifted every quarantine.

**The cause.** The fix of bug 560 divided any diff after a `413`. Each part follows the one before, so a receiver that knows nothing of parts takes it for an event.

**The fix.** Only `--max-body` allows parts. Without it a `413` is a refusal, which names the flag, and the cursor stays. That holds for a first snapshot and for a diff of only inserts too, as those are half a cut as well. A receiver that already has some parts gets the rest. The test of whether an event replaces answers is deleted.

**The cost.** A sink that went on in parts now stops until the receiver's limit is raised, or the flag is given.

**The test.** `tests/system/sinks/test_a_webhook_gets_half_a_cut_only_if_it_asked.py`. The two tests of bug 560 expected parts unasked, and now give the flag.
