//! Compiles and runs one query at a time, each within the fuel and its allowance.

use cutwater_engine::{
    Patience,
    budget::{Limit, Meter, Metered, OverBudget},
    eval::{Run, join::Scratch, store::Uncounted},
};
use cutwater_plan::QueryId;
use cutwater_rows::{Changes, Tally};
use cutwater_store::symbols::Symbols;

use crate::{
    Outcome, Tenant, clamp_amount,
    commit::{Commit, Interrupted},
    garbage::changed_text_bytes,
    query::{Query, Registration},
    read_set::QuerySlot,
    rebuild::{Basis, Rebuild},
    routing::QueryRecorder,
    shapes::Common,
    verdict::{Growth, Need},
};

/// How many budgets of work a query has at a cut that is replayed.
const REPLAY_BUDGETS: u64 = 12;

/// A group with more members does not run on little fuel, as it would be slow to rewind if that ran out.
const LIGHT_MEMBERS: usize = 256;

/// What has come of compiling.
pub(crate) enum Started {
    In(QuerySlot),
    Failed,
    /// The queries are to try again, alone.
    Again,
}

/// What one task of a query may use.
#[derive(Clone, Copy)]
struct Allowance<'a> {
    work: u64,
    headroom: Need,
    patience: &'a Option<Patience>,
}

impl Tenant {
    /// Compiles a query, with the work of its first run. Given what several have in common, it makes a group for them.
    pub(crate) fn start(
        &mut self,
        queries: &[(QueryId, Registration)],
        common: Option<Common>,
        commit: &mut Commit,
    ) -> Result<Started, Interrupted> {
        let (&(id, ref new), is_group, before) = (&queries[0], common.is_some(), self.need());
        let work = if new.rebuild.is_some() { u64::MAX } else { self.step_work() };
        let patience = if is_group { &None } else { &new.patience };
        let headroom = if is_group { self.headroom(commit.basis, None) } else { self.own_headroom(commit.basis, 0) };
        let allowance = Allowance { work, headroom, patience };
        let bytes = self.limit(commit.basis).size.bytes;
        self.views.budget = self.ceiling(commit.basis).size.bytes as usize;
        let plan =
            self.attempt(commit, allowance, |tenant, _, meter| new.rewrite(is_group, &tenant.views, bytes, meter))?;
        let compiled = self.attempt(commit, allowance, |tenant, _, meter| {
            Query::new((id, new), (plan?, common), &mut tenant.views, &mut tenant.context.symbols, meter)
        });
        self.measure_views();
        commit.summary_growths.append(&mut self.views.late_growths);
        if !is_group && !new.has_answered {
            commit.growths.push(Growth { query: id, need: self.need() - before });
        }
        Ok(match compiled? {
            Ok(query) => {
                let constants = query.derived.code.symbols.iter().map(|&word| self.context.symbols.text(word));
                self.views.doubt(constants.map(|text| Symbols::bytes_of(text.len())).sum());
                self.makes_texts |= query.derived.makes_symbols();
                Started::In(self.insert_query(query))
            }
            Err(_) if is_group => {
                self.stop_grouping(commit);
                Started::Again
            }
            Err(Limit::Indexes | Limit::Bytes) if self.dissolve(commit) => Started::Again,
            Err(limit) => {
                self.fail(id, self.budget.exceeded(limit), &mut commit.outcomes);
                Started::Failed
            }
        })
    }

    /// Removes a query that runs alone, or has yet to get a slot. What it has changed in this commit is taken back.
    pub(crate) fn fail(&mut self, id: QueryId, reason: OverBudget, outcomes: &mut Vec<(QueryId, Outcome)>) {
        let answer = self.answer_before(id, outcomes);
        self.lost_answers.insert(id, answer);
        self.last_answers.remove(&id);
        self.has_lost_queries = true;
        if let Some(&slot) = self.slot_of.get(&id) {
            self.remove_query(slot);
        }
        outcomes.push((id, Outcome::Failed(reason)));
    }

