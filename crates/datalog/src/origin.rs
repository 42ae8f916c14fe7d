//! Where in the text a plan's rules come from.
//!
//! A plan has no line numbers, so that it stays equal when a comment changes. Each of its rules names its [`Origin`]
//! instead, and whoever has the text can look that up.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Diagnostics, File,
    check::{Program, Role},
    checked,
    problem::Span,
};

/// A rule as it is written: one of those whose head is of this relation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// The relation's name.
    pub relation: Arc<str>,
    /// Its place among them, counted from 0.
    pub number: u32,
}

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

/// By where each head is written. The alternatives of one rule share their origin.
pub(crate) fn origins(program: &Program) -> BTreeMap<Span, Origin> {
    let heads = BTreeMap::from_iter(program.clauses.iter().map(|clause| (clause.head.span, clause.head.relation)));
    let first = |name: &str| Origin { relation: name.into(), number: 0 };
    let mut next = Vec::from_iter(program.relations.iter().map(|relation| first(&relation.name)));
    let origins = heads.into_iter().map(|(span, relation)| {
        let origin = next[relation.0].clone();
        next[relation.0].number += 1;
        (span, origin)
    });
    origins.collect()
}
