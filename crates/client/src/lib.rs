//! A client of the HTTP interface, which does what is easy to get wrong: failing over, retrying safely, resuming.
//!
//! A request whose outcome is unknown is sent again, to another gateway, until the client's timeout is over. That is
//! safe because every request can be repeated: a transaction always goes with a producer and a `seq`, and a change of a
//! query with the version of its name. While such an attempt is *in doubt*, the refusal of another is not the outcome.

mod ask;
mod delivery;
pub mod event;
mod gateways;
mod history;
mod pipeline;
mod producer;
mod queries;
mod read;
mod revisions;
mod sse;
mod subscriptions;
mod vector;
mod watch;
mod writes;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use cutwater_api::{
    Acknowledgement, EXPECTED_SUBJECT, Join, Membership, ProducerState, Revocation, Scale, Shards, mint_own,
    programs::Profile, status::Relation,
};
pub use cutwater_api::{
    Answer, Behind, Cause, Change, Changes, Clear, CutInfo, ErrorCode, Event, EventKind, Explanation, Meta, Page,
    Positions, Problem, Query, QueryChange, Read, RelationRows, Row, RuleError, SourceRows, Step, StepKind, Subject,
    Supposed, TenantQuery, Transaction, Waiting, Why, exact_json,
    subscriptions::{Queries, Release, Subscription, SubscriptionDefinition, SubscriptionState, Wildcard},
};
use reqwest::{
    Certificate, Method, Request, RequestBuilder, Response, StatusCode, Url,
    header::{HeaderMap, LOCATION},
    redirect::Policy,
};
use serde::de::DeserializeOwned;
use tokio::{runtime, runtime::Runtime, time::timeout};

pub use self::{
    delivery::temporary_name,
    pipeline::{FirstAttempt, PIPELINE_DEPTH, Pipeline},
    producer::{Producer, Receipt},
    subscriptions::{Acknowledger, Consumer},
    watch::{Start, Watch},
};
use self::{
    gateways::{Attempt, Gateways, below},
    history::Sightings,
    writes::Writes,
};

/// How long a request is repeated, unless the client is told otherwise.
const TIMEOUT: Duration = Duration::from_secs(5);
/// The pause once every gateway has failed in turn.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A gateway may wait 30 s for positions before it answers.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(35);
/// A live stream carries something at least every 5 s.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(7);
/// A backup carries nothing while the state of a log is being made.
const BACKUP_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// No longer address can be sent, and no gateway would take it.
const TARGET_BYTES: usize = (64 << 10) - 2;
/// So many different refusals of a request are kept for its error.
const EXCUSES: usize = 4;
/// How long a token lasts that the client signs for one request.
const TOKEN_TTL: Duration = Duration::from_secs(3600);
/// The same for a backup, which ends with its token and cannot be resumed.
const BACKUP_TOKEN_TTL: Duration = Duration::from_secs(24 * 3600);
/// For how long a token's file may be missing or empty.
const TOKEN_FILE_TIMEOUT: Duration = Duration::from_secs(2);
/// For how long that file is read again while its token has expired.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);

/// How a client proves who it is.
#[derive(Clone)]
pub enum Credential {
    /// A token that someone else has signed.
    Token(String),
    /// A file with such a token. It is read for each request, so that the token can be renewed.
    TokenFile(PathBuf),
    /// The cluster's secret, with which the client signs its own tokens for this subject.
    Secret(Vec<u8>, Subject),
    /// The same from a file, which is read for each request, so that the secret can be changed.
    SecretFile(SecretFile, Subject),
}

/// A file with the cluster's secret. While it is missing or empty, what it had last counts.
#[derive(Clone)]
pub struct SecretFile {
    path: PathBuf,
    last: Arc<Mutex<Vec<u8>>>,
}

impl SecretFile {
    /// One from which this secret has just been read.
    pub fn new(path: PathBuf, secret: Vec<u8>) -> SecretFile {
        SecretFile { path, last: Arc::new(Mutex::new(secret)) }
    }

    fn read(&self) -> Vec<u8> {
        let mut last = self.last.lock().expect("nothing panics under this lock");
        // A pipe can be read only once.
        let bytes = if self.path.is_file() { fs::read(&self.path).unwrap_or_default() } else { Vec::new() };
        if !bytes.trim_ascii().is_empty() {
            *last = bytes.trim_ascii().to_vec();
        }
        last.clone()
    }
}

