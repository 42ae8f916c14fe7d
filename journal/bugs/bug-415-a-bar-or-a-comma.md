# Bug 415: `--replace` split the output of `psql -At` at a comma

**Found by** an independent test of the clients and connectors.

**How it showed.** `vm-1|Smith, Jo` became the row (`vm-1|Smith`, `Jo`), without a warning.

**The cause.** The search for a second delimiter that fits left the bar out, for the sake of values like `auth0|123`.

**The fix.** A bar that fits too is a doubt, so `--replace` refuses and a plain load warns. It does not fit if it is within quotes, or would leave no integer for a number. A line without another delimiter is still one symbol.

**The cost.** To replace two columns of symbols from a file that has no header and begins like `auth0|123,admin` takes `--delimiter ,`.

**The test.** `tests/system/files/test_a_doubtful_delimiter_replaces_no_relation.py`. It fails without the fix.
