# Three leads in the language

None of them is a bug today.

- **`range(x, x, 0)` gives nothing.** The manual said that `to` is left out, and that a step of 0 gives only `from`. Here the two conflict, and the first is meant: `Steps` says so, and `a_negated_range_has_the_steps_of_any_other` pins it.
  To change it would change the answers of stored rules. The manual now says which holds.
- **`share_relations` might lose an overflow between workers, like bug 297.** It replaces a relation only by one with the same rule, and `Division::hidden_from` looks at the plan after that.
  `workers_meet_the_overflows_of_one_process_where_rules_share_their_parts` compares three workers with one process, on random pairs of rules that have most literals in common. It found no difference.
- **The clock was found by a search of a query's text.** The fix of [bug 293](bugs/bug-293-a-constant-taken-for-a-placeholder.md) had already given that to the lexer.

**A fourth was a fault of a test.** At seed 700951 of `a_tenants_queries_agree_with_the_reference`, a query ended for an overflow, as it must, but named the rule of `r1` where the reference named that of `r0`.
The two do not depend on each other, so the numbering of relations orders their strata. The reference had another text, which declares the inputs first, while a query numbers its views last.
The reference now gets the query's own text, and the errors must still be equal.
