# Bug 34: an unclosed quote swallowed the rest of a CSV file

**Found by.** The review of 0.2.0.

**How it showed.** One stray quote made all later lines one value, and `--replace` deleted their rows.

**Cause.** The crate `csv` accepts a file that ends within quotes, and text after a closing quote.

**Fix.** The bytes pass through `StrictQuotes` (`feed/src/file.rs`), which refuses both, and names the line of the opening quote.

**Cost.** Files with text after a closing quote, which used to load, are refused.

**Test.** `a_stray_quote_swallows_no_lines` in `feed/src/file.rs`.
