# Bug 1491: long texts within their limit kill a shard (open)

**Found by** an independent test of the fix for [1330](bug-1330-a-long-text-in-many-rows-killed-a-shard.md), of which it is what is left.

**How it showed.** Under a `ulimit` of 1 GiB a tenant had 250 MB of long texts in an output. With four views of that, the shard was down until the text was deleted. With one view, a write that replaced the text aborted both evaluators until they started late.

**The cause.** The limit bounds what a program's outputs have after a step. An evaluator gets the rows once for each view and program, and a cut may delete as much as it inserts.

**No fix has been tried.** A lower limit would only move the trigger. A program could count an output once for each of its views, but knows nothing of the other programs' outputs. So the bound belongs at the evaluator, which would have to take a cut's rows in parts.

**The test.** `tests/system/memory/test_long_texts_within_their_limit_kill_no_evaluator.py`, which is expected to fail.
