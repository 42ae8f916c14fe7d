# Bug 1022: `. param` hid a query's parameters, and `why` killed the examiners

**Found by** an independent test of the language.

**How it showed.** The query was registered, its answer was served empty, and each `why` ended an examiner.

**The cause.** The registry looked for the substring `.param` before it parsed, while the parser allows a space or a comment after the dot.

**The fix.** The parser alone says whether a query has parameters, also for each query of a stored snapshot. So `answer`, `why` and watches get `409 has_parameters`, and a read works.

The same test decided which queries a subscription takes, and an entry in a log keeps its effect. So the log still goes by the spelling there, but a subscription's readers are not told of a member that has parameters, and no new query may split the word. To accept it would have taken a second form of four entries, for a spelling that has never worked.

**The cost.** A new query with `. param` gets `400`.

**The test.** `test_param_is_one_word` in `tests/system/reads/test_a_parameter_is_a_constant.py`, and `tests/system/upgrades/test_expressions_regain_their_meaning.py` on a folder of 0.8.0.
