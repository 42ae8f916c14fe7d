//! Keeps the rows of the tenants that are in gaps from an evaluator.
//!
//! The rules keep tenants apart, so the evaluator then has none of their output either, and all of the others'. It knows nothing of gaps:
//!
//! ```text
//!   at the cut c where a tenant leaves:    its changes at c, less its rows at c    =  less its rows at c - 1
//!   within its gap:                        nothing
//!   at the cut c where it returns:         its rows at c
//! ```
//!
//! A tenant's rows at a cut are *fetched* by a second inlet. A cut's marks come last, and so the table needs none before the cut's end.
//! A load needs them first, so it is made on a guess, and made again if that was wrong.

use std::sync::Arc;

use cutwater_plan::{RelationId, preserved::Preserved};
use cutwater_protocol::{Epoch, Tenants};
use cutwater_rows::{Changes, Owner, Value};
use cutwater_runtime::{Fatal, Io};
use cutwater_stream::{Arrival, Delta, Inlet, Input, Payload, Selection};
use cutwater_topology::Shard;

use crate::Setup;

/// A publisher goes through its rows once for each tenant that is asked for. For more than so many, it sends them all.
const MOST_SELECTED: usize = 16;

/// Which rows an evaluator is given.
#[derive(Clone)]
pub(crate) enum Filter {
    /// All but these tenants'.
    Without(Tenants),
    /// This tenant's, and those of no tenant.
    Only(Arc<str>),
}

impl Filter {
    /// The part of an arrival that passes. `on_change` hears of each tenant whose rows do not, and with `None` of rows that have no tenant.
    pub(crate) fn apply(
        &self,
        columns: &Preserved,
        mut arrival: Arrival,
        mut on_change: impl FnMut(Option<&str>),
    ) -> Arrival {
        if matches!(self, Filter::Without(tenants) if tenants.is_empty()) {
            return arrival;
        }
        for (input, rows) in lists_of(&mut arrival) {
            let passes = |tenant: &str| match self {
                Filter::Without(tenants) => !tenants.contains(tenant),
                Filter::Only(only) => **only == *tenant,
            };
            let noted = |tenant: &str| {
                passes(tenant) || {
                    on_change(Some(tenant));
                    false
                }
            };
            match columns.get(&RelationId(input)) {
                Some(&column) => *rows = rows_of(&rows.clone().into_changes(), column, noted).into(),
                None => on_change(None),
            }
        }
        if let Arrival::Cut(delta) = &mut arrival {
            delta.changes.retain(|(_, rows)| rows.size() > 0);
        }
        arrival
    }
}

/// The rows of the tenants that pass a test.
pub(crate) fn rows_of(rows: &Changes, column: usize, mut passes: impl FnMut(&str) -> bool) -> Changes {
    rows.filter_by(column, |value| {
        let Value::Symbol(tenant) = value else { panic!("a row names no tenant") };
        passes(Owner::of(tenant).name())
    })
}

/// Adds those whose rows an arrival changes.
pub(crate) fn note_writers(columns: &Preserved, arrival: &mut Arrival, writers: &mut Tenants) {
    for (input, rows) in lists_of(arrival) {
        if let Some(&column) = columns.get(&RelationId(input)) {
            rows_of(&rows.clone().into_changes(), column, |it| !writers.contains(it) && writers.insert(it.into()));
        }
    }
}

fn lists_of(arrival: &mut Arrival) -> Vec<(usize, &mut Payload)> {
    match arrival {
        Arrival::Rows(input, rows) => vec![(*input, rows)],
        Arrival::Withdrawn => Vec::new(),
        Arrival::Cut(delta) => delta.changes.iter_mut().map(|(input, rows)| (*input, rows)).collect(),
    }
}

impl Setup {
    /// Its inputs, as a rule with hardly any rows of other tenants than these.
    pub(crate) fn inputs_for(&self, tenants: &Tenants, with_common_rows: bool) -> Vec<Input> {
        let shards = std::collections::BTreeSet::from_iter(tenants.iter().map(|it| Shard::of(it.as_bytes(), u32::MAX)));
        let wants_all = tenants.len() > MOST_SELECTED || tenants.contains(Owner::Operator.name());
        let narrow = |all: &Selection| match self.program.tenant_column(all.label) {
            Some(_) if wants_all => vec![all.clone()],
            Some(column) => {
                shards.iter().map(|&shard| Selection { tenants: Some((column, shard)), ..all.clone() }).collect()
            }
            None => Vec::from_iter(with_common_rows.then(|| all.clone())),
        };
        self.inputs
            .iter()
            .map(|it| Input { selections: it.selections.iter().flat_map(narrow).collect(), ..it.clone() })
            .collect()
    }
}

/// The rows with which some tenants leave and return at a cut, on their way.
pub(crate) struct Fetch {
    pub(crate) inlet: Inlet,
    leaving: Tenants,
    returning: Tenants,
    /// The rest of that cut, which waits for them.
    rest: Delta<Payload>,
}

/// What a fetch has next.
pub(crate) enum Fetched {
    Nothing,
    /// If this is the cut, the fetch is over.
    Arrival(Arrival),
    /// The rows that it has given are not all, or not of the same values as the cut's. The evaluator must load again.
    Spoilt,
}

impl Fetch {
    pub(crate) fn new(setup: &Setup, epoch: Epoch, rest: Delta<Payload>, before: &Tenants, after: &Tenants) -> Fetch {
        let inlet = Inlet::pinned(setup.inputs_for(&(before ^ after), false), (epoch, rest.cut)).taken_early();
        Fetch { inlet, leaving: after - before, returning: before - after, rest }
    }

    /// `main` is the inlet that has released the cut.
    pub(crate) fn next(&mut self, io: &mut dyn Io, columns: &Preserved, main: &Inlet) -> Result<Fetched, Fatal> {
        let cut = self.rest.cut;
        let mut arrival = match self.inlet.release_early(cut) {
            None if self.inlet.has_missed_start() && main.floor() > cut => return Ok(Fetched::Spoilt),
            None => return Ok(Fetched::Nothing),
            Some(Arrival::Withdrawn) => return Ok(Fetched::Spoilt),
            Some(arrival) => arrival,
        };
        let mut changes = Vec::new();
        for (input, rows) in lists_of(&mut arrival) {
            let (rows, column) = (rows.clone().into_changes(), columns[&RelationId(input)]);
            let mut both = cutwater_rows::ChangesBuilder::default();
            both.append(&rows_of(&rows, column, |tenant| self.leaving.contains(tenant)).negated());
            both.append(&rows_of(&rows, column, |tenant| self.returning.contains(tenant)));
            changes.push((input, Payload::from(both.finish())));
        }
        let Arrival::Cut(snapshot) = arrival else {
            let (input, rows) = changes.remove(0);
            return Ok(Fetched::Arrival(Arrival::Rows(input, rows)));
        };
        assert_eq!(snapshot.cut, cut, "a pinned inlet begins at its cut");
        self.inlet.close(io);
        self.inlet.check_against(main.epoch().expect("it has released a cut"), main.lineage())?;
        // Two streams of one worker may enter a gap at different cuts.
        if self.inlet.check_gaps_against(main, cut).is_err() {
            return Ok(Fetched::Spoilt);
        }
        changes.splice(..0, std::mem::take(&mut self.rest.changes));
        Ok(Fetched::Arrival(Arrival::Cut(Delta { cut, changes })))
    }
}
