//! Keeps one process running for each node that the catalog gives this host.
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
    sync::{
        Arc, mpsc,
        mpsc::{Receiver, RecvTimeoutError, TryRecvError},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result};
use cutwater_membership::{Known, Origin};
use cutwater_protocol::catalog::{HostReport, TakenPort};
use cutwater_runtime::{Build, Disk, Incarnation, NodeId, process::FileDisk};
use cutwater_topology::{Catalog, NodeKind, PackedCatalog};
use indicatif::{ProgressBar, ProgressIterator, ProgressStyle};

use super::{
    environment::Heartbeat,
    folder,
    node_process::{Launcher, NodeProcess},
    preflight::is_port_taken,
    supervised::Supervised,
    upgrade,
    wakeups::Wakeups,
};
use crate::{
    Listing,
    data_dir::DataDir,
    node::{HAND_OVER, NodeConfig},
    saver::{DISK_TIMEOUT, SAVE_RETRY, Saver},
    shared_catalog::SharedCatalog,
};

/// The nodes that a catalog adds start this far apart, so that hundreds do not all load their snapshots at once.
const START_INTERVAL: Duration = Duration::from_millis(20);
/// How often the disk's free space is looked at.
const MEASURING_INTERVAL: Duration = Duration::from_secs(1);
/// How often the file system's journal is committed.
const COMMIT_INTERVAL: Duration = Duration::from_secs(2);

/// For how long the nodes of a host that stops may take to hand over.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(3);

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
    launcher: Launcher,
    /// The names of stopped nodes whose folders are still in use, with a channel that closes once they are not.
    clearing: Vec<(Vec<String>, Receiver<()>)>,
    heartbeat: Heartbeat,
    node_config: Vec<u8>,
}

/// What the supervisor writes in its folder.
struct Files {
    catalog: Arc<Saver<Known>>,
    packed: Arc<Saver<PackedCatalog>>,
    listings: Arc<Saver<Vec<Listing>>>,
}

