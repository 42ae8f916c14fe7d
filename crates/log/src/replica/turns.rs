//! Puts the writes of a pipeline back in order at the leader. They come over different connections, and perhaps gateways.
//!
//! This only saves retries. The [state machine](crate::machine) refuses a write that is proposed out of turn.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::log::batch::Batch;
use cutwater_runtime::Instant;

use crate::machine::StateMachine;

/// A write that was queued this long ago has been applied, as a rule, and the state machine tells of it.
const REMEMBERED: Duration = Duration::from_secs(5);

/// A write's place in its pipeline.
pub(super) struct Turn {
    tenant: Option<String>,
    producer: String,
    pipeline: u64,
    /// The `seq` that must be ahead of it in the log, unless that is known to be.
    awaited: Option<u64>,
    /// That of its last transaction.
    pub(super) last: u64,
}

impl Turn {
    pub(super) fn of(batch: &Batch) -> Option<Turn> {
        let (place, key) = batch.pipelined().zip(batch.header().idempotency_key.as_ref())?;
        Some(Turn {
            tenant: batch.tenant_name().map(str::to_owned),
            producer: key.producer.clone(),
            pipeline: place.id,
            awaited: key.seq.checked_sub(1).filter(|_| place.unanswered > 0),
            last: key.seq + (batch.count() as u64 - 1),
        })
    }

    /// Looks for its predecessor among what has been applied. That may have come under another leader.
    pub(super) fn review(&mut self, machine: &StateMachine) {
        if let StateMachine::Source(source) = machine {
            // One that is forgotten has nothing to wait for but its refusal.
            let latest = || source.latest_write(self.tenant.as_deref(), &self.producer);
            self.awaited.take_if(|seq| latest().map_or(true, |latest| latest.is_some_and(|it| it.seq >= *seq)));
        }
    }
}

/// By producer, the pipeline of its last write that was queued, the highest `seq` in that, and when.
#[derive(Default)]
pub(super) struct Turns {
    queued: BTreeMap<String, (u64, u64, Instant)>,
}

impl Turns {
    pub(super) fn has_come(&self, turn: &Turn) -> bool {
        turn.awaited <= self.highest(turn)
    }

    pub(super) fn on_queued(&mut self, now: Instant, turn: Turn) {
        let highest = self.highest(&turn).unwrap_or(0).max(turn.last);
        self.queued.insert(turn.producer, (turn.pipeline, highest, now));
    }

    pub(super) fn expire(&mut self, now: Instant) {
        self.queued.retain(|_, &mut (.., at)| now - at < REMEMBERED);
    }

    fn highest(&self, turn: &Turn) -> Option<u64> {
        self.queued.get(&turn.producer).filter(|(pipeline, ..)| *pipeline == turn.pipeline).map(|&(_, seq, _)| seq)
    }
}
