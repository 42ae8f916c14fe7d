//! The workers of one copy, as one of them sees the others. A copy without workers is a group of one, and all this is idle.
//!
//! Every two have a link. A dataflow cannot do without any of its workers or messages, so once all links are open, the
//! loss of one is that of the group: each worker then closes all of its own, and they start again from their streams.
//!
//! The workers go through the same *evaluations* in the same order: one from each start, and from each end of a gap, and the
//! trials within a gap. They agree on the cut at which each begins, and on that at which it fails. If they part ways, the group is lost.
//!
//! Each worker reads its inputs by itself, so after a restore two may be fed by different histories. They tell one another
//! their lineages, and a result counts only if all of those agree up to its cut.

use std::collections::BTreeMap;

use bytes::Bytes;
use cutwater_engine::Exhausted;
use cutwater_protocol::{Cut, Lineage};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, ReconnectingLink, Service, decode};
use cutwater_stream::{Extent, Inlet, Start};
use serde::{Deserialize, Serialize};

/// From one worker to another, on a link of `Service::Group`. All that follows a `Start` is of its evaluation.
#[derive(Serialize, Deserialize)]
enum Message {
    /// The first, each way.
    Hello,
    /// Where the sender's inlet could start, and the last cut of its stream.
    Start(EvaluationId, Start, Option<Cut>),
    /// The branches of the sender's cuts. It comes before the dataflow hears of any cut of a new one.
    Lineage(Lineage),
    /// One of the dataflow's own.
    Dataflow(Bytes),
    /// Some worker has outgrown its memory or its work, so the sender takes no more steps.
    Halt(Halt),
    /// The sender is in a gap from this cut on: that of an input, or its own without having failed.
    InputGap(Cut),
    /// Its version has been replaced, and the sender's stream has every cut that is needed of it.
    Finished,
    /// The sender's inputs are those of its last trial.
    Unchanged,
}

/// Where a worker has halted.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Halt {
    /// The first cut that it did not know to be complete.
    pub(crate) cut: Cut,
    pub(crate) exhausted: Exhausted,
}

/// The end of the gap after which the group has loaded, unless it did as it formed, and how many trials it has begun since.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct EvaluationId {
    gap_end: Option<Cut>,
    trials: u64,
}

pub(crate) struct Group {
    /// By partition. This worker is `None`.
    peers: Vec<Option<Peer>>,
    is_formed: bool,
    is_lost: bool,
    /// Whether this worker has said so, since the group formed.
    has_finished: bool,
    current: EvaluationId,
    /// Whether that is a trial, and this worker's inputs are those of its last.
    is_unchanged: bool,
    /// What this worker has said of the current evaluation, and the cut at which all have agreed to start it.
    own: Option<Statements>,
    start: Option<Cut>,
    /// The messages that have come for its dataflow.
    inbox: Vec<Bytes>,
}

struct Peer {
    node: NodeId,
    /// Of two workers, the earlier dials.
    dialer: Option<ReconnectingLink>,
    session: Option<Session>,
}

/// What a peer has said on one link.
struct Session {
    link: Link,
    has_answered: bool,
    has_finished: bool,
    /// Of the current evaluation, and of later ones if it is ahead.
    evaluations: BTreeMap<EvaluationId, Statements>,
}

/// What a worker has said of one evaluation.
struct Statements {
    start: Start,
    kept: Option<Cut>,
    lineage: Lineage,
    halt: Option<Halt>,
    input_gap: Option<Cut>,
    is_unchanged: bool,
}

impl Group {
    /// The group of these workers, which has yet to form.
    pub(crate) fn new(workers: &[NodeId], me: NodeId) -> Group {
        let peer = |&node: &NodeId| {
            let dialer = (me < node).then(|| ReconnectingLink::new(node, Service::Group));
            (node != me).then_some(Peer { node, dialer, session: None })
        };
        let (peers, current) = (workers.iter().map(peer).collect(), EvaluationId::default());
        Group {
            peers,
            is_formed: false,
            is_lost: false,
            has_finished: false,
            current,
            is_unchanged: false,
            own: None,
            start: None,
            inbox: Vec::new(),
        }
    }

