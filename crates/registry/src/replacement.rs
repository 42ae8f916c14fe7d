//! Replacing a query: its deletion and the registration of another under its name, in one entry and so at one cut.
//!
//! The new query has an id of its own. To a subscription that had the old one, this is a change of its members like any other:
//! the name is both removed and added, so the columns may differ. A replacement that is refused leaves the old query as it was.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_protocol::{
    QueryId,
    log::{QueryVersion, Registration, RegistryQuotas, Reply},
};
use cutwater_rows::Effects;
use cutwater_topology::{Quota, QuotaExceeded};

use super::{Registered, Registry};

impl Registry {
    pub(super) fn replace_at(
        &mut self,
        id: QueryId,
        new: Registration,
        version: QueryVersion,
        quotas: RegistryQuotas,
        effects: &mut Effects,
    ) -> Reply {
        // A failed query that the version does not name may be the work of an earlier attempt.
        let differs = |old: &&Registered| {
            old.text != new.text || old.known.present_failure().is_some() && version.query == Some(old.known.id)
        };
        let Some(old) = self.find(&new.tenant, &new.name).filter(differs).map(|old| old.known.id) else {
            return self.register_at(id, new, version, (quotas.queries, quotas.text_bytes), effects);
        };
        if !self.versions.is_current(&new.tenant, &new.name, version) {
            return Reply::Stale;
        }
        self.versions.advance(&new.tenant, &new.name);
        if !self.catalog.has_views(&new.views) {
            return Reply::NoSuchView;
        }
        let is_unwatchable = |text| cutwater_datalog::spells_parameters(text) && cutwater_datalog::has_parameters(text);
        if self.subscriptions.naming(&new.tenant, old).next().is_some() && is_unwatchable(&new.text) {
            return Reply::HasParameters(new.name);
        }
        if let Some((quota, limit)) = self.exceeded_by_replacing(old, &new, quotas) {
            return Reply::QuotaExceeded(QuotaExceeded { quota, limit });
        }
        self.subscriptions.add_successor(&new.tenant, (old, id), &new.name);
        self.delete(&new.tenant, new.name.clone(), effects);
        self.register(id, new, u64::MAX, effects);
        Reply::Replaced(id)
    }

    /// The old query goes on counting if a subscription may replay it.
    fn exceeded_by_replacing(
        &mut self,
        old: QueryId,
        Registration { tenant, text, .. }: &Registration,
        quotas: RegistryQuotas,
    ) -> Option<(Quota, u64)> {
        let stays = self.subscriptions.may_replay(tenant, old);
        let (added, freed) = (text.len() as u64, if stays { 0 } else { self.queries[&old].text.len() as u64 });
        let named = self.names.get(tenant).map_or(0, BTreeMap::len);
        let deleted = self.subscriptions.deleted.get(tenant).map_or(0, BTreeSet::len);
        let joined = self.subscriptions.naming(tenant, old).count() as u64;
        if added > freed && self.texts().of(tenant) + added - freed > quotas.text_bytes {
            Some((Quota::Memory, quotas.text_bytes))
        } else if stays && ((named + deleted) / 2) as u64 >= quotas.queries {
            Some((Quota::Queries, quotas.queries))
        } else if joined > 0
            && self.subscriptions.charged(tenant, (quotas.queries, quotas.members)) + joined > quotas.members
        {
            Some((Quota::WatchedQueries, quotas.members))
        } else {
            None
        }
    }
}
