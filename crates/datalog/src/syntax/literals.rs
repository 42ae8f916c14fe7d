//! Finds the literals of a query whose values its plan does not depend on, by the lexer alone.
//!
//! Those are all symbols, and the numbers that are a whole argument of an atom or a whole side of a comparison. The compiler
//! computes with other numbers.

use std::ops::Range;

use cutwater_plan::Constant;
use cutwater_rows::Type;

use super::{
    cursor::Parser,
    expressions::is_operator_or_functor,
    rules::comparison,
    tokens::{Kind, Token},
};
use crate::limits::QUERY;

/// Where each is in the text, with its sign. One that has no value is left out.
pub(crate) fn literals(text: &str) -> Vec<(Range<usize>, Type)> {
    let is_before =
        |token: Token| matches!(token.text, "(" | "{" | "," | ";" | ":-") || comparison(token.text).is_some();
    let is_after = |token: Token| matches!(token.text, ")" | "}" | "," | ";" | ".") || comparison(token.text).is_some();
    // For each open parenthesis, whether it has the arguments of an atom or of a functor.
    let (mut parser, mut found, mut open) = (Parser::new(0, text, &QUERY), Vec::new(), Vec::new());
    for at in 1.. {
        let [previous, token, next] = [at - 1, at, at + 1].map(|at| parser.token(at));
        parser.at = at;
        match (token.kind, token.text) {
            (Kind::End, _) => break,
            (Kind::Punctuation, "(") => {
                open.push((previous.kind == Kind::Name).then(|| !is_operator_or_functor(previous.text)))
            }
            (Kind::Punctuation, ")") => _ = open.pop(),
            (Kind::Symbol, text) if !text.contains('\\') || parser.symbol().is_ok() => {
                found.push((token.span.start as usize..token.span.end as usize, Type::Symbol))
            }
            (Kind::Number, _) => {
                let is_negative = previous.text == "-" && previous.span.end == token.span.start && at > 1;
                let (before, first) = if is_negative { (parser.token(at - 2), previous) } else { (previous, token) };
                let is_compared = comparison(before.text).or(comparison(next.text)).is_some();
                let is_whole = open.last().copied().flatten().unwrap_or(is_compared);
                if is_whole && is_before(before) && is_after(next) && parser.number(is_negative).is_ok() {
                    found.push((first.span.start as usize..token.span.end as usize, Type::Number));
                }
            }
            _ => {}
        }
    }
    found
}

/// The value of one of them.
pub(crate) fn value_of(literal: &str) -> Constant {
    let mut parser = Parser::new(0, literal, &QUERY);
    let value = match parser.eat("-") {
        false if parser.peek().kind == Kind::Symbol => parser.symbol().map(|text| Constant::Symbol(text.into())),
        is_negative => parser.number(is_negative).map(Constant::Number),
    };
    value.unwrap_or_else(|_| panic!("`{literal}` was taken for a literal"))
}
