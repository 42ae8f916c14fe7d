//! How a log server reads back its disk when it starts.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use cutwater_protocol::catalog::StoredCatalog;
use cutwater_runtime::{Disk, Fatal, Io, NodeId, is_media_error};
use cutwater_stream::{Outlet, Policy, Stream};
use cutwater_topology::{Catalog, Publisher};

use crate::{
    consensus::{Group, Members, Notepad, first_term, is_of_another_server, read_history},
    machine::{Effects, State, StateMachine},
    recorded_relations::RecordedRelations,
    replica::{Replica, examine},
    storage::{
        LogFiles, LogStore, NAMES_DRAFT, Parking, Snapshot, SourceNames, Wal, departures, read_source_names,
        side_by_side, survey, write_source_names,
    },
};

/// What the files of each kind of log begin with. A source's name follows.
pub(crate) const REGISTRY: &str = "registry";
pub(crate) const CUTS: &str = "cuts";
pub(crate) const SOURCE: &str = "source-";

/// Whether a log server has ever started on this folder. One that was only filled from a backup has no write-ahead log.
pub fn has_run(disk: &dyn Disk) -> io::Result<bool> {
    Ok(disk.list()?.iter().any(|name| Wal::owns(name)))
}

/// Frees what the failed starts of version 0.2.0 have left in a folder, as a start would. Its server must not be running.
pub fn make_room(disk: &dyn Disk) -> io::Result<()> {
    let has_many = disk.list()?.iter().filter(|name| Wal::owns(name)).count() > 2;
    if has_many && survey::survey(disk)?.is_empty() { Wal::remove_repeats(disk) } else { Ok(()) }
}

/// Reads back this server's logs, in their order, and offers their streams. All that was read is durable afterwards.
/// It also gives the last process's note, if the write-ahead log was found to reach that.
pub(crate) fn recover(
    io: &mut dyn Io,
    catalog: &Catalog,
    me: NodeId,
    outlet: &mut Outlet,
) -> Result<(Vec<Replica>, Wal, Notepad), Fatal> {
    let disk = io.disk();
    if let Some(file) = survey::survey(&*disk)?.first() {
        return Err(Fatal::BadFile(file.to_string()));
    }
    RecordedRelations::read(&*disk)?.check(catalog)?;
    Wal::remove_repeats(&*disk)?;
    let mut found = BTreeMap::new();
    departures::read(&*disk)?.keys().try_for_each(|log| departures::clear(&*disk, log))?;
    let opened = side_by_side(&*disk, logs_of(&*disk, catalog, me)?, |(log, members)| {
        open(log, LogFiles::new(disk.clone(), name(catalog, log))).map(|opened| (log, members, opened))
    })?;
    for (log, members, (stream, store, state)) in opened {
        outlet.offer(log, stream.with_policy(policy(catalog, log, me)));
        found.insert(log, (members, store, state));
    }
    let names = read_source_names(&*disk)?;
    let stores = found.iter_mut().map(|(&log, (_, store, _))| (log, store));
    let mut wal = replay(&disk, catalog, &names, stores.collect())?;
    let is_wal_damaged = wal.note_damage(read_history(&*disk).branches.is_some())?;
    if is_of_another_server(&*disk, me) {
        survey::note_damage(&*disk, Wal::NAME)?;
    }
    for (_, store, _) in found.values().filter(|(_, store, _)| store.has_lost_entries()) {
        survey::note_damage(&*disk, &store.files.log)?;
    }
    let (mut replicas, mut archives, mut unparked) = (Vec::new(), Vec::new(), Vec::new());
    for (log, (members, mut store, state)) in found {
        if let Some(last) = store.skipped().map(|last| last.index) {
            let log = &store.files.log;
            tracing::warn!("{log}: entries up to {last} follow one that is lost, and must come from other replicas");
        }
        examine(log, &store)?;
        store.remove_leftovers(is_wal_damaged)?;
        let mut group = Group::new(log, members, me, store, catalog.layout.slack)?;
        // While its id stands for another source, a log is left out of the write-ahead log. Its records stay parked.
        if written_name(&names, log).is_none_or(|written| *written == group.store().files.log) {
            archives.extend(group.checkpoint(&mut wal)?);
            unparked.extend(parked_under(log, &group.store().files));
        }
        replicas.push(Replica::new(log, group, state)?);
    }
    let writer = io.random();
    let notepad = Notepad::inherit(io, wal.end(), writer)?;
    wal.finish_first_checkpoint(writer, &archives)?;
    // The old files must be gone for good before anything new is written.
    disk.sync_names()?;
    save_source_names(&*disk, &replicas)?;
    unparked.iter().try_for_each(LogFiles::remove_parked)?;
    disk.sync_names()?;
    Ok((replicas, wal, notepad))
}

