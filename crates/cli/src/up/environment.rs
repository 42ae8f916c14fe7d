//! Runs the host's [role](cutwater_membership::Host) on a thread of its own, with the real folder and a real UDP port.

use std::{
    collections::BTreeSet,
    io,
    path::PathBuf,
    sync::{Arc, Mutex, mpsc::Sender},
    thread,
};

use anyhow::{Context, Result};
use cutwater_gateway::Witness;
use cutwater_membership::{Call, Environment, Host, HostLogs, Known, Origin, State};
use cutwater_protocol::{
    ConfirmedWrite, Seen, SeenCut, Succession,
    catalog::{HostReport, ProbeResult},
};
use cutwater_runtime::{
    Address, AddressBook, NodeId, Secrets,
    process::{ANY_CLUSTER, Config, Datagrams, FileDisk, Process},
};
use cutwater_topology::{Catalog, FORMAT, NodeKind, this_build};

use super::{
    Up,
    admin::Probes,
    wakeups::{Wakeup, Wakeups},
};
use crate::{data_dir::DataDir, init::Permit, saver::Saver, seen_cuts};

/// How many processes the host has, and how it is. The cluster is told so each second, once the nodes have started.
pub type Heartbeat = Arc<Mutex<Option<(usize, HostReport)>>>;

/// The moves of log servers that other hosts had told of when this one took its latest catalog.
pub type Successions = Arc<Mutex<Vec<Succession>>>;

struct Machine {
    data: DataDir,
    host: String,
    /// Whether `up` has no --hosts, and so needs no `init`.
    is_local: bool,
    datagrams: Datagrams,
    /// Looks at the folders of the log servers on a thread of its own, as catalogs must come though the disk hangs.
    logs_reader: Arc<Saver<Vec<PathBuf>>>,
    logs: Arc<Mutex<HostLogs>>,
    /// The latest cut that it has been told of, which it knows though the disk fails.
    seen: Option<SeenCut>,
    cuts_reader: seen_cuts::Reader,
    cuts: seen_cuts::Recorder,
    undone: seen_cuts::Recorder,
    heartbeat: Heartbeat,
    successions: Successions,
    probes: Arc<Probes>,
    wakeups: Sender<Wakeup>,
}

/// Sends a wakeup for each catalog that the host is to go by, and one when the role ends. It first dials where a gateway has `told`.
pub fn start(
    data: &DataDir,
    host: &str,
    secrets: &Secrets,
    state: State,
    told: Option<AddressBook>,
    up: &Up,
    wakeups: &Wakeups,
) -> Result<(Heartbeat, Successions)> {
    let layout = &state.catalog().layout;
    let port = layout.host_index(host).map_or(0, |index| layout.hosts[index].port);
    let bind = |port| Datagrams::bind(host, port, secrets.clone());
    let warn =
        |error: &_| tracing::warn!(%error, "UDP port {port} cannot be opened, so no other host can call this one");
    let datagrams = bind(port).inspect_err(warn).or_else(|_| bind(0)).context("cannot open a UDP port")?;

    let (heartbeat, logs) = (Heartbeat::default(), Arc::<Mutex<HostLogs>>::default());
    let (found, successions) = (logs.clone(), Successions::default());
    let logs_reader = Saver::start(move |folders: &Vec<PathBuf>| {
        let logs = read_logs(folders);
        *found.lock().expect("no thread panics") = logs;
        Ok(())
    })?;
    let (data, host, on_stop) = (data.clone(), host.to_owned(), wakeups.sender.clone());
    let wakeups = on_stop.clone();
    let config = Config {
        me: NodeId::SUPERVISOR,
        addresses: AddressBook::from_iter([(NodeId::SUPERVISOR, Address { host: host.clone(), ..Address::default() })]),
        listen: false,
        secrets: secrets.clone(),
        fingerprint: ANY_CLUSTER,
        build: this_build(FORMAT),
        format: FORMAT,
        dir: data.0.clone(),
        sockets: PathBuf::new(),
    };
    let machine = Machine {
        seen: None,
        cuts_reader: seen_cuts::Reader::start(&data)?,
        cuts: seen_cuts::Recorder::start(&data, "up", None)?,
        undone: seen_cuts::Recorder::start(&data, "up.undone", None)?,
        data,
        host: host.clone(),
        is_local: up.placement.is_local(),
        probes: up.probes.clone(),
        datagrams,
        logs_reader,
        logs,
        heartbeat: heartbeat.clone(),
        successions: successions.clone(),
        wakeups,
    };
    let run = move || {
        let stop = Process::new(config).map_or_else(io::Error::into, |mut process| {
            let mut role = Host::new(&mut process, host, state, told, machine);
            process.run(&mut role)
        });
        on_stop.send(Wakeup::Stopped(stop)).ok();
    };
    thread::Builder::new().name("catalog".into()).spawn(run).context("cannot follow the catalog")?;
    Ok((heartbeat, successions))
}

