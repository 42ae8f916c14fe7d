//! The feed's checkpoint: the next offset of each partition, and enough to tell that they are offsets of the same topics.
//!
//! As in `{"cluster": "MkU3…", "topics": {"cloud.vms": {"relation": "vm", "id": "x9Tq…", "offsets": [907, 1203]}}}`.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD};
use serde::{Deserialize, Serialize};

use super::{
    RESNAPSHOT,
    boundary::{Offsets, Partition},
    continuity::{PackedWitness, Witness},
    describe::Description,
    resume::Origin,
    spelling::Spelling,
    tombstones::Lease,
    topic::Topic,
};
use crate::sink::{CHECKPOINT_BYTES, MARK_BYTES};

/// Room is left for every offset to grow to this, so that a feed with too many partitions fails at once and not some day.
const LARGE_OFFSET: i64 = 999_999_999_999;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    cluster: Option<String>,
    /// There is none if the latest snapshot was taken by version 0.8.0 or an earlier one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) origin: Option<Origin>,
    /// Whether a later version has gone on from such a snapshot. No other without an origin can have followed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) adopted: bool,
    topics: BTreeMap<String, TopicOffsets>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct TopicOffsets {
    relation: String,
    /// Version 0.2.0 kept neither this nor a witness.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) id: Option<String>,
    /// The latest record that was read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) witness: Option<Witness>,
    /// That of each other partition, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier: Vec<Witness>,
    /// Only a compacted topic whose relation has a key needs one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) lease: Option<Lease>,
    /// That of the keys which have made rows.
    #[serde(default, skip_serializing_if = "Spelling::is_empty")]
    pub(super) spelling: Spelling,
    /// By the index of each column that has had a `--null` since the snapshot, a checksum of that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    nulls: BTreeMap<usize, u32>,
    /// Whether a record has been left out since the snapshot, which a new `--null` might let in.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    skipped: bool,
    pub(super) offsets: Vec<i64>,
    /// Only where room is short, and only as text: `earlier`, and if need be `offsets`, as a [`Packed`] in base 64.
    #[serde(skip_serializing_if = "Option::is_none")]
    packed: Option<String>,
}

/// By the numbers of the partitions.
#[derive(Serialize, Deserialize)]
struct Packed {
    earlier: Vec<PackedWitness>,
    offsets: Vec<u64>,
}

/// What is packed, from the least to the most.
#[derive(Clone, Copy, PartialEq)]
enum Packing {
    Witnesses,
    Offsets,
}

impl TopicOffsets {
    pub(super) fn witnesses(&self) -> impl Iterator<Item = Witness> {
        self.earlier.iter().copied().chain(self.witness)
    }

    fn pack(&mut self, packing: Packing) {
        if self.earlier.is_empty() {
            return;
        }
        let mut earlier = vec![PackedWitness::default(); self.offsets.len()];
        for witness in self.earlier.drain(..) {
            earlier[witness.partition as usize] = witness.pack(self.offsets[witness.partition as usize]);
        }
        let offsets = if packing == Packing::Offsets { std::mem::take(&mut self.offsets) } else { Vec::new() };
        let packed = Packed { earlier, offsets: offsets.into_iter().map(i64::cast_unsigned).collect() };
        self.packed = Some(BASE64_STANDARD_NO_PAD.encode(postcard::to_stdvec(&packed).expect("it has only numbers")));
    }

    fn unpack(&mut self) -> Result<()> {
        let Some(text) = self.packed.take() else { return Ok(()) };
        let Packed { earlier, offsets } = postcard::from_bytes(&BASE64_STANDARD_NO_PAD.decode(text)?)?;
        self.offsets.extend(offsets.into_iter().map(u64::cast_signed));
        let partitions = (0..).zip(&self.offsets).zip(earlier);
        self.earlier = partitions.filter_map(|((number, &next), witness)| witness.unpack(number, next)).collect();
        Ok(())
    }
}

impl Checkpoint {
    /// With no partitions yet.
    pub(super) fn new(cluster: Option<String>, topics: &BTreeMap<String, Topic>) -> Checkpoint {
        let unread = |topic: &Topic| TopicOffsets {
            relation: topic.relation.name.clone(),
            id: None,
            witness: None,
            earlier: Vec::new(),
            lease: None,
            spelling: topic.given_spelling().cloned().unwrap_or_default(),
            nulls: topic.checksums_of_nulls().collect(),
            skipped: false,
            offsets: Vec::new(),
            packed: None,
        };
        Checkpoint {
            cluster,
            origin: None,
            adopted: false,
            topics: topics.iter().map(|(name, topic)| (name.clone(), unread(topic))).collect(),
        }
    }