    /// Takes an event on a link of `Service::Group`.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let Some(peer) = self.peers.iter_mut().flatten().find(|peer| peer.node == link.peer) else {
            io.close(link);
            return Ok(());
        };
        match (event, peer.session.as_mut().filter(|session| session.link == link)) {
            (Event::Received(message), Some(session)) => {
                self.inbox.extend(session.receive(decode(&message)?, self.current))
            }
            (Event::Closed, Some(_)) => {
                self.is_lost |= self.is_formed;
                peer.disconnect(io);
            }
            // The peer has given up its earlier link, though that has not been seen to close.
            (Event::Received(_), None) if self.is_formed => {
                self.is_lost = true;
                io.close(link);
            }
            (Event::Received(_), None) => {
                peer.disconnect(io);
                peer.session = Some(Session { has_answered: true, ..Session::open(io, link) });
            }
            (Event::Closed, None) => {}
        }
        Ok(())
    }

    /// Opens the links that are missing, and says when to call it again.
    pub(crate) fn form(&mut self, io: &mut dyn Io) -> Instant {
        if self.is_formed {
            return Instant::NEVER;
        }
        let mut deadline = Instant::NEVER;
        for Peer { dialer, session, .. } in self.peers.iter_mut().flatten() {
            let Some(dialer) = dialer else { continue };
            if let Some(link) = dialer.dial(io) {
                *session = Some(Session::open(io, link));
            }
            deadline = deadline.min(dialer.deadline());
        }
        self.is_formed =
            self.peers.iter().flatten().all(|peer| peer.session.as_ref().is_some_and(|it| it.has_answered));
        deadline
    }

    pub(crate) fn is_formed(&self) -> bool {
        self.is_formed
    }

    pub(crate) fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// Has all workers start again.
    pub(crate) fn give_up(&mut self) {
        self.is_lost = true;
    }

    /// Closes its links, and begins to form again.
    pub(crate) fn dissolve(&mut self, io: &mut dyn Io) {
        self.peers.iter_mut().flatten().for_each(|peer| peer.disconnect(io));
        (self.is_formed, self.is_lost, self.has_finished) = (false, false, false);
        self.begin(EvaluationId::default());
    }

    /// Says that this worker evaluates nothing from a cut on, as it enters a gap without having failed.
    pub(crate) fn enter_input_gap(&self, io: &mut dyn Io, cut: Cut) {
        self.broadcast(io, &Message::InputGap(cut));
    }

    /// Hears that this worker waits for the result of a cut. The group is lost if a peer has a gap there, having read a copy with other gaps.
    pub(crate) fn awaits(&mut self, cut: Cut) {
        let is_alone = self.statements().flatten().any(|said| said.input_gap.is_some_and(|gap| gap <= cut));
        self.is_lost |= is_alone;
    }

    /// Goes on to the evaluation from the end of a gap.
    pub(crate) fn end_gap(&mut self, end: Cut) {
        self.begin(EvaluationId { gap_end: Some(end), trials: 0 });
    }

    /// Hears that this worker ends no gap up to a cut. The group is lost if a peer has: one may before it hears of another gap
    /// that begins at the same cut, or if it alone knows of a gap that the floor has passed.
    pub(crate) fn ends_no_gap_through(&mut self, through: Cut) {
        let has_ended = |id: &EvaluationId| id.gap_end > self.current.gap_end && id.gap_end <= Some(through);
        let has_any_ended = self.sessions().any(|session| session.evaluations.keys().any(has_ended));
        self.is_lost |= has_any_ended;
    }

    /// Goes on to the next trial.
    pub(crate) fn begin_trial(&mut self, is_unchanged: bool) {
        self.begin(self.next_trial());
        self.is_unchanged = is_unchanged;
    }

    /// Whether the latest trial is of inputs that all workers had tried before.
    pub(crate) fn is_repeat(&self) -> bool {
        self.statements().all(|said| said.is_some_and(|said| said.is_unchanged))
    }

    /// Whether a peer waits for this worker to do so. It may have seen a change of rows that are not this one's.
    pub(crate) fn is_trial_awaited(&self) -> bool {
        self.sessions().any(|session| session.evaluations.contains_key(&self.next_trial()))
    }

    /// Whether the evaluation's inlet may release cuts. To be called at each poll before it does.
    ///
    /// All start at the earliest cut that any asks for, so that every stream can go on, or else as soon after it as all can.
    /// A trial is of the latest instead.
    pub(crate) fn admits(&mut self, io: &mut dyn Io, inlet: &mut Inlet, stream: Option<Extent>) -> bool {
        if self.peers.len() == 1 {
            return true;
        }
        if self.own.is_none() {
            let Some(start) = inlet.start().filter(|_| self.is_formed) else { return false };
            let kept = stream.filter(|stream| stream.epoch == start.epoch).map(|stream| stream.upper);
            self.own = Some(Statements { is_unchanged: self.is_unchanged, ..Statements::new(start, kept) });
            self.broadcast(io, &Message::Start(self.current, start, kept));
            if self.is_unchanged {
                self.broadcast(io, &Message::Unchanged);
            }
        }
        if self.start.is_none() {
            let is_beyond =
                |session: &Session| session.evaluations.keys().find(|&&id| id >= self.current) > Some(&self.current);
            let is_skipped = self.current.trials == 0 && self.sessions().any(is_beyond);
            self.is_lost |= is_skipped;
            let Some(all) = self.statements().map(|said| Some(said?.start)).collect::<Option<Vec<_>>>() else {
                return false;
            };
            self.is_lost |= all.iter().any(|start| start.epoch != all[0].epoch);
            let wanted = all.iter().map(|start| start.wanted);
            let wanted = if self.current.trials == 0 { wanted.min() } else { wanted.max() };
            self.start = all.iter().map(|start| start.earliest).max().max(wanted);
        }
        // An input that has turned to another copy since may have a later snapshot.
        self.is_lost |= inlet.released().is_none() && !inlet.start_at(io, self.start.expect("agreed"));
        if let Some(own) = self.own.as_mut().filter(|own| own.lineage != *inlet.lineage()) {
            own.lineage = inlet.lineage().clone();
            self.broadcast(io, &Message::Lineage(inlet.lineage().clone()));
        }
        !self.is_lost
    }

    /// Whether no worker's stream lacked a cut when the evaluation began.
    pub(crate) fn is_kept_by_all(&self, cut: Cut) -> bool {
        self.statements().flatten().all(|said| said.kept >= Some(cut))
    }

    /// Fails unless all workers have had the same history up to a cut, which all have been given.
    pub(crate) fn check_history(&self, cut: Cut) -> Result<(), Fatal> {
        let mut branches = self.statements().flatten().map(|said| said.lineage.branch_at(cut));
        let first = branches.next();
        if branches.any(|branch| Some(branch) != first) {
            return Err(Fatal::Restored("a worker of this copy has cuts"));
        }
        Ok(())
    }

    /// Sends a message of the dataflow to the worker of a partition.
    pub(crate) fn send(&self, io: &mut dyn Io, partition: u32, message: &[u8]) {
        if let Some(Peer { session: Some(session), .. }) = &self.peers[partition as usize] {
            io.send(session.link, &Message::Dataflow(Bytes::copy_from_slice(message)));
        }
    }

    /// The messages that have come for the dataflow.
    pub(crate) fn receive(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.inbox)
    }

    /// The most that is queued on any one link.
    pub(crate) fn unsent(&self, io: &dyn Io) -> usize {
        self.sessions().map(|session| io.unsent(session.link)).max().unwrap_or(0)
    }

    /// Says that this worker takes no more steps, unless it has said so.
    pub(crate) fn halt(&mut self, io: &mut dyn Io, halt: Halt) {
        if let Some(own) = self.own.as_mut().filter(|own| own.halt.is_none()) {
            own.halt = Some(halt.clone());
            self.broadcast(io, &Message::Halt(halt));
        }
    }

    /// Hears that this worker has halted, and waits for the others to. The group is lost if one has entered a gap instead.
    pub(crate) fn awaits_halts(&mut self) {
        let has_left = |Session { evaluations, .. }: &Session| {
            let is_beyond = evaluations.keys().next_back() > Some(&self.current);
            evaluations.get(&self.current).is_some_and(|it| it.halt.is_none() && (is_beyond || it.input_gap.is_some()))
        };
        let has_any_left = self.sessions().any(has_left);
        self.is_lost |= has_any_left;
    }

    /// For each worker, where it has halted, if it has.
    pub(crate) fn halts(&self) -> impl Iterator<Item = Option<&Halt>> {
        self.statements().map(|said| said?.halt.as_ref())
    }

    /// Says that this worker needs no later cut. Returns whether none does, so that it may stop.
    pub(crate) fn finish(&mut self, io: &mut dyn Io) -> bool {
        if self.is_formed && !std::mem::replace(&mut self.has_finished, true) {
            self.broadcast(io, &Message::Finished);
        }
        self.is_formed && !self.is_lost && self.sessions().all(|session| session.has_finished)
    }

    fn begin(&mut self, evaluation: EvaluationId) {
        (self.current, self.own, self.start, self.inbox) = (evaluation, None, None, Vec::new());
        self.is_unchanged = false;
        for session in self.peers.iter_mut().flatten().filter_map(|peer| peer.session.as_mut()) {
            session.evaluations.retain(|&id, _| id >= evaluation);
        }
    }

    fn next_trial(&self) -> EvaluationId {
        EvaluationId { trials: self.current.trials + 1, ..self.current }
    }

    /// For each worker, this one included, what it has said of the current evaluation.
    fn statements(&self) -> impl Iterator<Item = Option<&Statements>> {
        self.peers.iter().map(|peer| match peer {
            Some(peer) => peer.session.as_ref()?.evaluations.get(&self.current),
            None => self.own.as_ref(),
        })
    }

    fn broadcast(&self, io: &mut dyn Io, message: &Message) {
        self.sessions().for_each(|session| io.send(session.link, message));
    }

    fn sessions(&self) -> impl Iterator<Item = &Session> {
        self.peers.iter().flatten().filter_map(|peer| peer.session.as_ref())
    }
}

