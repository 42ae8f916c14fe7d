//! The parser's place among the tokens, and the steps that all its parts take.

use super::{
    Name,
    tokens::{Kind, Token, tokens},
};
use crate::{
    limits::{Limits, MAX_NAME_BYTES},
    problem::{Problem, Span},
};

/// An error quotes this much of a token.
const QUOTED_BYTES: usize = 40;

pub(super) type Parsed<T> = Result<T, Problem>;

pub(super) struct Parser<'t> {
    text: &'t str,
    tokens: Vec<Token<'t>>,
    /// For each opening bracket, the index of the token that closes it.
    closers: Vec<u32>,
    pub at: usize,
    pub limits: &'static Limits,
    nesting: usize,
    /// The depth of the deepest expression in the aggregate that is being read.
    pub deepest: usize,
    /// See [`Text::tests`](super::Text::tests).
    pub tests: Vec<Name<'t>>,
    /// Where the literals begin that are read as placeholders, in order.
    pub holes: &'t [u32],
}

impl<'t> Parser<'t> {
    pub fn new(file: u32, text: &'t str, limits: &'static Limits) -> Parser<'t> {
        let tokens = tokens(file, text);
        let mut closers = vec![tokens.len() as u32; tokens.len()];
        let mut open = Vec::new();
        for (index, token) in tokens.iter().enumerate() {
            match token.text {
                "(" | "{" => open.push(index),
                ")" | "}" => {
                    if let Some(opener) = open.pop() {
                        closers[opener] = index as u32;
                    }
                }
                _ => {}
            }
        }
        Parser { text, tokens, closers, at: 0, limits, nesting: 0, deepest: 0, tests: Vec::new(), holes: &[] }
    }

    pub fn token(&self, index: usize) -> Token<'t> {
        self.tokens[index.min(self.tokens.len() - 1)]
    }

    pub fn peek(&self) -> Token<'t> {
        self.token(self.at)
    }

    /// Whether the next token is at the very start of a line.
    pub fn at_margin(&self) -> bool {
        self.text[..self.peek().span.start as usize].ends_with('\n')
    }

    /// The index after the token, or after the whole group if the token opens one.
    pub fn after(&self, index: usize) -> usize {
        if matches!(self.token(index).text, "(" | "{") { self.closers[index] as usize + 1 } else { index + 1 }
    }

    pub fn take(&mut self) -> Token<'t> {
        self.at += 1;
        self.token(self.at - 1)
    }

    /// Takes the next token if it is this one.
    pub fn eat(&mut self, text: &str) -> bool {
        let found = self.peek().text == text;
        self.at += usize::from(found);
        found
    }

    pub fn expect(&mut self, text: &str) -> Parsed<()> {
        if self.eat(text) { Ok(()) } else { Err(self.expected(&format!("`{text}`"))) }
    }

    /// From `start` to the last token taken.
    pub fn since(&self, start: Span) -> Span {
        start.to(self.token(self.at - 1).span)
    }

    pub fn name(&mut self, what: &str) -> Parsed<Name<'t>> {
        let Token { kind, text, span } = self.peek();
        if kind != Kind::Name || text == "_" {
            return Err(self.expected(what));
        }
        if text.len() > MAX_NAME_BYTES {
            return Err(Problem::new(span, format!("a name may be at most {MAX_NAME_BYTES} bytes long")));
        }
        self.at += 1;
        Ok(Name { text, span })
    }

    /// One item or more.
    pub fn separated<T>(&mut self, separator: &str, mut item: impl FnMut(&mut Self) -> Parsed<T>) -> Parsed<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(separator) {
            items.push(item(self)?);
        }
        items.shrink_to_fit();
        Ok(items)
    }

    /// Any number of items, in parentheses.
    pub fn list<T>(&mut self, item: impl FnMut(&mut Self) -> Parsed<T>) -> Parsed<Vec<T>> {
        self.expect("(")?;
        let items = if self.peek().text == ")" { Vec::new() } else { self.separated(",", item)? };
        if self.eat(")") { Ok(items) } else { Err(self.expected("`,` or `)`")) }
    }

    /// Reads a part that may hold another of its kind.
    pub fn nested<T>(&mut self, part: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        if self.nesting == self.limits.depth {
            return Err(self.too_deep(self.peek().span));
        }
        self.nesting += 1;
        let parsed = part(self);
        self.nesting -= 1;
        parsed
    }

    pub fn too_deep(&self, span: Span) -> Problem {
        Problem::new(span, format!("this is nested more than {} deep", self.limits.depth))
            .help("give a part of it a name, with a variable or a relation")
    }

    /// The next token is not what the grammar wants.
    pub fn expected(&self, what: &str) -> Problem {
        let Token { kind, text, span } = self.peek();
        match kind {
            Kind::Comment => Problem::new(span, "this comment is never closed").help("end it with `*/`"),
            Kind::Stray if text.starts_with('"') => {
                Problem::new(span, "this symbol is never closed").help(r#"end it with `"`; write a line break as `\n`"#)
            }
            Kind::Stray => Problem::new(span, format!("the character {text:?} has no meaning here"))
                .help("only symbols in double quotes, and comments, may hold any character"),
            Kind::Preprocessor => Problem::unsupported(
                span,
                "preprocessor lines",
                "expand them with `cpp -P` first; a program in a network may list several files",
            ),
            Kind::End => Problem::new(span, format!("expected {what}, but the text ends")),
            _ => {
                let found = &text[..text.floor_char_boundary(QUOTED_BYTES)];
                Problem::new(span, format!("expected {what}, found `{found}`"))
            }
        }
    }
}
