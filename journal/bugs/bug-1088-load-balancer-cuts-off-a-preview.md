# Bug 1088: behind the manual's load balancer, a long preview always got `504`

**Found by.** An independent test of deployments.

**How it showed.** With nginx's idle timeout at 11 s, as the manual allowed, `apply --preview` of a slow rule never succeeded. `deploy/haproxy.cfg` allowed 60 s.

**Cause.** The manual's 10 s were those of a stream. A preview, `ask` or a backup may be silent for ten minutes, and a read for 30 s.

**Fix.** The manual asks for ten minutes, and the configuration has eleven. The gateway could send blanks while it waits, but it would have to send `200` first, and a preview that then fails could no longer be a `429`.

**Cost.** An operator must raise the timeout. A proxy keeps a request to a hung gateway for longer, unless its client gives up.

**Test.** `tests/system/gateways/test_a_proxy_waits_as_long_as_the_commands.py` holds both numbers to the client's timeouts. It runs no proxy.
