# Bug 144: after a fork, a Python client gave one query's answer for another

**Found by.** A tester of the clients and connectors.

**How it showed.** Under `multiprocessing`, two children got each other's responses. One's write was also taken for a retry of the other's, and confirmed without being written.

**The cause.** They shared the parent's open connections, and its producer's name and `seq`.

**The fix.** A client that finds itself in another process makes new connections. A producer leaves its queue to the parent, and takes a new name. One that cannot, as its name was given or it is between parts, is stopped in the child.

**The cost.** A named producer must be made in the process that uses it.

**The test.** `tests/bugs/144_forked_python_client_swaps_answers.py`.

**A second tester's attack on the fix** found that the child had forgotten the gateways which its parent had learned of. It now keeps them (`tests/bugs/144_forked_client_forgets_gateways.py`).

**A third tester** found that this failed if a gateway was named twice, which is mended (`tests/bugs/144_fork_with_…`).
