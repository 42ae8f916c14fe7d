//! `cutwater node`: one role in one process. Only `up` runs it.
//!
//! The network comes from the [`SharedCatalog`], as `up` checked it, never from the operator's files, which may have changed. The
//! rest comes as a [`NodeConfig`] on standard input, where no other process can read the secret. Each further byte there says
//! that `up` has shared a later catalog, or is [`HAND_OVER`].

use std::{
    convert::Infallible,
    io,
    io::{BufRead, Read},
    mem,
    os::fd::RawFd,
    path::PathBuf,
    sync::{Arc, Weak, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use cutwater_examiner::{Capacity, Examiner};
use cutwater_gateway::Options;
use cutwater_log::{LogServer, Salvage};
use cutwater_membership::catalog_check;
use cutwater_program::ProgramNode;
use cutwater_protocol::{Succession, catalog::HostReport};
use cutwater_query::QueryEvaluator;
use cutwater_relay::Relay;
use cutwater_runtime::{
    Build, Disk, Event, Fatal, Instant, Io, Link, NodeId, Role, Secrets, Storage,
    process::{Config, Process, SmallProcesses, Waker, open_file_limit},
};
use cutwater_topology::{Catalog, FORMAT, Layout, NodeKind, OLDEST_SPOKEN_FORMAT, Reconfigure, this_build};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use crate::{
    Allocator,
    data_dir::DataDir,
    gateway::GatewayFlags,
    images,
    init::Permit,
    label::Label,
    logging::Logging,
    memory::{self, ulimit},
    recover::{LogRole, ServingFiles, Stopped},
    saver::Saver,
    seen_cuts,
    shared_catalog::SharedCatalog,
    zygote,
};

/// The exit status of a node whose input or output has failed: `EX_IOERR`.
pub const IO_FAILURE: i32 = 74;
/// A server makes room for so many open files at its start, which takes the kernel eight bytes for each.
const RESERVED_DESCRIPTORS: usize = 1 << 16;

/// The byte by which `up` has a node pass its work on, and then end.
pub const HAND_OVER: u8 = b'!';
/// A node that hands over looks this often whether it is done.
const HAND_OVER_INTERVAL: Duration = Duration::from_millis(10);

/// Run one node, for `up`
#[derive(clap::Args)]
pub struct RunNode {
    name: String,
    #[arg(long)]
    data: PathBuf,
}

/// The flags of `up` that are for its nodes. They may differ from one start to the next.
#[derive(clap::Args, Serialize, Deserialize)]
pub struct Settings {
    /// How long history is kept, so that a watch can resume, as in 5s, 10m or 1h [default: 10m, or with --join the cluster's]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub retention: Option<Duration>,
    /// Programs and query evaluators leave a host that has been silent for this long, or slow for twice as long. Log servers and gateways leave one that has been silent for twice as long
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = humantime::parse_duration)]
    move_after: Duration,
    /// Give this host no log server, and move away any that it has if another host can take it. That suits a machine which may be taken away at any time
    #[arg(long)]
    no_logs: bool,
    /// The wait from a write to its diff, at the 99th percentile, to aim at under load. A longer one costs less CPU. Under a light load diffs come at once
    #[arg(long, value_name = "DURATION", default_value = "50ms", value_parser = humantime::parse_duration)]
    wait: Duration,
    // A fixed pace can save CPU: on five small hosts 100 ms took 3.3 cores with a p99 of 412 ms, and 37 ms took 3.9
    // with 548 ms. Off, as the pace now follows the wait for CPU by itself. Fix it for measuring. See
    // journal/adaptive-pace.md.
    /// The least time between two cuts. It overrules --wait [default: by the load and --wait, and longer while CPU is short]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pace: Option<Duration>,
    // Keeps the way back from an upgrade open; there is no gain to measure. Off, as whatever needs the new format,
    // fixes too, waits meanwhile. Give it while a new version is on trial. See journal/rolling-upgrades.md.
    /// Keep the cluster from going on to a later format than this, so that hosts can still go back to the version before [default: the latest]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(OLDEST_SPOKEN_FORMAT)..))]
    max_format: Option<u32>,
    #[command(flatten)]
    pub gateway: GatewayFlags,
    #[command(flatten)]
    pub logging: Logging,
}

