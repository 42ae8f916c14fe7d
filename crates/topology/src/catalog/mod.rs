//! The catalog: all that says what a cluster runs, as one value that is replaced by compare-and-swap in the registry.
//!
//! A *revision* is one numbered network. A new one is built beside the present one, as Nix builds a generation, and then
//! takes its place at one cut:
//!
//! ```text
//!   stage ──▶ commit ──▶ record its cut ──▶ collect the revision before, once the floor is there
//!     └─────▶ discard
//! ```
//!
//! Each step is a pure function from a catalog to the next. A catalog has every revision that was in force at some cut from
//! the floor on, and its layout has the nodes of them all. So a node needs only the latest catalog, and may skip any before.
//!
//! The id of a source, a relation, a program's version, a view, a node or a revision is never used for another.

mod corrections;
mod digests;
mod extension;
mod fencing;
mod gateways;
mod hosts;
mod logs;
mod numbering;
mod recovering;
mod removals;
mod restoring;
mod revocations;
mod roster;
mod stored;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use cutwater_runtime::{Build, Fatal, Io, NodeId, Role};
use serde::{Deserialize, Serialize};

use self::{
    corrections::CorrectedView,
    numbering::{NextIds, SourceTable},
};
pub use self::{
    corrections::Correction,
    fencing::CatalogStamp,
    hosts::{HostChange, HostError},
    logs::{Arrival, LogMove, LogPlaces, LogSet, Place},
    removals::HasFacts,
    revocations::{ProviderLead, Revocations, Revoked, TooManyRevocations},
    roster::Roster,
};
use crate::{
    Cut, Declaration, Definition, Epoch, FORMAT, Incompatibility, Layout, Network, Node, NodeKind, PlacementError,
    Program, ProgramId, Publisher, QuotaTable, SourceId, packed,
};

/// How many revisions may wait for the floor. Each has its text in the catalog, and its replaced programs have processes.
const MAX_REVISIONS: usize = 256;
/// How much their texts and packed plans may come to, as every node holds those. A rollback is taken up to twice that.
const MAX_REPLACED_BYTES: usize = 32 << 20;
/// Of how many revisions the outcome is remembered, for whoever has staged them and has yet to ask.
const OUTCOMES_KEPT: usize = 32;

/// The version of the catalog that staged a revision. Unlike its number, that is not used again if it is discarded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RevisionId(pub u64);

impl RevisionId {
    /// That of the network with which a cluster was started.
    pub const FIRST: RevisionId = RevisionId(0);
}

/// A cluster's networks and nodes. `N` is a network in another form only while the catalog is stored or packed.
///
/// It is stored by the names of its fields, so a new one needs `#[serde(default)]`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Catalog<N = Arc<Network>> {
    /// Rises by one with each change. Version 0 is the founder's. Every host stores it, and the registry does not.
    pub version: u64,
    /// A digest of version 0, or of the one that a restore made, by which the nodes of one cluster know one another.
    pub cluster: [u8; 32],
    /// The format in force: nodes store and send in it.
    pub format: u32,
    /// What each host ran when it was last heard, while hosts differ or one is held to an earlier format. Otherwise it is empty.
    #[serde(default)]
    pub builds: BTreeMap<String, Build>,
    /// For how long history is kept, once a host has joined that was not told so by a flag.
    #[serde(default)]
    pub retention: Option<Duration>,
    /// Every node that is to run.
    pub layout: Arc<Layout>,
    /// The log servers that are about to move, from which the other replicas of their logs are to take over. At most one of a log.
    #[serde(default)]
    pub leaving: BTreeSet<NodeId>,
    /// The sets of log servers that come and go, and the logs that move between them.
    #[serde(default)]
    pub logs: Arc<LogPlaces>,
    /// How many gateways the operator wants, if that was ever changed.
    #[serde(default)]
    pub wanted_gateways: Option<u32>,
    /// The version that has last added, removed or moved a gateway. Clients tell by it that their list is old.
    #[serde(default)]
    pub gateways_changed_in: u64,
    /// The tokens that no gateway takes.
    #[serde(default)]
    pub revocations: Arc<Revocations>,
    /// From the revision in force at the floor to the present one. There is at least one.
    pub revisions: Vec<Revision<N>>,
    /// The revision that is being built.
    pub staged: Option<Staged<N>>,
    /// At a node, whether its host has failed to save this catalog, and so may start again by an earlier one.
    #[serde(skip)]
    pub is_unsaved: bool,
    past: Past,
}

