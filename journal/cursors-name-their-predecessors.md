# Cursors name their cluster's predecessors

**The problem.** After a restore, the old cluster may return, and nobody may have told it anything ([bug 1350](bugs/bug-1350-a-replaced-clusters-sink-took-its-target-back.md)). Its readers then find a cursor that it does not know, as the new cluster's did.
One must take a snapshot, and the other must not. All that the two share is the target, and all that a webhook or a recipe stores there is the cursor.

**The options** were weighed by cases, and only the last was built.

| option | where it fails |
|---|---|
| Stop serving once an archiver has noted `Replaced`. | The sink may be first, and a backup in a file has no archiver. |
| Compare the cuts' times or numbers. | The old cluster goes on counting, and clocks may be wrong. |
| Count the restores, or compare the epochs. | A second restore, of an earlier backup, has the lower count, and must be followed. |
| Let the target remember the histories that it has left. | A target that is new has left none. The old sink would take it, and then lock the new one out. A receiver has no room for the list. |
| Take over a foreign cursor only until the subscription is first acknowledged. | The old sink may never have run. And a cursor of a retired secret, or a target that is restored itself, looks foreign too. |
| The cursors name the clusters that theirs descends from. | It says nothing of two that are not in one line. |

**The choice.** The last refuses only on proof, so whatever was followed before still is. And as the gateway decides, it covers every reader.

A cluster is named by a branch of its cuts. Its epoch would not do: two restores of one backup share that, so the second would take itself for the predecessor of the first one's successor.
The catalog's digest would not either, as a cluster that is set up anew has the same. The names are in the catalog, which every gateway has from its start. `recover`, and a restore of an archive at an earlier cluster's time, leave one more in the backup's cut log.

A repair begins an epoch and forgets the branches, so a predecessor that is repaired after the backup no longer knows its name. A restore of the archive's last cut is open to that only if the repair comes after the restore.

**What failed.** The further name was first a field of the backup's header, and the catalog's list was left out while empty. Both have positional encodings, and no node started.

## Strangers

For clusters that are not in one line ([bug 1433](bugs/bug-1433-two-clusters-take-one-target-from-each-other.md)), the fifth option was added later. Its trouble was to know what is foreign.

| a cursor is foreign if | where that fails |
|---|---|
| it gets `410` | One that has expired does too. |
| its MAC fails, while that of the acknowledged one passes | It needs no new format. But a target that is put back to before a restore or a new secret is locked out. So is a restored cluster, once its predecessor has found the target empty. |
| it has a name that is neither the cluster's nor a predecessor's | A repair forgets the name. Only this was built. |

The name is the first branch, as for the predecessors, and is not signed, so it outlasts the secret. A subscription's `acked` has it only if that is of the present epoch. So the sink compares two cursors, and asks nobody.

The gateway does not apply the rule. A subscription may have several readers with cursors of their own, and after a repair each must get its `410`, whoever has acknowledged first.
An order for a snapshot is no way round it, as the old cluster may have had one open when it was lost.
