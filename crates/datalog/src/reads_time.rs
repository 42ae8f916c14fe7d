//! Finds `now()` in a text without compiling it.

use crate::syntax;

/// True of every text that has `now()`, and of few others.
pub fn may_read_time(text: &str) -> bool {
    syntax::calls(text, "now")
}

#[cfg(test)]
mod tests {
    use super::may_read_time;

    #[test]
    fn the_time_is_found_as_the_parser_finds_it() {
        for gap in ["", " ", "\u{feff}", "/* now */", "// then\n"] {
            assert!(may_read_time(&format!("a(x) :- v(x), now{gap}() < x.")), "{gap:?}");
        }
        assert!(!may_read_time(r#"a(x) :- know(x, "now()"). // now()"#));
    }
}
