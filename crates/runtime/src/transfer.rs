//! Copies files of derived data from a *donor*, which goes on working meanwhile.
//!
//! The donor opens all files at one moment, so what arrives is what a kill at that moment would have left. The receiver treats it so:
//! it checks the files as it would its own. A transfer only ever saves time, and any failure means that nothing has come.
//!
//! The receiver asks for each piece, and for [`WINDOW`] at most at a time.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Disk, Event, Fatal, File, Instant, Io, Link, NodeId, Service, decode_positional, kib};

/// The donor reads and sends a piece on its role's thread, in about a tenth of a millisecond.
const PIECE_BYTES: u64 = kib(256) as u64;
const WINDOW: usize = 16;
/// A donor is given up if it has sent nothing for so long.
const SILENCE: Duration = Duration::from_secs(3);
/// A receiver is given up after so long. The donor's open files keep their room on its disk.
const RECEIVER_SILENCE: Duration = Duration::from_secs(30);
/// A file has this before its name until all have come.
const DRAFT: &str = "fetching.";
/// Says that a folder has once been filled from a donor.
const MARK: &str = "fetched";

/// What a receiver asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// All that another copy of the same node needs in order to go on where the donor is.
    Folder,
    /// A program's latest image, for its next version.
    Image,
}

#[derive(Serialize, Deserialize)]
enum Request {
    Begin(Want),
    Piece,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    /// The names and the lengths.
    Files(Vec<(String, u64)>),
    Piece(Bytes),
}

/// The first so many bytes of a file.
pub struct Prefix {
    /// Its name at the donor.
    pub name: String,
    /// The file.
    pub file: Arc<dyn File>,
    /// How many.
    pub length: u64,
}

impl Prefix {
    /// All that a file has now.
    pub fn whole(disk: &dyn Disk, name: String) -> io::Result<Prefix> {
        disk.open(&name).map(|file| Prefix { length: file.size(), file, name })
    }
}

/// A donor's side of its transfers.
#[derive(Default)]
pub struct Donations(BTreeMap<Link, Donation>);

struct Donation {
    /// Those that have yet to be sent whole, and how much of the first has been.
    files: VecDeque<Prefix>,
    offset: u64,
    asked: Instant,
}

impl Donations {
    /// Takes an event on a link of `Service::Transfer` that another node dialed. `offer` gives the files, those first that name others.
    pub fn handle(
        &mut self,
        io: &mut dyn Io,
        (link, event): (Link, Event),
        offer: impl FnOnce(&dyn Disk, Want) -> io::Result<Vec<Prefix>>,
    ) -> Result<(), Fatal> {
        let Event::Received(message) = event else {
            self.0.remove(&link);
            return Ok(());
        };
        let reply = match decode_positional(&message)? {
            Request::Begin(want) => offer(&*io.disk(), want).map(|mut files| {
                files.retain(|it| it.length > 0);
                let listed = files.iter().map(|it| (it.name.clone(), it.length)).collect();
                self.0.insert(link, Donation { files: files.into(), offset: 0, asked: io.now() });
                Some(Reply::Files(listed))
            }),
            Request::Piece => self.0.get_mut(&link).map_or(Ok(None), |donation| donation.next_piece(io.now())),
        };
        match reply {
            Ok(reply) => reply.iter().for_each(|reply| io.send_positional(link, reply)),
            Err(_) => {
                self.0.remove(&link);
                io.close(link);
            }
        }
        Ok(())
    }

    /// Whether files have been offered on a link.
    pub fn has(&self, link: Link) -> bool {
        self.0.contains_key(&link)
    }

    /// Ends the transfers whose receivers have stalled.
    pub fn poll(&mut self, io: &mut dyn Io) {
        let now = io.now();
        self.0.extract_if(.., |_, it| now - it.asked >= RECEIVER_SILENCE).for_each(|(link, _)| io.close(link));
    }
}

impl Donation {
    fn next_piece(&mut self, now: Instant) -> io::Result<Option<Reply>> {
        let Some(&Prefix { ref file, length, .. }) = self.files.front() else { return Ok(None) };
        let piece = file.read(self.offset, (length - self.offset).min(PIECE_BYTES) as usize)?;
        (self.offset, self.asked) = ((self.offset + piece.len() as u64) % length, now);
        self.files.pop_front_if(|_| self.offset == 0);
        Ok(Some(Reply::Piece(piece)))
    }
}

/// A receiver's side: asks some donors in turn, until one has sent its files.
pub struct Fetch {
    want: Want,
    donors: VecDeque<NodeId>,
    /// So many bytes of the disk must stay free.
    reserve: u64,
    /// That to the donor which is being asked, and until when it is waited for.
    link: Option<(Link, Instant)>,
    files: Vec<Prefix>,
    /// How many of those are whole.
    whole: usize,
}

/// How far a [`Fetch`] has come.
pub enum Fetched {
    /// It is to be polled again by then.
    Pending(Instant),
    /// No donor has sent anything.
    Nothing,
    /// These files, which are to be [installed](install) or [discarded](discard).
    Files(Vec<Prefix>),
}

