//! What an evaluator writes to the registry: the queries that it gave up, and answers that the floor is about to pass.
//!
//! Every copy writes the same, and writing it twice does no harm. So nothing is remembered across a restart, and each
//! command is simply sent until it is done or is no longer needed.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use cutwater_log::{
    Client,
    protocol::{Command, PAGE_BYTES, QueryId, Reply, Request},
};
use cutwater_network::Layout;
use cutwater_rows::Changes;
use cutwater_shell::{Event, Io, Link, Moment, Stop};
use cutwater_stream::{Cut, Position};

use super::{
    news::{Asker, Part, Unsaved, Wish},
    tenant::{Query, TenantId},
    tenants::Tenants,
};

/// How many answers are being saved at once, each a page at a time.
const SAVES: usize = 16;
/// How long a command may go unanswered.
const PATIENCE: Duration = Duration::from_secs(10);
/// The wait before a command is sent again.
const RETRY: Duration = Duration::from_millis(200);

pub(super) struct Registrar {
    client: Client<Errand>,
    /// What is to be sent, and when.
    errands: VecDeque<(Moment, Errand)>,
    /// The answers that wait to be saved.
    unsaved: Vec<Unsaved>,
    /// Those that have been wished for.
    wished: BTreeMap<(Position, Cut), TenantId>,
    /// How many are being sent.
    sending: usize,
    /// How many queries this evaluator has given up.
    pub(super) given_up: u64,
}

enum Errand {
    Fail(Command),
    Save(Save),
}

struct Save {
    answer: Unsaved,
    total: u64,
    bytes: u64,
    page: Changes,
    rest: Changes,
}

impl Registrar {
    pub(super) fn new(io: &mut dyn Io, layout: Arc<Layout>) -> Self {
        let client = Client::new(io, layout);
        Registrar {
            client,
            errands: VecDeque::new(),
            unsaved: Vec::new(),
            wished: BTreeMap::new(),
            sending: 0,
            given_up: 0,
        }
    }

    /// Takes an event on a link of `Service::Log`.
    pub(super) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Stop> {
        self.client.handle(io, link, event)
    }

    /// Logs that a query was given up.
    pub(super) fn fail(&mut self, tenant: &str, query: Position, reason: String) {
        tracing::info!(tenant, query = query.0, reason, "gives up a query");
        self.given_up += 1;
        let command = Command::Fail { tenant: tenant.to_owned(), id: QueryId(query.0), reason };
        self.errands.push_front((Moment::START, Errand::Fail(command)));
    }

    /// Saves these answers, in place of any that still wait.
    pub(super) fn seal(&mut self, unsaved: Vec<Unsaved>) {
        self.unsaved = unsaved;
    }

    /// A query has ended, so its answer will not come.
    pub(super) fn forget(&mut self, query: Position) {
        self.wished.retain(|&(wished, _), _| wished != query);
    }

    /// The answer that was wished for at `cut` has come, as of `recalled`.
    pub(super) fn save(&mut self, query: Position, cut: Cut, recalled: Cut, parts: &[Part]) {
        let Some(tenant) = self.wished.remove(&(query, cut)) else { return };
        if recalled != cut {
            // The history no longer reaches the cut. So the floor has passed it, and that waits until it is saved.
            return;
        }
        let answer = Unsaved { tenant, query, cut };
        let mut rest = parts.first().map(|part| Changes::clone(&part.rows)).unwrap_or_default();
        let (total, bytes) = (rest.iter().count() as u64, rest.size() as u64);
        let page = rest.split_front(PAGE_BYTES);
        self.sending += 1;
        self.errands.push_front((Moment::START, Errand::Save(Save { answer, total, bytes, page, rest })));
    }

    pub(super) fn poll(&mut self, io: &mut dyn Io, tenants: &mut Tenants) -> Moment {
        while let Some((_, errand)) = self.errands.pop_front_if(|(due, _)| *due <= io.now()) {
            match errand.command(tenants) {
                Some(command) => self.client.submit(io, errand, Request::Change(command), PATIENCE),
                None => self.sending -= 1,
            }
        }
        let deadline = self.client.poll(io);
        while let Some((errand, reply)) = self.client.take_reply() {
            match (errand, reply) {
                (Errand::Fail(_), Reply::Done) => {}
                (Errand::Save(save), Reply::Done) if save.rest.is_empty() => self.sending -= 1,
                (Errand::Save(mut save), Reply::Done) => {
                    save.page = save.rest.split_front(PAGE_BYTES);
                    self.errands.push_front((Moment::START, Errand::Save(save)));
                }
                (errand, _) => self.errands.push_back((io.now() + RETRY, errand)),
            }
        }
        while self.wished.len() + self.sending < SAVES
            && let Some(answer) = self.unsaved.pop()
        {
            if is_needed(answer, tenants) {
                let Unsaved { tenant, query, cut } = answer;
                self.wished.insert((query, cut), tenant);
                tenants.wish(tenant, cut, Asker::Save(query, cut), Wish::Past([query].into(), Vec::new()));
            }
        }
        deadline.min(self.errands.front().map_or(Moment::NEVER, |&(due, _)| due))
    }
}

impl Errand {
    /// What to send; `None` for a save that is no longer needed.
    fn command(&self, tenants: &Tenants) -> Option<Command> {
        match self {
            Errand::Fail(command) => Some(command.clone()),
            Errand::Save(save) if is_needed(save.answer, tenants) => Some(Command::Save {
                tenant: tenants.get(save.answer.tenant)?.name.to_string(),
                id: QueryId(save.answer.query.0),
                cut: save.answer.cut,
                rows: save.page.clone(),
                total: save.total,
                bytes: save.bytes,
            }),
            Errand::Save(_) => None,
        }
    }
}

fn is_needed(answer: Unsaved, tenants: &Tenants) -> bool {
    tenants.query(answer.tenant, answer.query).and_then(Query::unsaved) == Some(answer.cut)
}