/// Whether a folder has the files of a source that is none of these replicas, as its host's catalog is behind.
pub(crate) fn has_parked_logs(disk: &dyn Disk, replicas: &[Replica]) -> io::Result<bool> {
    let own = BTreeSet::from_iter(replicas.iter().map(|replica| &*replica.group.store().files.log));
    let names = disk.list()?;
    let mut logs = names.iter().filter(|name| *name != NAMES_DRAFT).filter_map(|name| Some(name.split_once('.')?.0));
    Ok(logs.any(|log| log.starts_with(SOURCE) && !own.contains(log)))
}

/// Gives each record of the write-ahead log to its log's store. The first checkpoint
/// would lose those of a source that the catalog lacks or gives another id, so they are parked.
fn replay(
    disk: &Arc<dyn Disk>,
    catalog: &Catalog,
    names: &SourceNames,
    mut stores: BTreeMap<Publisher, &mut LogStore>,
) -> io::Result<Wal> {
    let ids = BTreeMap::from_iter(stores.keys().map(|&log| (name(catalog, log), log)));
    let (mut parking, departed) = (Parking::default(), departures::read_all(&**disk)?);
    let is_from_before_departure = |log, term| {
        let is_known = matches!(log, Publisher::Source(source) if catalog.source_name(source).is_some());
        // The table of names loses a log that has departed.
        let name = written_name(names, log).cloned().or_else(|| is_known.then(|| name(catalog, log)));
        name.and_then(|name| departed.get(&name)).is_some_and(|&generation| term < first_term(generation))
    };
    let wal = Wal::recover(disk.clone(), |written, vote, range| {
        if !departed.is_empty() && is_from_before_departure(written, vote.term) {
            return Ok(());
        }
        let (log, name) = match (written_name(names, written), written) {
            (Some(name), _) => (ids.get(name).copied(), name.clone()),
            (None, _) if stores.contains_key(&written) => (Some(written), name(catalog, written)),
            (None, Publisher::Source(source)) => (None, LogFiles::of_unnamed(disk.clone(), source).log),
            (None, _) => return Err(unknown_log(written)),
        };
        match log.and_then(|log| stores.get_mut(&log)) {
            Some(store) => {
                if log != Some(written) {
                    parking.add(&name, vote, &range);
                }
                store.replay(vote, range);
            }
            None => parking.add(&name, vote, &range),
        }
        Ok(())
    })?;
    parking.save(disk)?;
    Ok(wal)
}

/// The name of the source that had this id when the write-ahead log was written, if the folder knows it.
fn written_name(names: &SourceNames, log: Publisher) -> Option<&String> {
    if let Publisher::Source(source) = log { names.get(&source) } else { None }
}

pub(crate) fn save_source_names(disk: &dyn Disk, replicas: &[Replica]) -> io::Result<()> {
    let named = |replica: &Replica| {
        let Publisher::Source(source) = replica.log else { return None };
        Some((source, replica.group.store().files.log.clone()))
    };
    let names = replicas.iter().filter_map(named).collect();
    if names == read_source_names(disk)? { Ok(()) } else { write_source_names(disk, &names) }
}

/// Where a log may have parked records, the older first.
fn parked_under(log: Publisher, files: &LogFiles) -> Vec<LogFiles> {
    let Publisher::Source(source) = log else { return vec![files.clone()] };
    vec![LogFiles::of_unnamed(files.disk.clone(), source), files.clone()]
}

/// The latest catalog that the replica of the registry in this folder knows to be committed, or else the first that it has. Its
/// server must not be running.
pub fn registry_catalog(disk: Arc<dyn Disk>) -> io::Result<StoredCatalog> {
    replay_registry(disk, LogStore::archived)
}

/// The same, but after all its entries, which may not be committed.
pub fn last_registry_catalog(disk: Arc<dyn Disk>) -> io::Result<StoredCatalog> {
    replay_registry(disk, |store| store.end().index)
}

/// The catalog at an index, or else the first after that.
fn replay_registry(disk: Arc<dyn Disk>, index: fn(&LogStore) -> u64) -> io::Result<StoredCatalog> {
    if let Some(file) = survey::survey(&*disk)?.pop() {
        return Err(io::Error::other(file));
    }
    let files = LogFiles::new(disk.clone(), REGISTRY.to_owned());
    let (mut store, mut state) = read_log(Publisher::Registry, files)?;
    Wal::recover(disk, |log, vote, range| {
        if log == Publisher::Registry {
            store.replay(vote, range);
        }
        Ok(())
    })?;
    loop {
        let StateMachine::Registry(registry) = &state.machine else { panic!("the registry's state is a registry") };
        let applied = state.head.end.index;
        if applied == store.end().index || applied >= index(&store) && registry.catalog.stored.tag.version > 0 {
            return Ok(registry.catalog.stored.clone());
        }
        let through = index(&store).max(applied + 1);
        for (end, data) in store.read(applied, through, cutwater_runtime::mib(1))?.iter() {
            state.apply(end, data, &mut Effects::default())?;
        }
    }
}

