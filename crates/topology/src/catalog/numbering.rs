//! Gives a network that has just been checked the ids of the cluster that is to run it.
//!
//! A check numbers everything by its name, so one new source would shift the others, and a reordered `.decl` would give
//! stored rows another meaning. Here sources and their relations keep their places for good. A program keeps its id if its
//! rules and the ids of its inputs are the same, so a change gives new ids to all that is downstream of it. A view keeps
//! its id for as long as queries can read it in the same way.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_datalog::plan::{Column, Relation};
use serde::{Deserialize, Serialize};

use super::{Catalog, StageError};
use crate::{Layout, Network, Output, Program, ProgramId, Publisher, Source, SourceId, View, ViewId};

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
    relations: Vec<Option<KnownRelation>>,
    /// So many of them may have rows from before a restore of the registry, whether or not a revision has had them since.
    #[serde(default)]
    put_back: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct KnownRelation {
    name: String,
    columns: Vec<Column>,
    key: Option<Vec<usize>>,
}

/// What each index of a source's rows means, by some catalog. A restore can take the catalog back, and leave the rows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct KnownRelations(Vec<Option<KnownRelation>>);

impl KnownRelations {
    /// Its stored form: JSON, as in the catalog.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("any relations can be encoded")
    }

    /// Reads the stored form.
    pub fn decode(bytes: &[u8]) -> Option<KnownRelations> {
        serde_json::from_slice(bytes).ok()
    }

    /// Whether it has a relation at this index, and the `other` has the same there.
    pub fn shares(&self, index: usize, other: &KnownRelations) -> bool {
        self.0.get(index).is_some_and(|own| own.is_some() && other.0.get(index) == Some(own))
    }

    /// Whether it has a relation of this name, at any index.
    pub fn has_name(&self, name: &str) -> bool {
        self.0.iter().flatten().any(|own| own.name == name)
    }

    /// The index and the name of each of its relations that the `other` lacks at that index.
    pub fn not_in<'a>(&'a self, other: &'a KnownRelations) -> impl Iterator<Item = (usize, &'a str)> {
        let differing = self.0.iter().enumerate().filter(|&(index, own)| other.0.get(index) != Some(own));
        differing.filter_map(|(index, own)| Some((index, &*own.as_ref()?.name)))
    }
}

impl Catalog {
    /// Whether a source has only ever been staged, and so has taken no write.
    pub fn is_only_staged(&self, source: SourceId) -> bool {
        let was_discarded = |it: &Source| it.is_removed && it.relations.iter().all(|relation| relation.name.is_empty());
        self.network().sources.get(source.0).is_none_or(was_discarded)
            && self.past.sources.0.get(source.0).is_none_or(|known| known.put_back == 0)
    }

    /// The relations that a source has had.
    pub fn known_relations(&self, source: SourceId) -> KnownRelations {
        self.past.sources.relations(source)
    }

    /// The next version, in which some of a source's `earlier` relations have their indexes again, as if they had been removed.
    /// `None` if one of those indexes or names has been given to another.
    pub fn with_relations(&self, source: SourceId, earlier: &KnownRelations, indexes: &[usize]) -> Option<Catalog> {
        let mut next = self.next();
        let known = &mut next.past.sources.0[source.0];
        indexes.iter().all(|&index| known.put_back(index, earlier)).then_some(next)
    }

    /// Whether it would give a new index to some relation of a source, which is of a network that has just been checked.
    pub fn lacks_relation_of(&self, source: &Source) -> bool {
        let table = &self.past.sources;
        let known = table.find(&source.name).map_or(&[][..], |id| &table.0[id].relations);
        source.schema().any(|(_, relation)| known.iter().flatten().all(|known| known.name != relation.name))
    }
}

impl KnownSource {
    /// Gives an `earlier` relation its index for good, unless that or its name is another's.
    fn put_back(&mut self, index: usize, earlier: &KnownRelations) -> bool {
        let Some(relation) = &earlier.0[index] else { return false };
        let is_possible = match self.relations.get(index) {
            Some(Some(known)) => known == relation,
            _ => self.relations.iter().flatten().all(|other| other.name != relation.name),
        };
        if is_possible {
            self.relations.resize(self.relations.len().max(index + 1), None);
            self.relations[index] = Some(relation.clone());
            self.put_back = self.put_back.max(index + 1);
        }
        is_possible
    }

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
        lost: &mut BTreeMap<String, KnownRelations>,
    ) -> Result<(), StageError> {
        for source in &network.sources {
            let id = self.find(&source.name).unwrap_or_else(|| {
                let KnownRelations(relations) = lost.remove(&source.name).unwrap_or_default();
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
                        known.push(Some(KnownRelation { name: name.clone(), columns: columns.clone(), key }));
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

    /// Without the relations that are staged after the present network, and the sources that have no others.
    pub(super) fn before_staging(&self, present: &Network) -> SourceTable {
        let mut table = self.clone();
        for (id, known) in table.0.iter_mut().enumerate() {
            let kept = known.lasting(present.sources.get(id));
            let discarded = known.relations[kept..].iter().take_while(|it| it.is_none()).count();
            known.relations.truncate(kept + discarded);
        }
        while table.0.len() > present.sources.len() && table.0.pop_if(|known| known.relations.is_empty()).is_some() {}
        table
    }

    pub(super) fn relations(&self, source: SourceId) -> KnownRelations {
        KnownRelations(self.0[source.0].relations.clone())
    }

    pub(super) fn ids(&self) -> impl DoubleEndedIterator<Item = SourceId> + use<> {
        (0..self.0.len()).map(SourceId)
    }

    /// A source's relations, less those that were staged after the present network.
    pub(super) fn lasting_relations(&self, source: SourceId, present: &Network) -> KnownRelations {
        let known = &self.0[source.0];
        KnownRelations(known.relations[..known.lasting(present.sources.get(source.0))].to_vec())
    }

    /// Puts back those of a source's `earlier` relations that it lacks or has only staged, as far as their places are free.
    pub(super) fn put_back_relations(&mut self, source: SourceId, earlier: &KnownRelations, present: &Network) {
        for (index, _) in earlier.not_in(&self.lasting_relations(source, present)) {
            self.0[source.0].put_back(index, earlier);
        }
    }

    /// Adds a source that a restore of the registry has taken out.
    pub(super) fn put_back(&mut self, name: &str, KnownRelations(relations): KnownRelations) -> SourceId {
        let put_back = relations.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        self.0.push(KnownSource { name: name.to_owned(), relations, put_back });
        SourceId(self.0.len() - 1)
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
            Source { name: name.clone(), relations: all.into(), keys, removed_relations, is_removed: checked.is_none() }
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
    let mut network = Network { sources, programs: BTreeMap::new(), views: BTreeMap::new(), ..checked.clone() };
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
                Publisher::Cuts | Publisher::Registry => unreachable!("no pattern matches a built-in log"),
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
