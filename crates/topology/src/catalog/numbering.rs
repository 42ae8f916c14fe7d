//! Gives a network that has just been checked the ids of the cluster that is to run it.
//!
//! A check numbers everything by its name, so one new source would shift the others, and a reordered `.decl` would give
//! stored rows another meaning. Here sources and their relations keep their places for good. A program keeps its id if its
//! rules and the ids of its inputs are the same, so a change gives new ids to all that is downstream of it. A view keeps
//! its id for as long as queries can read it in the same way.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_plan::Relation;
use serde::{Deserialize, Serialize};

use super::{Catalog, StageError};
use crate::{
    Declaration, Layout, Network, Output, Program, ProgramId, Publisher, RelationTable, Source, SourceId, View, ViewId,
    Views,
};

/// The least ids that have never been used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct NextIds {
    pub(super) node: usize,
    pub(super) program: usize,
    pub(super) view: usize,
}

impl NextIds {
    pub(super) fn after(network: &Network, layout: &Layout) -> NextIds {
        NextIds { node: layout.nodes.len(), program: network.programs.len(), view: network.views.len() }
    }
}

/// Every source that has ever been staged, by its id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SourceTable(Vec<KnownSource>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct KnownSource {
    name: String,
    /// By index. `None` for one that was staged and discarded, and so has no rows.
    relations: Vec<Option<Declaration>>,
    /// So many of them were recovered with their log, and may have rows though no revision has had them.
    #[serde(default)]
    put_back: usize,
}

impl Catalog {
    /// Whether a source has only ever been staged, and so has taken no write.
    pub fn is_only_staged(&self, source: SourceId) -> bool {
        let was_discarded = |it: &Source| it.is_removed && it.relations.iter().all(|relation| relation.name.is_empty());
        self.network().sources.get(source.0).is_none_or(was_discarded)
            && self.past.sources.0.get(source.0).is_none_or(|known| known.put_back == 0)
    }

    /// Every source that has a log, be it removed or staged.
    pub fn source_ids(&self) -> impl DoubleEndedIterator<Item = SourceId> + use<> {
        self.past.sources.ids()
    }

    /// The one of those that has this name.
    pub fn source_named(&self, name: &str) -> Option<SourceId> {
        self.past.sources.find(name).map(SourceId)
    }

    /// How many ids it takes to cover the sources that may have rows.
    pub fn lasting_sources(&self) -> usize {
        let last = self.source_ids().rfind(|&source| !self.is_only_staged(source));
        self.network().sources.len().max(last.map_or(0, |SourceId(id)| id + 1))
    }

    /// How many of a source's relations may have rows. The others have only been staged.
    pub fn lasting_relations(&self, SourceId(id): SourceId) -> usize {
        self.past.sources.0.get(id).map_or(0, |known| known.lasting(self.network().sources.get(id)))
    }

    /// The relations that a source has had, and those that are staged.
    pub fn relation_table(&self, source: SourceId) -> RelationTable {
        let KnownSource { name, relations, .. } = self.past.sources.0[source.0].clone();
        RelationTable { source: name, relations }
    }
}

impl KnownSource {
    /// How many of its relations outlast a discard, given what the present network has of it.
    fn lasting(&self, present: Option<&Source>) -> usize {
        present.map_or(0, |source| source.relations.len()).max(self.put_back)
    }
}

impl SourceTable {
    pub(super) fn of(network: &Network) -> SourceTable {
        let mut table = SourceTable::default();
        table.extend(network, &mut BTreeMap::new()).expect("nothing conflicts with an empty table");
        table
    }

    /// One whose relations may all have rows.
    pub(super) fn recovered(tables: Vec<RelationTable>) -> SourceTable {
        let known =
            |RelationTable { source, relations }| KnownSource { name: source, put_back: relations.len(), relations };
        SourceTable(tables.into_iter().map(known).collect())
    }

    pub(super) fn name(&self, source: SourceId) -> Option<&str> {
        Some(&self.0.get(source.0)?.name)
    }

    pub(super) fn declaration(&self, source: SourceId, relation: usize) -> Option<&Declaration> {
        self.0.get(source.0)?.relations.get(relation)?.as_ref()
    }

