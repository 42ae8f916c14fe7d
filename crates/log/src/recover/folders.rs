//! Opens the folders, leaves out the histories that were not chosen, and finds each log's furthest replica.
//!
//! A log is known by its name, never by its id, which another history may have given to another source.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use cutwater_protocol::{Branch, ClusterId, ConfirmedWrite, Cut, EntryId, History, LogEnd};
use cutwater_runtime::Disk;
use cutwater_topology::{Catalog, Publisher, RelationTable, SourceId};

use super::{Finding, RecoveryError, mending};
use crate::{
    consensus::{Seal, cluster_of, read_history},
    latest_cut::LatestCut,
    noted_writes::NotedWrites,
    recorded_relations::RecordedRelations,
    startup::{self, CUTS, REGISTRY, SOURCE},
    storage::{ArchiveIndex, LogFiles, LogStore, SourceNames, Wal, damaged, read_source_names, survey},
};

/// With fewer whole replicas of a log than this, a confirmed write may be at none of them.
const MAJORITY: usize = 2;

/// A copy of a log server's folder.
pub struct Folder {
    /// What the operator knows it by: `SERVER@HOST`, or its path.
    pub name: String,
    /// Its files.
    pub disk: Arc<dyn Disk>,
    /// The catalog that its server had last.
    pub catalog: Option<Catalog>,
    /// Whether the original [`is_whole`], and is the one folder that counts for its server.
    pub is_whole: bool,
    /// Whether its server has sent it, and waited for nothing.
    pub is_serving: bool,
}

/// Whether nothing says that a folder lacks what its server has promised. Ask of the original, as a copy breaks the seal.
pub fn is_whole(disk: &dyn Disk) -> bool {
    // The names change as a seal is renewed.
    let is_sealed = (0..2).any(|_| matches!(Seal::read(disk), Ok(None | Some(Seal::Intact))));
    is_sealed && survey::refilling(disk).is_ok_and(|damaged| damaged.is_empty())
}

struct Opened {
    folder: Folder,
    cluster: Option<ClusterId>,
    history: History,
    /// Those that have entries, by name.
    logs: BTreeMap<String, LogStore>,
    /// Those that have lost entries or have files that are of no use.
    damaged: BTreeSet<String>,
    /// Those that have been given what other folders have.
    mended: BTreeSet<String>,
}

/// By the name of a log, the replicas that it is to take entries from.
type Lenders = BTreeMap<String, Vec<LogFiles>>;

/// The folders of one history.
pub(super) struct Survivors(Vec<Opened>);

/// The replica of a log that has all that the others have.
#[derive(Clone, Copy)]
pub(super) struct Furthest<'a> {
    pub(super) folder: &'a Folder,
    pub(super) store: &'a LogStore,
}

impl Survivors {
    pub(super) fn read(
        folders: Vec<Folder>,
        chosen: &[String],
        findings: &mut Vec<Finding>,
    ) -> Result<Self, RecoveryError> {
        let mut all =
            folders.into_iter().map(|folder| Opened::new(folder, &Lenders::new())).collect::<io::Result<Vec<_>>>()?;
        for choice in chosen {
            let kept = all.swap_remove(find(&all, choice)?);
            for other in all.extract_if(.., |other| kept.fork_with(other).is_some()) {
                let left_out = |log| Finding::HistoryLeftOut { log, folder: other.folder.name.clone() };
                findings.extend(other.logs.into_keys().map(left_out));
            }
            all.push(kept);
        }
        for (index, one) in all.iter().enumerate() {
            if let Some((other, log)) = all[..index].iter().find_map(|other| Some((other, one.fork_with(other)?))) {
                return Err(RecoveryError::Forked { log: log.to_owned(), sides: [other.describe(), one.describe()] });
            }
        }
        let survivors = Survivors(mend(all)?);
        let logs = BTreeSet::from_iter(survivors.logs());
        for &log in logs.iter().filter(|&&log| log != CUTS) {
            if let replicas @ ..MAJORITY = survivors.0.iter().filter(|it| it.vouches_for(log)).count() {
                findings.push(Finding::FewReplicas { log: log.to_owned(), replicas });
            }
        }
        if logs.is_empty() { Err(RecoveryError::Empty) } else { Ok(survivors) }
    }

