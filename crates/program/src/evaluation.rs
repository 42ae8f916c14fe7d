//! The results of an evaluator, in the form in which they are written to the stream.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use cutwater_engine::StepCost;
use cutwater_plan::RelationId;
use cutwater_rows::Changes;
use cutwater_store::parallel::{Parallelism, parallel_map};
use cutwater_stream::{Payload, Sharding};

/// Rows are compressed if they come to a step divided by this.
const COMPRESSED_SHARE: usize = 16;

/// A part of a result.
pub(crate) enum Output<Rows = Payload> {
    Rows(RelationId, Rows),
    End(StepCost),
}

impl From<Output<Changes>> for Output {
    fn from(part: Output<Changes>) -> Output {
        match part {
            Output::Rows(relation, changes) => Output::Rows(relation, changes.into()),
            Output::End(cost) => Output::End(cost),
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
    pub(crate) fn compress(&self, parts: Vec<Output<Changes>>) -> Vec<Output> {
        let &Steps { bytes: step_bytes, parallelism, ref tenant_columns, .. } = self;
        let shards = self.shards.load(Relaxed);
        let size = |lists: &[Changes]| lists.iter().map(Changes::size).sum::<usize>();
        let (mut groups, mut bytes) = (Vec::<Output<Vec<Changes>>>::new(), 0);
        for part in parts {
            let (relation, changes) = match part {
                Output::Rows(relation, changes) => (relation, changes),
                Output::End(cost) => {
                    groups.push(Output::End(cost));
                    continue;
                }
            };
            bytes += changes.size();
            match groups.last_mut() {
                Some(Output::Rows(same, lists)) if *same == relation && size(lists) < step_bytes => lists.push(changes),
                _ => groups.push(Output::Rows(relation, vec![changes])),
            }
        }
        let outputs = parallel_map(parallelism.with_at_most(bytes / step_bytes / 2), groups, |group| {
            let (relation, lists) = match group {
                Output::Rows(relation, lists) => (relation, lists),
                Output::End(cost) => return vec![Output::End(cost)],
            };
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