    /// Adds the sources and relations that are new in a network. A source that was `lost` begins with the relations that it had.
    pub(super) fn extend(
        &mut self,
        network: &Network,
        lost: &mut BTreeMap<String, Vec<Option<Declaration>>>,
    ) -> Result<(), StageError> {
        for source in &network.sources {
            let id = self.find(&source.name).unwrap_or_else(|| {
                let relations = lost.remove(&source.name).unwrap_or_default();
                self.0.push(KnownSource { name: source.name.clone(), relations, put_back: 0 });
                self.0.len() - 1
            });
            let known = &mut self.0[id].relations;
            let names = known.iter().enumerate().filter_map(|(index, it)| Some((it.as_ref()?.name.clone(), index)));
            let indexes = BTreeMap::from_iter(names.rev());
            for new in source.table().relations.into_iter().flatten() {
                let refusal = |why| StageError::Incompatible { relation: format!("{}.{}", source.name, new.name), why };
                match indexes.get(&new.name).and_then(|&index| known[index].as_ref()) {
                    Some(known) => new.extends(known).map_err(refusal)?,
                    None => known.push(Some(new)),
                }
            }
        }
        Ok(())
    }

    /// Adds the columns that are new in a revision which has come into force.
    pub(super) fn widen(&mut self, in_force: &Network) {
        for (known, source) in self.0.iter_mut().zip(&in_force.sources) {
            let table = source.table();
            source.schema().for_each(|(index, _)| known.relations[index].clone_from(&table.relations[index]));
        }
    }

    /// Frees the names of the relations that were staged after the present network.
    pub(super) fn release_beyond(&mut self, present: &Network) {
        for (id, known) in self.0.iter_mut().enumerate() {
            let kept = known.lasting(present.sources.get(id));
            known.relations[kept..].fill(None);
        }
    }

    pub(super) fn ids(&self) -> impl DoubleEndedIterator<Item = SourceId> + use<> {
        (0..self.0.len()).map(SourceId)
    }

    pub(super) fn find(&self, name: &str) -> Option<usize> {
        self.0.iter().position(|known| known.name == name)
    }

    /// The first `counts[source]` relations of each source, as they are in a network that has just been checked.
    fn sources(&self, checked: &Network, counts: &[usize]) -> Vec<Source> {
        let source = |(KnownSource { name, relations, .. }, &count): (&KnownSource, &usize)| {
            let checked = checked.source_named(name).map(|id| &checked.sources[id.0]);
            let (mut all, mut keys, mut removed_relations) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
            let (mut defaults, indexes) = (BTreeMap::new(), checked.map(Source::indexes).unwrap_or_default());
            for (index, known) in relations[..count].iter().enumerate() {
                let known = known.clone().unwrap_or_default();
                let declared = checked.zip(indexes.get(&*known.name).copied());
                let (relation, values) = match declared {
                    Some((source, own)) => (source.relations[own].clone(), source.defaults_of(own).to_vec()),
                    None => {
                        let relation = Relation::internal(known.name, known.columns);
                        (Relation { json_columns: known.json_columns, ..relation }, known.defaults)
                    }
                };
                all.push(relation);
                keys.extend(known.key.map(|key| (index, key)));
                defaults.extend((!values.is_empty()).then_some((index, values)));
                removed_relations.extend(declared.is_none().then_some(index));
            }
            let (name, relations, is_removed) = (name.clone(), all.into(), checked.is_none());
            let is_alone = checked.is_some_and(|source| source.is_alone);
            let expect_every = checked.and_then(|source| source.expect_every);
            Source {
                name,
                relations,
                keys,
                defaults,
                removed_relations,
                is_removed,
                is_alone,
                is_open_to_tenants: checked.is_some_and(|source| source.is_open_to_tenants),
                expect_every,
                ..Source::default()
            }
            .with_table_digest()
        };
        self.0.iter().zip(counts).map(source).collect()
    }
}

/// The ids of one revision, by name: all that is needed to get its network back from its text.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Ids {
    /// How many relations each source had had by then.
    relations: Vec<usize>,
    programs: BTreeMap<String, ProgramId>,
    views: BTreeMap<String, ViewId>,
    /// Each earlier version of a view: its name, its number of columns and its id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_views: Vec<(String, usize, ViewId)>,
}

