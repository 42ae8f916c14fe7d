//! `cutwater up`: runs this host's nodes until it is told to stop.
//!
//! `folder` or `joining` says in which [`State`] the host starts, and `environment` runs its role from there. No node starts, and nothing is
//! recorded, until that has a catalog and `preflight` and `network_file` have refused whatever can be refused. Then `supervisor` keeps
//! a process running for each node, and `readiness` tells the operator when the cluster can be used. `admin` answers probes all the while.

mod admin;
mod environment;
mod folder;
mod joining;
mod log_folders;
mod network_file;
mod node_process;
mod preflight;
mod readiness;
mod supervised;
mod supervisor;
mod upgrade;
mod wakeups;

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use cutwater_api::Subject;
use cutwater_client::{Client, Credential};
use cutwater_membership::{Known, Origin, State};
use cutwater_protocol::catalog::HostReport;
use cutwater_runtime::{AddressBook, Secrets};
use cutwater_topology::{Catalog, Definition, Layout, Network, Node};
use reqwest::Url;

use self::{
    admin::{Phase, Probes},
    joining::Newcomer,
    log_folders::LogFolders,
    supervisor::Supervisor,
    wakeups::{Interrupted, Wakeups},
};
use crate::{
    data_dir::{ClusterRecord, DataDir, read_optional_secret, read_secret},
    init::Permit,
    node::{NodeConfig, Settings},
    plan::PlacementFlags,
    remote::read_certificate,
    restore::Restoring,
    shared_catalog::SharedCatalog,
};

/// Run a network's cluster, or this machine's part of it, in the foreground
///
/// Without --hosts, an empty folder founds a cluster on this machine. With --hosts it joins the cluster that runs there, or waits:
/// see `cutwater init`.
#[derive(clap::Args)]
pub struct Up {
    /// The network file
    #[arg(required_unless_present = "join")]
    network: Option<PathBuf>,
    /// Join the running cluster that has one of these gateways, which then moves nodes to this machine
    #[arg(long, value_name = "URL,…", value_delimiter = ',', requires_all = ["host", "secret_file"])]
    #[arg(conflicts_with_all = ["network", "hosts", "replicas", "log_servers", "shards", "gateways", "round_trip", "spread"])]
    join: Vec<Url>,
    /// Trust only this certificate of those gateways, in PEM
    #[arg(long, value_name = "FILE", requires = "join")]
    ca_cert: Option<PathBuf>,
    /// Where the nodes store their data; started on it again, the cluster continues where it was
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The secret that signs tokens and that nodes prove to one another [default: DIR/secret, made on first start]
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
    // Lets the secret change without an outage; the gain was not measured. Off, as a second secret is a second way in.
    // Give it only during such a change. See journal/changing-the-secret.md.
    /// Also accept this secret from nodes, and in tokens and cursors, while the secret is being changed. An empty file has none
    #[arg(long, value_name = "FILE")]
    accept_secret_file: Option<PathBuf>,
    // Lets an orchestrator restart hosts without an outage. Off, as it opens a port that takes no token. Give it wherever
    // restarts are automated. See journal/probes-and-stopping.md.
    /// Answer /livez, /readyz and /stoppable on this port, over plain HTTP and without a token
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..))]
    admin_port: Option<u16>,
    #[arg(skip)]
    probes: Arc<Probes>,
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    placement: PlacementFlags,
}

/// What a host has found before its role starts.
struct Found {
    state: State,
    /// Where the registry is, if a gateway has said so.
    told: Option<AddressBook>,
    /// The cluster's, if this host has joined.
    retention: Option<Duration>,
    /// Whether the folder's catalog has just been [laid out anew](Up::replan).
    is_replanned: bool,
}

impl From<State> for Found {
    fn from(state: State) -> Found {
        Found { state, told: None, retention: None, is_replanned: false }
    }
}

impl Up {
    pub fn run(self) -> Result<()> {
        self.run_and(|| ())
    }

    /// Runs the cluster, and `once_ready` on another thread when it is ready.
    pub fn run_and(self, once_ready: impl FnOnce() + Send + 'static) -> Result<()> {
        let began = Instant::now();
        self.settings.logging.start();
        let network = self.network.as_deref().map(Network::load).transpose()?;
        let joining = self.placement.host.as_ref().filter(|_| network.is_none());
        let host = joining.map_or_else(|| self.placement.this_host(), |host| Ok(host.name.clone()))?;
        self.settings.gateway.check()?;
        preflight::is_this_machine(&host)?;
        let data = DataDir::make(&self.data)?;
        let _lock = data.lock()?;
        self.admin_port.map_or(Ok(()), |port| self.probes.clone().serve(&host, port))?;
        let _held_by_nodes = data.succeed_earlier_nodes()?;
        let ended = self.run_host(&data, &host, network.as_ref(), |layout, waiting, tls| {
            readiness::announce(began, &host, layout, waiting, tls, once_ready)
        });
        ended.or_else(|error| if error.is::<Interrupted>() { Ok(()) } else { Err(error) })
    }

