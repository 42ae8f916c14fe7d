//! The rows of a chunk, as they are stored and sent: a list as it is, or compressed with LZ4.
//!
//! Dictionaries remove repeated values. LZ4 removes what is left: the prefixes that symbols share, and codes that recur.
//!
//! A node's one thread writes each chunk to its disk and to every reader, so a large cut moves no faster than that thread
//! copies it. A publisher that has other threads compresses such a cut on them first. Where shards read it, it divides the rows
//! by shard as well, and its own thread then never looks inside.
//!
//! Which form some rows have changes nothing that a reader is given, but for their order.

use bytes::Bytes;
use cutwater_rows::{Changes, Divider, Value};
use cutwater_topology::Shard;
use serde::{Deserialize, Serialize};

use crate::frame::CHUNK_BYTES;

/// Compression lowers the weight of rows by this factor at most.
const MAX_WEIGHT_RATIO: usize = 8;

/// Some changes of one relation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload(Form);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Form {
    Plain(Changes),
    Compressed(Box<Compressed>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Compressed {
    /// The size of the changes.
    size: usize,
    deleted_size: usize,
    /// The length of their bytes.
    length: usize,
    bytes: Bytes,
    /// A column, and the shard of every tenant that it names.
    owner: Option<(usize, Shard)>,
}

/// How the readers of a relation divide its rows.
#[derive(Clone, Copy, Debug)]
pub struct Sharding {
    /// The column that names each row's tenant.
    pub column: usize,
    /// How many shards of tenants there are.
    pub shards: u32,
}

impl From<Changes> for Payload {
    fn from(changes: Changes) -> Payload {
        Payload(Form::Plain(changes))
    }
}

impl Payload {
    /// The same changes, in compressed chunks. With a sharding, each has the rows of one shard.
    pub fn compress(lists: &[Changes], sharding: Option<Sharding>) -> Vec<Payload> {
        let Some(Sharding { column, shards }) = sharding else {
            let lists = lists.iter().cloned().map(Payload::from).flat_map(Payload::split);
            return lists.map(|list| compress(&list.into_changes(), None)).collect();
        };
        let (mut divider, mut owners) = (Divider::new(column, CHUNK_BYTES), Vec::new());
        for list in lists {
            divider.add(list, |value| {
                let shard = Shard::of(tenant(value), shards);
                owners.iter().position(|&owner| owner == shard).unwrap_or_else(|| {
                    owners.push(shard);
                    owners.len() - 1
                })
            });
        }
        let compress_all =
            |(lists, shard): (Vec<_>, _)| lists.into_iter().map(move |list| compress(&list, Some((column, shard))));
        divider.finish().zip(owners).flat_map(compress_all).collect()
    }

    /// The [size](Changes::size) of the changes, as plain rows.
    pub fn size(&self) -> usize {
        match &self.0 {
            Form::Plain(changes) => changes.size(),
            Form::Compressed(compressed) => compressed.size,
        }
    }

    /// About how much of that is of deletes. It is 0 only if there are none.
    pub fn deleted_size(&self) -> usize {
        match &self.0 {
            Form::Plain(changes) => deleted_size(changes),
            Form::Compressed(compressed) => compressed.deleted_size,
        }
    }

    /// What it counts for in credit, blocks and queues: its size as stored, but at least a fixed share of its size as
    /// plain rows, by which its reader's work goes.
    pub fn weight(&self) -> usize {
        let stored = match &self.0 {
            Form::Plain(changes) => changes.bytes(),
            Form::Compressed(compressed) => &compressed.bytes,
        };
        stored.len().max(self.size() / MAX_WEIGHT_RATIO)
    }

    /// Whether [`Payload::into_changes`] has work to do.
    pub fn is_compressed(&self) -> bool {
        matches!(self.0, Form::Compressed(_))
    }

    /// The changes.
    pub fn into_changes(self) -> Changes {
        match self.0 {
            Form::Plain(changes) => changes,
            Form::Compressed(compressed) => {
                let bytes = lz4_flex::block::decompress(&compressed.bytes, compressed.length);
                Changes::from_bytes(bytes.expect("a chunk that has passed its checksum").into())
            }
        }
    }

    /// The changes that undo these.
    pub fn negated(&self) -> Payload {
        self.clone().into_changes().negated().into()
    }

    /// Divides it into chunks, none of which is empty. What is compressed has been divided before.
    pub(crate) fn split(self) -> impl Iterator<Item = Payload> {
        let (mut plain, compressed) = match self.0 {
            Form::Plain(changes) => (changes, None),
            Form::Compressed(_) => (Changes::default(), Some(self)),
        };
        std::iter::from_fn(move || (!plain.is_empty()).then(|| plain.split_front(CHUNK_BYTES).into())).chain(compressed)
    }

    /// The rows that name a tenant of this shard in this column.
    pub(crate) fn of_shard(&self, column: usize, shard: Shard) -> Payload {
        if let Form::Compressed(compressed) = &self.0
            && let Some((_, owner)) = compressed.owner.filter(|&(divided_by, _)| divided_by == column)
        {
            match (owner, shard) {
                _ if owner == shard => return self.clone(),
                // A stream outlives a change in the number of shards.
                (Shard::Tenants { of: before, .. }, Shard::Tenants { of, .. }) if before != of => {}
                _ => return Changes::default().into(),
            }
        }
        self.clone().into_changes().filter_by(column, |value| shard.contains(tenant(value))).into()
    }
}

fn deleted_size(changes: &Changes) -> usize {
    let rows = changes.len();
    let deletes = (rows as i64 - changes.growth()) as usize / 2;
    deletes * changes.size().div_ceil(rows.max(1))
}

fn compress(changes: &Changes, owner: Option<(usize, Shard)>) -> Payload {
    let bytes = Bytes::copy_from_slice(&lz4_flex::block::compress(changes.bytes()));
    let (size, deleted_size, length) = (changes.size(), deleted_size(changes), changes.bytes().len());
    Payload(Form::Compressed(Box::new(Compressed { size, deleted_size, length, bytes, owner })))
}

#[inline]
fn tenant(value: Value<'_>) -> &[u8] {
    let Value::Symbol(tenant) = value else { panic!("a row of a view names no tenant") };
    tenant
}

#[cfg(test)]
mod tests {
    use cutwater_rows::Sign;

    use cutwater_rows::ChangesBuilder;

    use super::*;

    #[test]
    fn a_shard_gets_the_same_rows_however_they_were_compressed() {
        let mut rows = ChangesBuilder::default();
        for number in 0..20_000 {
            let [a, b] = [number / 7 % 50, number % 9].map(|it| if it == 0 { String::new() } else { format!("t{it}") });
            let sign = if number % 2 == 0 { Sign::Insert } else { Sign::Delete };
            rows.push_values(sign, [a.as_str().into(), number.into(), b.as_str().into()]);
        }
        let plain = rows.finish();
        let of_shard = |chunks: &[Payload], shard| {
            let held = Vec::from_iter(chunks.iter().map(|chunk| chunk.of_shard(0, shard).into_changes()));
            let mut rows = Vec::from_iter(held.iter().flat_map(Changes::iter).map(|entry| format!("{entry:?}")));
            rows.sort();
            rows
        };
        let shardings = [(0, 3), (0, 4), (2, 3)].map(|(column, shards)| Some(Sharding { column, shards }));
        for sharding in shardings.into_iter().chain([None]) {
            let lists = [plain.clone(), plain.coded(CHUNK_BYTES)];
            let (compressed, twice) = (Payload::compress(&lists, sharding), [(); 2].map(|()| plain.clone().into()));
            for shard in (0..3).map(|index| Shard::Tenants { index, of: 3 }).chain([Shard::Operator]) {
                assert_eq!(of_shard(&compressed, shard), of_shard(&twice, shard), "{sharding:?}");
            }
        }
    }
}
