//! What a preview has found out about the queries so far, and its document.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_api::{AnswerPreview, BrokenQuery, Change, Preview};
use cutwater_protocol::{QueryId, log::RegisteredQuery};
use cutwater_rows::{Changes, Sign};
use cutwater_tenant::Outcome;

use super::{broken, owner};
use crate::scope::to_json;

/// How many inserted rows of an answer are shown, and how many deleted ones. A longer row is never shown.
const SAMPLE_ROWS: usize = 3;
const SAMPLE_ROW_BYTES: usize = 1024;

#[derive(Default)]
pub(super) struct Findings {
    changed: Vec<AnswerPreview>,
    /// How many rows those have, and up to how many their samples are whole, if at all.
    rows: usize,
    whole_up_to: usize,
    /// Those that the revision's cut would end.
    ended: BTreeMap<QueryId, BrokenQuery>,
    /// Those that would get its diff, but are beyond a quota. They take room until they are ended.
    at_risk: BTreeMap<QueryId, BrokenQuery>,
    /// Those that wait, and that the preview has not evaluated to the end, or that may be ended for one that waits.
    undecided: BTreeMap<QueryId, BrokenQuery>,
}

impl Findings {
    /// Keeps every row of the diffs, as long as they have no more than so many.
    pub fn with_rows_up_to(whole_up_to: usize) -> Findings {
        Findings { whole_up_to, ..Findings::default() }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Adds a query's outcome at the revision's cut.
    pub fn add(&mut self, query: &RegisteredQuery, outcome: Outcome) {
        match outcome {
            Outcome::Changed(changes) if changes.iter().all(Changes::is_empty) => {}
            Outcome::Changed(changes) => {
                self.rows += changes.iter().map(Changes::len).sum::<usize>();
                self.changed.push(describe(query, &changes, self.rows <= self.whole_up_to));
            }
            Outcome::Failed(exceeded) => _ = self.ended.insert(query.known.id, broken(query, exceeded.to_string())),
        }
    }

    /// Adds an outcome that a query may have later, if that is a failure.
    pub fn add_risk(&mut self, query: &RegisteredQuery, outcome: Outcome) {
        if let Outcome::Failed(exceeded) = outcome {
            self.at_risk.insert(query.known.id, broken(query, exceeded.to_string()));
        }
    }

    pub fn add_undecided(&mut self, query: &RegisteredQuery, reason: String) {
        self.undecided.entry(query.known.id).or_insert_with(|| broken(query, reason));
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
        let ended = BTreeSet::from_iter(self.ended.values().map(|it| (&it.tenant, &it.query)));
        self.changed.retain(|it| !ended.contains(&(&it.tenant, &it.query)));
        let mut broken = Vec::from_iter(self.ended.into_values().chain(self.at_risk.into_values()));
        let (mut queries, mut undecided) = (self.changed, Vec::from_iter(self.undecided.into_values()));
        for list in [&mut broken, &mut undecided] {
            list.sort_by(|a, b| (&a.tenant, &a.query).cmp(&(&b.tenant, &b.query)));
        }
        queries.sort_by(|a, b| (&a.tenant, &a.query).cmp(&(&b.tenant, &b.query)));
        Preview { queries, broken, undecided, ..Preview::default() }
    }
}

fn describe(query: &RegisteredQuery, changes: &[Changes], is_whole: bool) -> AnswerPreview {
    let rows = |wanted| changes.iter().flat_map(Changes::iter).filter(move |(sign, _)| *sign == wanted).map(|it| it.1);
    let sample = |sign| {
        let short = rows(sign).filter(|row| is_whole || row.as_bytes().len() <= SAMPLE_ROW_BYTES);
        short
            .take(if is_whole { usize::MAX } else { SAMPLE_ROWS })
            .map(|row| row.values().map(to_json).collect())
            .collect()
    };
    AnswerPreview {
        tenant: owner(query),
        query: query.name.clone(),
        inserts: rows(Sign::Insert).count(),
        deletes: rows(Sign::Delete).count(),
        sample: Change { insert: sample(Sign::Insert), delete: sample(Sign::Delete) },
    }
}