/// What a catalog remembers of revisions that it may no longer have.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Past {
    next: NextIds,
    sources: SourceTable,
    /// The text of the revision before the present one.
    previous: Option<Arc<Definition>>,
    /// The digest of each definition that has been in force, and of the checked network of each revision that has been dropped.
    definitions: BTreeSet<u64>,
    outcomes: VecDeque<(RevisionId, Outcome)>,
    /// Whether the cluster began with a backup.
    #[serde(default)]
    is_restored: bool,
    /// See [`Catalog::predecessors`].
    #[serde(default)]
    predecessors: Vec<u64>,
    /// For each host that is draining, the nodes that have left it since.
    #[serde(default)]
    drained: BTreeMap<String, BTreeSet<NodeId>>,
    /// The hosts that have asked to join, or have retired, and have yet to be heard running.
    #[serde(default)]
    joining: BTreeSet<String>,
    /// Those of them that have retired.
    #[serde(default)]
    retired: BTreeSet<String>,
    /// The hosts that a gateway has left, until they retire.
    #[serde(default)]
    former_gateway_hosts: BTreeSet<String>,
    /// The gateways that have left a dead host, each with that host.
    #[serde(default)]
    gateway_homes: Vec<(NodeId, String)>,
    /// The relations of the sources that a restore of the registry took out, as version 0.4.0 noted them. Each gets them back as it is added.
    #[serde(default)]
    lost_sources: BTreeMap<String, Vec<Option<Declaration>>>,
    /// The highest quotas of the revisions that have been replaced.
    #[serde(default)]
    quotas: Option<QuotaTable>,
    /// For each program whose `memory` was lowered without a revision, the most that it has had.
    #[serde(default)]
    memory: Vec<(ProgramId, u64)>,
    /// The last revisions that have been staged again, in order, each with the id that it got.
    #[serde(default)]
    restaged: VecDeque<(RevisionId, RevisionId)>,
    /// The sources whose logs have yet to record the fence of a commit, each with that commit's version.
    #[serde(default)]
    unfenced: Vec<(SourceId, u64)>,
    /// The views that were behind a corrected form in the revisions that have been dropped.
    #[serde(default)]
    corrected: Vec<CorrectedView>,
}

/// One numbered network.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revision<N = Arc<Network>> {
    /// Its id.
    pub id: RevisionId,
    /// What clients know it by: 1 for the first, and one more for each that comes into force.
    pub number: u64,
    /// Its network, in which whatever has stayed the same has its earlier id.
    pub network: N,
    /// A cut from before it was staged, at which its new programs start. The first revision has none.
    pub staged_at: Option<(Epoch, Cut)>,
    /// The first cut at which it is in force, once that has been recorded.
    pub in_force_at: Option<(Epoch, Cut)>,
}

/// A revision that is not yet in force.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Staged<N = Arc<Network>> {
    /// The revision.
    pub revision: Revision<N>,
    /// What the operator has asked for.
    pub options: StageOptions,
    /// The version that has checked its text, unless that is known to suit the earlier ones too.
    #[serde(default)]
    pub checked_by: Option<String>,
    /// Whether the sources are already written as it demands. See [`Catalog::switch_writes`].
    #[serde(default, rename = "has_begun_alone")]
    pub has_switched_writes: bool,
}

/// The terms on which a revision is to come into force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageOptions {
    /// Whether it may end the queries that read a view which it lacks.
    pub breaks_queries: bool,
    /// Whether it may remove relations that have rows.
    #[serde(default)]
    pub drops_facts: bool,
    /// It is discarded unless it has caught up within this time.
    pub timeout: Duration,
}

