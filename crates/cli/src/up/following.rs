//! Brings the supervisor each new catalog, from a thread that follows the registry.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, Mutex},
    thread,
};

use anyhow::{Context, Result};
use cutwater_log_client::{CatalogFollower, HostLogs};
use cutwater_protocol::catalog::{CatalogTag, HostReport, StoredCatalog};
use cutwater_runtime::{
    Address, Event, Fatal, Instant, Io, Link, NodeId, Role, Secrets,
    process::{ANY_CLUSTER, Config, FileDisk, Process},
};
use cutwater_topology::{Catalog, FORMAT, NodeKind, this_build};

use super::calls::Calls;
use crate::{data_dir::DataDir, saver::Saver};

/// A catalog with its stored form, or why no more will come.
pub type News = Result<(Arc<Catalog>, StoredCatalog), Fatal>;

/// What a host knows of its cluster.
#[derive(Clone)]
pub struct Known {
    /// Version 0, from the network and the flags of the first start; or the one by which the host joined.
    pub first: Arc<Catalog>,
    pub catalog: Arc<Catalog>,
    pub tag: CatalogTag,
}

/// What the supervisor has the cluster told each second.
pub struct Heartbeat {
    pub processes: usize,
    pub report: HostReport,
}

struct Forwarder<F> {
    follower: CatalogFollower,
    logs: LogsReader,
    host: String,
    heartbeat: Option<Arc<Mutex<Heartbeat>>>,
    calls: Option<Calls>,
    deliver: F,
}

/// Looks at the folders of the log servers on a thread of its own, as catalogs must come though the disk hangs.
struct LogsReader {
    data: DataDir,
    reader: Arc<Saver<Vec<PathBuf>>>,
    found: Arc<Mutex<HostLogs>>,
}

impl LogsReader {
    fn start(data: DataDir) -> io::Result<LogsReader> {
        let found = Arc::new(Mutex::new(HostLogs::default()));
        let latest = found.clone();
        let reader = Saver::start(move |folders: &Vec<PathBuf>| {
            let logs = host_logs(folders);
            *latest.lock().expect("no thread panics") = logs;
            Ok(())
        })?;
        Ok(LogsReader { data, reader, found })
    }

    /// If the disk does not answer, the logs are of the cluster that they were, and may have entries.
    fn read(&self, catalog: &Catalog, host: &str) -> HostLogs {
        let servers = catalog.layout.nodes_on(host).filter(|(_, node)| matches!(node.kind, NodeKind::Log { .. }));
        self.reader.save(servers.map(|(_, node)| self.data.node_dir(&node.name)).collect());
        let is_stale = !self.reader.is_saved();
        let found = *self.found.lock().expect("no thread panics");
        HostLogs { have_entries: found.have_entries || is_stale, ..found }
    }
}

/// What the folders of a host's log servers hold. One that cannot be read is for its server to report.
pub fn host_logs(folders: &[PathBuf]) -> HostLogs {
    let folders = folders.iter().filter(|folder| folder.exists());
    let identify = |folder: &PathBuf| FileDisk::open(folder).and_then(|disk| cutwater_log::identify(&disk));
    let refilled_at = |folder: &PathBuf| cutwater_log::refilled_at(&FileDisk::open(folder).ok()?).ok()?;
    let found = Vec::from_iter(folders.clone().map(|folder| identify(folder).unwrap_or((None, true))));
    let named = || found.iter().filter_map(|&(cluster, _)| cluster);
    HostLogs {
        cluster: named().max_by_key(|&cluster| named().filter(|&other| other == cluster).count()),
        have_entries: found.iter().any(|&(_, has_entries)| has_entries),
        refilled_at: folders.filter_map(refilled_at).max(),
    }
}

impl<F: FnMut(News) -> bool> Role for Forwarder<F> {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        if let Event::Received(_) = event {
            self.follower.set_logs(self.logs.read(self.follower.catalog(), &self.host));
        }
        self.follower.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        if self.follower.take_news().is_some_and(|news| !(self.deliver)(Ok(news))) {
            return Err(Fatal::config("nobody wants the catalog"));
        }
        let logs = |catalog: &Catalog| self.logs.read(catalog, &self.host);
        let due = self.calls.as_mut().map_or(Ok(Instant::NEVER), |calls| calls.poll(io, &mut self.follower, logs))?;
        let deadline = due.min(self.follower.poll(io)?);
        let Some(heartbeat) = &self.heartbeat else { return Ok(deadline) };
        let Heartbeat { processes, report } = &*heartbeat.lock().expect("no thread panics");
        Ok(deadline.min(self.follower.heartbeat(io, &self.host, *processes, report)))
    }
}

/// How a supervisor dials the registry.
pub fn config(data: &DataDir, host: &str, secrets: Secrets, catalog: &Catalog) -> Config {
    let (me, mut addresses) = (NodeId::SUPERVISOR, catalog.layout.addresses());
    addresses.learn(me, &Address { host: host.to_owned(), ..Address::default() });
    let (dir, sockets) = (data.0.clone(), data.sockets());
    let (fingerprint, build, format) = (ANY_CLUSTER, this_build(FORMAT), FORMAT);
    Config { me, addresses, listen: false, secrets, fingerprint, build, format, dir, sockets }
}

/// Delivers each catalog that differs from the one before, until that returns false. Given the supervisor's
/// heartbeat, it also tells the cluster that this host is up, and makes and answers its [calls](super::calls).
pub fn follow(
    data: &DataDir,
    host: &str,
    secrets: Secrets,
    Known { first, catalog, tag }: Known,
    heartbeat: Option<Arc<Mutex<Heartbeat>>>,
    deliver: impl FnMut(News) -> bool + Send + 'static,
) -> Result<()> {
    let config = config(data, host, secrets.clone(), &catalog);
    let calls = heartbeat.as_ref().and_then(|_| Calls::open(data, host, &catalog.layout, &secrets));
    let unplanned = data.record().ok().flatten().and_then(|record| record.unplanned);
    let knows_first = unplanned.is_none_or(|cluster| first.is_first_of(cluster));
    let follower = CatalogFollower::new(first, catalog, tag, data.catalog().ok().and_then(|stored| stored.cluster));
    let follower = if knows_first { follower } else { follower.without_first() };
    let logs = LogsReader::start(data.clone()).context("cannot follow the catalog")?;
    let mut forwarder = Forwarder { follower, logs, host: host.to_owned(), heartbeat, calls, deliver };
    let run = move || {
        let stop = Process::new(config).map_or_else(Fatal::from, |mut process| process.run(&mut forwarder));
        (forwarder.deliver)(Err(stop));
    };
    thread::Builder::new().name("catalog".into()).spawn(run).context("cannot follow the catalog").map(drop)
}