/// Why a request failed.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The cluster refused it, and nothing changed; or it ended a watch for good.
    #[error("{0}")]
    Refused(Box<Problem>),
    /// No gateway gave an answer in time. It may have taken effect all the same.
    #[error("no gateway served the request ({gateway}: {reason}); is the cluster up?")]
    Unavailable {
        /// The last one that was tried.
        gateway: Url,
        /// What came of that.
        reason: String,
    },
    /// What answered is no gateway of a Cutwater cluster.
    #[error("the answer is not a Cutwater gateway's: {0}")]
    Malformed(String),
    /// The client cannot work as it was set up.
    #[error("{0}")]
    Unusable(String),
    /// A transaction may be in the log, and no further attempt can tell. The text says how to find out.
    #[error("{0}")]
    InDoubt(String),
    /// An event [in parts](Watch::next_in_parts) was cut off, and so never happened. The watch goes on from the one before.
    #[error("the event was cut off; undo what you have taken of it, and ask for the next")]
    Interrupted,
    /// The transaction was not sent, as its [`Producer`] has stopped at an earlier one.
    #[error("an earlier transaction of this producer has failed")]
    Aborted,
    /// The transaction was not sent, as an earlier [`Client::write`] to its source has ended without its outcome.
    #[error("an earlier write may have been made, so do not write it again; `flush` gives its outcome")]
    Unresolved,
}

impl From<serde_json::Error> for Error {
    fn from(error: serde_json::Error) -> Error {
        Error::Malformed(error.to_string())
    }
}

impl Credential {
    fn token(&self, generation: u64, ttl: Duration) -> Result<String, Error> {
        let sign = |secret: &[u8], subject| {
            mint_own(secret, subject, generation, SystemTime::now() + ttl)
                .map_err(|error| Error::Unusable(error.to_string()))
        };
        match self {
            Credential::Token(token) => Ok(token.clone()),
            Credential::TokenFile(path) => read_token(path),
            Credential::Secret(secret, subject) => sign(secret, subject),
            Credential::SecretFile(file, subject) => sign(&file.read(), subject),
        }
    }

    /// For whom it signs tokens, if it has the secret.
    fn signs_for(&self) -> Option<&Subject> {
        match self {
            Credential::Token(_) | Credential::TokenFile(_) => None,
            Credential::Secret(_, subject) | Credential::SecretFile(_, subject) => Some(subject),
        }
    }
}

/// A file that is being rewritten is missing or empty for a moment.
fn read_token(path: &Path) -> Result<String, Error> {
    let began = Instant::now();
    loop {
        let why = match fs::read_to_string(path) {
            Ok(text) if !text.trim().is_empty() => return Ok(text.trim().to_owned()),
            Ok(_) => "it is empty".to_owned(),
            Err(error) => error.to_string(),
        };
        if began.elapsed() >= TOKEN_FILE_TIMEOUT {
            return Err(Error::Unusable(format!("cannot read a token from {}: {why}", path.display())));
        }
        thread::sleep(RETRY_INTERVAL);
    }
}

/// What the attempts at one request have left behind.
#[derive(Clone, Default)]
struct Trail {
    /// Whether the latest attempt has failed for the gateway's certificate.
    is_untrusted: bool,
    /// Where the last was redirected to.
    location: Option<Url>,
    /// How many may have taken effect, or may yet.
    in_doubt: usize,
    /// What gateways have said of why they cannot serve, each text once and the latest last. That tells more than that another is down.
    excuses: Vec<(Url, String)>,
    /// Whether the latest attempt has shown that tokens must be signed for a later generation.
    has_new_generation: bool,
    /// Whether it resumes a watch. A `429` then passes: all streams of a gateway come at once, and a lost one counts for a while.
    is_resuming: bool,
    /// How long a token that is signed for it lasts, if not [`TOKEN_TTL`].
    token_ttl: Option<Duration>,
}

impl Trail {
    fn note_excuse(&mut self, gateway: &Url, reason: &str) {
        self.excuses.retain(|(_, earlier)| earlier != reason);
        self.excuses.drain(..self.excuses.len().saturating_sub(EXCUSES - 1));
        self.excuses.push((gateway.clone(), reason.to_owned()));
    }

