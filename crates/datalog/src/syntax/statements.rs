//! The statements of a file: directives and rules, and finding the next one after an error.

use std::collections::BTreeSet;

use super::{
    Declaration, Name, Text, TypeDeclaration,
    cursor::{Parsed, Parser},
    tokens::Kind,
};
use crate::{
    problem::{Problem, Report},
    transfer::{Direction, Transfer},
};

/// Those that are refused are here too, so that their `.` is not taken for the end of a rule.
const DIRECTIVES: &str = "decl type symbol_type number_type input output printsize param plan pragma once \
                          comp init override functor lattice limitsize include";
/// They tell Soufflé how to evaluate a relation, and do not change its rows.
const HINTS: [&str; 8] = ["btree", "btree_delete", "brie", "inline", "no_inline", "magic", "no_magic", "overridable"];
/// The longest file name or delimiter.
const MAX_PARAMETER_BYTES: usize = 1024;

impl<'t> Parser<'t> {
    pub(super) fn statements(&mut self, text: &mut Text<'t>, report: &mut Report) {
        while self.peek().kind != Kind::End && !report.is_full() {
            let start = self.at;
            let is_directive = self.peek().text == ".";
            let parsed =
                if is_directive { self.directive(text) } else { self.rule().map(|rule| text.rules.push(rule)) };
            if let Err(problem) = parsed {
                report.add(problem);
                self.skip_statement(start);
                if is_directive {
                    text.damaged.extend((start..self.at).map(|index| self.token(index).text));
                }
            }
        }
        text.tests.append(&mut self.tests);
    }

    /// Whether the next tokens are a `.` and the name of a directive. `a(1).input(2).` is two facts.
    pub(super) fn at_directive(&self) -> bool {
        let dot = self.peek();
        let word = self.token(self.at + 1);
        dot.text == "."
            && dot.span.end == word.span.start
            && DIRECTIVES.split(' ').any(|directive| directive == word.text)
            && self.token(self.at + 2).text != "("
    }

    /// Goes past the statement that began at `start`: to the next directive, or past the next `.` or component.
    /// Nothing marks the end of a directive, so it is taken to end before a line that starts with a name.
    fn skip_statement(&mut self, start: usize) {
        if self.token(start).kind == Kind::Preprocessor {
            self.at = start + 1;
            return;
        }
        let is_component = self.token(start + 1).text == "comp";
        let is_directive = self.token(start).text == ".";
        self.at = self.at.max(start + 1);
        while !self.at_directive() && !matches!(self.peek().kind, Kind::End | Kind::Preprocessor) {
            if is_component && self.peek().text == "{" {
                self.at = self.after(self.at);
                return;
            }
            if is_directive && self.peek().kind == Kind::Name && self.at_margin() || self.take().text == "." {
                return;
            }
        }
    }

    fn directive(&mut self, text: &mut Text<'t>) -> Parsed<()> {
        let dot = self.take().span;
        let word = self.name("a directive such as `.decl`")?;
        let refuse = |what, help| Err(Problem::unsupported(dot.to(word.span), what, help));
        match word.text {
            "decl" => self.declaration(text),
            "type" | "symbol_type" | "number_type" => self.type_declaration(word).map(|kind| text.types.push(kind)),
            "input" => self.transfers(Direction::Input, text),
            "output" => self.transfers(Direction::Output, text),
            "printsize" => self.transfers(Direction::Size, text),
            "param" => {
                self.separated(",", |it| it.typed_name("the name of a parameter")).map(|it| text.parameters.extend(it))
            }
            "plan" => self.separated(",", Self::join_order).map(drop),
            "pragma" => self.symbol().map(|_| self.at += usize::from(self.peek().kind == Kind::Symbol)),
            "once" => Ok(()),
            "comp" | "init" | "override" => refuse("components", "make it a program of the network"),
            "functor" => refuse("user-defined functors", "compute the values before they are written to a source"),
            "lattice" => refuse("lattices", "use `min`, `max` or a subsumptive rule"),
            "limitsize" => refuse("`.limitsize` directives", "bound the recursion with a comparison"),
            "include" => refuse("`.include` directives", "a program in a network may list several files"),
            other => Err(Problem::new(dot.to(word.span), format!("there is no directive `.{other}`"))
                .help("the directives are `.decl`, `.type`, `.input` and `.output`")),
        }
    }

    /// `1:(2, 1)`, of a `.plan`. The planner has its own ideas.
    fn join_order(&mut self) -> Parsed<()> {
        self.number(false)?;
        self.expect(":")?;
        self.list(|parser| parser.number(false)).map(drop)
    }

