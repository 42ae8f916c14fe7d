# Bug 243: a second put-back of the cut log made the sources' log servers panic

**How it showed.** The cut log was put back from a copy, and later from another one, which lacked a source. The sources' log servers panicked in `Catalog::known_relations`. They started again, and nothing was lost.

**Found by.** A tester, with `tests/hunt/sources.py` and seed 190056.

**The cause.** A host hands its running nodes a new catalog if that `continues` the one they have, and otherwise starts them again. That compared revisions, programs and nodes. A source that has been put back, or was only staged,
is in none of those, and yet has a log. So a higher version of another history passed for a continuation, and a server was left with a replica of a source that its catalog lacked, or gave another name.

**The fix.** A catalog continues another only if each source of that has the same id in it. Within one history no source ever loses its id.

**The cost.** In that case the host starts all its nodes again, as after other put-backs.

**The test.** `tests/bugs/243_*.py`, and one in `catalog/lost.rs`.

**Since then.** The fix and the scripts that are named above were never released. They were dropped for the designs that remove this bug's root: one spoken format, explicit founding, and a history that never goes back.