/// What has become of a revision that was staged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It came into force.
    InForce {
        /// Its number.
        number: u64,
        /// Its first cut.
        cut: Cut,
    },
    /// It was discarded, for this reason.
    Refused(String),
}

/// Why a network cannot be staged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StageError {
    /// Another is staged, or the present one has yet to have its cut recorded.
    #[error("another network is being applied, as revision {0}; apply this one when that is done")]
    Busy(u64),
    /// Too many revisions wait for the floor.
    #[error("{MAX_REVISIONS} revisions are within the retention; apply this one when the floor has passed the oldest")]
    TooMany,
    /// Those that do are too large.
    #[error(
        "the replaced revisions within the retention come to more than {} MiB; apply this one when the floor has passed the oldest",
        MAX_REPLACED_BYTES >> 20
    )]
    TooLarge,
    /// Stored rows would get another meaning.
    #[error("`{relation}` {why}")]
    Incompatible {
        /// As `SOURCE.RELATION`.
        relation: String,
        /// What has changed.
        why: Incompatibility,
    },
    /// Its new nodes do not fit.
    #[error(transparent)]
    Placement(#[from] PlacementError),
}

/// The cuts for which one version of a program is needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Span {
    /// Nobody reads it before this cut.
    pub since: Option<(Epoch, Cut)>,
    /// Nor from this cut on, at which it was replaced or removed.
    pub until: Option<(Epoch, Cut)>,
    /// Whether its revision has yet to be committed.
    pub is_staged: bool,
}

/// A role that follows the catalog while it runs. Nodes learn of a change at different times.
pub trait Reconfigure: Role {
    /// Takes a later catalog, whose addresses `io` already has. The role is polled next.
    fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal>;

    /// Its host is about to stop, so it passes its work on. Says whether that is done. It is asked again after each poll.
    fn hand_over(&mut self, _: &mut dyn Io) -> bool {
        true
    }
}

impl Catalog {
    /// Version 0, in which a network that has just been checked is revision 1.
    pub fn first(network: impl Into<Arc<Network>>, layout: impl Into<Arc<Layout>>) -> Arc<Catalog> {
        let (network, layout) = (network.into(), layout.into());
        let past = Past {
            next: NextIds::after(&network, &layout),
            sources: SourceTable::of(&network),
            previous: None,
            restaged: VecDeque::new(),
            unfenced: Vec::new(),
            corrected: Vec::new(),
            definitions: [network.definition.digest()].into(),
            outcomes: VecDeque::new(),
            is_restored: false,
            predecessors: Vec::new(),
            drained: BTreeMap::new(),
            joining: BTreeSet::new(),
            retired: BTreeSet::new(),
            former_gateway_hosts: BTreeSet::new(),
            gateway_homes: Vec::new(),
            quotas: None,
            memory: Vec::new(),
            lost_sources: BTreeMap::new(),
        };
        let cluster = packed::digest(&network, &layout);
        let first = Revision { id: RevisionId::FIRST, number: 1, network, staged_at: None, in_force_at: None };
        let (leaving, revisions) = (BTreeSet::new(), vec![first]);
        Arc::new(Catalog {
            version: 0,
            cluster,
            format: FORMAT,
            builds: BTreeMap::new(),
            retention: None,
            layout,
            leaving,
            logs: Arc::default(),
            revocations: Arc::default(),
            wanted_gateways: None,
            gateways_changed_in: 0,
            revisions,
            staged: None,
            is_unsaved: false,
            past,
        })
    }

    /// The last revision that has been committed.
    pub fn present(&self) -> &Revision {
        self.revisions.last().expect("a catalog has a revision")
    }

    /// The network of the present revision.
    pub fn network(&self) -> &Arc<Network> {
        &self.present().network
    }

    /// Its revisions in order, the staged one last.
    pub fn all_revisions(&self) -> impl DoubleEndedIterator<Item = &Revision> {
        self.revisions.iter().chain(self.staged.as_ref().map(|staged| &staged.revision))
    }

    /// A revision, unless it is yet to be staged, or has been discarded or collected.
    pub fn revision(&self, id: RevisionId) -> Option<&Revision> {
        self.all_revisions().find(|revision| revision.id == id)
    }

