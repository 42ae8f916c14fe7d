//! The role: takes questions from gateways, runs a few at a time, and sends each document back as it is asked for.
//!
//! ```text
//!   Queued ──▶ Computing ──▶ Answering
//!               ▲     ▲
//!               ▼     ▼
//!         Waiting     Cramped
//! ```
//!
//! A tenant has one examination under way at a time, from its start to its last part. Its next then goes to the back of the
//! queue, so its many delay another tenant's by one. Computing is at a low priority. While idle, the role follows only the
//! progress of the cut log, several cuts at a time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cutwater_engine::Patience;
use cutwater_log_client::{Client, Reporter};
use cutwater_protocol::{
    Cut,
    examine::{Examination, Failure, HEARTBEAT, Reply, Request},
    report::{Progress, Report},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Job, Link, NodeId, Role, Service, decode};
use cutwater_stream::{Inlet, Input};
use cutwater_topology::{Catalog, Network, Publisher, Reconfigure, Shard};

use crate::{
    capacity::{Allotment, Capacity, Claim, Rivals},
    document::Document,
    task::{Supply, Task, Yield},
    wait::{CallTag, Wait},
};

/// How many examinations of tenants are computing or waiting at once, and how many more of the operator's are under way.
const RUNNING_FOR_TENANTS: usize = 4;
const RUNNING_FOR_OPERATOR: usize = 4;
/// How many examinations one asker may have here, and all askers together.
const HELD_PER_ASKER: usize = 64;
const HELD: usize = 1024;
/// A document is dropped once its reader has asked for nothing for this long.
const READER_TIMEOUT: Duration = Duration::from_secs(30);

/// The role of an examiner.
pub struct Examiner {
    catalog: Arc<Catalog>,
    me: NodeId,
    cuts: Inlet,
    latest: Option<Cut>,
    logs: Client<CallTag>,
    reporter: Reporter,
    examinations: BTreeMap<Link, Entry>,
    /// Numbers the places in the queue.
    next_turn: u64,
    next_heartbeat: Instant,
    started: u64,
    capacity: Capacity,
}

struct Entry {
    examination: Examination,
    /// Its place in the queue.
    turn: u64,
    /// It has the nodes of that cut's revision, which a later one may lack.
    catalog: Arc<Catalog>,
    network: Arc<Network>,
    stage: Stage,
    /// It counts while the examination is running.
    allotment: Allotment,
    /// Whether its gateway has hung up. Its job is then told to stop, and keeps its place until it has.
    is_cancelled: bool,
    patience: Patience,
    /// It stands until what was loaded has been worked on.
    claim: Claim,
}

enum Stage {
    Queued,
    /// It has outgrown its share of the memory, and waits for all.
    Cramped,
    Computing(Job<Yield>),
    Waiting(Task, Wait),
    Answering {
        rest: Document,
        deadline: Instant,
    },
}

impl Stage {
    fn is_running(&self) -> bool {
        matches!(self, Stage::Computing(_) | Stage::Waiting(..))
    }
}

impl Examiner {
    /// The node `me`.
    pub fn new(io: &mut dyn Io, catalog: Arc<Catalog>, me: NodeId) -> Self {
        let layout = catalog.layout.clone();
        io.set_background(true);
        Examiner {
            cuts: Inlet::new(Input::partitions(&layout, me, Publisher::Cuts, &[])),
            latest: None,
            logs: Client::new(io, layout.clone()),
            reporter: Reporter::new(&catalog),
            examinations: BTreeMap::new(),
            next_turn: 0,
            next_heartbeat: Instant::START,
            started: 0,
            capacity: Capacity::default(),
            catalog,
            me,
        }
    }

    /// Has it refuse what does not fit into its process.
    pub fn within(self, capacity: Capacity) -> Self {
        Examiner { capacity, ..self }
    }

    fn on_request(&mut self, io: &mut dyn Io, link: Link, request: Request) {
        match request {
            // Its gateway then asks another examiner, or this one a little later.
            Request::Begin(examination)
                if examination.asker != Shard::OPERATOR && self.catalog.present().id < examination.present =>
            {
                io.close(link);
            }
            Request::Begin(examination) => {
                if let Err(failure) = self.enqueue(link, *examination) {
                    io.send(link, &Reply::Failed(failure));
                }
            }
            Request::More => {
                if let Some(Entry { stage: Stage::Answering { rest, .. }, .. }) = self.examinations.get_mut(&link) {
                    let stage = send_part(io, link, std::mem::take(rest));
                    self.move_on(link, stage);
                }
            }
        }
    }

