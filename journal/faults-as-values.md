# Faults as values

**The problem.** Expansion turns each generator and aggregate into a literal of its rule. A literal that does not hold ends the instance, wherever the expression stood. That is wrong within a `coalesce`, which must pass over a fault and must not look at a fallback
that it does not need. It is wrong under a negation too, whose `count` leaves out a way without a value. These were bugs 1023 to 1026. The reference evaluator starts from the expanded clauses, so it agreed.

| option | |
|---|---|
| refuse generators and aggregates in those places | Stored rules have them, and must go on. A negated `json_keys` is the manual's own example. |
| a clause for each argument of a `coalesce` | An aggregate's body has no alternatives, and each `coalesce` would double a rule. |
| a relation with a default for each group | It needs the groups beforehand, which a recursion may not have. |
| **keep the fault in a variable, and raise it where the expression stood** | Chosen. |

**How.** The rules that derive errors could already split an expression into its fault and an arbitrary value. That is now done on clauses. A range whose bounds have a fault, or that is not needed, has the one number 0. An aggregate holds for every group,
with a default and a flag: two more ways to read the table that it has anyway. `Raise(value, fault)` joins the two again, so `coalesce` and the rules of errors see an ordinary expression. An overflow within such an aggregate is found by a `count` for each case that would have been an error.
A negation gets a second `count`, of its malformed ways. No rule without these forms is expanded differently.

**A missing member.** Under a negation it is passed over, as before, since "no key is `Owner`" should hold of a machine without tags. In the first argument of a `coalesce` it falls back, as the manual says of every missing member. Only an empty array gives no row there.

**What went wrong on the way.**

- With the second count first, the real one was never demanded for a malformed document, so the metrics missed it. It now comes second, and is demanded only where the negation would hold.
- The added literals took from a query's budget: one random rule no longer compiled. Lowering such a text may now take 32 times the steps. Of the four widest queries that 0.8.0 takes, two were refused at 8 times, and some still at 16. They take 36 to 105 ms on a busy machine.
- The counts of an aggregate repeat what is within it, so nesting doubles them. A test of deep nesting filled the memory. They now have a limit, which such nesting reaches between the depths 9 and 15.

**The tests.** `engine/tests/delta/syntax/` writes random rules as trees, and walks those with an interpreter that shares only the functors with the compiler. The reference, a program, three workers, a query and a read with a parameter must agree with it through four
changes, and each row must have an explanation. It passed 12,000 seeds, and runs 1,500. Where a guard might excuse an overflow, the interpreter abstains, and the evaluators are compared with the reference.

**What is stored.** As for [negated ranges](negated-ranges.md), the cut log remembers its last cut before format 13, and a plan says whether it has one of the corrected forms. Only cursors up to that cut and behind such a plan are refused, acknowledged ones too.
Of 4,801 random rules, 715 had another answer in 0.8.0, and all of those were flagged. Another 715 were flagged though their rows happened to agree. Images are only for the build that wrote them, and a restore ends every cursor. An archive is evaluated with the present meaning.
