//! What a source's leader does so that a hold ends.
//!
//! No cut takes in more of a source until nobody holds it, so producers whose transactions overlap could hold it for ever. So once
//! one has ended its transaction while another still holds the source, no new hold begins: the source *drains*, as a lock that
//! prefers writers does (Courtois et al., 1971). A holder may be dead, or waiting for the very producer that is refused. So after a
//! while one newcomer is let in, and the next waits twice as long. In the end that outlasts any transaction.
//!
//! Every replica keeps what waits for a cut, so others may write only [`BYTES_BEHIND`] to a source while it is held.
//!
//! A holder may also wait for positions that it follows. The leader remembers those, so that a gateway can find a deadlock.

use std::{collections::BTreeMap, time::Duration};

use cutwater_protocol::{
    Position,
    log::{
        FOLLOWS_TIMEOUT, IdempotencyKey,
        batch::{Batch, Header, Pipelined},
    },
};
use cutwater_runtime::Instant;
use cutwater_topology::SourceId;

use super::reserve::has_rows;
use crate::machine::Holders;

/// For how long a source that drains refuses new holds, the first time.
const FIRST_PATIENCE: Duration = Duration::from_secs(10);
/// Once so much waits behind a hold, further rows are refused. A write without rows may be what lets the holder go on.
const BYTES_BEHIND: u64 = 1 << 30;
/// So many writes of a holder are remembered, which is as many as a pipeline may have in flight.
const AWAITED_WRITES: usize = 16;

#[derive(Default)]
pub(crate) struct Holds {
    /// As of the last task.
    holders: Holders,
    /// What each holder's writes in flight follow, in the order of their `seq`.
    awaited: BTreeMap<String, Vec<Awaited>>,
    /// When a new hold was first refused, since one was last let in.
    refused_since: Option<Instant>,
    /// How many have been let in since the source was last free.
    exceptions: u32,
}

struct Awaited {
    seq: u64,
    pipeline: Option<u64>,
    follows: Vec<(SourceId, Position)>,
    /// When the write's first attempt came.
    since: Instant,
}

impl Holds {
    /// Takes the holders after a task, and whether the source `was_free` at some point of it.
    pub(super) fn update(&mut self, holders: Holders, was_free: bool) {
        self.awaited.retain(|producer, _| holders.names.contains(producer));
        self.holders = holders;
        if was_free {
            (self.refused_since, self.exceptions) = (None, 0);
        }
    }

    pub(crate) fn is_held(&self) -> bool {
        !self.holders.names.is_empty()
    }

    pub(super) fn holders(&self) -> impl Iterator<Item = &String> {
        self.holders.names.iter()
    }

