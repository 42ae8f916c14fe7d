//! Compiles and runs one query at a time, each within the fuel and its allowance.

use cutwater_datalog::QueryId;
use cutwater_engine::{
    Patience,
    budget::{Limit, Meter, Metered, OverBudget},
    eval::{Run, join::Scratch, store::Uncounted},
};

use crate::{
    Outcome, Tenant, clamp_amount,
    commit::{Commit, Interrupted},
    query::{Query, Registration},
    read_set::QuerySlot,
    rebuild::{Basis, Rebuild},
    routing::QueryRecorder,
    verdict::{Growth, Need},
};

/// How many budgets of work a query has at a cut that is replayed.
const REPLAY_BUDGETS: u64 = 12;

/// What one task of a query may use.
#[derive(Clone, Copy)]
struct Allowance<'a> {
    work: u64,
    headroom: Need,
    patience: &'a Option<Patience>,
}

impl Tenant {
    /// Rewrites a query's rules and compiles them. Each has the work of its first run.
    pub(crate) fn compile(
        &mut self,
        commit: &mut Commit,
        id: QueryId,
        new: &Registration,
    ) -> Result<Option<Query>, Interrupted> {
        let work = if new.rebuild.is_some() { u64::MAX } else { self.step_work() };
        let allowance = Allowance { work, headroom: self.headroom(commit.basis, None), patience: &new.patience };
        let bytes = self.limit(commit.basis).size.bytes;
        self.views.budget = self.ceiling(commit.basis).size.bytes as usize;
        let plan = self.attempt(commit, allowance, |tenant, _, meter| new.rewrite(&tenant.views, bytes, meter));
        let Some(plan) = self.or_fail(commit, id, plan?) else { return Ok(None) };
        let query = self.attempt(commit, allowance, |tenant, _, meter| {
            Query::new(id, (&plan, new), &mut tenant.views, &mut tenant.context.symbols, meter)
        });
        Ok(self.or_fail(commit, id, query?))
    }

    /// The work that one query may do for one cut.
    pub(crate) fn step_work(&self) -> u64 {
        if self.is_replaying { self.highest.work.saturating_mul(REPLAY_BUDGETS) } else { self.budget.work }
    }

    pub(crate) fn run_waiting(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        while let Some(&slot) = commit.waiting.last() {
            self.check_turn(commit)?;
            let mut query = self.slots[slot as usize].take().expect("a query in each waiting slot");
            let (id, before, fetched, symbols) =
                (query.id, self.need(), self.fetched_bytes(), self.made_symbol_bytes());
            let rewinds = query.rebuild.is_some_and(|rebuild| rebuild.rewinds);
            let ran = self.try_run(&mut query, slot, commit);
            if ran.is_err() {
                self.restart(&mut query, slot);
            }
            let error = matches!(ran, Ok(Err(Limit::Error))).then(|| query.derived.error(&self.context.symbols));
            self.queries_size = self.queries_size + query.measure();
            self.slots[slot as usize] = Some(query);
            // What it has fetched is the growth of all who read that.
            let symbols = self.made_symbol_bytes() - symbols;
            let shared = Need::of_bytes(self.fetched_bytes() as i64 - fetched as i64 - symbols);
            commit.growths.push(Growth { query: id, need: self.need() - before - shared, symbols });
            if let Err(limit) = ran? {
                let reason = error.flatten().map_or_else(|| self.budget.exceeded(limit), OverBudget::Rule);
                commit.outcomes.push((id, Outcome::Failed(reason)));
                self.remove_query(slot);
                self.sweep();
                self.abandoned_bytes += self.fetched_bytes().saturating_sub(fetched);
                self.views.drop_unread_keys(&self.reads);
            } else if rewinds {
                continue;
            }
            commit.waiting.pop();
            if self.abandoned_bytes as u64 > self.budget.bytes {
                self.end_step_early(&commit.waiting);
            }
        }
        Ok(())
    }

    /// Makes a query's next run. A rebuild is interrupted once it proves long.
    fn try_run(&mut self, query: &mut Query, slot: QuerySlot, commit: &mut Commit) -> Result<Metered, Interrupted> {
        let patience = query.patience.clone();
        let work = match query.rebuild {
            None => self.step_work(),
            Some(Rebuild { is_long: false, .. }) => self.budget.work,
            Some(Rebuild { is_long: true, .. }) => u64::MAX,
        };
        let headroom = self.headroom(query.rebuild.map(|rebuild| rebuild.basis), Some(query));
        let ran =
            self.attempt(commit, Allowance { work, headroom, patience: &patience }, |tenant, commit, meter| {
                meter.weighted(query.weight, |meter| tenant.run(query, slot, headroom.answers, commit, meter))
            })?;
        let is_wanted = patience.is_none_or(|patience| patience.times() > 0);
        match (ran, &mut query.rebuild) {
            (Err(Limit::Work), Some(Rebuild { is_long: is_long @ false, .. })) if is_wanted => {
                *is_long = true;
                Err(Interrupted)
            }
            (Ok(()), rebuild) => {
                *rebuild = None;
                Ok(ran)
            }
            _ => Ok(ran),
        }
    }

