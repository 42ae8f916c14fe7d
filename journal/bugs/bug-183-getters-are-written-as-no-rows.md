# Bug 183: TypeScript wrote an object with getters as no rows

**How it showed.** `write({clear: ["rule"], insert: inventory})` emptied the relation, where `rule` was a getter of the class of `inventory`.

**Found by.** A tester of the clients. A mend of bug 156 had brought it.

**The cause.** That let instances pass, and `Object.entries` sees no inherited member.

**The fix.** `insert`, `delete` and `follows` are refused if they inherit a getter or a value.

**The cost.** None.

**The test.** `tests/bugs/183_typescript_getters_are_no_empty_rows.py`.
