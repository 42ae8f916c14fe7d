//! Publishes the results of a tenant's task: its diffs, its completed reads and its failures.
//!
//! No watch sends a diff beyond its tenant's cut, and that advances last. So no watch sees a cut with only some of its diffs, though
//! many are published *ahead*, a slice at each poll.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::{Arc, Weak},
};

use cutwater_history::{
    DiffRows, History,
    prefetch::{BATCH_DIFFS, likely_values, prefetch},
};
use cutwater_protocol::{Cut, QueryId, catalog::BrokenQueries};
use cutwater_topology::{Network, ViewId};
use smallvec::SmallVec;

use super::{
    Tenant,
    compiled::{CompiledQuery, Failure},
    diff::Diff,
    mode::Mode,
    task::{Task, TaskOutput},
};
use crate::{backlog::Backlog, events::TenantEvent};

impl Tenant {
    /// Takes the engine back, and publishes all results of a task atomically. Of a paused one, those are only its
    /// failures and its reads.
    pub(crate) fn finish(
        &mut self,
        mut task: Task,
        backlog: &mut Backlog,
        history: &mut History,
        events: &mut Vec<TenantEvent>,
    ) -> io::Result<()> {
        for (query, failure) in std::mem::take(&mut task.output.failures) {
            self.fail_query(query, self.cut, failure, history, events);
        }
        for (query, cut, failure) in std::mem::take(&mut task.output.judged) {
            if !self.id.is_fork() {
                let compiled = task.output.compiled.iter().find(|(id, _)| *id == query);
                let improving = match compiled {
                    Some((_, compiled)) => compiled.instance.template.plan.improving_relation(),
                    None => self.queries.get(&query).and_then(|query| query.improving.as_deref()),
                };
                self.judge(query, cut, failure.describe(self.quotas, improving), events);
            } else if self.end(query, None, history) {
                events.push(TenantEvent::Ended(query));
            }
        }
        events.extend(task.output.read_results.drain(..).map(TenantEvent::ReadCompleted));
        self.cache_answers(&mut task);
        let room = self.quotas.memory.saturating_add(self.quotas.history);
        self.suspect = task.engine.long_unjudged_rebuild().map(|query| (query, room));
        if task.is_paused {
            self.state.pause(task);
            return Ok(());
        }
        let Task { engine, input, mut output, .. } = task;
        self.advance_public_cuts(&output, backlog);
        let sizes = self.origin.as_ref().map_or_else(|| engine.affordable_sizes(), |it| it.sure_sizes(self, &engine));
        self.set_affordable_sizes(sizes, output.reached, backlog);
        self.usage = engine.usage();
        self.state.end(engine);
        self.lists = input.lists;
        self.finish_pages(input.cut, input.pages, events);
        self.record(usize::MAX, &mut output.diffs, history, events);
        self.take_passed_gaps(output.reached, history.start, backlog);
        let has_skipped = matches!(input.mode, Mode::Skip(..));
        let verdicts = input.mode.switch().map(|switch| switch.verdicts.clone()).unwrap_or_default();
        if let Mode::Skip(_, Some(switch)) | Mode::Switch(switch) = input.mode {
            self.finish_switch(output.reached, *switch, events);
        }
        if has_skipped {
            tracing::warn!(tenant = &*self.name, from = %self.cut, to = %output.reached, "a slow tenant skips to the floor");
            for (&id, query) in &mut self.queries {
                query.since = query.since.max(output.reached);
                events.push(TenantEvent::Changed(id));
            }
        }
        self.suspend_judged(output.left, output.reached, history, events);
        self.pass_verdicts(output.reached, verdicts);
        self.drop_applied(output.reached, backlog)?;
        self.cut = self.cut.max(output.reached);
        self.staged_ahead.take_if(|cut| *cut <= output.reached);
        for (query, compiled) in output.compiled {
            self.add_compiled(query, compiled, events);
        }
        free_if_empty(&mut self.uncompiled);
        free_if_empty(&mut self.unstarted);
        free_if_empty(&mut self.pending_reads);
        Ok(())
    }

    /// If a task that is done has more than so many diffs, publishes those. Returns whether it has.
    pub(crate) fn publish_ahead(
        &mut self,
        count: usize,
        task: &mut Task,
        history: &mut History,
        events: &mut Vec<TenantEvent>,
    ) -> bool {
        // In any other mode a diff may stand for many cuts, which the watches must hear together with it.
        let has_more = task.output.diffs.len() > count && !task.is_paused && matches!(task.input.mode, Mode::Advance);
        if has_more {
            self.cache_answers(task);
            self.record(count, &mut task.output.diffs, history, events);
        }
        has_more
    }

