//! What a preview has found out about the queries so far, and its document.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::{AnswerPreview, BrokenQuery, Change, Preview, QueryChange};
use cutwater_protocol::{QueryId, log::RegisteredQuery};
use cutwater_rows::{Changes, Row, Sign};
use cutwater_tenant::Outcome;

use super::{broken, owner};
use crate::{document::Document, scope::to_json};

/// How many inserted rows of an answer are shown, and how many deleted ones. A longer row is never shown.
const SAMPLE_ROWS: usize = 3;
const SAMPLE_ROW_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct Findings {
    changed: Vec<AnswerPreview>,
    /// If it keeps whole diffs, those in place of that: each a [`QueryChange`], by its tenant and name.
    diffs: Option<BTreeMap<(Option<String>, String), Document>>,
    /// How many rows the diffs have.
    rows: usize,
    /// Those that the revision's cut would end.
    ended: BTreeMap<QueryId, Option<BrokenQuery>>,
    /// Those that would get its diff, but are beyond a quota. They take room until they are ended.
    at_risk: BTreeMap<QueryId, Option<BrokenQuery>>,
    /// Those that wait, and that the preview has not evaluated to the end, or that may be ended for one that waits.
    undecided: BTreeMap<QueryId, Option<BrokenQuery>>,
}

impl Findings {
    /// Keeps every row of the diffs.
    pub fn with_diffs() -> Findings {
        Findings { diffs: Some(BTreeMap::new()), ..Findings::default() }
    }

    /// Those, by tenant and then by name.
    pub fn take_diffs(&mut self) -> Vec<Document> {
        self.diffs.take().unwrap_or_default().into_values().collect()
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Adds a query's outcome at the revision's cut.
    pub fn add(&mut self, query: &RegisteredQuery, outcome: Outcome) {
        match outcome {
            Outcome::Changed(changes) if query.is_deleted || changes.iter().all(Changes::is_empty) => {}
            Outcome::Changed(changes) => {
                self.rows += changes.iter().map(Changes::len).sum::<usize>();
                match &mut self.diffs {
                    Some(diffs) => _ = diffs.insert((owner(query), query.name.clone()), whole(query, &changes)),
                    None => self.changed.push(describe(query, &changes)),
                }
            }
            Outcome::Failed(exceeded) => _ = self.ended.insert(query.known.id, entry(query, exceeded.to_string())),
        }
    }

    /// Adds an outcome that a query may have later, if that is a failure.
    pub fn add_risk(&mut self, query: &RegisteredQuery, outcome: Outcome) {
        if let Outcome::Failed(exceeded) = outcome {
            self.at_risk.insert(query.known.id, entry(query, exceeded.to_string()));
        }
    }

    pub fn add_undecided(&mut self, query: &RegisteredQuery, reason: String) {
        self.undecided.entry(query.known.id).or_insert_with(|| entry(query, reason));
    }

    pub fn is_undecided(&self, query: QueryId) -> bool {
        self.undecided.contains_key(&query)
    }

    pub fn is_ended(&self, query: QueryId) -> bool {
        self.ended.contains_key(&query)
    }

    /// Whether it is listed as broken or as undecided.
    pub fn is_listed(&self, query: QueryId) -> bool {
        self.is_ended(query) || self.is_undecided(query) || self.at_risk.contains_key(&query)
    }

    /// Its lists are by tenant, and then by name.
    pub fn into_preview(mut self) -> Preview {
        // One may have been ended only once those that wait have come back.
        let ended = BTreeSet::from_iter(self.ended.values().flatten().map(|it| (&it.tenant, &it.query)));
        self.changed.retain(|it| !ended.contains(&(&it.tenant, &it.query)));
        let mut broken = Vec::from_iter(self.ended.into_values().chain(self.at_risk.into_values()).flatten());
        let (mut queries, mut undecided) = (self.changed, Vec::from_iter(self.undecided.into_values().flatten()));
        for list in [&mut broken, &mut undecided] {
            list.sort_by(|a, b| (&a.tenant, &a.query).cmp(&(&b.tenant, &b.query)));
        }
        queries.sort_by(|a, b| (&a.tenant, &a.query).cmp(&(&b.tenant, &b.query)));
        Preview { queries, broken, undecided, ..Preview::default() }
    }
}

/// A deleted query takes room, but is in no list of the document.
fn entry(query: &RegisteredQuery, reason: String) -> Option<BrokenQuery> {
    (!query.is_deleted).then(|| broken(query, reason))
}

fn with_sign(changes: &[Changes], wanted: Sign) -> impl Iterator<Item = Row<'_>> {
    changes.iter().flat_map(Changes::iter).filter(move |(sign, _)| *sign == wanted).map(|(_, row)| row)
}

fn whole(query: &RegisteredQuery, changes: &[Changes]) -> Document {
    const ENDS: [(Sign, &str); 2] = [(Sign::Insert, r#"],"delete":["#), (Sign::Delete, "]}")];
    let empty = QueryChange { tenant: owner(query), query: query.name.clone(), change: Change::default() };
    let empty = serde_json::to_vec(&empty).expect("every document can be encoded");
    let mut document = Document::opened(&empty, &ENDS.map(|(_, end)| end).concat());
    for (sign, end) in ENDS {
        document.push_rows(&Vec::from_iter(with_sign(changes, sign).map(|row| row.as_bytes())));
        document.push_json(end);
    }
    document
}

fn describe(query: &RegisteredQuery, changes: &[Changes]) -> AnswerPreview {
    let rows = |sign| with_sign(changes, sign);
    let sample = |sign| {
        let short = rows(sign).filter(|row| row.as_bytes().len() <= SAMPLE_ROW_BYTES);
        short.take(SAMPLE_ROWS).map(|row| row.values().map(to_json).collect()).collect()
    };
    AnswerPreview {
        tenant: owner(query),
        query: query.name.clone(),
        inserts: rows(Sign::Insert).count(),
        deletes: rows(Sign::Delete).count(),
        sample: Change { insert: sample(Sign::Insert), delete: sample(Sign::Delete) },
    }
}
