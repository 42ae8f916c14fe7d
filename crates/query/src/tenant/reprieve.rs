//! A reprieve: a second commit at one cut, which brings back the queries that have failed there though a [fork](super::fork) has served them.
//!
//! The registry has a *lead* for all that any fork has served, and tells of those when an evaluator *claims* the cut of a failure. So every
//! copy and every replay makes the same reprieve. The queries that no fork had give way in it, as far as the quotas call for.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{Cut, QueryId, Tenants, log::Lead};
use cutwater_tenant::{Basis, Tenant as Engine};

use super::{
    Tenant,
    compiled::{Failure, QueryText},
    task::Task,
};

#[derive(Default)]
pub(super) struct Reprieve {
    /// The leads at the cut of its task's failures, once that has been claimed.
    leads: Option<Vec<Lead>>,
    /// Each with its rules, and the tenants that it is without.
    pub(super) spared: BTreeMap<QueryId, (QueryText, Option<Tenants>)>,
    /// The queries that give way, until it is staged.
    yielding: Option<BTreeSet<QueryId>>,
    pub(super) has_begun: bool,
}

impl Reprieve {
    /// Stages it for the engine's next commit, if that is due.
    pub(super) fn stage(&mut self, engine: &mut Engine, failures: &mut Vec<(QueryId, Failure)>) {
        let Some(yielding) = self.yielding.take() else { return };
        engine.give_way(yielding);
        for (&query, (text, without)) in &self.spared {
            match text.compile(usize::MAX) {
                Ok(compiled) => compiled.start(engine, query, Some(Basis::Passed), without.as_ref()),
                Err(failure) => failures.push((query, failure)),
            }
        }
    }
}

impl Task {
    /// Takes the registry's answer to its claim.
    pub(crate) fn set_leads(&mut self, leads: Vec<Lead>) {
        self.reprieve.leads = Some(leads);
    }
}

impl Tenant {
    /// The cut that has to be claimed before anything of a task is published, if any.
    pub(crate) fn unclaimed(&self, task: &Task) -> Option<Cut> {
        let mut failures = task.output.judged.iter().filter(|_| task.reprieve.leads.is_none());
        failures.find(|&&(id, ..)| self.live(id).is_some()).map(|&(_, cut, _)| cut)
    }

    /// Takes the queries that a fork has served out of a task's failures. Once its commit is over, has it go on with their reprieve.
    pub(crate) fn spare(&self, task: &mut Task) {
        let Task { reprieve, input, output, .. } = task;
        let Some(leads) = reprieve.leads.as_ref().filter(|_| !reprieve.has_begun) else { return };
        let has_led = |id| leads.iter().any(|lead| !lead.except.contains(&id) && !self.query_reads(id, &lead.without));
        let is_spared = |id, cut| self.live(id).is_some() && has_led(id) && !self.verdicts.is_in_gap(id, cut);
        for (id, ..) in output.judged.extract_if(.., |&mut (id, cut, _)| is_spared(id, cut)) {
            let text = self.queries[&id].text.clone().expect("a live query has rules");
            let without = input.mode.switch().map_or(&self.suspensions.without, |switch| &switch.without);
            reprieve.spared.insert(id, (text, without.get(&id).cloned()));
        }
        if task.is_paused || reprieve.spared.is_empty() {
            return;
        }
        // One that has failed on its way back from a view's gap is back after all.
        for (&id, (text, _)) in &reprieve.spared {
            if let Some((switch, last)) = input.mode.switch_mut().zip(self.suspensions.answers.get(&id)) {
                switch.resumed.insert(id, (text.clone(), last.clone()));
            }
        }
        reprieve.yielding = Some(self.queries.keys().copied().filter(|&id| !has_led(id)).collect());
        (reprieve.has_begun, task.staged, task.is_paused) = (true, Some(output.reached), true);
    }
}