    /// The producer of a write, if that holds the source.
    pub(crate) fn holder_of<'a>(&self, header: &'a Header) -> Option<&'a String> {
        let IdempotencyKey { producer, .. } = header.idempotency_key.as_ref()?;
        self.holders.names.contains(producer).then_some(producer)
    }

    /// Whether a write may go to the log now.
    pub(crate) fn admit(&mut self, now: Instant, batch: &Batch) -> bool {
        let header = batch.header();
        if self.holders.keep_out(header) {
            return self.holders.bytes_behind < BYTES_BEHIND || !has_rows(batch);
        }
        if !header.continued || !self.holders.has_one_ended || self.holder_of(header).is_some() {
            return true;
        }
        let waited = now - *self.refused_since.get_or_insert(now);
        let is_exception = waited >= FIRST_PATIENCE * 2u32.saturating_pow(self.exceptions);
        if is_exception {
            (self.refused_since, self.exceptions) = (None, self.exceptions + 1);
        }
        is_exception
    }

    /// Notes what a write follows, and says how long it may wait for that. A holder's attempts share one wait, as only its end
    /// shows a deadlock.
    pub(super) fn note_follows(&mut self, now: Instant, header: &Header, place: Option<Pipelined>) -> Duration {
        let key = self.holder_of(header).and(header.idempotency_key.as_ref());
        let Some(&IdempotencyKey { ref producer, seq }) = key else { return FOLLOWS_TIMEOUT };
        let (writes, pipeline) = (self.awaited.entry(producer.clone()).or_default(), place.map(|place| place.id));
        let same = writes.iter().find(|it| !it.follows.is_empty() && it.follows == header.follows);
        let since = same.map_or(now, |it| it.since);
        // Another write in the place of one gives up those that were behind it.
        let is_other = writes.iter().any(|it| it.seq == seq && it.follows != header.follows);
        writes
            .retain(|it| pipeline.is_some() && it.pipeline == pipeline && (it.seq < seq || it.seq > seq && !is_other));
        let before = writes.partition_point(|it| it.seq < seq);
        writes.insert(before, Awaited { seq, pipeline, follows: header.follows.clone(), since });
        writes.drain(..before.saturating_sub(place.map_or(0, |place| place.unanswered.into())));
        writes.truncate(AWAITED_WRITES);
        FOLLOWS_TIMEOUT.saturating_sub(now - since)
    }

    pub(super) fn awaited(&self) -> Vec<(SourceId, Position)> {
        self.awaited.values().flatten().flat_map(|it| &it.follows).copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{EntryId, log::Transaction};
    use cutwater_rows::{ChangesBuilder, Sign, Value};
    use cutwater_topology::Publisher;

    use super::*;
    use crate::machine::{Effects, State};

    const ROW_BYTES: u64 = 1 << 20;

    /// A write that deletes so many large rows.
    fn batch(producer: Option<(&str, u64)>, continued: bool, rows: usize) -> Batch {
        let (mut changes, text) = (ChangesBuilder::default(), "x".repeat(ROW_BYTES as usize));
        (0..rows).for_each(|_| changes.push_values(Sign::Delete, [Value::Symbol(text.as_ref())]));
        let idempotency_key = producer.map(|(producer, seq)| IdempotencyKey { producer: producer.into(), seq });
        Transaction { idempotency_key, continued, deletes: vec![(0, changes.finish())], ..Transaction::default() }
            .into()
    }

    /// Bug 332.
    #[test]
    fn each_write_of_a_holders_pipeline_keeps_its_wait_until_it_is_replaced() {
        let (mut holds, followed) = (Holds::default(), [(SourceId(1), Position(5))]);
        holds.update(Holders { names: std::sync::Arc::new(["p".to_owned()].into()), ..Holders::default() }, false);
        let mut send = |seconds, seq, unanswered, follows: &[_]| {
            let idempotency_key = Some(IdempotencyKey { producer: "p".into(), seq });
            let header = Header { idempotency_key, follows: follows.to_vec(), ..Header::default() };
            let (now, place) = (Instant::START + Duration::from_secs(seconds), Pipelined { id: 7, unanswered });
            (holds.note_follows(now, &header, Some(place)).as_secs(), holds.awaited().len())
        };
        assert_eq!([send(0, 2, 0, &followed), send(1, 3, 1, &[])], [(30, 1), (30, 1)]);
        assert_eq!([send(20, 2, 0, &followed), send(31, 2, 0, &[])], [(10, 1), (30, 0)]);
        assert_eq!([send(32, 3, 1, &followed), send(33, 4, 0, &[])], [(30, 1), (30, 0)]);
        let given_up = [send(34, 5, 0, &followed), send(34, 6, 1, &followed), send(65, 5, 0, &[])];
        assert_eq!(given_up, [(30, 1), (30, 2), (30, 0)]);
    }

    #[test]
    fn only_so_much_waits_behind_a_hold_and_it_can_still_be_ended() {
        let (mut state, mut holds) = (State::new(Publisher::Source(SourceId(0))), Holds::default());
        let mut write = |batch: Batch| {
            let is_admitted = holds.admit(Instant::START, &batch);
            if is_admitted {
                let end = EntryId { term: 1, index: state.head.end.index + 1 };
                state.apply(end, &batch.into_parts().1, &mut Effects::default()).unwrap();
                holds.update(state.holders().unwrap().clone(), state.is_stable());
            }
            is_admitted
        };
        let others = batch(None, false, 1);
        assert!(write(batch(Some(("loader", 1)), true, 1)));
        let taken = (0..2 * BYTES_BEHIND / ROW_BYTES).take_while(|_| write(others.clone())).count();
        assert_eq!(taken as u64, BYTES_BEHIND / ROW_BYTES);
        assert!(write(batch(None, false, 0)));
        assert!(write(batch(Some(("loader", 2)), true, 1)) && write(batch(Some(("loader", 3)), false, 1)));
        assert!(write(batch(Some(("loader", 4)), true, 1)) && write(others));
    }
}
