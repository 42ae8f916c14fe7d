# Bug 1145: two stores with one URL shared a note

**Found by.** A review of the archive.

**How it showed.** An archiver for a second store with the same `s3://` URL logged that its archive was empty, and never began.

**The cause.** The cluster knew an archive by its URL, while the endpoint comes from a variable.

**The fix.** A note has the endpoint too, without any credentials. `status` shows it where two notes have one URL. `--forget` drops both, and a live archiver notes its own again.

**The cost.** None.

**The tests.** `tests/system/archive/test_places.py`.