    fn type_declaration(&mut self, directive: Name<'t>) -> Parsed<TypeDeclaration<'t>> {
        let name = self.name("the name of a type")?;
        if directive.text != "type" || !self.eat("<:") && !self.eat("=") {
            let text = if directive.text == "number_type" { "number" } else { "symbol" };
            return Ok(TypeDeclaration { name, parts: vec![Name { text, span: name.span }] });
        }
        let parts = self.separated("|", |parser| {
            let part = parser.name("a type");
            match parser.peek().text {
                "[" => Err(parser.no_records("records")),
                "{" => Err(parser.no_records("algebraic data types")),
                _ => part,
            }
        })?;
        Ok(TypeDeclaration { name, parts })
    }

    pub(super) fn no_records(&self, what: &str) -> Problem {
        Problem::unsupported(self.peek().span, what, "give each field a column of its own")
    }

    fn typed_name(&mut self, what: &str) -> Parsed<(Name<'t>, Name<'t>)> {
        let name = self.name(what)?;
        self.expect(":")?;
        Ok((name, self.name("a type")?))
    }

    fn declaration(&mut self, text: &mut Text<'t>) -> Parsed<()> {
        let names = self.separated(",", |parser| parser.name("the name of a relation"))?;
        let columns = self.list(|parser| parser.typed_name("the name of a column"))?;
        let (mut equivalence, mut directions) = (false, BTreeSet::new());
        while self.peek().kind == Kind::Name && self.token(self.at + 1).text != "(" {
            match self.peek().text {
                "eqrel" => equivalence = true,
                "input" => _ = directions.insert(Direction::Input),
                "output" => _ = directions.insert(Direction::Output),
                "printsize" => _ = directions.insert(Direction::Size),
                "choice" => {
                    let help = "two copies might choose differently; pick a row with `min` or `max`";
                    return Err(Problem::unsupported(self.peek().span, "`choice-domain` constraints", help));
                }
                word if HINTS.contains(&word) => {}
                _ => break,
            }
            self.take();
        }
        for direction in directions {
            text.transfers.extend(names.iter().map(|&name| (name, default_transfer(name, direction))));
        }
        text.relations.push(Declaration { span: self.since(names[0].span), names, columns, equivalence });
        Ok(())
    }

    fn transfers(&mut self, direction: Direction, text: &mut Text<'t>) -> Parsed<()> {
        let names = self.separated(",", |parser| parser.name("the name of a relation"))?;
        let mut parameters = Parameters::default();
        if self.peek().text == "(" {
            self.list(|parser| parser.parameter(&mut parameters))?;
        }
        for name in names {
            let default = default_transfer(name, direction);
            let file = if parameters.standard { None } else { parameters.file.clone().or(default.file) };
            let delimiter = parameters.delimiter.clone().unwrap_or(default.delimiter);
            text.transfers.push((name, Transfer { file, delimiter, headers: parameters.headers, ..default }));
        }
        Ok(())
    }

    fn parameter(&mut self, parameters: &mut Parameters) -> Parsed<()> {
        let key = self.name("a parameter")?;
        self.expect("=")?;
        let value = match self.peek().kind {
            Kind::Name | Kind::Number => self.take().text.to_owned(),
            _ => self.symbol()?,
        };
        match (key.text, value.as_str()) {
            ("IO", "file" | "stdin" | "stdout") => parameters.standard = value != "file",
            ("headers", "true" | "false") => parameters.headers = value == "true",
            ("filename", _) if value.len() <= MAX_PARAMETER_BYTES => parameters.file = Some(value),
            ("delimiter", _) if (1..=MAX_PARAMETER_BYTES).contains(&value.len()) => parameters.delimiter = Some(value),
            ("rfc4180" | "compress", "false") => {}
            _ => {
                return Err(Problem::new(
                    self.since(key.span),
                    format!("this `{}` parameter is not supported", key.text),
                )
                .help("the parameters are `IO` (file, stdin or stdout), `filename`, `delimiter` and `headers`"));
            }
        }
        Ok(())
    }
}

/// What the parentheses of an `.input` or `.output` say.
#[derive(Default)]
struct Parameters {
    standard: bool,
    file: Option<String>,
    delimiter: Option<String>,
    headers: bool,
}

fn default_transfer(relation: Name<'_>, direction: Direction) -> Transfer {
    let file = match direction {
        Direction::Input => Some([relation.text, ".facts"].concat()),
        Direction::Output => Some([relation.text, ".csv"].concat()),
        Direction::Size => None,
    };
    Transfer { relation: relation.text.to_owned(), direction, file, delimiter: "\t".to_owned(), headers: false }
}
