# Bug 42: an idle client never found gateways that had moved

**Found by.** The review of 0.2.0.

**How it showed.** The gateways' hosts were drained one by one while a producer had nothing to write. It never wrote again.

**Cause.** A client checked its gateway, and so heard of moves, only while a request waited.

**Fix.** An idle client checks every 2 s, turns to another gateway if its own does not answer, and asks for the list when told of a move, with a new token if need be. It also takes the list from a gateway that is itself no longer on it.

**Cost.** One `/readyz` in 2 s from each idle client. A client that is suspended while all of its gateways move still needs a name that lasts.

**Test.** `test_idle_clients_learn_where_the_gateways_have_moved` in `tests/test_doubt.py`, for Python and Rust; `clients/typescript/test/doubt.test.ts`.
