# Bug 170: after the sources' logs were put back, the undone history was served for some seconds

**How it showed.** A cluster with six log servers was stopped, the three folders of the sources were put back, and it was started. For 1 to 4 s, cursors and answers of the undone history got `200`.

**Found by.** A tester, who held a record of clients' requests to the promises.

**The cause.** [Bug 14's fix](bug-14-restored-source-logs.md) holds back a source's writes until it has been compared with the cuts, and nothing else. The cut log, the evaluators and the gateways went on with what they had.

**The fix.** A gateway asks the cut log for its tip before it serves an answer or a cursor. The leader now keeps that question waiting while any log that has had a write is in doubt (`log/src/read_gate.rs`).
Each log's leader says at every tick whether it is, in a message of format 8. The log servers' own questions do not wait, as the comparison needs them.

**The cost.** After a start, reads wait for the last source's election and comparison. If a source's log is down when the cut log's leader has just started, new watches and answers wait, or get `503`, for 10 s.
Open streams and writes go on. So it is when a source's three replicas have all restarted, for as long as the comparison takes.

A restore still cannot take effect before its log has a leader. If that takes more than 10 s, or if the cut log has run throughout, the old history is served until then, as it is while any source is down.
The two cannot be told apart from outside, so the only other choice is to serve nobody while one source is down. That is given up: `tests/bugs/open/170_…` is expected to fail.

**The test.** `crates/sim/src/undone.rs`, and for a log that comes late, the one in `read_gate.rs`.
