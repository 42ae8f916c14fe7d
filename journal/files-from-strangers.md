# A Unix socket takes no files from strangers

## The problem
A node's Unix socket had an abstract name, which any user of the host can reach. Such a user was turned away by closing its connection.
But closing a Unix socket closes the files that wait in it. It was tried: the user `nobody` filled a TCP socket that nobody read,
set it to linger for 7 s, sent it along with one byte, and closed its own copy. The node's `accept` took 7.2 s. The sender chooses the time.

## The options
1. **Close strangers on another thread.** Each can hold a thread for ever, so at any limit on threads the stall is back.
2. **`SO_PASSRIGHTS`,** by which the kernel refuses the sender. This was built first. It takes an `unsafe` block and Linux 6.16, and on
   older kernels the stall stayed. Using TCP there would have cost most hosts their [mailboxes](mailboxes.md).
3. **Abstract names that cannot be guessed.** `/proc/net/unix` lists them.
4. **Sockets in a temporary folder.** A killed `up` would leave it behind, and whatever tidies that would take it from a running one.
5. **Sockets in each node's folder.** That may be deleted, copied or replaced at any time.
6. **Sockets in a folder of their own, `DIR/up.sockets`, that only the nodes' user may enter.** `up` holds the lock on `DIR`, so no other cluster has those names.

## The choice
The last, which works on every kernel and needs no `unsafe`. It was first turned down for two reasons, and both had an answer. A socket's path has at most
107 bytes, but `/proc/self/fd/N/PORT` is always short. And a file system may be full or have no sockets, but every node has a TCP port too, so one without
a name in the folder is dialed there. `up` removes the folder when it stops, as some tools cannot copy a socket.

A node that is merely down must keep its name, or a link that is dialed just as it starts stays on TCP. So `up` puts an empty file in each place, and a node
renames its socket over what is there. The first version removed the old name and then bound the new, in the belief that nobody would dial in between.
After one kill of all nodes, one link of about 90 was on TCP.

On a real cluster the user `nobody` could connect to 11 of 11 abstract names. It now reaches none of the sockets, by their paths or through `/proc`.
With the folder deleted and half of the nodes killed, 90 links came back on TCP, and the answer was right.
