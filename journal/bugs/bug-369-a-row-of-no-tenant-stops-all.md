# Bug 369: a row that names no tenant stopped all tenants

**Who found it.** An independent test of programs.

**How it showed.** An overflow or a runaway in a row whose tenant was empty, or over 1,024 bytes long, failed the program for all.

**The cause.** A stream marked a gap for all by the empty name, and a long name cannot go into every notice. So the engine blamed nobody for such rows, and gave them no turn.

**The fix.** A stream's mark for all is a number, which no name can be. `rows::Owner` says whose a row is: a tenant's, or else the operator's, who alone can read it. Those rows are set aside together, under the operator's name.

**The cost.** The operator's queries wait for them even with `partial=ok`, as they did. The status lists the wait under the empty name.

**The test.** `test_only_the_operator_waits_for_a_row_that_names_no_tenant`, which was seen to fail before the fix.