impl Ids {
    pub(super) fn of(network: &Network) -> Ids {
        Ids {
            relations: network.sources.iter().map(|source| source.relations.len()).collect(),
            programs: network.programs.iter().map(|(&id, program)| (program.name.clone(), id)).collect(),
            views: network.views.iter().map(|(&id, view)| (view.name.clone(), id)).collect(),
            earlier_views: Vec::from_iter(
                network.views.earlier.iter().map(|(&id, it)| (it.name.clone(), it.columns.len(), id)),
            ),
        }
    }

    pub(super) fn restore(&self, checked: &Network, table: &SourceTable) -> Network {
        let sources = table.sources(checked, &self.relations);
        let view_ids = |view: &View| {
            let earlier = self.earlier_views.iter().filter(|it| it.0 == view.name).map(|&(_, width, id)| (width, id));
            earlier.chain([(view.columns.len(), self.views[&view.name])]).collect()
        };
        renumber(checked, sources, |program| self.programs[&program.name], view_ids)
    }
}

/// A network that has just been checked, as the revision after the `present` one. The table has all its sources.
pub(super) fn continue_from(present: &Network, checked: &Network, table: &SourceTable, next: &mut NextIds) -> Network {
    let fresh = |next: &mut usize| std::mem::replace(next, *next + 1);
    let earlier = Ids::of(present);
    let program_id = |program: &Program| {
        let same = earlier.programs.get(&program.name).filter(|id| present.programs[id].is_same_version(program));
        same.copied().unwrap_or_else(|| ProgramId(fresh(&mut next.program)))
    };
    let continued_by = present.views.continuations();
    let view_ids = |view: &View| {
        let mut ids = continued_by(view);
        ids.entry(view.columns.len()).or_insert_with(|| ViewId(fresh(&mut next.view)));
        ids
    };
    let counts = Vec::from_iter(table.0.iter().map(|source| source.relations.len()));
    let mut network = renumber(checked, table.sources(checked, &counts), program_id, view_ids);
    network.share_with(present);
    Network { limits: present.limits, ..network }
}

/// Each program and view is given its id once its inputs have theirs. A view has one for each number of columns that it has had.
fn renumber(
    checked: &Network,
    sources: Vec<Source>,
    mut program_id: impl FnMut(&Program) -> ProgramId,
    mut view_ids: impl FnMut(&View) -> BTreeMap<usize, ViewId>,
) -> Network {
    let mut network = Network { sources, programs: BTreeMap::new(), views: Views::default(), ..checked.clone() };
    let source_id = |source: &Source| network.source_named(&source.name).expect("the table has every source");
    let source_ids = Vec::from_iter(checked.sources.iter().map(source_id));
    let indexes = Vec::from_iter(network.sources.iter().map(Source::indexes));
    let translate = |outputs: &mut Vec<Output>, program_ids: &BTreeMap<ProgramId, ProgramId>| {
        for Output { publisher, relation } in outputs.iter_mut() {
            match publisher {
                Publisher::Source(source) => {
                    let name = &checked.sources[source.0].relations[*relation].name;
                    *source = source_ids[source.0];
                    *relation = *indexes[source.0].get(&**name).expect("and every relation");
                }
                Publisher::Program(program) => *program = program_ids[program],
                Publisher::Cuts | Publisher::Registry => {}
            }
        }
        outputs.sort();
    };
    let translate_sources = |sources: &mut Vec<SourceId>| {
        sources.iter_mut().for_each(|source| *source = source_ids[source.0]);
        sources.sort();
    };
    let mut program_ids = BTreeMap::new();
    for (checked_id, mut program) in checked.programs.clone() {
        program.inputs.iter_mut().for_each(|(_, from)| translate(from, &program_ids));
        translate_sources(&mut program.sources);
        let id = program_id(&program);
        program_ids.insert(checked_id, id);
        network.programs.insert(id, program);
    }
    for mut view in checked.views.values().cloned() {
        translate(&mut view.from, &program_ids);
        translate_sources(&mut view.sources);
        network.views.add(&view, view_ids(&view));
    }
    network
}