    /// The name of the log of each replica.
    pub(super) fn logs(&self) -> impl Iterator<Item = &str> {
        self.0.iter().flat_map(|opened| opened.logs.keys()).map(String::as_str)
    }

    pub(super) fn catalogs(&self) -> impl Iterator<Item = &Catalog> {
        self.0.iter().filter_map(|opened| opened.folder.catalog.as_ref())
    }

    /// Those that the cut log's servers have heard of.
    pub(super) fn noted_writes(&self) -> impl Iterator<Item = ConfirmedWrite> {
        self.0.iter().flat_map(|opened| NotedWrites::recover(&*opened.folder.disk).1)
    }

    /// How many rows a repair has found missing at any replica of a log. One that was refilled lacks the same, and has no note of it.
    pub(super) fn noted_missing(&self, log: &str) -> io::Result<Option<u64>> {
        let mut replicas = self.0.iter().filter_map(|opened| opened.logs.get(log));
        replicas.try_fold(None, |most, store| Ok(most.max(store.files.noted_missing()?)))
    }

    pub(super) fn are_of(&self, cluster: ClusterId) -> bool {
        self.0.iter().any(|opened| opened.cluster == Some(cluster))
    }

    /// Whether a log was being served from whole folders. What other folders know beyond its copies has then come since.
    pub(super) fn is_served(&self, log: &str) -> bool {
        self.0.iter().filter(|it| it.folder.is_serving && it.vouches_for(log)).count() >= MAJORITY
    }

    /// Whether a server knows of a later cut or catalog than these.
    pub(super) fn know_beyond(&self, cut: Cut, version: u64) -> bool {
        self.0.iter().any(|it| LatestCut::recover(&*it.folder.disk).cut > cut)
            || self.catalogs().any(|it| it.version > version)
    }

    /// By Raft's rule for elections (§5.4.1), it has every committed entry that any of them has.
    pub(super) fn furthest(&self, log: &str) -> Option<Furthest<'_>> {
        let replicas = self.0.iter().filter_map(|it| Some(Furthest { folder: &it.folder, store: it.logs.get(log)? }));
        replicas.max_by_key(|replica| replica.store.end())
    }
}

/// Opens the folders again whose logs are damaged at too many replicas, with what the others of their history have whole.
fn mend(mut all: Vec<Opened>) -> io::Result<Vec<Opened>> {
    for at in 0..all.len() {
        let mut lenders = Lenders::new();
        for log in all[at].damaged.iter().filter(|log| all.iter().filter(|it| it.vouches_for(log)).count() < MAJORITY) {
            let files = |it: &Opened| LogFiles::new(it.folder.disk.clone(), log.clone());
            let replicas = Vec::from_iter(all.iter().filter(|it| it.has_branches_of(&all[at])).map(files));
            if log.starts_with(SOURCE) {
                mending::mend_snapshot(&files(&all[at]), &replicas)?;
            }
            lenders.insert(log.clone(), replicas);
        }
        if !lenders.is_empty() {
            let Opened { folder, .. } = all.remove(at);
            all.insert(at, Opened::new(folder, &lenders)?);
        }
    }
    Ok(all)
}

fn find(all: &[Opened], choice: &str) -> Result<usize, RecoveryError> {
    let is_meant = |name: &str| name == choice || name.split(['@', '/']).any(|part| part == choice);
    match Vec::from_iter((0..all.len()).filter(|&at| is_meant(&all[at].folder.name) && !all[at].logs.is_empty()))[..] {
        [at] => Ok(at),
        _ => {
            let names = Vec::from_iter(all.iter().filter(|it| !it.logs.is_empty()).map(|it| &*it.folder.name));
            Err(RecoveryError::BadChoice(choice.to_owned(), names.join(", ")))
        }
    }
}