impl Fetch {
    /// It begins when it is first polled.
    pub fn new(want: Want, donors: Vec<NodeId>, reserve: u64) -> Fetch {
        Fetch { want, donors: donors.into(), reserve, link: None, files: Vec::new(), whole: 0 }
    }

    /// One for a whole folder, unless that has been filled so before. A node that had to discard what it got would get the same again.
    pub fn of_folder(disk: &dyn Disk, donors: Vec<NodeId>, reserve: u64) -> Option<Fetch> {
        let is_unfilled = || disk.list().is_ok_and(|names| !names.iter().any(|name| name == MARK));
        (!donors.is_empty() && is_unfilled()).then(|| Fetch::new(Want::Folder, donors, reserve))
    }

    /// Takes an event on a link of `Service::Transfer` that this node dialed. `is_wanted` is asked once a donor offers so many bytes.
    pub fn handle(
        &mut self,
        io: &mut dyn Io,
        (link, event): (Link, Event),
        is_wanted: impl FnOnce(u64) -> bool,
    ) -> Result<(), Fatal> {
        if self.link.is_none_or(|(own, _)| own != link) {
            return Ok(());
        }
        let taken = match event {
            Event::Closed if self.is_whole() => Ok(()),
            Event::Closed => Err(io::ErrorKind::BrokenPipe.into()),
            Event::Received(message) => match decode_positional(&message)? {
                Reply::Files(listed) => self.begin(&*io.disk(), listed, is_wanted).map(|()| WINDOW),
                Reply::Piece(piece) => self.append(&piece).map(|()| 1),
            }
            .map(|more| (0..more).for_each(|_| io.send_positional(link, &Request::Piece))),
        };
        match taken {
            Ok(()) => self.link = Some((link, io.now() + SILENCE)),
            Err(_) => self.leave_donor(io),
        }
        Ok(())
    }

    fn begin(
        &mut self,
        disk: &dyn Disk,
        listed: Vec<(String, u64)>,
        is_wanted: impl FnOnce(u64) -> bool,
    ) -> io::Result<()> {
        let bytes = listed.iter().map(|(_, length)| length).sum::<u64>();
        let has_room = || disk.free_bytes().is_ok_and(|free| free >= self.reserve.saturating_add(bytes));
        if bytes == 0 || listed.iter().any(|(name, _)| name.contains('/')) || !has_room() || !is_wanted(bytes) {
            return Err(io::ErrorKind::NotFound.into());
        }
        for (name, length) in listed {
            self.files.push(Prefix { file: disk.create(&format!("{DRAFT}{name}"))?, name, length });
        }
        Ok(())
    }

    fn append(&mut self, piece: &[u8]) -> io::Result<()> {
        let Prefix { file, length, .. } = self.files.get(self.whole).ok_or(io::ErrorKind::InvalidData)?;
        file.append(piece)?;
        // All at once would hold up the syncs of the logs. An image for a revision is gone before the kernel writes it.
        if self.want == Want::Folder {
            file.start_writeback(file.size() - piece.len() as u64, piece.len() as u64);
        }
        self.whole += usize::from(file.size() >= *length);
        Ok(())
    }

    fn is_whole(&self) -> bool {
        self.whole > 0 && self.whole == self.files.len()
    }

    /// Drops what has come from the donor that is being asked.
    pub fn leave_donor(&mut self, io: &mut dyn Io) {
        self.link.take().into_iter().for_each(|(link, _)| io.close(link));
        discard(&*io.disk(), &std::mem::take(&mut self.files));
        self.whole = 0;
    }

    /// Once it has given anything but [`Fetched::Pending`], it is over.
    pub fn poll(&mut self, io: &mut dyn Io) -> Fetched {
        if self.is_whole() {
            let files = std::mem::take(&mut self.files);
            self.leave_donor(io);
            return Fetched::Files(files);
        }
        if let Some((_, deadline)) = self.link.filter(|&(_, deadline)| io.now() < deadline) {
            return Fetched::Pending(deadline);
        }
        self.leave_donor(io);
        let Some(donor) = self.donors.pop_front() else { return Fetched::Nothing };
        let link = io.connect(donor, Service::Transfer);
        io.send_positional(link, &Request::Begin(self.want));
        Fetched::Pending(self.link.insert((link, io.now() + SILENCE)).1)
    }
}

/// Gives fetched files their names, those last that name others.
pub fn install(disk: &dyn Disk, files: &[Prefix]) -> io::Result<()> {
    disk.open(MARK)?;
    files.iter().rev().try_for_each(|Prefix { name, .. }| disk.rename(&format!("{DRAFT}{name}"), name))
}

/// Removes fetched files. They can still be read.
pub fn discard(disk: &dyn Disk, files: &[Prefix]) {
    files.iter().for_each(|Prefix { name, .. }| _ = disk.remove(&format!("{DRAFT}{name}")));
}

/// Removes what an earlier process has left of a transfer.
pub fn clear(disk: &dyn Disk) {
    disk.list().iter().flatten().filter(|name| name.starts_with(DRAFT)).for_each(|name| _ = disk.remove(name));
}
