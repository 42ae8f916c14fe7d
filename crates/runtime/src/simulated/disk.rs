//! A folder in memory that knows what has been synced, and so what a loss of power may do to it.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use fastrand::Rng;

use crate::{Disk, File};

const CAPACITY: u64 = 1 << 40;

/// One node's disk. Its own methods are for tests, and those that change files suit a node that is down.
pub struct SimulatedDisk(Arc<Mutex<State>>);

/// The files of a disk by name, as they were at some time.
pub type Image = BTreeMap<String, Vec<u8>>;

/// A snapshot of a disk's volume. Unlike a copy of its files, it keeps their birth times.
#[derive(Clone)]
pub struct Snapshot(BTreeMap<String, (Vec<u8>, u64)>);

type Inode = Arc<Mutex<Content>>;
type Names = BTreeMap<String, Inode>;
/// A name that went, and one that came.
type Renaming = (Option<String>, Option<(String, Inode)>);

struct State {
    rng: Rng,
    names: Names,
    synced_names: Names,
    /// Each change of names since then.
    renamings: Vec<Renaming>,
    size: u64,
    /// What others have left of that.
    capacity: u64,
    volume: Option<u64>,
    /// How many operations have changed something.
    operations: u64,
    bytes_read: usize,
    /// While a job runs, the operations since it began, which its syncs may have missed.
    overtaken: Range<u64>,
    /// The operation at which the power fails.
    power_until: u64,
    next_sync_fails: bool,
    /// The birth time of the youngest file. It begins at random, so that two disks share none.
    clock: u64,
}

#[derive(Default)]
struct Content {
    bytes: Vec<u8>,
    born: u64,
    /// How many of the bytes are safe.
    synced: usize,
    /// How many have been kept or written back, which promises nothing.
    kept: usize,
    /// How far zeros follow the bytes, and how far they safely do.
    extent: usize,
    synced_extent: usize,
    /// What safely followed them, until a truncation that has not been synced.
    truncated: Vec<u8>,
    /// The operation and the offset of each write since the last sync.
    writes: Vec<(u64, usize)>,
    /// What a sync has failed to save. The cache has it, and the disk has zeros there.
    only_cached: Vec<Range<usize>>,
    /// The offset of a byte that cannot be read.
    bad_sector: Option<usize>,
}

struct SimulatedFile {
    disk: Arc<Mutex<State>>,
    content: Inode,
    has_extended: AtomicBool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a world has one thread")
}

impl SimulatedDisk {
    /// An empty disk, which a test may also use without a world.
    pub fn new(seed: u64) -> Self {
        SimulatedDisk(Arc::new(Mutex::new(State {
            rng: Rng::with_seed(seed),
            names: Names::new(),
            synced_names: Names::new(),
            renamings: Vec::new(),
            size: CAPACITY,
            capacity: CAPACITY,
            volume: None,
            operations: 0,
            bytes_read: 0,
            overtaken: 0..0,
            power_until: u64::MAX,
            next_sync_fails: false,
            clock: Rng::with_seed(seed).u64(..1 << 48),
        })))
    }

    /// A copy of its files, as a backup would take it.
    pub fn image(&self) -> Image {
        lock(&self.0).names.iter().map(|(name, content)| (name.clone(), lock(content).extended())).collect()
    }

    /// Replaces all of its files by copies, durably.
    pub fn restore(&self, image: Image) {
        let born = lock(&self.0).next_birth();
        self.roll_back(Snapshot(image.into_iter().map(|(name, bytes)| (name, (bytes, born))).collect()));
    }

    /// A snapshot of its volume.
    pub fn snapshot(&self) -> Snapshot {
        let file = |content: MutexGuard<'_, Content>| (content.extended(), content.born);
        Snapshot(lock(&self.0).names.iter().map(|(name, content)| (name.clone(), file(lock(content)))).collect())
    }

    /// Takes its volume back to a snapshot, durably.
    pub fn roll_back(&self, Snapshot(files): Snapshot) {
        let content = |(bytes, born): (Vec<u8>, u64)| {
            Arc::new(Mutex::new(Content { synced: bytes.len(), bytes, born, ..Content::default() }))
        };
        let mut state = lock(&self.0);
        state.names = files.into_iter().map(|(name, file)| (name, content(file))).collect();
        state.sync_names();
    }

