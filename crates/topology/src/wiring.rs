//! Resolves patterns such as `peering_*.link` to the relations that sources and programs offer.
//!
//! Matches come in the order of their names. A wildcard never matches the program that it feeds, so that each of a
//! family of programs can read "all the others". A publisher whose files have errors matches silently, so that one
//! mistake is reported once.

use std::{
    cell::Cell,
    collections::{BTreeMap, btree_map::Entry},
    ops::Bound,
};

use cutwater_plan::{Column, Plan, Relation};

use crate::{
    Output, ProgramId, Publisher, Source, SourceId,
    capacity::MAX_MATCHES,
    errors::{Errors, suggest},
    manifest::Text,
};

/// What every source and program offers, by its name.
pub struct Offers<'a> {
    offers: BTreeMap<&'a str, Offer<'a>>,
    /// How many more matches the network may keep. `None` once it has been reported for having too many.
    room: Cell<Option<usize>>,
}

struct Offer<'a> {
    publisher: Publisher,
    /// Unknown if its files have errors.
    relations: Option<&'a [Relation]>,
    /// Of all of a source's relations, or of a program's outputs.
    indexes: BTreeMap<&'a str, usize>,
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
    /// A new network may have only so many matches.
    pub fn new(is_new: bool) -> Offers<'a> {
        Offers { offers: BTreeMap::new(), room: Cell::new(Some(if is_new { MAX_MATCHES } else { usize::MAX })) }
    }

    pub fn add_source(&mut self, name: &'a Text, id: SourceId, source: Option<&'a Source>, report: &mut Errors) {
        let relations = source.map(|source| &source.relations[..]);
        self.add(name, Offer::new(Publisher::Source(id), relations, source), report);
    }

    pub fn add_program(&mut self, name: &'a Text, id: ProgramId, plan: Option<&'a Plan>, report: &mut Errors) {
        let relations = plan.map(|plan| &plan.relations[..]);
        self.add(name, Offer::new(Publisher::Program(id), relations, None), report);
    }

    fn add(&mut self, name: &'a Text, offer: Offer<'a>, report: &mut Errors) {
        match self.offers.entry(name.get_ref()) {
            Entry::Vacant(free) => drop(free.insert(offer)),
            Entry::Occupied(mut taken) => {
                *taken.get_mut() = Offer { relations: None, indexes: BTreeMap::new(), ..*taken.get() };
                let help = "rename one of them, so that a pattern can tell them apart";
                report.error(name.span(), format!("`{name}` is both a source and a program"), help);
            }
        }
    }

    /// Whether no source or program has errors in its files, and no match has been left out.
    pub fn are_all_known(&self) -> bool {
        self.room.get().is_some() && self.offers.values().all(|offer| offer.relations.is_some())
    }

    /// All that the patterns match, for a program's input or, without a `reader`, for a view.
    pub fn resolve(&self, patterns: &'a [Text], reader: Option<Publisher>, report: &mut Errors) -> Vec<Match<'a>> {
        let Some(room) = self.room.get() else { return Vec::new() };
        let mut found = Vec::new();
        for pattern in patterns {
            found.append(&mut self.resolve_one(pattern, reader, report));
            if found.len() > room {
                let message =
                    format!("with `{pattern}`, the inputs and views come to more than {MAX_MATCHES} relations");
                report.error(
                    pattern.span(),
                    message,
                    "unite the relations in one program, and let the others read that",
                );
                self.room.set(None);
                return Vec::new();
            }
        }
        found
    }

    /// The [`union`] of some matches, which the network keeps.
    pub fn unite(&self, found: &[Match], name: &str, columns: &[Column], report: &mut Errors) -> Vec<Output> {
        self.room.set(self.room.get().map(|room| room.saturating_sub(found.len())));
        union(found, name, columns, report)
    }

    fn resolve_one(&self, pattern: &'a Text, reader: Option<Publisher>, report: &mut Errors) -> Vec<Match<'a>> {
        let Some((publishers, relations)) = pattern.get_ref().split_once('.') else {
            let help = "write `SOURCE.RELATION` or `PROGRAM.RELATION`";
            report.error(pattern.span(), format!("`{pattern}` names no relation"), help);
            return Vec::new();
        };
        let is_read = |&(name, entry): &(&str, &Offer)| name == publishers || Some(entry.publisher) != reader;
        let matching = Vec::from_iter(matching_in(&self.offers, publishers).filter(is_read));
        let mut found = Vec::new();
        for &(publisher, entry) in &matching {
            for (relation, &index) in matching_in(&entry.indexes, relations) {
                let columns = &entry.relations.unwrap_or_default()[index].columns;
                let output = Output { publisher: entry.publisher, relation: index };
                let required = entry.source.map_or(columns.len(), |source| source.required_columns(index));
                found.push(Match { pattern, output, columns, required, publisher, relation });
            }
        }
        if found.is_empty() && !report.is_full() && matching.iter().all(|(_, entry)| entry.relations.is_some()) {
            let (reason, help) = match matching.first() {
                None => {
                    let others = self.offers.iter().filter(|(_, entry)| Some(entry.publisher) != reader);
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
    fn new(publisher: Publisher, relations: Option<&'a [Relation]>, source: Option<&'a Source>) -> Offer<'a> {
        let offered = relations.unwrap_or_default().iter().zip(0..).filter(|(it, _)| it.output || source.is_some());
        Offer { publisher, relations, indexes: offered.map(|(it, index)| (&*it.name, index)).collect(), source }
    }

    fn hint(&self, missing: &str) -> String {
        let mut offered = Vec::from_iter(&self.indexes);
        offered.sort_by_key(|&(_, index)| index);
        let choices = suggest(missing, offered.into_iter().map(|(&name, _)| name));
        match self.publisher {
            Publisher::Program(_) => format!("a program offers only its `.output` relations; {choices}"),
            _ => choices,
        }
    }
}

/// The distinct relations of a union whose columns must be those of `name`. Only their types need agree, and `name` may leave
/// out last columns that have defaults.
fn union(found: &[Match], name: &str, columns: &[Column], report: &mut Errors) -> Vec<Output> {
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

/// The entries whose names fit a pattern, in order.
fn matching_in<'n, 'm, T>(entries: &'m BTreeMap<&'n str, T>, pattern: &str) -> impl Iterator<Item = (&'n str, &'m T)> {
    let prefix = pattern.split('*').next().unwrap_or_default();
    let end = if prefix == pattern { Bound::Included(prefix) } else { Bound::Unbounded };
    let from_prefix = entries.range::<str, _>((Bound::Included(prefix), end)).map(|(&name, entry)| (name, entry));
    from_prefix.take_while(move |(name, _)| name.starts_with(prefix)).filter(move |(name, _)| matches(pattern, name))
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
