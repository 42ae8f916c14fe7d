# Bug 479: a pipelined write behind a refused one got `409`

**Found by** a reading of the fence against old catalogs, and then reproduced.

**How it showed.** A log refused a write as it applied it. The next of that pipeline got `409`, which says that another write has taken its predecessor's `seq`, though none had.

**The cause.** The leader gives a write its turn once the predecessor is proposed. A fence that is just ahead in the log, or `if_positions`, may still refuse that. The state machine then called the gap a conflict.

**The fix.** It answers a gap before such a write as the leader does when the predecessor has not come: with `503`. Only the reply differs, so old entries keep their effect.

**The cost.** None.

**The test.** `tests/system/gateways/test_a_write_behind_a_refused_one_may_be_sent_again.py`. It uses `if_positions`, which needs no race. It failed before the fix, and passes with it.