    /// Removes all of its files.
    pub fn wipe(&self) {
        self.restore(Image::new());
    }

    /// Damages one file that is not empty: flips a bit, zeroes a stretch, cuts it short or removes it.
    pub fn corrupt(&self) {
        let State { rng, names, synced_names, .. } = &mut *lock(&self.0);
        let written: Vec<_> = names.iter().filter(|(_, content)| !lock(content).bytes.is_empty()).collect();
        let Some((name, content)) = rng.choice(written).map(|(name, content)| (name.clone(), content.clone())) else {
            return;
        };
        let Content { bytes, synced, extent, synced_extent, .. } = &mut *lock(&content);
        let at = rng.usize(..bytes.len());
        let end = rng.usize(at + 1..=bytes.len());
        match rng.u8(..4) {
            0 => bytes[at] ^= 1 << rng.u8(..8),
            1 => bytes[at..end].fill(0),
            2 => {
                bytes.truncate(at);
                (*extent, *synced_extent) = (0, 0);
            }
            _ => drop((names.remove(&name), synced_names.remove(&name))),
        }
        *synced = bytes.len().min(*synced);
        tracing::debug!("{name} is damaged, at about byte {at}");
    }

    /// The size of all of its files.
    pub fn used_bytes(&self) -> u64 {
        lock(&self.0).used_bytes()
    }

    /// How much has ever been read from it.
    pub fn bytes_read(&self) -> usize {
        lock(&self.0).bytes_read
    }

    /// Makes it a disk of this size, which has nothing on it but these files.
    pub fn resize(&self, bytes: u64) {
        let mut state = lock(&self.0);
        (state.size, state.capacity) = (bytes, bytes);
    }

    /// Has it say that it is on this volume. It is for the caller to limit its free bytes as the others fill that.
    pub fn put_on_volume(&self, volume: u64) {
        lock(&self.0).volume = Some(volume);
    }

    /// Lets only so many more bytes be written, as if something else had filled it; or with `None` as many as fit.
    pub fn limit_free_bytes(&self, free: Option<u64>) {
        let mut state = lock(&self.0);
        state.capacity = free.map_or(state.size, |free| state.used_bytes() + free);
    }

    /// Makes every read fail that includes this byte of a file, until [`SimulatedDisk::mend_sectors`].
    pub fn spoil_sector(&self, name: &str, offset: usize) {
        lock(&lock(&self.0).names[name]).bad_sector = Some(offset);
    }

    /// Makes all of its files readable again.
    pub fn mend_sectors(&self) {
        lock(&self.0).names.values().for_each(|content| lock(content).bad_sector = None);
    }

    /// Makes the next [`File::sync`] fail, and lose what it should have saved: at once, or as on Linux only once the cache is gone.
    pub fn fail_next_sync(&self) {
        lock(&self.0).next_sync_fails = true;
    }

    /// Fails to save all that has not been synced, which stays readable. That suits a node that has ended for this error.
    pub fn fail_writeback(&self) {
        let State { rng, names, .. } = &mut *lock(&self.0);
        names.values().for_each(|content| lock(content).fail_writeback(rng));
    }

    /// Cuts the power in the midst of a step, once so many more operations have changed the disk. Its node restarts.
    pub fn lose_power_after(&self, operations: u64) {
        let mut state = lock(&self.0);
        state.power_until = state.operations + operations + 1;
    }

    /// Takes back every fault that has yet to strike, and the limit on its size.
    pub fn repair(&self) {
        let mut state = lock(&self.0);
        state.capacity = state.size;
        state.power_until = u64::MAX;
        state.next_sync_fails = false;
    }

    /// Undoes some of the changes of names, and drops or tears some of the writes, that have not been synced.
    pub fn lose_power(&self) {
        let mut state = lock(&self.0);
        let State { rng, names, synced_names, renamings, .. } = &mut *state;
        let in_order = rng.bool();
        let kept = rng.usize(..=renamings.len());
        for (index, (went, came)) in renamings.drain(..).enumerate() {
            if if in_order { index < kept } else { rng.bool() } {
                // A file has one name, even if an earlier renaming of it is among those undone.
                let moved = |content: &_| came.as_ref().is_some_and(|(_, came)| Arc::ptr_eq(came, content));
                synced_names.retain(|name, content| Some(name) != went.as_ref() && !moved(content));
                synced_names.extend(came);
            }
        }
        names.clone_from(synced_names);
        for content in names.values() {
            lock(content).tear(rng);
        }
        state.power_until = u64::MAX;
    }

