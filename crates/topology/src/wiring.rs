//! Resolves patterns such as `peering_*.link` to the relations that sources and programs offer.
//!
//! Matches come in the order of their names. A wildcard never matches the program that it feeds, so that each of a
//! family of programs can read "all the others". A publisher whose files have errors matches silently, so that one
//! mistake is reported once.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Bound,
};

use cutwater_plan::{Column, Plan, Relation};

use crate::{
    Output, ProgramId, Publisher, Source, SourceId,
    errors::{Errors, suggest},
    manifest::Text,
};

/// What every source and program offers, by its name.
#[derive(Default)]
pub struct Offers<'a>(BTreeMap<&'a str, Offer<'a>>);

struct Offer<'a> {
    publisher: Publisher,
    /// Unknown if its files have errors.
    relations: Option<&'a [Relation]>,
    source: Option<&'a Source>,
}

/// One relation that a pattern matches.
#[derive(Clone, Copy)]
pub struct Match<'a> {
    pub pattern: &'a Text,
    pub output: Output,
    pub columns: &'a [Column],
    /// How many of those have no default.
    pub required: usize,
    publisher: &'a str,
    pub relation: &'a str,
}

impl<'a> Offers<'a> {
    pub fn add_source(&mut self, name: &'a Text, id: SourceId, source: Option<&'a Source>, report: &mut Errors) {
        let relations = source.map(|source| &source.relations[..]);
        self.add(name, Offer { publisher: Publisher::Source(id), relations, source }, report);
    }

    pub fn add_program(&mut self, name: &'a Text, id: ProgramId, plan: Option<&'a Plan>, report: &mut Errors) {
        let relations = plan.map(|plan| &plan.relations[..]);
        self.add(name, Offer { publisher: Publisher::Program(id), relations, source: None }, report);
    }

    fn add(&mut self, name: &'a Text, offer: Offer<'a>, report: &mut Errors) {
        match self.0.entry(name.get_ref()) {
            Entry::Vacant(free) => drop(free.insert(offer)),
            Entry::Occupied(mut taken) => {
                taken.get_mut().relations = None;
                let help = "rename one of them, so that a pattern can tell them apart";
                report.error(name.span(), format!("`{name}` is both a source and a program"), help);
            }
        }
    }

    /// Whether no source or program has errors in its files.
    pub fn are_all_known(&self) -> bool {
        self.0.values().all(|offer| offer.relations.is_some())
    }