/// Whether a log that reaches back to an entry does not have it.
pub(super) fn lacks(store: &LogStore, entry: EntryId) -> bool {
    entry.index >= store.base().index && !store.contains(entry)
}

impl Opened {
    fn new(mut folder: Folder, lenders: &Lenders) -> io::Result<Opened> {
        let named = |error: io::Error| io::Error::new(error.kind(), format!("{}: {error}", folder.name));
        let (ids, mut logs) = read_logs(&folder, lenders).map_err(named)?;
        let mut damaged = BTreeSet::new();
        let is_wal_damaged = LogFiles::new(folder.disk.clone(), Wal::NAME.to_owned()).has_damaged_files()?;
        for (name, store) in &logs {
            damaged.extend(
                (is_wal_damaged || store.has_lost_entries() || store.files.has_damaged_files()?).then(|| name.clone()),
            );
        }
        logs.retain(|_, store| store.end().index > 0);
        let sources = ids.iter().map(|(&id, name)| (Publisher::Source(id), &**name));
        let ends =
            sources.chain([(Publisher::Cuts, CUTS), (Publisher::Registry, REGISTRY)]).filter_map(|(log, name)| {
                let store = logs.get(name)?;
                Some((log, LogEnd { end: store.end(), committed: store.archived(), term: store.vote.term }))
            });
        let history = History { logs: ends.collect(), ..read_history(&*folder.disk) };
        let cluster = cluster_of(&*folder.disk).map_err(named)?;
        folder.is_whole &=
            survey::refilling(&*folder.disk)?.is_empty() && !logs.values().any(LogStore::has_lost_entries);
        Ok(Opened { cluster, history, folder, logs, damaged, mended: lenders.keys().cloned().collect() })
    }

    /// Whether the two are of one history, however little is left of their logs to show it.
    fn has_branches_of(&self, other: &Opened) -> bool {
        let knows = |one: &History, other: &History| {
            let is_own =
                |branch: &Branch| branch.is_taken && branch.seats.keys().any(|it| other.seats.contains_key(it));
            let mut taken = other.branches.iter().flatten().filter(|(_, branch)| is_own(branch));
            taken.all(|(id, _)| one.branches.as_ref().is_some_and(|known| known.contains_key(id)))
        };
        self.cluster == other.cluster && knows(&self.history, &other.history) && knows(&other.history, &self.history)
    }

    /// Whether it has all that its server has promised of a log.
    fn vouches_for(&self, log: &str) -> bool {
        self.folder.is_whole && self.logs.contains_key(log) && !self.mended.contains(log)
    }

    /// A log of which the two have different histories, if there is one.
    fn fork_with<'a>(&'a self, other: &'a Opened) -> Option<&'a str> {
        let are_strangers = self.cluster.zip(other.cluster).is_some_and(|(own, theirs)| own != theirs);
        let have_forked = self.history.is_forked_from(&other.history);
        let mut logs = self.logs.iter().filter(|_| !other.logs.is_empty());
        let forked = logs.find(|&(log, own)| {
            // A folder from before format 10 has no branches.
            let conflicts = |theirs: &LogStore| {
                let (behind, ahead) = if own.end() < theirs.end() { (own, theirs) } else { (theirs, own) };
                lacks(ahead, behind.at(behind.archived()).expect("the last entry that is known to be committed"))
            };
            are_strangers || other.logs.get(log).is_some_and(|theirs| have_forked || conflicts(theirs))
        });
        forked.map(|(log, _)| &**log)
    }

