# Following the manual as it is written

After the manual's rewrite, a reader who wrote none of it typed its commands. The binary was a build for tests, copied out of the checkout; `cargo install` and systemd were not used.
The README and the tutorial were played by `tests/test_documents.py`. The runbooks ran on [the rehearsal's](../docs/deployment.md#rehearse-on-one-machine) three hosts, once each, and a query was read afterwards.

| page | worked as written |
|---|---|
| runbooks | a host that is killed, and one with an empty disk; another secret; edited quotas; a damaged file of a log; no quorum; a cluster that waits, and `reseal`; `do-without`; a tenant that waits; an open transaction; a held diff; a raised quota; a full disk; restarts in turn; new disks; both ways to change the secret |
| hosts | adding, growing from one, draining a live and a dead host, adding it again, gateways, log servers, shards |
| backups | to a file and through a pipe; a restore; `recover` from running servers and from a folder |

**What it found.**

- The example `scale --log-servers 12` is refused for the rehearsal's network, which can use 9, and the page named no such limit. The example is now 9.
- While all log servers were below their watermark and every write got `503`, `status` showed all nodes healthy and no reason. That was [bug 851](bugs/bug-851-status-hid-a-full-disk.md).
- A host with another secret logged that 868 times in six seconds. Now each node warns of a peer once a minute.

**Not followed:** lost writes that a host knows of, late diffs, a program that fails for all tenants, a floor that does not rise, and images. Each needs a load or a history that the rehearsal lacks. The pipe was through `gzip`, and not `age`.
