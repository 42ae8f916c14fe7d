//! Errors found during compilation. They become diagnostics, with lines and excerpts, only at the end.

use std::collections::BTreeSet;

use crate::{
    diagnostic::{Diagnostic, Diagnostics, File},
    limits::MAX_ERRORS,
};

/// Some bytes of one of the files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span {
    pub file: u32,
    pub start: u32,
    pub end: u32,
}

impl Span {
    /// From the start of this one to the end of that.
    pub fn to(self, last: Span) -> Span {
        Span { end: last.end, ..self }
    }

    pub fn bytes(self) -> std::ops::Range<usize> {
        self.start as usize..self.end as usize
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Problem {
    span: Span,
    message: String,
    label: Option<String>,
    help: Option<String>,
}

impl Problem {
    pub fn new(span: Span, message: impl Into<String>) -> Problem {
        Problem { span, message: message.into(), label: None, help: None }
    }

    /// Something that Soufflé has and this language lacks. `what` is a plural.
    pub fn unsupported(span: Span, what: &str, help: &str) -> Problem {
        Problem::new(span, format!("{what} are not supported")).help(help)
    }

    pub fn label(self, label: impl Into<String>) -> Problem {
        Problem { label: Some(label.into()), ..self }
    }

    pub fn help(self, help: impl Into<String>) -> Problem {
        Problem { help: Some(help.into()), ..self }
    }

    pub fn help_unless_given(self, help: &str) -> Problem {
        if self.help.is_some() { self } else { self.help(help) }
    }
}

/// The problems so far, in the order of the text. One that is found in several alternatives of a rule is kept once.
#[derive(Debug, Default)]
pub(crate) struct Report(BTreeSet<Problem>);

impl Report {
    pub fn add(&mut self, problem: Problem) {
        if !self.is_full() {
            self.0.insert(problem);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether there is no use in looking further.
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_ERRORS
    }

    pub fn diagnostics(self, files: &[File]) -> Diagnostics {
        let diagnose = |Problem { span, message, label, help }| {
            let mut diagnostic = Diagnostic::new(&files[span.file as usize], span.bytes(), message);
            diagnostic.label = label;
            diagnostic.help = help;
            diagnostic
        };
        Diagnostics(self.0.into_iter().map(diagnose).collect())
    }
}

/// "1 column", "2 columns".
pub(crate) fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
