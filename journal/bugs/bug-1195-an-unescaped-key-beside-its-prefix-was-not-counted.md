# Bug 1195: an unescaped key beside its prefix was not counted

**Found by** an independent test of the fixes to the language.

**How it showed.** `"/labels/app/name"` found nothing in `{"app": "shop", "app/name": "db"}`, and no malformed value was counted.

**The cause.** The key was looked for only in the value at which the pointer stopped, and only with up to eight `/`.

**The fix.** It is looked for in each object on the way, if it takes in the step that failed. Each search that misses tells by the key before it which shorter ones are left, so no limit is needed.

**The cost.** A pointer that finds nothing is walked twice.

**The test.** `tests/system/language/test_an_unescaped_key_is_malformed_beside_its_prefix.py`, and `a_key_that_lacks_its_escapes_is_counted_whatever_keys_are_beside_it`.