impl Environment for Machine {
    fn has_permit(&mut self) -> bool {
        self.is_local || Permit(&self.data).is_granted()
    }

    /// If the disk does not answer, the logs are of the cluster that they were, and may have entries.
    fn logs(&mut self, catalog: &Catalog) -> HostLogs {
        let servers = catalog.layout.nodes_on(&self.host).filter(|(_, node)| matches!(node.kind, NodeKind::Log { .. }));
        self.logs_reader.save(servers.map(|(_, node)| self.data.node_dir(&node.name)).collect());
        let is_stale = !self.logs_reader.is_saved();
        let found = self.logs.lock().expect("no thread panics").clone();
        HostLogs { have_entries: found.have_entries || is_stale, ..found }
    }

    fn send(&mut self, host: &str, port: u16, call: &Call) {
        self.datagrams.send(host, port, call);
    }

    fn receive(&mut self) -> Vec<Call> {
        self.datagrams.receive()
    }

    fn heartbeat(&mut self) -> Option<(usize, HostReport)> {
        self.heartbeat.lock().expect("no thread panics").clone()
    }

    fn next_probe(&mut self) -> Option<u64> {
        self.probes.next()
    }

    fn on_probed(&mut self, id: u64, result: ProbeResult) {
        self.probes.on_answer(id, result);
    }

    fn read_cuts(&mut self) {
        self.cuts_reader.read();
    }

    fn seen_cuts(&mut self) -> Option<Vec<SeenCut>> {
        Some(self.cuts_reader.found()?.into_iter().chain(self.seen).collect())
    }

    fn confirmed_writes(&mut self) -> BTreeSet<ConfirmedWrite> {
        self.cuts_reader.writes()
    }

    fn note_cut(&mut self, seen: SeenCut) {
        if !self.seen.is_some_and(|had| had == seen || had.is_after(seen)) {
            self.seen = Some(seen);
            self.cuts.note(Seen::Cut(seen));
        }
    }

    fn note_undone(&mut self, seen: SeenCut) {
        self.undone.note(Seen::Cut(seen));
    }

    fn note_undone_write(&mut self, write: ConfirmedWrite) {
        self.undone.note(Seen::Write(write));
    }

    fn note_successions(&mut self, successions: Vec<Succession>) {
        *self.successions.lock().expect("no thread panics") = successions;
    }

    fn go_by(&mut self, known: Known, origin: Origin) {
        self.wakeups.send(Wakeup::Catalog(known, origin)).ok();
    }
}

/// A folder that cannot be read is for its server to report.
fn read_logs(folders: &[PathBuf]) -> HostLogs {
    let disks =
        Vec::from_iter(folders.iter().filter(|folder| folder.exists()).map(|folder| FileDisk::open(folder).ok()));
    let identify = |disk: &Option<FileDisk>| cutwater_log::identify(disk.as_ref()?).ok();
    let found = Vec::from_iter(disks.iter().map(|disk| identify(disk).unwrap_or((None, true))));
    let named = || found.iter().filter_map(|&(cluster, _)| cluster);
    HostLogs {
        cluster: named().max_by_key(|&cluster| named().filter(|&other| other == cluster).count()),
        have_entries: found.iter().any(|&(_, has_entries)| has_entries),
        histories: disks.iter().flatten().map(|disk| cutwater_log::read_history(disk)).collect(),
    }
}
