# Bug 567: a closed pipe aborted a command

**How it showed.** `cutwater apply … 2>&1 | head -1` died of SIGABRT, though the revision came into force.

**The cause.** `eprintln!` panics if it cannot write. With that mended the command still exited with 1, as it could not print its outcome. And `status` exited with 0 for an unhealthy cluster if nobody read its output.

**The options.** Restoring the default action of SIGPIPE ends a command halfway through its work, and a server at any broken connection. `anstream::eprintln!` passes over a broken pipe, but panics at a full disk.

**The fix.** Messages go through `tell!`, which ignores every failure. A command that has done its work prints the outcome with `report`, which ignores a broken pipe. The linter refuses `println!` and `eprintln!` in that crate.
Commands that only print, such as `watch`, still stop when nobody reads.
