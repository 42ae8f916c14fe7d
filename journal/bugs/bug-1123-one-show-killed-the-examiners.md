# Bug 1123: one `show` of a large source killed every examiner

**Found by.** An independent test of the limits.

**How it showed.** Under a limit of 300 MiB, `show` of 200 MB of rows aborted the examiner five times, as the gateway asked again each time.

**The cause.** Only tenants' loads had a bound, and that was their quota. The operator's `show`, `why` and previews loaded any number of rows, and evaluated them within a `memory` that could be more than the process may have.

**The fix.** Every load claims five times the size of what has come, and 80 bytes a row, and is refused once all claims exceed the process's spare memory: with `429` if it is alone, and otherwise with `503`.
The refusal names the paged read of a source. Short rows need their own term, as netting one takes ten times its size. Under a `ulimit`, the evaluation of a program or of a question gets a quarter of it, as a running program does.

Sending the rows as they come was no option for `show`, whose answer is sorted and net of later changes, nor for the others, which evaluate them.

**The cost.** The claim is an upper estimate, so a question that took over a sixth of the spare memory, and just fitted, is now refused.

**The test.** `tests/system/memory/test_no_question_kills_an_examiner.py`.
