//! The channels between the HTTP threads and the role's thread.
//!
//! Waking another thread costs more than the rest of a small request, so both directions are batched. Each HTTP thread has
//! a forwarder: a task that runs after the handlers that are ready, and sends all their commands at once. The role sends
//! back one batch of replies for each poll. Handlers and their forwarder share a thread, so waking one another is cheap.
//!
//! The channels need no limits of their own: a connection has one call at a time, and a watch's replies use credit.

use std::{
    hash::BuildHasher,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering},
        mpsc::{Receiver, Sender},
    },
    task::Poll,
};

use cutwater_api::ErrorCode;
use cutwater_protocol::{Epoch, Seen, SeenCut};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, Role, process::Waker};
use cutwater_topology::{Catalog, Reconfigure};
use foldhash::{HashMap, fast::RandomState};
use tokio::sync::{
    mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    oneshot, watch,
};

use super::{
    fair_queue::FairQueue,
    limits::Accounts,
    request_token,
    witness::{HeldAnswers, Witness},
};
use crate::{Gateway, RedirectPolicy, Refusal, Reply, Request, RequestId, Token, role::LAST_REPLY_TIME};

/// The weight in the fair queue of a reply that opens or ends a stream.
const CONTROL_WEIGHT: usize = 1 << 10;

/// What a handler tells the role about a request.
#[allow(clippy::large_enum_variant, reason = "a box would cost every write an allocation")]
enum Command {
    Submit(Request, Option<Arc<Token>>),
    Credit(usize),
    Cancel,
}

/// Where the replies to a request go.
enum Recipient {
    Once(oneshot::Sender<Reply>),
    Stream {
        sender: UnboundedSender<Reply>,
        /// The hash of its name.
        tenant: u64,
    },
}

/// Runs the [`Gateway`] in a process, with the HTTP threads as its clients.
pub(crate) struct RoleDriver {
    gateway: Gateway,
    commands: Receiver<Commands>,
    /// The other end of `commands`, of which each forwarder gets a clone.
    sender: Sender<Commands>,
    /// One for each forwarder.
    outboxes: Vec<Outbox>,
    /// The gateway's, as of its last poll.
    pub(crate) policy: watch::Sender<RedirectPolicy>,
    pub(crate) catalog: watch::Sender<Arc<Catalog>>,
    /// The digest of its epoch, or 0.
    pub(crate) epoch: Arc<AtomicU32>,
    pub(crate) is_in_touch: Arc<AtomicBool>,
    accounts: Arc<Accounts>,
    witness: Arc<dyn Witness>,
    /// The last cut that it was given, and the number of its last note of a write.
    seen: Option<SeenCut>,
    last_note: u64,
    answers: HeldAnswers<(RequestId, Reply)>,
    /// When the last of those was sent.
    last_answer: Instant,
}

struct Outbox {
    forwarder: UnboundedSender<Replies>,
    /// The replies of this poll.
    replies: Replies,
}

/// A command on its way to the forwarder. `Submit` comes with its recipient.
type Outgoing = (RequestId, Command, Option<Recipient>);
type Commands = Vec<(RequestId, Command)>;
type Replies = Vec<(RequestId, Reply)>;

/// A request id's bits above these number its HTTP thread.
const SERIAL_BITS: u32 = 56;

impl RoleDriver {
    pub(crate) fn new(gateway: Gateway, accounts: Arc<Accounts>, witness: Arc<dyn Witness>) -> Self {
        let (sender, commands) = std::sync::mpsc::channel();
        let (policy, catalog) = (watch::Sender::default(), watch::Sender::new(gateway.catalog().clone()));
        RoleDriver {
            gateway,
            commands,
            sender,
            outboxes: Vec::new(),
            policy,
            catalog,
            epoch: Arc::default(),
            is_in_touch: Arc::default(),
            accounts,
            witness,
            seen: None,
            last_note: 0,
            answers: HeldAnswers::new(),
            last_answer: Instant::START,
        }
    }

    /// A handle for one more thread, and the forwarder to run there.
    pub(crate) fn new_handle(&mut self, waker: Waker) -> (RoleHandle, impl Future<Output = ()> + use<>) {
        let (to_forwarder, outgoing) = unbounded_channel();
        let (reply_sender, replies) = unbounded_channel();
        let next_id = AtomicU64::new((self.outboxes.len() as u64) << SERIAL_BITS);
        self.outboxes.push(Outbox { forwarder: reply_sender, replies: Vec::new() });
        let handle = RoleHandle { to_forwarder, next_id, hasher: RandomState::default() };
        (handle, forward(outgoing, replies, self.sender.clone(), waker))
    }