    /// The excuses as one error. An earlier one may be the only one to say what has been done.
    fn take_excuses(&mut self) -> Option<Error> {
        let (gateway, mut reason) = self.excuses.pop()?;
        reason.extend(
            self.excuses.drain(..).rev().map(|(gateway, reason)| format!("; before that, {gateway}: {reason}")),
        );
        Some(Error::Unavailable { gateway, reason })
    }
}

/// One subject's connection to one cluster.
pub struct Client {
    gateways: Arc<Gateways>,
    credential: Credential,
    timeout: Duration,
    stale_ok: bool,
    partial_ok: bool,
    /// The only subject whose token the gateways are to take, as its header has it.
    expected_subject: Option<String>,
    /// That of the positions in `at_least`, if its caller has given it.
    given_history: Option<String>,
    sightings: Arc<Sightings>,
    http: reqwest::Client,
    /// Its one thread drives the connections and the health checks.
    runtime: Arc<Runtime>,
    producer: RefCell<String>,
    seq: Cell<u64>,
    /// Whether a certificate has been accepted, or none was needed.
    was_served: Cell<bool>,
    /// By source.
    writes: RefCell<BTreeMap<String, Writes>>,
    /// The `seq` and `history` of a named producer's latest write, as last read or written, by source and producer.
    latest_writes: RefCell<BTreeMap<(String, String), (u64, String)>>,
}

impl Client {
    /// A client that begins with the first of these gateways. With a `root`, it trusts that certificate and no other.
    pub fn new(gateways: Vec<Url>, credential: Credential, root: Option<Certificate>) -> Result<Client, Error> {
        if gateways.is_empty() || gateways.iter().any(|url| !matches!(url.scheme(), "http" | "https")) {
            return Err(Error::Unusable("give a gateway's address, such as http://127.0.0.1:7400".to_owned()));
        }
        let http = || {
            let builder = reqwest::Client::builder()
                .user_agent(cutwater_api::USER_AGENT)
                .no_proxy()
                .http1_only()
                .connect_timeout(CONNECT_TIMEOUT);
            let builder = builder.redirect(Policy::none());
            // The system's certificates are slow to load, and a small machine may have none.
            let needs_system_roots = root.is_none() && gateways.iter().any(|url| url.scheme() == "https");
            let builder = if needs_system_roots { builder } else { builder.tls_certs_only(root.clone()) };
            builder.build().map_err(|error| Error::Unusable(root_cause(&error)))
        };
        let random = getrandom::u64().map_err(|error| Error::Unusable(error.to_string()))?;
        let runtime = runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let runtime = runtime.map_err(|error| Error::Unusable(error.to_string()))?;
        let (http, for_checks) = (http()?, http()?);
        let sightings = Arc::new(Sightings::open(&gateways));
        let gateways = Arc::new(Gateways::new(gateways, credential.clone(), for_checks));
        runtime.spawn(gateways.clone().monitor());
        Ok(Client {
            http,
            runtime: runtime.into(),
            gateways,
            credential,
            timeout: TIMEOUT,
            stale_ok: false,
            partial_ok: false,
            expected_subject: None,
            given_history: None,
            sightings,
            producer: temporary_name("client", random).into(),
            seq: Cell::new(0),
            was_served: Cell::new(false),
            writes: RefCell::default(),
            latest_writes: RefCell::default(),
        })
    }

    /// Another client with the same settings and connections, for another thread. It writes as a producer of its own.
    pub fn sibling(&self) -> Client {
        let random = getrandom::u64().expect("the system has given a random number before");
        Client {
            http: self.http.clone(),
            runtime: self.runtime.clone(),
            gateways: self.gateways.clone(),
            credential: self.credential.clone(),
            expected_subject: self.expected_subject.clone(),
            given_history: self.given_history.clone(),
            sightings: self.sightings.clone(),
            producer: temporary_name("client", random).into(),
            seq: Cell::new(0),
            was_served: self.was_served.clone(),
            writes: RefCell::default(),
            latest_writes: RefCell::default(),
            ..*self
        }
    }

    /// Sets how long a request is repeated before it fails as [`Error::Unavailable`].
    pub fn with_timeout(self, timeout: Duration) -> Client {
        Client { timeout, ..self }
    }

    /// With `true`, answers and snapshots are of the latest cut that is ready, and do not wait for the cluster's latest.
    pub fn allowing_stale(self, stale_ok: bool) -> Client {
        Client { stale_ok, ..self }
    }