impl Settings {
    pub fn build(&self) -> Build {
        this_build(self.max_format.unwrap_or(FORMAT))
    }

    /// What the host first says of itself.
    pub fn host_report(&self, has_joined: bool) -> HostReport {
        let retention = if has_joined { self.retention } else { Some(self.for_logs(false).retention) };
        HostReport {
            build: self.build(),
            ends_holds: self.max_format >= Some(FORMAT),
            takes_no_logs: self.no_logs,
            retention,
            ..HostReport::default()
        }
    }

    fn for_logs(&self, may_found: bool) -> cutwater_log::Settings {
        let retention = self.retention.unwrap_or(cutwater_log::Settings::default().retention);
        let (pace, wait, move_after) = (self.pace, self.wait, self.move_after);
        cutwater_log::Settings { retention, pace, wait, move_after, may_found, hears_hosts: true }
    }
}

/// What `up` tells each node as it starts.
#[derive(Serialize, Deserialize)]
pub struct NodeConfig {
    supervisor: u32,
    catalog: RawFd,
    secrets: Secrets,
    settings: Settings,
    successions: Vec<Succession>,
}

impl NodeConfig {
    /// The configuration for this process's children.
    pub fn new(
        secrets: Secrets,
        settings: Settings,
        catalog: &SharedCatalog,
        successions: Vec<Succession>,
    ) -> NodeConfig {
        NodeConfig { supervisor: std::process::id(), catalog: catalog.descriptor(), secrets, settings, successions }
    }

    /// Waits to hear from the supervisor, which by then is this process's parent, and ties this process's life to that.
    fn receive() -> Result<NodeConfig> {
        // Or `top` would show the name of the link by which it was started.
        rustix::thread::set_name(c"cutwater")?;
        let mut line = String::new();
        io::stdin().lock().read_line(&mut line)?;
        let node_config: NodeConfig = serde_json::from_str(&line).context("only `up` can start a node")?;
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(node_config.supervisor == std::os::unix::process::parent_id(), "`up` ended as this node started");
        Ok(node_config)
    }
}

impl RunNode {
    pub fn run(mut self) -> Result<()> {
        if self.name == zygote::placeholder() {
            self.name = zygote::serve()?;
        }
        let node_config = NodeConfig::receive()?;
        node_config.settings.logging.start();
        let _named = tracing::error_span!("node", id = self.name).entered();
        abort_on_panic();
        let Err(error) = self.serve(node_config);
        tracing::error!("{error:#}");
        let is_of_io = error.is::<io::Error>() || matches!(error.downcast_ref(), Some(Fatal::Io(_)));
        std::process::exit(if is_of_io { IO_FAILURE } else { 1 })
    }

    fn serve(&self, node_config: NodeConfig) -> Result<Infallible> {
        let (mut process, mut role) = self.start(node_config)?;
        let stop = process.run(&mut role);
        // To drop a role or its process might be to wait for their threads.
        mem::forget((role, process));
        Err(stop.into())
    }

