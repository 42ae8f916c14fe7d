# Three things that were passed over in silence

A trial of the product as a new user found all three.

**`?dry_run=true` committed a write.** Unknown parameters were ignored, and so was a misspelt `at_least`. `deny_unknown_fields` on each handler's parameters would miss the routes that have none, which the write was.
So one check reads the OpenAPI document, where the token is checked: what is not documented is refused, and the document cannot fall behind. That showed one undocumented parameter, the `tried` of a redirect. A layer around the router was the other option,
but would have answered before the token was checked. The console's files are no part of the API, and take any parameter.

**`--tenant` beside another's token** was first ignored (bug 222), and then compared with the token's claims by the command. That was a guess, as only the gateway knows which claim counts: a token of `globex` with `acme` in any other claim could pass, and one of `acme`
with `"role": "operator"` was refused. The command now sends `Cutwater-Subject`, and the gateway refuses. Asking the gateway who the token is would have cost a round trip.

**Two instances of the recipe for acting once acted twice,** and so did two of the example. A lock or a lease would need a timeout, and a paused holder would still act. So the transaction moves the cursor only from the one that the event follows, and the loser reads the cursor anew.
The example used to forget a cursor that was gone by storing null. A paused instance could then match that null with an old snapshot, so it now only remembers which cursor is gone. The recipe for replacing a query became one such transaction.
