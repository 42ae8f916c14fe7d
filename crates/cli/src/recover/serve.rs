//! Lets `recover` read a log server's folder, whatever the server is doing or waiting for. Nothing is changed.
//!
//! A listing opens all files between two turns of the server. They only grow at their ends, and can be read after they are
//! removed. The zeros that the write-ahead log has yet to fill stay zeros. So the copy is what a crash at that moment would have left.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    fs,
    fs::File,
    io, mem,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use cutwater_log::{LogServer, Salvage};
use cutwater_protocol::{
    Waiting,
    files::{FileReply, FileRequest},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, Role, Service, decode, process::FileDisk};
use cutwater_topology::{Catalog, Reconfigure};

const PAGE_BYTES: u64 = 1 << 20;

/// The files that a folder had at one moment, with `None` for one that could not be opened.
pub struct OpenFolder {
    files: BTreeMap<String, Option<OpenFile>>,
    is_whole: bool,
    is_serving: bool,
}

struct OpenFile {
    file: File,
    size: u64,
    /// From here on it had only zeros.
    filled: u64,
}

impl OpenFile {
    fn open(folder: &Path, name: &str) -> io::Result<OpenFile> {
        let file = File::open(folder.join(name))?;
        let filled = cutwater_log::is_padded(name).then(|| start_of_padding(&file).ok()).flatten();
        // Taken last, as what is filled may name a size that the file has only just got.
        let size = file.metadata()?.len();
        Ok(OpenFile { file, size, filled: filled.unwrap_or(size) })
    }

    fn page(&self, offset: u64) -> io::Result<Vec<u8>> {
        let is_filled = offset < self.filled;
        let end = if is_filled { self.filled } else { self.size };
        let mut page = vec![0; end.saturating_sub(offset).min(PAGE_BYTES) as usize];
        if is_filled {
            let read = self.file.read_at(&mut page, offset)?;
            page.truncate(read);
        }
        Ok(page)
    }
}

fn start_of_padding(file: &File) -> io::Result<u64> {
    let mut end = file.metadata()?.len();
    while end > 0 {
        let mut page = vec![0; end.min(PAGE_BYTES) as usize];
        end -= page.len() as u64;
        file.read_exact_at(&mut page, end)?;
        if let Some(last) = page.iter().rposition(|&byte| byte != 0) {
            return Ok(end + last as u64 + 1);
        }
    }
    Ok(0)
}

impl OpenFolder {
    pub fn open(folder: &Path, is_serving: bool) -> io::Result<OpenFolder> {
        let mut files = BTreeMap::new();
        let mut entries = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
        // A batch may be under way, so the record of a write-ahead log's length must come before that file.
        entries.sort_by_key(|entry| Reverse(entry.file_name()));
        for entry in entries {
            let name = entry.file_name().to_string_lossy().into_owned();
            if cutwater_log::is_worth_copying(&name) && !entry.path().is_dir() {
                match OpenFile::open(folder, &name) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    opened => _ = files.insert(name, opened.ok()),
                }
            }
        }
        Ok(OpenFolder { files, is_whole: cutwater_log::is_whole(&FileDisk::open(folder)?), is_serving })
    }

    pub fn answer(&self, request: FileRequest) -> FileReply {
        let FileRequest::Read { name, offset } = request else {
            return FileReply::Listing {
                names: self.files.keys().cloned().collect(),
                is_whole: self.is_whole,
                is_serving: self.is_serving,
            };
        };
        let Some(Some(file)) = self.files.get(&name) else { return FileReply::Unreadable };
        file.page(offset).map_or(FileReply::Unreadable, |page| FileReply::Page(page.into()))
    }
}

/// What runs in a log server's folder.
pub trait LogRole: Reconfigure {
    /// Whether the other servers have admitted it, and it has caught up with them.
    fn is_serving(&self) -> bool {
        false
    }
}

impl LogRole for LogServer {
    fn is_serving(&self) -> bool {
        !self.is_recovering() && self.waiting().is_none()
    }
}

impl LogRole for Salvage {}
impl LogRole for Stopped {}

/// A log server's role, and beside it the links of `Service::Files`.
pub struct ServingFiles {
    role: Box<dyn LogRole>,
    folder: PathBuf,
    readers: BTreeMap<Link, OpenFolder>,
}

impl ServingFiles {
    pub fn new(role: Box<dyn LogRole>, folder: PathBuf) -> Self {
        ServingFiles { role, folder, readers: BTreeMap::new() }
    }
}

impl Role for ServingFiles {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, event) {
            (Service::Files, Event::Closed) => _ = self.readers.remove(&link),
            (Service::Files, Event::Received(message)) => {
                let request = decode(&message)?;
                if let FileRequest::List = request {
                    self.readers.remove(&link);
                    self.readers
                        .extend(OpenFolder::open(&self.folder, self.role.is_serving()).map(|folder| (link, folder)));
                }
                match self.readers.get(&link) {
                    Some(folder) => io.send(link, &folder.answer(request)),
                    None => io.close(link),
                }
            }
            (_, event) => return self.role.handle(io, link, event),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        match self.role.poll(io) {
            Err(reason @ Fatal::NeedsRecovery(_)) => {
                // To drop it might be to wait for its threads.
                mem::forget(mem::replace(&mut self.role, Box::new(Stopped::by(&reason))));
                Ok(Instant::NEVER)
            }
            polled => polled,
        }
    }
}

impl Reconfigure for ServingFiles {
    fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        self.role.reconfigure(io, catalog)
    }

    fn hand_over(&mut self, io: &mut dyn Io) -> bool {
        self.role.hand_over(io)
    }
}

/// In place of a log server that has failed with [`Fatal::NeedsRecovery`], until another catalog comes. It tells `status` why.
pub struct Stopped(Waiting);

impl Stopped {
    pub fn by(reason: &Fatal) -> Stopped {
        tracing::error!("{reason}");
        Stopped(Waiting::ForOperator(reason.to_string()))
    }
}

impl Role for Stopped {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, event) {
            (Service::Waiting, Event::Received(_)) => io.send(link, &Some(&self.0)),
            _ => io.close(link),
        }
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(Instant::NEVER)
    }
}

impl Reconfigure for Stopped {
    fn reconfigure(&mut self, _: &mut dyn Io, _: &Arc<Catalog>) -> Result<(), Fatal> {
        Err(Fatal::Salvaged("another catalog has come"))
    }
}