    /// With `true`, the operator's answers, watches and subscriptions go on while single tenants wait for a failed program.
    /// Those tenants' rows stay as they were, and [`CutInfo::behind`] names them.
    pub fn allowing_partial(self, partial_ok: bool) -> Client {
        Client { partial_ok, ..self }
    }

    /// Sets the history of the positions for which answers and snapshots wait, if those come from another process.
    /// One that a restore has undone is refused.
    pub fn with_history(self, history: Option<String>) -> Client {
        Client { given_history: history, ..self }
    }

    /// The history of positions that this process has been given, to be stored with them or handed to another.
    pub fn history_of(&self, positions: &Positions) -> Option<String> {
        self.sightings.history_of(positions)
    }

    /// Has the gateways refuse its token, unless that stands for this subject.
    pub fn acting_only_as(self, subject: &Subject) -> Client {
        Client { expected_subject: Some(subject.to_header()), ..self }
    }

    /// Where a producer left off, if it has written.
    pub fn producer_state(&self, source: &str, producer: &str) -> Result<Option<ProducerState>, Error> {
        let key = (source.to_owned(), producer.to_owned());
        let state: ProducerState = match self.call(Method::GET, &["sources", source, "producers", producer], |it| it) {
            Err(Error::Refused(why)) if why.code == ErrorCode::UnknownProducer => {
                self.latest_writes.borrow_mut().remove(&key);
                return Ok(None);
            }
            answer => parse(answer?)?,
        };
        self.sightings.note(&state.history, 1);
        self.latest_writes.borrow_mut().insert(key, (state.seq, state.history.clone()));
        Ok(Some(state))
    }

    /// Up to so many transactions of a source's log, from the one after a position, with the members of `cutwater_api::Logged`.
    pub fn transactions<T: DeserializeOwned>(&self, source: &str, after: u64, limit: u64) -> Result<Vec<T>, Error> {
        let page = |request: RequestBuilder| request.query(&[("after", after), ("limit", limit)]);
        let lines = self.call(Method::GET, &["sources", source, "transactions"], page)?;
        Ok(exact_json::transactions(&*lines).collect::<Result<_, _>>()?)
    }

    /// Tells a source that its writer is alive, by an empty transaction. From then on the source is stale if it falls silent.
    pub fn heartbeat(&self, source: &str) -> Result<cutwater_api::Written, Error> {
        let empty = Transaction { heartbeat: true, ..Transaction::default() };
        parse(self.call(Method::POST, &["sources", source, "transactions"], |request| request.json(&empty))?)
    }

    /// A source's relations, with their columns and keys.
    pub fn relations(&self, source: &str) -> Result<Vec<Relation>, Error> {
        Ok(exact_json::from_slice(&self.call(Method::GET, &["sources", source, "relations"], |request| request)?)?)
    }

    /// The present rows of a source's relation, or those with the given texts in some leading columns. Their documents are read as [`exact_json`].
    pub fn source_rows(&self, source: &str, relation: &str, leading: &[(&str, &str)]) -> Result<SourceRows, Error> {
        let path = ["sources", source, "relations", relation];
        let rows: SourceRows =
            exact_json::from_slice(&self.call(Method::GET, &path, |request| request.query(leading))?)?;
        self.sightings.note(&rows.history, 1);
        Ok(rows)
    }

    /// Turns it into a writer to one source that does not wait for each answer.
    pub fn into_producer(self, source: &str) -> Producer {
        Producer::start(self, source.to_owned())
    }

    /// A query's answer at some cut that includes `at_least`, or without any, every acknowledged write.
    pub fn answer(&self, name: &str, at_least: &Positions) -> Result<Answer, Error> {
        let path = ["queries", name, "answer"];
        let parameters = self.snapshot_parameters(at_least);
        let answer =
            self.call(Method::GET, &path, |request| request.query(&parameters).query(self.partial_parameter()));
        let answer = answer.inspect_err(|error| self.sightings.note_failure(at_least, error))?;
        parse(answer).inspect(|answer: &Answer| self.sightings.note(&answer.cut_info.history, 1))
    }

