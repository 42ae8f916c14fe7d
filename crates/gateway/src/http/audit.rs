//! The audit log: who registered or deleted a query, applied a network or looked inside, and who was refused. It is a file with a
//! JSON object on each line.
//!
//! A layer around the routes makes the lines, from a request's method and path and its response's status. It never reads a
//! header, a query string or a body, so no line can hold a token or a row. A request takes effect even if its client has
//! disconnected, so its line is made when its handler is dropped, however that ends.
//!
//! No request waits for the disk: a thread appends the lines. It opens the file for each batch, so the file can be rotated by
//! renaming it, and the gateways of a host can share it. Refusals cost a client nothing, so those beyond a few a second for each
//! subject are only counted.

use std::{
    fs::File,
    io,
    io::Write,
    net::IpAddr,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock},
    time::{Duration, Instant},
};

use axum::{
    extract::{MatchedPath, Request, State},
    http::{Method, StatusCode},
    middleware::Next,
    response::Response,
};
use cutwater_api::{ErrorCode, Grant, Subject};
use foldhash::HashMap;
use prometheus::IntCounter;
use serde::Serialize;

use super::{extract::connection, metrics::Metrics};

/// The requests that are recorded whatever comes of them: each one's method, route and action.
const ACTIONS: &[(Method, &str, &str)] = &[
    (Method::PUT, "/v1/queries/{name}", "register"),
    (Method::DELETE, "/v1/queries/{name}", "delete"),
    (Method::PUT, "/v1/subscriptions/{name}", "subscribe"),
    (Method::DELETE, "/v1/subscriptions/{name}", "unsubscribe"),
    (Method::POST, "/v1/subscriptions/{name}/release", "release"),
    (Method::POST, "/v1/subscriptions/{name}/resnapshot", "resnapshot"),
    (Method::POST, "/v1/queries/{name}/why", "why"),
    (Method::POST, "/v1/ask", "ask"),
    (Method::GET, "/v1/relations/{node}/{relation}", "show"),
    (Method::GET, "/v1/tenants/queries", "list_all"),
    (Method::POST, "/v1/revisions", "apply"),
    (Method::GET, "/v1/backup", "backup"),
    (Method::PUT, "/v1/hosts/{name}", "join"),
    (Method::POST, "/v1/hosts/{name}/drain", "drain"),
    (Method::PUT, "/v1/shards", "reshard"),
    (Method::PUT, "/v1/scale", "scale"),
    (Method::POST, "/v1/revocations", "revoke"),
    (Method::POST, "/v1/previews", "preview"),
];
/// Any other request is recorded only if it is refused with one of these, as the action `access`.
const DENIALS: [StatusCode; 3] = [StatusCode::UNAUTHORIZED, StatusCode::FORBIDDEN, StatusCode::TOO_MANY_REQUESTS];

/// How many refusals of one subject get a line in each [`WINDOW`]. All who have no valid token count as one subject.
const REFUSALS_PER_WINDOW: u64 = 10;
const WINDOW: Duration = Duration::from_secs(1);
/// While this much waits for the disk, further lines are lost.
const BUFFER_BYTES: usize = 16 << 20;
/// A longer path is cut off.
const PATH_BYTES: usize = 512;

/// The file of an audit log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditFile(pub PathBuf);

impl AuditFile {
    /// Finds out whether it can be written, so that a supervisor can refuse before any node starts.
    pub fn check(&self) -> io::Result<()> {
        append(&self.0, &[])
    }
}

fn append(path: &Path, lines: &[u8]) -> io::Result<()> {
    let appended =
        File::options().append(true).create(true).mode(0o600).open(path).and_then(|mut file| file.write_all(lines));
    appended.map_err(|error| io::Error::other(format!("cannot write the audit log {}: {error}", path.display())))
}

/// Where the extractor that verifies a request's token leaves what it says. It is an extension of the request.
#[derive(Clone, Default)]
pub(crate) struct Identity(pub(crate) Arc<OnceLock<Grant>>);

/// One gateway's side of the audit log.
pub(crate) struct AuditLog {
    gateway: String,
    pending: Mutex<Pending>,
    has_lines: Condvar,
    lost_lines: IntCounter,
}

#[derive(Default)]
struct Pending {
    lines: Vec<u8>,
    /// How often each subject was refused in this window.
    refusals: HashMap<Option<Subject>, u64>,
}

#[derive(Default, Serialize)]
struct Line<'a> {
    time: String,
    gateway: &'a str,
    subject: Option<String>,
    action: &'a str,
    outcome: &'a str,
    #[serde(flatten)]
    request: Option<RequestDetails<'a>>,
    /// How many refusals a line with the action `suppressed` stands for.
    #[serde(skip_serializing_if = "Option::is_none")]
    count: Option<u64>,
}

#[derive(Serialize)]
struct RequestDetails<'a> {
    user: Option<&'a str>,
    peer: IpAddr,
    method: &'a str,
    path: &'a str,
    status: Option<u16>,
    code: Option<ErrorCode>,
}

