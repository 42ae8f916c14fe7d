//! Distinct: a row is present while it has a derivation.
//!
//! In a loop, a row is present at a round if it has a derivation in that round or before. A cycle's derivations are all
//! in later rounds than the one that started it, so they cannot keep it alive once that one goes.
//!
//! The work for an update depends on the rounds in which its own row has derivations, and on no other row.

use hashbrown::hash_map::Entry;
use smallvec::SmallVec;

use super::{
    stage::{Outcome, Stage, Table, shrink, size, visit},
    tuple::{Diff, Half, Round, Time, Tuple},
};

/// Distinct outside a loop: the count of each row.
pub struct Distinct<H>(Table<Tuple<H>, Diff>);

impl<H> Default for Distinct<H> {
    fn default() -> Self {
        Distinct(Table::default())
    }
}

impl<H: Half> Stage<Time, H> for Distinct<H> {
    fn apply(&mut self, now: Time, updates: &[(Tuple<H>, Diff)], output: &mut Outcome<Time, H>) {
        visit(&mut self.0, updates, |counts, row, diff| match counts.entry(row.clone()) {
            _ if diff == 0 => {}
            Entry::Vacant(count) => {
                assert!(diff > 0, "a row was deleted more often than it was inserted");
                count.insert(diff);
                output.updates.push(row.clone(), now, 1);
            }
            Entry::Occupied(count) if count.get() + diff == 0 => {
                count.remove();
                output.updates.push(row.clone(), now, -1);
            }
            Entry::Occupied(mut count) => *count.get_mut() += diff,
        });
    }

    fn settle(&mut self, _: &[Time]) {
        shrink(&mut self.0);
    }

    fn size(&self) -> (usize, usize) {
        size(&self.0)
    }
}

/// Distinct within a loop.
pub struct LoopDistinct<H> {
    histories: Table<Tuple<H>, History>,
    /// The rows that have two updates in one round, each with the transaction after which those can be added up.
    /// Those of the oldest transaction are not listed, as they are added up at the last visit.
    unsettled: Vec<(Time, Tuple<H>)>,
    /// No transaction before this one is still running.
    oldest: Time,
}

impl<H> Default for LoopDistinct<H> {
    fn default() -> Self {
        LoopDistinct { histories: Table::default(), unsettled: Vec::new(), oldest: 0 }
    }
}

impl<H: Half> Stage<Round, H> for LoopDistinct<H> {
    fn apply(&mut self, now: Round, updates: &[(Tuple<H>, Diff)], output: &mut Outcome<Round, H>) {
        visit(&mut self.histories, updates, |histories, row, diff| {
            let mut entry = match histories.entry(row.clone()) {
                Entry::Occupied(entry) => entry,
                Entry::Vacant(entry) => entry.insert_entry(History::default()),
            };
            let history = entry.get_mut();
            output.work += history.0.len() as u64;
            let change = history.change_at(now, diff);
            if change != 0 {
                output.updates.push(row.clone(), now, change);
            }
            let (next_round, next_transaction) = history.meetings_after(now);
            next_round.into_iter().chain(next_transaction).for_each(|time| output.revisit(time, row.clone()));

            if now.outer == self.oldest && next_round.is_none() {
                history.add_last(now, diff);
            } else {
                if now.outer != self.oldest && history.0.iter().any(|(then, _)| then.inner == now.inner) {
                    self.unsettled.push((now.outer, row.clone()));
                }
                if diff != 0 {
                    history.0.push((now, diff));
                }
            }
            if history.0.is_empty() {
                entry.remove();
            }
        });
    }

    fn settle(&mut self, frontier: &[Round]) {
        let oldest = frontier.iter().map(|round| round.outer).min().unwrap_or(Time::MAX);
        if std::mem::replace(&mut self.oldest, oldest) == oldest {
            return;
        }
        for (_, row) in self.unsettled.extract_if(.., |(time, _)| *time < oldest) {
            if let Entry::Occupied(mut history) = self.histories.entry(row) {
                history.get_mut().add_up_before(oldest);
                if history.get().0.is_empty() {
                    history.remove();
                }
            }
        }
        self.unsettled.shrink_to_fit();
        shrink(&mut self.histories);
    }

    fn size(&self) -> (usize, usize) {
        size(&self.histories)
    }
}

/// The updates of one row. Most rows have one.
#[derive(Default)]
struct History(SmallVec<[(Round, Diff); 1]>);

impl History {
    /// The update of the output at a time, given that of the input: what this round does to the row's presence, less
    /// what it did before this transaction.
    fn change_at(&self, now: Round, diff: Diff) -> Diff {
        let (mut count, mut without_round, mut without_transaction, mut without_both) = (diff, 0, 0, 0);
        for &(then, diff) in self.0.iter().filter(|(then, _)| then.outer <= now.outer && then.inner <= now.inner) {
            let (earlier_transaction, earlier_round) = (then.outer < now.outer, then.inner < now.inner);
            count += diff;
            without_round += if earlier_round { diff } else { 0 };
            without_transaction += if earlier_transaction { diff } else { 0 };
            without_both += if earlier_round && earlier_transaction { diff } else { 0 };
        }
        let present = |count: Diff| Diff::from(count > 0);
        (present(count) - present(without_round)) - (present(without_transaction) - present(without_both))
    }

    /// The output can also change where the transaction of one update meets the round of another. These are the next
    /// such times in each direction; the visits there find the rest.
    fn meetings_after(&self, now: Round) -> (Option<Round>, Option<Round>) {
        let times = self.0.iter().map(|(then, _)| then);
        let rounds = times.clone().filter(|then| then.outer <= now.outer && then.inner > now.inner);
        let transactions = times.filter(|then| then.outer > now.outer && then.inner <= now.inner);
        let next_round = rounds.map(|then| Round::new(now.outer, then.inner)).min();
        (next_round, transactions.map(|then| Round::new(then.outer, now.inner)).min())
    }

    /// Adds an update of the oldest transaction, in a round beyond which no earlier one reached the row. What those did
    /// matters no more to this transaction, so it is added up with them at once.
    fn add_last(&mut self, now: Round, diff: Diff) {
        match self.0.iter_mut().find(|(then, _)| then.inner == now.inner) {
            Some((_, sum)) => *sum += diff,
            None => self.0.push((now, diff)),
        }
        self.add_up_before(now.outer + 1);
    }

    /// Forgets which of the finished transactions made each update.
    fn add_up_before(&mut self, oldest: Time) {
        self.0.iter_mut().filter(|(then, _)| then.outer < oldest).for_each(|(then, _)| then.outer = 0);
        let length = differential_dataflow::consolidation::consolidate_slice(&mut self.0);
        self.0.truncate(length);
        self.0.shrink_to_fit();
    }
}
