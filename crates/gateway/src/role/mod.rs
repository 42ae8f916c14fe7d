//! The gateway as a role: all its decisions, without HTTP, threads or clocks.
//!
//! Most requests are one call to one log's leader, whose state machine decides the outcome; so every gateway gives the
//! same answer, and none has anything to catch up with. Only watches and examinations keep state here.
//!
//! A request that is not cancelled always gets a reply. A gateway that receives no cuts, or lacks the catalog that they require, has no watches: see [access].
//! No watch opens and
//! no acknowledgement is answered until, after the registry's reply, the cut log has confirmed the gateway's history.

mod access;
mod calls;
mod clock;
mod copy_selector;
mod cuts;
mod evaluators;
mod examinations;
mod holds;
pub(crate) mod loans;
mod profiles;
mod progress_timers;
mod request;
mod rounds;
mod shedding;
mod stoppage;
mod subscription_changes;
mod subscription_lookups;
mod wait_queue;
mod watch;
mod watches;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cutwater_api::ErrorCode;
use cutwater_log_client::{Client, CutFollower, Reporter};
use cutwater_protocol::{
    Epoch, log,
    log::{Command, Tip, subscriptions::Action},
    report::{Progress, Report},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, Role, Secrets, Service};
use cutwater_topology::{Catalog, Publisher, Reconfigure, SourceId};

use self::{
    calls::{CallTag, Purpose, TIMEOUT},
    clock::ClusterClock,
    cuts::Cuts,
    examinations::Examinations,
    profiles::Profiles,
    rounds::{Question, Rounds},
    shedding::LoadShedder,
    stoppage::Stoppage,
    subscription_changes::SubscriptionChanges,
    subscription_lookups::SubscriptionLookups,
    watch::{Ack, AckTarget},
    watches::Watches,
};
pub(crate) use self::{
    calls::{fenced, leased, unknown_query, unknown_subscription},
    examinations::EXAMINER_LINKS,
    rounds::sources_of,
};
pub use self::{
    cuts::{EventHeader, TenantBehind},
    examinations::Examine,
    request::{QueryChange, Reading, Replay, Reply, Request, RequestId, Watch, WatchStart},
    shedding::RedirectPolicy,
    watch::QueryRead,
};
use crate::{Refusal, Token, cursor::CursorKey};

/// Gateways hear of an election, or of one another's health, within this time of each other.
const REACH_TIMEOUT: Duration = Duration::from_secs(1);

/// A gateway whose host stops takes requests for this long after it has begun to fail `/readyz`, which busy clients have seen by then.
const STOPPING_NOTICE: Duration = Duration::from_millis(300);
/// And it lasts for this long after its last reply, which is then written.
pub(crate) const LAST_REPLY_TIME: Duration = Duration::from_millis(20);

/// Turns its clients' requests into calls to logs and subscriptions at evaluators.
///
/// After [`submit`](Gateway::submit), [`credit`](Gateway::credit) or [`cancel`](Gateway::cancel), poll it; after
/// polling it, take its [`replies`](Gateway::replies).
pub struct Gateway {
    shared: Shared,
    watches: Watches,
    examinations: Examinations,
    profiles: Profiles,
    reporter: Reporter,
    shedder: LoadShedder,
    stoppage: Stoppage,
    /// Whether every log and evaluator has been found. An election later on is no reason to send clients away.
    has_discovered_all: bool,
    /// Since when some log's leader, or all copies of some evaluator, have been out of its reach.
    out_of_reach_since: Option<Instant>,
    /// Whether cuts were coming, at the last poll.
    receives_cuts: bool,
    /// While it stops, when it last took requests or had one under way.
    last_busy: Instant,
    clock: ClusterClock,
    /// When it may next try to record the lead of a provider's clock.
    next_lead_record: Instant,
    /// When the last cut came whose catalog it has.
    last_served_cut: Option<Instant>,
    /// Whether that was recent, at the last poll.
    is_in_touch: bool,
    /// The requests that its cuts would answer, while it waits for their catalog.
    deferred: BTreeMap<RequestId, Request>,
}

