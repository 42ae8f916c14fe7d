//! Finds out whether a relation is best asked for key by key, or all at once.
//!
//! "The folders above this document" are few, though all that is below one of them is much. "All that this user may see" is much, though
//! the way up from one document is short. The rules of the two look alike. So both ways are tried in turn, with an allowance that grows.

use foldhash::HashMap;

use super::{Goal, ReadError, Solved, Solver, Words};

/// The work that each way gets at first, and the factor by which that grows.
const FIRST_ALLOWANCE: i64 = 512;
const GROWTH: i64 = 4;

pub(super) enum Race {
    /// What is left for asking by key, and what all of the relation may then take.
    Open { left: i64, allowance: i64 },
    /// That has been had, and these are its rows by key.
    Whole(HashMap<Words, Vec<Words>>),
}

impl Solver<'_> {
    /// As [`Solver::complete`], for a procedure beside which there is one for its whole relation.
    pub(super) fn race(&mut self, [keyed, whole]: [usize; 2], key: Words) -> Solved<usize> {
        loop {
            if let Some(known) = self.goals.get_index_of(&(keyed, key.clone())) {
                return Ok(known);
            }
            let first = Race::Open { left: FIRST_ALLOWANCE, allowance: FIRST_ALLOWANCE };
            let (left, allowance) = match self.races.entry(keyed).or_insert(first) {
                &mut Race::Open { left, allowance } => (left, allowance),
                Race::Whole(rows) => {
                    let goal =
                        Goal { rows: rows.get(&key).into_iter().flatten().cloned().collect(), ..Goal::default() };
                    self.keep::<(Words, Goal)>(key.len() + goal.rows.iter().map(Words::len).sum::<usize>())?;
                    return Ok(self.goals.insert_full((keyed, key), goal).0);
                }
            };
            let before = self.limits.work;
            if let Some(goal) = self.attempt(keyed, key.clone(), left)? {
                self.races.insert(keyed, Race::Open { left: left - (before - self.limits.work), allowance });
                return Ok(goal);
            }
            let race = match self.attempt(whole, Words::new(), allowance)? {
                Some(goal) => Race::Whole(self.by_key(goal, keyed)?),
                None => Race::Open { left: GROWTH * allowance, allowance: GROWTH * allowance },
            };
            self.races.insert(keyed, race);
        }
    }

    /// Completes a goal within some work, or else forgets all goals that it has made. The earlier ones of its stratum and below were complete.
    fn attempt(&mut self, procedure: usize, key: Words, work: i64) -> Solved<Option<usize>> {
        let (goals, consumers, jobs) = (self.goals.len(), self.consumers.len(), std::mem::take(&mut self.jobs));
        let (bytes, depth, reserve) = (self.bytes, self.depth, self.reserve);
        self.reserve = reserve.max(self.limits.work - work);
        let completed = self.complete(procedure, key);
        (self.jobs, self.depth, self.reserve) = (jobs, depth, reserve);
        if completed != Err(ReadError::Work) || self.limits.work < reserve {
            return completed.map(Some);
        }
        self.goals.truncate(goals);
        self.consumers.truncate(consumers);
        self.bytes = bytes;
        Ok(None)
    }

    fn by_key(&mut self, goal: usize, keyed: usize) -> Solved<HashMap<Words, Vec<Words>>> {
        let (columns, mut rows) = (&self.prepared.goals.procedures[keyed].key, HashMap::<_, Vec<_>>::default());
        for index in 0..self.goals[goal].rows.len() {
            let row = self.goals[goal].rows[index].clone();
            self.keep::<[Words; 2]>(row.len())?;
            rows.entry(columns.iter().map(|&column| row[column]).collect()).or_default().push(row);
        }
        Ok(rows)
    }
}
