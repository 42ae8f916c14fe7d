//! The HTTP server around a [`Gateway`]: tokens, JSON and server-sent events.
//!
//! ```text
//!   listener ──▶ extract, limits ──▶ routes ── decode ──▶ role_handle ──▶ the role's thread
//!   (TCP, TLS)   (token, quotas)            ◀── encode ──             ◀──
//! ```
//!
//! The role keeps the thread that calls [`serve`]. Connections are spread over a few more threads, each with a
//! single-threaded runtime, which share almost nothing. Slow work there is bounded, or moved to a blocking thread.
//!
//! Every error is a problem document, and a request's token is checked before anything else in it.

mod audit;
mod beat;
mod cors;
mod deadlock;
mod decode;
mod encode;
mod extract;
mod fair_queue;
mod gzip;
mod heads;
mod history;
mod limits;
mod listener;
mod metrics;
mod oidc;
mod parameters;
mod problem;
mod redirects;
mod request_token;
mod revocable_body;
mod role_handle;
mod routes;
mod tls;
mod witness;

use std::{
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    thread,
    time::Duration,
};

use cutwater_api::Verifier;
use cutwater_runtime::{
    Fatal, NodeId, Secrets,
    process::{Process, listening_address},
};
use cutwater_topology::{Catalog, Layout, Network, Node, NodeKind, Reconfigure};
use tokio::sync::watch;

pub use self::{audit::AuditFile, oidc::IdentityProvider, routes::openapi, tls::Tls, witness::Witness};
use self::{
    audit::AuditLog,
    encode::HeaderEncoders,
    limits::{Accounts, ConnectionLimiter},
    listener::Listener,
    metrics::Metrics,
    oidc::Providers,
    redirects::Redirector,
    role_handle::{RoleDriver, RoleHandle},
};
use crate::{Gateway, cursor::CursorKey};

/// How many cores there are for each HTTP thread.
const CORES_PER_THREAD: usize = 4;
/// There are no more HTTP threads than this, of which the listener uses as many as it needs.
const MAX_THREADS: usize = 6;

/// The settings of a gateway's HTTP server.
#[derive(Clone)]
pub struct Options {
    /// The cluster's secrets, which sign tokens and cursors.
    pub secrets: Secrets,
    /// With this, it serves HTTPS.
    pub tls: Option<Tls>,
    /// It also accepts the tokens of these providers.
    pub identity_providers: Vec<IdentityProvider>,
    /// With this, it keeps an audit log.
    pub audit_file: Option<AuditFile>,
    /// The node's folder, which holds nothing but a copy of the identity provider's keys.
    pub dir: PathBuf,
    /// That of its own host, for a host that joins while the cut log cannot say.
    pub retention: Duration,
    /// While many producers write, their writes go on only this often, and together. Less than a millisecond is no beat.
    pub beat: Duration,
    /// It is given the latest cut before anything of that is served, and the latest writes before their clients are answered.
    pub witness: Arc<dyn Witness>,
}

/// The state that the handlers of one HTTP thread share.
struct AppState {
    /// The role's, as of its last change.
    catalog: watch::Receiver<Arc<Catalog>>,
    /// See [`Gateway::is_in_touch`].
    is_in_touch: Arc<AtomicBool>,
    /// The digest of the role's epoch, or 0.
    epoch: Arc<AtomicU32>,
    /// See [`Options::retention`].
    retention: Duration,
    metrics: Arc<Metrics>,
    accounts: Arc<Accounts>,
    /// Only this thread takes the lock.
    verifier: Mutex<Verifier>,
    oidc: Option<Arc<Providers>>,
    role: RoleHandle,
    cursors: CursorKey,
    headers: HeaderEncoders,
    redirector: Redirector,
}

impl AppState {
    fn catalog(&self) -> Arc<Catalog> {
        self.catalog.borrow().clone()
    }

    /// That of the present revision.
    fn network(&self) -> Arc<Network> {
        self.catalog.borrow().network().clone()
    }

    fn epoch(&self) -> u32 {
        self.epoch.load(Ordering::Relaxed)
    }

    fn layout(&self) -> Arc<Layout> {
        self.catalog.borrow().layout.clone()
    }
}