impl Files {
    fn new(data: &DataDir) -> io::Result<Files> {
        let [for_catalog, for_packed, for_listings] = [(); 3].map(|()| data.clone());
        Ok(Files {
            catalog: Saver::start(move |known: &Known| {
                for_catalog.raise_format(known.catalog.format)?;
                folder::save_catalog(&for_catalog, known, Origin::Cluster)
            })?,
            packed: Saver::start(move |packed| for_packed.save_packed(packed))?,
            listings: Saver::start(move |listings: &Vec<Listing>| for_listings.save_listings(listings))?,
        })
    }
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
        heartbeat: Heartbeat,
    ) -> Result<Supervisor> {
        let (packed, files) = (PackedCatalog::new(&catalog), Files::new(&data)?);
        shared.write(&packed, &catalog, false).context("cannot share the catalog")?;
        files.packed.save(packed);
        let node_config = format!("{}\n", serde_json::to_string(node_config)?).into_bytes();
        let build = update(&heartbeat, |_, report| report.build.clone());
        let mut supervisor = Supervisor {
            data,
            host,
            tls,
            build,
            catalog,
            shared,
            next_catalog: None,
            files,
            nodes: BTreeMap::new(),
            launcher: Launcher::default(),
            clearing: Vec::new(),
            heartbeat,
            node_config,
        };
        measure_disk(&supervisor.data, &supervisor.heartbeat)?;
        commit_journal(&supervisor.data)?;
        supervisor.add_nodes(Duration::ZERO);
        let style = ProgressStyle::with_template("starting nodes {bar:30} {pos}/{len}")?;
        let progress = ProgressBar::new(supervisor.nodes.len() as u64).with_style(style);
        for node in supervisor.nodes.values_mut().progress_with(progress) {
            node.spawn(&mut supervisor.launcher, &supervisor.data)
                .with_context(|| format!("cannot start {}", node.listing.name))?;
        }
        supervisor.launcher = Launcher::default();
        supervisor.publish();
        supervisor.send_config();
        Ok(supervisor)
    }

    /// Restarts the nodes that die and follows the catalog, until it is interrupted.
    pub fn run(&mut self, wakeups: &Wakeups) -> Result<()> {
        loop {
            if !self.nodes.values().any(Supervised::awaits_first_start) {
                self.launcher = Launcher::default();
            }
            let due = self.nodes.values().filter(|node| node.process.is_none()).map(|node| node.start);
            let is_disk_failing = update(&self.heartbeat, |_, report| report.is_disk_failing);
            let due = due.chain(is_disk_failing.then(|| Instant::now() + SAVE_RETRY)).min();
            let timeout = due.map_or(Duration::MAX, |due| due.saturating_duration_since(Instant::now()));
            if let Some((known, _)) = wakeups.wait(timeout)? {
                upgrade::check_format(known.catalog.format, &self.build)?;
                self.next_catalog = Some(known.catalog.clone());
                self.files.catalog.save(known);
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

    /// Has the log servers and the gateways pass their work to other hosts, and waits until they have ended. Another signal cuts that
    /// short. The other nodes have nothing to pass on: their readers turn to the other copy as soon as a link closes.
    pub fn hand_over(&mut self, wakeups: &Wakeups) {
        let layout = &self.catalog.layout;
        let families = layout.families().into_iter().map(|family| family.copies.concat());
        let mut awaited = Vec::from_iter(
            families.filter(|family| family.iter().any(|&id| layout.node(id).host != self.host)).flatten(),
        );
        awaited.retain(|&id| !layout.node(id).kind.moves_by_itself());
        awaited.retain(|id| self.nodes.get_mut(id).is_some_and(|node| node.tell(HAND_OVER)));
        let deadline = Instant::now() + HAND_OVER_TIMEOUT + layout.slack;
        while !awaited.is_empty()
            && let Some(left) = deadline.checked_duration_since(Instant::now())
            && wakeups.wait(left).is_ok()
        {
            awaited.retain(|id| self.nodes.get_mut(id).is_some_and(Supervised::is_running));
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
                changed |= node.check_process(&mut self.launcher, &self.data)?;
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
            // They could still reach this host's log servers, which have the same catalog.
            let (own, running) = (self.catalog.clone(), self.nodes.len());
            self.stop_nodes(|id| is_new && !matches!(own.layout.node(id).kind, NodeKind::Log { .. }));
            return Ok(self.nodes.len() < running);
        }
        if is_new && !continues {
            tracing::warn!("this host has found its cluster, whose catalog is another; starting all nodes again");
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
                Supervised::new(listing, start)
            });
        }
    }

    /// Ends some nodes for good, and deletes what they have derived. A log server's folder stays.
    fn stop_nodes(&mut self, is_over: impl Fn(NodeId) -> bool) {
        let over = Vec::from_iter(self.nodes.extract_if(.., |&id, _| is_over(id)).map(|(_, node)| node));
        over.iter().filter_map(|node| node.process.as_ref()).for_each(NodeProcess::kill);
        if over.is_empty() {
            return;
        }
        let names = over.iter().map(|node| node.listing.name.clone()).collect();
        let (data, (is_clearing, cleared)) = (self.data.clone(), mpsc::channel());
        // Even a killed process waits for a disk that hangs.
        thread::spawn(move || {
            for Supervised { listing, process, .. } in over {
                process.into_iter().for_each(NodeProcess::wait);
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
        let waiting = self.nodes.iter().filter(|(_, it)| it.needs_port());
        let taken_ports = waiting.filter_map(|(&id, _)| self.ask_for_port(id)).collect();
        let keeps_failing = |(&id, node): (&NodeId, &Supervised)| {
            node.keeps_failing_at_io() && self.catalog.layout.node(id).kind.moves_by_itself()
        };
        let is_disk_failing = self.next_catalog.is_some() || self.nodes.iter().any(keeps_failing);
        update(&self.heartbeat, |_, it| (it.is_disk_failing, it.taken_ports) = (is_disk_failing, taken_ports));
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
        update(&self.heartbeat, |told, _| *told = processes);
        self.files.listings.save(self.nodes.values().map(|node| node.listing.clone()).collect());
    }

    fn send_config(&mut self) {
        self.nodes.values_mut().for_each(|node| node.configure(&self.node_config));
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.nodes.values().filter_map(|node| node.process.as_ref()).for_each(NodeProcess::kill);
        for node in self.nodes.values_mut() {
            node.process.take().into_iter().for_each(NodeProcess::wait);
            node.listing.pid = None;
        }
        self.publish();
    }
}

fn update<T>(heartbeat: &Heartbeat, change: impl FnOnce(&mut usize, &mut HostReport) -> T) -> T {
    let mut heartbeat = heartbeat.lock().expect("no thread panics");
    let (processes, report) = heartbeat.as_mut().expect("`up` has made its first report");
    change(processes, report)
}

/// Keeps the free space in the heartbeat up to date, on a thread of its own, as the disk may hang. One that does not say has none.
fn measure_disk(data: &DataDir, heartbeat: &Heartbeat) -> io::Result<()> {
    let (disk, heartbeat) = (FileDisk::open(&data.0)?, Arc::downgrade(heartbeat));
    let measure = move || {
        while let Some(heartbeat) = heartbeat.upgrade() {
            let free = disk.free_bytes().unwrap_or(0);
            update(&heartbeat, |_, report| report.free_bytes = Some(free));
            thread::sleep(MEASURING_INTERVAL);
        }
    };
    thread::Builder::new().name("free-space".into()).spawn(measure).map(drop)
}

/// Makes durable what the nodes have [kept](cutwater_runtime::File::keep), by one sync for all of them. It changes the folder's
/// time first, or there might be nothing to sync. Nothing waits for it, and its thread lasts as long as the process.
fn commit_journal(data: &DataDir) -> io::Result<()> {
    let folder = fs::File::open(&data.0)?;
    let commit = move || {
        loop {
            thread::sleep(COMMIT_INTERVAL);
            _ = folder.set_modified(SystemTime::now()).and_then(|()| folder.sync_all());
        }
    };
    thread::Builder::new().name("journal".into()).spawn(commit).map(drop)
}