/// What all requests are served with: the cuts so far, and a client of the logs.
struct Shared {
    catalog: Arc<Catalog>,
    cuts: Cuts,
    logs: Client<CallTag>,
    /// Those of the requests that are under way, but for writes.
    tokens: BTreeMap<RequestId, Arc<Token>>,
    subscription_changes: SubscriptionChanges,
    subscription_lookups: SubscriptionLookups,
    rounds: Rounds,
    replies: Vec<(RequestId, Reply)>,
}

impl Gateway {
    /// A gateway that has yet to receive its first cut. The secrets are the cluster's, and sign cursors.
    pub fn new(io: &mut dyn Io, catalog: Arc<Catalog>, me: NodeId, secrets: &Secrets) -> Result<Gateway, Fatal> {
        let layout = catalog.layout.clone();
        let cuts = Cuts::new(CutFollower::new(&layout, me), CursorKey::new(secrets, catalog.predecessors()));
        Ok(Gateway {
            watches: Watches::new(&layout),
            examinations: Examinations::new(layout.clone()),
            profiles: Profiles::default(),
            reporter: Reporter::new(&catalog),
            shedder: LoadShedder::new(&layout, me),
            stoppage: Stoppage::default(),
            has_discovered_all: false,
            out_of_reach_since: None,
            receives_cuts: false,
            last_busy: Instant::START,
            clock: ClusterClock::default(),
            next_lead_record: Instant::START,
            last_served_cut: None,
            is_in_touch: false,
            deferred: BTreeMap::new(),
            shared: Shared {
                catalog,
                cuts,
                logs: Client::of_gateway(io, layout),
                tokens: BTreeMap::new(),
                subscription_changes: SubscriptionChanges::default(),
                subscription_lookups: SubscriptionLookups::default(),
                rounds: Rounds::default(),
                replies: Vec::new(),
            },
        })
    }