    fn send_replies(&mut self, now: Instant) {
        // The notes of a cluster's only host would go back with its logs.
        let has_other_hosts = self.gateway.catalog().layout.hosts.len() > 1;
        self.witness.set_hurried(has_other_hosts);
        let mut send = |request_id: RequestId, reply| {
            self.outboxes[(request_id.0 >> SERIAL_BITS) as usize].replies.push((request_id, reply));
        };
        for (request_id, reply) in self.gateway.replies() {
            match reply {
                Reply::Written(..) if has_other_hosts => self.answers.hold(now, self.last_note, (request_id, reply)),
                _ => send(request_id, reply),
            }
        }
        for (request_id, reply) in self.answers.release(now, self.witness.synced()) {
            send(request_id, reply);
            self.last_answer = now;
        }
        for Outbox { forwarder, replies } in self.outboxes.iter_mut().filter(|outbox| !outbox.replies.is_empty()) {
            forwarder.send(std::mem::take(replies)).expect("a forwarder lives as long as the role");
        }
    }
}

impl Reconfigure for RoleDriver {
    fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        self.gateway.reconfigure(io, catalog)?;
        self.accounts.set_quotas(&catalog.network().quotas);
        self.accounts.reserve_files(catalog);
        self.catalog.send_replace(self.gateway.catalog().clone());
        Ok(())
    }

    fn hand_over(&mut self, io: &mut dyn Io) -> bool {
        self.gateway.hand_over(io)
            && self.answers.deadline().is_none()
            && io.now() - self.last_answer >= LAST_REPLY_TIME
    }
}

impl Role for RoleDriver {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.gateway.handle(io, link, event)
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        for (request_id, command) in self.commands.try_iter().flatten() {
            match command {
                Command::Submit(request, Some(token)) => self.gateway.submit_with(io, request_id, request, token),
                Command::Submit(request, None) => self.gateway.submit(io, request_id, request),
                Command::Credit(weight) => self.gateway.credit(io, request_id, weight),
                Command::Cancel => self.gateway.cancel(io, request_id),
            }
        }
        let deadline = self.gateway.poll(io)?;
        if self.is_in_touch.load(Ordering::Relaxed) != self.gateway.is_in_touch() {
            self.is_in_touch.store(self.gateway.is_in_touch(), Ordering::Relaxed);
        }
        if let Some(seen) = self.gateway.seen()
            && self.seen.replace(seen) != Some(seen)
        {
            self.witness.note(Seen::Cut(seen));
        }
        for write in self.gateway.take_confirmed() {
            self.last_note = self.witness.note(Seen::Write(write));
        }
        let epoch = self.gateway.epoch().map_or(0, Epoch::digest);
        if self.epoch.load(Ordering::Relaxed) != epoch {
            self.epoch.store(epoch, Ordering::Relaxed);
        }
        if *self.policy.borrow() != *self.gateway.redirect_policy() {
            self.policy.send_replace(self.gateway.redirect_policy().clone());
        }
        self.send_replies(io.now());
        Ok(deadline.min(self.answers.deadline().unwrap_or(Instant::NEVER)))
    }
}

/// The forwarder: sends its thread's commands to the role, and delivers the role's replies.
async fn forward(
    mut outgoing: UnboundedReceiver<Outgoing>,
    mut replies: UnboundedReceiver<Replies>,
    commands: Sender<Commands>,
    waker: Waker,
) {
    let (mut recipients, mut queue) = (HashMap::default(), FairQueue::new());
    // Each run takes all that has come, from both sides, or a write's reply would wait behind other tenants' batches.
    let runs = std::future::poll_fn(|context| {
        let mut batch = Vec::new();
        while let Poll::Ready(Some((request_id, command, recipient))) = outgoing.poll_recv(context) {
            if let Some(recipient) = recipient {
                recipients.insert(request_id, recipient);
            } else if let Command::Cancel = command {
                recipients.remove(&request_id);
            }
            batch.push((request_id, command));
        }
        if !batch.is_empty() && commands.send(batch).is_ok() {
            waker.wake();
        }
        while let Poll::Ready(batch) = replies.poll_recv(context) {
            let Some(batch) = batch else { return Poll::Ready(()) };
            for (request_id, reply) in batch {
                deliver(&mut recipients, &mut queue, request_id, reply);
            }
        }
        queue.serve(|(stream, reply)| drop(stream.send(reply)));
        if !queue.is_empty() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    });
    tokio::task::unconstrained(runs).await;
}

