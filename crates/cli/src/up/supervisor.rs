//! Keeps one process running for each node that the catalog gives this host.
//!
//! A node must survive a crash at any moment, so it has no other way to stop: SIGKILL ends it, paused or not. The kernel
//! sends that too if this process dies, as each node asks it to.
//!
//! A node waits for its configuration before it does anything, and gets it only once `nodes.json` names its process. So
//! whoever reads that file knows of every process that may be using a node's folder.
//!
//! A new catalog is made durable before nodes start by it or hear of it. If that fails or hangs they go by it all the same, as
//! other threads do all the writing. After a restart the host is then like one that was down and has yet to hear. Only two things count on more, and wait:
//! a log server that is to start here or to take over from another, and a catalog that does not follow from the one before.
//!
//! A node whose port is in use waits, and the others run. Unless it has to keep that port, the cluster is asked for another.

use std::{
    collections::BTreeMap,
    fs, io,
    io::Write,
    mem,
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    sync::{
        Arc, Mutex, mpsc,
        mpsc::{Receiver, RecvTimeoutError, Sender, TryRecvError},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use cutwater_protocol::catalog::{StoredCatalog, TakenPort};
use cutwater_runtime::{Build, Disk, Incarnation, NodeId, process::FileDisk};
use cutwater_topology::{Catalog, NodeKind, PackedCatalog};
use indicatif::{ProgressBar, ProgressIterator, ProgressStyle};
use signal_hook::{
    consts::{SIGCHLD, SIGINT, SIGTERM},
    iterator::Signals,
};

use super::{
    following::{Heartbeat, News},
    network_file,
    preflight::is_port_taken,
    upgrade,
};
use crate::{
    Allocator, Listing,
    data_dir::DataDir,
    node::{IO_FAILURE, NodeConfig},
    saver::{DISK_TIMEOUT, SAVE_RETRY, Saver},
    shared_catalog::SharedCatalog,
};

/// A node that has run this long was not in a crash loop.
const STABLE_AFTER: Duration = Duration::from_secs(5);
/// This many deaths in a row are followed by an immediate restart. After that the backoff doubles, up to its maximum.
const IMMEDIATE_RESTARTS: u32 = 3;
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(3);
/// The nodes that a catalog adds start this far apart, so that hundreds do not all load their snapshots at once.
const START_INTERVAL: Duration = Duration::from_millis(20);
/// A port that is in use is tried again after this long, and given up once it has stayed so for the longer time.
const PORT_RETRY: Duration = Duration::from_millis(200);
const PORT_TIMEOUT: Duration = Duration::from_secs(1);
/// A disk counts as failing for this long after a program or an evaluator has ended for it twice in a row.
const DISK_FAILING_FOR: Duration = Duration::from_secs(10);
/// How often the disk's free space is looked at.
const MEASURING_INTERVAL: Duration = Duration::from_secs(1);

/// The processes of one host. Dropping it ends them.
pub struct Supervisor {
    data: DataDir,
    host: String,
    tls: bool,
    build: Build,
    catalog: Arc<Catalog>,
    shared: SharedCatalog,
    /// The latest, while it has yet to be saved. The nodes may go by it already.
    next_catalog: Option<Arc<Catalog>>,
    files: Files,
    nodes: BTreeMap<NodeId, Supervised>,
    /// The names of stopped nodes whose folders are still in use, with a channel that closes once they are not.
    clearing: Vec<(Vec<String>, Receiver<()>)>,
    heartbeat: Arc<Mutex<Heartbeat>>,
    node_config: Vec<u8>,
    wakeups: (Sender<Wakeup>, Receiver<Wakeup>),
}

/// What the supervisor writes in its folder.
struct Files {
    /// With its format.
    catalog: Arc<Saver<(u32, StoredCatalog)>>,
    packed: Arc<Saver<PackedCatalog>>,
    listings: Arc<Saver<Vec<Listing>>>,
}

impl Files {
    fn new(data: &DataDir) -> io::Result<Files> {
        let [for_catalog, for_packed, for_listings] = [(); 3].map(|()| data.clone());
        Ok(Files {
            catalog: Saver::start(move |(format, stored)| {
                for_catalog.raise_format(*format)?;
                for_catalog.save_catalog(stored)
            })?,
            packed: Saver::start(move |packed| for_packed.save_packed(packed))?,
            listings: Saver::start(move |listings: &Vec<Listing>| for_listings.save_listings(listings))?,
        })
    }
}

enum Wakeup {
    Signal(i32),
    Catalog(News),
}

/// One node, across its restarts.
struct Supervised {
    listing: Listing,
    process: Option<Child>,
    /// Whether that has been sent its configuration.
    is_configured: bool,
    /// When its process started or, if it has none, when the next one is due.
    start: Instant,
    deaths_in_a_row: u32,
    /// Whether its last process ended with [`IO_FAILURE`], and when it was last the second in a row to do so.
    has_failed_at_io: bool,
    failed_again_at: Option<Instant>,
    /// Since when it has been waiting for its port.
    port_taken_since: Option<Instant>,
}

impl Supervisor {
    /// Starts every node of a host. The kernel ties them to the calling thread, which must be the one that goes on to `run`.
    pub fn start(
        data: DataDir,
        host: String,
        tls: bool,
        catalog: Arc<Catalog>,
        shared: SharedCatalog,
        node_config: &NodeConfig,
    ) -> Result<Supervisor> {
        let (packed, files) = (PackedCatalog::new(&catalog), Files::new(&data)?);
        shared.write(&packed, &catalog, false).context("cannot share the catalog")?;
        files.packed.save(packed);
        let report = node_config.host_report();
        let (node_config, wakeups) =
            (format!("{}\n", serde_json::to_string(node_config)?).into_bytes(), mpsc::channel());
        listen(wakeups.0.clone())?;
        let mut supervisor = Supervisor {
            data,
            host,
            tls,
            build: report.build.clone(),
            catalog,
            shared,
            next_catalog: None,
            files,
            nodes: BTreeMap::new(),
            clearing: Vec::new(),
            heartbeat: Arc::new(Mutex::new(Heartbeat { processes: 0, report })),
            node_config,
            wakeups,
        };
        measure_disk(&supervisor.data, &supervisor.heartbeat)?;
        supervisor.add_nodes(Duration::ZERO);
        let style = ProgressStyle::with_template("starting nodes {bar:30} {pos}/{len}")?;
        let progress = ProgressBar::new(supervisor.nodes.len() as u64).with_style(style);
        for node in supervisor.nodes.values_mut().progress_with(progress) {
            node.spawn(&supervisor.data).with_context(|| format!("cannot start {}", node.listing.name))?;
        }
        supervisor.publish();
        supervisor.send_config();
        Ok(supervisor)
    }

    /// A way to give it a new catalog from another thread. It returns whether the supervisor is still there.
    pub fn catalog_sender(&self) -> impl FnMut(News) -> bool + Send + use<> {
        let sender = self.wakeups.0.clone();
        move |news| sender.send(Wakeup::Catalog(news)).is_ok()
    }

    /// What it has to tell the cluster, for another thread to read.
    pub fn heartbeat(&self) -> Arc<Mutex<Heartbeat>> {
        self.heartbeat.clone()
    }

    /// Restarts the nodes that die and follows the catalog, until SIGINT or SIGTERM.
    pub fn run(mut self) -> Result<()> {
        loop {
            let due = self.nodes.values().filter(|node| node.process.is_none()).map(|node| node.start);
            let is_disk_failing = self.heartbeat.lock().expect("no thread panics").report.is_disk_failing;
            let due = due.chain(is_disk_failing.then(|| Instant::now() + SAVE_RETRY)).min();
            let first = self
                .wakeups
                .1
                .recv_timeout(due.map_or(Duration::MAX, |due| due.saturating_duration_since(Instant::now())));
            let mut latest = None;
            for wakeup in first.into_iter().chain(self.wakeups.1.try_iter()) {
                match wakeup {
                    Wakeup::Signal(SIGCHLD) => {}
                    Wakeup::Signal(_) => return Ok(()),
                    Wakeup::Catalog(news) => {
                        let (catalog, stored) = news.context("cannot follow the catalog")?;
                        upgrade::check_format(catalog.format, &self.build)?;
                        latest = Some((catalog, stored));
                    }
                }
            }
            if let Some((catalog, stored)) = latest {
                self.files.catalog.save((catalog.format, stored));
                self.next_catalog = Some(catalog);
            }
            let mut changed = self.take_catalog().inspect_err(|error| tracing::error!("{error:#}")).unwrap_or(false);
            changed |= self.check_processes()?;
            self.report_troubles();
            if changed {
                // A full disk must not keep a node down: it may be the one that can free some.
                self.publish();
                self.send_config();
            }
        }
    }

    /// Restarts the nodes that are due, but none whose folder is being cleared. Returns whether any process has changed.
    fn check_processes(&mut self) -> Result<bool> {
        self.clearing.retain(|(_, cleared)| cleared.try_recv() == Err(TryRecvError::Empty));
        let mut changed = false;
        for node in self.nodes.values_mut() {
            if self.clearing.iter().any(|(names, _)| names.contains(&node.listing.name)) {
                node.start = Instant::now() + SAVE_RETRY;
            } else {
                changed |= node.check_process(&self.data)?;
            }
        }
        Ok(changed)
    }

    /// Goes by the next catalog, if one has come, and tells the log servers once it is saved. Returns whether the nodes may have changed.
    fn take_catalog(&mut self) -> Result<bool> {
        let Some(catalog) = self.next_catalog.clone() else { return Ok(false) };
        let is_saved = self.files.catalog.is_saved();
        let (is_new, continues) = (!Arc::ptr_eq(&catalog, &self.catalog), catalog.continues(&self.catalog));
        if !(is_saved || continues) {
            // They could still reach this host's log servers, which have the same undone catalog.
            let (own, running) = (self.catalog.clone(), self.nodes.len());
            self.stop_nodes(|id| is_new && !matches!(own.layout.node(id).kind, NodeKind::Log { .. }));
            return Ok(self.nodes.len() < running);
        }
        if is_new && !continues {
            tracing::warn!(
                "the registry has a catalog that does not follow from this host's; starting all nodes again"
            );
            self.stop_nodes(|_| true);
        }
        let packed = PackedCatalog::new(&catalog);
        self.shared.write(&packed, &catalog, !is_saved).context("cannot share the catalog")?;
        self.files.packed.save(packed);
        self.next_catalog.take_if(|_| is_saved);
        if is_new {
            self.go_by(catalog);
        } else {
            self.nodes.values_mut().filter(|node| node.listing.role == "log").for_each(Supervised::announce_catalog);
        }
        self.add_nodes(if continues { START_INTERVAL } else { Duration::ZERO });
        Ok(true)
    }

    /// Stops the nodes that a catalog has taken from this host, and tells the others.
    fn go_by(&mut self, catalog: Arc<Catalog>) {
        tracing::info!(version = catalog.version, revision = catalog.present().number, "has a new catalog");
        let earlier = std::mem::replace(&mut self.catalog, catalog.clone());
        network_file::announce_replaced(&earlier, &catalog);
        self.stop_nodes(|id| {
            catalog.layout.nodes.get(&id).is_none_or(|node| node.address() != earlier.layout.node(id).address())
        });
        for (&id, node) in &mut self.nodes {
            node.listing = Listing {
                pid: node.listing.pid,
                dir: node.listing.dir.take(),
                ..Listing::new(catalog.layout.node(id), &catalog, self.tls)
            };
            if catalog.concerns(&earlier, id) {
                node.announce_catalog();
            }
        }
    }

    /// Takes on the nodes of this host that it lacks. They are due one after another, each after those that it reads.
    fn add_nodes(&mut self, interval: Duration) {
        let mut start = Instant::now();
        let may_start = |kind: &NodeKind| self.next_catalog.is_none() || !matches!(kind, NodeKind::Log { .. });
        for (id, node) in self.catalog.layout.nodes_on(&self.host).filter(|(_, node)| may_start(&node.kind)) {
            self.nodes.entry(id).or_insert_with(|| {
                let listing = Listing {
                    dir: Some(self.data.node_dir(&node.name)),
                    ..Listing::new(node, &self.catalog, self.tls)
                };
                start += interval;
                Supervised {
                    listing,
                    process: None,
                    is_configured: false,
                    start,
                    deaths_in_a_row: 0,
                    has_failed_at_io: false,
                    failed_again_at: None,
                    port_taken_since: None,
                }
            });
        }
    }

    /// Ends some nodes for good, and deletes what they have derived. A log server's folder stays.
    fn stop_nodes(&mut self, is_over: impl Fn(NodeId) -> bool) {
        let mut over = Vec::from_iter(self.nodes.extract_if(.., |&id, _| is_over(id)).map(|(_, node)| node));
        over.iter_mut().filter_map(|node| node.process.as_mut()).for_each(|process| drop(process.kill()));
        if over.is_empty() {
            return;
        }
        let names = over.iter().map(|node| node.listing.name.clone()).collect();
        let (data, (is_clearing, cleared)) = (self.data.clone(), mpsc::channel());
        // Even a killed process waits for a disk that hangs.
        thread::spawn(move || {
            for Supervised { listing, process, .. } in over {
                process.map(|mut process| process.wait());
                if listing.role != "log" {
                    fs::remove_dir_all(data.node_dir(&listing.name)).ok();
                }
            }
            drop(is_clearing);
        });
        if cleared.recv_timeout(DISK_TIMEOUT) == Err(RecvTimeoutError::Timeout) {
            self.clearing.push((names, cleared));
        }
    }

    /// Has the next heartbeat say whether the disk is failing, and which nodes need another port.
    fn report_troubles(&self) {
        let waiting =
            self.nodes.iter().filter(|(_, it)| it.port_taken_since.is_some_and(|at| at.elapsed() > PORT_TIMEOUT));
        let taken_ports = waiting.filter_map(|(&id, _)| self.ask_for_port(id)).collect();
        let keeps_failing = |(&id, node): (&NodeId, &Supervised)| {
            node.failed_again_at.is_some_and(|at| at.elapsed() < DISK_FAILING_FOR)
                && self.catalog.layout.node(id).kind.moves_by_itself()
        };
        let is_disk_failing = self.next_catalog.is_some() || self.nodes.iter().any(keeps_failing);
        let report = &mut self.heartbeat.lock().expect("no thread panics").report;
        (report.is_disk_failing, report.taken_ports) = (is_disk_failing, taken_ports);
    }

    /// Nothing for a log server that has data here, nor for a gateway that is where clients have always had it.
    fn ask_for_port(&self, id: NodeId) -> Option<TakenPort> {
        let (layout, node) = (&self.catalog.layout, self.catalog.layout.node(id));
        let has_run = || FileDisk::open(&self.data.node_dir(&node.name)).and_then(|disk| cutwater_log::has_run(&disk));
        let must_keep = match node.kind {
            NodeKind::Log { .. } => has_run().unwrap_or(true),
            NodeKind::Gateway => node.incarnation == Incarnation(0),
            _ => false,
        };
        if must_keep {
            return None;
        }
        let free = layout.unused_ports(&self.host, node.port).find(|&port| !is_port_taken(&self.host, port))?;
        Some(TakenPort { node: id, incarnation: node.incarnation, free })
    }

    fn publish(&self) {
        let processes = self.nodes.values().filter(|node| node.process.is_some()).count();
        self.heartbeat.lock().expect("no thread panics").processes = processes;
        self.files.listings.save(self.nodes.values().map(|node| node.listing.clone()).collect());
    }

    /// A configuration fits in a pipe, so this never waits. A node that has died meanwhile is found by `run`.
    fn send_config(&mut self) {
        for node in self.nodes.values_mut().filter(|node| !node.is_configured) {
            if let Some(pipe) = node.process.as_mut().and_then(|process| process.stdin.as_mut()) {
                node.is_configured = pipe.write_all(&self.node_config).is_ok();
            }
        }
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        for process in self.nodes.values_mut().filter_map(|node| node.process.as_mut()) {
            process.kill().ok();
        }
        for node in self.nodes.values_mut() {
            node.process.take().map(|mut process| process.wait());
            node.listing.pid = None;
        }
        self.publish();
    }
}

impl Supervised {
    /// Notices a death, and starts the node again if that is due. Says whether its process has changed.
    fn check_process(&mut self, data: &DataDir) -> Result<bool> {
        let before = self.listing.pid;
        if let Some(process) = &mut self.process
            && let Some(status) = process.try_wait()?
        {
            let has_failed_before = mem::replace(&mut self.has_failed_at_io, status.code() == Some(IO_FAILURE));
            self.failed_again_at = (has_failed_before && self.has_failed_at_io).then(Instant::now);
            self.schedule_restart(&status.to_string());
        }
        if self.process.is_none()
            && self.start <= Instant::now()
            && let Err(error) = self.spawn(data)
        {
            self.schedule_restart(&error.to_string());
        }
        Ok(self.listing.pid != before)
    }

    /// Has its process unpack the catalog again. One that has yet to be configured has yet to unpack any.
    fn announce_catalog(&mut self) {
        if let Some(pipe) = self.process.as_mut().filter(|_| self.is_configured).and_then(|it| it.stdin.as_mut()) {
            pipe.write_all(b"\n").ok();
        }
    }

    fn schedule_restart(&mut self, reason: &str) {
        self.deaths_in_a_row = if self.start.elapsed() < STABLE_AFTER { self.deaths_in_a_row + 1 } else { 1 };
        let pause = backoff_after(self.deaths_in_a_row);
        tracing::warn!(node = self.listing.name, reason, ?pause, "a node has ended, and will be started again");
        self.process = None;
        self.listing.pid = None;
        self.start = Instant::now() + pause;
    }

    /// Starts its process, unless its port is in use. That also keeps it out of a folder that a killed process has yet to leave.
    fn spawn(&mut self, data: &DataDir) -> io::Result<()> {
        self.start = Instant::now();
        let Listing { name, host, port, .. } = &self.listing;
        if is_port_taken(host, *port) {
            if self.port_taken_since.is_none() {
                tracing::warn!(
                    node = name,
                    "port {port} is in use, and a node waits until it is free or is given another"
                );
            }
            self.port_taken_since.get_or_insert(self.start);
            self.start += PORT_RETRY;
            return Ok(());
        }
        self.port_taken_since = None;
        // This is the very program that is running, even if its file has been replaced since.
        let mut command = Command::new("/proc/self/exe");
        if self.listing.program.is_some() {
            Allocator::make_compact(&mut command);
        }
        let process = command
            .arg0("cutwater")
            .args(["node", &self.listing.name, "--data"])
            .arg(&data.0)
            .stdin(Stdio::piped())
            // Out of reach of the terminal's Ctrl-C, which would look like a crash of every node.
            .process_group(0)
            .spawn()?;
        self.listing.pid = Some(process.id());
        (self.process, self.is_configured) = (Some(process), false);
        Ok(())
    }
}

fn backoff_after(deaths_in_a_row: u32) -> Duration {
    let doubled = |times| MIN_BACKOFF.saturating_mul(2u32.saturating_pow(times)).min(MAX_BACKOFF);
    deaths_in_a_row.checked_sub(IMMEDIATE_RESTARTS + 1).map_or(Duration::ZERO, doubled)
}

/// Keeps the free space in the heartbeat up to date, on a thread of its own, as the disk may hang. One that does not say has none.
fn measure_disk(data: &DataDir, heartbeat: &Arc<Mutex<Heartbeat>>) -> io::Result<()> {
    heartbeat.lock().expect("no thread panics").report.free_bytes = Some(0);
    let (disk, heartbeat) = (FileDisk::open(&data.0)?, Arc::downgrade(heartbeat));
    let measure = move || {
        while let Some(heartbeat) = heartbeat.upgrade() {
            let free = disk.free_bytes().unwrap_or(0);
            heartbeat.lock().expect("no thread panics").report.free_bytes = Some(free);
            thread::sleep(MEASURING_INTERVAL);
        }
    };
    thread::Builder::new().name("free-space".into()).spawn(measure).map(drop)
}

/// Sends the signals that this process gets from now on.
fn listen(sender: Sender<Wakeup>) -> Result<()> {
    let mut signals = Signals::new([SIGCHLD, SIGINT, SIGTERM]).context("cannot listen for signals")?;
    thread::spawn(move || signals.forever().try_for_each(|signal| sender.send(Wakeup::Signal(signal)).map_err(drop)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crash_loop_is_slowed_down_and_never_stopped() {
        let pauses = [1, 3, 4, 5, 6, u32::MAX].map(|deaths| backoff_after(deaths).as_millis());
        assert_eq!(pauses, [0, 0, 100, 200, 400, 3000]);
    }
}