    /// The catalog grows with the whole network, so only a role that needs it keeps it beyond this.
    fn start(&self, node_config: NodeConfig) -> Result<(Process, Following)> {
        let NodeConfig { secrets, settings, catalog, successions, .. } = node_config;
        if let Some(bytes) = ulimit() {
            cutwater_store::set_ulimit(bytes);
        }
        let data = DataDir(self.data.clone());
        let shared = Arc::new(SharedCatalog::inherit(catalog).context("cannot open the catalog")?);
        let catalog = Arc::new(shared.read());
        let layout = &catalog.layout;
        let me = layout.iter().find(|(_, node)| node.name == self.name).context("there is no such node")?.0;
        let kind = layout.node(me).kind.clone();
        if !matches!(kind, NodeKind::Program { .. }) {
            reserve_descriptors();
        }
        let known = Arc::downgrade(&catalog);
        let mut process = Process::new(Config {
            me,
            addresses: layout.addresses(),
            listen: kind != NodeKind::Gateway,
            secrets: secrets.clone(),
            fingerprint: catalog.fingerprint(),
            build: settings.build(),
            format: catalog.format,
            dir: data.node_dir(&self.name),
            sockets: data.sockets(),
        })
        .context("cannot open its folder or its port")?;
        let labelled = matches!(kind, NodeKind::Log { .. }).then(|| self.name.clone());
        labelled.as_ref().map_or(Ok(()), |name| Label::claim(&data, name, &catalog))?;
        let for_digest = shared.clone();
        process.check_catalogs(catalog_check(layout, me, move || for_digest.digest()));
        process.release_memory_with(Allocator::release);
        let role: Box<dyn Reconfigure> = match kind {
            NodeKind::Log { .. } => {
                let settings = settings.for_logs(Permit(&data).is_granted());
                let role: Box<dyn LogRole> = match LogServer::new(&mut process, catalog.clone(), me, settings) {
                    Err(Fatal::BadFile(_)) => Box::new(Salvage::new(&mut process, catalog, me)?),
                    Err(stop @ Fatal::NeedsRecovery(_)) => Box::new(Stopped::by(&stop)),
                    server => Box::new(server?.with_successions(successions)?),
                };
                Box::new(ServingFiles::new(role, data.node_dir(&self.name)))
            }
            NodeKind::Program { program, .. } => {
                let rules = catalog.rules_digest(program);
                discard_other_rules(&*process.disk(), rules)?;
                let imaging = images::prepare(rules, &secrets, data.node_dir(&self.name));
                process.pin_among(programs_beside(layout, me));
                let node = ProgramNode::new(&mut process, catalog.clone(), me)?.with_at_most(memory_for_rows());
                Box::new(node.with_images(&mut process, &catalog, imaging))
            }
            NodeKind::Query { .. } => {
                let evaluator = QueryEvaluator::new(&mut process, catalog, me)?;
                let gauge = memory::gauge(&data.node_dir(&self.name));
                Box::new(evaluator.gauged_by(&mut process, gauge)?.fetching_from_a_twin(&mut process))
            }
            NodeKind::Examiner => {
                let capacity = Capacity { spare: || Some(memory::of_process()?.spare), evaluation: memory_for_rows() };
                Box::new(Examiner::new(&mut process, catalog, me).within(capacity))
            }
            NodeKind::Relay { .. } => {
                process.pin_among(programs_beside(layout, me));
                Box::new(Relay::new(&catalog, me))
            }
            NodeKind::Gateway => {
                let flags = &settings.gateway;
                let options = Options {
                    secrets,
                    tls: flags.tls(),
                    identity_providers: flags.identity_providers()?,
                    retention: settings.for_logs(false).retention,
                    beat: settings.for_logs(false).beat(),
                    audit_file: flags.audit_file(),
                    witness: Arc::new(seen_cuts::Recorder::start(&data, &self.name, Some(process.waker()))?),
                    dir: data.node_dir(&self.name),
                };
                Box::new(cutwater_gateway::serve(&mut process, catalog, me, &options)?)
            }
        };
        let orders = read_orders((shared, known), data, labelled, process.waker())?;
        Ok((process, Following { role, orders, is_stopping: false }))
    }
}

/// Has a panic on any thread end the process, as it does in a release. Otherwise the role would wait for that thread's job for ever.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

/// Grows the table of open files while the process has one thread. With more, each doubling stops it for tens of milliseconds.
fn reserve_descriptors() {
    _ = rustix::io::fcntl_dupfd_cloexec(io::stdin(), open_file_limit().min(RESERVED_DESCRIPTORS) as RawFd - 1);
}

/// Empties a program's folder unless it is marked as that of these rules. The program of an undone revision may have had its name.
fn discard_other_rules(disk: &dyn Disk, digest: u64) -> io::Result<()> {
    let (mark, names) = (format!("rules-{digest:016x}"), disk.list()?);
    if names.contains(&mark) {
        return Ok(());
    }
    for name in &names {
        // No stream is a folder. A disk that is mounted here has `lost+found`.
        disk.remove(name)
            .or_else(|error| if error.kind() == io::ErrorKind::IsADirectory { Ok(()) } else { Err(error) })?;
    }
    if !names.is_empty() {
        disk.sync_names()?;
    }
    // On a full disk, the next start discards the stream again.
    disk.open(&mark).ok();
    Ok(())
}

