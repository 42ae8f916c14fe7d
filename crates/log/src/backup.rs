//! Writes and reads a backup, and makes the disks of a new cluster's log servers from it.
//!
//! Each state becomes the snapshot at which its log begins, so a restored replica is like one that has just compacted.
//! Two entries are added. The registry gets a catalog with the new hosts. The cut log gets a cut that begins an epoch and is
//! its floor, so no cursor of the old cluster is good in the new. Each host restores by itself, so both are functions of the
//! backup and the layout.

use std::{
    collections::BTreeMap,
    fmt::Display,
    io,
    io::{Read, Write},
    sync::Arc,
};

use bytes::Bytes;
use cutwater_log_client::cut_follower::slot;
use cutwater_protocol::{
    EntryId,
    catalog::{CatalogChange, StoredCatalog},
    log::{
        Command, PAGE_BYTES,
        backup::{Header, MAGIC},
    },
};
use cutwater_runtime::{Disk, record};
use cutwater_topology::{Catalog, FORMAT, Publisher, SourceId};
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    machine::{Begins, CutEntry, Effects, Head, LogEntry, State, StateMachine, encode_entry},
    startup::name,
    storage::{EntryRange, LogFiles, LogStore, Snapshot, decode_state, encode_state},
};

/// No record of a backup is longer, so a damaged length allocates no more.
const RECORD_BYTES: usize = cutwater_runtime::mib(256);

/// The first byte of a source's value if entries come with its state. That of a snapshot's is 0.
const WITH_ENTRIES: u8 = 1;

/// A state as a backup has it: a snapshot's value, and then a checksum. That covers the whole way from the log's leader,
/// also if there was more than one.
pub(crate) fn encode(format: u32, state: &State) -> Bytes {
    with_checksum(encode_state(format, state).0)
}

/// The same for a source, with the entries that a hold keeps out of the cut.
pub(crate) fn encode_source(state: &State, held: EntryRange) -> Bytes {
    if held.entries.is_empty() {
        return encode(FORMAT, state);
    }
    let value = (WITH_ENTRIES, Bytes::from(encode_state(FORMAT, state).0), held);
    with_checksum(postcard::to_stdvec(&value).expect("entries can be encoded"))
}

fn with_checksum(mut bytes: Vec<u8>) -> Bytes {
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    bytes.into()
}

/// Writes a whole backup, given each source's encoded state.
pub(crate) fn write<'a>(
    mut out: impl Write,
    header: &Header,
    (registry, cuts): (&State, &State),
    sources: impl Iterator<Item = &'a Bytes>,
) -> io::Result<()> {
    let mut bytes = MAGIC.to_vec();
    record::put_value(&mut bytes, &FORMAT);
    record::put_value(&mut bytes, header);
    for log in [encode(FORMAT, registry)].into_iter().chain(sources.cloned()).chain([encode(FORMAT, cuts)]) {
        for page in log.chunks(PAGE_BYTES).chain([&[][..]]) {
            record::put(&mut bytes, page);
            out.write_all(&std::mem::take(&mut bytes))?;
        }
    }
    Ok(())
}

/// A backup that is being read. Its errors say what is wrong with it.
pub struct Backup<R> {
    /// What it is of.
    pub header: Header,
    /// The catalog at its cut.
    pub catalog: Catalog,
    registry: State,
    reader: R,
}

impl<R: Read> Backup<R> {
    /// Reads its header and its catalog.
    pub fn open(mut reader: R) -> io::Result<Self> {
        let mut magic = Vec::new();
        reader.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        if magic != MAGIC {
            return Err(invalid("it is no backup of Cutwater"));
        }
        let format: u32 = read_value(&mut reader)?;
        if format > FORMAT {
            return Err(invalid(format!("it is of format {format}, and this version reads none after {FORMAT}")));
        }
        let (header, registry): (Header, _) = (read_value(&mut reader)?, read_state(&mut reader)?);
        let StateMachine::Registry(machine) = &registry.machine else { return Err(invalid("it has no registry")) };
        let StoredCatalog { tag, bytes, .. } = &machine.catalog.stored;
        let mut catalog =
            Catalog::decode(if tag.version == 0 { &header.catalog } else { bytes }, None).map_err(invalid)?;
        catalog.version = tag.version;
        catalog.check_meaning(format).map_err(invalid)?;
        Ok(Backup { catalog, header, registry, reader })
    }

    /// Reads it to its end, and checks that it is whole, that every state decodes, and that all are of one cut.
    pub fn verify(mut self) -> io::Result<Summary> {
        self.read_rest(|_, _, _| Ok(()))?;
        let present = self.catalog.present();
        Ok(Summary { cut: self.header.at.1.0, revision: present.number })
    }