    /// `on_start` is given the layout, the nodes that wait for their ports, and whether the gateways have TLS.
    fn run_host(
        mut self,
        data: &DataDir,
        host: &str,
        network: Option<&Network>,
        on_start: impl FnOnce(&Layout, &[&Node], bool) -> Result<()>,
    ) -> Result<()> {
        let (restoring, log_folders) = (Restoring::find(data, &self.placement)?, LogFolders::find(data)?);
        log_folders.recover_files(host, network.filter(|_| restoring.is_none()), &self.placement)?;
        let record = data.record()?;
        let Found { state, told, retention, is_replanned } = match (&restoring, network) {
            (Some(_), None) => bail!("a restored folder starts a cluster, and cannot join one"),
            (Some(restoring), _) => State::Restoring(restoring.catalog.clone()).into(),
            (None, _) => self.find(data, host, network, record.as_ref())?,
        };
        let held = state.known().cloned();
        held.as_ref().map_or(Ok(()), |known| log_folders.suffice_for(known, host))?;
        let (secrets, secret_file) = self.secrets(data, state.catalog().layout.hosts.len() == 1)?;
        let tls = self.settings.gateway.tls().is_some();
        restoring.as_ref().map_or(Ok(()), |restoring| restoring.list_nodes(data, host, tls))?;
        let wakeups = Wakeups::listen()?;
        let (heartbeat, successions) = environment::start(data, host, &secrets, state, told, &self, &wakeups)?;

        let mut latest = wakeups.wait_for_catalog()?;
        if let Some(network) = network.filter(|_| held.is_some() && !is_replanned) {
            let mut inquirer = network_file::Inquirer::new(host, &secrets)?;
            let can_wait = |own: &Known| Ok(!inquirer.confirms_log_server(own) && !self.probes.has_leader()?);
            latest = network_file::check(network, latest, record.as_ref(), data, &log_folders, &wakeups, can_wait)?;
        }
        let (known, origin) = latest;
        let (catalog, begins) = (&known.catalog, held.is_none() && origin == Origin::Own);
        let is_unfounded = begins || self.placement.is_local() && network.is_some() && origin == Origin::Own;
        let (is_planned, founds) =
            (begins || is_replanned, is_unfounded && restoring.is_none() && log_folders.is_empty());
        if let Some(network) = network {
            held.as_ref().map_or_else(|| network_file::announce(network, catalog), |_| Ok(()))?;
            (founds || held.is_some()).then(|| preflight::admit(network, data)).transpose()?;
            let first = record.as_ref().map_or(&*catalog.layout, |record| &record.layout);
            (!is_planned).then(|| self.placement.check_against(first, catalog)).transpose()?;
        }
        log_folders.belong_to(catalog, host)?;
        let format = record.as_ref().map_or(0, |record| record.format).max(catalog.format);
        upgrade::check_meaning(record.as_ref(), catalog)?;
        upgrade::check_format(format, &self.settings.build())?;
        let here = Vec::from_iter(catalog.layout.nodes_on(host).map(|(_, node)| node));
        let first = record.as_ref().filter(|_| !is_planned).map(|record| &record.layout);
        let open_files = Some(preflight::raise_open_file_limit(&catalog.layout, first)?);
        let waiting = preflight::check_ports(&here, is_planned)?;
        preflight::make_room(data, &here);

        if founds {
            Permit(data).grant()?;
            readiness::say(&format!("founding a new cluster in {}", data.0.display()));
        }
        folder::save_first_catalog(data, &known, origin)?;
        let (definition, layout) = match record.filter(|_| !is_planned) {
            Some(ClusterRecord { definition, layout, .. }) => (definition, layout),
            None => (Definition::clone(&catalog.network().definition), Layout::clone(&catalog.layout)),
        };
        let given = network.map(|it| Definition::clone(&it.definition)).filter(|it| !it.has_texts_of(&definition));
        let (host, digest) = (host.to_owned(), Some(catalog.cluster));
        data.renew_record(ClusterRecord {
            format,
            definition,
            given,
            layout,
            host: host.clone(),
            secret_file,
            tls,
            retention,
            digest,
            plan: None,
        })?;
        restoring.map_or(Ok(()), |restoring| restoring.finish(data, &host, origin))?;
        let _sockets = preflight::make_sockets(data, &here)?;

        let report = HostReport { open_files, ..self.settings.host_report(network.is_none()) };
        *heartbeat.lock().expect("no thread panics") = Some((0, report));
        let catalog = &joining::finish(&host, catalog.clone(), data, &wakeups)?;
        upgrade::check_format(catalog.format, &self.settings.build())?;
        self.settings.retention = self.settings.retention.or(retention);
        let shared = SharedCatalog::new().context("cannot share the catalog")?;
        let successions = successions.lock().expect("no thread panics").clone();
        let node_config = NodeConfig::new(secrets, self.settings, &shared, successions);
        let mut supervisor =
            Supervisor::start(data.clone(), host, tls, catalog.clone(), shared, &node_config, heartbeat)?;
        on_start(&catalog.layout, &waiting, tls)?;
        self.probes.enter(Phase::Running);
        let ended = supervisor.run(&wakeups);
        self.probes.enter(Phase::Stopping);
        supervisor.hand_over(&wakeups);
        ended
    }

