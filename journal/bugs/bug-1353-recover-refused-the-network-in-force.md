# Bug 1353: `recover` refused the network in force

**Found by** an independent test of the clients and connectors.

**How it showed.** A network of 0.8.0 had an `explain` that this version does not grant. `up` and `restore` took it, and `recover` did not.

**The cause.** `recover` checked the network as a new one.

**The fix.** It does so only if the folders have catalogs, and none has that network. Rules that 0.2.0 gave another meaning are still refused.

**The test.** `tests/system/restore/test_recover_takes_the_network_that_is_in_force.py`.
