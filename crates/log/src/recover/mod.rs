//! Makes a backup from what is left of a cluster whose history has gone back.
//!
//! Of each log it takes the furthest replica, with every entry, since any may have been acknowledged. The cut of the backup is a
//! new one, at the ends of those logs. It begins an epoch, so no cursor outlasts it. What is known to be missing is told as a [`Finding`].
//!
//! It works on copies of the servers' folders, which it opens as a start would, and may change.

mod findings;
mod folders;
mod replay;

use std::{collections::BTreeSet, io, io::Write, time::SystemTime};

use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::{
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
    /// A random number, which tells the backup from every other.
    pub id: u64,
    /// The time of day.
    pub now: SystemTime,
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
        "this network could show tenants more of the view `{0}` than revision {1} does, or than one that was staged after it \
         and may have come into force. Name a network that shows no more than either, and `apply` this one afterwards if \
         that is meant"
    )]
    Exposes(String, u64),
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
        let survivors = Survivors::read(folders, self.chosen, &mut findings)?;
        let state_of = |name, log| survivors.furthest(name).map_or(Ok(State::new(log)), |it| replay::to_end(log, it));
        let (mut registry, mut cuts) = (state_of(REGISTRY, Publisher::Registry)?, state_of(CUTS, Publisher::Cuts)?);
        let latest = self.latest_catalog(&survivors, &registry, &mut findings)?;
        let recover = |(id, name): (usize, String)| {
            let furthest = survivors.furthest(&format!("{SOURCE}{name}"));
            replay::source(SourceId(id), name, furthest, self.network)
        };
        let names = self.source_names(latest.as_ref(), &survivors);
        let (sources, pages): (Vec<_>, Vec<_>) =
            names.into_iter().enumerate().map(recover).collect::<io::Result<_>>()?;
        report_losses(&survivors, (as_cuts(&cuts), &registry), &sources, &mut findings);
        sources.iter().for_each(|source| source.report(&sources, self.network, &mut findings));

        let time = self.now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        append(&mut cuts, &CutEntry { begins: Begins::Epoch(self.id), time, ..CutEntry::default() });
        let at = (as_cuts(&cuts).epoch.expect("one has just begun"), as_cuts(&cuts).cut);
        let StateMachine::Registry(machine) = &mut registry.machine else { panic!("the registry's state") };
        let tables: Vec<RelationTable> = sources.iter().map(|source| source.table.clone()).collect();
        let version = machine.catalog.stored.tag.version + 1;
        let catalog = Catalog::recovered(self.network, tables, latest.as_ref(), (version, at))?;
        let network = catalog.network();
        let (queries, broken) = machine.bind_views(registry.head.position, |tenant, text| {
            let is_operator = tenant == Shard::OPERATOR;
            network.compile_query(text, is_operator).ok().map(|_| network.views_named_in(text, is_operator))
        });
        findings.extend(broken.into_iter().map(|(tenant, query)| Finding::QueryEnded { tenant, query }));
        append(&mut registry, &Command::SetCatalog(CatalogChange::to(&catalog)));

        let StateMachine::Cuts(machine) = &mut cuts.machine else { panic!("the cut log's state") };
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
        let Some(&latest) = known.iter().max_by_key(|it| (it.present().number, it.version)) else { return Ok(None) };
        let revision = latest.present().number;
        // An old folder may have a revision staged that has since been discarded.
        let is_outdated = |catalog: &Catalog| known.iter().any(|later| later.continues(catalog));
        let mut peers = known.iter().filter(|it| it.present().number == revision && !is_outdated(it));
        if let Some(view) = peers.find_map(|it| it.view_exposed_by(self.network)) {
            return Err(RecoveryError::Exposes(view.to_owned(), revision));
        }
        if !latest.present().is_like(self.network) {
            findings.push(Finding::OtherNetwork { revision });
        }
        Ok(Some(latest.clone()))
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

/// Compares each log with the last cut that is left, and the registry with what other servers have heard of.
fn report_losses(
    survivors: &Survivors,
    (cuts, registry): (&Cuts, &State),
    sources: &[RecoveredSource],
    findings: &mut Vec<Finding>,
) {
    let named = cuts.head(slot(Publisher::Registry)).position;
    let has_gone_back =
        named > registry.head.position || survivors.know_beyond(cuts.cut, stored_catalog(registry).tag.version);
    if survivors.furthest(REGISTRY).is_none() || has_gone_back {
        findings.push(Finding::QueriesLost { all: survivors.furthest(REGISTRY).is_none() });
    }
    for (id, source) in sources.iter().enumerate() {
        let (name, named) = (&source.table.source, cuts.head(slot(Publisher::Source(SourceId(id)))));
        let furthest = survivors.furthest(&format!("{SOURCE}{name}"));
        if named.position > source.position {
            let (first, last) = (source.position.0 + 1, named.position.0);
            findings.push(Finding::WritesLost { source: name.clone(), first, last });
        } else if furthest.is_some_and(|Furthest { store, .. }| folders::lacks(store, named.end)) {
            findings.push(Finding::WritesReplaced { source: name.clone(), through: named.position.0 });
        } else if furthest.is_none() {
            findings.push(Finding::NoLog { source: name.clone() });
        }
    }
}
