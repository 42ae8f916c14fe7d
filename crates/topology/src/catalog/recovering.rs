//! The catalog of a backup that `recover` makes, from the relations that the logs have declared and a network that the operator names.
//!
//! The registry's own may be lost, or be older than the rows. So it decides nothing, and the latest catalog that is left
//! only lends its revision's number and its quotas, and says who may see which view.

use std::sync::Arc;

use super::{Catalog, Revision, RevisionId, StageError, numbering::SourceTable};
use crate::{Audience, Cut, Epoch, Layout, Network, RelationTable};

impl Catalog {
    /// A catalog whose sources have these `tables`, by their ids, and whose one revision is a network that has just been `checked`.
    /// What that lacks of them is kept as if it had been removed.
    pub fn recovered(
        checked: &Network,
        tables: Vec<RelationTable>,
        latest: Option<&Catalog>,
        (version, at): (u64, (Epoch, Cut)),
    ) -> Result<Catalog, StageError> {
        let mut catalog =
            Catalog { version, ..Arc::unwrap_or_clone(Catalog::first(checked.clone(), Layout::default())) };
        catalog.past.sources = SourceTable::recovered(tables);
        let network = Arc::new(catalog.past.number(&Network::default(), checked)?);
        let mut number = 1;
        if let Some(latest) = latest {
            number = latest.present().number + u64::from(!latest.present().is_like(checked));
            let quotas = &latest.network().quotas;
            catalog.past.quotas = Some(latest.former_quotas().unwrap_or(quotas).max(quotas));
            catalog.past.definitions.extend(&latest.past.definitions);
        }
        let id = RevisionId(version);
        catalog.revisions = vec![Revision { id, number, network, staged_at: Some(at), in_force_at: Some(at) }];
        Ok(catalog)
    }

    /// A view of which a network that has just been `checked` would show tenants more than this catalog does. Rows may have been
    /// written to it since it was hidden or removed. A staged revision counts, as it may have been committed.
    pub fn view_exposed_by<'a>(&self, checked: &'a Network) -> Option<&'a str> {
        let audience = |network: &Network, name: &str| Some(network.views[&network.view_named(name)?].audience);
        let is_earlier = self.has_had(checked);
        let staged = self.staged.as_ref().map(|staged| &staged.revision.network);
        let mut views = checked.views.values().filter(|view| view.audience != Audience::Operator);
        let exposed = views.find(|view| {
            let hides = |known| known != Audience::Public && known != view.audience;
            let present = audience(self.network(), &view.name);
            let staged = staged.and_then(|network| audience(network, &view.name));
            present.map_or(is_earlier && staged.is_none(), hides) || staged.is_some_and(hides)
        });
        exposed.map(|view| &*view.name)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Definition, Placement, SourceId, StageOptions};

    const AT: (Epoch, Cut) = (Epoch { began: 1, nonce: 1 }, Cut(1));
    const PUBLIC: &str = "views.v = { from = 's.a', public = true }";
    const BY_T: &str = "views.v = { from = 's.a', tenant_column = 't' }";
    const BY_U: &str = "views.v = { from = 's.a', tenant_column = 'u' }";
    const HIDDEN: &str = "views.v = { from = 's.a' }";

    fn network(views: &str, relations: &str) -> Network {
        let schema = format!(".decl {relations}(t: symbol, u: symbol)");
        Network::check(&Definition::new(&format!("sources.s.schema = 's.dl'\n{views}"), [("s.dl", &*schema)])).unwrap()
    }

    /// A cluster that began with a public view.
    fn staged(views: &str) -> Catalog {
        let first = network(PUBLIC, "a");
        let first = Catalog::first(first.clone(), Layout::plan(&first, &Placement::default()).unwrap());
        first.stage(&network(views, "a"), AT, StageOptions { breaks_queries: true, timeout: Duration::MAX }).unwrap()
    }

    #[test]
    fn a_network_may_hide_more_than_the_latest_catalog_and_show_no_more() {
        let exposing = |latest: Catalog| {
            [PUBLIC, BY_T, BY_U, HIDDEN, ""].map(|views| latest.view_exposed_by(&network(views, "a")).is_some())
        };
        assert_eq!(exposing(staged(PUBLIC).commit()), [false; 5]);
        assert_eq!(exposing(staged(BY_T).commit()), [true, false, true, false, false]);
        assert_eq!(exposing(staged(BY_T)), [true, false, true, false, false]);
        assert_eq!(exposing(staged(HIDDEN).commit()), [true, true, true, false, false]);
        assert_eq!(exposing(staged("").commit()), [true, false, false, false, false]);
    }

    #[test]
    fn relations_keep_the_places_that_their_log_has_given_them() {
        let table = network("", "z, a").sources[0].table();
        let catalog = Catalog::recovered(&network(PUBLIC, "a, b"), vec![table], None, (1, AT)).unwrap();
        let stored = Catalog::decode(&catalog.encode(), None).unwrap();
        assert_eq!([0, 1, 2].map(|index| stored.relation_name(SourceId(0), index).unwrap()), ["z", "a", "b"]);
        assert_eq!(Vec::from_iter(stored.network().sources[0].schema().map(|(index, _)| index)), [1, 2]);
    }
}
