# Bug 1330: a long text in many rows killed a shard

**Found by** an independent test of the dearest inputs. 0.8.0 has it too.

**How it showed.** A program joined a tenant's text of 1 MB with 3,000 of its rows. Under a `ulimit` of 2 GiB both evaluators of the shard aborted again and again. The program took 60 MiB, and set nobody aside.

**The cause.** A table has a word for each text, but a stream has the text in each row, and an evaluator holds a cut's rows whole. An output that is not stored counts with those bytes against `memory`. A stored one counted only with its table.

**The options.**

1. Let streams and evaluators share a text among rows. That changes every encoding, and a recomputation, a tally and an answer would still hold each row whole. Not built.
2. Limit what one cut puts out. But rows can come a few at a time, and then one delete or one load has them all. Not built.
3. Add the stored outputs' bytes to the program's memory. That doubles the charge of ordinary programs, and sums up tenants who are at different shards. Not built.
4. **A limit of its own, on what each tenant has of long texts.** **Taken.**

**The fix.** Once a step's tables are complete, the engine counts what the texts in its stored outputs have beyond 256 bytes, by tenant, or by output where there is none. One that is beyond the program's `memory`, and beyond 1 GiB, fails the step
as for lack of memory, before any such row is sent. A quarter of a `ulimit` applies if it is less. The count is exact, so it needs no margin, and names all tenants at fault. A replay of the cuts before format 13 has no such limit, nor has the load of a finished cut.

Its sibling: for an output that is not stored, blame went by a sample of rows, and so fell on a tenant with many short ones. Long texts now count exactly there too.

**The cost.** A program that has never had a text of over 256 bytes does nothing more. Any other looks at the length of each text in each changed row of its outputs, which was not timed.
A tenant that is beyond the limit at the upgrade is set aside at the program's next change, though its evaluators may have had the memory. For a cut with 265 MB of such texts an evaluator took up to 650 MiB. The limit does not bound the sum over tenants: see [1040](bug-1040-a-storm-killed-a-shard-for-good.md).

**The tests.** `tests/system/memory/test_a_tenants_long_text_in_many_rows_kills_no_evaluator.py`, and `crates/engine/tests/delta/long_texts.rs`, with a planted bug.
