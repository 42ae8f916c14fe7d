//! The catalog of a backup that `recover` makes, from the relations that the logs have declared and a network that the operator names.
//!
//! The registry's own may be lost, or be older than the rows. So it decides nothing, and the latest catalog that is left
//! lends what it remembers and its views' earlier versions, and says who may see which view.

use std::{collections::BTreeSet, sync::Arc};

use super::{Catalog, Past, Revision, RevisionId, StageError, numbering::SourceTable};
use crate::{Audience, Cut, Epoch, Layout, Network, Output, Program, Publisher, RelationTable, Source, View};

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
        let mut present = Network::default();
        if let Some(latest) = latest {
            (present.views, catalog.past.next.view) = (latest.network().views.clone(), latest.past.next.view);
        }
        let network = Arc::new(catalog.past.number(&present, checked)?);
        catalog.past.sources.widen(&network);
        let number = latest.map_or(1, |latest| catalog.inherit(latest, checked));
        let id = RevisionId(version);
        catalog.revisions = vec![Revision { id, number, network, staged_at: Some(at), in_force_at: Some(at) }];
        Ok(catalog)
    }

    /// Takes over what outlasts a restore from the `latest` catalog, and gives the number of the revision that `checked` is.
    fn inherit(&mut self, latest: &Catalog, checked: &Network) -> u64 {
        // Every field is named, so that a new one cannot be forgotten.
        let Catalog {
            revocations,
            past,
            // `recover` reports how the network differs from these.
            revisions: _,
            staged: _,
            // These are of the old cluster and its hosts.
            version: _,
            cluster: _,
            format: _,
            builds: _,
            retention: _,
            layout: _,
            leaving: _,
            logs: _,
            wanted_gateways: _,
            gateways_changed_in: _,
            is_unsaved: _,
        } = latest;
        let Past {
            previous,
            definitions,
            quotas,
            predecessors,
            // The logs say which relations there are, and all else is numbered anew.
            sources: _,
            lost_sources: _,
            next: _,
            // A restore begins these anew.
            outcomes: _,
            is_restored: _,
            drained: _,
            joining: _,
            retired: _,
            former_gateway_hosts: _,
            gateway_homes: _,
            restaged: _,
            unfenced: _,
            corrected: _,
            memory: _,
        } = past;
        let Network { definition, quotas: present_quotas, .. } = &**latest.network();
        let is_same = definition.describes(checked);
        self.add_revocations(revocations);
        self.past.previous = if is_same { previous.clone() } else { Some(definition.clone()) };
        self.past.predecessors.clone_from(predecessors);
        self.past.definitions.extend(definitions);
        self.past.definitions.extend(latest.revisions.iter().map(|revision| revision.network.digest()));
        self.past.quotas = Some(quotas.as_ref().unwrap_or(present_quotas).max(present_quotas));
        latest.present().number + u64::from(!is_same)
    }

    /// The view or the source of which a network that has just been `checked` could show tenants more than this catalog does.
    pub fn exposed_by(&self, checked: &Network) -> Option<String> {
        let view = self.view_exposed_by(checked).map(|name| format!("the view `{name}`"));
        view.or_else(|| self.source_opened_by(checked).map(|name| format!("the source `{name}`")))
    }

    /// A source whose rows it lets tenants read and write, though this catalog has closed or removed some of those.
    fn source_opened_by<'a>(&self, checked: &'a Network) -> Option<&'a str> {
        let staged = self.staged.as_ref().map(|staged| &staged.revision.network);
        let mut open = checked.sources.iter().filter(|source| source.is_open_to_tenants);
        let opened = open.find(|source| {
            let indexes = source.indexes();
            let has_closed = |own: &Source| {
                let is_named = |&index: &usize| indexes.contains_key(&*own.relations[index].name);
                !own.is_open_to_tenants || own.is_removed || own.removed_relations.iter().any(is_named)
            };
            let mut known = [self.network()].into_iter().chain(staged);
            known.any(|known| known.sources.iter().any(|own| own.name == source.name && has_closed(own)))
        });
        opened.map(|source| &*source.name)
    }

    /// A view of which a network that has just been `checked` could show tenants more than this catalog does. Rows may have been
    /// written since it was hidden, removed or given other contents. A staged revision counts, as it may have been committed.
    ///
    /// A later network that is lost cannot be told from an earlier one that was edited, so both are held to this.
    /// They may show relations of sources that it has never had, and so cannot have hidden.
    fn view_exposed_by<'a>(&self, checked: &'a Network) -> Option<&'a str> {
        let staged = self.staged.as_ref().map(|staged| &staged.revision);
        let is_staged = staged.is_some_and(|staged| staged.is_like(checked));
        let exposed = checked.views.values().filter(|view| view.audience != Audience::Operator).find(|view| {
            let shown = Vec::from_iter(view.from.iter().copied().filter(|&output| !self.is_new(checked, output)));
            let shows_less = |known: &Network| {
                let own = known.view_named(&view.name).map(|id| &known.views[&id]);
                let hides = |own: &View| {
                    own.audience != Audience::Public && own.audience != view.audience
                        || view.is_explained && !own.is_explained
                };
                let omits_columns = |own: &View| {
                    let is_wider = |&output: &Output| {
                        known.relation_of(output).is_some_and(|it| it.1.columns.len() > own.columns.len())
                    };
                    view.columns.len() > own.columns.len() && own.from.iter().any(is_wider)
                };
                own.is_some_and(|own| hides(own) || omits_columns(own))
                    || !is_staged && !is_part_of((checked, &shown), (known, own.map_or(&[], |own| &own.from)))
            };
            shows_less(self.network()) || staged.is_some_and(|staged| shows_less(&staged.network))
        });
        exposed.map(|view| &*view.name)
    }

    /// Whether an output of another network is a source's relation that this catalog has never had.
    fn is_new(&self, network: &Network, output: Output) -> bool {
        let Publisher::Source(id) = output.publisher else { return false };
        let source = &network.sources[id.0];
        let table = self.source_named(&source.name).map(|own| self.relation_table(own)).unwrap_or_default();
        table.iter().all(|(_, own)| own.name != source.relations[output.relation].name)
    }
}