    /// The latest catalog that it has been given.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.shared.catalog
    }

    /// The epoch of its cuts, once it has heard one.
    pub fn epoch(&self) -> Option<Epoch> {
        self.shared.cuts.follower.epoch()
    }

    /// Its latest cut.
    pub(crate) fn seen(&self) -> Option<cutwater_protocol::SeenCut> {
        self.shared.cuts.follower.seen()
    }

    /// The furthest write of each source that has been confirmed since the last call.
    pub fn take_confirmed(&mut self) -> impl Iterator<Item = cutwater_protocol::ConfirmedWrite> + use<> {
        self.shared.logs.take_confirmed().into_values()
    }

    /// Whether it can take writes and queries.
    pub fn is_ready(&self) -> bool {
        self.receives_cuts && self.is_in_touch && self.has_discovered_all
    }

    /// Where its clients could go, and which should. It ends their streams itself; redirecting writes is left to its caller.
    pub fn redirect_policy(&self) -> &RedirectPolicy {
        &self.shedder.policy
    }

    /// Starts a request that depends on no token.
    pub fn submit(&mut self, io: &mut dyn Io, request_id: RequestId, request: Request) {
        if let Err(refusal) = self.start(io, request_id, request) {
            self.shared.replies.push((request_id, Reply::Refused(refusal)));
        }
    }

    /// Lets a watch go on: its client has used pieces of this weight. It may keep back half of its window. An
    /// examination sends its next part, whatever the weight.
    pub fn credit(&mut self, io: &mut dyn Io, request_id: RequestId, weight: usize) {
        self.watches.credit(io, &self.shared, request_id, weight);
        self.examinations.credit(io, request_id);
    }

    /// Ends a watch, an examination, or the check of an acknowledgement. Any other request runs to its end, and its reply may be ignored.
    pub fn cancel(&mut self, io: &mut dyn Io, request_id: RequestId) {
        self.watches.remove(io, &mut self.shared, request_id);
        self.examinations.remove(io, request_id);
        self.deferred.remove(&request_id);
        self.shared.tokens.remove(&request_id);
    }

    /// The replies so far, in order.
    pub fn replies(&mut self) -> impl Iterator<Item = (RequestId, Reply)> + '_ {
        let Shared { replies, tokens, .. } = &mut self.shared;
        replies.iter().filter(|(_, reply)| reply.is_last()).for_each(|(request_id, _)| drop(tokens.remove(request_id)));
        replies.drain(..)
    }

    fn start(&mut self, io: &mut dyn Io, request_id: RequestId, request: Request) -> Result<(), Refusal> {
        let (ready, is_cut_off) = (self.is_ready(), self.is_partly_cut_off(io.now()));
        let (is_outdated, awaits_catalog) = (self.shared.is_outdated(), self.awaits_catalog());
        let shared = &mut self.shared;
        let stopping_for = self.shedder.stopping_since.map(|since| io.now() - since);
        match request {
            _ if stopping_for.is_some_and(|time| {
                matches!(request, Request::Ready | Request::Watch(_)) || time >= STOPPING_NOTICE
            }) =>
            {
                return Err(Refusal::new(ErrorCode::Unavailable, "this gateway is stopping; try another"));
            }
            // Sources do not need the cut log. But with neither in reach, another gateway is more likely to succeed.
            Request::Write { source, batch } if self.receives_cuts || shared.can_reach(source) => {
                let call = CallTag { request_id, purpose: Purpose::Source, token: None };
                let timeout = calls::timeout(&batch);
                shared.logs.submit(io, call, log::Request::Write { source, batch }, timeout);
            }
            Request::CheckFence(source) if self.receives_cuts || shared.can_reach(source) => {
                shared.call(io, request_id, Purpose::Source, log::Request::CheckFence(source));
            }
            Request::Write { .. } | Request::CheckFence(_) => return Err(self.stoppage.refusal()),
            Request::Read { source, from, limit, bytes } => {
                shared.call(io, request_id, Purpose::Source, log::Request::Read { source, from, limit, bytes });
            }
            Request::Rows(source, rows) => {
                shared.call(io, request_id, Purpose::Source, log::Request::Rows(source, rows))
            }
            Request::LatestWrite { source, tenant, producer } => {
                shared.call(io, request_id, Purpose::Source, log::Request::LatestWrite { source, tenant, producer });
            }
            Request::Reach { source, mark, enough } => {
                let latest = shared.cuts.follower.latest_vector().filter(|it| !is_outdated && it.mark(source) == mark);
                match latest.map(|vector| vector.position(source)).filter(|&at| enough.is_some_and(|it| at >= it)) {
                    Some(position) => shared.replies.push((request_id, Reply::Reach(position))),
                    None => shared.call(io, request_id, Purpose::Source, log::Request::Reach { source, mark }),
                }
            }
            Request::Epoch(source) => shared.call(io, request_id, Purpose::Source, log::Request::Epoch(source)),
            Request::CountRows(source) => shared.call(io, request_id, Purpose::Source, log::Request::CountRows(source)),
            Request::Hold(source) => shared.call(io, request_id, Purpose::Source, log::Request::Hold(source)),
            Request::Fence(source, stamp) => {
                shared.call(io, request_id, Purpose::Source, log::Request::Fence(source, stamp))
            }
            Request::NoteClock(issuer) => {
                shared.replies.push((request_id, Reply::Done));
                self.record_lead(io, issuer, None);
            }
            Request::Waiting => self.stoppage.ask(io, &shared.catalog.layout, request_id),
            Request::RequiredCatalog => {
                shared.replies.push((request_id, Reply::CatalogVersion(shared.cuts.follower.required_catalog())));
            }
            Request::ConfirmCatalog
                if !self.receives_cuts && !is_outdated && shared.logs.has_leader(Publisher::Cuts) =>
            {
                shared.call(io, request_id, Purpose::Catalog, log::Request::Tip);
            }
            _ if !self.receives_cuts => return Err(self.stoppage.refusal()),
            _ if !self.is_in_touch => return Err(fenced()),
            Request::Cuts { .. } | Request::Position(_) | Request::FirstCut(_) | Request::ForgottenRegistry(_)
                if awaits_catalog =>
            {
                self.deferred.insert(request_id, request);
            }
            Request::Ready if self.shedder.since.is_some() => {
                return Err(Refusal::new(ErrorCode::Unavailable, "this gateway is slower than the others"));
            }
            Request::Ready if is_cut_off => {
                let why = "this gateway cannot reach some log or query evaluator, and another can; try that";
                return Err(Refusal::new(ErrorCode::Unavailable, why));
            }
            Request::Ready if ready && self.shedder.pinger.is_cut_off() => {
                return Err(Refusal::new(ErrorCode::Unavailable, "this gateway reaches no quorum of the cut log"));
            }
            Request::Ready if ready => shared.replies.push((request_id, Reply::Done)),
            Request::Ready => {
                return Err(Refusal::new(ErrorCode::Unavailable, "some logs or query evaluators are still starting"));
            }
            Request::Version { tenant, name } => {
                shared.call(io, request_id, Purpose::Registry, log::Request::Version { tenant, name });
            }
            Request::Register(registration, None) => shared.change(io, request_id, Command::Register(registration)),
            Request::Register(registration, Some(version)) => {
                shared.change(io, request_id, Command::RegisterAt { registration, version, quota: 0, memory: 0 });
            }
            Request::Replace(registration, version) => {
                shared.change(io, request_id, Command::ReplaceAt { registration, version, quotas: Default::default() });
            }
            Request::Delete { tenant, name, version: None } => {
                shared.change(io, request_id, Command::Delete { tenant, name })
            }
            Request::Delete { tenant, name, version: Some(version) } => {
                shared.change(io, request_id, Command::DeleteAt { tenant, name, version });
            }
            Request::List { tenant, after, bytes } => {
                shared.call(io, request_id, Purpose::Registry, log::Request::List { tenant, after, bytes });
            }
            Request::Acknowledge { tenant, queries, cursor } => {
                let target = AckTarget::Queries(queries, Vec::new());
                self.watches.acknowledge(io, shared, request_id, Ack { tenant, cursor, target });
            }
            Request::AcknowledgeSubscription { record, cursor, unchanged_since, lease } => {
                let tenant = record.summary.name.0.clone();
                let target = AckTarget::Subscription { record, unchanged_since, lease };
                self.watches.acknowledge(io, shared, request_id, Ack { tenant, cursor, target });
            }
            Request::Watch(watch) => {
                self.shedder.rush.arrivals += u32::from(!matches!(watch.begin, WatchStart::Answer { .. }));
                self.watches.open(io, shared, request_id, watch, None, None);
            }
            Request::ReadQuery(watch, read) => self.watches.open(io, shared, request_id, watch, None, Some(*read)),
            Request::ReadSubscription(watch, reading) => {
                self.shedder.rush.arrivals += 1;
                self.watches.open(io, shared, request_id, watch, Some(*reading), None);
            }
            Request::Subscriptions(question) => {
                shared.call(io, request_id, Purpose::Registry, log::Request::Subscriptions(question));
            }
            Request::ChangeSubscription(name, action) => {
                let has_cursor = matches!(action, Action::Acknowledge(Some(_), _) | Action::ReleaseOnly(_));
                let purpose = if has_cursor { Purpose::Acknowledge } else { Purpose::Registry };
                shared.call(io, request_id, purpose, calls::change_subscription(name, action));
            }
            Request::ForgottenRegistry(cut) => {
                shared.replies.push((request_id, Reply::Position(shared.cuts.forgotten_registry(cut))));
            }
            Request::ConfirmedTip => shared.call(io, request_id, Purpose::Tip, log::Request::Tip),
            Request::FirstCut(position) => {
                let first = shared.cuts.follower.first_where(|vector| vector.registry() >= position);
                shared
                    .replies
                    .push((request_id, Reply::Cuts(first.map(|cut| shared.cuts.list(cut, 1)).unwrap_or_default())));
            }
            Request::Scan { from, bytes } => {
                shared.call(io, request_id, Purpose::Registry, log::Request::Scan { from, bytes });
            }
            Request::Examine(request) => self.examinations.open(request_id, request)?,
            Request::Profile(node) => self.profiles.ask(io, request_id, node),
            Request::Status => shared.call(io, request_id, Purpose::Registry, log::Request::Status),
            Request::Tip | Request::ConfirmCatalog => shared.call(io, request_id, Purpose::Catalog, log::Request::Tip),
            Request::Time => shared.call(io, request_id, Purpose::Catalog, log::Request::Time),
            Request::Cuts { from, limit } => {
                shared.replies.push((request_id, Reply::Cuts(shared.cuts.list(from, limit))))
            }
            Request::Position(source) => {
                let position = shared.cuts.follower.latest_vector().map(|vector| vector.position(source));
                shared.replies.push((request_id, Reply::Position(position)));
            }
            Request::CatalogVersion => shared.ask_for_catalog_version(io, request_id, Purpose::Catalog),
            Request::SetCatalog(change) => {
                shared.call(io, request_id, Purpose::Catalog, log::Request::Change(Command::SetCatalog(change)));
            }
            Request::Span(span) => shared.call(io, request_id, Purpose::Source, log::Request::Span(span)),
            Request::Archives(change) => shared.call(io, request_id, Purpose::Catalog, log::Request::Archives(change)),
            Request::Export(export) => shared.call(io, request_id, Purpose::Source, log::Request::Export(export)),
        }
        Ok(())
    }

    /// Sends a report if one is due. Returns when the next is.
    fn report(&mut self, io: &mut dyn Io) -> Instant {
        if std::mem::take(&mut self.shared.cuts.holds.is_urgent) {
            self.reporter.expedite();
        }
        let now = io.now();
        let (is_rebuilding, is_stopping) = (!self.has_discovered_all, self.shedder.stopping_since.is_some());
        self.reporter.poll(io, || {
            let round_trip = Some(self.shedder.pinger.take_round_trip());
            Report { is_rebuilding, is_stopping, round_trip, ..self.shared.report(now) }
        })
    }

    /// Ends all watches when cuts stop coming. Returns the deadline for the next cut.
    fn check_cut_timeout(&mut self, io: &mut dyn Io) -> Instant {
        let until = self.shared.cuts.deadline();
        let received = std::mem::replace(&mut self.receives_cuts, io.now() < until);
        if received && !self.receives_cuts {
            tracing::warn!("no cut has come for a while; closing all streams");
            self.watches.end_all(io, &mut self.shared, &self.stoppage.refusal());
        } else if self.receives_cuts && !received {
            tracing::info!("hearing cuts");
        }
        if self.receives_cuts { until } else { Instant::NEVER }
    }

    /// Sheds load while this gateway is slow. Returns when to check again.
    fn shed(&mut self, io: &mut dyn Io) -> Instant {
        if !self.has_discovered_all || io.now() >= self.shedder.pinger.due() {
            self.check_reach(io.now());
        }
        if self.shedder.poll(io, self.is_ready() && self.out_of_reach_since.is_none())
            && let Some(since) = self.shedder.since
        {
            let is_stopping = self.shedder.stopping_since.is_some();
            self.watches.shed(io, &mut self.shared, &self.shedder.policy, since, is_stopping);
        }
        self.shedder.pinger.due()
    }

    /// Acts on the logs' replies. Returns whether that has moved a watch on or made a further call.
    fn take_replies(&mut self, io: &mut dyn Io) -> bool {
        let mut progressed = false;
        while let Some((CallTag { request_id, purpose, token }, reply)) = self.shared.logs.take_reply() {
            match purpose {
                Purpose::Lookup => {
                    self.watches.on_lookup(io, &mut self.shared, request_id, reply);
                    progressed = true;
                }
                Purpose::Examine => {
                    self.examinations.on_log_reply(io, &mut self.shared, request_id, reply);
                    progressed = true;
                }
                Purpose::Acknowledge if reply == log::Reply::Done => {
                    self.shared.call(io, request_id, Purpose::Confirm, log::Request::Tip);
                    progressed = true;
                }
                Purpose::Changes => {
                    self.watches.on_changes(&mut self.shared, reply);
                    progressed = true;
                }
                Purpose::Record(number) => {
                    self.watches.on_record(io, &mut self.shared, number, reply);
                    progressed = true;
                }
                Purpose::Round(number) => {
                    let (question, askers) = self.shared.rounds.on_reply(number);
                    for request_id in askers {
                        if let Question::Stable(source) = question {
                            self.watches.on_stable(io, &mut self.shared, request_id, source, &reply);
                            self.examinations.on_stable(io, &mut self.shared, request_id, source, &reply);
                        } else {
                            self.watches.on_lookup(io, &mut self.shared, request_id, reply.clone());
                        }
                    }
                    progressed = true;
                }
                Purpose::Clock => {
                    self.clock.on_reply(io.now(), &reply);
                    progressed = true;
                }
                Purpose::Held(diff) => {
                    self.watches.on_hold_noted(io, &mut self.shared, request_id, diff);
                    progressed = true;
                }
                Purpose::Unanswered => {}
                _ if reply == log::Reply::Overloaded(log::Overload::Fenced) => {
                    let refusal = self.explain_fence(io, token.as_deref());
                    self.shared.replies.push((request_id, Reply::Refused(refusal)));
                }
                Purpose::Tip => {
                    let reply = self.shared.confirm(reply).map_or_else(Reply::Refused, Reply::Tip);
                    self.shared.replies.push((request_id, reply));
                }
                Purpose::Confirm => {
                    let reply = self.shared.confirm(reply).map_or_else(Reply::Refused, |_| Reply::Done);
                    self.shared.replies.push((request_id, reply));
                }
                _ => self.shared.replies.push((request_id, calls::interpret(purpose, reply))),
            }
        }
        progressed
    }

    /// `has_leader` starts the search for a leader, so it is called for every log, and not only up to the first without one.
    fn check_reach(&mut self, now: Instant) {
        let sources = self.shared.catalog.network().sources.iter().enumerate().filter(|(_, source)| !source.is_removed);
        let sources = sources.map(|(source, _)| Publisher::Source(SourceId(source)));
        let logs = sources.chain([Publisher::Registry, Publisher::Cuts]);
        let leaderless = logs.filter(|&log| !self.shared.logs.has_leader(log)).count();
        if !self.has_discovered_all && leaderless == 0 && self.is_in_touch && self.watches.can_be_served() {
            self.has_discovered_all = true;
            self.reporter.expedite();
        }
        let reaches_all = leaderless == 0 && self.watches.are_within_reach();
        self.out_of_reach_since = (!reaches_all).then(|| self.out_of_reach_since.unwrap_or(now));
    }

    /// Whether it cannot reach something, while another gateway reaches all. What is down for every gateway is no reason to
    /// send clients away: a load balancer would then have none left for the requests that can be served.
    fn is_partly_cut_off(&self, now: Instant) -> bool {
        self.out_of_reach_since.is_some_and(|since| now - since >= REACH_TIMEOUT + self.shared.catalog.layout.slack)
            && !self.shedder.policy.healthy.is_empty()
    }
}

