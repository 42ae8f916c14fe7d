# Bug 615: a deletion changed an earlier verdict

An evaluator dropped a deleted query as soon as the registry told of it. A copy that was behind then judged earlier cuts without that query.
A text is free while it is in an own view that some query reads. So the late copy charged texts that its twin had found free, and ended another query for good.
A failure that the other copy had logged did the same.

A verdict that is too mild does no harm: the twin's failure is logged, and both copies follow it. So a late copy only must not be stricter.
Reading the verdict gave two ways in which a tenant can fare worse without a query: the texts, and a tenant beyond a lowered quota, which may grow one query by what another frees.

| option | why not |
|---|---|
| Evaluate every query up to the cut of its end | Deleting a runaway would not stop it, and every replay would run each runaway again. |
| Judge mildly before that cut, as after a restart | The registry is nearly always a few cuts ahead. A tenant that kept deleting queries would never be held to its quota. |
| Count the query's views as read up to that cut | Chosen, with the size that the tenant had. |

That alone is not enough. If the *own* view is the late one, its rows have to be awaited too, or the texts are not there to be free.
But deleting the reader of a lagging view has always freed its tenant. It still does if no query of the tenant has texts from elsewhere: a constant, a functor or a public view.
Any other tenant waits for the view up to the deletion's cut, and its fork serves the other queries meanwhile, as it did before the deletion.

A query that ends before it has been compiled is not compiled for this. Every view whose name is in its text counts as read.