impl Peer {
    fn disconnect(&mut self, io: &mut dyn Io) {
        if let Some(session) = self.session.take() {
            io.close(session.link);
        }
        self.dialer.iter_mut().for_each(ReconnectingLink::on_closed);
    }
}

impl Session {
    fn open(io: &mut dyn Io, link: Link) -> Session {
        io.send(link, &Message::Hello);
        Session { link, has_answered: false, has_finished: false, evaluations: BTreeMap::new() }
    }

    /// Takes note of a message, or gives it back if it is for the dataflow of the current evaluation.
    fn receive(&mut self, message: Message, current: EvaluationId) -> Option<Bytes> {
        match (message, self.evaluations.iter_mut().next_back()) {
            (Message::Hello, _) => self.has_answered = true,
            (Message::Finished, _) => self.has_finished = true,
            (Message::Start(id, start, kept), _) => _ = self.evaluations.insert(id, Statements::new(start, kept)),
            (Message::Lineage(lineage), Some((_, said))) => said.lineage = lineage,
            (Message::Halt(halt), Some((_, said))) => said.halt = Some(halt),
            (Message::InputGap(cut), Some((_, said))) => said.input_gap = Some(cut),
            (Message::Unchanged, Some((_, said))) => said.is_unchanged = true,
            (Message::Dataflow(message), Some((&id, _))) if id == current => return Some(message),
            // It is of an evaluation that this worker has left.
            _ => {}
        }
        None
    }
}