/// Serves HTTP on a gateway's port, and gives the role for its process to run.
pub fn serve(
    process: &mut Process,
    catalog: Arc<Catalog>,
    me: NodeId,
    options: &Options,
) -> Result<impl Reconfigure + use<>, Fatal> {
    let (network, layout) = (catalog.network().clone(), catalog.layout.clone());
    let metrics = Arc::new(Metrics::new());
    let tls = options.tls.clone().map(|tls| tls.watch(&metrics)).transpose().map_err(Fatal::config)?;
    let verifier = Verifier::new(options.secrets.all()).map_err(Fatal::config)?;
    let gateway = Gateway::new(process, catalog, me, &options.secrets)?;
    let accounts = Arc::new(Accounts::new(&network, network.limits.gateway_connections));
    accounts.reserve_files(gateway.catalog());
    let mut driver = RoleDriver::new(gateway, accounts.clone(), options.witness.clone());
    let start_oidc = || Providers::start(&options.identity_providers, &options.dir, &metrics).map(Arc::new);
    let oidc = (!options.identity_providers.is_empty()).then(start_oidc).transpose()?;
    let start_audit_log = |file| AuditLog::start(file, layout.node(me).name.clone(), &metrics);
    let audit_log = options.audit_file.clone().map(start_audit_log).transpose()?;
    let mut threads = Vec::new();
    for index in 0..thread::available_parallelism()?.get().div_ceil(CORES_PER_THREAD).min(MAX_THREADS) {
        let runtime = tokio::runtime::Builder::new_current_thread().on_thread_park(beat::rest).enable_all().build()?;
        if options.beat >= Duration::from_millis(1) {
            runtime.spawn(beat::keep(options.beat));
        }
        let (role, forwarder) = driver.new_handle(process.waker());
        if let Some(providers) = oidc.clone().filter(|_| index == 0) {
            let (role, forwarder) = driver.new_handle(process.waker());
            runtime.spawn(forwarder);
            runtime.spawn(request_token::scope(None, providers.report_clocks(role)));
        }
        let app = AppState {
            catalog: driver.catalog.subscribe(),
            is_in_touch: driver.is_in_touch.clone(),
            epoch: driver.epoch.clone(),
            retention: options.retention,
            metrics: metrics.clone(),
            accounts: accounts.clone(),
            verifier: Mutex::new(verifier.clone()),
            oidc: oidc.clone(),
            role,
            cursors: CursorKey::new(&options.secrets, driver.catalog.borrow().predecessors()),
            headers: HeaderEncoders::default(),
            redirector: Redirector::new(me, tls.is_some(), driver.policy.subscribe()),
        };
        threads.push((runtime.handle().clone(), routes::router(app, audit_log.clone())));
        // As a task, the forwarder runs after the handlers that are ready, and so batches their requests.
        let run = move || drop(runtime.block_on(runtime.spawn(forwarder)));
        thread::Builder::new().name(format!("http-{index}")).spawn(run)?;
    }
    let address = SocketAddr::new(listening_address(&layout.node(me).host), layout.node(me).port);
    // On a thread of its own, so that no request waits behind a burst of new connections.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let socket = runtime.block_on(async { listener::bind(address) });
    let socket = socket.map_err(|error| Fatal::config(format!("cannot listen on {address}: {error}")))?;
    let max_connections = accounts.max_connections();
    tracing::info!(%address, tls = tls.is_some(), threads = threads.len(), max_connections, "serving HTTP");
    let limiter = ConnectionLimiter::new(accounts, metrics.clone());
    let is_sibling = |node: &&Node| node.kind == NodeKind::Gateway && node.host == layout.node(me).host;
    let gateways_on_host = layout.nodes.values().filter(is_sibling).count();
    let accepting = Listener { tls, token_deadline: network.limits.token_deadline, metrics, gateways_on_host }
        .accept(socket, threads, limiter);
    spawn_thread("accept", move || runtime.block_on(accepting))?;
    Ok(driver)
}

/// Starts a thread whose log lines name this node.
fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
    let span = tracing::Span::current();
    thread::Builder::new().name(name.into()).spawn(move || span.in_scope(run)).map(drop)
}
