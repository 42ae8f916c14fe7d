# Bug 502: an answer that was cut off ended a call

**Found by** an independent test of the clients and the language, as a lead.

**How it showed.** Behind a proxy of HTTP/1.0, a call raised an error of JSON, and tried no other gateway.

**The cause.** Such a proxy ends a body by closing the connection, so a broken one looks whole.

**The fix.** All three clients check every JSON body, and ask again if it is malformed. After an independent test of that, its type may have a charset, and Python and TypeScript check refusals too. At first they spared bodies with a length or chunks. A further test showed that nginx by default speaks HTTP/1.0 to the gateway, and passes the fragment on in well-formed chunks. A page of a source's log that is cut off at the end of a line cannot be told from a whole one.

**The cost.** A body is parsed twice. That does not apply to events.

**The test.** `tests/system/clients/test_an_answer_that_is_cut_off_is_asked_for_again.py`. It failed before the fix, and passes with it.
