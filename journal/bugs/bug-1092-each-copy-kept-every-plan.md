# Bug 1092: each copy kept every program's plan

**Found by** a comparison of 0.8.0 with 0.7.0, on workloads that neither was tuned to.

**How it showed.** With 400 programs, idle copies took 4,669 MiB where they had taken 820.

**The cause.** Since images came, a node's role got a clone of the catalog, and the original stayed on the stack for as long as the process ran. Relays and log servers kept their first catalog in the same way.
Also, an evaluator keeps the network under which each query was registered, and each had its own copy of all plans.

**The fix.** The role is made in a function that returns before it runs. A node gives memory back after each later catalog, and a later catalog's networks share the plans and files of the one before.

**The result.** With the reference at scale 1, programs take 3,800 MiB in place of 4,500. An idle program of one rule takes 0.57 MiB alone, 0.8 beside 400 others, and 1.0 after three later catalogs. Part of that is the addresses of all nodes, which it still keeps. An evaluator of that network grew by 7 MiB with each revision, and now by 1.

**The tests.** `tests/system/size/test_a_program_does_not_keep_the_rules_of_all_others.py`, and `revisions_that_leave_a_file_alone_neither_store_nor_pack_nor_hold_it_again` in `topology`.
