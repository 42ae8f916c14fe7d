# Bug 396: two copies saved unlike answers as one

**Who found it.** The simulation, at seed 771001443 of `--tenants` on 0885b619.

**How it showed.** An evaluator panicked as it sliced an empty answer from offset 6.

**The cause.** Any copy may go on with an answer that another has begun to save. But a starved program's gap had begun at a served cut ([bug 80](../README.md#bugs)), so the answer now lacked a tenant that the first six bytes had.
The registry did not compare the two. With a longer answer it would have joined the pieces of both, and a merged diff from there could have been wrong. That was not seen.

**The fix.** The registry tells a copy where to go on only if the size is the same, and for a gap answer also the note, which names the absent tenants. Otherwise that copy gives a gap answer up, and postpones an
acknowledged one, so that the floor does not wait for it. The first copy may still finish. Only replies have changed, so old entries keep their effect.
To let the later answer replace the earlier was the other way, but two copies would replace each other's for ever.

**The cost.** A cursor at such a cut may be lost, as bug 80 has it anyway.

**The test.** `no_evaluator_is_told_to_go_on_with_an_answer_that_is_unlike_its_own`, in `log/tests/logs/registry.rs`, failed before the fix. The evaluator's side was checked only by the seed. It has not been tried on real processes.

**Answers of the same size** were still not told apart. Now a copy that asks where to go on is also told the CRC-32C of the bytes so far, and goes on only if its own answer begins so. A piece is taken only at the very end,
so a copy asks again whenever another has come between. The whole is therefore the answer of the copy that finishes it. This needs no new entry, and covers answers that were begun before the upgrade.
The test is `an_evaluator_finishes_an_answer_only_if_its_own_begins_in_the_same_way` in `query/tests/query/registry.rs`. It fails without the comparison.