impl Statements {
    fn new(start: Start, kept: Option<Cut>) -> Statements {
        Statements { start, kept, lineage: Lineage::default(), halt: None, input_gap: None, is_unchanged: false }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cutwater_protocol::Epoch;
    use cutwater_rows::{ChangesBuilder, Partition, Sign, Value};
    use cutwater_runtime::{Role, simulated::World};
    use cutwater_store::parallel::Parallelism;
    use cutwater_stream::{Arrival, Delta};
    use cutwater_topology::{Definition, Network, ProgramId};

    use super::*;
    use crate::{
        evaluation::{Evaluation, Steps},
        limits::Limits,
        worker::WorkerRunner,
    };

    struct Idle;

    impl Role for Idle {
        fn handle(&mut self, _: &mut dyn Io, _: Link, _: Event) -> Result<(), Fatal> {
            Ok(())
        }

        fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
            Ok(Instant::NEVER)
        }
    }

    /// The first of two workers, with a cut that it has no memory for.
    fn worker_without_memory() -> WorkerRunner {
        let network = "sources.s.schema = 's.dl'\nprograms.p = { rules = 'p.dl', inputs.a = 's.a' }";
        let rules = ".decl a, b(x: symbol) .input a .output b b(x) :- a(x).";
        let network = Network::check(&Definition::new(network, [("s.dl", ".decl a(x: symbol)"), ("p.dl", rules)]));
        let program = network.unwrap().programs[&ProgramId(0)].clone();
        let (parallelism, shards) = (Parallelism::default(), Arc::new(1.into()));
        let steps = Steps { bytes: 1024, parallelism, tenant_columns: [None, None].into(), shards };
        let mut runner = WorkerRunner::new(&program, Partition { index: 0, of: 2 }, Limits::of_memory(1), steps);
        let mut rows = ChangesBuilder::default();
        (0..100).for_each(|number| rows.push_values(Sign::Insert, [Value::Symbol(format!("{number:50}").as_bytes())]));
        runner.push(Arrival::Cut(Delta { cut: Cut(1), changes: vec![(program.inputs[0].0.0, rows.finish().into())] }));
        runner
    }

