# Bug 478: `write --meta` changed a `meta`

**Found by** a search for more of bug 303, and then reproduced.

**How it showed.** `--meta '{"labels": {"$serde_json::private::RawValue": "[1]"}}'` was logged as `{"labels": [1]}`.

**The cause.** The flag was read as a `serde_json::Value`, which gives that name a meaning as an object's first.

**The fix.** `api::parse_meta` reads the text of every `meta`. The gateway then refuses this one with `400`, as it does for any other writer, also if the name is escaped. So no log has such a `meta`, and no reader meets one.

**The cost.** None.

**The test.** `tests/system/sinks/test_any_input.py`. Its case of the flag failed before the fix, and passes with it.
