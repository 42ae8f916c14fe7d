//! Decides whether a feed goes on from the source's checkpoint, takes a snapshot, or stops.
//!
//! A snapshot deletes the rows whose records have expired. Only the operator may allow that, and `--resnapshot` allows it once.
//! Any other snapshot of a source that has been fed is *unasked*, and is taken only if it loses no more records. Its parts say
//! that they are of such a one, so the same holds for a feed that finds it broken off.
//!
//! An ordered snapshot has a random number, which all later checkpoints keep. That shows whether a restore has undone it.

use std::collections::BTreeMap;

use anyhow::{Error, Result, anyhow, ensure};

use super::{
    RESNAPSHOT,
    boundary::{Offsets, offset_in},
    checkpoint::Checkpoint,
    consumer::Brokers,
    continuity::{self, Unproven},
    tombstones::Lapsed,
    topic::Topic,
};
use crate::Sink;

/// The checkpoint of the parts of an unasked snapshot. Those of another have none.
const UNASKED: &str = r#"{"snapshot":"unasked"}"#;

/// What one attempt leaves for the next.
#[derive(Default)]
pub(super) struct Attempts {
    /// Whether `--resnapshot` has yet to be done.
    pub(super) is_snapshot_ordered: bool,
    /// The number of the latest ordered snapshot that the source is known to have had.
    pub(super) order: Option<u32>,
    /// Where the topics began when the operator allowed a snapshot.
    pub(super) allowed_starts: Offsets,
    /// What has ended the latest attempt, if the checkpoint does not show it.
    pub(super) lapsed: Option<Lapsed>,
}

/// How an attempt begins.
pub(super) enum Start {
    Resumed(Checkpoint),
    /// With the reason, if it is unasked.
    Snapshot(Option<Error>),
}

/// Whether the sink is within a snapshot.
pub(super) fn is_snapshot(sink: &Sink) -> bool {
    sink.checkpoint().is_none_or(|text| text == UNASKED)
}

/// Has the sink begin a snapshot.
pub(super) fn restart(sink: &mut Sink, is_unasked: bool) {
    sink.restart();
    if is_unasked {
        sink.set_checkpoint_of_parts(UNASKED.into());
    }
}

impl Attempts {
    /// `unread` is a new checkpoint of these topics.
    pub(super) fn choose_start(
        &mut self,
        sink: &Sink,
        brokers: &Brokers,
        topics: &BTreeMap<String, Topic>,
        unread: &Checkpoint,
    ) -> Result<Start> {
        let Some(text) = sink.checkpoint().filter(|_| !self.is_snapshot_ordered) else {
            return Ok(Start::Snapshot(None));
        };
        if text == UNASKED {
            return Ok(Start::Snapshot(Some(anyhow!("a snapshot that the feed took by itself was broken off"))));
        }
        let order = Checkpoint::order_in(text);
        if self.order.is_some_and(|known| order != Some(known)) {
            return Ok(Start::Snapshot(Some(anyhow!("a restore has undone the snapshot of a --resnapshot"))));
        }
        self.order = order;
        let mut stored = unread.resumed(text)?;
        let mut doubt = stored.adopt_options(topics).err().or(self.lapsed.clone().map(Into::into));
        for name in topics.keys() {
            let (description, known) = (brokers.describe(name)?, stored.topic(name));
            match continuity::check(brokers, name, known, &description, None) {
                Err(error) => doubt = Some(error.downcast::<Unproven>()?.into()),
                // A witness does not vouch for the parts that were written after it.
                Ok(()) if sink.is_held() && (known.id.is_none() || description.id.is_none()) => {
                    doubt = Some(Unproven(name.clone()).into())
                }
                Ok(()) => {}
            }
            stored.update(name, description)?;
            let kept = continuity::check_offsets(brokers, name, &stored.topic(name).offsets)?;
            if doubt.is_none() {
                continuity::check_history(brokers, name, stored.topic(name), &kept)?;
            }
        }
        Ok(if doubt.is_some() { Start::Snapshot(doubt) } else { Start::Resumed(stored) })
    }

    /// Gives a snapshot that begins at this checkpoint its number. An unasked one fails if it would lose records.
    pub(super) fn admit_snapshot(&mut self, start: &mut Checkpoint, unasked: Option<&Error>) -> Result<()> {
        if let Some(why) = unasked {
            ensure!(
                start.offsets().iter().all(|(partition, &offset)| offset <= offset_in(&self.allowed_starts, partition)),
                "{why}, and a snapshot would lack the records that have expired; to take one, {RESNAPSHOT}"
            );
        } else if self.is_snapshot_ordered {
            (self.order, self.allowed_starts) = (Some(fastrand::u32(..)), start.offsets());
        }
        start.order = self.order;
        Ok(())
    }
}