    /// Frees what failed queries have fetched. The views then no longer tell what has changed, so the queries that have
    /// yet to run start from scratch.
    fn end_step_early(&mut self, waiting: &[QuerySlot]) {
        for &slot in waiting {
            let needs_step = |query: &mut Box<Query>| {
                query.uncounted == Uncounted::Changes || query.rebuild.is_some_and(|rebuild| rebuild.rewinds)
            };
            if let Some(query) = self.slots[slot as usize].take_if(needs_step) {
                self.rebuild_alone(query, slot);
            }
        }
        self.commit_views();
    }

    /// Puts a query back into its slot, to be rebuilt. What it had is then not its growth.
    pub(crate) fn rebuild_alone(&mut self, mut query: Box<Query>, slot: QuerySlot) {
        let before = self.need();
        self.restart(&mut query, slot);
        self.note_freed(query.id, before - self.need());
        query.rebuild = Some(Rebuild::new(Basis::Merged));
        self.slots[slot as usize] = Some(query);
    }

    /// Makes a query's next run start from scratch. Its rows no longer count, so that the budget allows deriving them
    /// again.
    pub(crate) fn restart(&mut self, query: &mut Query, slot: QuerySlot) {
        query.restart();
        self.reads.forget(slot);
        self.queries_size = self.queries_size + query.measure();
    }

    /// Brings one query up to date and ends its step, or else only rewinds it. Its answer may grow by `room` bytes.
    fn run(
        &mut self,
        query: &mut Query,
        slot: QuerySlot,
        room: i64,
        commit: &mut Commit,
        meter: &mut Meter,
    ) -> Metered {
        let hits = commit.routes.as_ref().map(|routes| routes.to(slot)).unwrap_or_default();
        let rewinds = query.rebuild.is_some_and(|rebuild| rebuild.rewinds);
        QueryRecorder { views: &mut self.views, reads: &mut self.reads, slot }.lend(hits, |reader| {
            let (context, scratch) = (&mut self.context, &mut commit.scratch);
            let run = Run { context, scratch, meter, reader: Some(reader), shared: None };
            if rewinds { query.derived.rewind(run) } else { query.derived.run(query.uncounted, run) }
        })?;
        if rewinds {
            self.reads.commit();
            query.end_step();
            return Ok(());
        }
        // It cannot pass the verdict, and must leave the others their room until then.
        if query.derived.store.need().rows > self.limit(query.rebuild.map(|rebuild| rebuild.basis)).size.rows {
            return Err(Limit::Rows);
        }
        self.reads.commit();

        let (changes, growth) = query.finish(room, &self.context.symbols, meter)?;
        self.answer_bytes += growth;
        if !changes.is_empty() {
            commit.outcomes.push((query.id, Outcome::Changed(changes)));
        }
        Ok(())
    }

    /// Does a task for a query, within the fuel and its allowance.
    fn attempt<T>(
        &mut self,
        commit: &mut Commit,
        allowance: Allowance,
        task: impl FnOnce(&mut Tenant, &mut Commit, &mut Meter) -> Metered<T>,
    ) -> Result<Metered<T>, Interrupted> {
        let allowed = clamp_amount(allowance.work);
        let work = allowed.min(commit.fuel);
        let mut meter = Meter::new(work, allowance.headroom.size).until(allowance.patience);
        let result = task(self, commit, &mut meter);
        let is_short_of_fuel = work < allowed && commit.is_fuel_limited;
        self.consume_fuel(commit, work - meter.work);
        if result.is_err() {
            commit.scratch = Scratch::default();
        }
        if matches!(result, Err(Limit::Work)) && is_short_of_fuel { Err(Interrupted) } else { Ok(result) }
    }

    /// What a task has made, or else reports its query as failed.
    fn or_fail<T>(&self, commit: &mut Commit, query: QueryId, done: Metered<T>) -> Option<T> {
        done.map_err(|limit| commit.outcomes.push((query, Outcome::Failed(self.budget.exceeded(limit))))).ok()
    }
}
