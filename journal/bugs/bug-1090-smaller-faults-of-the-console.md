# Bug 1090: smaller faults of the console

**Found by** a trial of the console as a new user.

| how it showed | the cause | the fix |
|---|---|---|
| A new watch of a paused program said only that it waited for its snapshot. | The timer began with the first event. | It begins with the watch. |
| Five missing facts were the likeliest causes, and the real one, a failed test, came last. | Each kind had its turn in the tree, but not in the list. | After deleted facts, the kinds follow in turns, for the command too. |
| A cause 150 hops away gave a hint to set `explain`, and the command listed nothing. | The tree was cut off before it. | Both say so, and how to go on. |
| A revoked token was called another cluster's. | A second request went out without a token, and its refusal replaced the first. | The first reason stays. |
| `_` in "why not" was taken literally. | | It is any value, and the symbol is shown and typed in quotes. |
| A small window hid rows, and a long value hid the next column. | The page always had the window's height, and a cell could take half the window's width. | The page scrolls below 760 pixels, and a cell takes half of its table. |
| Another's replacement showed as a deletion; the filter carried over; a read's fields had no names; `.` and `..` passed as names. | | Each is mended. |
| Replacing a subscribed query by one with `.param` did not say why it was refused. | It had a watch's refusal. | It says that a subscription names the query, and how to find that. |

**Left as it is.** `p >= 0` is shown as `0 <= p`, with the values in that order. That is the test as the checker has it, and is true.

**The tests.** Those marked with this number in `tests/test_console.py`, and `tests/system/causes/test_missing_facts_crowd_out_no_other_cause.py`. The labels, the wording of a replacement and that of the refusal have none.
