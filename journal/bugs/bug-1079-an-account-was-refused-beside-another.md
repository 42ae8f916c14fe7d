# Bug 1079: an account was refused beside another of its tenant

**Who found it.** An independent test of the commands.

**How it showed.** While a large `--replace --where tenant=acme --where account=1111` ran, a small one of account 2222 exited with 1.

**The cause.** The command compared producers' names, which have only the first value in full.

**The fix.** That of [bug 1112](bug-1112-a-small-replacement-landed-inside-a-large-one.md): the log compares all the leading values of the two clears. It costs nothing more.

**The test.** `test_accounts_of_one_tenant_are_replaced_side_by_side`.
