//! Gathers the errors of a network, so that one run shows them all.

use std::ops::Range;

use cutwater_datalog::{Diagnostic, Diagnostics, File};

use crate::manifest::Text;

/// Errors beyond this many are dropped: in a generated network they are one mistake, many times over.
const MAX_ERRORS: usize = 100;
/// A hint lists the choices only if there are at most this many.
const MAX_CHOICES: usize = 12;

/// The errors so far.
pub struct Errors<'a> {
    network_file: &'a File,
    errors: Vec<Diagnostic>,
}

impl Errors<'_> {
    pub fn new(network_file: &File) -> Errors<'_> {
        Errors { network_file, errors: Vec::new() }
    }

    /// Adds an error at these bytes of the network file.
    pub fn error(&mut self, at: Range<usize>, message: impl Into<String>, help: impl Into<String>) {
        if !self.is_full() {
            self.add(Diagnostic::new(self.network_file, at, message).with_help(help).into());
        }
    }

    /// Whether there is no use in looking further.
    pub fn is_full(&self) -> bool {
        self.errors.len() >= MAX_ERRORS
    }

    /// The index of a name among the choices, which are what an owner has of some noun. If there is none, that is an error.
    pub fn find<'c>(
        &mut self,
        name: &Text,
        (owner, noun): (&Text, &str),
        choices: impl Iterator<Item = &'c str> + Clone,
    ) -> Option<usize> {
        let found = choices.clone().position(|choice| choice == name.get_ref());
        if found.is_none() && !self.is_full() {
            self.error(name.span(), format!("`{owner}` has no {noun} `{name}`"), suggest(name.get_ref(), choices));
        }
        found
    }

    /// Adds the errors of a rule file, once each however many programs share it.
    pub fn add(&mut self, errors: Diagnostics) {
        for error in errors.0 {
            if !self.is_full() && !self.errors.contains(&error) {
                self.errors.push(error);
            }
        }
    }

    /// Fails if there was an error. They come in the order of their places.
    pub fn finish(mut self) -> Result<(), Diagnostics> {
        self.errors.sort_by(|a, b| (&a.file, a.line, a.column).cmp(&(&b.file, b.line, b.column)));
        if self.errors.is_empty() { Ok(()) } else { Err(Diagnostics(self.errors)) }
    }
}

/// A hint for a name that is none of `choices`: the one that it resembles, or else all of them.
pub fn suggest<'a>(name: &str, choices: impl IntoIterator<Item = &'a str>) -> String {
    let choices: Vec<&str> = choices.into_iter().collect();
    let nearest = choices.iter().map(|choice| (strsim::osa_distance(name, choice), choice)).min();
    match nearest {
        None => "there are none to choose from".to_owned(),
        Some((distance, choice)) if distance <= name.len().div_ceil(3) || choices.len() > MAX_CHOICES => {
            format!("did you mean `{choice}`?")
        }
        Some(_) => format!("choose from `{}`", choices.join("`, `")),
    }
}
