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
    BranchId, EntryId,
    catalog::{CatalogChange, StoredCatalog},
    log::{
        Command,
        archive::Point,
        backup::{Header, MAGIC},
    },
};
use cutwater_runtime::{Disk, record};
use cutwater_topology::{Catalog, FORMAT, Publisher, SourceId};
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    heap::Heap,
    machine::{Begins, CutEntry, Cuts, Effects, Head, LogEntry, State, StateMachine, encode_entry},
    startup::name,
    storage::{Assembler, EntryRange, LogFiles, LogStore, Page, Snapshot, Unreadable, read_unpaged},
};

/// No record of a backup is longer, so a damaged length allocates no more.
const RECORD_BYTES: usize = cutwater_runtime::mib(256);

/// What the errors of a log's pages call them.
const A_LOG: &str = "a log";

/// The encoded pages of one log.
pub(crate) type Pages<'a> = Box<dyn Iterator<Item = io::Result<Bytes>> + 'a>;

/// Writes a whole backup, given the pages of its logs in their order.
pub(crate) fn write<'a>(mut out: impl Write, header: &Header, logs: impl Iterator<Item = Pages<'a>>) -> io::Result<()> {
    let mut bytes = MAGIC.to_vec();
    record::put_value(&mut bytes, &FORMAT);
    record::put_value(&mut bytes, header);
    for page in logs.flat_map(|pages| pages.chain([Ok(Bytes::new())])) {
        record::put(&mut bytes, &page?);
        out.write_all(&std::mem::take(&mut bytes))?;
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
        let catalog = catalog_of(&registry, &header)?;
        catalog.check_meaning(format).map_err(invalid)?;
        Ok(Backup { catalog, header, registry, reader })
    }

    /// Reads it to its end, and checks that it is whole, that every state decodes, and that all are of one cut.
    pub fn verify(mut self) -> io::Result<Summary> {
        let (cuts, _) = self.read_rest(|_, reader| Ok(read_log(reader, Vec::new, || None)?.map(|it| it.head)))?;
        let point = point_of(&cuts)?;
        let StateMachine::Cuts(Cuts { lineage, replaces, .. }) = &cuts.machine else { unreachable!("it has a cut") };
        let predecessors = lineage.ids().take(1).chain(*replaces).collect();
        Ok(Summary { cut: self.header.at.1.0, revision: self.catalog.present().number, point, predecessors })
    }

    /// Reads it to its end, and gives its header and each log's state. A source's rows go into a new heap.
    pub(crate) fn load(
        mut self,
        mut heap: impl FnMut(Publisher) -> Heap,
    ) -> io::Result<(Header, BTreeMap<Publisher, State>)> {
        let mut states = BTreeMap::new();
        let (cuts, _) = self.read_rest(|log, reader| {
            let state = read_log(reader, Vec::new, || Some(heap(log)))?;
            Ok(state.map(|state| states.entry(log).or_insert(state).head))
        })?;
        states.extend([(Publisher::Registry, self.registry), (Publisher::Cuts, cuts)]);
        Ok((self.header, states))
    }

    /// Writes each log to the disks that are to have a replica of it here, which must be empty. The `catalog` is one from
    /// [`Catalog::restore`].
    pub fn restore(mut self, catalog: &Catalog, disks_of: impl Fn(Publisher) -> Vec<Arc<dyn Disk>>) -> io::Result<()> {
        let replicas = |log| {
            Vec::from_iter(
                disks_of(log).into_iter().map(|disk| NewReplica::new(LogFiles::new(disk, name(catalog, log)))),
            )
        };
        let write = |log, state: State| {
            copy_pages(state.into_image().into_pages(catalog.format), &mut replicas(log), || None).map(drop)
        };
        let copy = |log, reader: &mut R| Ok(read_log(reader, || replicas(log), || None)?.map(|state| state.head));
        let (mut cuts, mut heads) = self.read_rest(copy)?;
        append(&mut self.registry, &Command::SetCatalog(CatalogChange::to(catalog)));
        heads.push((slot(Publisher::Registry), self.registry.head));
        // The new cluster uses versions of the catalog again, and no archive follows it yet.
        if let StateMachine::Cuts(cuts) = &mut cuts.machine {
            cuts.required_catalog = 0;
            cuts.archives.clear();
            cuts.replaces = None;
        }
        append(
            &mut cuts,
            &CutEntry { begins: Begins::Epoch(self.header.id), heads, marks_13: true, ..CutEntry::default() },
        );
        write(Publisher::Registry, self.registry)?;
        write(Publisher::Cuts, cuts)
    }

    /// Has each source's pages read, which gives its head if it has any. Returns the cut log's state, with the slots and heads of the logs that end elsewhere than it says.
    fn read_rest(
        &mut self,
        mut read_source: impl FnMut(Publisher, &mut R) -> io::Result<Option<Head>>,
    ) -> io::Result<(State, Vec<(usize, Head)>)> {
        let mut saved = BTreeMap::from([(slot(Publisher::Registry), self.registry.head)]);
        for log in (0..self.header.sources).map(SourceId).map(Publisher::Source) {
            saved.extend(read_source(log, &mut self.reader)?.map(|head| (slot(log), head)));
        }
        let state = read_state(&mut self.reader)?;
        let StateMachine::Cuts(cuts) = &state.machine else { return Err(invalid("it has no cut log")) };
        // A cut may end within a batch, which is saved whole.
        if saved.iter().any(|(&slot, &head)| cuts.head(slot).end != head.end || cuts.head(slot) > head) {
            return Err(invalid("its logs are not of one cut"));
        }
        let unsaved = Vec::from_iter((0..cuts.heads.len()).filter(|slot| !saved.contains_key(slot)));
        if unsaved.iter().any(|&slot| cuts.head(slot).position.0 > 0) {
            return Err(invalid("it lacks a source that was added while it was taken"));
        }
        // The log of a source that was only staged begins anew.
        let unsaved = unsaved.into_iter().map(|slot| (slot, Head::default()));
        let heads = unsaved.chain(saved.into_iter().filter(|&(slot, head)| cuts.head(slot) != head)).collect();
        match self.reader.read(&mut [0])? {
            0 => Ok((state, heads)),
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
    /// Its cut, with the history.
    #[serde(skip)]
    pub point: Point,
    /// A branch of each cluster that its restore replaces.
    #[serde(skip)]
    pub predecessors: Vec<BranchId>,
}

/// The cut at which the cut log has a state.
pub(crate) fn point_of(state: &State) -> io::Result<Point> {
    match &state.machine {
        &StateMachine::Cuts(Cuts { epoch: Some(epoch), cut, time, ref lineage, .. }) => {
            Ok(Point { epoch, cut, branch: lineage.branch_at(cut), time })
        }
        _ => Err(invalid("it has no cut")),
    }
}

/// The catalog in a state of the registry, which was saved with this header.
pub(crate) fn catalog_of(registry: &State, header: &Header) -> io::Result<Catalog> {
    let StateMachine::Registry(machine) = &registry.machine else { return Err(invalid("it has no registry")) };
    let StoredCatalog { tag, bytes, .. } = &machine.catalog.stored;
    let mut catalog = Catalog::decode(if tag.version == 0 { &header.catalog } else { bytes }, None).map_err(invalid)?;
    catalog.version = tag.version;
    Ok(catalog)
}

/// The state in some pages, with its rows in a heap.
pub(crate) fn state_of(pages: Vec<Bytes>, heap: impl FnMut() -> Option<Heap>) -> io::Result<State> {
    copy_pages(pages.into_iter().map(Ok), &mut [], heap)
}

fn read_state(reader: &mut impl Read) -> io::Result<State> {
    read_log(reader, Vec::new, || None)?.ok_or_else(|| invalid("it is damaged: a log has no state"))
}

/// Checks the next log's pages, if it has any, and copies them to its new replicas. Gives its state, which has a source's rows
/// only with a `heap`.
fn read_log(
    reader: &mut impl Read,
    replicas: impl FnOnce() -> Vec<NewReplica>,
    heap: impl FnMut() -> Option<Heap>,
) -> io::Result<Option<State>> {
    let records = std::iter::repeat_with(|| read_record(reader));
    let mut pages = records.take_while(|page| !page.as_ref().is_ok_and(Bytes::is_empty)).peekable();
    match pages.peek() {
        None => Ok(None),
        Some(Ok(first)) if !Page::is_begin(first) => {
            copy_pages(read_earlier_format(pages)?.into_image().into_pages(FORMAT), &mut replicas(), heap).map(Some)
        }
        Some(_) => copy_pages(pages, &mut replicas(), heap).map(Some),
    }
}

/// Before format 10, a log's pages are the pieces of one value, and then a checksum.
fn read_earlier_format(pages: impl Iterator<Item = io::Result<Bytes>>) -> io::Result<State> {
    let mut bytes = Vec::new();
    for page in pages {
        bytes.extend_from_slice(&page?);
    }
    let checked = bytes.split_last_chunk().filter(|(value, checksum)| xxh3_64(value).to_le_bytes() == **checksum);
    bytes.truncate(checked.ok_or_else(|| invalid("it is damaged: a log's checksum is wrong"))?.0.len());
    Ok(read_unpaged(A_LOG, bytes, Some(Heap::default())).map_err(unreadable)?.0)
}

fn copy_pages(
    pages: impl Iterator<Item = io::Result<Bytes>>,
    replicas: &mut [NewReplica],
    mut heap: impl FnMut() -> Option<Heap>,
) -> io::Result<State> {
    let (mut assembler, mut state, misplaced) = (None, None, || invalid("it is damaged: a log lacks a page"));
    for bytes in pages {
        let bytes = bytes?;
        let page = Page::decode(A_LOG, &bytes).map_err(unreadable)?;
        let fits = match page {
            Page::Begin(..) => true,
            Page::Held(_) => state.is_some(),
            _ => assembler.is_some(),
        };
        if !fits {
            return Err(misplaced());
        }
        replicas.iter_mut().try_for_each(|replica| replica.take(&page, &bytes))?;
        match (page, assembler.take()) {
            (Page::Begin(.., outline), _) => (assembler, state) = (Some(Assembler::new(A_LOG, outline, heap())), None),
            (Page::End, Some(whole)) => state = Some(whole.finish().map_err(unreadable)?.state),
            (page, Some(partial)) => assembler.insert(partial).take(page, None).map_err(unreadable)?,
            (_, None) => {}
        }
    }
    replicas.iter_mut().try_for_each(NewReplica::sync)?;
    state.ok_or_else(misplaced)
}

/// A log on an empty disk, which begins at a state and may go on with some committed entries.
struct NewReplica {
    files: LogFiles,
    /// A log without entries has none.
    snapshot: Option<(Snapshot, EntryId)>,
    store: Option<LogStore>,
}

impl NewReplica {
    fn new(files: LogFiles) -> Self {
        NewReplica { files, snapshot: None, store: None }
    }

    fn take(&mut self, page: &Page, bytes: &[u8]) -> io::Result<()> {
        if let Page::Held(entries) = page {
            let store = match &mut self.store {
                Some(store) => store,
                none => none.insert(LogStore::recover(self.files.clone(), self.snapshot.clone())?),
            };
            let entries = EntryRange::decode(entries).map_err(invalid)?;
            store.append(entries);
            return store.archive_through(store.end().index);
        }
        if let Page::Begin(.., outline) = page {
            self.snapshot.take().map_or(Ok(()), |(voided, _)| voided.remove())?;
            let base = outline.head.end;
            self.snapshot =
                (base.index > 0).then(|| Snapshot::create(&self.files, base.index, 0)).transpose()?.zip(Some(base));
        }
        self.snapshot.iter().try_for_each(|(snapshot, _)| snapshot.append(bytes))
    }

    fn sync(&mut self) -> io::Result<()> {
        if let Some(store) = &mut self.store {
            store.checkpoint(store.end().index)?.1.iter().try_for_each(|archive| archive.sync())?;
        }
        self.snapshot.as_ref().map_or_else(|| self.files.disk.sync_names(), |(snapshot, _)| snapshot.sync())
    }
}

/// Without the advice for a server's folder.
fn unreadable(error: io::Error) -> io::Error {
    match error.downcast::<Unreadable>() {
        Ok(Unreadable { why, .. }) => invalid(format!("a log is unreadable: {why}")),
        Err(other) => other,
    }
}

/// Applies one more entry, as if its last leader had.
pub(crate) fn append(state: &mut State, entry: &impl LogEntry) {
    let end = EntryId { index: state.head.end.index + 1, term: state.head.end.term.max(1) };
    state.apply(end, &encode_entry(entry), &mut Effects::default()).expect("only a source reads files");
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

pub(crate) fn invalid(reason: impl Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason.to_string())
}
