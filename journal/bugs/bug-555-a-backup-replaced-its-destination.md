# Bug 555: a backup replaced its destination

**How it showed.** `backup` to a symbolic link, a named pipe or `-` exited with 0, and the destination got nothing.

**The cause.** The draft was renamed over whatever had that name. `recover` shared the code.

**The options.**

1. Refuse all but plain files. That is safe, but a backup that is to be encrypted or uploaded must then first lie on a disk in the clear.
2. Write a draft, check it, and copy it to the stream. The destination then never gets a part, but the draft is in the clear too, and needs room.
3. Send the bytes as they come, and check a copy of them on another thread. **Taken.** A failed backup has sent a part, so the exit status must be read; `restore` refuses a part.

A link is followed, even one whose file is not there yet. A name for the standard output counts as `-`, so that the summary does not end up in the backup. A terminal is refused.
`restore` reads a backup twice, so it copies a stream to a nameless file beside the data folder, where the backup will lie anyway.

**What went wrong.** The first test named `/dev/full` and `/dev/stdout`. Run as root against 0.7.0, to see it fail, it replaced both with plain files: the very bug. The test now names nothing outside its folder.
