//! Gives a network that has just been checked the ids of the cluster that is to run it.
//!
//! A check numbers everything by its name, so one new source would shift the others, and a reordered `.decl` would give
//! stored rows another meaning. Here sources and their relations keep their places for good. A program keeps its id if its
//! rules and the ids of its inputs are the same, so a change gives new ids to all that is downstream of it. A view keeps
//! its id for as long as queries can read it in the same way.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_datalog::plan::Relation;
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
    view: usize,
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

    pub(super) fn relation_name(&self, source: SourceId, relation: usize) -> Option<&str> {
        Some(&self.0.get(source.0)?.relations.get(relation)?.as_ref()?.name)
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
            for (index, Relation { name, columns, .. }) in source.schema() {
                let key = source.keys.get(&index).cloned();
                let what = match known.iter().flatten().find(|known| known.name == *name) {
                    Some(known) if known.columns != *columns => "columns",
                    Some(known) if known.key != key => "keys",
                    Some(_) => continue,
                    None => {
                        known.push(Some(Declaration { name: name.clone(), columns: columns.clone(), key }));
                        continue;
                    }
                };
                return Err(StageError::Incompatible { relation: format!("{}.{name}", source.name), what });
            }
        }
        Ok(())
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
            for (index, known) in relations[..count].iter().enumerate() {
                let (name, columns, key) =
                    known.clone().map_or_else(Default::default, |it| (it.name, it.columns, it.key));
                keys.extend(key.map(|key| (index, key)));
                let declared = checked.and_then(|source| source.relations.iter().find(|it| it.name == name));
                removed_relations.extend(declared.is_none().then_some(index));
                all.push(declared.cloned().unwrap_or_else(|| Relation::internal(name, columns)));
            }
            let (name, relations, is_removed) = (name.clone(), all.into(), checked.is_none());
            let is_alone = checked.is_some_and(|source| source.is_alone);
            let expect_every = checked.and_then(|source| source.expect_every);
            Source { name, relations, keys, removed_relations, is_removed, is_alone, expect_every, ..Source::default() }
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
}

impl Ids {
    pub(super) fn of(network: &Network) -> Ids {
        Ids {
            relations: network.sources.iter().map(|source| source.relations.len()).collect(),
            programs: network.programs.iter().map(|(&id, program)| (program.name.clone(), id)).collect(),
            views: network.views.iter().map(|(&id, view)| (view.name.clone(), id)).collect(),
        }
    }

    pub(super) fn restore(&self, checked: &Network, table: &SourceTable) -> Network {
        let sources = table.sources(checked, &self.relations);
        renumber(checked, sources, |program| self.programs[&program.name], |view| self.views[&view.name])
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
    let view_id = |view: &View| {
        let same = earlier.views.get(&view.name).filter(|id| present.views[id].has_same_interface(view));
        same.copied().unwrap_or_else(|| ViewId(fresh(&mut next.view)))
    };
    let counts = Vec::from_iter(table.0.iter().map(|source| source.relations.len()));
    Network { limits: present.limits, ..renumber(checked, table.sources(checked, &counts), program_id, view_id) }
}

/// Each program and view is given its id once its inputs have theirs.
fn renumber(
    checked: &Network,
    sources: Vec<Source>,
    mut program_id: impl FnMut(&Program) -> ProgramId,
    mut view_id: impl FnMut(&View) -> ViewId,
) -> Network {
    let mut network = Network { sources, programs: BTreeMap::new(), views: Views::default(), ..checked.clone() };
    let source_id = |source: &Source| network.source_named(&source.name).expect("the table has every source");
    let source_ids = Vec::from_iter(checked.sources.iter().map(source_id));
    let translate = |outputs: &mut Vec<Output>, program_ids: &BTreeMap<ProgramId, ProgramId>| {
        for Output { publisher, relation } in outputs.iter_mut() {
            match publisher {
                Publisher::Source(source) => {
                    let name = &checked.sources[source.0].relations[*relation].name;
                    *source = source_ids[source.0];
                    *relation = network.sources[source.0].relation_named(name).expect("and every relation");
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
        network.views.insert(view_id(&view), view);
    }
    network
}