    /// Watches queries. Nothing is sent until the first event is asked for.
    pub fn watch(&self, queries: &[impl AsRef<str>], start: Start) -> Watch<'_> {
        Watch::new(self, queries.iter().map(|query| query.as_ref().to_owned()).collect(), None, start)
    }

    /// Has the cluster remember a cursor for these queries, for [`Start::Acked`].
    pub fn acknowledge(&self, queries: &[impl AsRef<str>], cursor: &str) -> Result<(), Error> {
        let body = Acknowledgement {
            queries: queries.iter().map(|query| query.as_ref().to_owned()).collect(),
            cursor: cursor.to_owned(),
        };
        let mut trail = Trail::default();
        match self.change(Method::POST, &["acks"], &mut trail, |request| request.json(&body)) {
            // A refusal for one of several queries says nothing of what an earlier attempt has done to the others.
            Err(Error::Refused(why)) if trail.in_doubt > 0 && queries.len() > 1 => return Err(self.unsettled(&why)),
            outcome => outcome?,
        };
        Ok(())
    }

    /// Why a row is in a query's answer. A tenant's explanation ends at its views, and the operator's at the sources.
    pub fn why(&self, query: &str, why: &Why) -> Result<Explanation, Error> {
        parse(self.call(Method::POST, &["queries", query, "why"], |request| request.json(why))?)
            .inspect(|explanation: &Explanation| self.sightings.note(&explanation.cut_info.history, 1))
    }

    /// The rows of any relation of a source or a program, at a cursor or else at the latest cut. It is for the operator.
    pub fn relation_rows(&self, node: &str, relation: &str, cursor: Option<&str>) -> Result<RelationRows, Error> {
        parse(self.call(Method::GET, &["relations", node, relation], |request| request.query(&[("cursor", cursor)]))?)
            .inspect(|rows: &RelationRows| self.sightings.note(&rows.cut_info.history, 1))
    }

    /// A program's rows, memory and time. It is for the operator.
    pub fn profile(&self, program: &str) -> Result<Profile, Error> {
        parse(self.call(Method::GET, &["programs", program, "profile"], |request| request)?)
    }

    /// Every tenant's queries. It is for the operator.
    pub fn all_queries(&self) -> Result<Vec<TenantQuery>, Error> {
        parse(self.call(Method::GET, &["tenants", "queries"], |request| request)?)
    }

    /// Has a host join the cluster. Like the next three, it is for the operator.
    pub fn join(&self, host: &str, join: &Join) -> Result<Membership, Error> {
        parse(self.change_hosts(Method::PUT, &["hosts", host], |request| request.json(join))?)
    }

    /// What a host that has joined needs to run its nodes.
    pub fn membership(&self, host: &str) -> Result<Membership, Error> {
        // A gateway waits 2 s for the registry before it answers this.
        let within = self.timeout.clamp(Duration::from_secs(3), RESPONSE_TIMEOUT);
        parse(self.call_within(within, Method::GET, &["hosts", host], &mut Trail::default(), |request| request)?)
    }

    /// Has every node leave a host. [`Client::status`] shows when they have.
    pub fn drain(&self, host: &str) -> Result<(), Error> {
        self.change_hosts(Method::POST, &["hosts", host, "drain"], |request| request).map(drop)
    }

    /// Has the tenants divided among so many shards. [`Client::status`] shows when they are.
    pub fn set_shards(&self, shards: u32) -> Result<(), Error> {
        self.change_hosts(Method::PUT, &["shards"], |request| request.json(&Shards { shards })).map(drop)
    }

    /// Has gateways come or go until there are so many. [`Client::status`] shows when there are.
    pub fn set_gateways(&self, gateways: u32) -> Result<(), Error> {
        let scale = Scale { gateways: Some(gateways), log_servers: None };
        self.change_hosts(Method::PUT, &["scale"], |request| request.json(&scale)).map(drop)
    }

    /// Has log servers come or go until there are so many, and spreads the logs over them. [`Client::status`] shows when that is done.
    pub fn set_log_servers(&self, log_servers: u32) -> Result<(), Error> {
        let scale = Scale { gateways: None, log_servers: Some(log_servers) };
        self.change_hosts(Method::PUT, &["scale"], |request| request.json(&scale)).map(drop)
    }

    /// Voids the tokens that a subject has been issued so far. It is for the operator.
    pub fn revoke(&self, subject: &Subject) -> Result<(), Error> {
        let revocation = Revocation { subject: subject.to_string() };
        self.change(Method::POST, &["revocations"], &mut Trail::default(), |request| request.json(&revocation))
            .map(drop)
    }

    /// The generation of its subject, for a token that is to be signed with the client's secret.
    pub fn generation(&self) -> Result<u64, Error> {
        // Any request that is served shows it.
        let is_monitor = self.credential.signs_for() == Some(&Subject::Monitor);
        self.call(Method::GET, &[if is_monitor { "status" } else { "gateways" }], |request| request)?;
        Ok(self.gateways.generation())
    }

    /// Each node's health, cut and lag. It is for the operator.
    pub fn status(&self) -> Result<serde_json::Value, Error> {
        parse(self.call(Method::GET, &["status"], |request| request)?)
    }

    /// Writes a backup of the cluster to a file. It is for the operator.
    pub fn backup(&self, file: &mut impl io::Write) -> Result<(), Error> {
        let (attempt, mut response) = self.retry(
            &["backup"],
            RESPONSE_TIMEOUT,
            &mut Trail { token_ttl: Some(BACKUP_TOKEN_TTL), ..Trail::default() },
            |url| self.http.get(url),
            async |_, head| Ok(head),
        )?;
        loop {
            let chunk = self.runtime.block_on(async { timeout(BACKUP_IDLE_TIMEOUT, response.chunk()).await });
            let chunk = chunk.map_err(|late| late.to_string()).and_then(|it| it.map_err(|error| root_cause(&error)));
            let Some(chunk) = chunk.map_err(|reason| attempt.unavailable(reason))? else { return Ok(()) };
            file.write_all(&chunk).map_err(|error| Error::Unusable(error.to_string()))?;
        }
    }

    /// Sends a request of `cutwater archive`, and gives the response. Both are opaque here.
    pub fn call_for_archive(&self, request: Bytes) -> Result<Bytes, Error> {
        self.call(Method::POST, &["archive"], |builder| builder.body(request.clone()))
    }

    /// The first `seq` for a write of so many transactions.
    fn reserve_seqs(&self, count: usize) -> u64 {
        self.seq.replace(self.seq.get() + count as u64) + 1
    }

    /// The whole body of a good answer.
    fn call(
        &self,
        method: Method,
        path: &[&str],
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, Error> {
        self.call_within(RESPONSE_TIMEOUT, method, path, &mut Trail::default(), complete)
    }

    /// The same for a request that changes something. While an attempt is in doubt, only a log's own refusal is the outcome.
    fn change(
        &self,
        method: Method,
        path: &[&str],
        trail: &mut Trail,
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, Error> {
        use ErrorCode::{CursorGone, QueryConflict, TooManyQueries, UnknownQuery};
        match self.call_within(RESPONSE_TIMEOUT, method, path, trail, complete) {
            Err(Error::Refused(why))
                if trail.in_doubt > 0
                    && !matches!(why.code, CursorGone | QueryConflict | TooManyQueries | UnknownQuery) =>
            {
                Err(self.unsettled(&why))
            }
            outcome => outcome,
        }
    }

    fn unsettled(&self, refusal: &Problem) -> Error {
        self.gateways
            .attempt()
            .unavailable(format!("an attempt may have taken effect, and the next was refused: {refusal}"))
    }

    fn call_within(
        &self,
        within: Duration,
        method: Method,
        path: &[&str],
        trail: &mut Trail,
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, Error> {
        let request = |url| complete(self.http.request(method.clone(), url));
        // Only a silence is timed, as a body may be of any length.
        let read = async |attempt: &Attempt, mut response: Response| {
            let (mut body, broken) = (Vec::new(), |error| attempt.unavailable(root_cause(&error)));
            while let Some(chunk) = attempt.wait(within, response.chunk()).await?.map_err(broken)? {
                body.extend_from_slice(&chunk);
            }
            if is_cut_off(response.headers(), &body) {
                Err(attempt.unavailable("its answer was cut off".to_owned()))
            } else {
                Ok(Bytes::from(body))
            }
        };
        self.retry(path, within, trail, request, read).map(|(_, body)| body)
    }

    /// Goes from gateway to gateway while the outcome is unknown, at least as many times as gateways were named.
    fn retry<T>(
        &self,
        path: &[&str],
        within: Duration,
        trail: &mut Trail,
        request: impl Fn(Url) -> RequestBuilder,
        read: impl AsyncFn(&Attempt, Response) -> Result<T, Error>,
    ) -> Result<(Attempt, T), Error> {
        let (began, mut attempts, mut uploading) = (Instant::now(), 0, Duration::ZERO);
        let (mut trusts_none, mut expired) = (!self.was_served.get(), None);
        loop {
            let attempt = self.gateways.attempt();
            let redirected = trail.location.take().filter(|location| location.origin() == attempt.url.origin());
            let url = redirected.unwrap_or_else(|| below(&below(&attempt.url, &["v1"]), path));
            let (request, sent) = (request(url), Instant::now());
            let upload_time = upload_time(&request);
            let request = self.authorize(&attempt, request, trail)?;
            let head = attempt.wait(within + uploading, execute(&self.http, &self.gateways, &attempt, request, trail));
            let error = match self.runtime.block_on(async { read(&attempt, head.await??).await }) {
                Err(error @ Error::Unavailable { .. }) => error,
                Err(Error::Refused(why))
                    if why.code == ErrorCode::TokenExpired
                        && matches!(self.credential, Credential::TokenFile(_))
                        && expired.get_or_insert_with(Instant::now).elapsed() < RENEWAL_TIMEOUT =>
                {
                    thread::sleep(RETRY_INTERVAL);
                    continue;
                }
                outcome => {
                    self.was_served.set(true);
                    return outcome.map(|answer| (attempt, answer));
                }
            };
            if std::mem::take(&mut trail.has_new_generation) {
                continue;
            }
            trusts_none &= std::mem::take(&mut trail.is_untrusted);
            let has_better = self.gateways.turn_from(&attempt, trail.location.as_ref()) || attempt.is_left();
            // A silent connection cannot be told from a slow one. So a large body gets its time only at the second attempt.
            if sent.elapsed() >= within && uploading < upload_time {
                uploading = upload_time;
                continue;
            }
            attempts += 1;
            // The only one that was named may have used up the timeout by a rightful wait.
            let has_another = self.gateways.attempt().url != attempt.url;
            if attempts >= (self.gateways.named + usize::from(has_better)).max(1 + usize::from(has_another)) {
                // Otherwise a bad certificate is one gateway's fault, and not the caller's.
                if trusts_none && let Error::Unavailable { reason, .. } = error {
                    return Err(Error::Unusable(reason));
                }
                if began.elapsed() >= self.timeout {
                    return Err(trail.take_excuses().unwrap_or(error));
                }
                attempts = 0;
                thread::sleep(RETRY_INTERVAL);
            }
        }
    }

    fn partial_parameter(&self) -> &'static [(&'static str, &'static str)] {
        if self.partial_ok { &[("partial", "ok")] } else { &[] }
    }

    fn snapshot_parameters(&self, at_least: &Positions) -> Vec<(&'static str, String)> {
        let mut parameters = Vec::from_iter(self.stale_ok.then(|| ("stale", "ok".to_owned())));
        if !at_least.is_empty() {
            let history = self.given_history.clone().or_else(|| self.history_of(at_least));
            parameters.push(("at_least", show_positions(at_least)));
            parameters.extend(history.map(|history| ("history", history)));
        }
        parameters
    }

    /// Completes a request with its token.
    fn authorize(&self, attempt: &Attempt, request: RequestBuilder, trail: &Trail) -> Result<Request, Error> {
        let token = self.gateways.token(trail.token_ttl.unwrap_or(TOKEN_TTL))?;
        let failed = |error| explain(attempt, &error);
        let request = self.expected_subject.iter().fold(request, |request, it| request.header(EXPECTED_SUBJECT, it));
        let request = request.bearer_auth(token).build().map_err(failed)?;
        if request.url().as_str().len() > TARGET_BYTES {
            let why = "a request's target may be 64 KiB; divide a watch of so many names among several";
            return Err(Error::Unusable(why.to_owned()));
        }
        Ok(request)
    }
}

/// Sends a request once. It is in doubt unless it found no gateway, or was redirected or refused.
async fn execute(
    http: &reqwest::Client,
    gateways: &Gateways,
    attempt: &Attempt,
    request: Request,
    trail: &mut Trail,
) -> Result<Response, Error> {
    let failed = |error| explain(attempt, &error);
    trail.in_doubt += 1;
    let _upload = gateways.note_request(attempt, &request);
    let response = http.execute(request).await;
    trail.is_untrusted = response.as_ref().is_err_and(|error| root_cause(error).contains("certificate"));
    let response = response.inspect_err(|error| trail.in_doubt -= usize::from(error.is_connect())).map_err(failed)?;
    let status = response.status();
    if status.is_success() {
        gateways.note_success();
        return Ok(response);
    }
    if status == StatusCode::TEMPORARY_REDIRECT {
        trail.in_doubt -= 1;
        trail.location = response.headers().get(LOCATION).and_then(|value| value.to_str().ok()?.parse().ok());
        return Err(attempt.unavailable("it is slow, or far from here".to_owned()));
    }
    let (headers, body) = (response.headers().clone(), response.bytes().await.map_err(failed)?);
    if is_cut_off(&headers, &body) {
        return Err(attempt.unavailable("its answer was cut off".to_owned()));
    }
    let problem = parse::<Problem>(body);
    // A proxy's `429` has no problem in it, and passes like its `503`.
    let is_crowded = (trail.is_resuming || problem.is_err()) && status == StatusCode::TOO_MANY_REQUESTS;
    if status.is_server_error() || status == StatusCode::REQUEST_TIMEOUT || is_crowded {
        let reason = problem.map_or(status.to_string(), |problem| problem.detail);
        trail.note_excuse(&attempt.url, &reason);
        return Err(attempt.unavailable(reason));
    }
    trail.in_doubt -= 1;
    // Whoever has the secret signs anew after a revocation. Another request may have shown that one already.
    if let Ok(Problem { generation: Some(generation), detail, .. }) = &problem
        && let Some(is_new) = gateways.note_generation(*generation)
    {
        trail.has_new_generation = is_new;
        return Err(attempt.unavailable(detail.clone()));
    }
    let detail = format!("{} answers {status}, as a proxy may", attempt.url);
    let problem = match problem {
        Ok(problem) => problem,
        // Smaller requests get past that, as they do past a gateway's.
        Err(_) if status == StatusCode::PAYLOAD_TOO_LARGE => {
            let problem =
                cutwater_api::StreamError { code: ErrorCode::BodyTooLarge, detail, limit: None, temporary: false }
                    .into();
            Problem { title: "Payload Too Large".into(), status: status.as_u16(), ..problem }
        }
        Err(_) => return Err(Error::Malformed(detail)),
    };
    Err(Error::Refused(Box::new(problem)))
}

/// Tells a failure that another attempt may not have from one that only the user can put right.
fn explain(attempt: &Attempt, error: &reqwest::Error) -> Error {
    let reason = root_cause(error);
    if error.is_builder() {
        Error::Unusable("the token has characters that no token has".to_owned())
    } else if reason.contains("CaUsedAsEndEntity") {
        // This is what `openssl req -x509` makes, unless it is told otherwise.
        let remedy = "make it with `-addext basicConstraints=CA:FALSE`";
        attempt.unavailable(format!("the gateways' certificate is marked as an authority's; {remedy}"))
    } else if reason.contains("certificate") {
        attempt.unavailable(format!("{reason}; name the gateways' certificate, or its issuer's, with --ca-cert"))
    } else {
        attempt.unavailable(reason)
    }
}

/// A proxy that speaks HTTP/1.0 takes a gateway's death for a body's end. Only the JSON then shows it.
fn is_cut_off(headers: &HeaderMap, body: &[u8]) -> bool {
    let is = |kind: &str| headers.get("content-type").is_some_and(|it| it.as_bytes().starts_with(kind.as_bytes()));
    (is("application/json") || is("application/problem+json")) && parse::<serde::de::IgnoredAny>(body).is_err()
        || is("application/x-ndjson") && body.last().is_some_and(|last| *last != b'\n')
}

fn parse<T: DeserializeOwned>(body: impl AsRef<[u8]>) -> Result<T, Error> {
    Ok(serde_json::from_slice(body.as_ref())?)
}

/// As in `eu1:907,us2:1203`.
pub fn show_positions(positions: &Positions) -> String {
    positions.iter().map(|(source, position)| format!("{source}:{position}")).collect::<Vec<_>>().join(",")
}

/// The innermost reason, such as "Connection refused". The layers around it only say that a request was being sent.
fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}

/// What a request's body may take to send: a second for each 16 KiB, up to the two minutes that a gateway waits for it.
fn upload_time(request: &RequestBuilder) -> Duration {
    let request = request.try_clone().and_then(|request| request.build().ok());
    let bytes = request.as_ref().and_then(|request| request.body()?.as_bytes()).map_or(0, <[u8]>::len);
    Duration::from_secs((bytes as u64 >> 14).min(120))
}