    /// A loss of power on a file system with a journal, which has every name, and of the bytes just those that were kept or synced.
    pub fn lose_all_that_was_not_kept(&self) {
        for content in lock(&self.0).names.values() {
            let Content { bytes, synced, kept, .. } = &mut *lock(content);
            bytes.truncate(*synced.max(kept));
        }
        self.roll_back(self.snapshot());
    }

    pub(super) fn lost_power(&self) -> bool {
        let state = lock(&self.0);
        state.operations >= state.power_until
    }

    pub(super) fn operations(&self) -> u64 {
        lock(&self.0).operations
    }

    /// Runs a job as if it had been under way ever since the disk had seen `began` operations.
    pub(super) fn run_job(&self, began: u64, work: impl FnOnce()) {
        let now = self.operations();
        lock(&self.0).overtaken = began + 1..now + 1;
        work();
        lock(&self.0).overtaken = 0..0;
    }
}

impl State {
    /// Counts an operation that changes something.
    fn operate(&mut self) -> io::Result<()> {
        self.operations += 1;
        if self.operations < self.power_until { Ok(()) } else { Err(io::Error::other("the power is gone")) }
    }

    fn next_birth(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|content| lock(content).bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        if self.capacity == CAPACITY { CAPACITY } else { self.capacity.saturating_sub(self.used_bytes()) }
    }

    fn sync_names(&mut self) {
        self.synced_names = self.names.clone();
        self.renamings.clear();
    }
}

impl Content {
    fn size(&self) -> usize {
        self.bytes.len().max(self.extent)
    }

    /// The bytes and zeros in a range, unless that goes beyond the end.
    fn get(&self, range: Range<usize>) -> Option<Vec<u8>> {
        (range.end <= self.size()).then(|| {
            let (mut all, written) = (vec![0; range.len()], self.bytes.len());
            let bytes = &self.bytes[range.start.min(written)..range.end.min(written)];
            all[..bytes.len()].copy_from_slice(bytes);
            all
        })
    }

    fn extended(&self) -> Vec<u8> {
        self.get(0..self.size()).expect("all of it")
    }

    /// Leaves what is safe, and some of the rest: none, all, a prefix, or a prefix with a hole or noise in it.
    fn tear(&mut self, rng: &mut Rng) {
        self.drop_cache();
        let Content { mut bytes, synced, truncated, bad_sector, born, extent, synced_extent, .. } =
            std::mem::take(self);
        self.extent = if synced_extent < extent && rng.bool() { extent } else { synced_extent };
        self.synced_extent = self.extent;
        match rng.u8(..5) {
            0 | 1 => drop(bytes.splice(synced.., truncated)),
            2 => {}
            kind => {
                bytes.truncate(rng.usize(synced..=bytes.len()));
                let start = rng.usize(synced..=bytes.len());
                let end = if kind == 3 { start } else { rng.usize(start..=bytes.len()) };
                if rng.bool() { bytes[start..end].fill(0) } else { rng.fill(&mut bytes[start..end]) }
            }
        }
        self.synced = bytes.len();
        self.bytes = bytes;
        (self.bad_sector, self.born) = (bad_sector, born);
    }

    /// Takes what has not been synced for saved, though the disk lacks it from somewhere on.
    fn fail_writeback(&mut self, rng: &mut Rng) {
        let (start, end) = (rng.usize(self.synced..=self.bytes.len()), self.bytes.len());
        self.only_cached.push(if rng.bool() { self.synced } else { start }..end);
        self.synced = end;
        self.truncated.clear();
        self.writes.clear();
    }

    fn drop_cache(&mut self) {
        for range in self.only_cached.drain(..) {
            self.bytes.iter_mut().take(range.end).skip(range.start).for_each(|byte| *byte = 0);
        }
    }
}

