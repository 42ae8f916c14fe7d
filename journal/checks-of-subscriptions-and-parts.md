# The promises after subscriptions, causes, parts and pairs

This check is model-made, by a reviewer that wrote none of that code. It used debug builds on a machine with a load of 40 to 300, so it judged no latency. [The changed tests](changed-tests.md#from-3bf7f07c-to-d4d0bad9) have their own review.

## A record for the new promises

No checker from outside knew `now()`, causes or subscriptions. `record.py` has 2,600 lines and a model without time, so they got a hunt of their own, `consumers.py`.
It lists every cut from `/v1/cuts`, and so knows each diff and cause that must come. Its sabotage spoils twelve things, and all are noticed. At first one was not: nothing said which queries a subscription with `"*"` had.

It was itself wrong twice. It demanded changes of queries within a merged diff (seed 310023), and ended a gap with its row and not with its trial (310040). Both seeds hold since. Its checks of revocations and of pairs have not been seen to fail.

## Runs

| commit | held | did not |
|---|---|---|
| e55e4b5f | `workers.py` 310001; `record.py` 310002, and with `--disks` 310005; `hunt.py` 310003; the audit of `estate` 310004 and of the storm 310006; `consumers.py` 310010; 240 simulated seeds | `consumers.py` 310011: **277** |
| 9898ce95 | `consumers.py` 310021 with `pair`, 310023, and 310031 with `revisions`; `undo.py` 310025; `record.py --clocks` 310026; `hunt.py --bulk` 310027; `races.py` 310028; 700 seeds | |
| d034018e | `consumers.py` 310041; `record.py` 310042; `rules.py` 310043; 448 seeds | the seeds 31020084 `--tenants` and 31022007 `--workers` |
| a35d1ade | `consumers.py` 310040 and 310051 with `sinks`; `changes.py` 310024; the probe, once its new check parsed its reply | `consumers.py` 310011: **280**; `previews.py` 310052: **281** |
| an early form of the floor's way through relays | `hunt.py` 310060 and 310062; `record.py --disks` 310063 | `record.py` 310061: **282** |
| e88e425a | the audit of the storm 310070; `hunt.py` 310071 and 310075; `changes.py` 310076; `record.py` 310072 and 310074; `consumers.py` 310073; 300 seeds, and 31020084 | 31022007 |
| d4d0bad9 | a short audit of `estate` with six faults, 310080; `hunt.py` 310081; `record.py` 310082; `consumers.py` 310011, and 310083 with all four words; 150 seeds, and 31022007 | |

The other audits had `--faults all,corrupt --hosts 3` and clingo, and those of the storm revisions and faults of relays too. `hunt.py` had `--relays --pipelines`. No run lost a write or gave a wrong row.

| bug | effect | state at 2beac463 |
|---|---|---|
| 276 | The upgrade ended stored queries, as the code that finds overflows counted against `memory`. A loosened test showed it. | fixed |
| 277 | A subscription sent events while a member had no answer, if it had the same queries before and after. Their cursors got `410`. | fixed |
| 280 | A subscription's cursor of 4 s got `410` from a gateway that had yet to hear of its cut. | fixed |
| 281 | A revision ends two gaps, and takes a tenant beyond `rows`. Its preview lists one query as broken, and another is ended. So too on 3bf7f07c. | open |
| 282 | A gateway that has heard no cut answers a retry with the right position, but with a `history` that names no cluster. 3bf7f07c has the same code. | open |
| 31020084 | A program stayed failed for all, though only one tenant ran away. | fixed |
| 31022007 | A common relation runs away, and three tenants are blamed in turn. They return at three cuts, where the checker expects one. | the checker was obsolete |

For 282, a gateway first refused writes until it knew the epoch (686e649e). That was wrong, as four tests showed: one that starts while the cut log is down must take writes.
It now asks the source's leader for the epoch, after the write. A history names none only if that leader has heard no cut either, or is lost just then. Such a history is still good.

281 has since been fixed. The preview rebuilt waiting queries one by one, and listed the first that did not fit; an evaluator rebuilds them together, and ends the one that has grown most since the gap began.
Where they do not fit, the preview now evaluates the tenant before the gap and does the same. Sorting by the growth of the answers would have been cheaper, but misses inner relations and the queries that did not wait.
Once the streams have dropped that cut only the evaluator knows, so the tenant's other queries are listed as undecided.

## Not explained, and not checked

- On a35d1ade, seed 310051 got 253 writes through and no `apply`, and recovered once the faults ended. On 04aa0efc it got 2,604 and eleven. The first run had a load of 300, and its logs are gone.
- No record under faults has held diffs, the Postgres sink, silent sources, `/stoppable`, or `now()` with wrong clocks.
