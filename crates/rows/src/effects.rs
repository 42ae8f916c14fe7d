//! The rows that entries inserted and deleted, kept until a cut takes them in.
//!
//! Entries are applied as soon as they are committed, since the writer waits for its reply. Which cut they belong to is
//! known only later.

use crate::{Changes, ChangesBuilder, Row, Sign};

/// The changes to the rows of a stream, each with the entry of the log that made it.
#[derive(Default)]
pub struct Effects {
    bytes: Vec<u8>,
    effects: Vec<Effect>,
    /// How many effects at the front have been taken.
    taken: usize,
    entry: u64,
}

#[derive(Clone, Copy)]
struct Effect {
    entry: u64,
    start: usize,
    length: u32,
    relation: u32,
    sign: Sign,
}

/// An effect with its row at hand, to be sorted.
struct Signed<'a> {
    relation: u32,
    row: Row<'a>,
    sign: Sign,
}

impl Effects {
    /// The effects that follow belong to the entry with this index.
    pub fn begin_entry(&mut self, index: u64) {
        self.entry = index;
    }

    /// Records a change.
    pub fn push(&mut self, relation: usize, sign: Sign, row: Row<'_>) {
        let start = self.bytes.len();
        let length = row.as_bytes().len() as u32;
        self.effects.push(Effect { entry: self.entry, start, length, relation: relation as u32, sign });
        self.bytes.extend_from_slice(row.as_bytes());
    }

    /// Whether the latest entry has had any effect.
    pub fn entry_had_effect(&self) -> bool {
        self.effects.last().is_some_and(|effect| effect.entry == self.entry)
    }

    /// About how many bytes are kept.
    pub fn weight(&self) -> usize {
        let kept = &self.effects[self.taken..];
        kept.first().map_or(0, |first| self.bytes.len() - first.start + size_of_val(kept))
    }

    /// Takes the effects of the entries up to an index, and consolidates them into exact changes, in order.
    pub fn take_through(&mut self, index: u64) -> Vec<(usize, Changes)> {
        let effects = self.effects[self.taken..].iter().take_while(|effect| effect.entry <= index);
        let signed = |effect: &Effect| Signed { relation: effect.relation, row: self.row(effect), sign: effect.sign };
        let mut rows: Vec<_> = effects.map(signed).collect();
        rows.sort_unstable_by_key(|signed| (signed.relation, signed.row));
        let mut changes = Vec::new();
        for rows in rows.chunk_by(|a, b| a.relation == b.relation) {
            let mut net = ChangesBuilder::default();
            for same in rows.chunk_by(|a, b| a.row == b.row) {
                match same.iter().map(|signed| signed.sign.count()).sum() {
                    0 => {}
                    1 => net.push(Sign::Insert, same[0].row),
                    -1 => net.push(Sign::Delete, same[0].row),
                    count => panic!("a row of a set changed by {count}"),
                }
            }
            changes.push((rows[0].relation as usize, net.finish()));
        }
        self.drop_through(index);
        changes
    }

    /// Forgets the effects of the entries up to an index.
    pub fn drop_through(&mut self, index: u64) {
        self.taken += self.effects[self.taken..].partition_point(|effect| effect.entry <= index);
        if self.taken > self.effects.len() / 2 {
            let start = self.effects.get(self.taken).map_or(self.bytes.len(), |first| first.start);
            // Copied, and not moved down, so that the room that one large transaction needed is given back.
            self.bytes = self.bytes[start..].to_vec();
            self.effects =
                self.effects[self.taken..].iter().map(|&kept| Effect { start: kept.start - start, ..kept }).collect();
            self.taken = 0;
        }
    }

    /// The effects of the entries after one index and up to another.
    pub fn between(&self, after: u64, through: u64) -> impl Iterator<Item = (usize, Sign, Row<'_>)> {
        let effects =
            self.effects[self.taken..].iter().filter(move |effect| after < effect.entry && effect.entry <= through);
        effects.map(|effect| (effect.relation as usize, effect.sign, self.row(effect)))
    }

    /// Forgets the effects of the entries after an index.
    pub fn drop_after(&mut self, index: u64) {
        let kept = self.taken + self.effects[self.taken..].partition_point(|effect| effect.entry <= index);
        self.bytes.truncate(self.effects.get(kept).map_or(usize::MAX, |first| first.start));
        self.effects.truncate(kept);
    }

    fn row(&self, effect: &Effect) -> Row<'_> {
        Row::from_bytes(&self.bytes[effect.start..][..effect.length as usize])
    }
}
