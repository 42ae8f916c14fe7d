# Bug 18: `show` read a removed source in place of a program

**Found by.** The review of 0.2.0.

**How it showed.** A revision removed the source `hosts` and added a program of that name. `show hosts.e` gave the source's old rows.

**The cause.** `show` looked among the sources first, and a network keeps those that have been removed.

**The fix.** It looks among the programs first. A removed source is still shown while no program has its name.

**The cost.** None.

**The test.** `show_takes_a_program_before_a_removed_source_of_its_name` in `cli/tests/cluster/names.rs`.
