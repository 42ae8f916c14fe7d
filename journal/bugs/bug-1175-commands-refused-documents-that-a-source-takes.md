# Bug 1175: commands refused documents that a source takes

**Found by** an independent test of the fixes to the clients and commands.

**How it showed.** `write --preview` refused a document that began with `$serde_json::private::RawValue`. `write --file` and `test` refused one of 126 levels.

**The cause.** The gateway read a `suppose` as a `RawValue`. And `serde_json` reads 127 levels, of which a transaction takes four.

**The fix.** The gateway uses `RawJson`. `exact_json` carries whatever begins at the last level as text, as it does a long number. To lift the library's limit was not chosen, as deep input would then overflow the stack.

**The cost.** A Rust program sees such a part of a document as it sees a long number. The gateway's reading of a `where` is unchanged, so that name is still refused there.

**The test.** `tests/system/clients/test_the_commands_take_every_document_that_a_source_does.py`, and `so_is_a_document_of_any_depth` in `api/src/exact_json.rs`.
