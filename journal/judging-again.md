# A request is judged again

**The problem.** A handler decides by its gateway's catalog what a request means and who may make it. The logs fence off a gateway that lacks a revision, and the role then sent the same call under the new catalog.
So the decision stayed old, and bugs [1006](bugs/bug-1006-a-stale-ask-after-a-revision.md), [1009](bugs/bug-1009-a-closed-view-at-a-gateway-that-slept.md) and [1010](bugs/bug-1010-a-closed-source-at-a-gateway-that-slept.md) followed. Refusals had a patch of their own, which answered `503`.

| option | |
|---|---|
| Fetch the latest catalog before each request | A round trip more for every read, and a revision may still come after it |
| Let each call name the catalog of its handler, and refuse it when fenced | Reads share their calls, and the later pages of a response would be broken off by any revision |
| A layer that repeats any request | It must keep every body, and know which handlers change nothing |
| **Compare afterwards** | Chosen |

A reply from a log shows that the role's catalog was good enough, and handlers see that catalog before they see the reply. So if the revision is still the one by which the handler began, its decision stands. Otherwise it begins again (`gateway/src/http/routes/judging.rs`).
The role is unchanged, and a request that succeeds costs one more look at the catalog. A refusal costs a call to the registry, as before, and is now followed by another attempt where it was a `503`.

An `ask` during which a revision comes into force is evaluated twice.

What a tenant may see of an earlier cut is decided by the examiner, which has the query's text for `why` too, and may parse rules without delaying a gateway's diffs.
