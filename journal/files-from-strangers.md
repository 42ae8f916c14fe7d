# A Unix socket takes no files from strangers

## The problem
A node's Unix socket has an abstract name, which any user of the host can reach. Such a user was turned away by closing its connection.
But closing a Unix socket closes the files that wait in it. It was tried: the user `nobody` filled a TCP socket that nobody read,
set it to linger for 7 s, sent it along with one byte, and closed its own copy. The node's `accept` took 7.2 s. The sender chooses the time.

## The options
Only the last was built.

1. **Close strangers on another thread.** Each can hold a thread for ever, so at any limit on threads the stall is back.
2. **Sockets in a folder that only the nodes' user may enter.** It works on every kernel. But in the data folder it needs a file system
   that has sockets, and a path of under 108 bytes. In a temporary folder, whatever tidies that would part the nodes, and a killed `up` would leave it behind.
3. **`SO_PASSRIGHTS`.** The kernel refuses the sender, so there is nothing to close. A connection that waits to be accepted inherits it from
   the listener. It takes an `unsafe` block, as neither `socket2` nor `rustix` offers the option, and Linux 6.16.

## The choice
The third, for dialers too, since another user can take the name of a node that is down. An accepted socket takes files once its peer is
known to be the same user, which is before a [mailbox's](mailboxes.md) key is sent. `no_file_can_be_sent_to_a_node_but_by_…` failed without it.
An older kernel does not know the option, and there the stall is still possible.
