//! Makes a backup from what is left of a cluster whose history has gone back.
//!
//! Of each log it takes the furthest replica, with every entry, since any may have been acknowledged. The cut of the backup is a
//! new one, at the ends of those logs. It begins an epoch, so no cursor outlasts it. What is known to be missing is told as a [`Finding`].
//!
//! It works on copies of the servers' folders, which it opens as a start would, and may change.

mod findings;
mod folders;
mod mending;
mod replay;

use std::{collections::BTreeSet, io, io::Write};

use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::{
    ConfirmedWrite, Seen,
    catalog::{CatalogChange, StoredCatalog},
    log::{Command, backup::Header},
};
use cutwater_topology::{Catalog, FORMAT, Network, Publisher, RelationTable, Shard, SourceId, StageError};
use serde::Serialize;

pub use self::{
    findings::Finding,
    folders::{Folder, is_whole},
};
use self::{
    folders::{Furthest, Survivors},
    replay::RecoveredSource,
};
use crate::{
    backup::{self, Pages, append},
    machine::{Begins, CutEntry, Cuts, State, StateMachine},
    startup::{CUTS, REGISTRY, SOURCE},
};

/// What the operator asks for.
pub struct Recovery<'a> {
    /// The network of the new cluster, just checked.
    pub network: &'a Network,
    /// The names of folders whose history is to be kept, where replicas have forked.
    pub chosen: &'a [String],
    /// The catalogs of the hosts on this machine, which may be later than any folder's.
    pub host_catalogs: &'a [Catalog],
    /// What the hosts on this machine had noted as witnesses before the folders were copied.
    pub seen: &'a [Seen],
    /// A random number, which tells the backup from every other.
    pub id: u64,
}

/// What a backup has, and what it lacks.
#[derive(Debug, Serialize)]
pub struct Recovered {
    /// The number of its cut.
    pub cut: u64,
    /// That of its revision.
    pub revision: u64,
    /// Each source that has a log.
    pub sources: Vec<SourceSummary>,
    /// How many queries it has.
    pub queries: usize,
    /// What the operator should know before it is restored.
    pub findings: Vec<Finding>,
}

/// What a backup has of one source.
#[derive(Debug, Serialize)]
pub struct SourceSummary {
    /// Its name.
    pub name: String,
    /// That of its last transaction, be it behind a hold.
    pub position: u64,
    /// How many rows it has there.
    pub rows: u64,
    /// The folder that it is from.
    pub from: String,
}

