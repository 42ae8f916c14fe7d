//! Distinct: a row is present while it has a derivation.
//!
//! In a loop, a row is present at a round if it has a derivation in that round or before. A cycle's derivations are all
//! in later rounds than the one that started it, so they cannot keep it alive once that one goes.
//!
//! The work for an update depends on the rounds in which its own row has derivations, and on no other row.

use hashbrown::hash_map::Entry;
use smallvec::SmallVec;

use super::{
    stage::{Agenda, Stage, Table, shrink},
    tuple::{Diff, Half, Round, Time, Tuple, Update},
};

/// Distinct outside a loop: the count of each row.
pub struct Distinct<H>(Table<Tuple<H>, Diff>);

impl<H> Default for Distinct<H> {
    fn default() -> Self {
        Distinct(Table::default())
    }
}

impl<H: Half> Stage<Time, H> for Distinct<H> {
    fn apply(
        &mut self,
        &time: &Time,
        updates: &[(Tuple<H>, Diff)],
        output: &mut Vec<Update<Time, H>>,
        _: &mut Agenda<Time, H>,
    ) {
        for (row, diff) in updates.iter().filter(|(_, diff)| *diff != 0) {
            match self.0.entry(row.clone()) {
                Entry::Vacant(count) => {
                    assert!(*diff > 0, "a row was deleted more often than it was inserted");
                    count.insert(*diff);
                    output.push((row.clone(), time, 1));
                }
                Entry::Occupied(count) if count.get() + diff == 0 => {
                    count.remove();
                    output.push((row.clone(), time, -1));
                }
                Entry::Occupied(mut count) => *count.get_mut() += diff,
            }
        }
    }

    fn settle(&mut self, _: &[Time]) {
        shrink(&mut self.0);
    }
}

/// Distinct within a loop.
pub struct LoopDistinct<H> {
    histories: Table<Tuple<H>, History>,
    /// The rows that have two updates in one round, each with the time after which those can be added up.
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
    fn apply(
        &mut self,
        &now: &Round,
        updates: &[(Tuple<H>, Diff)],
        output: &mut Vec<Update<Round, H>>,
        later: &mut Agenda<Round, H>,
    ) {
        for (row, diff) in updates {
            let history = if *diff == 0 {
                let Some(history) = self.histories.get_mut(row) else { continue };
                history
            } else {
                let history = self.histories.entry(row.clone()).or_default();
                if history.0.iter().any(|(then, _)| then.inner == now.inner) {
                    self.unsettled.push((now.outer, row.clone()));
                }
                history.0.push((now, *diff));
                history
            };
            let change = history.change_at(now);
            if change != 0 {
                output.push((row.clone(), now, change));
            }
            history.meetings_after(now).for_each(|time| later.revisit(time, row.clone()));
        }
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
}

/// The updates of one row. Most rows have one.
#[derive(Default)]
struct History(SmallVec<[(Round, Diff); 1]>);

impl History {
    /// The update of the output at a time: what this round does to the row's presence, less what it did before this
    /// transaction.
    fn change_at(&self, now: Round) -> Diff {
        let (mut count, mut without_round, mut without_transaction, mut without_both) = (0, 0, 0, 0);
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
    fn meetings_after(&self, now: Round) -> impl Iterator<Item = Round> {
        let times = self.0.iter().map(|(then, _)| then);
        let rounds = times.clone().filter(|then| then.outer <= now.outer && then.inner > now.inner);
        let transactions = times.filter(|then| then.outer > now.outer && then.inner <= now.inner);
        let next_round = rounds.map(|then| Round::new(now.outer, then.inner)).min();
        next_round.into_iter().chain(transactions.map(|then| Round::new(then.outer, now.inner)).min())
    }

    /// Forgets which of the finished transactions made each update.
    fn add_up_before(&mut self, oldest: Time) {
        self.0.iter_mut().filter(|(then, _)| then.outer < oldest).for_each(|(then, _)| then.outer = 0);
        let length = differential_dataflow::consolidation::consolidate_slice(&mut self.0);
        self.0.truncate(length);
        self.0.shrink_to_fit();
    }
}
