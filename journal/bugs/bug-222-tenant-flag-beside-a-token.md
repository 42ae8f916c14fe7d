# Bug 222: the commands ignored `--tenant` beside a token

**How it showed.** With the operator's token in `CUTWATER_TOKEN`, `cutwater answer alarms --tenant acme` printed the operator's query of that name, with every tenant's rows. `query remove` deleted that query, and left acme's.
Likewise, `CUTWATER_URL` and `CUTWATER_TOKEN` sent a `cutwater write --data staging` to the environment's cluster.

**Found by.** A tester of the clients.

**The cause.** A token took the place of the subject, and gateways that of the folder, without a word.

**The fix.** Both are contradictions, and are refused with what to leave out. `--tenant` is accepted beside a token whose claims name that tenant and nobody else.
`--data` is accepted beside `CUTWATER_URL` if it gives the secret, or has one of those gateways.

**The cost.** `--tenant` must be left out beside an identity provider's token that also names another subject, in whatever claim.

**The test.** `tests/bugs/222_flags_are_not_overridden_in_silence.py`.

**A later attack.** A tester of the fix found that `cutwater token --data staging` still signed with `CUTWATER_SECRET_FILE`. It is now refused if the two secrets differ. The test is `222_a_token_is_of_the_cluster_that_was_named.py`.