impl Reconfigure for Gateway {
    fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        if !catalog.layout.nodes.contains_key(&self.shedder.me) {
            // Its supervisor is about to end it.
            return Ok(());
        }
        self.shedder.reconfigure(&catalog.layout);
        self.shared.cuts.keep_revisions(&self.shared.catalog, catalog);
        let earlier = std::mem::replace(&mut self.shared.catalog, catalog.clone());
        if earlier.revocations.version != catalog.revocations.version {
            self.end_revoked(io);
        }
        self.shared.logs.reconfigure(catalog.layout.clone());
        self.reporter.reconfigure(catalog);
        self.watches.wake_for_catalog();
        self.watches.follow_evaluators(io, &mut self.shared);
        Ok(())
    }

    fn hand_over(&mut self, io: &mut dyn Io) -> bool {
        if self.shedder.stopping_since.is_none() {
            self.reporter.expedite();
        }
        let since = *self.shedder.stopping_since.get_or_insert(io.now());
        if io.now() - since < STOPPING_NOTICE || !self.shared.logs.is_idle() {
            self.last_busy = io.now();
        }
        io.now() - self.last_busy >= LAST_REPLY_TIME
    }
}

impl Role for Gateway {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match link.service {
            Service::Stream => self.shared.cuts.follower.handle(io, link, event)?,
            Service::Log => self.shared.logs.handle(io, link, event)?,
            Service::Watch => self.watches.handle(io, &mut self.shared, link, event)?,
            Service::Examine => self.examinations.handle(io, &mut self.shared, link, event)?,
            Service::Profile => self.profiles.handle(io, &mut self.shared, link, event)?,
            Service::Report => _ = self.reporter.handle(io, link, &event)?,
            Service::Ping => self.shedder.pinger.handle(io.now(), link, event)?,
            Service::Waiting => self.stoppage.handle(link, event)?,
            Service::Replication
            | Service::Catalog
            | Service::Doubts
            | Service::Files
            | Service::Relay
            | Service::Transfer
            | Service::Copy => io.close(link),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        let next = self.shared.cuts.follower.poll(io).min(self.check_cut_timeout(io));
        let next = next.min(self.keep_in_touch(io));
        let next = next.min(self.report(io));
        let next = next.min(self.shed(io));
        let next = next.min(self.stoppage.poll(io, &mut self.shared, self.receives_cuts));
        // Watches make calls, and replies move watches on or lead to further calls.
        loop {
            self.shared.retry_fenced(io);
            let next = next.min(self.read_clock(io));
            let next = next.min(self.examinations.poll(io, &mut self.shared));
            let next = next.min(self.profiles.poll(io, &mut self.shared));
            // Once it has given up, it has no watches.
            let next = if self.awaits_catalog() { next } else { next.min(self.watches.poll(io, &mut self.shared)) };
            while let Some((number, request)) = self.shared.rounds.next_call() {
                self.shared.call(io, RequestId(u64::MAX), Purpose::Round(number), request);
            }
            let next = next.min(self.shared.logs.poll(io));
            self.shared.cuts.follower.check()?;
            if !self.take_replies(io) {
                return Ok(if self.shared.cuts.holds.is_urgent { next.min(self.report(io)) } else { next });
            }
        }
    }
}