/// Why no backup was made.
#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    /// No folder has an entry.
    #[error("none of these folders has a log")]
    Empty,
    /// Two folders have different histories.
    #[error(
        "the replicas of {log} have forked, and each history may have confirmed writes that the other lacks:\n  {0}\n  {1}\n\
         Name the folder whose history is to be kept, with --choose. To keep both, recover each into a file of its own",
        sides[0], sides[1]
    )]
    Forked {
        /// Which log.
        log: String,
        /// Each folder, and how far it has come.
        sides: [String; 2],
    },
    /// A choice names no folder, or several.
    #[error("--choose {0} must name one of these folders: {1}")]
    BadChoice(String, String),
    /// The network is from before a view was hidden.
    #[error(
        "this network could show tenants more of {0} than revision {1} does, or than one that was staged after it \
         and may have come into force. Name a network that shows no more than either, and `apply` this one afterwards if \
         that is meant"
    )]
    Exposes(String, u64),
    /// The network has errors that only a cluster which has had it may go on with.
    #[error("{0}")]
    NotAdmitted(String),
    /// The network gives a relation that has rows other columns or keys.
    #[error("the network does not fit the rows: {0}")]
    Misfit(#[from] StageError),
    /// A copy cannot be read, or the backup cannot be written.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Recovery<'_> {
    /// Writes the backup.
    pub fn run(&self, folders: Vec<Folder>, out: impl Write) -> Result<Recovered, RecoveryError> {
        let mut findings = Vec::new();
        // Also those of a history that is left out: a token that has leaked is no safer for that.
        let catalogs = folders.iter().flat_map(|folder| &folder.catalog).chain(self.host_catalogs);
        let revocations = Vec::from_iter(catalogs.map(|catalog| catalog.revocations.clone()));
        let survivors = Survivors::read(folders, self.chosen, &mut findings)?;
        let state_of = |name, log| survivors.furthest(name).map_or(Ok(State::new(log)), |it| replay::to_end(log, it));
        let (mut registry, mut cuts) = (state_of(REGISTRY, Publisher::Registry)?, state_of(CUTS, Publisher::Cuts)?);
        let latest = self.latest_catalog(&survivors, &registry, &mut findings)?;
        let recover =
            |(id, name): (usize, String)| replay::source(SourceId(id), name, &survivors, self.network, latest.as_ref());
        let names = self.source_names(latest.as_ref(), &survivors);
        let (sources, pages): (Vec<_>, Vec<_>) =
            names.into_iter().enumerate().map(recover).collect::<io::Result<_>>()?;
        report_losses(self, &survivors, (as_cuts(&cuts), &registry), &sources, &mut findings);
        sources.iter().for_each(|source| source.report(&sources, self.network, &mut findings));

        let replaces = as_cuts(&cuts).lineage.ids().next();
        // It keeps the time of the cut before, as no one machine's clock may advance that.
        append(&mut cuts, &CutEntry { begins: Begins::Epoch(self.id), marks_13: true, ..CutEntry::default() });
        let at = (as_cuts(&cuts).epoch.expect("one has just begun"), as_cuts(&cuts).cut);
        let StateMachine::Registry(machine) = &mut registry.machine else { panic!("the registry's state") };
        let tables: Vec<RelationTable> = sources.iter().map(|source| source.table.clone()).collect();
        let version = machine.catalog.stored.tag.version + 1;
        let mut catalog = Catalog::recovered(self.network, tables, latest.as_ref(), (version, at))?;
        revocations.iter().for_each(|revocations| catalog.add_revocations(revocations));
        let network = catalog.network();
        let (queries, broken) = machine.bind_views(registry.head.position, |tenant, text| {
            let is_operator = tenant == Shard::OPERATOR;
            network.compile_query(text, is_operator).ok().map(|_| network.views_named_in(text, is_operator))
        });
        findings.extend(broken.into_iter().map(|(tenant, query)| Finding::QueryEnded { tenant, query }));
        append(&mut registry, &Command::SetCatalog(CatalogChange::to(&catalog)));

        let StateMachine::Cuts(machine) = &mut cuts.machine else { panic!("the cut log's state") };
        machine.replaces = replaces;
        machine.heads = [registry.head].into_iter().chain(sources.iter().map(|source| source.stable)).collect();
        let header = Header { id: self.id, at, sources: sources.len(), catalog: catalog.encode().into() };
        let [registry, cuts] = [registry, cuts].map(|state| Box::new(state.into_image().into_pages(FORMAT)) as Pages);
        backup::write(out, &header, [registry].into_iter().chain(pages).chain([cuts]))?;
        let sources = sources.iter().filter_map(RecoveredSource::summary).collect();
        Ok(Recovered { cut: at.1.0, revision: catalog.present().number, sources, queries, findings })
    }

    /// The latest that any folder has had. The network must expose no view that it hides, or that another of its revision does.
    fn latest_catalog(
        &self,
        survivors: &Survivors,
        registry: &State,
        findings: &mut Vec<Finding>,
    ) -> Result<Option<Catalog>, RecoveryError> {
        let stored = Catalog::decode(&stored_catalog(registry).bytes, None).ok();
        let known = Vec::from_iter(survivors.catalogs().chain(&stored));
        self.admit(known.iter().copied().chain(self.host_catalogs))?;
        let Some(&latest) = known.iter().max_by_key(|it| (it.present().number, it.version)) else { return Ok(None) };
        let revision = latest.present().number;
        // A host's may be of a history that is left out, so it lends no ids.
        let all = || known.iter().copied().chain(self.host_catalogs);
        // An old folder may have a revision staged that has since been discarded.
        let is_outdated = |catalog: &Catalog| all().any(|later| later.continues(catalog));
        for peer in all().filter(|it| it.present().number >= revision && !is_outdated(it)) {
            if let Some(what) = peer.exposed_by(self.network) {
                return Err(RecoveryError::Exposes(what, peer.present().number));
            }
        }
        let present = Network::check(&latest.network().definition).expect("its catalog has been compiled");
        let differences = self.network.all_differences(&present);
        if !differences.is_empty() {
            findings.push(Finding::OtherNetwork { revision, differences });
        }
        if latest.staged.as_ref().is_some_and(|staged| !staged.revision.network.definition.describes(self.network)) {
            findings.push(Finding::StagedLost { revision: revision + 1 });
        }
        Ok(Some(latest.clone()))
    }

    /// Refuses a network that `apply` would, unless the cluster has had it, or no catalog is left to say.
    fn admit<'a>(&self, known: impl Iterator<Item = &'a Catalog>) -> Result<(), RecoveryError> {
        let Err(errors) = Network::check_new(&self.network.definition) else { return Ok(()) };
        let mut revisions = known.flat_map(Catalog::all_revisions).peekable();
        let has_had = revisions.peek().is_none() || revisions.any(|it| it.network.definition.describes(self.network));
        let outcome = if has_had { self.network.definition.check_as_in_0_2() } else { Err(errors) };
        outcome.map_err(|errors| RecoveryError::NotAdmitted(errors.to_string()))
    }

    /// Every source that a catalog, a folder or the network knows. The first keep their ids, by which entries name them.
    fn source_names(&self, latest: Option<&Catalog>, survivors: &Survivors) -> Vec<String> {
        let known = latest.into_iter().flat_map(|it| it.source_ids().filter_map(|id| it.source_name(id)));
        let stored = survivors.logs().filter_map(|log| log.strip_prefix(SOURCE));
        let (named, mut seen) = (self.network.sources.iter().map(|source| &*source.name), BTreeSet::new());
        known.chain(stored).chain(named).filter(|&name| seen.insert(name)).map(str::to_owned).collect()
    }
}

