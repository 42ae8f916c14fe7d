# Bug 30: the clients guessed a retry from equal content

**Found by.** The review of 0.2.0.

**How it showed.** After `Unavailable`, Python confirmed an insert that the program had deleted since, and wrote nothing. Python and TypeScript both wrote twice when another write came before the retry.

**Cause.** Each remembered only the latest write that was given up, and took any equal call for its retry.

**Fix.** `Unavailable` has a `receipt`, which is the explicit retry. Every write that ends without its outcome is remembered until a caller has that. An equal call waits for it, and reads the log after it (`undoing.py`, `undoing.ts`). If nothing has changed its rows since, a retry and a new write come to the same, and it gives the first position. If the same producer has changed them by a later call, the program has moved on, and it is a new write. Otherwise it fails as `Ambiguous`. Rust never guessed, and has `Client::number` for a write that can be repeated.

**Cost.** A repeated call reads up to 100,000 transactions of the log, and may fail where it used to answer. A program that undoes a write while it still means to retry it must use the receipt.

**Test.** `test_an_equal_write_is_a_retry_only_while_the_first_stands` in `tests/test_doubt.py`, and its twin in `clients/typescript/test/doubt.test.ts`.
