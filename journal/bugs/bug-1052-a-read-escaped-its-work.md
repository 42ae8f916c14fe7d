# Bug 1052: a read with a long key escaped its work

**Found by** an independent test of quotas.

**How it showed.** A read with a `limit`, which searched a million times by a text of 1 MB, had no answer within 20 s. Without the `limit` it took one.

**Cause.** Such a read hashes every key that it has searched for. For a text that the tenant lacks, it took the digest anew for each key, and was not charged.

**Fix.** The digest is taken once, when the read first has the text.

**Test.** `system/reads/test_a_read_keeps_to_its_work.py`.
