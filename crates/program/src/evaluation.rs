//! What a program's node asks of whatever evaluates its cuts: a `runner` of delta rules, or one `worker` of a dataflow.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use cutwater_datalog::{plan::RelationId, profile::Profile};
use cutwater_engine::{Exhausted, Part, Patience};
use cutwater_protocol::Cut;
use cutwater_rows::Changes;
use cutwater_runtime::{Fatal, Instant, Io};
use cutwater_store::parallel::{Parallelism, parallel_map};
use cutwater_stream::{Arrival, Delta, Payload, Sharding};

use crate::{group::Group, limits::Limits};

/// Rows are compressed if they come to a step divided by this.
const COMPRESSED_SHARE: usize = 16;

/// An evaluation from some cut on. Cuts go in as an inlet releases them, and their results come out in order.
///
/// The first result is of the first cut, and has all its rows. A later cut without a result has changed nothing.
pub(crate) trait Evaluation {
    /// Whether it takes more input.
    fn has_room(&self) -> bool;

    fn push(&mut self, arrival: Arrival);

    /// Takes some rows of the next cut, which has come whole, so that they will not be withdrawn.
    fn push_part(&mut self, part: Delta<Payload>) {
        part.changes.into_iter().for_each(|(input, rows)| self.push(Arrival::Rows(input, rows)));
    }

    /// Whether it can be given the rows of a cut that is still coming.
    fn takes_early_rows(&self) -> bool {
        true
    }

    /// Hears that no cut from `end` on will come, and that all before it have.
    fn end_before(&mut self, _end: Cut) {}

    /// Does some of its work, and says when to call it again if nothing else happens.
    fn run(&mut self, io: &mut dyn Io, group: &mut Group) -> Result<Instant, Fatal>;

    /// The first cut that has come, and whose result has not been taken whole.
    fn next_cut(&self) -> Option<Cut>;

    /// The next part of a result, with its cut.
    fn pop(&mut self) -> Option<(Cut, Output)>;

    /// Whether [`Evaluation::pop`] has anything.
    fn has_output(&self) -> bool;

    /// The cut at which it has outgrown its memory or its work, once all that it made before has been taken.
    fn exhausted(&self) -> Option<(Cut, &Exhausted)>;

    /// Changes its limits. That is done only between cuts, though some rows of the next may have come.
    fn limit(&mut self, limits: Limits);

    /// How many times the limit of work its first cut may take.
    fn patience(&self) -> &Patience;

    /// Whether it is in a large step, or has one before it.
    fn has_large_step(&self) -> bool;

    /// Whether it waits for no other thread or worker, so that only its inputs need wake the node.
    fn awaits_only_input(&self) -> bool;

    /// Does what no reader waits for, such as freeing the rows that the last cut deleted.
    fn tidy(&mut self) {}

    /// How many rule instances have derived nothing because an expression had no value.
    fn undefined(&self) -> u64;

    fn profile(&self) -> Profile;

    /// The numbers for the node's report.
    fn counters(&self) -> Vec<(String, u64)> {
        let profile = self.profile();
        let sizes = [("program_rows", profile.rows()), ("program_memory_bytes", profile.bytes())];
        let counters = sizes.into_iter().chain([("undefined_expressions_total", self.undefined())]);
        counters.map(|(name, n)| (name.into(), n)).collect()
    }
}

/// A part of a result.
pub(crate) enum Output {
    Rows(RelationId, Payload),
    End,
}

impl From<Part> for Output {
    fn from(part: Part) -> Output {
        match part {
            Part::Rows(relation, changes) => Output::Rows(relation, changes.into()),
            Part::End => Output::End,
        }
    }
}

/// How large work is divided.
#[derive(Clone)]
pub(crate) struct Steps {
    /// A step is large from this size on.
    pub(crate) bytes: usize,
    pub(crate) parallelism: Parallelism,
    /// By relation, the column that names the tenant, if shards read it.
    pub(crate) tenant_columns: Arc<[Option<usize>]>,
    /// How many shards there are now. A result that was divided for another number costs its readers only time.
    pub(crate) shards: Arc<AtomicU32>,
}

impl Steps {
    /// Compresses the rows of each relation a step's worth at a time, with a thread for each. Much less is left plain.
    pub(crate) fn compress(&self, parts: Vec<Part>) -> Vec<Output> {
        let &Steps { bytes: step_bytes, parallelism, ref tenant_columns, .. } = self;
        let shards = self.shards.load(Relaxed);
        let size = |lists: &[Changes]| lists.iter().map(Changes::size).sum::<usize>();
        // An end is `None`.
        let (mut groups, mut bytes) = (Vec::<Option<(RelationId, Vec<Changes>)>>::new(), 0);
        for part in parts {
            let Part::Rows(relation, changes) = part else {
                groups.push(None);
                continue;
            };
            bytes += changes.size();
            match groups.last_mut() {
                Some(Some((same, lists))) if *same == relation && size(lists) < step_bytes => lists.push(changes),
                _ => groups.push(Some((relation, vec![changes]))),
            }
        }
        let outputs = parallel_map(parallelism.with_at_most(bytes / step_bytes / 2), groups, |group| {
            let Some((relation, lists)) = group else { return vec![Output::End] };
            let payloads = match size(&lists) < step_bytes / COMPRESSED_SHARE {
                true => lists.into_iter().map(Payload::from).collect(),
                false => {
                    Payload::compress(&lists, tenant_columns[relation.0].map(|column| Sharding { column, shards }))
                }
            };
            payloads.into_iter().map(|rows| Output::Rows(relation, rows)).collect()
        });
        outputs.into_iter().flatten().collect()
    }
}