fn programs_beside(layout: &Layout, me: NodeId) -> SmallProcesses {
    let me = layout.node(me);
    let programs =
        layout.iter().filter(|(_, node)| node.host == me.host && matches!(node.kind, NodeKind::Program { .. }));
    let is_relay = matches!(me.kind, NodeKind::Relay { .. });
    SmallProcesses { count: programs.count(), is_standby: me.kind.is_standby(), is_relay }
}

/// How much a program may hold if its process is not to be ended for `ulimit -d` or `-v`. A table that doubles has its old
/// and its new arrays at once, and stacks and the allocator's reserves count too.
fn memory_for_rows() -> u64 {
    ulimit().map_or(u64::MAX, |bytes| (bytes >> 22) << 20)
}

/// What `up` tells a node that runs.
enum Order {
    GoBy(Arc<Catalog>),
    HandOver,
}

/// A role that is given each order of `up`.
struct Following {
    role: Box<dyn Reconfigure>,
    orders: mpsc::Receiver<Order>,
    is_stopping: bool,
}

impl Role for Following {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.role.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let mut latest = None;
        for order in self.orders.try_iter() {
            match order {
                Order::GoBy(catalog) => latest = Some(catalog),
                Order::HandOver => self.is_stopping = true,
            }
        }
        if let Some(catalog) = latest {
            catalog.configure(self.role.as_mut(), io)?;
            drop(catalog);
            io.release_memory();
        }
        let deadline = self.role.poll(io)?;
        if !self.is_stopping {
            return Ok(deadline);
        }
        if self.role.hand_over(io) {
            io.flush();
            tracing::info!(target: "cutwater::up", "has handed over");
            std::process::exit(0);
        }
        Ok(deadline.min(io.now() + HAND_OVER_INTERVAL))
    }
}

/// Unpacks the catalog, on a thread of its own, whenever `up` says so. A log server then renews its label.
fn read_orders(
    (shared, mut known): (Arc<SharedCatalog>, Weak<Catalog>),
    data: DataDir,
    labelled: Option<String>,
    waker: Waker,
) -> io::Result<mpsc::Receiver<Order>> {
    let (sender, orders) = mpsc::channel();
    let renew = |name: String| {
        Saver::start(move |catalog| {
            Label::renew(&data, &name, catalog);
            Ok(())
        })
    };
    let label = labelled.map(renew).transpose()?;
    thread::Builder::new().name("catalog".into()).spawn(move || {
        let mut bytes = [0; 256];
        while let Ok(read @ 1..) = io::stdin().read(&mut bytes) {
            if bytes[..read].contains(&HAND_OVER) {
                sender.send(Order::HandOver).ok();
                return waker.wake();
            }
            let mut catalog = shared.read();
            known.upgrade().into_iter().for_each(|known| catalog.share_with(&known));
            if let Some(label) = label.as_ref().filter(|_| !catalog.is_unsaved) {
                label.save(catalog.clone());
            }
            let catalog = Arc::new(catalog);
            known = Arc::downgrade(&catalog);
            if sender.send(Order::GoBy(catalog)).is_err() {
                return;
            }
            waker.wake();
        }
    })?;
    Ok(orders)
}

#[cfg(test)]
mod tests {
    use cutwater_runtime::process::FileDisk;

    use super::*;

    #[test]
    fn a_program_keeps_only_the_stream_of_its_own_rules() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(folder.path()).unwrap();
        std::fs::create_dir(folder.path().join("lost+found")).unwrap();
        let is_kept_by = |digest| {
            disk.open("stream.0").unwrap();
            discard_other_rules(&disk, digest).unwrap();
            folder.path().join("stream.0").exists()
        };
        assert_eq!([1, 1, 2, 2, 1].map(is_kept_by), [false, true, false, true, false]);
    }
}
