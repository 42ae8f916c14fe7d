# Bug 761: a preview missed a young query while the floor passed a gap

**Found by** `previews.py BINARY PORT 302 70 --retention 2s`, in two of four runs with that seed.

**How it showed.** A query was registered while its program had failed, so it had never had an answer. The preview of the mend did not list it, and the revision then gave it 25 rows.

**The cause.** The preview reads the registry at the last cut before the gap, to tell which queries are younger, and then the views at that cut. Each stream drops a cut when it hears of the floor.
If the registry had dropped it and the program had not, every query passed for an old one, and got a last answer that it had never had.

**The fix.** Without the registry's rows the views' are not used either. The floor has then passed that cut, so the saved answers are there. The new test asks for previews while the floor passes: it failed in five of six runs before, and in none of eight after.
