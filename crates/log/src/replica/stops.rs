//! The [stops](Stop) of a source that no cut is known to have reached, and what the replica offers the sequencer for them.
//!
//! They are not stored. Every replica finds them as it applies, and starts from a state that a cut has taken in. So each knows
//! all that wait before its head, and a change of either leader loses none. The leader offers each stop once, as soon as it can.
//! Gossip repeats them, which makes up for a lost message.

use std::collections::{BTreeSet, VecDeque};

use cutwater_protocol::{
    Head, Offer, Position, Stop,
    log::batch::{ALONE_BACKLOG, Batch},
};
use cutwater_runtime::IS_CRAMPED;
use cutwater_topology::Publisher;

use super::{Replica, ReplyTo};
use crate::machine::StateMachine;

/// An offer reaches no further than so many stops beyond the latest cut.
const WINDOW: usize = if IS_CRAMPED { 4 } else { 256 };
/// Nor beyond so much `meta`, as gossip repeats the offers of all sources at every tick.
const WINDOW_BYTES: usize = cutwater_runtime::kib(32);

#[derive(Default)]
pub(crate) struct Stops {
    /// See [`Offer::has_heartbeats`].
    pub(super) has_heartbeats: bool,
    waiting: VecDeque<Stop>,
    /// The batches that it has admitted and may have yet to apply, each with how many it may add.
    coming: Vec<(ReplyTo, usize)>,
    /// The head of the last offer that it has made as the leader.
    offered: Head,
}

impl Stops {
    /// Adds later ones. The stop before a transaction may be the one after its predecessor.
    pub(super) fn extend(&mut self, stops: Vec<Stop>) {
        for stop in stops {
            if self.waiting.back().is_none_or(|last| last.head.position < stop.head.position) {
                self.waiting.push_back(stop);
            }
        }
    }

    /// A cut has this position.
    pub(super) fn trim(&mut self, reached: Position) {
        if !self.waiting.is_empty() {
            self.waiting.drain(..self.waiting.partition_point(|stop| stop.head.position <= reached));
            self.waiting.shrink_to(WINDOW.max(4 * self.waiting.len()).next_power_of_two());
        }
    }

    /// How many stops a leader's offer may reach.
    fn window(&self) -> usize {
        let mut bytes = 0;
        let is_too_much = |stop: &Stop| {
            bytes += stop.note.as_ref().and_then(|note| note.meta.as_ref()).map_or(0, String::len);
            bytes > WINDOW_BYTES
        };
        self.waiting.iter().take(WINDOW).position(is_too_much).unwrap_or(WINDOW).max(1)
    }

    /// How far an offer reaches, in a log that is `stable` up to there.
    fn reach(&self, stable: Head, window: usize) -> Head {
        self.waiting.get(window - 1).map_or(stable, |last| last.head)
    }

    /// The offer that leaves out the stops up to a head.
    fn offer(&self, stable: Head, known: Head, window: usize) -> Offer {
        let skipped = self.waiting.partition_point(|stop| stop.head <= known).min(window);
        Offer {
            has_heartbeats: self.has_heartbeats,
            head: self.reach(stable, window),
            stops: self.waiting.iter().take(window).skip(skipped).cloned().collect(),
            after: skipped.checked_sub(1).map(|last| self.waiting[last].head),
        }
    }
}

impl Replica {
    /// Whether the backlog has room for a write, which then keeps that room until it is answered.
    pub(crate) fn admit_to_backlog(&mut self, reply_to: ReplyTo, batch: &Batch) -> bool {
        let count @ 1.. = batch.count_alone() else { return true };
        let Stops { waiting, coming, .. } = &mut self.stops;
        if !coming.is_empty() {
            let unanswered = BTreeSet::from_iter(self.requests.unanswered().map(|it| (it.link, it.id)));
            coming.retain(|(it, _)| unanswered.contains(&(it.link, it.id)));
        }
        let has_room = waiting.len() + coming.iter().map(|(_, count)| count).sum::<usize>() + count <= ALONE_BACKLOG;
        // Single transactions in flight are bounded by their connections.
        coming.extend((has_room && count > 1).then_some((reply_to, count)));
        has_room || self.has_used_seq(batch, 0)
    }

    /// Whether the producer has used the `seq` of one of a batch's transactions, so that this adds nothing, however large it is.
    pub(super) fn has_used_seq(&self, batch: &Batch, number: usize) -> bool {
        let (Some(key), Some(StateMachine::Source(source))) = (&batch.header().idempotency_key, self.machine()) else {
            return false;
        };
        let latest = source.latest_write(batch.tenant_name(), &key.producer).ok().flatten();
        latest.is_some_and(|latest| latest.has_used(key.seq.saturating_add(number as u64)))
    }

    /// How far the log can be cut, for a sequencer that may know nothing of it.
    pub(crate) fn offer(&self) -> Offer {
        // A follower's offer matters only until there is a leader again.
        let window = if self.serving_term().is_some() { self.stops.window() } else { 1 };
        self.stops.offer(self.last_stable, Head::default(), window)
    }

    /// What is new since the last call, if anything is and it leads a log that is cut.
    pub(crate) fn next_offer(&mut self) -> Option<Offer> {
        self.serving_term().filter(|_| self.log != Publisher::Cuts)?;
        let window = self.stops.window();
        let head = self.stops.reach(self.last_stable, window);
        let offered = std::mem::replace(&mut self.stops.offered, head);
        (offered != head).then(|| self.stops.offer(self.last_stable, offered, window))
    }
}
