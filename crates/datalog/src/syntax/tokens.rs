//! The lexer. It never fails: invalid text is a token too, which the parser reports.

use logos::{FilterResult, Lexer, Logos};

use crate::{limits::MAX_QUERY_BYTES, problem::Span};

/// Words such as `count` and `band` are names here, so that a column or a relation may be called by them.
#[derive(Logos, Clone, Copy, Debug, PartialEq, Eq)]
#[logos(extras = Option<usize>)]
#[logos(skip r"[ \t\r\n\x0b\x0c\u{feff}]+")]
pub(super) enum Kind {
    #[regex(r"[_?a-zA-Z][_?a-zA-Z0-9]*")]
    Name,
    /// Also the floats, unsigned numbers and misspellings that start like a number.
    #[regex(r"[0-9][_a-zA-Z0-9]*(\.[0-9]+)*")]
    Number,
    #[token("\"", symbol)]
    Symbol,
    #[regex(r":-|<:|<=|>=|!=|[-+*/%^=<>!,;:.|(){}\[\]$@]")]
    Punctuation,
    #[token("#", preprocessor_line)]
    Preprocessor,
    /// Skipped, unless it is never closed.
    #[token("//", line_comment)]
    #[token("/*", block_comment)]
    Comment,
    Stray,
    End,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Token<'t> {
    pub kind: Kind,
    pub text: &'t str,
    pub span: Span,
}

/// The last token is [`Kind::End`], and lies just after the one before it.
pub(super) fn tokens(file: u32, text: &str) -> Vec<Token<'_>> {
    // A long text may be mostly symbols or comments, so its tokens are counted first.
    let count = if text.len() > MAX_QUERY_BYTES { token_spans(text).count() } else { text.len() / 2 };
    let mut tokens = Vec::with_capacity(count + 1);
    tokens.extend(Kind::lexer(text).spanned().map(|(kind, bytes)| Token {
        kind: kind.unwrap_or(Kind::Stray),
        span: Span { file, start: bytes.start as u32, end: bytes.end as u32 },
        text: &text[bytes],
    }));
    let end = tokens.last().map_or(0, |token| token.span.end);
    tokens.push(Token { kind: Kind::End, text: "", span: Span { file, start: end, end } });
    tokens
}

/// The bytes of each token.
pub(crate) fn token_spans(text: &str) -> impl Iterator<Item = std::ops::Range<usize>> {
    Kind::lexer(text).spanned().map(|(_, bytes)| bytes)
}

/// Takes the text up to the closing quote. A line that has none is stray.
fn symbol(lexer: &mut Lexer<'_, Kind>) -> bool {
    let mut escaped = false;
    let end = lexer.remainder().bytes().position(|byte| {
        let ends = byte == b'\n' || byte == b'"' && !escaped;
        escaped = byte == b'\\' && !escaped;
        ends
    });
    lexer.bump(end.unwrap_or(lexer.remainder().len()));
    let closed = lexer.remainder().starts_with('"');
    lexer.bump(closed.into());
    closed
}

fn rest_of_line(lexer: &mut Lexer<'_, Kind>) {
    lexer.bump(lexer.remainder().find('\n').unwrap_or(lexer.remainder().len()));
}

fn preprocessor_line(lexer: &mut Lexer<'_, Kind>) {
    rest_of_line(lexer);
    while lexer.slice().ends_with('\\') && !lexer.remainder().is_empty() {
        lexer.bump(1);
        rest_of_line(lexer);
    }
}

fn line_comment(lexer: &mut Lexer<'_, Kind>) -> logos::Skip {
    rest_of_line(lexer);
    let lone_return = lexer.slice().trim_end().find('\r').map(|at| lexer.span().start + at);
    lexer.extras = lexer.extras.or(lone_return);
    logos::Skip
}

/// The first carriage return after which a `//` comment goes on, though an editor shows a new line.
pub(crate) fn return_in_comment(text: &str) -> Option<usize> {
    let mut lexer = Kind::lexer(text);
    while lexer.extras.is_none() && lexer.next().is_some() {}
    lexer.extras
}

fn block_comment(lexer: &mut Lexer<'_, Kind>) -> FilterResult<(), ()> {
    let end = lexer.remainder().find("*/");
    lexer.bump(end.map_or(lexer.remainder().len(), |end| end + 2));
    if end.is_some() { FilterResult::Skip } else { FilterResult::Emit(()) }
}
