# Rules read real values

## The problem
Facts come as JSON, with times, decimals, versions and addresses in strings. Rules had symbols and integers, so a tenth to a half of each real
network was a script that flattened its input, outside of everything that Cutwater checks. [The functors](../docs/values.md) bring that in.

A rule takes a dozen members from one document, and must not parse it a dozen times. What a step is charged must depend on its rows alone, or two copies would disagree on a quota.

## The options
1. **A cache of parsed documents in each evaluator.** A hit is cheap and a miss is not, so the charge is either unfair or differs between copies. The reference evaluator would need another.
2. **A new type of value**, a tree. Every encoding, index and client would learn it.
3. **Shredding at the gateway**, into a relation of paths and scalars. A document becomes hundreds of rows, and a member a join.
4. **A parsed document is a symbol**: its canonical text, followed by tables of where each member begins.

The choice is the fourth. The compiler binds the parsed form once for each document in a rule, and a member is a binary search in it. The engine and the reference evaluator call the same
functions, each charged by the bytes that it reads and makes. `json_each` and `split` become a `range` over indexes, so no operator is new, and negation, aggregates and explanations work as they are.
The price is that the parsed form is copied into a batch, and that two rules parse a document twice.

A `json` column is a symbol that the gateway has made canonical, so equal documents are equal rows, and a reload that only reorders keys changes nothing. Numbers keep all their digits, unlike RFC 8785's: an id of 64 bits must survive.

A malformed value gives no row, as one bad resource must not stop an account. That could hide a finding, so each is counted, by rule, and an alert fires. A member that is absent is not malformed.

## Checks
- `tests/system/language/test_functors_equal_postgres.py` compares the functors with Postgres's on random inputs. The random programs of the engine's cross-check use them too.
- These public files were run once. None is in the repository.

| | result |
|---|---|
| JSONTestSuite | all 95 valid texts are taken, with equal values, and all 176 invalid ones that are UTF-8 are refused |
| the JSON Schema test suite's `date-time` | 47 of 52 agree. `+01` is taken on purpose, as Postgres writes it. Three need a table of leap seconds, and one tests only annotations |
| node-semver's comparisons | all 19 pairs of strict versions are in order. Those with a leading `v` are malformed here |

## What is left
- A join on `low <= x, x <= high` uses an interval index only for numbers. For the sortable texts of IPv6 addresses and versions it is correct, but reads every pair that the other columns match.
- A published view named `starts_with` takes the place of that test in tenants' queries.