    /// All that the patterns match, for a program's input or, without a `reader`, for a view.
    pub fn resolve(&self, patterns: &'a [Text], reader: Option<Publisher>, report: &mut Errors) -> Vec<Match<'a>> {
        patterns.iter().flat_map(|pattern| self.resolve_one(pattern, reader, report)).collect()
    }

    fn resolve_one(&self, pattern: &'a Text, reader: Option<Publisher>, report: &mut Errors) -> Vec<Match<'a>> {
        let Some((publishers, relations)) = pattern.get_ref().split_once('.') else {
            let help = "write `SOURCE.RELATION` or `PROGRAM.RELATION`";
            report.error(pattern.span(), format!("`{pattern}` names no relation"), help);
            return Vec::new();
        };
        let prefix = publishers.split('*').next().unwrap_or_default();
        let matching: Vec<_> = (self.0.range::<str, _>((Bound::Included(prefix), Bound::Unbounded)))
            .take_while(|(name, _)| name.starts_with(prefix))
            .filter(|&(&name, entry)| {
                name == publishers || Some(entry.publisher) != reader && matches(publishers, name)
            })
            .collect();
        let mut found = Vec::new();
        for &(publisher, entry) in &matching {
            for (index, Relation { name, columns, .. }) in entry.relations() {
                if matches(relations, name) {
                    let output = Output { publisher: entry.publisher, relation: index };
                    let required = entry.source.map_or(columns.len(), |source| source.required_columns(index));
                    found.push(Match { pattern, output, columns, required, publisher, relation: name });
                }
            }
        }
        found.sort_by_key(|found| (found.publisher, found.relation));
        if found.is_empty() && matching.iter().all(|(_, entry)| entry.relations.is_some()) {
            let (reason, help) = match matching.first() {
                None => {
                    let others = self.0.iter().filter(|(_, entry)| Some(entry.publisher) != reader);
                    let help = suggest(publishers, others.map(|(name, _)| *name));
                    (format!("no other source or program is called `{publishers}`"), help)
                }
                Some((name, entry)) => (format!("`{name}` offers no `{relations}`"), entry.hint(relations)),
            };
            report.error(pattern.span(), format!("`{pattern}` matches nothing: {reason}"), help);
        }
        found
    }
}

impl<'a> Offer<'a> {
    /// All of a source's relations, or a program's outputs.
    fn relations(&self) -> impl Iterator<Item = (usize, &'a Relation)> {
        let all = self.relations.unwrap_or_default().iter().enumerate();
        all.filter(|(_, relation)| relation.output || matches!(self.publisher, Publisher::Source(_)))
    }

    fn hint(&self, missing: &str) -> String {
        let choices = suggest(missing, self.relations().map(|(_, relation)| relation.name.as_str()));
        match self.publisher {
            Publisher::Program(_) => format!("a program offers only its `.output` relations; {choices}"),
            _ => choices,
        }
    }
}

/// The distinct relations of a union whose columns must be those of `name`. Only their types need agree, and `name` may leave
/// out last columns that have defaults.
pub fn union(found: &[Match], name: &str, columns: &[Column], report: &mut Errors) -> Vec<Output> {
    let agrees = |found: &&Match| {
        let read = found.columns.iter().take(columns.len().max(found.required));
        read.map(|c| c.kind).eq(columns.iter().map(|c| c.kind))
    };
    for of_one_pattern in found.chunk_by(|a, b| a.pattern.span() == b.pattern.span()) {
        if let Some(odd) = of_one_pattern.iter().find(|found| !agrees(found)) {
            let message = format!("the columns of `{}.{}` are not those of `{name}`", odd.publisher, odd.relation);
            let mut help = format!("it has ({}), and `{name}` has ({})", describe(odd.columns), describe(columns));
            if matches!(odd.output.publisher, Publisher::Source(_)) && odd.required > columns.len() {
                help +=
                    &format!("; a last column may be left out if it has `defaults.{}.COLUMN = VALUE`", odd.relation);
            }
            report.error(odd.pattern.span(), message, help);
        }
    }
    let mut outputs: Vec<Output> = found.iter().map(|found| found.output).collect();
    outputs.sort();
    outputs.dedup();
    outputs
}

fn describe(columns: &[Column]) -> String {
    columns.iter().map(|column| format!("{}: {}", column.name, column.kind)).collect::<Vec<_>>().join(", ")
}

/// Whether a name fits a pattern in which `*` stands for any text.
fn matches(pattern: &str, name: &str) -> bool {
    let mut pieces = pattern.split('*');
    let Some(rest) = pieces.next().and_then(|first| name.strip_prefix(first)) else { return false };
    let Some(last) = pieces.next_back() else { return rest.is_empty() };
    let rest = pieces.try_fold(rest, |rest, piece| rest.split_once(piece).map(|(_, after)| after));
    rest.is_some_and(|rest| rest.ends_with(last))
}

#[cfg(test)]
mod tests {
    use super::matches;

    #[test]
    fn a_star_stands_for_any_text() {
        for pattern in ["eu_1", "*", "eu*", "*1", "e*_*", "eu_1*", "**u**"] {
            assert!(matches(pattern, "eu_1"), "{pattern}");
        }
        for pattern in ["", "eu", "u*", "*u", "eu_*_1", "*_*u*"] {
            assert!(!matches(pattern, "eu_1"), "{pattern}");
        }
    }
}