impl AuditLog {
    /// Starts the thread that writes the file.
    pub(crate) fn start(AuditFile(path): AuditFile, gateway: String, metrics: &Metrics) -> io::Result<Arc<AuditLog>> {
        let lost_lines =
            metrics.counter("audit_log_lost_lines_total", "Lines that could not be written to the audit log.");
        let log = Arc::new(AuditLog { gateway, pending: Mutex::default(), has_lines: Condvar::new(), lost_lines });
        let writer = log.clone();
        super::spawn_thread("audit", move || writer.write_forever(&path))?;
        Ok(log)
    }

    fn write_forever(&self, path: &Path) {
        let (mut window_began, mut is_failing) = (Instant::now(), false);
        loop {
            let waited = self.has_lines.wait_timeout_while(self.pending(), WINDOW, |pending| pending.lines.is_empty());
            let (mut pending, _) = waited.expect("a panic ends the process");
            if window_began.elapsed() >= WINDOW {
                window_began = Instant::now();
                self.end_window(&mut pending);
            }
            let lines = std::mem::take(&mut pending.lines);
            drop(pending);
            if lines.is_empty() {
                continue;
            }
            let written = append(path, &lines);
            if let Err(error) = &written {
                self.lost_lines.inc_by(lines.iter().filter(|&&byte| byte == b'\n').count() as u64);
                if !is_failing {
                    tracing::error!("{error}");
                }
            }
            is_failing = written.is_err();
        }
    }

    /// Adds a line for each subject whose refusals did not all get one.
    fn end_window(&self, pending: &mut Pending) {
        for (subject, refusals) in std::mem::take(&mut pending.refusals) {
            if refusals > REFUSALS_PER_WINDOW {
                let (subject, count) = (subject.as_ref().map(Subject::to_string), Some(refusals - REFUSALS_PER_WINDOW));
                self.push(
                    pending,
                    Line { subject, action: "suppressed", outcome: "refused", count, ..Line::default() },
                );
            }
        }
    }

    fn record(&self, subject: Option<&Subject>, line: Line<'_>) {
        let mut pending = self.pending();
        if line.outcome == "refused" {
            let refusals = pending.refusals.entry(subject.cloned()).or_default();
            *refusals += 1;
            if *refusals > REFUSALS_PER_WINDOW {
                return;
            }
        }
        self.push(&mut pending, Line { subject: subject.map(Subject::to_string), ..line });
        self.has_lines.notify_one();
    }

    fn push(&self, pending: &mut Pending, line: Line<'_>) {
        if pending.lines.len() >= BUFFER_BYTES {
            return self.lost_lines.inc();
        }
        let line = Line { time: format!("{:.3}", jiff::Timestamp::now()), gateway: &self.gateway, ..line };
        serde_json::to_writer(&mut pending.lines, &line).expect("a vector takes any write");
        pending.lines.push(b'\n');
    }

    fn pending(&self) -> MutexGuard<'_, Pending> {
        self.pending.lock().expect("a panic ends the process")
    }
}

/// The layer around the routes.
pub(crate) async fn layer(State(log): State<Arc<AuditLog>>, request: Request, next: Next) -> Response {
    let (mut parts, body) = request.into_parts();
    let mut guard = RequestGuard {
        log,
        identity: Identity::default(),
        peer: connection(&parts).peer,
        method: parts.method.clone(),
        route: parts.extensions.get::<MatchedPath>().expect("a route has a path").clone(),
        path: parts.uri.path()[..parts.uri.path().floor_char_boundary(PATH_BYTES)].to_owned(),
        response: None,
    };
    parts.extensions.insert(guard.identity.clone());
    let response = next.run(Request::from_parts(parts, body)).await;
    guard.response = Some((response.status(), response.extensions().get().copied()));
    response
}

/// A request that is being handled. Dropping it records the request, if that is called for.
struct RequestGuard {
    log: Arc<AuditLog>,
    identity: Identity,
    peer: IpAddr,
    method: Method,
    route: MatchedPath,
    path: String,
    response: Option<(StatusCode, Option<ErrorCode>)>,
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        let RequestGuard { log, identity, peer, method, route, path, response } = &*self;
        let (grant, status) = (identity.0.get(), response.map(|(status, _)| status));
        let listed = ACTIONS.iter().find(|action| (&action.0, action.1) == (method, route.as_str()));
        let is_denied = status.is_some_and(|status| DENIALS.contains(&status));
        if !(is_denied || (listed.is_some() && grant.is_some())) {
            return;
        }
        let outcome = match status {
            Some(status) if status.is_success() => "done",
            Some(status) if status.is_client_error() => "refused",
            _ => "unknown",
        };
        let request = RequestDetails {
            user: grant.and_then(|grant| grant.user.as_deref()),
            peer: *peer,
            method: method.as_str(),
            // Someone without a valid token gets to put no text into the log.
            path: if grant.is_some() { path } else { route.as_str() },
            status: status.map(|status| status.as_u16()),
            code: response.and_then(|(_, code)| code),
        };
        let line = Line {
            action: listed.map_or("access", |action| action.2),
            outcome,
            request: Some(request),
            ..Line::default()
        };
        log.record(grant.map(|grant| &grant.subject), line);
    }
}
