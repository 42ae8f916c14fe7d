# Bug 208: a joined host that restarted waited 35 s for each gateway that hung

**How it showed.** With the three gateways of its `--join` paused, a host started no node for 105 s, and logged nothing.

**Found by.** The outside check of the promises.

**The cause.** It asks for the catalog with a timeout of a second, but the client looks at that only after an attempt at each gateway, and an attempt had 35 s.

**The fix.** An attempt of that question has 3 s, or the client's timeout if that is longer.

**The cost.** A gateway that takes over 3 s is passed over, and the host goes by its folder until the registry tells it more.

**The test.** `tests/bugs/208_joined_host_waits_for_no_hung_gateway.py`.