    #[test]
    fn a_worker_that_has_halted_does_not_wait_for_one_that_has_entered_a_gap() {
        let start = Start { epoch: Epoch { began: 1, nonce: 1 }, earliest: Cut(1), wanted: Cut(1) };
        let trial = Message::Start(EvaluationId { gap_end: None, trials: 1 }, start, None);
        for leaving in [trial, Message::InputGap(Cut(2))] {
            let mut world = World::new(0);
            let [me, peer] = ["first", "second"].map(|name| world.add(name, |_| Ok(Idle)));
            world.with(me, |_: &mut Idle, io| {
                let (mut group, mut runner) = (Group::new(&[me, peer], me), worker_without_memory());
                group.form(io);
                group.own = Some(Statements::new(start, None));
                let link = group.sessions().next().unwrap().link;
                let mut hear = |message: Message| {
                    let bytes = cutwater_runtime::encode(&message);
                    group.handle(io, link, Event::Received(bytes.into())).unwrap();
                    (0..10).for_each(|_| _ = runner.run(io, &mut group).unwrap());
                    (group.halts().flatten().count(), group.is_lost())
                };
                assert_eq!(hear(Message::Start(EvaluationId::default(), start, None)), (1, false));
                assert_eq!(hear(leaving), (1, true));
            });
        }
    }
}
