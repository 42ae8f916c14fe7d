# Bug 1173: replacements used up a tenant's producers

**Found by** an independent test of the fixes to the clients and commands.

**How it showed.** After some 80,000 different `--where`, a tenant's `write --replace` got `429 too_many_facts` for each new one, for good.

**The cause.** Each `--where` has a producer's name of its own, by which a later command fences an earlier one of the same rows. Such a name lasts, and a tenant has room for only so many.

**The fix.** When the name is refused, the command takes a temporary one, which all commands for those rows share for an hour. It first fences that of the hour before.

Not chosen:
- A random temporary name. The write of a command that was killed could then land after that of its successor.
- The hour's name from the start. That weakens the fence for everyone, and the command cannot always tell that its token is a tenant's.
- A fixed number of names, by a hash. Replacements of different rows would fence one another.

**The cost.** Once the room is full, a command does not fence one that began over an hour before, or by a clock that is in a later hour. The names that filled the room stay, so the tenant's other new producers must be temporary too, unless its quota is raised.

**The test.** `tests/system/files/test_a_tenants_replacements_do_not_use_up_its_producers.py`.
