//! Where in the text a plan's rules come from.
//!
//! A plan has no line numbers, so that it stays equal when a comment changes. Each of its rules names its [`Origin`]
//! instead, and whoever has the text can look that up.

use std::collections::BTreeMap;

use cutwater_plan::Origin;

use crate::{
    check::{Program, Role},
    compile::checked,
    diagnostic::{Diagnostics, File},
    lower::origins::origins,
    problem::Span,
};

/// Where a rule's head is written.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    /// The name of the file.
    pub file: String,
    /// Counted from 1.
    pub line: usize,
    /// From the head to the end of that line.
    pub text: String,
}

/// The place of each rule of a program.
pub fn places(files: &[File]) -> Result<BTreeMap<Origin, Place>, Diagnostics> {
    Ok(places_in(&checked(Role::Program, files)?, files))
}

pub(crate) fn places_in(program: &Program, files: &[File]) -> BTreeMap<Origin, Place> {
    let line_ends: Vec<Vec<_>> =
        files.iter().map(|file| memchr::memchr_iter(b'\n', file.text.as_bytes()).collect()).collect();
    let place = |span: Span| {
        let (File { name, text }, start) = (&files[span.file as usize], span.start as usize);
        let line = 1 + line_ends[span.file as usize].partition_point(|&end| end < start);
        Place { file: name.clone(), line, text: text[start..].lines().next().unwrap_or_default().trim_end().to_owned() }
    };
    origins(program).into_iter().map(|(span, origin)| (origin, place(span))).collect()
}
