# Bug 38: `watch("a,b")` gave empty events

**Found by.** The review of 0.2.0.

**How it showed.** In Python and TypeScript the snapshot had no rows, though both queries had some.

**Cause.** The gateway took the text for two names, and the client looked for the changes of one.

**Fix.** All three clients refuse a name with a comma.

**Cost.** None.

**Test.** `test_two_names_in_one_are_refused_…` in `tests/test_client.py`, and its twin in `clients/typescript/test/watch.test.ts`.
