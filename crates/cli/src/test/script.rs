//! The text of a `.test` file: steps that all its cases share, and then the cases. docs/testing-rules.md describes it.

use std::ops::Range;

use cutwater_client::Row;
use cutwater_datalog::{Diagnostic, File};
use cutwater_rows::Sign;

use crate::{eval::parse_time, remote::notation::parse_row};

const STEPS: &str = "a line begins with `case`, `at`, `load`, `write`, `+`, `-` or `expect`, or is an indented row";

#[derive(Default)]
pub struct Script<'a> {
    /// What comes before the first case.
    pub setup: Vec<Line<Step<'a>>>,
    pub cases: Vec<Case<'a>>,
}

pub struct Case<'a> {
    pub name: &'a str,
    pub steps: Vec<Line<Step<'a>>>,
}

/// What a line says, and which bytes of the file it takes.
pub struct Line<T> {
    pub content: T,
    pub bytes: Range<usize>,
}

pub enum Step<'a> {
    /// `at TIME`
    At { seconds: u64 },
    /// `load FOLDER`
    Load { folder: &'a str },
    /// `write SOURCE FILE`
    Write { source: &'a str, file: &'a str },
    /// `+ SOURCE.RELATION(…)` or `- SOURCE.RELATION(…)`
    Change { sign: Sign, relation: String, row: Row },
    /// `expect WHAT [as TENANT]`, and the rows that are indented below it.
    Expect { what: &'a str, tenant: Option<&'a str>, rows: Vec<Line<(String, Row)>> },
}

impl<'a> Script<'a> {
    pub fn parse(file: &'a File) -> Result<Script<'a>, Vec<Diagnostic>> {
        let (mut script, mut errors, mut start) = (Script::default(), Vec::new(), 0);
        for line in file.text.split_inclusive(['\n', '\r']) {
            let (text, indent) = (line.trim(), line.len() - line.trim_start().len());
            let bytes = start + indent..start + indent + text.len();
            start += line.len();
            let outcome = match text {
                _ if text.is_empty() || text.starts_with('#') => Ok(()),
                _ if indent > 0 => script.add_expected_row(text, bytes.clone()),
                _ => script.add_step(text, bytes.clone()),
            };
            errors.extend(outcome.err().map(|message| Diagnostic::new(file, bytes, message)));
        }
        if errors.is_empty() && script.cases.is_empty() {
            errors.push(Diagnostic::new(file, 0..0, "this file has no case").with_help("begin one with `case NAME`"));
        }
        if errors.is_empty() { Ok(script) } else { Err(errors) }
    }

    fn add_step(&mut self, text: &'a str, bytes: Range<usize>) -> Result<(), &'static str> {
        let change = |sign| parse_row(&text[1..]).map(|(relation, row)| Step::Change { sign, relation, row });
        let content = match Vec::from_iter(text.split_whitespace())[..] {
            ["case", _, ..] => {
                self.cases.push(Case { name: text["case".len()..].trim(), steps: Vec::new() });
                return Ok(());
            }
            ["at", ..] => Step::At { seconds: parse_time(text["at".len()..].trim())? },
            ["load", folder] => Step::Load { folder },
            ["write", source, file] => Step::Write { source, file },
            ["expect", what] => Step::Expect { what, tenant: None, rows: Vec::new() },
            ["expect", what, "as", tenant] => Step::Expect { what, tenant: Some(tenant), rows: Vec::new() },
            ["case"] => return Err("give the case a name"),
            ["load", ..] => return Err("write `load FOLDER`"),
            ["write", ..] => return Err("write `write SOURCE FILE`"),
            ["expect", ..] => return Err("write `expect WHAT` or `expect WHAT as TENANT`"),
            _ if text.starts_with('+') => change(Sign::Insert)?,
            _ if text.starts_with('-') => change(Sign::Delete)?,
            _ => return Err(STEPS),
        };
        self.steps().push(Line { content, bytes });
        Ok(())
    }

    fn add_expected_row(&mut self, text: &str, bytes: Range<usize>) -> Result<(), &'static str> {
        let Some(Line { content: Step::Expect { rows, .. }, .. }) = self.steps().last_mut() else {
            return Err("only the rows below an `expect` are indented");
        };
        rows.push(Line { content: parse_row(text)?, bytes });
        Ok(())
    }

    fn steps(&mut self) -> &mut Vec<Line<Step<'a>>> {
        self.cases.last_mut().map_or(&mut self.setup, |case| &mut case.steps)
    }
}
