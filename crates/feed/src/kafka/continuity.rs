//! Shows that a topic is still the one that the checkpoint's offsets are of, and was not made anew under its name.
//!
//! A topic's id shows that. Where the brokers give none, a *witness* does: a record that the feed has read, and that must
//! still be at its offset. Either is checked after records are read and before they are written, so it vouches for them.

use std::ops::Range;

use anyhow::{Result, ensure};
use rdkafka::{Message, message::BorrowedMessage};
use serde::{Deserialize, Serialize};

use super::{
    RESNAPSHOT,
    boundary::Partition,
    checkpoint::TopicOffsets,
    consumer::{Brokers, Unanswered},
    describe::Description,
};

/// Nothing shows that a topic is another one, but nor does anything show that it is the same.
#[derive(Debug, thiserror::Error)]
#[error("nothing shows that topic `{0}` is the one that this source was fed from")]
pub(super) struct Unproven(pub(super) String);

/// A checkpoint has it as an array, to save room.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(into = "(i32, i64, u32)")]
pub(super) struct Witness {
    pub(super) partition: i32,
    offset: i64,
    /// Of its timestamp, key and value. Only the lower half is left of one that has been packed.
    checksum: u32,
}

/// A witness in about three bytes: how far it is before its partition's next offset, and half of its checksum.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct PackedWitness {
    /// 0 stands for none.
    distance: u64,
    checksum: [u8; 2],
}

impl PackedWitness {
    pub(super) fn unpack(self, partition: i32, next: i64) -> Option<Witness> {
        let (offset, checksum) = (next.wrapping_sub_unsigned(self.distance), u16::from_le_bytes(self.checksum).into());
        (self.distance > 0).then_some(Witness { partition, offset, checksum })
    }
}

impl From<Witness> for (i32, i64, u32) {
    fn from(Witness { partition, offset, checksum }: Witness) -> Self {
        (partition, offset, checksum)
    }
}

impl Witness {
    pub(super) fn of(record: &BorrowedMessage<'_>) -> Witness {
        let timestamp = record.timestamp().to_millis().unwrap_or(0).to_le_bytes();
        let parts = [&timestamp, record.key().unwrap_or_default(), record.payload().unwrap_or_default()];
        let checksum = parts.into_iter().fold(0, crc32c::crc32c_append);
        Witness { partition: record.partition(), offset: record.offset(), checksum }
    }

    /// One that takes as much room in a checkpoint as any.
    pub(super) fn largest(offset: i64) -> Witness {
        Witness { partition: 999, offset, checksum: u32::MAX }
    }

    pub(super) fn pack(self, next: i64) -> PackedWitness {
        PackedWitness { distance: next.abs_diff(self.offset), checksum: (self.checksum as u16).to_le_bytes() }
    }

    /// Whether this other record has taken its place.
    pub(super) fn is_replaced_by(&self, found: Witness) -> bool {
        found.offset == self.offset && ![found.checksum, found.checksum & 0xffff].contains(&self.checksum)
    }

    fn is_kept(&self, kept: &[Range<i64>]) -> bool {
        kept.get(self.partition as usize).is_some_and(|kept| kept.contains(&self.offset))
    }

    /// The record that is at its offset now, or else the next.
    fn look_up(&self, brokers: &Brokers, topic: &str) -> Result<Option<Witness>> {
        let partition = Partition { topic: topic.into(), number: self.partition };
        brokers.first_record(&partition, self.offset..self.offset + 1, Witness::of)
    }
}

/// Checks a topic that is now so described. `next` is the first record that has been read of it beyond the checkpoint.
pub(super) fn check(
    brokers: &Brokers,
    name: &str,
    known: &TopicOffsets,
    &Description { ref id, partitions }: &Description,
    next: Option<Witness>,
) -> Result<()> {
    if let (Some(known), Some(id)) = (&known.id, id) {
        ensure!(known == id, "topic `{name}` was deleted and made anew; to take what it has now, {RESNAPSHOT}");
        return Ok(());
    }
    ensure!(
        partitions >= known.offsets.len(),
        "topic `{name}` has lost partitions; to take what it has now, {RESNAPSHOT}"
    );
    let kept = check_offsets(brokers, name, &known.offsets)?;
    let witness = known.witness.filter(|witness| witness.is_kept(&kept));
    if witness.is_none() {
        // All is still well if there is no record that the feed would skip.
        for (number, (kept, &offset)) in (0..).zip(kept.iter().zip(&known.offsets)).filter(|(_, it)| it.0.start < *it.1)
        {
            let partition = Partition { topic: name.into(), number };
            let first = brokers.first_record(&partition, kept.start..offset, |record| record.offset())?;
            ensure!(first.is_none_or(|first| first >= offset), Unproven(name.into()));
        }
    }
    if let Some(witness) = witness.or(next) {
        ensure!(witness.is_kept(&kept) && witness.look_up(brokers, name)? == Some(witness), Unproven(name.into()));
    }
    Ok(())
}

/// A topic keeps its id when Kafka is put back from a copy. A partition that has lost records, and has grown again, then has
/// another record at its witness's offset.
pub(super) fn check_history(brokers: &Brokers, name: &str, known: &TopicOffsets, kept: &[Range<i64>]) -> Result<()> {
    known.witnesses().filter(|it| it.is_kept(kept)).try_for_each(|witness| check_witness(brokers, name, witness))
}

fn check_witness(brokers: &Brokers, name: &str, witness: Witness) -> Result<()> {
    let found = match witness.look_up(brokers, name) {
        Err(error) if error.is::<Unanswered>() => return Err(error),
        // Damage to a record that the feed has passed is no sign of another history.
        found => found.unwrap_or(None),
    };
    let is_replaced = found.is_some_and(|found| witness.is_replaced_by(found));
    ensure!(!is_replaced, "topic `{name}` has lost records that the feed had read; to take that, {RESNAPSHOT}");
    Ok(())
}

/// Fails if records have expired unread, or a topic has become shorter. Not every broker would refuse such a fetch.
/// Gives the offsets that each partition has.
pub(super) fn check_offsets(brokers: &Brokers, topic: &str, offsets: &[i64]) -> Result<Vec<Range<i64>>> {
    let watermarks = brokers.watermarks(topic, offsets.len())?;
    for (partition, (offset, kept)) in offsets.iter().zip(&watermarks).enumerate() {
        let place = format!("topic `{topic}`, partition {partition}");
        let is_kept = (kept.start..=kept.end).contains(offset);
        ensure!(
            is_kept,
            "{place}: the feed left off at offset {offset}, but Kafka has {kept:?}; to take that, {RESNAPSHOT}"
        );
    }
    Ok(watermarks)
}