    fn enqueue(&mut self, link: Link, examination: Examination) -> Result<(), Failure> {
        let Examination { asker, at, .. } = &examination;
        if self.examinations.values().filter(|entry| entry.examination.asker == *asker).count() >= HELD_PER_ASKER {
            return Err(Failure::TooMany);
        }
        if self.examinations.len() >= HELD && asker != Shard::OPERATOR {
            return Err(Failure::Unavailable("the examiner is full".to_owned()));
        }
        let Some(revision) = self.catalog.revisions.iter().find(|revision| revision.number == at.revision) else {
            return Err(Failure::Unavailable("the examiner does not have the revision of that cut".to_owned()));
        };
        self.next_turn += 1;
        self.examinations.insert(
            link,
            Entry {
                examination,
                turn: self.next_turn,
                catalog: self.catalog.clone(),
                network: revision.network.clone(),
                stage: Stage::Queued,
                allotment: Allotment::default(),
                is_cancelled: false,
                patience: Patience::new(Patience::LOAD),
                claim: Claim::default(),
            },
        );
        Ok(())
    }

    fn cancel(&mut self, io: &mut dyn Io, link: Link) {
        match self.examinations.get_mut(&link) {
            Some(Entry { stage: Stage::Computing(_), is_cancelled, patience, .. }) => {
                *is_cancelled = true;
                patience.end();
            }
            Some(_) => {
                if let Some(Stage::Waiting(_, wait)) = self.remove(link) {
                    wait.close(io);
                }
            }
            None => {}
        }
    }

    /// Puts an examination in its next stage, or ends it.
    fn move_on(&mut self, link: Link, stage: Option<Stage>) {
        match stage {
            Some(stage) => self.examinations.get_mut(&link).expect("an examination that is under way").stage = stage,
            None => drop(self.remove(link)),
        }
    }

    fn remove(&mut self, link: Link) -> Option<Stage> {
        let Entry { examination, stage, .. } = self.examinations.remove(&link)?;
        for entry in self.examinations.values_mut().filter(|entry| entry.examination.asker == examination.asker) {
            if let Stage::Queued = entry.stage {
                self.next_turn += 1;
                entry.turn = self.next_turn;
            }
        }
        Some(stage)
    }

    /// Whether an examination has all the memory for evaluations.
    fn is_memory_taken(&self) -> bool {
        self.examinations.values().any(|entry| entry.stage.is_running() && !entry.allotment.is_share)
    }

    /// The first in the queue that may start. Those that are cramped come first, and are under way already.
    fn next_to_start(&self) -> Option<Link> {
        let (mut under_way, mut running_for_tenants) = (BTreeMap::<&str, usize>::new(), 0);
        for Entry { examination: Examination { asker, .. }, stage, .. } in
            self.examinations.values().filter(|it| !matches!(it.stage, Stage::Queued))
        {
            *under_way.entry(asker).or_default() += 1;
            running_for_tenants += usize::from(asker != Shard::OPERATOR && stage.is_running());
        }
        let (has_place, is_memory_free) = (running_for_tenants < RUNNING_FOR_TENANTS, !self.is_memory_taken());
        let may_start = |asker: &str| match under_way.get(asker).copied().unwrap_or(0) {
            own if asker == Shard::OPERATOR => own < RUNNING_FOR_OPERATOR,
            own => own == 0 && has_place,
        };
        let queued = self.examinations.iter().filter_map(|(&link, entry)| match entry.stage {
            Stage::Cramped if is_memory_free => Some((false, entry.turn, link)),
            Stage::Queued if may_start(&entry.examination.asker) => Some((true, entry.turn, link)),
            _ => None,
        });
        queued.min().map(|(.., link)| link)
    }

    /// Hands a task that is queued or waiting to a job.
    fn compute(&mut self, io: &mut dyn Io, link: Link, supply: Option<Supply>) {
        let mut entry = self.examinations.remove(&link).expect("an examination that is held");
        let task = match entry.stage {
            Stage::Queued | Stage::Cramped => {
                entry.allotment = self.capacity.allot(self.is_memory_taken());
                let Entry { catalog, network, examination, patience, allotment, .. } = &entry;
                Task::new(catalog.clone(), network.clone(), examination.clone(), patience.clone(), *allotment)
            }
            Stage::Waiting(task, wait) => {
                wait.close(io);
                task
            }
            Stage::Computing(_) | Stage::Answering { .. } => unreachable!("it has no task"),
        };
        entry.stage = Stage::Computing(Job::start(io, move || task.resume(supply)));
        self.examinations.insert(link, entry);
    }

    fn rivals_of(&self, link: Link) -> Rivals {
        let Entry { stage: Stage::Waiting(..), claim: own, .. } = &self.examinations[&link] else {
            return Rivals::default();
        };
        let mut rivals = Rivals::default();
        for (&other, Entry { stage, claim, .. }) in self.examinations.iter().filter(|(other, _)| **other != link) {
            let is_ahead = matches!(stage, Stage::Computing(_)) || (claim.bytes, other) > (own.bytes, link);
            rivals.all += claim.bytes;
            rivals.ahead += if is_ahead { claim.bytes } else { 0 };
        }
        rivals
    }