/// Opens a log that a later catalog adds to a server that is running, and offers its stream. It has no records in the
/// write-ahead log, as any that it had were parked at the start. It may get none until its name has been [saved](save_source_names).
pub(crate) fn add_log(
    io: &mut dyn Io,
    catalog: &Catalog,
    me: NodeId,
    outlet: &mut Outlet,
    (log, members): (Publisher, Members),
) -> Result<Replica, Fatal> {
    let (stream, mut store, state) = open(log, LogFiles::new(io.disk(), name(catalog, log)))?;
    outlet.offer(log, stream.with_policy(policy(catalog, log, me)));
    examine(log, &store)?;
    store.remove_leftovers(false)?;
    Ok(Replica::new(log, Group::new(log, members, me, store, catalog.layout.slack)?, state)?)
}

/// The logs that a server is to have open, in their order: those that it [wants](is_wanted), and those of which a move has left it files,
/// unless they have departed by a move that the catalog lacks.
pub(crate) fn logs_of(disk: &dyn Disk, catalog: &Catalog, me: NodeId) -> Result<Vec<(Publisher, Members)>, Fatal> {
    let (departed, mut logs) = (departures::read(disk)?, Vec::new());
    for (log, members) in Members::in_set_of(catalog, me)? {
        let (place, destination, name) = (catalog.logs.place(log), catalog.logs.destination(log), name(catalog, log));
        let is_wanted = place.is_none() && destination.is_none() || is_wanted(catalog, me, log);
        let coming = catalog.logs.moving.as_ref().filter(|_| destination.is_some_and(|set| set.contains(&me)));
        let generation = coming.map(|it| it.generation).or(place.and_then(|it| Some(it.arrival?.generation)));
        let is_open = match departed.get(&name) {
            Some(&left_in) => is_wanted && generation > Some(left_in),
            None => is_wanted || !disk.list_prefixed(&format!("{name}."))?.is_empty(),
        };
        logs.extend(is_open.then_some((log, members)));
    }
    Ok(logs)
}

/// Whether a server has a log, or is to get it.
pub(crate) fn is_wanted(catalog: &Catalog, me: NodeId, log: Publisher) -> bool {
    logs_at(catalog, me).contains(&log) || catalog.logs.destination(log).is_some_and(|set| set.contains(&me))
}

pub(crate) fn logs_at(catalog: &Catalog, server: NodeId) -> &[Publisher] {
    catalog.layout.logs_at(server)
}

/// How a replica compacts its stream.
fn policy(catalog: &Catalog, log: Publisher, me: NodeId) -> Policy {
    let turn = catalog.layout.copies(log).iter().position(|&replica| replica == me).unwrap_or_default();
    Policy::new(&catalog.layout, log, turn, me)
}

/// Reads a log's stream, and all that it has outside the write-ahead log.
fn open(log: Publisher, files: LogFiles) -> Result<(Stream, LogStore, State), Fatal> {
    departures::forget(&*files.disk, &files.log)?;
    let stream = Stream::recover(files.disk.clone(), &format!("{}{}", survey::STREAM, files.log))?;
    let (mut store, state) = read_log(log, files.clone()).map_err(|error| match is_media_error(&error) {
        true => Fatal::BadFile(format!("a file of {} cannot be read: {error}", files.log)),
        false => error.into(),
    })?;
    for parked in parked_under(log, &store.files) {
        parked.replay_parked(|vote, range| store.replay(vote, range))?;
    }
    Ok((stream, store, state))
}

/// A log's snapshot and archive, and the snapshot's state without a source's rows.
pub(crate) fn read_log(log: Publisher, files: LogFiles) -> io::Result<(LogStore, State)> {
    let (snapshot, state) = Snapshot::recover(&files)?.unzip();
    let state = state.unwrap_or_else(|| State::new(log));
    Ok((LogStore::recover(files, snapshot.map(|snapshot| (snapshot, state.head.end)))?, state))
}

fn unknown_log(log: Publisher) -> io::Error {
    io::Error::other(format!(
        "the write-ahead log has records of {log:?}, which is none of this server's logs. It is left as it is. Start the \
         cluster with the network and the flags that this folder belongs to"
    ))
}

pub(crate) fn name(catalog: &Catalog, log: Publisher) -> String {
    match log {
        Publisher::Cuts => CUTS.to_owned(),
        Publisher::Registry => REGISTRY.to_owned(),
        Publisher::Source(source) => {
            format!("{SOURCE}{}", catalog.source_name(source).expect("a source that has a log"))
        }
        Publisher::Program(_) => panic!("a program has no log"),
    }
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::simulated::SimulatedDisk;

    use super::*;

    #[test]
    fn a_source_is_parked_whatever_it_is_called() {
        let files = ["source-s.parked", "source-names.parked", "source-names", NAMES_DRAFT, "source-relations"];
        let is_parked = files.map(|file| {
            let disk = SimulatedDisk::new(0);
            disk.create(file).unwrap();
            has_parked_logs(&disk, &[]).unwrap()
        });
        assert_eq!(is_parked, [true, true, false, false, false]);
    }
}
