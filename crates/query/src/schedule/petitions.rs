//! Holds a task back until the registry has decided between its tenant's [forks](crate::tenant::Fork) and its verdicts.
//!
//! A fork's commits need a lead, and a tenant's failures a claim. Of the two for one cut, the first to be logged counts.
//! After a late start, all of a tenant's tasks need its pass.

use cutwater_protocol::{Cut, CutRange, log::Lead};

use super::Tenants;
use crate::{
    events::{Petition, TenantEvent},
    tenant::Task,
    tenant_id::TenantId,
};

impl Tenants {
    /// Gives a task back, if it is to be published now.
    pub(super) fn admit(&mut self, mut task: Task) -> Option<Task> {
        let id = task.tenant;
        let petition = match (id.is_fork(), self.tenants.get(&id.parent())) {
            (_, None) => None,
            (true, Some(tenant)) => {
                self.forks.of(tenant.id).and_then(|it| it.wanted_lead(&task, tenant)).map(Petition::Lead)
            }
            (false, Some(tenant)) if let Some(cuts) = tenant.verdicts.unlogged_pass => {
                Some(Petition::Lead(Lead::pass(cuts)))
            }
            (false, Some(tenant)) => {
                tenant.spare(&mut task);
                tenant.unclaimed(&task).map(Petition::Claim)
            }
        };
        let Some(petition) = petition else { return Some(task) };
        self.events.push(TenantEvent::Held(id, petition));
        self.pool.detain(task);
        None
    }

    /// The name of a tenant or a fork that has a task.
    pub(crate) fn name_of_held(&self, id: TenantId) -> &str {
        &self.forks.all.get(&id).map_or_else(|| &self.tenants[&id], |fork| &fork.tenant).name
    }

    /// Takes the answer to a tenant's claim.
    pub(crate) fn settle_claim(&mut self, id: TenantId, leads: Vec<Lead>) {
        let (passes, leads): (Vec<_>, _) = leads.into_iter().partition(Lead::is_pass);
        let (task, tenant) = (self.pool.release(id), &mut self.tenants[&id]);
        let claimed = tenant.unclaimed(task);
        let end = passes.iter().map(|pass| pass.cuts.through).filter(|&end| Some(end) > claimed).min();
        tenant.verdicts.pass_end = end.unwrap_or(tenant.verdicts.pass_end);
        task.set_leads(leads);
    }

    /// Takes the answer to a fork's petition, or to that for a pass. An error is the first cut at which another may begin.
    pub(crate) fn settle_lead(&mut self, id: TenantId, answer: Result<(), Cut>) {
        let reached = self.pool.release(id).output.reached;
        match answer {
            _ if !id.is_fork() => {
                let pass = &mut self.tenants[&id].verdicts.unlogged_pass;
                let rest = pass.zip(answer.err()).map(|(cuts, after)| CutRange { after, ..cuts });
                *pass = rest.filter(|rest| rest.after < rest.through);
            }
            Ok(()) => self.forks.of(id.parent()).into_iter().for_each(|fork| fork.led = reached),
            Err(cut) => {
                self.tenants.entry(id.parent()).and_modify(|tenant| tenant.forks_from = cut);
                self.drop_fork(id.parent());
            }
        }
    }
}
