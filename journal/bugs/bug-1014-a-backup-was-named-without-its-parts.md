# Bug 1014: a backup was named though its parts lay under a mount

**Found by.** An independent test of the archive.

**How it showed.** The folder was unmounted during a backup and mounted again. The archiver logged that the backup was archived, and nothing could be restored.

**The cause.** The parts went into the bare mount point. Only a record looked whether its place was still the archive, and not at its parts.

**The fix.** A backup or a record first sees that the chain's last record is there, and then that its parts are, as in [bug 1013](bug-1013-a-refused-part-counted-as-stored.md). A record looks for the one before it again once it is written, or the chain could go on in the bare mount point.

**The cost.** That of bug 1013.

**The tests.** `tests/system/archive/test_holes.py`, and `a_body_gets_no_object_once_a_part_is_gone`.