impl Disk for SimulatedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).names.keys().cloned().collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = lock(&self.0);
        if !state.names.contains_key(name) {
            state.operate()?;
            let content = Arc::new(Mutex::new(Content { born: state.next_birth(), ..Content::default() }));
            state.names.insert(name.to_owned(), content.clone());
            state.renamings.push((None, Some((name.to_owned(), content))));
        }
        Ok(Arc::new(SimulatedFile {
            disk: self.0.clone(),
            content: state.names[name].clone(),
            has_extended: false.into(),
        }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.operate()?;
        let content = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), content.clone());
        state.renamings.push((Some(from.to_owned()), Some((to.to_owned(), content))));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.operate()?;
        if state.names.remove(name).is_some() {
            state.renamings.push((Some(name.to_owned()), None));
        }
        Ok(())
    }

    fn birth_time(&self, name: &str) -> io::Result<Option<Duration>> {
        let born = lock(lock(&self.0).names.get(name).ok_or(io::ErrorKind::NotFound)?).born;
        Ok(Some(Duration::from_nanos(born)))
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.operate().map(|()| state.sync_names())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(lock(&self.0).free_bytes())
    }

    fn volume(&self) -> Option<u64> {
        lock(&self.0).volume
    }
}

impl File for SimulatedFile {
    fn size(&self) -> u64 {
        let content = lock(&self.content);
        (if self.has_extended.load(Ordering::Relaxed) { content.bytes.len() } else { content.size() }) as u64
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut disk = lock(&self.disk);
        disk.operate()?;
        let fits = disk.free_bytes().min(bytes.len() as u64) as usize;
        let end = self.size() as usize;
        let Content { bytes: written, writes, .. } = &mut *lock(&self.content);
        writes.push((disk.operations, written.len()));
        written.resize(end, 0);
        written.extend_from_slice(&bytes[..fits]);
        if fits == bytes.len() { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    fn extend(&self, extent: u64) -> io::Result<()> {
        lock(&self.disk).operate()?;
        self.has_extended.store(true, Ordering::Relaxed);
        let mut content = lock(&self.content);
        content.extent = content.extent.max(extent as usize);
        Ok(())
    }

    fn read(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        lock(&self.disk).bytes_read += length;
        let content = lock(&self.content);
        let range = offset as usize..offset as usize + length;
        if content.bad_sector.is_some_and(|bad| range.contains(&bad)) {
            return Err(rustix::io::Errno::IO.into());
        }
        content.get(range).map(Bytes::from).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    /// Some places are never in the cache.
    fn read_cached(&self, offset: u64, length: usize) -> Option<Bytes> {
        self.read(offset, length).ok().filter(|_| offset % 5 != 1)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        lock(&self.disk).operate()?;
        let Content { bytes, synced, truncated, writes, only_cached, extent, kept, .. } = &mut *lock(&self.content);
        let size = size as usize;
        (*extent, *kept) = (size.min(*extent), size.min(*kept));
        if size < *synced {
            truncated.splice(..0, bytes[size..*synced].iter().copied());
            *synced = size;
        }
        bytes.truncate(size);
        writes.retain(|&(_, offset)| offset < size);
        only_cached.iter_mut().for_each(|range| range.end = range.end.min(size));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = lock(&self.disk);
        disk.operate()?;
        let mut content = lock(&self.content);
        if std::mem::take(&mut disk.next_sync_fails) {
            if disk.rng.u8(..3) == 0 {
                content.tear(&mut disk.rng)
            } else {
                content.fail_writeback(&mut disk.rng)
            }
            return Err(io::Error::other("the disk failed to sync"));
        }
        let missed =
            content.writes.iter().rev().take_while(|(operation, _)| disk.overtaken.contains(operation)).count();
        let saved = content.writes.len() - missed;
        content.writes.drain(..saved);
        content.synced = content.writes.first().map_or(usize::MAX, |&(_, offset)| offset).min(content.bytes.len());
        content.truncated.clear();
        content.synced_extent = content.extent;
        Ok(())
    }

    fn start_writeback(&self, offset: u64, length: u64) {
        let Content { bytes, synced, kept, .. } = &mut *lock(&self.content);
        if offset as usize <= *synced.max(kept) {
            *kept = bytes.len().min((offset + length) as usize).max(*kept);
        }
    }

    fn keep(&self) {
        self.start_writeback(0, self.size());
    }

    fn write_back(&self) -> io::Result<()> {
        self.keep();
        Ok(())
    }

    fn evict(&self) -> io::Result<()> {
        self.sync().map(|()| lock(&self.content).drop_cache())
    }
}
