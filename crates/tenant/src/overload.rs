//! A step that takes a tenant beyond twice its limit.
//!
//! Such a step cannot wait for its verdict. But which queries have run by then depends on the tenant's past: on its groups, its
//! garbage and its fuel. So none is ended there. Those that have run are *unloaded*: they drop their rows, and only their
//! growth stays noted. The others still make the step, so that each is held to its own work.
//!
//! Then all are unloaded, which leaves the same state whatever the past. They are rebuilt alone, in the order of their ids.
//! Whenever those that are back exceed twice the limit, the ones that have grown most are ended, as the verdict is sure to.

use std::collections::BTreeSet;

use cutwater_engine::budget::Size;

use crate::{
    Basis, Tenant,
    commit::{Commit, Interrupted},
    read_set::QuerySlot,
    rebuild::Rebuild,
    routing::Routes,
    verdict::{MEASURES, Need, SLACK_SHARE},
};

/// Twice the limit may be exceeded by the limit divided by this, so that each pass over all rows is paid for.
const MARGIN_SHARE: i64 = 16;

/// How far a commit has come.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Its queries make the step of the views' changes.
    #[default]
    Stepping,
    /// The same, but some have been unloaded.
    Overloaded,
    /// All have been, and are being rebuilt.
    Reloading,
    /// That step has had its verdict. Each new query has one of its own.
    Adding,
}

impl Tenant {
    /// By how much a query that runs alone may grow, whatever the others have taken in this step.
    pub(crate) fn own_headroom(&self, basis: Option<Basis>, answer_bytes: i64) -> Need {
        let (left, Need { size, answers }) = (self.ceiling(basis) - self.need(), self.limit(basis));
        let bytes = left.size.bytes.max(size.bytes + size.bytes / SLACK_SHARE);
        Need { size: Size { rows: size.rows, bytes }, answers: (answers - answer_bytes).max(0) }
    }

    /// Between two runs, brings the tenant back to twice its limit. Groups that it dissolves have to be started first.
    pub(crate) fn make_room(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        if commit.phase == Phase::Adding || commit.is_ending_early || !self.is_overloaded(commit) {
            return Ok(());
        }
        commit.check_ample_fuel()?;
        if commit.phase == Phase::Reloading {
            self.commit_views();
            let limit = self.limit(commit.basis);
            self.end_culprits(limit + limit, commit);
            commit.growths.retain(|growth| self.slot_of.contains_key(&growth.query));
            return Ok(());
        }
        commit.phase = Phase::Overloaded;
        if !self.dissolve(commit) {
            let mut finished = self.slots_where(|query| query.rebuild.is_none());
            let open = foldhash::HashSet::from_iter(commit.waiting.iter().chain(&commit.rewound));
            finished.retain(|slot| !open.contains(slot));
            self.unload(&finished, commit);
            // Only the end of the step frees what has been fetched.
            commit.is_ending_early = self.is_overloaded(commit);
        }
        Ok(())
    }

    fn is_overloaded(&mut self, commit: &Commit) -> bool {
        let limit = self.limit(commit.basis);
        let exceeds = |need: Need| MEASURES.iter().any(|(_, of)| of(need) - 2 * of(limit) > of(limit) / MARGIN_SHARE);
        exceeds(self.need()) && {
            self.sweep_now();
            exceeds(self.need())
        }
    }

    /// Once all have run, has them rebuilt if the step was overloaded. Returns whether it has.
    pub(crate) fn begin_reloading(&mut self, commit: &mut Commit) -> bool {
        let is_due = commit.phase == Phase::Overloaded;
        if is_due {
            let all = self.slots_where(|_| true);
            self.unload(&all, commit);
            self.commit_views();
            (commit.phase, commit.waiting) = (Phase::Reloading, all.into_iter().rev().collect());
        }
        is_due
    }

    /// Takes back all that the step has done to some queries that run alone, and empties their tables.
    fn unload(&mut self, slots: &[QuerySlot], commit: &mut Commit) {
        let ids = BTreeSet::from_iter(slots.iter().map(|&slot| self.query(slot).id));
        for growth in Vec::from_iter(commit.growths.extract_if(.., |growth| ids.contains(&growth.query))) {
            self.note_freed(growth.query, Need::default() - growth.need);
        }
        for &slot in slots {
            let id = self.query(slot).id;
            let answer = self.answer_before(id, &mut commit.outcomes);
            self.last_answers.insert(id, answer);

            let mut query = self.slots[slot as usize].take().expect("a query in its slot");
            let is_judged = query.rebuild.is_none_or(|rebuild| rebuild.is_judged);
            let before = self.need();
            self.answer_bytes -= query.clear_answer();
            self.restart(&mut query, slot);
            self.note_freed(id, before - self.need());
            query.rebuild = Some(Rebuild { is_judged, ..Rebuild::new(commit.basis.unwrap_or(Basis::Merged)) });
            self.slots[slot as usize] = Some(query);
        }
    }

    /// Frees what has been fetched, once no query is left to rewind. The views then no longer tell what has changed, so the
    /// queries that have yet to run start from scratch.
    pub(crate) fn end_step_early(&mut self, commit: &mut Commit) {
        commit.waiting.append(&mut commit.rewound);
        (commit.routes, commit.is_ending_early) = (Some(Routes::default()), false);
        for &slot in &commit.waiting {
            if let Some(query) = self.slots[slot as usize].take_if(|query| query.rebuild.is_none()) {
                self.rebuild_alone(query, slot);
            }
        }
        commit.waiting.retain(|_| commit.phase != Phase::Overloaded);
        self.commit_views();
    }
}