impl Shared {
    fn call(&mut self, io: &mut dyn Io, request_id: RequestId, purpose: Purpose, request: log::Request) {
        let call = CallTag { request_id, purpose, token: self.tokens.get(&request_id).cloned() };
        self.logs.submit_by(io, call, request, Some(self.catalog.stamp()), TIMEOUT);
    }

    fn ask_for_catalog_version(&mut self, io: &mut dyn Io, request_id: RequestId, purpose: Purpose) {
        self.call(io, request_id, purpose, log::Request::CatalogVersion);
    }

    fn change(&mut self, io: &mut dyn Io, request_id: RequestId, command: Command) {
        self.call(io, request_id, Purpose::Registry, log::Request::Change(command));
    }

    /// The tip in the cut log's reply, if it is of the gateway's own history.
    fn confirm(&self, reply: log::Reply) -> Result<Tip, Refusal> {
        let log::Reply::Tip(tip) = reply else { return Err(calls::refusal(Purpose::Confirm, reply)) };
        self.cuts.confirm(&tip)?;
        Ok(tip)
    }

    fn can_reach(&mut self, source: SourceId) -> bool {
        self.logs.has_leader(Publisher::Source(source))
    }

    fn report(&mut self, now: Instant) -> Report {
        let ((held, floor_hold), follower) = (self.cuts.holds.report(now), &self.cuts.follower);
        let progress = follower.epoch().zip(follower.latest());
        let progress = progress.map(|(epoch, cut)| Progress { epoch, cut, needs: held.unwrap_or(cut) });
        Report { progress, waiting_for: Some(Publisher::Cuts), floor_hold, ..Report::default() }
    }
}
