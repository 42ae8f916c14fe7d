//! A program's evaluator, on the examination's thread and within the memory and work that its copies have.

use cutwater_engine::{
    Cause, DeltaRules, Evaluator, Exhausted, Part, Transaction, WorkLimit, planner::rewrite::shorten_chains,
};
use cutwater_protocol::examine::Failure;
use cutwater_topology::{ByteSize, Program};

use super::one_thread;
use crate::task::Cluster;

pub(super) struct Trial<'p> {
    program: &'p Program,
    evaluator: DeltaRules,
}

impl<'p> Trial<'p> {
    pub fn new(cluster: &Cluster, program: &'p Program) -> Self {
        let plan = if program.workers > 1 { &shorten_chains(&program.plan) } else { &*program.plan };
        let evaluator = DeltaRules::with_parallelism(plan, one_thread());
        Trial { program, evaluator: evaluator.with_memory(memory(program)).with_work(work(cluster, program)) }
    }

    /// What a transaction does to the outputs.
    pub fn step(&mut self, input: Transaction) -> Result<Transaction, Failure> {
        input.into_iter().for_each(|(input, rows)| self.evaluator.push(Part::Rows(input, rows)));
        self.evaluator.push(Part::End);
        let mut result = Transaction::new();
        while let Some(Part::Rows(relation, rows)) = self.evaluator.pull() {
            result.push((relation, rows));
        }
        self.evaluator.exhausted().map_or(Ok(result), |exhausted| Err(failure(self.program, &exhausted)))
    }
}

fn memory(program: &Program) -> u64 {
    program.memory.saturating_mul(program.workers.into())
}

fn work(cluster: &Cluster, program: &Program) -> WorkLimit {
    let base = program.work(&cluster.network.limits).saturating_mul(program.workers.into());
    WorkLimit { base, patience: cluster.patience.clone() }
}

fn failure(program: &Program, exhausted: &Exhausted) -> Failure {
    let (name, memory, relation) = (&program.name, ByteSize(memory(program)), &exhausted.relation);
    Failure::TooLarge(match &exhausted.cause {
        Cause::Work | Cause::Delay => format!("the program `{name}` would take too much work, in `{relation}`"),
        Cause::Memory { .. } => {
            format!("the program `{name}` would outgrow its memory of {memory}, most of all in `{relation}`")
        }
        Cause::Error { message } => format!("the program `{name}` would fail: {message}"),
    })
}