    /// The state of a host that has no backup.
    fn find(
        &self,
        data: &DataDir,
        host: &str,
        network: Option<&Network>,
        record: Option<&ClusterRecord>,
    ) -> Result<Found> {
        let state = folder::state(data, record)?;
        if let Some((network, known)) = network.zip(state.as_ref().and_then(State::known))
            && let Some(known) = self.replan(network, known, [record.map_or(host, |it| &it.host), host], data)?
        {
            return Ok(Found { is_replanned: true, ..State::from(known).into() });
        }
        record.map_or(Ok(()), |record| preflight::is_folder_of(host, record, data))?;
        match (network, state) {
            (None, state) => self.join(data, record, state),
            (Some(_), Some(state)) => Ok(state.into()),
            (Some(network), None) => Ok(State::Empty(self.plan(network, None)?).into()),
        }
    }

    /// Version 0, by the network and the flags.
    fn plan(&self, network: &Network, earlier: Option<&Layout>) -> Result<Arc<Catalog>> {
        let mut first = Catalog::first(network.clone(), self.placement.layout(network, earlier)?);
        Arc::make_mut(&mut first).format = self.settings.build().formats.max;
        Ok(first)
    }

    /// A cluster on one host that has never been changed follows the settings in its network file, and its flags: no other host has to
    /// agree. So does one of format 3 or 4, once, as its layout lacks the hosts and some roles. The folder was last that of `earlier`.
    fn replan(
        &self,
        network: &Network,
        known: &Known,
        [earlier, host]: [&str; 2],
        data: &DataDir,
    ) -> Result<Option<Known>> {
        let Catalog { version, layout, .. } = &*known.catalog;
        if *version > 0 || layout.hosts.len() > 1 || !known.catalog.present().is_like(network) {
            return Ok(None);
        }
        let mut next = self.plan(&network.in_place_of(known.catalog.network())?, Some(layout))?;
        Arc::make_mut(&mut next).inherit_limits(&known.catalog);
        preflight::logs_stay((layout, earlier), (&next.layout, host), data)?;
        Ok(Some(Known::new(next).of(known.stored.cluster)))
    }

    fn join(&self, data: &DataDir, record: Option<&ClusterRecord>, found: Option<State>) -> Result<Found> {
        let credential = Credential::Secret(self.secrets(data, false)?.0.current, Subject::Operator);
        let certificate = self.ca_cert.as_deref().map(read_certificate).transpose()?;
        let (host, tls) =
            (self.placement.host.clone().expect("a required flag"), self.settings.gateway.tls().is_some());
        let newcomer = Newcomer { host, port: self.placement.port, tls };
        joining::join(Client::new(self.join.clone(), credential, certificate)?, data, record, found, newcomer)
    }

    /// The secrets, and the file of the current one. A secret is made only where all the nodes will get to see it.
    fn secrets(&self, data: &DataDir, only_host: bool) -> Result<(Secrets, PathBuf)> {
        let path = self.secret_file.clone().unwrap_or_else(|| data.secret_file());
        if self.secret_file.is_none() && !path.exists() {
            ensure!(
                only_host,
                "all hosts need the same secret: make one with `openssl rand -hex 32`, copy it to each, and name it \
                 with --secret-file"
            );
            data.make_secret()?;
        }
        let path = std::path::absolute(&path).context("--secret-file names no file")?;
        let accepted = self.accept_secret_file.as_deref().map_or(Ok(None), read_optional_secret)?;
        let secrets = Secrets { current: read_secret(&path)?, accepted };
        preflight::secrets_are_long(&secrets, data)?;
        Ok((secrets, path))
    }
}
