# Bug 274: a worker lacked a deadline

**How it showed.** Random programs with `now()`, with and without `workers`: with them, a row stayed though its deadline had passed. No release had it.

**The cause.** Where no one atom had the deadline's variables, the [list of deadlines](../time-in-rules.md) was derived from a copy of the whole body. That copy got intermediate relations of its own. The analysis of columns leaves the list's rule out,
so nothing tied those to the rule's key, and they were divided by another.

**The fix.** The list is always a projection of one atom that the rule itself reads. If there is none, the body first becomes a relation. That also spares the second join.
