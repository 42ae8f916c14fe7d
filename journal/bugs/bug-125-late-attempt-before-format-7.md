# Bug 125: until format 7 was in force, a late request still undid a later one

**Found by.** A tester, who held a record of clients' requests to the promises.

**How it showed.** As [bug 16](bug-16-late-request-undoes-a-later-one.md), during an upgrade: a gateway was cut off for 3 s, and afterwards a `DELETE` that its client had given up removed a new query of that name.

**The cause.** Before format 7 a name has no version. The gateway read nothing, and handed the request to a link that had stalled.

**The fix.** It first makes a read that every format has. A request is dropped when its client hangs up, so one that meets a stalled link is never sent.

**The cost.** One round trip for each `PUT` and `DELETE` of a query, as format 7 has anyway.

**The test.** `tests/bugs/125_late_attempt_before_format_7.py`.

**Still open, and given up.** A stall that begins between that read and the request, or on the way to the gateway, still does it. No fix is possible in those formats: a replica of 0.2.0 may lead,
their entries have no room for a condition, and so a late request cannot be told from a new one. To refuse every `PUT` and `DELETE` during an upgrade would be worse. It ends when format 7 is in force.
`tests/bugs/open/125_attempt_held_up_on_its_way_before_format_7.py` shows it, and holds with `FORMAT=8`.

**Since format 10** no earlier build is talked to, so this has ended, and its code and tests are gone: see [one spoken format](../one-spoken-format.md).
