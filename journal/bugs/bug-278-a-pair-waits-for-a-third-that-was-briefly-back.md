# Bug 278: a pair waits for a third that was briefly back

Fixed. Nothing was lost.

**How it was found.** Three hosts had one or two of their three links cut for 46 s, four times in a row, with restarts in between. In one of ten runs two partners, which had the same pair on their disks and reached each other,
took no write for two minutes. No log server said why. Their third had started, and could reach only the one that restarted next. With just those steps it came in three runs of six.

**The cause,** by reading the code. A server decides once, as its roll call ends, whether it does without the third (`settle_tenure`). It does so only if the third has not answered. A third that has answered, but never ends
its own roll call, gives no answer for recovery. So the server waits for that answer, though its partner's would have done. Which of the two mates greets it first decides.

`test_a_pair_goes_on_though_its_third_was_back_for_a_moment_as_a_partner_started` forces that order, and failed in eight runs of eight.

**The options.** Only the last was built.

| option | against it |
|---|---|
| Rely on the partner whenever both have the pair. | A third that is in reach is today the one witness of two snapshots from within a pair. Recovery would no longer wait for its log. |
| End the process if the third has given no answer for some seconds. | That covers a third that has died, but not one that keeps greeting. |
| **Rely on the partner, unless the third's greeting has shown an entry beyond both partners' logs.** | Nothing found. A third has no such entry unless both have gone back, and then they wait for it as before. |

The model needed no change of its rules: it already did without the third whenever both disks had the pair, as the worse case. A new test walks that very path through it, so that it stays so.
The searches still find no loss.

**What held.** No write was lost in these runs, nor in 28 others with an old, empty or copied folder from before, during and after a pair, crashes as a pair ended, and moves and drains during one.
They did show the price of a pair in one more form: if only the link between the partners is cut, their logs stop, though the third reaches both.
