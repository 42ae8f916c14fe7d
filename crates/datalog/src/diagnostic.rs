//! Errors in a text: what, where, and what to do.
//!
//! A diagnostic keeps its own excerpt, of bounded size, so it outlives the text and a hostile text cannot make it large.

use std::{fmt, ops::Range};

use annotate_snippets::{AnnotationKind, Level, Origin, Renderer, Snippet};

/// An excerpt reaches at most this far before the start of what it marks, and twice as far after.
const EXCERPT_BYTES: usize = 160;

/// A text, and the name that diagnostics give it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct File {
    /// As a rule, its path.
    pub name: String,
    /// Its contents.
    pub text: String,
}

impl File {
    /// A file with this name and text.
    pub fn new(name: impl Into<String>, text: impl Into<String>) -> File {
        File { name: name.into(), text: text.into() }
    }

    /// The line that a byte is on, from 1.
    pub(crate) fn line_of(&self, byte: usize) -> usize {
        1 + memchr::memchr_iter(b'\n', &self.text.as_bytes()[..byte]).count()
    }
}

/// One error, or warning.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Diagnostic {
    /// What is wrong.
    pub message: String,
    /// The name of the file.
    pub file: String,
    /// Counted from 1.
    pub line: usize,
    /// In characters, counted from 1.
    pub column: usize,
    /// What to say of the marked text.
    pub label: Option<String>,
    /// What to do.
    pub help: Option<String>,
    is_warning: bool,
    excerpt: String,
    marked: Range<usize>,
}

impl Diagnostic {
    /// An error at these bytes of a file, which need not hold rules.
    pub fn new(file: &File, bytes: Range<usize>, message: impl Into<String>) -> Diagnostic {
        let text = file.text.as_str();
        let start = text.floor_char_boundary(bytes.start);
        let line_start = text[..start].rfind('\n').map_or(0, |at| at + 1);
        let line_end = text[start..].find(['\r', '\n']).map_or(text.len(), |at| start + at);
        let from = text.ceil_char_boundary(line_start.max(start.saturating_sub(EXCERPT_BYTES)));
        let to = text.floor_char_boundary(line_end.min(start + 2 * EXCERPT_BYTES));
        let end = text.floor_char_boundary(bytes.end.clamp(start, to));
        Diagnostic {
            message: message.into(),
            file: file.name.clone(),
            line: file.line_of(start),
            column: 1 + text[line_start..start].chars().count(),
            label: None,
            help: None,
            is_warning: false,
            excerpt: text[from..to].to_owned(),
            marked: start - from..end - from,
        }
    }

    pub(crate) fn into_warning(self) -> Diagnostic {
        Diagnostic { is_warning: true, ..self }
    }

    /// Adds what to do.
    pub fn with_help(self, help: impl Into<String>) -> Diagnostic {
        Diagnostic { help: Some(help.into()), ..self }
    }
}

impl fmt::Display for Diagnostic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mark = AnnotationKind::Primary.span(self.marked.clone()).label(self.label.as_deref());
        let snippet = Snippet::source(&self.excerpt).line_start(self.line).annotation(mark);
        let title = if self.is_warning { Level::WARNING } else { Level::ERROR }.primary_title(&self.message);
        // The renderer counts the column from the start of the excerpt, which is wrong if the line has been cut.
        let report = if self.excerpt[..self.marked.start].chars().count() + 1 == self.column {
            title.element(snippet.path(&self.file))
        } else {
            title.element(Origin::path(&self.file).line(self.line).char_column(self.column)).element(snippet)
        };
        let report = report.elements(self.help.iter().map(|help| Level::HELP.message(help)));
        let rendered = Renderer::plain().render(&[report]);
        // It heads a snippet that follows an origin with its path, even if it has none.
        f.write_str(&Vec::from_iter(rendered.lines().filter(|line| line.trim() != ":::")).join("\n"))
    }
}

/// All the errors of some files. Where it is returned as an error, there is at least one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Diagnostics(pub Vec<Diagnostic>);

impl From<Diagnostic> for Diagnostics {
    fn from(diagnostic: Diagnostic) -> Diagnostics {
        Diagnostics(vec![diagnostic])
    }
}

impl fmt::Display for Diagnostics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.iter().map(Diagnostic::to_string).collect::<Vec<_>>().join("\n\n"))
    }
}

impl std::error::Error for Diagnostics {}
