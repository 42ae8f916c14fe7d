# Bug 1174: an exponent stopped a Python watch

**Found by** an independent test of the fixes to the clients and commands.

**How it showed.** A `meta` with `1e-99999999999999999999` raised `decimal.InvalidOperation` at every attempt to resume.

**The cause.** The fix of 1032 reads each fraction as a `Decimal`, whose exponent is bounded. That of a `meta` is not.

**The fix.** A number that no `Decimal` holds is read as a `float`. A `json` column has none such, as its exponents fit in 32 bits.

**The cost.** Such a number in a `meta` is rounded.

**The test.** `tests/system/clients/test_no_meta_stops_a_python_watch.py`.
