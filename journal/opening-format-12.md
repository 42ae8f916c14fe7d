# Opening format 12

Storage and links both change before 0.8.0, so it speaks only format 12, for [the same reasons](one-spoken-format.md) as before. Three clusters of 0.7.0 were pinned first: a local one, one with a moved log server, and a restored one.

The tests now upgrade a running cluster from 0.7.0. Three of them had run 0.6.0 itself, for what only that could store: a counted range, a program that was taken to mix tenants, and a long cut without a permit.
Against 0.7.0 they would have failed, or checked nothing. Building two old releases would cost each new machine another whole build. So their first halves moved into `make_fixtures_of_0_6.py`, and they open its seven folders, of 6 to 10 kB each.
Their assertions are the same. The folders have a retention of 100 years, where the tests had ten minutes.