    /// A query's answer before the changes among some outcomes, which are taken out of those.
    pub(crate) fn answer_before(&self, id: QueryId, outcomes: &mut Vec<(QueryId, Outcome)>) -> Changes {
        let own = Vec::from_iter(outcomes.extract_if(.., |(of, it)| *of == id && matches!(it, Outcome::Changed(_))));
        if own.is_empty() {
            return self.answer(id);
        }
        let mut net = Tally::default();
        net.add_all(&self.answer(id));
        for (_, outcome) in own {
            let Outcome::Changed(lists) = outcome else { unreachable!("only changes were taken") };
            lists.iter().for_each(|changes| net.subtract_all(changes));
        }
        net.to_changes()
    }

    /// The work that one query may do for one cut.
    pub(crate) fn step_work(&self) -> u64 {
        if self.is_replaying { self.highest.work.saturating_mul(REPLAY_BUDGETS) } else { self.budget.work }
    }

    /// Runs those that wait, until some have to move. In a step that ends early, it only rewinds.
    pub(crate) fn run_waiting(&mut self, commit: &mut Commit) -> Result<(), Interrupted> {
        let mut is_sorted = false;
        loop {
            self.make_room(commit)?;
            let rewinds = |&slot: &QuerySlot| self.query(slot).rebuild.is_some_and(|rebuild| rebuild.rewinds);
            if commit.is_ending_early && !(is_sorted && commit.waiting.last().is_some_and(rewinds)) {
                commit.waiting.sort_by_key(rewinds);
                is_sorted = true;
            }
            let is_next = |slot: &&QuerySlot| self.parts.is_empty() && (!commit.is_ending_early || rewinds(slot));
            let Some(&slot) = commit.waiting.last().filter(is_next) else { return Ok(()) };
            self.check_turn(commit)?;
            if self.query(slot).group.as_ref().is_some_and(|group| group.members.len() > LIGHT_MEMBERS) {
                commit.check_ample_fuel()?;
            }
            self.views.skips_fetches = commit.is_ending_early;
            let ran = self.run_next(slot, commit);
            self.views.skips_fetches = false;
            ran?;
            commit.is_ending_early |= self.abandoned_bytes as u64 > self.budget.bytes;
        }
    }

    /// Runs or rewinds the last of those that wait, and notes its growth.
    fn run_next(&mut self, slot: QuerySlot, commit: &mut Commit) -> Result<(), Interrupted> {
        let mut query = self.slots[slot as usize].take().expect("a query in each waiting slot");
        let (before, fetched) = (self.need(), self.fetched_bytes());
        let (id, is_group, is_moving) = (query.id, query.group.is_some(), query.is_moving);
        let rewinds = query.rebuild.is_some_and(|rebuild| rebuild.rewinds);
        let most_bytes = self.limit(query.rebuild.map(|rebuild| rebuild.basis)).size.bytes;
        let ran = self.try_run(&mut query, slot, commit);
        if ran.is_err() {
            self.restart(&mut query, slot);
        }
        let error =
            (matches!(ran, Ok(Err(Limit::Error))) && !is_group).then(|| query.derived.error(&self.context.symbols));
        self.queries_size = self.queries_size + query.measure();
        // With another past, the meter would have stopped it.
        let is_too_large = !is_group && !rewinds && query.size.bytes > most_bytes;
        self.slots[slot as usize] = Some(query);
        if !is_group && !is_moving {
            // What it has had to fetch or to intern depends on the tenant's past.
            let shared = Need::of_bytes(self.fetched_bytes() as i64 - fetched as i64);
            commit.growths.push(Growth { query: id, need: self.need() - before - shared });
        }
        let Err(limit) = ran?.and(if is_too_large { Err(Limit::Bytes) } else { Ok(()) }) else {
            commit.waiting.pop_if(|_| is_moving || !rewinds);
            commit.rewound.extend(is_moving.then_some(slot));
            return Ok(());
        };
        commit.waiting.pop();
        if is_group {
            self.split(slot, commit);
        } else {
            let reason = error.flatten().map_or_else(|| self.budget.exceeded(limit), OverBudget::Rule);
            self.fail(id, reason, &mut commit.outcomes);
        }
        self.sweep();
        self.abandoned_bytes += self.fetched_bytes().saturating_sub(fetched);
        self.views.drop_unread_keys(&self.reads);
        Ok(())
    }

