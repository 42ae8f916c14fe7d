//! A program's evaluator, on the examination's thread and within the memory and work that its copies have.

use cutwater_engine::{
    Cause, DeltaRules, Evaluator, Exhausted, Part, Patience, Transaction, WorkLimit, planner::rewrite::shorten_chains,
};
use cutwater_protocol::examine::Failure;
use cutwater_topology::{ByteSize, Limits, Program};

use super::one_thread;
use crate::{capacity::Allotment, task::Cluster};

pub(crate) struct Trial {
    name: String,
    memory: u64,
    allotment: Allotment,
    evaluator: DeltaRules,
}

impl Trial {
    pub fn new(cluster: &Cluster, program: &Program) -> Self {
        Trial::within(&cluster.network.limits, cluster.patience.clone(), cluster.allotment, program)
    }

    pub fn within(limits: &Limits, patience: Patience, allotment: Allotment, program: &Program) -> Self {
        let plan = if program.workers > 1 { &shorten_chains(&program.plan) } else { &*program.plan };
        let [memory, base] = [program.memory, program.work(limits)].map(|it| it.saturating_mul(program.workers.into()));
        let evaluator = DeltaRules::with_parallelism(plan, one_thread()).with_memory(memory.min(allotment.bytes));
        Trial {
            name: program.name.clone(),
            memory,
            allotment,
            evaluator: evaluator.with_work(WorkLimit { base, patience }),
        }
    }

    /// What a transaction does to the outputs.
    pub fn step(&mut self, input: Transaction) -> Result<Transaction, Failure> {
        input.into_iter().for_each(|(input, rows)| self.evaluator.push(Part::Rows(input, rows)));
        self.evaluator.push(Part::End);
        let mut result = Transaction::new();
        while let Some(Part::Rows(relation, rows)) = self.evaluator.pull() {
            result.push((relation, rows));
        }
        self.evaluator.exhausted().map_or(Ok(result), |exhausted| Err(failure(self, &exhausted)))
    }
}

fn failure(Trial { name, memory, allotment, .. }: &Trial, exhausted: &Exhausted) -> Failure {
    if matches!(exhausted.cause, Cause::Memory { .. }) && allotment.bytes < *memory {
        return allotment.exceeded();
    }
    let (memory, relation) = (ByteSize(*memory), &exhausted.relation);
    Failure::TooLarge(match &exhausted.cause {
        Cause::Work | Cause::Delay => format!("the program `{name}` would take too much work, in `{relation}`"),
        Cause::Memory { .. } => {
            format!("the program `{name}` would outgrow its memory of {memory}, most of all in `{relation}`")
        }
        Cause::Error { message } => format!("the program `{name}` would fail: {message}"),
    })
}