    /// The revision in force at a cut, as far as this catalog knows of commits. `None` if that has been collected, or if a
    /// revision may have come into force by then whose cut has yet to be recorded.
    pub fn revision_at(&self, at: (Epoch, Cut)) -> Option<&Revision> {
        let may_have_begun = |revision: &&Revision| revision.in_force_at.or(revision.staged_at) <= Some(at);
        self.revisions.iter().rfind(may_have_begun).filter(|it| it.in_force_at.is_some() || it.id == RevisionId::FIRST)
    }

    /// The latest network that has a version of a program.
    pub fn network_of(&self, program: ProgramId) -> Option<&Arc<Network>> {
        self.all_revisions().rev().map(|it| &it.network).find(|network| network.programs.contains_key(&program))
    }

    /// A version of a program, unless it has been discarded or collected.
    pub fn program(&self, program: ProgramId) -> Option<&Program> {
        Some(&self.network_of(program)?.programs[&program])
    }

    /// Whether a version of a program has been discarded or collected, and is not just yet to be heard of.
    pub fn has_dropped(&self, program: ProgramId) -> bool {
        program.0 < self.past.next.program && self.program(program).is_none()
    }

    /// Whether the latest revision, staged or not, lacks a version of a program.
    pub fn is_superseded(&self, program: ProgramId) -> bool {
        self.all_revisions().last().is_some_and(|latest| !latest.network.programs.contains_key(&program))
    }

    /// The cuts for which a version of a program is needed.
    pub fn span(&self, program: ProgramId) -> Span {
        let has = |revision: &Revision| revision.network.programs.contains_key(&program);
        let mut from_first = self.all_revisions().skip_while(|revision| !has(revision));
        let Some(first) = from_first.next() else { return Span::default() };
        let until = from_first.find(|revision| !has(revision)).and_then(|revision| revision.in_force_at);
        Span { since: first.staged_at, until, is_staged: first.id > self.present().id }
    }

    /// The name of any source that has a log, be it removed or staged.
    pub fn source_name(&self, source: SourceId) -> Option<&str> {
        self.past.sources.name(source)
    }

    /// The name of any relation that such a source has had.
    pub fn relation_name(&self, source: SourceId, relation: usize) -> Option<&str> {
        Some(&self.declaration(source, relation)?.name)
    }

    /// All that is known of it.
    pub fn declaration(&self, source: SourceId, relation: usize) -> Option<&crate::Declaration> {
        self.past.sources.declaration(source, relation)
    }

    /// The text of the revision before the present one, if there was any.
    pub fn previous_definition(&self) -> Option<&Definition> {
        self.past.previous.as_deref()
    }

    /// The highest quotas of the revisions that have been replaced, if any has. Queries may have grown that large.
    pub fn former_quotas(&self) -> Option<&QuotaTable> {
        self.past.quotas.as_ref()
    }

    fn highest_quotas(&self) -> QuotaTable {
        let present = &self.network().quotas;
        self.former_quotas().unwrap_or(present).max(present)
    }

    /// The most `memory` under which a version of a program may have served a cut.
    pub fn highest_memory(&self, program: ProgramId) -> u64 {
        let former = self.past.memory.iter().find(|&&(id, _)| id == program).map(|&(_, memory)| memory);
        former.or_else(|| Some(self.program(program)?.memory)).expect("a program of the catalog")
    }

    /// For a first catalog that takes the place of another, as when the network file has been edited between two starts.
    /// What was served under the earlier limits has to be rebuilt under them.
    pub fn inherit_limits(&mut self, earlier: &Catalog) {
        let ids = BTreeMap::from_iter(earlier.network().programs.iter().map(|(&id, program)| (&program.name, id)));
        let lowered = self.network().programs.iter().filter_map(|(&id, program)| {
            let former = earlier.highest_memory(*ids.get(&program.name)?);
            (former > program.memory).then_some((id, former))
        });
        self.past.memory = lowered.collect();
        self.past.quotas = Some(earlier.highest_quotas()).filter(|former| *former != self.network().quotas);
    }

