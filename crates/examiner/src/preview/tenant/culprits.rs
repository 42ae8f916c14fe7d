//! Which of a tenant's queries are ended, if those that come back from a gap do not all fit.
//!
//! An evaluator rebuilds them in one commit, and ends whichever have grown most since the gap began. So the preview evaluates the
//! tenant at the cut before each gap, and then does the same. Once the streams have dropped that cut, it cannot tell.

use std::collections::BTreeSet;

use cutwater_plan::QueryId;
use cutwater_protocol::Cut;
use cutwater_tenant::{Basis, Outcome, Tenant};

use super::{TenantPreview, Waiting, has_failed, lacks_room};
use crate::preview::{
    answers::{BEFORE, Views, views_of},
    findings::Findings,
    gaps,
};

impl TenantPreview<'_> {
    /// The engine after that commit, and its failures. `alone` has the failures of the queries one by one.
    pub(super) async fn resume_together(
        &mut self,
        waiting: &Waiting,
        alone: &[(QueryId, Outcome)],
    ) -> Option<(Tenant, Vec<(QueryId, Outcome)>)> {
        let mut tenant = self.load_others(waiting).await;
        for &last in BTreeSet::from_iter(self.queries.keys().filter_map(|id| waiting.last_cuts.get(id))) {
            let mut then = self.suspended_after(last, waiting, &mut tenant).await?;
            tenant.adopt_suspended(&mut then);
        }
        let hopeless = BTreeSet::from_iter(alone.iter().filter(|it| !lacks_room(it)).map(|(id, _)| id));
        for &id in self.queries.keys().filter(|id| waiting.answers.contains_key(id) && !hopeless.contains(id)) {
            self.start(&mut tenant, id, Some(Basis::Merged));
        }
        let end = tenant.usage().work.saturating_add(self.waiting_work());
        while let fuel @ 1.. = end.saturating_sub(tenant.usage().work) {
            if let Some(outcomes) = tenant.commit_in_turns(fuel, u64::MAX) {
                return Some((tenant, outcomes.into_iter().filter(has_failed).collect()));
            }
        }
        None
    }

    /// An engine with the queries that had answers at the `last` cut before a gap, which has suspended those that then began to wait.
    /// It takes over those that the `earlier` engine has suspended.
    async fn suspended_after(&self, last: Cut, waiting: &Waiting, earlier: &mut Tenant) -> Option<Tenant> {
        let had_answer = |id| !waiting.answers.contains_key(id) || waiting.last_cuts.get(id) >= Some(&last);
        let mut queries = Vec::from_iter(self.queries.iter().filter(|it| had_answer(it.0)).map(|(_, &it)| it.clone()));
        gaps::take_unanswered(self.cluster, &mut queries, last).await.ok()??;
        let rows = gaps::rows_at((self.cluster, self.catalog), &views_of(&queries), last).await.ok()??;
        let (views, queries) = (Views::earlier(self.next, rows), Vec::from_iter(&queries));
        queries.first()?;
        let mut then = TenantPreview::new((self.cluster, self.catalog), self.next, &views, &queries);
        let mut tenant = then.engine(then.highest);
        then.queries.keys().for_each(|&id| then.start(&mut tenant, id, Some(Basis::Passed)));
        then.stage(&mut tenant, BEFORE, &[&views.rows]);
        then.commit(&mut tenant, then.first_fuel()).await;
        tenant.adopt_suspended(earlier);
        tenant.suspend(then.queries.into_keys().filter(|id| waiting.last_cuts.get(id) == Some(&last)));
        Some(tenant)
    }

    /// Lists its queries as undecided, as it cannot tell which of them would be ended.
    pub(super) fn add_suspects(&self, findings: &mut Findings) {
        for (&id, query) in &self.queries {
            if !findings.is_listed(id) {
                let reason = "its tenant's queries would not all fit, and those that have grown most since the failure would be ended";
                findings.add_undecided(query, reason.to_owned());
            }
        }
    }
}
