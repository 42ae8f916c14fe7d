//! Holds a task back until the registry has decided between its tenant's [forks](crate::tenant::Fork) and its verdicts.
//!
//! A fork's commits need a lead, and a tenant's failures a claim. Of the two for one cut, the first to be logged counts.

use cutwater_protocol::{Cut, log::Lead};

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
        self.pool.release(id).set_leads(leads);
    }

    /// Takes the answer to a fork's petition. An error is the first cut at which another may begin.
    pub(crate) fn settle_lead(&mut self, id: TenantId, answer: Result<(), Cut>) {
        let reached = self.pool.release(id).output.reached;
        match answer {
            Ok(()) => self.forks.of(id.parent()).into_iter().for_each(|fork| fork.led = reached),
            Err(cut) => {
                self.tenants.entry(id.parent()).and_modify(|tenant| tenant.forks_from = cut);
                self.drop_fork(id.parent());
            }
        }
    }
}