    /// Whether a network is one that the cluster has had or is building, with the same settings. Of one that another build has
    /// collected, only the very text is sure to be recognised.
    pub fn has_had(&self, network: &Network) -> bool {
        let mut kept = self.all_revisions().rev().map(|it| &*it.network.definition).chain(self.previous_definition());
        [network.definition.digest(), network.digest()].iter().any(|digest| self.past.definitions.contains(digest))
            || kept.any(|definition| definition.describes(network))
    }

    /// The revision that applying a definition would only repeat: the staged one, or else the present one.
    pub fn repeated_by(&self, definition: &Definition) -> Option<&Revision> {
        self.all_revisions().next_back().filter(|latest| latest.network.definition.digest() == definition.digest())
    }

    /// The id that a revision has now, which is another if it has been [staged again](Catalog::restage).
    pub fn latest_id(&self, id: RevisionId) -> RevisionId {
        self.past.restaged.iter().fold(id, |id, &(old, new)| if old == id { new } else { id })
    }

    /// What has become of a revision, unless that is still open or long ago.
    pub fn outcome(&self, id: RevisionId) -> Option<Outcome> {
        let id = self.latest_id(id);
        let remembered = self.past.outcomes.iter().find(|(known, _)| *known == id).map(|(_, outcome)| outcome.clone());
        remembered.or((id == RevisionId::FIRST).then_some(Outcome::InForce { number: 1, cut: Cut(0) }))
    }

    /// Whether the nodes that run by an earlier catalog can go on by this one. Not so after the logs have been restored.
    pub fn continues(&self, earlier: &Catalog) -> bool {
        let is_kept = |old: &Revision| {
            let is_same = |new: &Revision| {
                new.network.definition.digest() == old.network.definition.digest()
                    && new.staged_at == old.staged_at
                    && old.in_force_at.is_none_or(|at| new.in_force_at == Some(at))
            };
            let may_be_gone = old.id < self.revisions[0].id || old.id > earlier.present().id;
            old.id == RevisionId::FIRST || self.revision(old.id).map_or(may_be_gone, is_same)
        };
        // The revision that brought a program may have been collected.
        let has_its_rules = |(&id, old): (&ProgramId, &Program)| {
            self.program(id).is_none_or(|new| (&new.plan, &new.inputs) == (&old.plan, &old.inputs))
        };
        let has_its_name =
            |(id, old): (NodeId, &Node)| self.layout.nodes.get(&id).is_none_or(|new| new.name == old.name);
        self.cluster == earlier.cluster
            && self.version > earlier.version
            && earlier.all_revisions().all(is_kept)
            && self.present().id >= earlier.present().id
            && BTreeMap::from_iter(earlier.all_revisions().flat_map(|it| &it.network.programs))
                .into_iter()
                .all(has_its_rules)
            && earlier.layout.iter().all(has_its_name)
    }

    /// Whether a node that has an earlier catalog needs this one. A program's inputs never change, so hundreds of
    /// processes are spared most changes.
    pub fn concerns(&self, earlier: &Catalog, node: NodeId) -> bool {
        let NodeKind::Program { program, copy, .. } = self.layout.node(node).kind else { return true };
        let relay = |catalog: &Catalog| catalog.relays_for(program, copy);
        let has_moved = |(id, old): (NodeId, &Node)| {
            self.layout.nodes.get(&id).is_some_and(|new| new.incarnation != old.incarnation)
        };
        let (old, new) = (earlier.span(program), self.span(program));
        (old.until, old.is_staged) != (new.until, new.is_staged)
            || self.format != earlier.format
            || self.logs.moved != earlier.logs.moved
            || self.layout.shards != earlier.layout.shards
            || earlier.layout.iter().any(has_moved)
            || self.layout.relays(copy) != earlier.layout.relays(copy)
            || self.present().id != earlier.present().id && relay(self) != relay(earlier)
    }

    /// Tells a role of this catalog.
    pub fn configure(self: &Arc<Self>, role: &mut dyn Reconfigure, io: &mut dyn Io) -> Result<(), Fatal> {
        for (id, node) in self.layout.iter() {
            io.set_address(id, &node.address());
        }
        io.set_format(self.format);
        role.reconfigure(io, self)
    }

