//! What runs in place of a log server whose disk fails to read some of its files.
//!
//! To go on without those files is to go on from an old disk, which is safe only while the other two replicas have all their
//! data. But unlike a bad checksum, an error in reading may pass, and may strike all three at once, as when their volume is
//! away. So nothing is changed until all servers that share an affected log say, in one round of asking, that they have no
//! [`Doubts`] about it. The files are then set aside, and the server starts and is refilled. If they can be read before that, it
//! starts with them.
//!
//! A server has doubts about a log from the moment that it finds such a file until it has caught up. So two replicas never
//! give up their data on each other's word. They wait for the error to pass, or for the operator to recover what can be read.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Service, decode};
use cutwater_topology::{Catalog, Publisher, Reconfigure};
use serde::{Deserialize, Serialize};

use crate::{
    consensus::cluster_of,
    startup,
    storage::survey::{self, BadFile},
};

/// How often the files are tried, and the other servers asked.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How often it says what it waits for.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);

/// The logs of which a server knows that it may lack entries. On a link of `Service::Doubts` it is told the asker's
/// cluster, and answers with them unless its own logs may be of another.
#[derive(Serialize, Deserialize)]
pub(crate) struct Doubts(pub(crate) BTreeSet<Publisher>);

impl Doubts {
    /// The logs that some files of a server are of. One that is no single log's, such as the write-ahead log, is of all.
    pub(crate) fn of_files<'a>(catalog: &Catalog, me: NodeId, files: impl Iterator<Item = &'a String>) -> Doubts {
        let logs = startup::logs_at(catalog, me);
        let logs_of = |file: &String| {
            let owner = logs.iter().find(|&&log| file.split('.').next() == Some(&startup::name(catalog, log)));
            owner.map_or(logs, std::slice::from_ref)
        };
        Doubts(files.flat_map(logs_of).copied().collect())
    }
}

/// The role of a log server whose start has failed with [`Fatal::BadFile`]. It ends as soon as another start can succeed.
pub struct Salvage {
    catalog: Arc<Catalog>,
    me: NodeId,
    bad_files: Vec<BadFile>,
    doubts: Doubts,
    /// The servers that share an affected log, each with the link on which it has yet to answer.
    mates: BTreeMap<NodeId, Option<Link>>,
    /// Those that have not vouched since the last retry. An earlier word does not count, as a disk may have been lost since.
    awaited: BTreeSet<NodeId>,
    next_retry: Instant,
    next_complaint: Instant,
}

impl Salvage {
    /// Finds the files that cannot be read.
    pub fn new(io: &mut dyn Io, catalog: Arc<Catalog>, me: NodeId) -> Result<Self, Fatal> {
        let (bad_files, refilling) = (survey::survey_all(&*io.disk())?, survey::refilling(&*io.disk())?);
        let doubts = Doubts::of_files(&catalog, me, bad_files.iter().map(|file| &file.name).chain(&refilling));
        let servers = doubts.0.iter().flat_map(|&log| catalog.layout.copies(log)).filter(|&server| server != me);
        let awaited = BTreeSet::from_iter(servers);
        let mates = awaited.iter().map(|&server| (server, None)).collect();
        let (next_retry, next_complaint) = (io.now(), io.now() + RETRY_INTERVAL);
        Ok(Salvage { catalog, me, bad_files, doubts, mates, awaited, next_retry, next_complaint })
    }

    fn complain(&self) {
        let names = Vec::from_iter(self.awaited.iter().map(|&server| self.catalog.layout.node(server).name.as_str()));
        let me = &self.catalog.layout.node(self.me).name;
        for file in &self.bad_files {
            tracing::error!(
                "{file}. It is left as it is until it can be read, or until {} can refill {me}. If neither will happen, run \
                 `cutwater recover`, which says what is lost",
                names.join(" and "),
            );
        }
    }
}

impl Role for Salvage {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, link.dialed, event) {
            (Service::Doubts, false, Event::Received(asker)) if cluster_of(&*io.disk())? == decode(&asker)? => {
                io.send(link, &self.doubts)
            }
            (Service::Doubts, true, event) => {
                io.close(link);
                self.mates.entry(link.peer).and_modify(|asked| *asked = None);
                if let Event::Received(message) = event
                    && decode::<Doubts>(&message)?.0.is_disjoint(&self.doubts.0)
                {
                    self.awaited.remove(&link.peer);
                }
            }
            _ => io.close(link),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if io.now() < self.next_retry {
            return Ok(self.next_retry);
        }
        self.next_retry = io.now() + RETRY_INTERVAL;
        let disk = io.disk();
        if self.bad_files.is_empty() || self.bad_files.iter().any(|file| file.is_readable(&*disk)) {
            return Err(Fatal::Salvaged("a file can be read again"));
        }
        if self.awaited.is_empty() {
            for file in &self.bad_files {
                file.set_aside(&*disk, io.random())?;
                tracing::warn!("{file}. It has been set aside, and can be removed once this server is healthy");
            }
            return Err(Fatal::Salvaged("the files that cannot be read have been set aside"));
        }
        for (&server, asked) in self.mates.iter_mut().filter(|(_, asked)| asked.is_none()) {
            let link = *asked.insert(io.connect(server, Service::Doubts));
            io.send(link, &cluster_of(&*disk)?);
        }
        if io.now() >= self.next_complaint {
            self.next_complaint = io.now() + COMPLAINT_INTERVAL;
            self.complain();
        }
        self.awaited.extend(self.mates.keys());
        Ok(self.next_retry)
    }
}

impl Reconfigure for Salvage {
    /// A log that is added meanwhile has nothing in those files.
    fn reconfigure(&mut self, _: &mut dyn Io, _: &Arc<Catalog>) -> Result<(), Fatal> {
        Ok(())
    }
}
