//! Named subscriptions: changing them, and what a watch of one does beyond any other.
//!
//! An event counts as applied once the next is asked for. A task acknowledges the latest such event, which also renews the lease. So
//! a reader keeps its lease however long an event takes, and loses it when its process dies, is paused or is cut off.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use cutwater_api::{
    status::Column,
    subscriptions::{
        Defined, LEASE, Release, Subscription, SubscriptionAck, SubscriptionDefinition, SubscriptionState,
    },
};
use reqwest::{Method, RequestBuilder, Response};
use tokio::{runtime::Handle, task::AbortHandle};

use crate::{
    Client, Error, ErrorCode, Start, TOKEN_TTL, Trail, Watch, execute,
    gateways::{Gateways, below},
    parse,
};

/// How often events are acknowledged, unless the lease needs more.
const ACK_INTERVAL: Duration = Duration::from_secs(1);
/// A lease is renewed at least so many times within its duration.
const RENEWALS: u32 = 4;
/// The most that an acknowledgement is given on account of a slow link.
const LONGEST_ATTEMPT: Duration = Duration::from_secs(5);

/// What a reader of a subscription is to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consumer {
    /// It only looks, and acknowledges nothing.
    Passive,
    /// It acknowledges each event once it asks for the next.
    Active,
    /// The same, while it has a lease of this duration. It waits for that, and once it has lost it, is refused.
    Leased(Duration),
}

impl Client {
    /// Makes or changes a subscription. Gives the first cut at which it has those queries.
    pub fn set_subscription(&self, name: &str, definition: &SubscriptionDefinition) -> Result<u64, Error> {
        let body = self.change_named(Method::PUT, ["subscriptions", name], |request| request.json(definition))?;
        parse(body).map(|Defined { cut }| cut)
    }

    /// Deletes a subscription. It is refused if there was none when the call began.
    pub fn remove_subscription(&self, name: &str) -> Result<(), Error> {
        self.change_named(Method::DELETE, ["subscriptions", name], |request| request).map(drop)
    }

    /// A subscription's queries, cursor and lag.
    pub fn subscription(&self, name: &str) -> Result<Subscription, Error> {
        parse(self.call(Method::GET, &["subscriptions", name], |request| request)?)
    }

    /// The subject's subscriptions, or for the operator those of all tenants.
    pub fn subscriptions(&self, of_all: bool) -> Result<Vec<SubscriptionState>, Error> {
        parse(self.call(Method::GET, &["tenants", "subscriptions"][usize::from(!of_all)..], |request| request)?)
    }

    /// The columns of a query that a subscription has at a cursor.
    pub fn columns(&self, subscription: &str, query: &str, cursor: &str) -> Result<Vec<Column>, Error> {
        let at = |request: RequestBuilder| request.query(&[("query", query), ("cursor", cursor)]);
        parse(self.call(Method::GET, &["subscriptions", subscription, "columns"], at)?)
    }

    /// Lets the held diff that ends at a cursor go, or if there is none, all diffs up to that.
    pub fn release(&self, subscription: &str, cursor: &str) -> Result<(), Error> {
        self.release_diff(subscription, &Release { after: None, cursor: cursor.to_owned() })
    }

    /// The same for a diff that may be named by both its ends.
    pub fn release_diff(&self, subscription: &str, diff: &Release) -> Result<(), Error> {
        let path = ["subscriptions", subscription, "release"];
        self.change(Method::POST, &path, &mut Trail::default(), |request| request.json(diff)).map(drop)
    }

    /// Has a subscription's reader skip to a snapshot of the present answers, once. That passes any diff that is held by now.
    pub fn order_snapshot(&self, subscription: &str) -> Result<(), Error> {
        let path = ["subscriptions", subscription, "resnapshot"];
        self.change(Method::POST, &path, &mut Trail::default(), |request| request).map(drop)
    }

    /// Reads a subscription. With [`Start::Acked`], one that has never been acknowledged begins with a snapshot.
    pub fn subscribe(&self, name: &str, start: Start, consumer: Consumer) -> Watch<'_> {
        let acknowledger = Arc::new(Acknowledger {
            name: name.to_owned(),
            consumer,
            gateways: self.gateways.clone(),
            http: self.http.clone(),
            runtime: self.runtime.handle().clone(),
            state: Mutex::new(State { ack: SubscriptionAck::default(), renewed: Instant::now(), unanswered: 0 }),
        });
        let task = self.runtime.spawn(acknowledger.clone().run()).abort_handle();
        Watch::new(self, Vec::new(), Some(Subscriber { acknowledger, task }), start)
    }
}

/// A watch's share of its [`Acknowledger`].
pub(crate) struct Subscriber {
    pub(crate) acknowledger: Arc<Acknowledger>,
    task: AbortHandle,
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.task.abort();
        self.acknowledger.finish();
    }
}

/// Acknowledges a subscription's events, and renews its lease.
pub struct Acknowledger {
    pub(crate) name: String,
    consumer: Consumer,
    gateways: Arc<Gateways>,
    http: reqwest::Client,
    runtime: Handle,
    state: Mutex<State>,
}

struct State {
    ack: SubscriptionAck,
    /// When the last request was sent that has renewed the lease.
    renewed: Instant,
    /// How many attempts in a row have had no answer.
    unanswered: u32,
}

impl Acknowledger {
    /// Tries once to acknowledge what has been applied, and to give the lease up. A watch does so when it is dropped.
    pub fn finish(&self) {
        self.runtime.block_on(async {
            let outcome = self.acknowledge().await;
            let lease = std::mem::take(&mut self.state().ack).lease;
            if let (Ok(()), Some(number)) = (outcome, lease) {
                drop(self.send(Method::DELETE, &["leases", &number.to_string()], |request| request).await);
            }
        });
    }

