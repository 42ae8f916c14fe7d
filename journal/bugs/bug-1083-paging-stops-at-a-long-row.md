# Bug 1083: paging stopped at a row of over 196 kB

**Found by.** An independent test of reads.

**How it showed.** The `next` of a page that ended with a long row had 400,000 characters, and sending it back was `413`.

**Cause.** A key was shortened only if the next one was long too. And two rows that share a long value in an ordering column need a place as long as that, which a body of 256 KiB cannot carry.

**Fix.** The place is the last key, cut off after it differs from the next, and rounded up. A read's body may have 8 MiB, of which all but `page` is still held to 256 KiB. That carries any place between two written rows.
A digest in place of the common part would keep every token short, but it names no place once both rows have gone.

**Cost.** A body of over 256 KiB is scanned twice, and must have a `Content-Length`. Derived rows whose keys have over about 6 MB in common still end the paging with `413`, unless they are ordered by a column in which they differ.

**Test.** `tests/system/reads/test_every_page_can_be_asked_for.py`, and `the_place_after_a_long_key_is_short…` in `query/src/tenant/order.rs`.
