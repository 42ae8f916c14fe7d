# Bug 160: a preview refused a program with workers that `apply` took

**Found by.** A tester of the fixes of queries and programs.

**How it showed.** A count of pairs was served by two workers in a small part of their memory. A preview of any change said that it would outgrow that.

**The cause.** The examiner always used delta rules, which store each pair.

**The fix.** It loads such a program on one worker, with the memory and the work of all.

**The cost.** Such a preview takes the CPU of a dataflow, on one thread.

**The test.** `tests/bugs/160_preview_refuses_what_apply_takes.py`.