    /// Takes one examination as far as it can go. Returns when to look at it again.
    fn advance(&mut self, io: &mut dyn Io, link: Link) -> Instant {
        let rivals = self.rivals_of(link);
        let Entry { examination: Examination { at, .. }, catalog, stage, allotment, is_cancelled, claim, .. } =
            self.examinations.get_mut(&link).expect("an examination that is held");
        let failure = match stage {
            Stage::Queued | Stage::Cramped => return Instant::NEVER,
            Stage::Computing(job) => match job.finished().inspect(|_| *claim = Claim::default()) {
                None => return Instant::NEVER,
                Some(_) if *is_cancelled => None,
                Some(Yield::Needs(task, need)) => {
                    *stage =
                        Stage::Waiting(task, Wait::start(io, (catalog, self.me), (&mut self.logs, link), at, need));
                    return Instant::START;
                }
                Some(Yield::Ended(Ok(document))) => {
                    let stage = send_part(io, link, document);
                    self.move_on(link, stage);
                    return Instant::START;
                }
                Some(Yield::Ended(Err(failure))) if allotment.is_share && failure == allotment.exceeded() => {
                    *stage = Stage::Cramped;
                    return Instant::NEVER;
                }
                Some(Yield::Ended(Err(failure))) => Some(failure),
            },
            Stage::Waiting(_, wait) => match wait.poll(io, at, |inlet| self.capacity.admit(claim, inlet, rivals)) {
                Err(deadline) => return deadline,
                Ok(Ok(supply)) => {
                    self.compute(io, link, Some(supply));
                    return Instant::NEVER;
                }
                Ok(Err(failure)) => Some(failure),
            },
            Stage::Answering { deadline, .. } if io.now() < *deadline => return *deadline,
            Stage::Answering { .. } => Some(Failure::Unavailable("the answer was not read in time".to_owned())),
        };
        if let Some(failure) = failure {
            io.send(link, &Reply::Failed(failure));
        }
        if let Some(Stage::Waiting(_, wait)) = self.remove(link) {
            wait.close(io);
        }
        Instant::NEVER
    }

    fn send_heartbeats(&mut self, io: &mut dyn Io) -> Instant {
        if io.now() >= self.next_heartbeat {
            self.next_heartbeat = io.now() + HEARTBEAT;
            for (&link, entry) in &self.examinations {
                if !matches!(entry.stage, Stage::Answering { .. }) && io.unsent(link) == 0 {
                    io.send(link, &Reply::Working);
                }
            }
        }
        if self.examinations.is_empty() { Instant::NEVER } else { self.next_heartbeat }
    }

    fn waits(&mut self) -> impl Iterator<Item = &mut Wait> {
        self.examinations.values_mut().filter_map(|entry| match &mut entry.stage {
            Stage::Waiting(_, wait) => Some(wait),
            _ => None,
        })
    }
}

/// Sends the front of a document. Returns the stage that follows, if there is more.
fn send_part(io: &mut dyn Io, link: Link, mut rest: Document) -> Option<Stage> {
    let bytes = rest.take_part();
    io.send(link, &Reply::Part { bytes, is_last: rest.is_empty() });
    (!rest.is_empty()).then(|| Stage::Answering { rest, deadline: io.now() + READER_TIMEOUT })
}

impl Reconfigure for Examiner {
    fn reconfigure(&mut self, io: &mut dyn Io, catalog: &Arc<Catalog>) -> Result<(), Fatal> {
        let me = self.me;
        for wait in self.waits() {
            if let Wait::Rows { inlet, .. } = wait {
                inlet.follow_logs(io, &catalog.layout, me);
            }
        }
        self.logs.reconfigure(catalog.layout.clone());
        self.reporter.reconfigure(catalog);
        self.catalog = catalog.clone();
        Ok(())
    }
}

impl Role for Examiner {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match (link.service, link.dialed, event) {
            (Service::Examine, false, Event::Received(message)) => self.on_request(io, link, decode(&message)?),
            (Service::Examine, false, Event::Closed) => self.cancel(io, link),
            (Service::Stream, true, event) if self.cuts.owns(link) => self.cuts.handle(io, link, event)?,
            (Service::Stream, true, event) => self.waits().for_each(|wait| wait.handle(io, link, &event)),
            (Service::Log, true, event) => self.logs.handle(io, link, event)?,
            (Service::Report, true, event) => _ = self.reporter.handle(io, link, &event)?,
            _ => io.close(link),
        }
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        while let Some(delta) = self.cuts.release() {
            self.latest = Some(delta.cut);
        }
        let mut deadline = self.cuts.poll(io).min(self.logs.poll(io));
        while let Some(((link, place), reply)) = self.logs.take_reply() {
            if let Some(Entry { stage: Stage::Waiting(_, wait), .. }) = self.examinations.get_mut(&link) {
                wait.on_reply(place, reply);
            }
        }
        for link in Vec::from_iter(self.examinations.keys().copied()) {
            deadline = deadline.min(self.advance(io, link));
        }
        while let Some(link) = self.next_to_start() {
            self.started += 1;
            self.compute(io, link, None);
        }
        let report = || Report {
            progress: self.cuts.epoch().zip(self.latest).map(|(epoch, cut)| Progress { epoch, cut, needs: cut }),
            waiting_for: Some(Publisher::Cuts),
            counters: vec![("examinations_total".to_owned(), self.started)],
            ..Report::default()
        };
        Ok(deadline.min(self.reporter.poll(io, report)).min(self.send_heartbeats(io)))
    }
}