    /// Lets later reads share the answers that a task has built. They precede its diffs, so this must precede any [`Tenant::record`].
    fn cache_answers(&mut self, task: &mut Task) {
        for (id, answer) in task.output.answers.extract_if(.., |_, _| task.input.reads.is_empty()) {
            if let Some(query) = self.queries.get_mut(&id) {
                query.answer = Arc::downgrade(&answer);
            }
        }
    }

    /// Moves so many diffs to the history, except those beyond the ends of their queries.
    fn record(
        &mut self,
        count: usize,
        diffs: &mut VecDeque<Diff>,
        history: &mut History,
        events: &mut Vec<TenantEvent>,
    ) {
        let mut left = count.min(diffs.len());
        let mut recorded = Vec::with_capacity(left);
        while left > 0 {
            let batch = ..left.min(BATCH_DIFFS);
            left -= batch.end;
            let ids = diffs.range(batch).map(|diff| diff.query);
            let queries = SmallVec::<[_; BATCH_DIFFS]>::from_iter(likely_values(&self.queries, ids.clone()));
            history.diffs.prefetch(ids);
            for query in queries {
                prefetch(&query.failure);
                prefetch(&query.answer);
                prefetch(&query.answer_bytes);
            }
            for diff in diffs.range_mut(batch) {
                let query = self.queries.get_mut(&diff.query);
                let Some(query) = query.filter(|it| it.failure.is_none() || Some(diff.cut) <= it.last_answered) else {
                    diff.rows = DiffRows::NONE;
                    continue;
                };
                query.answer = Weak::new();
                // It has been made before, and trimmed. A watch would follow it, and miss the others that have gone.
                if diff.cut <= query.trimmed {
                    diff.rows = DiffRows::NONE;
                }
                if query.failure.is_none() {
                    query.answer_bytes = query.answer_bytes.strict_add_signed(diff.growth);
                }
            }
            for Diff { query, cut, rows, .. } in diffs.drain(batch).filter(|diff| !diff.rows.is_empty()) {
                history.diffs.push(query, cut, rows);
                recorded.push((query, cut));
            }
        }
        events.extend((!recorded.is_empty()).then_some(TenantEvent::Diffs(recorded)));
    }

    /// Drops the rows that a task has applied from the backlog, and marks the queries that it has started.
    fn drop_applied(&mut self, reached: Cut, backlog: &mut Backlog) -> io::Result<()> {
        for state in self.views.values_mut() {
            let Some(applied) = state.taken.take().map(|taken| taken.min(reached)) else { continue };
            if state.pending.is_some_and(|pending| pending <= applied) {
                backlog.spool.drop_through(state.queue, applied);
                state.pending = backlog.spool.next_cut(state.queue, applied.next())?;
            }
        }
        while let Some(started) = self.unstarted.first_entry().filter(|start| start.key().0 <= reached) {
            started.remove();
        }
        Ok(())
    }

    /// Fails the queries that name a view which a network lacks, and do not read it. The registry does that itself,
    /// unless a build before 0.4.0 has registered them.
    pub(crate) fn fail_broken(&mut self, network: &Network, history: &mut History, events: &mut Vec<TenantEvent>) {
        let broken = self.unread_views.iter().filter(|(_, view)| !network.views.contains_key(view));
        for query in Vec::from_iter(broken.map(|&(id, _)| id).filter(|id| self.queries[id].last_answered.is_none())) {
            self.fail_query(query, self.cut, Failure::Other(BrokenQueries::REASON.to_owned()), history, events);
        }
    }

    /// Fails a query for good if it is still live, and emits the events that tell the registry and its watches why.
    fn fail_query(
        &mut self,
        query: QueryId,
        reached: Cut,
        failure: Failure,
        history: &mut History,
        events: &mut Vec<TenantEvent>,
    ) {
        let reason = failure.describe(self.quotas, None);
        if self.end_after(query, reached, Some(&reason), history) {
            let (tenant, last_answered) = (self.name.clone(), self.queries[&query].last_answered);
            events.extend([TenantEvent::Ended(query), TenantEvent::Failed { tenant, query, reason, last_answered }]);
        }
    }