    /// The `origin` of a stored checkpoint, whatever it is of.
    pub(super) fn origin_in(text: &str) -> Option<Origin> {
        serde_json::from_str::<Checkpoint>(text).ok()?.origin
    }

    /// Reads a stored checkpoint, which must be of the same cluster, topics and relations.
    pub(super) fn resumed(&self, text: &str) -> Result<Checkpoint> {
        let mut stored: Checkpoint = (serde_json::from_str(text).ok()).with_context(|| {
            format!("this source was fed from elsewhere, up to {text:?}; to replace that, {RESNAPSHOT}")
        })?;
        ensure!(stored.cluster == self.cluster, "this source was fed from another Kafka cluster; {RESNAPSHOT}");
        let (old, new) = (stored.mapping(), self.mapping());
        ensure!(old == new, "this source was fed from {old}, and not from {new}; {RESNAPSHOT}");
        let unpacked = stored.topics.values_mut().try_for_each(TopicOffsets::unpack);
        unpacked.with_context(|| format!("the checkpoint is damaged; {RESNAPSHOT}"))?;
        Ok(stored)
    }

    /// Takes the present options for those of a stored checkpoint. Fails if they would have made other rows of its records.
    pub(super) fn adopt_options(&mut self, topics: &BTreeMap<String, Topic>) -> Result<()> {
        for (name, topic) in topics {
            let (stored, relation) = (self.topic_mut(name), &topic.relation);
            for (index, checksum) in topic.checksums_of_nulls() {
                let path = relation.path_of(&relation.columns[index]);
                let is_new = !stored.nulls.contains_key(&index);
                ensure!(!(is_new && stored.skipped), "--null {path} is new, and records have been left out");
                ensure!(
                    *stored.nulls.entry(index).or_insert(checksum) == checksum,
                    "--null {path} has had another value"
                );
            }
            if let Some(given) = topic.given_spelling() {
                let is_same = stored.spelling.difference(given).is_none();
                ensure!(is_same, "the keys of topic `{name}` have been spelled otherwise than --key says");
                stored.spelling.learn(given);
            }
        }
        Ok(())
    }

    /// Where room is short, it packs what it has, and then leaves out what it can do without.
    pub(super) fn to_json(&self) -> String {
        let mut short = self.clone();
        loop {
            let mut texts =
                [None, Some(Packing::Witnesses), Some(Packing::Offsets)].into_iter().map(|it| short.text(it));
            if let Some(text) = texts.find(|text| text.len() + MARK_BYTES <= CHECKPOINT_BYTES) {
                return text;
            }
            if short.shorten().is_none() {
                return short.text(None);
            }
        }
    }

    fn text(&self, packing: Option<Packing>) -> String {
        let mut packed = self.clone();
        if let Some(packing) = packing {
            packed.topics.values_mut().for_each(|topic| topic.pack(packing));
        }
        serde_json::to_string(&packed).expect("only strings are keys")
    }

    /// The oldest witnesses go first, then `adopted`, then the last of topics that have an id, then leases, which will count as lapsed,
    /// and then what is known of keys and nulls, which will be taken on trust. The origin goes only if the offsets alone
    /// fill the checkpoint, and its snapshot will then count as undone.
    fn shorten(&mut self) -> Option<()> {
        let most = self.topics.values_mut().map(|topic| &mut topic.earlier).max_by_key(|earlier| earlier.len())?;
        if !most.is_empty() {
            most.drain(..most.len().div_ceil(8));
        } else if !std::mem::take(&mut self.adopted)
            && self.topics.values_mut().filter(|it| it.id.is_some()).find_map(|it| it.witness.take()).is_none()
            && self.topics.values_mut().find_map(|topic| topic.lease.take()).is_none()
        {
            match self.topics.values_mut().find(|it| !it.spelling.is_empty() || !it.nulls.is_empty() || it.skipped) {
                Some(topic) => (topic.spelling, topic.nulls, topic.skipped) = Default::default(),
                None => _ = self.origin.take()?,
            }
        }
        Some(())
    }

    pub(super) fn topic(&self, name: &str) -> &TopicOffsets {
        &self.topics[name]
    }

    pub(super) fn offsets(&self) -> Offsets {
        let partitions = self.topics.iter().flat_map(|(name, topic)| {
            (0..).zip(&topic.offsets).map(|(number, &offset)| (Partition { topic: name.clone(), number }, offset))
        });
        partitions.collect()
    }

    /// An offset never goes back.
    pub(super) fn advance(&mut self, partition: &Partition, offset: i64) {
        let next = &mut self.topic_mut(&partition.topic).offsets[partition.number as usize];
        *next = offset.max(*next);
    }