fn as_cuts(state: &State) -> &Cuts {
    let StateMachine::Cuts(cuts) = &state.machine else { panic!("the cut log's state") };
    cuts
}

fn stored_catalog(state: &State) -> &StoredCatalog {
    let StateMachine::Registry(registry) = &state.machine else { panic!("the registry's state") };
    &registry.catalog.stored
}

/// Compares each source with the last cut that is left and the writes that hosts have confirmed, and the registry with what others have heard of.
fn report_losses(
    Recovery { host_catalogs, seen, .. }: &Recovery,
    survivors: &Survivors,
    (cuts, registry): (&Cuts, &State),
    sources: &[RecoveredSource],
    findings: &mut Vec<Finding>,
) {
    let named = cuts.head(slot(Publisher::Registry)).position;
    let version = stored_catalog(registry).tag.version;
    let is_overtaken = named > registry.head.position || survivors.know_beyond(cuts.cut, version);
    let has_gone_back = is_overtaken && !survivors.is_served(REGISTRY)
        || seen.iter().any(|it| matches!(it, Seen::Cut(it) if Some(it.epoch) == cuts.epoch && it.cut > cuts.cut))
        || host_catalogs.iter().any(|catalog| catalog.version > version);
    if survivors.furthest(REGISTRY).is_none() || has_gone_back {
        findings.push(Finding::QueriesLost { all: survivors.furthest(REGISTRY).is_none() });
    }
    let of_hosts =
        seen.iter().filter_map(|seen| if let Seen::Write(write) = seen { Some(write.clone()) } else { None });
    let of_hosts = Vec::from_iter(of_hosts.filter(|write| survivors.are_of(write.ancestry.cluster)));
    let of_folders = Vec::from_iter(survivors.noted_writes());
    for (id, source) in sources.iter().enumerate() {
        let (name, log) = (&source.table.source, Publisher::Source(SourceId(id)));
        let place = |write: &ConfirmedWrite| (write.log == log).then_some((write.position, write.entry));
        let (named, stored_as) = (cuts.head(slot(log)), format!("{SOURCE}{name}"));
        let mut known = BTreeSet::from_iter(of_folders.iter().filter_map(place).chain([(named.position, named.end)]));
        let furthest = survivors.furthest(&stored_as);
        if let Some(Furthest { store, .. }) = furthest.filter(|_| survivors.is_served(&stored_as)) {
            known.retain(|&(_, entry)| entry <= store.end());
        }
        known.extend(of_hosts.iter().filter_map(place));
        let lacks = |entry| furthest.is_some_and(|Furthest { store, .. }| folders::lacks(store, entry));
        if let Some((last, _)) = known.last().filter(|&&(last, _)| last > source.position) {
            findings.push(Finding::WritesLost { source: name.clone(), first: source.position.0 + 1, last: last.0 });
        } else if let Some((through, _)) = known.iter().rfind(|&&(_, entry)| lacks(entry)) {
            findings.push(Finding::WritesReplaced { source: name.clone(), through: through.0 });
        } else if furthest.is_none() {
            findings.push(Finding::NoLog { source: name.clone() });
        }
    }
}