    /// Updates `public_cuts` after a task. Later cuts that were ingested before a new interest began were not matched
    /// against it, so all of them count as relevant.
    fn advance_public_cuts(
        &mut self,
        &TaskOutput { reached, ref views_with_new_keys, .. }: &TaskOutput,
        backlog: &Backlog,
    ) {
        let noted = self.public_cuts.take();
        for (view, public) in &backlog.public_views {
            let relevant = if views_with_new_keys.contains(view) { Some((reached, Cut(u64::MAX))) } else { noted };
            let Some((first, last)) = relevant.filter(|_| self.views.contains_key(view)) else { continue };
            let mut later = public.changes(first.max(reached.next())..=last).map(|(cut, _)| cut);
            [later.next(), later.next_back()].into_iter().flatten().for_each(|cut| self.note_public_change(cut));
        }
    }

    /// Has it commit at each cut after `reached` at which a public view has more than so many rows. So every copy judges it there.
    fn set_affordable_sizes(&mut self, sizes: Vec<(usize, usize)>, reached: Cut, backlog: &mut Backlog) {
        if sizes != self.affordable_sizes {
            for (view, public) in &mut backlog.public_views {
                let entry = |sizes: &[(usize, usize)]| Some((sizes.iter().find(|it| it.0 == view.0)?.1, self.id));
                entry(&self.affordable_sizes).iter().for_each(|earlier| _ = public.payers.remove(earlier));
                public.payers.extend(entry(&sizes));
            }
        }
        for &(view, size) in &sizes {
            let public = &backlog.public_views[&ViewId(view)];
            let mut later = public.changes(reached.next()..=Cut(u64::MAX)).map(|(cut, _)| cut);
            later.find(|cut| public.rows.size(cut.0) > size).into_iter().for_each(|cut| self.note_public_change(cut));
        }
        self.affordable_sizes = sizes;
    }

    /// A query has been compiled, so the views that it waits for are known.
    fn add_compiled(&mut self, id: QueryId, compiled: CompiledQuery, events: &mut Vec<TenantEvent>) {
        let Some(query) = self.queries.get_mut(&id).filter(|query| query.failure.is_none()) else { return };
        let cut = query.registered;
        query.text.iter_mut().for_each(|text| text.rules = compiled.instance.text());
        query.plan_bytes = compiled.plan_bytes;
        query.improving = compiled.instance.template.plan.improving_relation().map(Box::from);
        self.has_other_texts |= compiled.has_other_texts;
        self.plan_bytes += compiled.plan_bytes;
        for &view in &compiled.views {
            self.view_state(view).readers.insert((cut, id));
            events.push(TenantEvent::OpenView(view, cut));
        }
        self.unread_views.extend(compiled.unread_views.iter().map(|&view| (id, view)));
        self.suspensions.tenancies.extend(compiled.tenancy.clone().map(|tenancy| (id, tenancy)));
        self.uncompiled.remove(&(cut, id));
        self.unstarted.insert((cut, id), Arc::new(compiled));
    }
}

/// A map that has been emptied keeps a node with room for eleven entries.
fn free_if_empty<K, V>(map: &mut BTreeMap<K, V>) {
    if map.is_empty() {
        map.clear();
    }
}

#[cfg(test)]
mod tests {
    use cutwater_rows::{Changes, ChangesBuilder, Sign};
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;
    use crate::tenant_id::TenantId;

    #[test]
    fn an_answer_from_before_a_diff_is_not_shared_however_many_diffs_are_published_ahead() {
        for slice in 1..=3 {
            let (disk, limits, events) = (Arc::new(SimulatedDisk::new(0)), Default::default(), &mut Vec::new());
            let (mut backlog, mut history) = (Backlog::new(disk.clone(), limits), History::new(disk, limits));
            let mut tenant = Tenant::new(TenantId(0), "t".into(), Default::default(), Default::default());
            let (ids, held, mut output) = ([1, 2, 3, 4].map(QueryId), Arc::<Changes>::default(), TaskOutput::default());
            tenant.queries.extend(ids.map(|id| (id, Box::default())));
            output.answers.extend(ids.map(|id| (id, held.clone())));
            for &id in &ids[..3] {
                let mut rows = ChangesBuilder::default();
                rows.push_values(Sign::Insert, [7.into()]);
                output.diffs.push_back(Diff::new(id, Cut(1), vec![rows.finish()]));
            }
            let mut task =
                Task::new(tenant.id, tenant.state.start(), backlog.interests.clone(), Default::default(), output);
            while tenant.publish_ahead(slice, &mut task, &mut history, events) {}
            tenant.finish(task, &mut backlog, &mut history, events).unwrap();
            assert_eq!(ids.map(|id| tenant.queries[&id].answer.upgrade().is_some()), [false, false, false, true]);
        }
    }
}