    /// Makes a query's next run. A rebuild is interrupted once it proves long.
    fn try_run(&mut self, query: &mut Query, slot: QuerySlot, commit: &mut Commit) -> Result<Metered, Interrupted> {
        let patience = query.patience.clone();
        let work = match query.rebuild {
            None => self.step_work().saturating_add(query.spare_work(&self.views)),
            Some(Rebuild { is_long: false, .. }) => self.budget.work,
            Some(rebuild) => self.long_work(rebuild),
        };
        let basis = query.rebuild.map(|rebuild| rebuild.basis);
        let headroom = match query.group {
            Some(_) => self.headroom(basis, Some(query)),
            None => self.own_headroom(basis, query.answer_bytes),
        };
        let (before, is_from_scratch) = (self.work, query.uncounted == Uncounted::All);
        let ran =
            self.attempt(commit, Allowance { work, headroom, patience: &patience }, |tenant, commit, meter| {
                meter.weighted(query.weight, |meter| tenant.run(query, slot, headroom.answers, commit, meter))
            })?;
        let is_wanted = patience.is_none_or(|patience| patience.times() > 0);
        match (ran, &mut query.rebuild) {
            (Err(_), _) if query.group.is_some() => commit.check_ample_fuel().map(|()| ran),
            // A long one may have fetched more rows, which raises its limit.
            (Err(Limit::Work), Some(rebuild)) if is_wanted && work < self.long_work(*rebuild) => {
                rebuild.is_long = true;
                Err(Interrupted)
            }
            (Err(Limit::Work), Some(rebuild))
                if is_wanted && !rebuild.is_from_filters && query.derived.has_late_filters() =>
            {
                (rebuild.is_long, rebuild.is_from_filters) = (true, true);
                Err(Interrupted)
            }
            (Ok(()), rebuild) => {
                (*rebuild, query.is_moving) = (None, false);
                if is_from_scratch {
                    query.build_work = self.work - before;
                }
                Ok(ran)
            }
            _ => Ok(ran),
        }
    }

    /// Puts a query back into its slot, to be rebuilt. What it had is then not its growth.
    pub(crate) fn rebuild_alone(&mut self, mut query: Box<Query>, slot: QuerySlot) {
        let before = self.need();
        self.restart(&mut query, slot);
        self.note_freed(query.id, before - self.need());
        (query.rebuild, query.is_moving) = (Some(Rebuild::new(Basis::Merged)), false);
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
        if let Some(group) = &query.group {
            group.stage(query.uncounted == Uncounted::All, &mut query.derived.store, &mut self.context.symbols);
            let constants = group.tables_of_constants(&query.derived.store);
            self.views.doubt(constants.map(|table| changed_text_bytes(table, 1, &self.context.symbols)).sum());
        }
        QueryRecorder { views: &mut self.views, reads: &mut self.reads, slot }.lend(hits, |reader| {
            let (context, scratch) = (&mut self.context, &mut commit.scratch);
            let run = Run { context, scratch, meter, reader: Some(reader), shared: None };
            match query.rebuild {
                Some(Rebuild { is_from_filters: true, .. }) => query.derived.run_from_filters(rewinds, run),
                _ if rewinds => query.derived.rewind(run),
                _ => query.derived.run(query.uncounted, run),
            }
        })?;
        if rewinds && !query.is_moving {
            self.reads.commit();
            query.end_step();
            return Ok(());
        }
        // It cannot pass the verdict, and must leave the others their room until then.
        if query.derived.store.need().rows > self.limit(query.rebuild.map(|rebuild| rebuild.basis)).size.rows {
            return Err(Limit::Rows);
        }
        self.reads.commit();

        if self.makes_texts && query.derived.makes_symbols() {
            let made = query.derived.store.tables.iter().map(|it| changed_text_bytes(it, 1, &self.context.symbols));
            self.views.doubt(made.sum());
        }
        let (mut diffs, growth) = query.finish(room, &self.context, meter)?;
        self.answer_bytes += growth;
        if !rewinds {
            if !self.last_answers.is_empty() {
                self.correct_diffs(query, &mut diffs);
            }
            commit.outcomes.extend(diffs.into_iter().map(|(id, lists)| (id, Outcome::Changed(lists))));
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
}