/// A recipient that has gone wants no reply, and its cancellation is on the way.
fn deliver(
    recipients: &mut HashMap<RequestId, Recipient>,
    queue: &mut FairQueue<(UnboundedSender<Reply>, Reply)>,
    request_id: RequestId,
    reply: Reply,
) {
    if let Some(Recipient::Stream { sender, tenant }) = recipients.get(&request_id) {
        let weight = match &reply {
            Reply::Piece(_, piece) => piece.weight(),
            Reply::Part { bytes, .. } => bytes.len(),
            _ => CONTROL_WEIGHT,
        };
        let is_last = matches!(reply, Reply::Refused(_) | Reply::Interrupted);
        queue.push(*tenant, weight, (sender.clone(), reply));
        if is_last {
            recipients.remove(&request_id);
        }
    } else if let Some(Recipient::Once(caller)) = recipients.remove(&request_id) {
        drop(caller.send(reply));
    }
}

/// How the handlers of one thread reach the role.
pub(crate) struct RoleHandle {
    to_forwarder: UnboundedSender<Outgoing>,
    next_id: AtomicU64,
    hasher: RandomState,
}

impl RoleHandle {
    /// Makes a request that has one reply. Dropping the future cancels it.
    pub(crate) async fn call(&self, request: Request) -> Reply {
        let (sender, receiver) = oneshot::channel();
        let mut pending = self.submit(request, Recipient::Once(sender));
        // The sender goes only when the role has stopped, and then the process is about to end.
        let Ok(reply) = receiver.await else { return std::future::pending().await };
        pending.is_answered = true;
        reply
    }

    /// Makes a request whose reply is [`Reply::Done`].
    pub(crate) async fn execute(&self, request: Request) -> Result<(), Refusal> {
        match self.call(request).await {
            Reply::Done => Ok(()),
            other => Err(other.into_refusal()),
        }
    }

    /// See [`Request::ConfirmCatalog`].
    pub(crate) async fn confirm_catalog(&self) -> Result<(), Refusal> {
        match self.call(Request::ConfirmCatalog).await {
            Reply::Tip(_) => Ok(()),
            other => Err(other.into_refusal()),
        }
    }

    /// Makes a request of a tenant's that has many replies: a watch or an examination.
    pub(crate) fn stream(&self, tenant: &str, request: Request) -> (PendingRequest, UnboundedReceiver<Reply>) {
        let (sender, replies) = unbounded_channel();
        (self.submit(request, Recipient::Stream { sender, tenant: self.hasher.hash_one(tenant) }), replies)
    }

    fn submit(&self, request: Request, recipient: Recipient) -> PendingRequest {
        let id = RequestId(self.next_id.fetch_add(1, Ordering::Relaxed));
        drop(self.to_forwarder.send((id, Command::Submit(request, request_token::get()), Some(recipient))));
        PendingRequest { id, to_forwarder: self.to_forwarder.clone(), is_answered: false }
    }
}

/// A request in flight. Dropping it, as when its client disconnects, cancels the request.
pub(crate) struct PendingRequest {
    id: RequestId,
    to_forwarder: UnboundedSender<Outgoing>,
    is_answered: bool,
}

impl PendingRequest {
    /// Returns credit to a watch, or asks an examination for its next part.
    pub(crate) fn credit(&self, weight: usize) {
        self.send(Command::Credit(weight));
    }

    fn send(&self, command: Command) {
        drop(self.to_forwarder.send((self.id, command, None)));
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        if !self.is_answered {
            self.send(Command::Cancel);
        }
    }
}

impl Reply {
    /// What is meant by any reply but the one that its request names.
    pub(crate) fn into_refusal(self) -> Refusal {
        match self {
            Reply::Refused(refusal) => refusal,
            Reply::Interrupted => Refusal::new(ErrorCode::Unavailable, "the gateway is stopping; try another"),
            other => panic!("{other:?} is the reply to another kind of request"),
        }
    }
}
