# How `up` starts, stops and is found

**Problem.** `up` runs hundreds of processes. None may outlive it, even if it is killed or they are paused; none may see a
secret on a command line; and `nodes.json` must be true for a tool that stops `up`, kills a node and swaps its folder.

**Stopping is SIGKILL.** A node must survive a loss of power anyway, so a graceful stop would be a second way down, used
less and tested less. SIGTERM also does nothing to a paused process until it is continued.

**Dying with `up`.** Three options:

| option | why not, or why |
|---|---|
| a pipe whose end a node waits for | a paused node never reads it; it costs each node a thread or a socket's place |
| a process group that `up` kills | nobody is left to kill it after SIGKILL |
| the kernel's parent-death signal | chosen; it reaches paused nodes too |

The node asks for the signal itself and then checks who its parent is. Asking between fork and exec would need `unsafe`,
and a real fork in place of `posix_spawn`. The price is Linux, and that one thread must start all the nodes, as the signal
follows the parent thread. Two `up`s started 413 nodes each in 2.0 s and were ready at 3.5 s, on 8 cores of a machine with
a load average above 100, so starting them from several threads was not tried.

**The briefing.** A node first reads its standard input, which brings the secret and the settings. The environment was the
alternative, but it can be read in `/proc` for the life of the process. The pipe has a second use: `up` writes to it only
once `nodes.json` names the process, so no unlisted process ever touches a folder.

**Finding a cluster.** Client commands look in `/proc` for this user's processes that have an `up.lock` open. A registry in
the home or runtime folder would be more usual, but `up` would write outside its data folder, and leave a stale entry
whenever it is killed. With several clusters running, a command lists their folders and picks none.
