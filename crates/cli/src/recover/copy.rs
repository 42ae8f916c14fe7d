//! Copies one log server's folder, from the server or from a disk of this machine.

use std::{
    fs,
    fs::OpenOptions,
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use cutwater_protocol::{
    Waiting,
    files::{FileReply, FileRequest},
};
use cutwater_runtime::{
    Address, AddressBook, Clock, Event, Fatal, Instant, Io, Link, NodeId, ReconnectingLink, Role, Secrets, Service,
    decode,
    process::{ANY_CLUSTER, Config, Process},
};
use cutwater_topology::{FORMAT, this_build};

use super::serve::OpenFolder;

/// A server that has refused every link for this long is taken to be down, and not just restarting.
const REFUSED_FOR: Duration = Duration::from_secs(3);
/// The same for one that says nothing. It may be reading its logs back.
const SILENT_FOR: Duration = Duration::from_secs(20);

/// A copy that is being made.
pub struct Copy {
    folder: PathBuf,
    /// The files that are left, of which the last has come so far.
    left: Vec<String>,
    offset: u64,
    /// The files of which only the start could be read.
    pub unreadable: Vec<String>,
    pub is_of_whole_folder: bool,
    /// Why its server waits for the operator. That shows losses which the files do not, as of a folder that is a copy.
    pub reason: Option<String>,
    /// Whether its server had caught up at the listing, and waited for nothing then or at the end.
    pub is_serving: bool,
}

impl Copy {
    fn new(folder: &Path) -> Copy {
        Copy {
            folder: folder.to_owned(),
            left: Vec::new(),
            offset: 0,
            unreadable: Vec::new(),
            is_of_whole_folder: false,
            reason: None,
            is_serving: false,
        }
    }

    pub fn of_folder(from: &Path, to: &Path) -> Result<Copy> {
        let (source, mut copy, mut next) = (OpenFolder::open(from, false)?, Copy::new(to), Some(FileRequest::List));
        while let Some(request) = next {
            next = copy.take(source.answer(request))?;
        }
        Ok(copy)
    }

    /// `None` if the server does not answer to the end.
    pub fn of_server(server: NodeId, address: &Address, secrets: Secrets, to: &Path) -> Result<Option<Copy>> {
        let addresses = AddressBook::from_iter([(NodeId::SUPERVISOR, Address::default()), (server, address.clone())]);
        let mut process = Process::new(Config {
            me: NodeId::SUPERVISOR,
            addresses,
            listen: false,
            secrets,
            fingerprint: ANY_CLUSTER,
            build: this_build(FORMAT),
            format: FORMAT,
            dir: to.to_owned(),
            sockets: to.to_owned(),
        })?;
        let link = ReconnectingLink::new(server, Service::Files);
        let mut download =
            Download { copy: Copy::new(to), link, heard: process.now(), is_whole: false, has_ended: false };
        let stop = process.run(&mut download);
        if download.has_ended { Ok(download.is_whole.then_some(download.copy)) } else { Err(stop.into()) }
    }

    /// Takes a reply, and gives the next request unless the copy is whole. A listing begins it anew.
    fn take(&mut self, reply: FileReply) -> Result<Option<FileRequest>, Fatal> {
        match (reply, self.left.last()) {
            (FileReply::Listing { names, is_whole, is_serving }, _) if names.iter().all(|name| !name.contains('/')) => {
                fs::create_dir_all(&self.folder).and_then(|()| fs::remove_dir_all(&self.folder))?;
                fs::create_dir(&self.folder)?;
                *self = Copy { left: names, is_of_whole_folder: is_whole, is_serving, ..Copy::new(&self.folder) };
            }
            (FileReply::Page(page), Some(name)) => {
                OpenOptions::new().create(true).append(true).open(self.folder.join(name))?.write_all(&page)?;
                self.offset += page.len() as u64;
                if page.is_empty() {
                    (_, self.offset) = (self.left.pop(), 0);
                }
            }
            (FileReply::Unreadable, Some(_)) => {
                self.unreadable.extend(self.left.pop());
                self.offset = 0;
            }
            _ => return Err(Fatal::protocol("a log server has sent what was not asked for")),
        }
        Ok(self.left.last().map(|name| FileRequest::Read { name: name.clone(), offset: self.offset }))
    }
}

struct Download {
    copy: Copy,
    link: ReconnectingLink,
    heard: Instant,
    is_whole: bool,
    has_ended: bool,
}

impl Role for Download {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, event) {
            (Service::Files, Event::Received(message)) => {
                self.heard = io.now();
                if let Some(request) = self.copy.take(decode(&message)?)? {
                    io.send(link, &request);
                } else {
                    self.is_whole = true;
                    let link = io.connect(link.peer, Service::Waiting);
                    io.send(link, &());
                }
            }
            (Service::Files, Event::Closed) => {
                self.link.on_closed();
                self.has_ended |= self.is_whole || io.now() - self.heard >= REFUSED_FOR;
            }
            (_, event) => {
                let said = if let Event::Received(message) = event { Some(decode(&message)?) } else { None };
                self.copy.is_serving &= said == Some(None);
                if let Some(Some(Waiting::ForOperator(reason))) = said {
                    self.copy.reason = Some(reason);
                }
                self.has_ended = true;
            }
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        self.has_ended |= io.now() - self.heard >= SILENT_FOR;
        if self.has_ended {
            return Err(Fatal::config("the copy has ended"));
        }
        if let Some(link) = self.link.dial(io) {
            io.send(link, &FileRequest::List);
        }
        Ok(self.link.deadline().min(self.heard + SILENT_FOR))
    }
}