/// Whether some relations of one network are among some of another, and derived by the same rules.
fn is_part_of((network, part): (&Network, &[Output]), (other, whole): (&Network, &[Output])) -> bool {
    let mut differing = BTreeSet::new();
    let are_same =
        |from: &[Output], differing: &BTreeSet<Publisher>| from.iter().all(|it| !differing.contains(&it.publisher));
    for (&id, program) in &network.programs {
        let is_same = |theirs: &Program| {
            let mut inputs = program.inputs.iter().zip(&theirs.inputs);
            (&theirs.name, &theirs.plan) == (&program.name, &program.plan)
                && inputs
                    .all(|((_, own), (_, from))| are_same(own, &differing) && network.names(own) == other.names(from))
        };
        if !other.programs.values().any(is_same) {
            differing.insert(Publisher::Program(id));
        }
    }
    are_same(part, &differing) && network.names(part).is_subset(&other.names(whole))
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
        first
            .stage(
                &network(views, "a"),
                AT,
                StageOptions { breaks_queries: true, drops_facts: true, timeout: Duration::MAX },
            )
            .unwrap()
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
        assert_eq!(exposing(staged("").commit()), [true, true, true, false, false]);
    }

    #[test]
    fn a_network_may_not_show_a_column_that_a_union_has_since_left_out() {
        let network = |from: &str| {
            let text = format!(
                "sources.s.schema = 's.dl'\nsources.s.defaults.a.note = ''\nviews.v = {{ from = {from}, public = true }}"
            );
            let schema = ".decl a(x: number, note: symbol) .decl b(x: number)";
            Network::check(&Definition::new(&text, [("s.dl", schema)])).unwrap()
        };
        let (wide, narrow) = (network("'s.a'"), network("['s.a', 's.b']"));
        let latest = Catalog::first(narrow.clone(), Layout::plan(&narrow, &Placement::default()).unwrap());
        assert_eq!([&wide, &narrow].map(|it| latest.exposed_by(it)), [Some("the view `v`".to_owned()), None]);
    }

    #[test]
    fn an_earlier_network_is_refused_if_a_view_has_since_lost_a_relation_or_has_other_rules_behind_it() {
        let network = |(from, condition): (&str, &str)| {
            let text = format!(
                "sources.s.schema = 's.dl'\nviews.v = {{ from = {from}, public = true }}
                 programs.p = {{ rules = 'p.dl', inputs.i = 's.a' }}\nprograms.q = {{ rules = 'q.dl', inputs.i = 'p.o' }}"
            );
            let rules = |condition| format!(".decl i, o(x: number) .input i .output o o(x) :- i(x){condition}.");
            let files = [("s.dl", ".decl a, b(x: number)"), ("p.dl", &rules(condition)), ("q.dl", &rules(""))];
            Network::check(&Definition::new(&text, files)).unwrap()
        };
        for (earlier, later, is_exposed) in [
            (("'s.a'", ""), ("'s.b'", ""), true),
            (("'s.a'", ""), ("['s.a', 's.b']", ", x > 0"), false),
            (("'q.o'", ""), ("'q.o'", ", x > 0"), true),
            (("'q.o'", ""), ("['q.o', 's.b']", ""), false),
        ] {
            let (earlier, options) =
                (network(earlier), StageOptions { breaks_queries: false, drops_facts: true, timeout: Duration::MAX });
            let first = Catalog::first(earlier.clone(), Layout::plan(&earlier, &Placement::default()).unwrap());
            let latest = first.stage(&network(later), AT, options).unwrap().commit();
            assert_eq!(latest.view_exposed_by(&earlier).is_some(), is_exposed, "{later:?}");
            assert_eq!(latest.view_exposed_by(&network(later)), None);
        }
    }

    #[test]
    fn an_earlier_network_is_refused_though_it_has_been_edited() {
        let edited = network(&format!("{PUBLIC}\nquotas.default.queries = 1"), "a");
        assert_eq!(staged("").commit().view_exposed_by(&edited), Some("v"));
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
