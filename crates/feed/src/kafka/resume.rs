//! Decides whether a feed goes on from the source's checkpoint, takes a snapshot, or stops.
//!
//! A snapshot deletes the rows whose records have expired. Only the operator may allow that, and `--resnapshot` allows it once.
//! Any other snapshot of a source that has been fed is *unasked*, and is taken only if it loses no more records. Its parts say
//! that they are of such a one, so the same holds for a feed that finds it broken off.
//!
//! Each checkpoint has the [`Origin`] of its rows. That shows whether a restore has undone a snapshot, and what has been allowed.

use std::collections::BTreeMap;

use anyhow::{Error, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};

use super::{
    RESNAPSHOT, SKIPS_STATES,
    boundary::Offsets,
    checkpoint::Checkpoint,
    consumer::{Brokers, Unanswered},
    continuity::{self, Unproven},
    topic::Topic,
};
use crate::Sink;

/// The checkpoint of the parts of an unasked snapshot. Those of another have none.
const UNASKED: &str = r#"{"snapshot":"unasked"}"#;

/// What a checkpoint keeps of the latest snapshot: a random number, or 0 for a source's first, which replaces no rows.
/// And the [`checksum_of_expired`] that the operator has last allowed, as the offsets themselves might not fit.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Origin(u32, u32);

/// A record of this topic has become another row than it would have in the version that took the snapshot.
#[derive(Debug, thiserror::Error)]
#[error("topic `{0}` has decimals within arrays, maps or structs, which an earlier version may have left in base 64")]
pub(super) struct Outdated(pub(super) String);

/// What one attempt leaves for the next.
#[derive(Default)]
pub(super) struct Attempts {
    /// Whether `--resnapshot` has yet to be done.
    pub(super) is_snapshot_ordered: bool,
    /// That of the latest snapshot that the source is known to have had.
    pub(super) origin: Origin,
    /// Whether it has seen a restore since the latest snapshot.
    pub(super) is_rewound: bool,
    /// Why the latest attempt has ended, if that needs a snapshot and the checkpoint does not show it.
    pub(super) doubt: Option<String>,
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

/// Whether it is within the source's first snapshot, or one that was ordered.
pub(super) fn may_skip_states(sink: &Sink) -> bool {
    sink.checkpoint().is_none()
}

/// Has the sink begin a snapshot.
pub(super) fn restart(sink: &mut Sink, is_unasked: bool) {
    sink.restart();
    if is_unasked {
        sink.set_checkpoint_of_parts(UNASKED.into());
    }
}

/// Where the source left off, for a snapshot that is taken for this reason. It fails unless that is a place in these topics.
pub(super) fn left_off(
    sink: &Sink,
    brokers: &Brokers,
    topics: &BTreeMap<String, Topic>,
    unread: &Checkpoint,
    why: &Error,
) -> Result<Offsets> {
    let find = || {
        let stored = unread.resumed(sink.checkpoint().unwrap_or_default())?;
        for name in topics.keys() {
            let known = stored.topic(name);
            continuity::check(brokers, name, known, &brokers.describe(name)?, None)?;
            let kept = continuity::check_offsets(brokers, name, &known.offsets)?;
            continuity::check_history(brokers, name, known, &kept)?;
        }
        Ok(stored.offsets())
    };
    find().map_err(|error: Error| match error.is::<Unanswered>() {
        true => error,
        false => anyhow!("{why}. That needs a snapshot, but {SKIPS_STATES}, {RESNAPSHOT}"),
    })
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
        let origin = Checkpoint::origin_in(text);
        if self.origin != Origin::default() && origin != Some(self.origin) {
            return Ok(Start::Snapshot(Some(anyhow!("a restore has undone the latest snapshot"))));
        }
        self.origin = origin.unwrap_or_default();
        let mut stored = unread.resumed(text)?;
        let may_have_gained_column = |topic: &Topic| topic.relation.columns.iter().any(|it| it.default.is_some());
        if self.is_rewound && origin.is_none() && !stored.adopted && topics.values().any(may_have_gained_column) {
            let why = anyhow!("a restore may have undone a snapshot by which an earlier version filled a column");
            return Ok(Start::Snapshot(Some(why)));
        }
        stored.adopted = origin.is_none();
        let mut doubt = stored.adopt_options(topics).err().or(self.doubt.clone().map(Error::msg));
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

    /// Gives a snapshot that begins at this checkpoint its origin. An unasked one fails if it would lose records.
    pub(super) fn admit_snapshot(&mut self, start: &mut Checkpoint, unasked: Option<&Error>) -> Result<()> {
        let (number, expired, Origin(_, allowed)) = (fastrand::u32(1..), checksum_of_expired(start), self.origin);
        if let Some(why) = unasked {
            ensure!(
                expired == 0 || expired == allowed,
                "{why}, and a snapshot would lack the records that have expired; to take one, {RESNAPSHOT}"
            );
            self.origin = Origin(number, allowed);
        } else if self.is_snapshot_ordered {
            self.origin = Origin(number, expired);
        }
        start.origin = Some(self.origin);
        Ok(())
    }

    pub(super) fn note_snapshot_written(&mut self) {
        *self = Attempts { origin: self.origin, ..Attempts::default() };
    }
}

/// Stands for the records that a snapshot from this checkpoint lacks. It is 0 only if there are none.
fn checksum_of_expired(start: &Checkpoint) -> u32 {
    start.offsets().into_iter().filter(|(_, offset)| *offset > 0).fold(0, |checksum, (partition, offset)| {
        let place = format!("{} {} {offset} ", partition.topic, partition.number);
        crc32c::crc32c_append(checksum, place.as_bytes()).max(1)
    })
}