    /// Writes each log to the disks that are to have a replica of it here, which must be empty. The `catalog` is one from
    /// [`Catalog::restore`].
    pub fn restore(mut self, catalog: &Catalog, disks_of: impl Fn(Publisher) -> Vec<Arc<dyn Disk>>) -> io::Result<()> {
        let write = |log, state: &State, held: Option<EntryRange>| {
            let files = |disk| LogFiles { disk, log: name(catalog, log) };
            disks_of(log).into_iter().try_for_each(|disk| write_log(files(disk), catalog.format, state, held.clone()))
        };
        let (mut cuts, unsaved) = self.read_rest(write)?;
        append(&mut self.registry, &Command::SetCatalog(CatalogChange::to(catalog)));
        write(Publisher::Registry, &self.registry, None)?;
        // The log of a source that was only staged begins anew.
        let unsaved = unsaved.into_iter().map(|slot| (slot, Head::default()));
        let heads = unsaved.chain([(slot(Publisher::Registry), self.registry.head)]).collect();
        append(&mut cuts, &CutEntry { begins: Begins::Epoch(self.header.id), heads, ..CutEntry::default() });
        write(Publisher::Cuts, &cuts, None)
    }

    /// Gives `take` each source's state, one at a time, and returns the cut log's, with the slots in it whose logs have no state here.
    fn read_rest(
        &mut self,
        take: impl Fn(Publisher, &State, Option<EntryRange>) -> io::Result<()>,
    ) -> io::Result<(State, Vec<usize>)> {
        let mut saved = BTreeMap::from([(slot(Publisher::Registry), self.registry.head)]);
        for log in (0..self.header.sources).map(SourceId).map(Publisher::Source) {
            let pages = read_pages(&mut self.reader)?;
            if !pages.is_empty() {
                let (state, held) = state_of(pages)?;
                take(log, &state, held)?;
                saved.insert(slot(log), state.head);
            }
        }
        let state = read_state(&mut self.reader)?;
        let StateMachine::Cuts(cuts) = &state.machine else { return Err(invalid("it has no cut log")) };
        if saved.iter().any(|(&slot, &head)| cuts.head(slot) != head) {
            return Err(invalid("its logs are not of one cut"));
        }
        let unsaved = Vec::from_iter((0..cuts.heads.len()).filter(|slot| !saved.contains_key(slot)));
        if unsaved.iter().any(|&slot| cuts.head(slot).position.0 > 0) {
            return Err(invalid("it lacks a source that was added while it was taken"));
        }
        match self.reader.read(&mut [0])? {
            0 => Ok((state, unsaved)),
            _ => Err(invalid("it goes on after its end")),
        }
    }
}

/// What a backup that is sound is of.
#[derive(Serialize)]
pub struct Summary {
    /// The number of its cut.
    pub cut: u64,
    /// The revision in force there.
    pub revision: u64,
}

fn read_state(reader: &mut impl Read) -> io::Result<State> {
    Ok(state_of(read_pages(reader)?)?.0)
}

fn read_pages(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    while let page @ [_, ..] = &read_record(reader)?[..] {
        bytes.extend_from_slice(page);
    }
    Ok(bytes)
}

/// Gives an empty disk a log that begins at a state, and goes on with some committed entries.
fn write_log(files: LogFiles, format: u32, state: &State, entries: Option<EntryRange>) -> io::Result<()> {
    let base = state.head.end;
    let snapshot = (base.index > 0).then(|| Snapshot::create(&files, base.index, 0)).transpose()?;
    snapshot.iter().try_for_each(|snapshot| snapshot.write(format, state))?;
    let Some(entries) = entries else { return Ok(()) };
    let mut store = LogStore::recover(files.clone(), snapshot.map(|snapshot| (snapshot, base)))?;
    store.append(entries);
    store.checkpoint(store.end().index)?.1.iter().try_for_each(|archive| archive.sync())?;
    files.disk.sync_names()
}

fn state_of(bytes: Vec<u8>) -> io::Result<(State, Option<EntryRange>)> {
    let checked = bytes.split_last_chunk().filter(|(value, checksum)| xxh3_64(value).to_le_bytes() == **checksum);
    let (value, _) = checked.ok_or_else(|| invalid("it is damaged: a log's checksum is wrong"))?;
    let unreadable = |why: &dyn Display| invalid(format!("a log is unreadable: {why}"));
    let (value, held) = match value {
        [WITH_ENTRIES, rest @ ..] => {
            let (value, entries) = postcard::take_from_bytes(rest).map_err(|why| unreadable(&why))?;
            (value, Some(EntryRange::decode(&Bytes::copy_from_slice(entries)).map_err(|why| unreadable(&why))?))
        }
        _ => (value, None),
    };
    Ok((decode_state(value, State::decode).map_err(|why| unreadable(&why))?.0, held))
}

/// Applies one more entry, as if its last leader had.
pub(crate) fn append(state: &mut State, entry: &impl LogEntry) {
    let end = EntryId { index: state.head.end.index + 1, term: state.head.end.term.max(1) };
    state.apply(end, &encode_entry(entry), &mut Effects::default());
}

fn read_value<T: DeserializeOwned>(reader: &mut impl Read) -> io::Result<T> {
    postcard::from_bytes(&read_record(reader)?).map_err(|why| invalid(format!("its header is unreadable: {why}")))
}

fn read_record(reader: &mut impl Read) -> io::Result<Bytes> {
    record::read_next(reader, RECORD_BYTES).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => invalid("it is cut off"),
        io::ErrorKind::InvalidData => invalid(format!("it is damaged: it has {error}")),
        _ => error,
    })
}

fn invalid(reason: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}
