# Bug 1028: a tag whose key has a `/` vanished uncounted

**Found by** an independent test of the language.

**How it showed.** `json_text(d, cat("/labels/", k))` with `k = json_keys(d, "/labels")` had no row for `app.kubernetes.io/name`, and nothing said so. The AWS example had that idiom.

**The cause.** In a JSON Pointer a `/` begins the next step, which was then merely missing. No functor could escape a key.

**The fix.** `json_pointer(key)` escapes one, and the example uses it. `cutwater check` and a registration warn of a key that `cat` puts into a pointer. A pointer that fails at a step which, with others, spells a key of an object on the way is counted as malformed, wherever the key came from.

To let such a pointer find the key would have mended the rule as it is written. But `/a/b` would then give another member's value for `{"a": {"b": 1}, "a/b": 2}`, and pointers would no longer be those of RFC 6901.

**The cost.** A rule with the old idiom has to be changed by its author.

**The test.** The case `key` of `tests/system/language/test_an_expression_keeps_its_meaning.py`, and `test_a_key_without_its_escapes_is_warned_of_and_counted` there.
