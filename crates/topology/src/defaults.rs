//! Last columns that a source's rows may lack, and how each reader gets rows with its own columns.
//!
//! A default is part of what the stored rows mean, so it comes with its column and never changes.

use std::collections::BTreeMap;

use cutwater_plan::{Column, Constant, Relation, json};
use cutwater_rows::{Arity, Changes, Row, Type};

use crate::{
    ByteSize, Catalog, Network, Output, Publisher, Source,
    check::Schema,
    errors::Errors,
    manifest::{DefaultEntry, SourceEntry, Text},
};

/// The most that the defaults of a relation may come to. They are in every subscription, and in each row that a reader is sent.
const MAX_DEFAULT_BYTES: usize = 1 << 10;

impl Source {
    /// The defaults of a relation's last columns.
    pub fn defaults_of(&self, relation: usize) -> &[Constant] {
        self.defaults.get(&relation).map_or(&[], Vec::as_slice)
    }

    /// How many columns a row of a relation must have.
    pub fn required_columns(&self, relation: usize) -> usize {
        self.relations[relation].columns.len() - self.defaults_of(relation).len()
    }

    /// Both of those.
    pub fn arity(&self, relation: usize) -> Arity {
        Arity::new(self.required_columns(relation), self.defaults_of(relation).iter().map(Constant::value))
    }
}

impl Network {
    /// That of a source's relation. The rows of any other lack no column.
    pub fn arity(&self, Output { publisher, relation }: Output) -> Option<Arity> {
        if let Publisher::Source(id) = publisher { Some(self.sources[id.0].arity(relation)) } else { None }
    }

    /// Some rows of a relation, as a reader of so many columns gets them.
    pub fn fit(&self, output: Output, width: usize, rows: &Changes) -> Changes {
        self.arity(output).map_or(Arity::exactly(width), |arity| arity.truncated(width)).fit(rows)
    }
}

impl Catalog {
    /// What a publisher is to fit a relation's rows to, for a reader of so many columns. A source is always told, as it may gain one.
    pub fn arity(&self, output: Output, width: usize) -> Option<Arity> {
        if let Publisher::Program(id) = output.publisher {
            let is_wider = self.program(id)?.plan.relation(output.relation).columns.len() > width;
            return is_wider.then(|| Arity::exactly(width));
        }
        Some(self.all_revisions().next_back()?.network.arity(output)?.truncated(width))
    }
}

/// A source's defaults, by the index of each relation that has any.
pub(crate) fn resolve(
    source: &SourceEntry,
    (relations, find): Schema,
    keys: &BTreeMap<usize, Vec<usize>>,
    report: &mut Errors,
) -> BTreeMap<usize, Vec<Constant>> {
    let resolve = |(name, given): &(Text, Vec<DefaultEntry>)| {
        let index = find(name, report)?;
        let key = keys.get(&index).map_or(&[][..], Vec::as_slice);
        Some((index, of_relation((name, &relations[index], key), given, report)))
    };
    source.defaults.iter().filter_map(resolve).filter(|(_, defaults)| !defaults.is_empty()).collect()
}

fn of_relation(
    (relation, Relation { columns, json_columns, .. }, key): (&Text, &Relation, &[usize]),
    given: &[DefaultEntry],
    report: &mut Errors,
) -> Vec<Constant> {
    let mut defaults = BTreeMap::new();
    for DefaultEntry { column, value } in given {
        let Some(index) = report.find(column, (relation, "column"), columns.iter().map(|it| &*it.name)) else {
            continue;
        };
        let kind = columns[index].kind;
        if kind != value.get_ref().kind() {
            let help = if kind == Type::Symbol { "write it in double quotes" } else { "write it without quotes" };
            report.error(value.span(), format!("the default of `{relation}.{column}` must be a {kind}"), help);
        }
        if key.contains(&index) {
            let message = format!("`{column}` is in the key of `{relation}`, so it cannot have a default");
            report.error(column.span(), message, "take it out of the key, or have every row give it");
        }
        let lacks_one = |next: &&Column| given.iter().all(|it| *it.column.get_ref() != next.name);
        if let Some(Column { name: next, .. }) = columns.get(index + 1).filter(lacks_one) {
            let message = format!("`{column}` has a default, and `{next}`, which follows it in `{relation}`, has none");
            let help = format!("a row can lack only its last columns: add `defaults.{relation}.{next} = VALUE`");
            report.error(column.span(), message, help);
        }
        let stored = match value.get_ref() {
            Constant::Symbol(text) if json_columns.contains(&index) => json::canonical(text.as_bytes())
                .map_err(|why| report.error(value.span(), why.to_string(), "write its text, as in \"null\" or '{}'"))
                .map_or(Constant::Symbol(text.clone()), |text| Constant::Symbol(text.into())),
            other => other.clone(),
        };
        defaults.insert(index, stored);
    }
    if Row::encode(defaults.values().map(Constant::value)).len() > MAX_DEFAULT_BYTES {
        let help = format!("together they may have {}", ByteSize(MAX_DEFAULT_BYTES as u64));
        report.error(relation.span(), format!("the defaults of `{relation}` are too long"), help);
    }
    defaults.into_values().collect()
}
