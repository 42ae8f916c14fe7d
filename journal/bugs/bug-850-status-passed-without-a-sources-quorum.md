# Bug 850: `status` passed though a source had no quorum

**Found by** an attempt to break the moves of logs.

**How it showed.** With several sets of log servers, two of a source's three were stopped. The cuts went on, so `status` listed two silent nodes, and exited with 0.

**The fix.** A source has `lacks_quorum`, which is a critical problem. A server counts as absent if it is not healthy by its reports, and also fails to answer the gateway or says that it waits.
Either sign alone would raise false alarms: a new leader of the cut log has heard no reports, and a busy server may miss the gateway's quarter of a second.

**The test.** `test_status_fails_while_a_source_has_no_quorum`, in `tests/system/hosts/test_outages.py`.
