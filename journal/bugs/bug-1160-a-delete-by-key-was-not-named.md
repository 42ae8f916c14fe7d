# Bug 1160: `why --absent` named no delete with a `null`

**Found by** an independent test of the fix of bug 1035.

**How it showed.** A fact was deleted by its key. The explanation named nobody, or a later delete that changed nothing.

**The cause.** That fix compared bytes. It was never released.

**The fix.** The scan uses the source's own `Arity::matches`.

**The test.** `tests/system/causes/test_why_names_a_delete_by_key.py`.
