# Bug 37: `write` dropped what was named twice

**Found by.** The review of 0.2.0.

**How it showed.** Of a relation that a transaction named twice, only the last rows were written. `--follows` replaced a greater position of the transaction's own.

**Cause.** Both went into maps, where the last value wins. So did a source that was given twice to `--follows` or `--at-least`.

**Fix.** `Transaction` refuses a name that comes twice, as the gateway does. The flags take the greatest position of each source.

**Cost.** None.

**Test.** `test_what_is_named_twice_is_not_dropped` in `tests/test_loading.py`.
