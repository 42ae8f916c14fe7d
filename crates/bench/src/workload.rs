//! A workload folder, read into the cuts that a cluster would take of it.
//!
//! Cut 0 is the whole load. Cut n holds the transactions that are due in the nth period of the run.
//!
//! The changes of a cut are exact, as a source's stream is: they never insert a present row or delete an absent one.

use std::{collections::BTreeMap, fs, io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use cutwater_network::{Network, Output, Producer, Source, SourceId};
use cutwater_rows::{Changes, Row, Sign, Tally, Value};
use serde::{Deserialize, de::DeserializeOwned};

/// What changes in one cut, relation by relation.
pub type Delta = BTreeMap<Output, Changes>;

/// The sources' part in one cut.
#[derive(Default)]
pub struct Cut {
    /// Their changes.
    pub delta: Delta,
    /// The mark of a transaction in it, such as `storm`.
    pub mark: Option<String>,
}

/// A line of `queries.jsonl`.
#[derive(Deserialize)]
pub struct Query {
    /// Whose it is. The operator's name is empty.
    #[serde(default)]
    pub tenant: String,
    /// Its rules.
    pub text: String,
    at_ms: Option<u64>,
    until_ms: Option<u64>,
}

impl Query {
    /// The cut in which it is registered, and that in which it is deleted, if it ever is.
    pub fn cuts(&self, period_ms: u64) -> (usize, Option<usize>) {
        (cut_at(self.at_ms, period_ms), self.until_ms.map(|until_ms| cut_at(Some(until_ms), period_ms)))
    }
}

#[derive(Deserialize)]
struct Written {
    at_ms: Option<u64>,
    mark: Option<String>,
    #[serde(default)]
    delete: BTreeMap<String, Vec<Vec<Column>>>,
    #[serde(default)]
    insert: BTreeMap<String, Vec<Vec<Column>>>,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Column {
    Symbol(String),
    Number(i64),
}

/// The cut that holds what is due at a moment of the run, or else with the load.
fn cut_at(at_ms: Option<u64>, period_ms: u64) -> usize {
    at_ms.map_or(0, |at_ms| at_ms / period_ms + 1) as usize
}

/// The queries of a workload.
pub fn queries(folder: &Path) -> Result<Vec<Query>> {
    lines(&folder.join("queries.jsonl"))
}

/// The cuts of a workload, one each `period_ms`.
pub fn cuts(folder: &Path, network: &Network, period_ms: u64) -> Result<Vec<Cut>> {
    let mut cuts = vec![Cut::default()];
    for (id, source) in network.sources.iter().enumerate() {
        let file = format!("{}.jsonl", source.name);
        let mut written: Vec<Written> = lines(&folder.join("load").join(&file))?;
        written.extend(lines(&folder.join("run").join(&file))?);

        let mut rows = vec![Tally::default(); source.relations.len()];
        let cut_of = |written: &Written| cut_at(written.at_ms, period_ms);
        for together in written.chunk_by(|a, b| cut_of(a) == cut_of(b)) {
            let number = cut_of(&together[0]);
            cuts.resize_with(cuts.len().max(number + 1), Cut::default);
            let Cut { delta, mark } = &mut cuts[number];
            let changes = net_effect(together, source, &mut rows)?.into_iter().enumerate();
            let output = |relation| Output { producer: Producer::Source(SourceId(id)), relation };
            delta.extend(changes.filter(|(_, net)| !net.is_empty()).map(|(at, net)| (output(at), net.to_changes())));
            *mark = mark.take().or_else(|| together.iter().find_map(|written| written.mark.clone()));
        }
    }
    Ok(cuts)
}

/// Applies transactions to the rows of each relation of a source, and returns what changed in each.
fn net_effect(transactions: &[Written], source: &Source, rows: &mut [Tally]) -> Result<Vec<Tally>> {
    let mut net = vec![Tally::default(); rows.len()];
    let halves = transactions.iter().flat_map(|it| [(Sign::Delete, &it.delete), (Sign::Insert, &it.insert)]);
    for (sign, half) in halves {
        for (name, listed) in half {
            let relation = source.relations.iter().position(|relation| relation.name == *name);
            let relation = relation.with_context(|| format!("source `{}` has no relation `{name}`", source.name))?;
            for columns in listed {
                let encoded = Row::encode(columns.iter().map(|column| match column {
                    Column::Symbol(text) => text.as_str().into(),
                    Column::Number(number) => Value::Number(*number),
                }));
                let row = Row::from_bytes(&encoded);
                if (rows[relation].count(row) == 0) == (sign == Sign::Insert) {
                    rows[relation].add(sign, row);
                    net[relation].add(sign, row);
                }
            }
        }
    }
    Ok(net)
}

/// The lines of a file of JSON. A file that is not there has none.
fn lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        read => read.with_context(|| format!("reading {}", path.display()))?,
    };
    let parsed: Result<_, _> = serde_json::Deserializer::from_slice(&text).into_iter().collect();
    parsed.with_context(|| format!("reading {}", path.display()))
}
