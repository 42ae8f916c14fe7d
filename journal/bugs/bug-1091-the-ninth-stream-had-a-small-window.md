# Bug 1091: a tenant's ninth stream had a small window for good

**Found by** an independent study of where the time goes on real hosts.

**How it showed.** On an idle cluster with a round trip of 10 ms, a diff of 24 MB took 4.3 s on a stream that its tenant had opened after eight idle ones.

**The cause.** A stream's window was fixed when it opened: 1 MiB for the first eight, and 64 KiB for the others. It gets one window for each round trip to its evaluator.

**The fix.** The gateway [lends](../lending-windows.md) up to 1 MiB to any watch whose client keeps up, and recalls that within a second once it is idle.

**The cost.** A sixteenth of the quota `memory` is kept for loans, so a tenant whose streams fill that quota has a sixteenth fewer small windows.

**The tests.** `gateway/tests/gateway/loans.rs`, and `tests/system/quotas/test_a_tenants_ninth_stream_is_as_prompt_as_its_first.py`.