    fn describe(&self) -> String {
        let reach = |(name, store): (&String, &LogStore)| {
            let (log, furthest) = (kind_of(name), Furthest { folder: &self.folder, store });
            let state = super::replay::to_end(log, furthest).ok()?;
            Some(match (name.strip_prefix(SOURCE), log) {
                (Some(source), _) => format!("`{source}` at {}", state.head.position.0),
                (None, Publisher::Cuts) => format!("cut {}", super::as_cuts(&state).cut),
                (None, _) => format!("{} changes of the registry", state.head.position.0),
            })
        };
        let cluster = self.cluster.map(|cluster| format!(", of cluster {cluster},")).unwrap_or_default();
        format!("{}{cluster} has {}", self.folder.name, Vec::from_iter(self.logs.iter().filter_map(reach)).join(", "))
    }
}

impl Folder {
    /// The relations of a source whose log has declared none, as it is from before format 10.
    pub(super) fn undeclared_table(&self, source: &str) -> io::Result<Option<RelationTable>> {
        let known = self.catalog.as_ref().and_then(|it| Some(it.relation_table(it.source_named(source)?)));
        Ok(RecordedRelations::read(&*self.disk)?.table_of(source, known))
    }
}

fn kind_of(log: &str) -> Publisher {
    match log {
        CUTS => Publisher::Cuts,
        REGISTRY => Publisher::Registry,
        _ => Publisher::Source(SourceId(0)),
    }
}

/// The ids by which a folder knows its sources; and every log, also one that its server's catalog lacks.
fn read_logs(
    Folder { disk, catalog, .. }: &Folder,
    lenders: &Lenders,
) -> io::Result<(SourceNames, BTreeMap<String, LogStore>)> {
    let mut ids = read_source_names(&**disk)?;
    for (id, catalog) in catalog.iter().flat_map(|catalog| catalog.source_ids().map(move |id| (id, catalog))) {
        ids.entry(id).or_insert_with(|| startup::name(catalog, Publisher::Source(id)));
    }
    damaged::put_back(&**disk)?;
    let files = disk.list()?;
    let stored = files.iter().filter_map(|file| Some(file.split_once('.')?.0)).filter(|log| log.starts_with(SOURCE));
    let mut logs = BTreeMap::new();
    for name in BTreeSet::from_iter(stored.chain(ids.values().map(String::as_str)).chain([CUTS, REGISTRY])) {
        let files = LogFiles::new(disk.clone(), name.to_owned());
        ArchiveIndex::remove(&files)?;
        let (mut store, _) = startup::read_log(kind_of(name), files.clone())?;
        store.bridge_damage()?;
        lenders.get(name).map_or(Ok(()), |replicas| store.extend_from(replicas))?;
        let id = ids.iter().find(|(_, known)| *known == name).map(|(&id, _)| id);
        for parked in id.map(|id| LogFiles::of_unnamed(disk.clone(), id)).into_iter().chain([files]) {
            parked.replay_parked(|vote, range| store.replay(vote, range))?;
        }
        logs.insert(name.to_owned(), store);
    }
    let wal = Wal::recover(disk.clone(), |log, vote, range| {
        let store = name_of(log, &ids).and_then(|name| logs.get_mut(name));
        let unnamed = || io::Error::other("it does not name its sources; start `up` on it once, which makes it do so");
        store.ok_or_else(unnamed)?.replay(vote, range);
        Ok(())
    })?;
    wal.note_damage(true)?;
    for (name, store) in &mut logs {
        let mut ranges = Vec::new();
        for replica in lenders.get(name).into_iter().flatten() {
            let ids = read_source_names(&*replica.disk)?;
            ranges.extend(damaged::ranges_written_ahead(replica, |log| name_of(log, &ids) == Some(name))?);
        }
        store.extend_by(ranges);
    }
    Ok((ids, logs))
}

fn name_of(log: Publisher, ids: &SourceNames) -> Option<&str> {
    match log {
        Publisher::Cuts => Some(CUTS),
        Publisher::Source(id) => ids.get(&id).map(String::as_str),
        _ => Some(REGISTRY),
    }
}