    /// The next version, as yet without a change.
    pub fn next(&self) -> Catalog {
        Catalog { version: self.version + 1, ..self.clone() }
    }

    /// Puts another format in force.
    pub fn with_format(&self, format: u32) -> Catalog {
        Catalog { format, ..self.next() }
    }

    /// Stages a network that has just been checked, and adds the nodes that it needs. `at` is a cut that has been taken.
    pub fn stage(&self, network: &Network, at: (Epoch, Cut), options: StageOptions) -> Result<Catalog, StageError> {
        self.stage_on(network, at, options, &|_| true)
    }

    /// The same. New programs go to the hosts that are up, if there are enough of those.
    pub fn stage_on(
        &self,
        network: &Network,
        at: (Epoch, Cut),
        options: StageOptions,
        is_up: &dyn Fn(&str) -> bool,
    ) -> Result<Catalog, StageError> {
        let latest = self.all_revisions().next_back().expect("a catalog has a revision");
        if latest.id != RevisionId::FIRST && latest.in_force_at.is_none() {
            return Err(StageError::Busy(latest.number));
        }
        if self.revisions.len() >= MAX_REVISIONS {
            return Err(StageError::TooMany);
        }
        let is_rollback = self.previous_definition().is_some_and(|it| it.has_texts_of(&network.definition));
        if self.replaced_bytes() > MAX_REPLACED_BYTES << usize::from(is_rollback) {
            return Err(StageError::TooLarge);
        }
        let mut next = self.next();
        let network = Arc::new(next.past.number(self.network(), network)?);
        let id = RevisionId(next.version);
        let (layout, sets) = (Arc::make_mut(&mut next.layout), self.sets_for_sources());
        (0..network.sources.len()).for_each(|id| layout.add_log(Publisher::Source(SourceId(id)), &sets));
        layout.extend(self.network(), &network, id, &mut next.past.next.node, is_up)?;
        let revision = Revision { id, number: latest.number + 1, network, staged_at: Some(at), in_force_at: None };
        next.staged = Some(Staged { revision, options, checked_by: None, has_switched_writes: false });
        Ok(next)
    }

    /// A network that has just been checked, with the ids that it would have as the revision after `present`.
    pub fn successor(&self, present: &Network, network: &Network) -> Result<Network, StageError> {
        self.past.clone().number(present, network)
    }

    /// Makes the staged revision the present one. It is in force from the first cut that includes this change.
    pub fn commit(&self) -> Catalog {
        let mut next = self.next();
        let Staged { revision, .. } = next.staged.take().expect("a revision is staged");
        next.past.previous = Some(self.network().definition.clone());
        next.past.quotas = Some(self.highest_quotas());
        next.past.definitions.insert(revision.network.definition.digest());
        next.require_fences(&revision.network);
        next.revisions.push(revision);
        next
    }

    /// Drops the staged revision and its nodes. Its new sources keep their empty logs, but not their relations.
    pub fn discard(&self, reason: String) -> Catalog {
        let mut next = self.next();
        let Staged { revision, .. } = next.staged.take().expect("a revision is staged");
        next.past.sources.release_beyond(self.network());
        next.conclude(revision.id, Outcome::Refused(reason));
        next.drop_unused_nodes();
        next
    }

    /// Discards the staged revision and stages its text at a later cut, in one change. Its programs begin anew, under other ids.
    /// `None` if it cannot be staged now.
    pub fn restage(&self, at: (Epoch, Cut), timeout: Duration) -> Option<Catalog> {
        let Staged { revision, options, checked_by, .. } = self.staged.as_ref()?;
        let network = Network { limits: revision.network.limits, ..Network::check(&revision.network.definition).ok()? };
        let without = Catalog { version: self.version, ..self.discard("it was staged again".to_owned()) };
        let was_chosen = |host: &str| self.layout.nodes_on(host).any(|(id, _)| !without.layout.nodes.contains_key(&id));
        let mut next = without.stage_on(&network, at, StageOptions { timeout, ..*options }, &was_chosen).ok()?;
        next.staged.as_mut()?.checked_by.clone_from(checked_by);
        if next.past.restaged.len() == OUTCOMES_KEPT {
            next.past.restaged.pop_front();
        }
        next.past.restaged.push_back((revision.id, RevisionId(next.version)));
        Some(next)
    }

