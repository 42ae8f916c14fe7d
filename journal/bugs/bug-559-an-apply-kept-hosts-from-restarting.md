# Bug 559: an accepted apply kept hosts from restarting

**Found by** a stress test of growth.

**How it showed.** At a limit of 4,096 open files, `apply` added 200 sources, and the cluster served. Then no host would start again.

**The cause.** Only `up` compared the layout's need with the limit, and only at a start. `scale` and `reshard` had the same fault, by their nodes. A join or a drain adds no node, and every host is held to the need of the whole layout, so moves do not have it.

**The fix** has two halves, and each is needed.

1. Supervisors report their limits. A gateway refuses a change that would take the need beyond the lowest, counting the nodes that are only wanted as yet. It checks before it stages, since a source keeps its log even if its revision is discarded.
2. A host that has run is held only to the layout with which it first did, which `cluster.json` has. Beyond that it warns, and starts. That covers a host that was not heard at the change, and a cluster that 0.7.0 has let grow.

| option | why not |
|---|---|
| Only refuse the change. | A host that is down cannot be asked, and to need every host for an `apply` would be worse. |
| Only warn at the start. | The need is real once the logs are busy, and the operator should hear of it before the sources exist. A limit of 64 should still be refused. |
| Let the rollout refuse, which has the reports. | By then the logs have been added for good. |
| Keep each host's limit in the catalog. | It would survive the restart of all log servers, but every start with another limit would change the catalog. The second half makes it unnecessary. |

A change that needs no more files than the cluster does already is always taken. A new version of a program has nodes beside the old, so at the limit even that is refused until the limit is raised.

**The tests.** `tests/system/hosts/test_a_host_restarts_after_an_accepted_change.py`.
