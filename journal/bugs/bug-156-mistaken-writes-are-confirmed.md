# Bug 156: the clients confirmed mistaken writes, as something else

**Found by.** A tester of the clients and connectors.

**How it showed.** Python wrote a `dict` as a row of its keys. From plain JavaScript, a misspelt member or a `Map` gave an empty transaction, and `continued` was dropped.

**The cause.** The clients made valid JSON of what the gateway would have refused.

**The fix.** They raise a `TypeError`: Python for a row that is a mapping, a set or bytes, and TypeScript for an unknown member, or a collection in place of an object.

**The cost.** An object with further members is no longer taken as a transaction.

**The test.** `test_a_row_that_is_no_sequence_…` in `tests/test_doubt.py`, and `a mistaken transaction…` in TypeScript's `doubt.test.ts`.

**A second tester's attack on the fix** found ten more forms in TypeScript, of which a forgotten `await` could empty a relation. It now takes only plain objects, iterables of rows, an array for `clear` and integers for `follows`.

**A third tester** found that instances of classes were refused too. They are taken again.
