# Bug 230: a request ended because another gateway answered sooner

**How it showed.** On a busy machine, `a_watch_waits_for_its_positions_for_as_long_as_its_gateway_does` failed once with "another gateway answers sooner; is the cluster up?".

**Found by.** A developer, in a run of the tests.

**The cause.** The Rust client breaks off an attempt when its checks find a better gateway. It counted that as the last attempt if it had been given one address and its timeout was over, as it is after 5 s of a command's wait. So it never asked the better one.

**The fix.** That one gets an attempt, as after a redirect.

**The cost.** Such a request may take one attempt longer to fail.

**The test.** `tests/bugs/230_a_request_goes_to_the_gateway_that_answers_sooner.py`.

**In Python.** A tester of the clients found the same there, and it has the same fix: `tests/bugs/by-hand/230_python_*.py`.
That tester also found that both clients gave up if their only named gateway died after a rightful wait. They now make two attempts at least, if they know another: `tests/bugs/by-hand/230_the_only_named_gateway_dies_late.py`.
Both are run by hand, as attempts that a client has made for short stalls count among those two.
A Python call with `timeout=0`, and each attempt of a producer, makes no extra attempt.
