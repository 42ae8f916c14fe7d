# Bug 641: messages in a backup

`cutwater backup - > FILE 2>&1`, as jobs of cron are often written, exited with 0. It had checked the bytes that it sent, and then printed the cut on standard error, into the same file.
`restore` refused that file, as "it goes on after its end". The same held for a pipe.

The command now refuses a stream that is also its standard error, before it sends anything. To print nothing would not do, as any warning would spoil the backup likewise. And a `restore` that overlooked
bytes after the end would take two backups in one file for the first.
