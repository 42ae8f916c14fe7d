# Bug 1071: a folder's marker passed for a record

**Found by.** An independent test of the archive.

**How it showed.** An archive that had been copied into a bucket with folder markers failed to restore, with "the object cuts/000/001/001 is missing".

**The cause.** The marker `cuts/000/001/` is listed within its own folder, and its last step is a number.

**The fix.** A listing leaves out the folder itself.

**The cost.** None.

**The tests.** `a_folder_is_not_listed_within_itself` in `archive/src/store.rs`.
