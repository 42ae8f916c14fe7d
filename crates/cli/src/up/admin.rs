//! The probes of `--admin-port`: `/livez`, `/readyz` and `/stoppable`. They take no token, and change nothing.
//!
//! The last two rest on what the cut log's leader says after the request has come. So neither answers from before a stop or
//! a start that the asker has seen. The host's role asks once a tick while any request waits, however many those are.

use std::{
    convert::Infallible,
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use cutwater_protocol::catalog::ProbeResult;
use cutwater_runtime::process::listening_address;
use hyper::{Method, Request, Response, StatusCode, body::Incoming, header, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use tokio::{
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};

use crate::remote::some_of;

/// For how long a request waits for the cut log's leader. Kubernetes gives a probe a second by default.
const LEADER_TIMEOUT: Duration = Duration::from_millis(900);
/// A connection carries one request, and lasts no longer than this.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// Further connections wait to be accepted, so that the supervisor keeps the files that it needs.
const MAX_CONNECTIONS: usize = 128;
const MAX_HEAD_BYTES: usize = 16 << 10;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Where a host is in its life.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Phase {
    /// It has no catalog, or has yet to start its nodes.
    #[default]
    Starting,
    Running,
    Stopping,
}

/// What the supervisor and the host's role share with the probes' requests.
#[derive(Default)]
pub struct Probes {
    phase: watch::Sender<Phase>,
    /// The number of the last probe that was sent to the leader.
    sent: AtomicU64,
    /// The last answer, with its number. Each request that waits has a receiver.
    answered: watch::Sender<(u64, ProbeResult)>,
}

impl Probes {
    pub fn enter(&self, phase: Phase) {
        self.phase.send_replace(phase);
    }

    /// A new number, if a request waits.
    pub fn next(&self) -> Option<u64> {
        (self.answered.receiver_count() > 0).then(|| self.sent.fetch_add(1, SeqCst) + 1)
    }

    pub fn on_answer(&self, id: u64, result: ProbeResult) {
        self.answered.send_replace((id, result));
    }

    /// Whether the cut log has a leader that this host reaches. It blocks for up to a second.
    pub fn has_leader(&self) -> Result<bool> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        Ok(runtime.block_on(self.ask_leader()).is_some())
    }

    /// Serves them on a thread of its own.
    pub fn serve(self: Arc<Self>, host: &str, port: u16) -> Result<()> {
        let listener = TcpListener::bind((listening_address(host), port));
        let listener = listener.with_context(|| format!("cannot listen on --admin-port {port}"))?;
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        thread::Builder::new().name("admin".into()).spawn(move || runtime.block_on(self.accept(listener)))?;
        Ok(())
    }

    async fn accept(self: Arc<Self>, listener: tokio::net::TcpListener) {
        let connections = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        while let Ok(permit) = connections.clone().acquire_owned().await {
            let Ok((socket, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            let probes = self.clone();
            let service = service_fn(move |request| probes.clone().respond(request));
            let mut http = http1::Builder::new();
            http.keep_alive(false).half_close(true).max_buf_size(MAX_HEAD_BYTES);
            let serving = timeout(CONNECTION_TIMEOUT, http.serve_connection(TokioIo::new(socket), service));
            tokio::spawn(async move { drop((serving.await, permit)) });
        }
    }

    async fn respond(self: Arc<Self>, request: Request<Incoming>) -> Result<Response<String>, Infallible> {
        let unless = |objection: Option<String>, yes: &str| match objection {
            Some(why) => (StatusCode::SERVICE_UNAVAILABLE, why),
            None => (StatusCode::OK, yes.to_owned()),
        };
        let (status, text) = match request.uri().path() {
            _ if ![Method::GET, Method::HEAD].contains(request.method()) => {
                (StatusCode::METHOD_NOT_ALLOWED, "the probes take GET".to_owned())
            }
            "/livez" => unless(None, "live"),
            "/readyz" => unless(self.why_unready().await, "ready"),
            "/stoppable" => unless(self.why_unstoppable().await, "stoppable"),
            _ => (StatusCode::NOT_FOUND, "this port has /livez, /readyz and /stoppable".to_owned()),
        };
        let response = Response::builder()
            .status(status)
            .header(header::CONTENT_TYPE, "text/plain; charset=utf-8")
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::ALLOW, "GET, HEAD");
        Ok(response.body(text + "\n").expect("the headers are valid"))
    }

    async fn why_unready(&self) -> Option<String> {
        let result = self.ask_leader().await;
        match (*self.phase.borrow(), result) {
            (Phase::Starting, _) => Some("this host has yet to start its nodes, and its log says why".to_owned()),
            (Phase::Stopping, _) => Some("this host is stopping".to_owned()),
            (Phase::Running, result) => objection(result.map(|it| it.unready), "these could not serve alone"),
        }
    }

    async fn why_unstoppable(&self) -> Option<String> {
        objection(self.ask_leader().await.map(|it| it.would_stop), "these would stop with this host")
    }

    async fn ask_leader(&self) -> Option<ProbeResult> {
        let (earlier, mut answers) = (self.sent.load(SeqCst), self.answered.subscribe());
        let answer = timeout(LEADER_TIMEOUT, answers.wait_for(|&(id, _)| id > earlier)).await.ok()?.ok()?;
        Some(answer.1.clone())
    }
}

/// `None` if the leader has answered, and has named nothing.
fn objection(named: Option<Vec<String>>, what: &str) -> Option<String> {
    let Some(named) = named else {
        return Some("the cut log has no leader, or this host cannot reach it; `cutwater status` says more".to_owned());
    };
    (!named.is_empty()).then(|| format!("{what}: {}", some_of(&named)))
}
