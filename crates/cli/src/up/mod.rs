//! `cutwater up`: runs this host's nodes until it is told to stop.
//!
//! Whatever can be refused is refused in `preflight` and `network_file`, before any node starts or the record changes. Then `supervisor`
//! keeps a process running for each node, `following` brings it each new catalog, and `readiness` tells the operator when the cluster can be used.

mod calls;
mod following;
mod joining;
mod log_folders;
mod network_file;
mod preflight;
mod readiness;
mod sightings;
mod supervisor;
mod upgrade;

use std::{
    path::PathBuf,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use cutwater_api::Subject;
use cutwater_client::{Client, Credential};
use cutwater_protocol::catalog::StoredCatalog;
use cutwater_runtime::Secrets;
use cutwater_topology::{Catalog, Definition, Layout, Network, Node, NodeKind};
use reqwest::Url;

use self::{following::Known, joining::Newcomer, log_folders::LogFolders, supervisor::Supervisor};
use crate::{
    data_dir::{ClusterRecord, DataDir, Plan, read_optional_secret, read_secret},
    node::{NodeConfig, Settings},
    plan::PlacementFlags,
    remote::read_certificate,
    restore::Restoring,
    shared_catalog::SharedCatalog,
};

/// For how long the other hosts are asked for their catalog, before a network that this one has never had is refused.
const ASKING_TIME: Duration = Duration::from_secs(3);
/// For how long they are asked, if this host has lost its catalog and cannot start without. They may be starting too.
const FETCHING_TIME: Duration = Duration::from_secs(20);

/// Run a network's cluster, or this machine's part of it, in the foreground
#[derive(clap::Args)]
pub struct Up {
    /// The network file
    #[arg(required_unless_present = "join")]
    network: Option<PathBuf>,
    /// Join the running cluster that has one of these gateways, which then moves nodes to this machine
    #[arg(long, value_name = "URL,…", value_delimiter = ',', requires_all = ["host", "secret_file"])]
    #[arg(conflicts_with_all = ["network", "hosts", "replicas", "log_servers", "shards", "gateways", "round_trip"])]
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
    #[command(flatten)]
    settings: Settings,
    #[command(flatten)]
    placement: PlacementFlags,
}

impl Up {
    pub fn run(self) -> Result<()> {
        self.run_and(|| ())
    }

    /// Runs the cluster, and `once_ready` on another thread when it is ready.
    pub fn run_and(mut self, once_ready: impl FnOnce() + Send + 'static) -> Result<()> {
        let began = Instant::now();
        self.settings.logging.start();
        let network = self.network.as_deref().map(Network::load).transpose()?;
        let joining = self.placement.host.clone().filter(|_| network.is_none());
        let host = joining.as_ref().map_or_else(|| self.placement.this_host(), |host| Ok(host.name.clone()))?;
        let tls = self.settings.gateway.tls().is_some();
        self.settings.gateway.check()?;

        let data = DataDir::make(&self.data)?;
        let _lock = preflight::lock(&data)?;
        let mut restoring = Restoring::find(&data, &self.placement)?;
        if let Some(network) = network.as_ref().filter(|_| restoring.is_none()) {
            preflight::admit(network, &data)?;
        }
        let log_folders = LogFolders::find(&data)?;
        log_folders.recover_files(&host, network.as_ref().filter(|_| restoring.is_none()), &self.placement)?;
        let given = network.as_ref().map(|network| Definition::clone(&network.definition));
        let (mut known, retention) = match (network, &restoring) {
            (Some(network), Some(Restoring { catalog, .. })) => {
                network_file::announce(&network, catalog)?;
                (Known { first: catalog.clone(), catalog: catalog.clone(), tag: StoredCatalog::new(catalog).tag }, None)
            }
            (Some(network), None) => (self.know(&data, &log_folders, network, &host)?, None),
            (None, Some(_)) => bail!("a restored folder starts a cluster, and cannot join one"),
            (None, None) => {
                let newcomer =
                    Newcomer { host: joining.clone().expect("a required flag"), port: self.placement.port, tls };
                joining::join(self.client(&data)?, &data, newcomer, &self.settings.build())?
            }
        };
        log_folders.belong_to(&known, &host)?;
        // No running cluster has a secret that is yet to be made.
        let has_secret = self.secret_file.is_some() || data.secret_file().exists();
        let is_new = restoring.is_some() || joining.is_none() && calls::is_new(&data, &host, &known.catalog)?;
        if has_secret && is_new {
            let is_empty = restoring.is_none() && data.record()?.is_none();
            let asking = (is_empty && known.catalog.layout.hosts.len() > 1).then(|| self.ask(&data, &host, &known));
            let news = asking.transpose()?;
            if calls::listen(&data, &host, self.secrets(&data, false)?.0, &mut known)? {
                restoring.iter_mut().for_each(Restoring::set_aside);
            } else if let Some(Ok((catalog, _))) = news.and_then(|news| news.try_recv().ok()) {
                upgrade::keep_to(catalog.format, &mut known);
            }
        }
        self.settings.retention = self.settings.retention.or(retention);
        let format = data.record()?.map_or(0, |record| record.format).max(known.catalog.format);
        upgrade::check_meaning(data.record()?.as_ref(), &known.catalog)?;
        upgrade::check_format(format, &self.settings.build())?;
        let layout = known.catalog.layout.clone();
        let (here, elsewhere): (Vec<&Node>, Vec<&Node>) = layout.nodes.values().partition(|node| node.host == host);
        preflight::raise_open_file_limit(&layout)?;
        let is_first_layout = data.record()?.is_none_or(|record| record.layout != *layout) && joining.is_none();
        let can_choose_port =
            restoring.is_some() || known.catalog.version == 0 && (is_first_layout || elsewhere.is_empty());
        let waiting = preflight::check_ports(&here, can_choose_port)?;
        preflight::make_room(&data, &here);
        let (secrets, secret_file) = self.secrets(&data, elsewhere.is_empty())?;
        let has_joined = joining.is_some() || data.record()?.is_some_and(|record| record.unplanned.is_some());
        data.renew_record(ClusterRecord {
            format,
            definition: Definition::clone(&known.first.network().definition),
            given: given.filter(|given| !given.has_texts_of(&known.first.network().definition)),
            layout: Layout::clone(&known.first.layout),
            host: host.clone(),
            secret_file,
            tls,
            retention,
            plan: known.first.planner.clone().map(|planner| Plan { planner, cluster: known.first.cluster }),
            unplanned: (known.catalog.version > 0 && (known.catalog.is_restored() || has_joined))
                .then_some(known.catalog.cluster),
        })?;
        restoring.map_or(Ok(()), |restoring| restoring.finish(&data, &host))?;
        let _sockets = preflight::make_sockets(&data, &here)?;

        let shared = SharedCatalog::new().context("cannot share the catalog")?;
        let node_config = NodeConfig::new(secrets.clone(), self.settings, &shared);
        let supervisor =
            Supervisor::start(data.clone(), host.clone(), tls, known.catalog.clone(), shared, &node_config)?;
        following::follow(&data, &host, secrets, known, Some(supervisor.heartbeat()), supervisor.catalog_sender())?;
        let gateways = |nodes: &[&Node]| -> Vec<String> {
            nodes
                .iter()
                .filter(|node| node.kind == NodeKind::Gateway && !waiting.contains(node))
                .map(|node| node.url(tls))
                .collect()
        };
        readiness::announce(began, here.len() - waiting.len(), gateways(&here), gateways(&elsewhere), once_ready)?;
        supervisor.run()
    }

    /// The catalog to start by. Until the cluster has been changed, that follows from the network and the flags.
    fn know(&self, data: &DataDir, log_folders: &LogFolders, network: Network, host: &str) -> Result<Known> {
        let (record, mut stored) = (data.record()?, data.catalog()?);
        let recorded = record.as_ref().map(|record| preflight::check_recorded(record, data)).transpose()?;
        let build = self.settings.build();
        if let Some((record, recorded)) = record.as_ref().zip(recorded.clone())
            && let Some(cluster) = record.unplanned.filter(|_| stored.tag.version == 0)
        {
            preflight::is_folder_of(host, record, data)?;
            let mut guessed = Catalog::first(recorded, record.layout.clone());
            Arc::make_mut(&mut guessed).cluster = cluster;
            stored = self.fetch_catalog(data, host, guessed)?;
        }
        // The other hosts may have changed the cluster while this one was down, and an edited setting then cannot take effect.
        if let Some((record, recorded)) = record.as_ref().zip(recorded.clone())
            && stored.tag.version == 0
            && record.host == host
            && !network.changed_settings(&recorded).is_empty()
        {
            let first = upgrade::agree(Catalog::first(recorded, record.layout.clone()), Some(record), &build);
            let mut known = Known { catalog: first.clone(), first, tag: stored.tag };
            self.catch_up(data, host, &mut known, |catalog| catalog.version > 0)?;
            stored = data.catalog()?;
        }
        let is_as_planned = stored.tag.version == 0 && upgrade::inherited(record.as_ref(), &build).is_none();
        if is_as_planned && recorded.as_ref().is_none_or(|recorded| network.differences(recorded).is_empty()) {
            let layout = self.placement.layout(&network, record.as_ref().map(|record| &record.layout))?;
            record.as_ref().map_or(Ok(()), |record| preflight::logs_stay(record, &layout, host, data))?;
            let first = upgrade::agree(Catalog::first(network, layout), record.as_ref(), &build);
            return Ok(Known { catalog: first.clone(), first, tag: stored.tag });
        }
        record.as_ref().map_or(Ok(()), |record| preflight::is_folder_of(host, record, data))?;
        let first = match recorded.zip(record.as_ref()) {
            Some((recorded, record)) => Catalog::first(recorded, record.layout.clone()),
            None => Catalog::first(network.clone(), self.placement.layout(&network, None)?),
        };
        let first = upgrade::agree(first, record.as_ref(), &build);
        let catalog = upgrade::open_catalog(&stored, &first)?;
        // The other hosts may have gone on to this network while this one was down.
        let is_taken = |catalog: &Catalog| network_file::is_taken(&network, catalog, record.as_ref());
        let mut known = Known { first, catalog, tag: stored.tag };
        let mut latest = self.catch_up(data, host, &mut known, is_taken)?;
        if !is_taken(&latest) {
            // Or no host that is up could save its catalog. The supervisor gets that once the registry runs.
            latest = log_folders.registry_catalog(&latest).filter(is_taken).map_or(latest, Arc::new);
        }
        network_file::check(&network, &latest, data)?;
        self.placement.check_against(&known.first, &known.catalog.layout)?;
        Ok(known)
    }

    /// Takes later catalogs from the other hosts, until one will do or no more comes, and gives the last. Those that can be saved
    /// become `known`.
    fn catch_up(
        &self,
        data: &DataDir,
        host: &str,
        known: &mut Known,
        will_do: impl Fn(&Catalog) -> bool,
    ) -> Result<Arc<Catalog>> {
        let mut latest = known.catalog.clone();
        if latest.layout.nodes.values().all(|node| node.host == host) || will_do(&latest) {
            return Ok(latest);
        }
        let news = self.ask(data, host, known)?;
        while let Ok(news) = news.recv_timeout(ASKING_TIME) {
            let (catalog, stored) = news?;
            let raised = data.record()?.map_or(Ok(()), |_| data.raise_format(catalog.format));
            match raised.and_then(|()| data.save_catalog(&stored)) {
                Ok(()) => (known.catalog, known.tag) = (catalog.clone(), stored.tag),
                Err(error) => tracing::warn!("{error:#}"),
            }
            latest = catalog;
            if will_do(&latest) {
                break;
            }
        }
        Ok(latest)
    }

    /// Has the other hosts send each catalog that is later than the `known` one.
    fn ask(&self, data: &DataDir, host: &str, known: &Known) -> Result<mpsc::Receiver<following::News>> {
        let (sender, news) = mpsc::channel();
        following::follow(data, host, self.secrets(data, false)?.0, known.clone(), None, move |news| {
            sender.send(news).is_ok()
        })?;
        Ok(news)
    }

    /// Gets the catalog from the other hosts, for one that has lost it and cannot work it out. The `guessed` one says where they are.
    fn fetch_catalog(&self, data: &DataDir, host: &str, guessed: Arc<Catalog>) -> Result<StoredCatalog> {
        let cluster = guessed.cluster;
        let known = Known { first: guessed.clone(), catalog: guessed, tag: Default::default() };
        let fetched = self.ask(data, host, &known)?.recv_timeout(FETCHING_TIME).ok().transpose()?;
        let (_, stored) = fetched.filter(|(catalog, _)| catalog.cluster == cluster).with_context(|| {
            format!(
                "{} has lost its catalog, and no host of its cluster has sent one. Start the hosts of the log servers first; \
                 or copy another host's `catalog` here, or its `restored` if it has none",
                data.0.display()
            )
        })?;
        data.save_catalog(&stored)?;
        Ok(stored)
    }

    /// The operator's client of the cluster to join.
    fn client(&self, data: &DataDir) -> Result<Client> {
        let credential = Credential::Secret(self.secrets(data, false)?.0.current, Subject::Operator);
        Ok(Client::new(self.join.clone(), credential, self.ca_cert.as_deref().map(read_certificate).transpose()?)?)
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