    pub(super) fn set_witness(&mut self, topic: &str, witness: Witness) {
        let topic = self.topic_mut(topic);
        if let Some(last) = topic.witness.replace(witness).filter(|last| last.partition != witness.partition) {
            topic.earlier.retain(|earlier| earlier.partition != witness.partition);
            topic.earlier.push(last);
        }
    }

    pub(super) fn note_skipped(&mut self, name: &str, topic: &Topic) {
        let stored = self.topic_mut(name);
        stored.skipped = true;
        // One that is not given now would have let the record in, so it is new if it is given again.
        stored.nulls.retain(|index, _| topic.checksums_of_nulls().any(|(given, _)| given == *index));
    }

    pub(super) fn learn_spelling(&mut self, topic: &str, spelling: &Spelling) {
        self.topic_mut(topic).spelling.learn(spelling);
    }

    pub(super) fn set_lease(&mut self, topic: &str, lease: Option<Lease>) {
        self.topic_mut(topic).lease = lease;
    }

    /// Takes what the brokers say of a topic that is known to be the same. New partitions are read from offset 0.
    pub(super) fn update(&mut self, name: &str, Description { id, partitions }: Description) -> Result<()> {
        let topic = self.topic_mut(name);
        if partitions <= topic.offsets.len() && id == topic.id {
            return Ok(());
        }
        topic.offsets.resize(partitions.max(topic.offsets.len()), 0);
        topic.id = id;
        let mut largest = self.clone();
        for topic in largest.topics.values_mut().filter(|topic| !topic.offsets.is_empty()) {
            topic.offsets.fill(LARGE_OFFSET);
            topic.earlier.clear();
            topic.witness = Some(Witness::largest(LARGE_OFFSET));
        }
        let fits = largest.to_json().len() <= CHECKPOINT_BYTES;
        ensure!(fits, "with topic `{name}`, there are more partitions than a checkpoint holds, which is about 300");
        Ok(())
    }

    fn topic_mut(&mut self, name: &str) -> &mut TopicOffsets {
        self.topics.get_mut(name).expect("only the topics of the checkpoint are read")
    }

    /// As the command line has it.
    fn mapping(&self) -> String {
        Vec::from_iter(self.topics.iter().map(|(name, topic)| format!("{}={name}", topic.relation))).join(" ")
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_full_checkpoint_keeps_its_origin() {
        let topic = |number| (format!("t{number}"), json!({"relation": "r", "spelling": {"32769": 0}, "offsets": [7]}));
        let topics = serde_json::Map::from_iter((0..90).map(topic));
        let checkpoint: Checkpoint =
            serde_json::from_value(json!({"origin": [u32::MAX, u32::MAX], "topics": topics})).unwrap();
        assert!(checkpoint.text(None).len() > CHECKPOINT_BYTES);
        let text = checkpoint.to_json();
        assert!(text.len() <= CHECKPOINT_BYTES && Checkpoint::origin_in(&text).is_some(), "{text}");
    }

    #[test]
    fn every_partition_keeps_its_witness_whatever_its_offset() {
        for (partitions, offset) in [(100, 99_999_999), (200, 99_999_999), (305, 999), (305, LARGE_OFFSET)] {
            let topics = json!({"topics": {"vms": {"relation": "vm", "offsets": []}}});
            let mut checkpoint: Checkpoint = serde_json::from_value(topics).unwrap();
            checkpoint.set_lease("vms", Some(Lease::from_now(u64::MAX)));
            checkpoint.update("vms", Description { id: Some("x".repeat(22)), partitions }).unwrap();
            let record = |number: i32, checksum: u32| {
                let witness = json!([number, offset - 1 - i64::from(number % 3), checksum - number as u32]);
                serde_json::from_value::<Witness>(witness).unwrap()
            };
            for partition in checkpoint.offsets().into_keys() {
                checkpoint.advance(&partition, offset);
                checkpoint.set_witness("vms", record(partition.number, u32::MAX));
            }
            let text = checkpoint.to_json();
            let resumed = checkpoint.resumed(&text).unwrap();
            assert!(text.len() <= CHECKPOINT_BYTES && resumed.offsets() == checkpoint.offsets(), "{text}");
            assert_eq!(resumed.topic("vms").witnesses().count(), partitions, "{text}");
            for (number, witness) in (0..).zip(resumed.topic("vms").witnesses()) {
                assert!(!witness.is_replaced_by(record(number, u32::MAX)));
                assert!(witness.is_replaced_by(record(number, u32::MAX - 1)));
            }
        }
    }
}
