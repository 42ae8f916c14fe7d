//! A whole group of workers on one thread, as an [`Evaluator`] that others can be checked against.
//!
//! It makes things hard for them. They take turns in an order drawn from a seed, so some run far ahead of others, messages
//! wait on their links, operators yield after a few rows, and dictionaries are swept as early as they can be.

use std::collections::VecDeque;

use bytes::Bytes;
use cutwater_datalog::{Plan, plan::RelationId};
use cutwater_engine::{Evaluator, Exhausted, Part, Transaction};
use cutwater_rows::Partition;

use super::{Time, Worker, rule::TURN_WORK};

/// The work after which the operators of a worker yield.
const TURNS: [u64; 3] = [TURN_WORK, 20, 1000];

/// Evaluates one program on differential dataflow.
pub struct Dataflow {
    pub(super) workers: Vec<Worker>,
    random: fastrand::Rng,
    /// What has been pushed and not run: whole transactions, and the start of the next.
    transactions: Vec<Transaction>,
    unfinished: Transaction,
    /// The time of the first of those.
    lower: Time,
    /// By receiver and then by sender, the messages that are under way.
    links: Vec<Vec<VecDeque<Bytes>>>,
    results: VecDeque<Part>,
}

impl Dataflow {
    /// So many workers, whose inputs are empty. Only those that are `overlapping` may count a row more than once.
    pub fn new(plan: &Plan, overlapping: &[RelationId], workers: u32, seed: u64) -> Dataflow {
        let worker = |partition: Partition| {
            let turn_work = TURNS[(seed as usize + partition.index as usize) % TURNS.len()];
            Worker::with_turns_of(turn_work, plan, overlapping, partition)
        };
        let workers = Vec::from_iter(Partition::all(workers).map(worker));
        workers.iter().for_each(|worker| worker.context.borrow_mut().dictionary.is_eager = true);
        Dataflow {
            random: fastrand::Rng::with_seed(seed),
            transactions: Vec::new(),
            unfinished: Vec::new(),
            lower: 0,
            links: vec![vec![VecDeque::new(); workers.len()]; workers.len()],
            results: VecDeque::new(),
            workers,
        }
    }

    fn run(&mut self, transactions: &[Transaction]) -> Vec<Transaction> {
        let (lower, upper) = (self.lower, self.lower + transactions.len() as Time);
        let (mut results, mut reached) =
            (vec![Transaction::new(); transactions.len()], vec![lower; self.workers.len()]);
        while reached.iter().zip(&self.workers).any(|(&time, worker)| time < upper && worker.error.is_none()) {
            let index = self.random.usize(..self.workers.len());
            let partition = Partition { index: index as u32, of: self.workers.len() as u32 };
            let worker = &mut self.workers[index];
            while worker.now < upper && self.random.bool() {
                for (input, changes) in &transactions[(worker.now - lower) as usize] {
                    worker.push(*input, &changes.filter(|row| partition.contains(row)));
                }
                worker.advance_to(worker.now + 1);
            }
            for link in &mut self.links[index] {
                link.drain(..self.random.usize(..=link.len())).for_each(|message| worker.receive(message));
            }
            if !worker.is_idle() {
                worker.step();
            }
            worker.send(|to, message| self.links[to as usize][index].push_back(Bytes::copy_from_slice(message)));
            let complete;
            (complete, reached[index]) = worker.pull();
            for (time, result) in complete {
                assert!(result.iter().flat_map(|(_, rows)| rows.iter()).all(|(_, row)| partition.contains(row)));
                results[(time - lower) as usize].extend(result);
            }
        }
        if self.exhausted().is_some() {
            assert!(self.workers.iter().all(|it| it.error == self.workers[0].error), "all stop at one error");
            results.truncate(reached[0].saturating_sub(lower) as usize);
        }
        self.lower = upper;
        results
    }
}

impl Evaluator for Dataflow {
    fn push(&mut self, part: Part) {
        match part {
            Part::Rows(input, changes) => self.unfinished.push((input, changes)),
            Part::End => self.transactions.push(std::mem::take(&mut self.unfinished)),
        }
    }

    fn withdraw(&mut self) {
        self.unfinished.clear();
    }

    fn pull(&mut self) -> Option<Part> {
        let mut transactions = std::mem::take(&mut self.transactions);
        transactions.retain(|_| self.exhausted().is_none());
        for result in self.run(&transactions) {
            self.results.extend(result.into_iter().map(|(output, changes)| Part::Rows(output, changes)));
            self.results.push_back(Part::End);
        }
        self.results.pop_front()
    }

    fn exhausted(&self) -> Option<Exhausted> {
        self.workers[0].error()
    }

    fn undefined(&self) -> u64 {
        self.workers.iter().map(Worker::undefined).sum()
    }
}
