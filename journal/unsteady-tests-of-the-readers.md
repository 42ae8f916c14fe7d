# Unsteady tests of the readers

- `files/test_show_prints_no_symbol_that_reads_as_another.py` assumed that the latest cut has a write as soon as that is acknowledged. With a slow disk `show` came before that cut, and rightly printed nothing. The test now waits for a cut with that position. Its assertions are unchanged.