    /// Records the first cut of the present revision, at which the programs that it has replaced can stop.
    pub fn record_cut(&self, at: (Epoch, Cut)) -> Catalog {
        let mut next = self.next();
        let present = next.revisions.last_mut().expect("a catalog has a revision");
        present.in_force_at = Some(at);
        next.past.sources.widen(&present.network);
        let (id, number) = (present.id, present.number);
        next.conclude(id, Outcome::InForce { number, cut: at.1 });
        next
    }

    /// Drops the revisions that are in force at no cut from the floor on, and their nodes. `None` if there are none.
    pub fn collect(&self, floor: (Epoch, Cut)) -> Option<Catalog> {
        let at_floor = self.revisions.iter().rposition(|revision| revision.in_force_at.is_some_and(|at| at <= floor));
        let oldest = at_floor.filter(|&oldest| oldest > 0)?;
        let mut next = self.next();
        next.past.corrected = self.corrected_without(oldest);
        next.past.definitions.extend(next.revisions.drain(..oldest).map(|revision| revision.network.digest()));
        next.drop_unused_nodes();
        Some(next)
    }

    fn conclude(&mut self, id: RevisionId, outcome: Outcome) {
        if self.past.outcomes.len() == OUTCOMES_KEPT {
            self.past.outcomes.pop_front();
        }
        self.past.outcomes.push_back((id, outcome));
    }

    fn drop_unused_nodes(&mut self) {
        let used = BTreeSet::from_iter(self.all_revisions().flat_map(|it| it.network.programs.keys().copied()));
        let is_unused = |kind: &NodeKind| matches!(kind, NodeKind::Program { program, .. } if !used.contains(program));
        Arc::make_mut(&mut self.layout).nodes.retain(|_, node| !is_unused(&node.kind));
    }
}

impl Past {
    fn number(&mut self, present: &Network, network: &Network) -> Result<Network, StageError> {
        self.sources.extend(network, &mut self.lost_sources)?;
        Ok(numbering::continue_from(present, network, &self.sources, &mut self.next))
    }
}

impl Revision {
    /// Whether a network that has just been checked differs from it only in its comments, spacing or settings.
    pub fn is_like(&self, network: &Network) -> bool {
        Network::check(&self.network.definition).is_ok_and(|own| network.differences(&own).is_empty())
    }
}

impl<N> Catalog<N> {
    /// The same catalog with each network in another form.
    pub(crate) fn convert<M, E>(
        &self,
        mut convert: impl FnMut(RevisionId, &N) -> Result<M, E>,
    ) -> Result<Catalog<M>, E> {
        let mut revision = |&Revision { id, number, ref network, staged_at, in_force_at }: &Revision<N>| {
            Ok(Revision { id, number, network: convert(id, network)?, staged_at, in_force_at })
        };
        let revisions = self.revisions.iter().map(&mut revision).collect::<Result<_, E>>()?;
        let staged = match &self.staged {
            Some(staged) => Some(Staged {
                revision: revision(&staged.revision)?,
                options: staged.options,
                checked_by: staged.checked_by.clone(),
                has_switched_writes: staged.has_switched_writes,
            }),
            None => None,
        };
        let Catalog { version, cluster, format, .. } = *self;
        let (layout, past) = (self.layout.clone(), self.past.clone());
        Ok(Catalog {
            version,
            cluster,
            format,
            builds: self.builds.clone(),
            retention: self.retention,
            layout,
            leaving: self.leaving.clone(),
            logs: self.logs.clone(),
            revocations: self.revocations.clone(),
            wanted_gateways: self.wanted_gateways,
            gateways_changed_in: self.gateways_changed_in,
            revisions,
            staged,
            is_unsaved: self.is_unsaved,
            past,
        })
    }
}
