# Bug 1334: every node held the plans of all revisions

**Found by** an independent test of the dearest inputs within the stated limits.

**How it showed.** Under 400 MiB a process, each `apply` of 620 kB of rules added 30 MiB to every log server, gateway, evaluator and examiner. From about the ninth they aborted, then `up` did, and it did not start again under that limit. 0.8.0 has it too.

**The cause.** The catalog has the network of each revision within the retention, and each network had its programs' plans, at fifty times their text. Every node unpacked them all at each step of a rollout, beside its present copy. Their number was bounded, and their size was not. [Bug 1092](bug-1092-each-copy-kept-every-plan.md) had ended this only for programs.

**The fix.** A network has [each plan compressed](../packed-plans.md), and a process unpacks one only when it reads its rules. `up` packs each revision as it compiles it, so a cluster that is stuck starts again. A node reads the shared catalog into one buffer, where it made three copies.
The replaced revisions within the retention may come to 32 MiB, packed. Beyond that an `apply` gets `409` until the floor has passed the oldest, as it does beyond 256 revisions. A rollback is taken up to 64 MiB.

**What is left.** Each step of a rollout still logs and reads the text of all those revisions. In a debug build, a log server took 0.15 s for the first such `apply` and 1.8 s for the 37th, which is near the bound.

**The tests.** `tests/system/memory/test_a_series_of_applies_kills_no_node.py`, and in `topology`, `no_step_of_a_catalog_unpacks_a_plan` and `large_replaced_revisions_admit_only_a_rollback_until_the_floor_has_passed_them`.