    /// The number of its lease, once it has had one.
    pub fn lease_number(&self) -> Option<u64> {
        self.state().ack.lease
    }

    /// Whether it wants a lease, and has had none yet.
    pub(crate) fn is_standby(&self) -> bool {
        self.lease().is_some() && self.state().ack.lease.is_none()
    }

    pub(crate) fn ask_for_lease(&self, request: RequestBuilder) -> RequestBuilder {
        let Some(lasts) = self.lease() else { return request };
        let request = request.query(&[("lease", format!("{}ms", lasts.as_millis()).as_str()), ("renew", "acks")]);
        request.query(&[("lease_number", self.state().ack.lease)])
    }

    pub(crate) fn on_opened(&self, response: &Response, asked: Instant) {
        let mut state = self.state();
        state.ack.lease = response.headers().get(LEASE).and_then(|number| number.to_str().ok()?.parse().ok());
        state.renewed = asked;
    }

    pub(crate) fn on_applied(&self, cursor: &str, unchanged_since: Option<&str>) {
        if self.consumer != Consumer::Passive {
            let ack = &mut self.state().ack;
            (ack.cursor, ack.unchanged_since) = (Some(cursor.to_owned()), unchanged_since.map(str::to_owned));
        }
    }

    /// Fails if its lease is lost. After a pause, the events that have been waiting may have gone to another reader.
    pub fn check_lease(&self, client: &Client) -> Result<(), Error> {
        let has_lapsed = self.lease().is_some_and(|lasts| self.state().renewed.elapsed() >= lasts);
        if has_lapsed { self.acknowledge_now(client) } else { Ok(()) }
    }

    /// Returns once what has been applied is acknowledged.
    pub fn acknowledge_now(&self, client: &Client) -> Result<(), Error> {
        let Some((ack, sent)) = self.due() else { return Ok(()) };
        self.on_answered(&ack, sent, self.post(client, &ack))
    }

    /// Raises the subscription's [`series`](SubscriptionState::series) under its lease, and gives that.
    pub fn begin_series(&self, client: &Client) -> Result<u64, Error> {
        self.post(client, &SubscriptionAck { lease: self.lease_number(), next_series: true, ..Default::default() })?;
        Ok(client.subscription(&self.name)?.state.series)
    }

    fn post(&self, client: &Client, ack: &SubscriptionAck) -> Result<(), Error> {
        let (path, trail) = (["subscriptions", &self.name, "acks"], &mut Trail::default());
        client.call_within(self.attempt_timeout(), Method::POST, &path, trail, |it| it.json(ack)).map(drop)
    }

    /// It grows, as on a slow link a connection takes seconds to open.
    fn attempt_timeout(&self) -> Duration {
        let least = (ACK_INTERVAL * (1 + self.state().unanswered)).min(LONGEST_ATTEMPT);
        least.max(self.lease().unwrap_or_default() / RENEWALS)
    }

    fn lease(&self) -> Option<Duration> {
        if let Consumer::Leased(lasts) = self.consumer { Some(lasts) } else { None }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it has the lock")
    }

    /// A failure needs no more than the next attempt. If the lease is lost, the stream ends.
    async fn run(self: Arc<Self>) {
        loop {
            tokio::time::sleep(self.lease().map_or(ACK_INTERVAL, |lasts| ACK_INTERVAL.min(lasts / RENEWALS))).await;
            drop(self.acknowledge().await);
        }
    }

    async fn acknowledge(&self) -> Result<(), Error> {
        let Some((ack, sent)) = self.due() else { return Ok(()) };
        self.on_answered(&ack, sent, self.send(Method::POST, &["acks"], |request| request.json(&ack)).await)
    }

    /// What there is to acknowledge or renew, if anything, and the time.
    fn due(&self) -> Option<(SubscriptionAck, Instant)> {
        let ack = self.state().ack.clone();
        (ack != SubscriptionAck::default()).then(|| (ack, Instant::now()))
    }

    fn on_answered(&self, ack: &SubscriptionAck, sent: Instant, outcome: Result<(), Error>) -> Result<(), Error> {
        match outcome {
            // An event from beyond the retention cannot be acknowledged. Later ones can, and the lease is renewed all the same.
            Err(Error::Refused(why)) if why.code == ErrorCode::CursorGone => {}
            outcome => outcome?,
        }
        let mut state = self.state();
        if state.ack.cursor == ack.cursor {
            (state.ack.cursor, state.ack.unchanged_since) = (None, None);
        }
        state.renewed = state.renewed.max(sent);
        Ok(())
    }

    async fn send(
        &self,
        method: Method,
        path: &[&str],
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<(), Error> {
        let attempt = self.gateways.attempt();
        let request =
            self.http.request(method, below(&below(&attempt.url, &["v1", "subscriptions", &self.name]), path));
        let request = complete(request).bearer_auth(self.gateways.token(TOKEN_TTL)?).build();
        let (request, trail) = (request.map_err(|error| Error::Unusable(error.to_string()))?, &mut Trail::default());
        let answer = execute(&self.http, &self.gateways, &attempt, request, trail);
        let outcome = attempt.wait(self.attempt_timeout(), answer).await.and_then(|answer| answer.map(drop));
        if let Err(Error::Unavailable { .. }) = outcome {
            self.state().unanswered += 1;
            self.gateways.turn_from(&attempt, trail.location.as_ref());
        } else {
            self.state().unanswered = 0;
        }
        outcome
    }
}
