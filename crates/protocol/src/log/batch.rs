//! A batch: the transactions of one write, encoded once, at the gateway, as the entry that the source's log will hold.
//!
//! The leader proposes these bytes as they are, and every replica applies them in place. So nothing is allocated, decoded
//! or looked up for each transaction.
//!
//! ```text
//!   entry        2 (or 3 if it clears a relation), attributes, count, ends, transactions
//!   attributes   a list of `Attribute`
//!   ends         for each transaction, where it ends among the transactions: 4 bytes, little-endian
//!   transaction  its `Note`, if any in the batch has one; the list of deletes, then that of inserts
//!   list         its length, and for each relation the index and the `Changes`
//! ```
//!
//! All but the ends is postcard. The ends let a reader begin within a batch of any size without reading what lies before.
//!
//! These bytes are stored. Whatever else a write comes to say is a new `Attribute`, which costs other writes nothing.
//! An entry of format 3 is an idempotency key, what it follows, and one transaction. Its first byte is 0 or 1.

mod builder;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    num::NonZeroU64,
    ops::Range,
};

use bytes::Bytes;
use cutwater_rows::{Row, Sign, packed};
use cutwater_topology::{CatalogStamp, Source, SourceId, TableDigest};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

pub use self::builder::BatchBuilder;
use crate::{
    Position,
    log::{IdempotencyKey, Scope, Transaction},
};

/// So many of a source's transactions may wait for cuts of their own. They take about half a minute to get them.
pub const ALONE_BACKLOG: usize = 1 << 15;

/// The first byte of an entry.
const TAG: u8 = 2;
/// That of one which clears a relation, or is a tenant's. However small it is, applying it may take long.
const CLEARING_TAG: u8 = 3;
/// The size of one of the ends.
const END_BYTES: usize = size_of::<u32>();

/// What is said of a batch as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Makes a retry safe. Its `seq` is that of the first transaction, and the last one's must not overflow.
    pub idempotency_key: Option<IdempotencyKey>,
    /// Keeps the batch out of every cut that lacks these positions.
    pub follows: Vec<(SourceId, Position)>,
    /// Is kept for the producer until its next write.
    pub checkpoint: Option<String>,
    /// Keeps the batch, and all that follows it, out of every cut until its producer writes without this.
    pub continued: bool,
}

/// What is said of one transaction, besides its changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Whether it is to have a cut in which no other transaction is new.
    pub alone: bool,
    /// A JSON object on one line, for the operator and the source.
    pub meta: Option<String>,
}

/// A batch's place among the several that its producer has in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pipelined {
    /// A digest of the pipeline's id.
    pub id: u64,
    /// How many of the writes before it may yet be sent again. If any may, it applies only directly after one of its pipeline.
    pub unanswered: u8,
}

/// The tenant whose own write a batch is. All that it changes begins with that name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByTenant {
    /// Its name.
    pub name: String,
    /// Its quota, as the gateway had it.
    pub facts: u64,
}

/// What a gateway adds to a tenant's write, which its tenant cannot choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// The gateway's clock, in milliseconds since 1970.
    pub time: u64,
    /// A random key for hashes of its rows.
    pub salt: u64,
}

/// A member of a [`Preamble`], as it is stored. New ones go at the end.
#[derive(Serialize, Deserialize)]
enum Attribute {
    IdempotencyKey(IdempotencyKey),
    Follows(Vec<(SourceId, Position)>),
    Checkpoint(String),
    Continued,
    Clears(Vec<(usize, usize)>),
    Keys(BTreeMap<usize, Vec<usize>>),
    /// From format 7 on.
    Consecutive,
    /// From format 8 on.
    Releases,
    /// From format 10 on.
    Instance(NonZeroU64),
    /// From format 10 on.
    Pipelined(Pipelined),
    /// From format 10 on.
    Notes,
    /// From format 10 on.
    ChangesAlone,
    /// From format 10 on.
    IfPosition(Position),
    /// From format 10 on.
    Heartbeat,
    /// From format 11 on.
    Catalog(CatalogStamp),
    /// From format 12 on: the clears that are of no whole relation.
    ScopedClears(Vec<(usize, Scope)>),
    /// From format 12 on.
    Tenant(ByTenant),
    /// From format 13 on.
    Owned,
    /// From format 13 on.
    Arrival(Arrival),
    /// From format 13 on.
    Removed(BTreeSet<usize>),
}

/// Whether an entry of a source's log may read many rows, as to clear a relation.
pub fn is_clearing(entry: &[u8]) -> bool {
    entry.first() == Some(&CLEARING_TAG)
}

/// The front of an entry: its header, and where the rest lies.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Preamble {
    /// What is said of the batch as a whole.
    pub header: Header,
    /// How many transactions there are: at least one.
    pub count: usize,
    /// The number of a transaction, and what it empties before its deletes and inserts. In order.
    pub clears: Box<[(usize, Scope)]>,
    /// The key's columns, for each relation with a key that the batch changes. So a replay needs no network file.
    pub keys: BTreeMap<usize, Vec<usize>>,
    /// Whether it applies only if its first `seq` directly follows its producer's latest. This is not read back.
    pub is_consecutive: bool,
    /// Whether it may use its producer's latest `seq` again, if that producer holds the source. This is not read back.
    pub is_release: bool,
    /// A digest of the writer that has sent it, of those that share a producer's name. It is no retry of another's. This is not read back.
    pub instance: Option<NonZeroU64>,
    /// Its place in a pipeline. This is not read back, and a retry may have another.
    pub pipelined: Option<Pipelined>,
    /// Whether each transaction that changes something counts as `alone`, as its source is. This is not read back, and a retry may differ.
    pub are_changes_alone: bool,
    /// It applies only if its source has this position, and no later transaction has changed a row. This is not read back.
    pub if_position: Option<Position>,
    /// Whether each transaction begins with a [`Note`].
    pub has_notes: bool,
    /// Whether its writer will go on writing, even if nothing changes. This is not read back.
    pub is_heartbeat: bool,
    /// The catalog by which its gateway has checked and encoded it. It applies only if that passes the fence. This is not read back, and a retry may differ.
    pub catalog: Option<CatalogStamp>,
    /// It applies only within this tenant's quota. This is not read back, and a retry may have another quota.
    pub tenant: Option<ByTenant>,
    /// Whether its producer belongs to its tenant, or else to the source, whatever its name. This is not read back.
    pub is_owned: bool,
    /// That of a tenant's write. This is not read back, and a retry has another.
    pub arrival: Option<Arrival>,
    /// The relations that the source's schema no longer has, whose rows are outside its tenant's quota. This is not read back, and a retry may differ.
    pub removed: BTreeSet<usize>,
    /// Where the ends are. The transactions follow them.
    ends: Range<usize>,
}

impl Preamble {
    /// The tenant whose write it is, if any.
    pub fn tenant_name(&self) -> Option<&str> {
        self.tenant.as_ref().map(|tenant| &*tenant.name)
    }

    /// Whether its producer may be one that holds the source. A tenant's is another, even under the same name.
    pub fn may_hold(&self) -> bool {
        !self.is_owned || self.tenant.is_none()
    }

    /// Reads the front of an entry, of which `bytes` must have all that comes before the ends.
    pub fn decode(bytes: &[u8]) -> postcard::Result<Preamble> {
        let (preamble, count, ends_bytes, rest) = if let [TAG | CLEARING_TAG, rest @ ..] = bytes {
            let ((attributes, count), rest) = postcard::take_from_bytes::<(_, usize)>(rest)?;
            (Preamble::from_attributes(attributes), count, count * END_BYTES, rest)
        } else {
            let ((idempotency_key, follows), rest) = postcard::take_from_bytes(bytes)?;
            let header = Header { idempotency_key, follows, ..Header::default() };
            (Preamble { header, ..Preamble::default() }, 1, 0, rest)
        };
        let start = bytes.len() - rest.len();
        Ok(Preamble { count, ends: start..start + ends_bytes, ..preamble })
    }

    fn from_attributes(attributes: Vec<Attribute>) -> Preamble {
        let (mut preamble, mut clears) = (Preamble::default(), Vec::new());
        for attribute in attributes {
            match attribute {
                Attribute::IdempotencyKey(key) => preamble.header.idempotency_key = Some(key),
                Attribute::Follows(follows) => preamble.header.follows = follows,
                Attribute::Checkpoint(checkpoint) => preamble.header.checkpoint = Some(checkpoint),
                Attribute::Continued => preamble.header.continued = true,
                Attribute::Clears(whole) => {
                    clears.extend(whole.into_iter().map(|(by, relation)| (by, relation.into())))
                }
                Attribute::ScopedClears(scoped) => clears.extend(scoped),
                Attribute::Keys(keys) => preamble.keys = keys,
                Attribute::Consecutive => preamble.is_consecutive = true,
                Attribute::Releases => preamble.is_release = true,
                Attribute::Instance(instance) => preamble.instance = Some(instance),
                Attribute::Pipelined(place) => preamble.pipelined = Some(place),
                Attribute::Heartbeat => preamble.is_heartbeat = true,
                Attribute::Catalog(stamp) => preamble.catalog = Some(stamp),
                Attribute::Tenant(tenant) => preamble.tenant = Some(tenant),
                Attribute::Owned => preamble.is_owned = true,
                Attribute::Arrival(arrival) => preamble.arrival = Some(arrival),
                Attribute::Removed(removed) => preamble.removed = removed,
                Attribute::Notes => preamble.has_notes = true,
                Attribute::ChangesAlone => preamble.are_changes_alone = true,
                Attribute::IfPosition(position) => preamble.if_position = Some(position),
            }
        }
        clears.sort_by_key(|&(by, _)| by);
        Preamble { clears: clears.into(), ..preamble }
    }

    /// All of an entry that comes before the ends.
    fn encode(self) -> Vec<u8> {
        let Preamble { header, count, clears, keys, is_consecutive, is_release, instance, pipelined, .. } = self;
        let mut front = vec![if clears.is_empty() && self.tenant.is_none() { TAG } else { CLEARING_TAG }];
        let Header { idempotency_key, follows, checkpoint, continued } = header;
        let (whole, scoped): (Vec<_>, Vec<_>) = clears.into_iter().partition(|(_, scope)| scope.is_whole());
        let whole = Vec::from_iter(whole.into_iter().map(|(by, scope)| (by, scope.relation)));
        let attributes = [
            idempotency_key.map(Attribute::IdempotencyKey),
            (!follows.is_empty()).then_some(Attribute::Follows(follows)),
            checkpoint.map(Attribute::Checkpoint),
            continued.then_some(Attribute::Continued),
            (!whole.is_empty()).then_some(Attribute::Clears(whole)),
            (!keys.is_empty()).then_some(Attribute::Keys(keys)),
            is_consecutive.then_some(Attribute::Consecutive),
            is_release.then_some(Attribute::Releases),
            instance.map(Attribute::Instance),
            pipelined.map(Attribute::Pipelined),
            self.has_notes.then_some(Attribute::Notes),
            self.are_changes_alone.then_some(Attribute::ChangesAlone),
            self.if_position.map(Attribute::IfPosition),
            self.is_heartbeat.then_some(Attribute::Heartbeat),
            self.catalog.map(Attribute::Catalog),
            (!scoped.is_empty()).then_some(Attribute::ScopedClears(scoped)),
            self.tenant.map(Attribute::Tenant),
            self.is_owned.then_some(Attribute::Owned),
            self.arrival.map(Attribute::Arrival),
            (!self.removed.is_empty()).then_some(Attribute::Removed(self.removed)),
        ];
        put(&mut front, &(Vec::from_iter(attributes.into_iter().flatten()), count));
        front
    }

    /// What the transaction with this number clears.
    pub fn cleared_by(&self, number: usize) -> Vec<Scope> {
        let rest = &self.clears[self.clears.partition_point(|&(by, _)| by < number)..];
        rest.iter().take_while(|&&(by, _)| by == number).map(|(_, scope)| scope.clone()).collect()
    }

    /// Where the transaction with this number lies in an entry of this size, some of whose bytes are fetched with `read`.
    pub fn locate<E>(
        &self,
        number: usize,
        size: usize,
        mut read: impl FnMut(usize) -> Result<[u8; END_BYTES], E>,
    ) -> Result<Range<usize>, E> {
        let mut start_of = |number| match number {
            0 => Ok(self.ends.end),
            _ if number == self.count => Ok(size),
            _ => Ok(self.ends.end + u32::from_le_bytes(read(self.ends.start + (number - 1) * END_BYTES)?) as usize),
        };
        Ok(start_of(number)?..start_of(number + 1)?)
    }

    /// The header with which one of the transactions is read back: it has its own `seq`, and the last has the checkpoint.
    pub fn header_of(&self, number: usize) -> Header {
        let Header { idempotency_key, follows, checkpoint, continued } = &self.header;
        Header {
            idempotency_key: idempotency_key
                .clone()
                .map(|idempotency_key| IdempotencyKey { seq: idempotency_key.seq + number as u64, ..idempotency_key }),
            follows: follows.clone(),
            checkpoint: checkpoint.as_ref().filter(|_| number + 1 == self.count).cloned(),
            continued: *continued,
        }
    }

    /// The transactions of the entry, in order.
    pub fn transactions<'a>(&self, entry: &'a [u8]) -> impl Iterator<Item = (Note, Lists<'a>)> {
        (0..self.count).map(move |number| {
            let read = |at: usize| Ok::<_, Infallible>(*entry[at..].first_chunk().expect("an entry has its ends"));
            let Ok(span) = self.locate(number, entry.len(), read);
            let mut rest = &entry[span];
            (if self.has_notes { take(&mut rest) } else { Note::default() }, Lists(rest))
        })
    }

    /// Shows `visit` the changes of the entry in the order in which they apply, each with the number of its transaction.
    pub fn for_each_change<'a>(&self, entry: &'a [u8], mut visit: impl FnMut(usize, Change<'a>)) {
        for (number, (_, lists)) in self.transactions(entry).enumerate() {
            lists.for_each_change(|change| visit(number, change));
        }
    }
}

/// The deletes and inserts of one transaction, as they are stored.
#[derive(Clone, Copy, Debug)]
pub struct Lists<'a>(&'a [u8]);

impl<'a> Lists<'a> {
    /// Shows `visit` each, in the order in which they apply.
    pub fn for_each_change(mut self, mut visit: impl FnMut(Change<'a>)) {
        for sign in [Sign::Delete, Sign::Insert] {
            for _ in 0..take::<usize>(&mut self.0) {
                let (relation, rows) = take(&mut self.0);
                packed::entries(rows).for_each(|(_, row)| visit(Change { relation, sign, row }));
            }
        }
    }
}

/// A row that a transaction deletes or inserts.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    /// The relation's index in the source.
    pub relation: usize,
    /// Which of the two.
    pub sign: Sign,
    /// The row.
    pub row: Row<'a>,
}

/// One or more transactions, which are logged all or none, at consecutive positions. A clone shares the rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    preamble: Preamble,
    entry: Bytes,
    /// These go to the leader, and are no part of the entry.
    table: TableDigest,
    widths: BTreeMap<usize, usize>,
}

impl Batch {
    /// See [`Preamble::is_heartbeat`].
    pub fn is_heartbeat(&self) -> bool {
        self.preamble.is_heartbeat
    }

    /// See [`Preamble::catalog`].
    pub fn catalog(&self) -> Option<CatalogStamp> {
        self.preamble.catalog
    }

    /// See [`Preamble::tenant_name`].
    pub fn tenant_name(&self) -> Option<&str> {
        self.preamble.tenant_name()
    }

    /// What is said of it as a whole.
    pub fn header(&self) -> &Header {
        &self.preamble.header
    }

    /// The relations by which its rows were encoded. The leader takes it only if its log has declared those.
    pub fn table(&self) -> TableDigest {
        self.table
    }

    /// Names those relations.
    pub fn with_table(self, table: TableDigest) -> Batch {
        Batch { table, ..self }
    }

    /// The most columns that its rows have, in each relation with defaults. The log must have declared those too.
    pub fn widths(&self) -> &BTreeMap<usize, usize> {
        &self.widths
    }

    /// Names its relations and their widths, given the source by which it was encoded.
    pub fn for_source(self, source: &Source) -> Batch {
        let mut widths = BTreeMap::from_iter(source.defaults.keys().map(|&relation| (relation, 0)));
        if !widths.is_empty() {
            self.for_each_change(|_, Change { relation, row, .. }| {
                widths.entry(relation).and_modify(|most| *most = row.values().count().max(*most));
            });
        }
        widths.retain(|&relation, most| *most > source.required_columns(relation));
        Batch { table: source.table_digest, widths, ..self }
    }

    /// How many transactions it has.
    pub fn count(&self) -> usize {
        self.preamble.count
    }

    /// Whether it applies only if its first `seq` directly follows its producer's latest.
    pub fn is_consecutive(&self) -> bool {
        self.preamble.is_consecutive
    }

    /// Its place in a pipeline, if it has one.
    pub fn pipelined(&self) -> Option<Pipelined> {
        self.preamble.pipelined
    }

    /// How many of its transactions may need a cut of their own.
    pub fn count_alone(&self) -> usize {
        match self.preamble {
            _ if self.header().continued => 0,
            Preamble { are_changes_alone: true, count, .. } => count,
            Preamble { has_notes: false, .. } => 0,
            _ => self.preamble.transactions(&self.entry).filter(|(note, _)| note.alone).count(),
        }
    }

    /// Whether any of its transactions says that it is `alone`.
    pub fn has_alone(&self) -> bool {
        self.preamble.has_notes && self.preamble.transactions(&self.entry).any(|(note, _)| note.alone)
    }

    /// What its transactions clear.
    pub fn clears(&self) -> impl Iterator<Item = &Scope> {
        self.preamble.clears.iter().map(|(_, scope)| scope)
    }

    /// Whether applying it finds rows by their leading columns: to clear them, or to count a tenant's.
    pub fn needs_prefixes(&self) -> bool {
        self.preamble.tenant.is_some() || self.clears().any(|scope| !scope.is_whole())
    }

    /// See [`Preamble::if_position`].
    pub fn if_position(&self) -> Option<Position> {
        self.preamble.if_position
    }

    /// The same batch without that precondition, which formats before 7 cannot hold.
    pub fn without_precondition(self) -> Batch {
        self.with_preamble(Preamble { is_consecutive: false, ..self.preamble.clone() })
    }

    /// The same batch, as one that may end a hold with the holder's latest `seq`. That is for a hold which an
    /// earlier version has let reach the highest `seq`.
    pub fn into_release(self) -> Batch {
        self.with_preamble(Preamble { is_release: true, ..self.preamble.clone() })
    }

    /// The same batch, with each transaction that changes something counting as `alone`.
    pub fn with_changes_alone(self) -> Batch {
        self.with_preamble(Preamble { are_changes_alone: true, ..self.preamble.clone() })
    }

    /// The same batch, with the rows of these relations left out of its tenant's quota.
    pub fn with_removed(self, removed: &BTreeSet<usize>) -> Batch {
        if *removed == self.preamble.removed {
            return self;
        }
        self.with_preamble(Preamble { removed: removed.clone(), ..self.preamble.clone() })
    }

    /// The same batch as a tenant's own, under the name that its producer has in the log.
    pub fn by_tenant(self, tenant: ByTenant, arrival: Option<Arrival>, producer: impl FnOnce(&str) -> String) -> Batch {
        let mut preamble = Preamble { tenant: Some(tenant), arrival, ..self.preamble.clone() };
        if let Some(key) = &mut preamble.header.idempotency_key {
            key.producer = producer(&key.producer);
        }
        self.with_preamble(preamble)
    }

    fn with_preamble(&self, preamble: Preamble) -> Batch {
        let rest = &self.entry[self.preamble.ends.start..];
        let batch = Batch::decode([&preamble.encode(), rest].concat().into()).expect("what was just encoded");
        Batch { table: self.table, widths: self.widths.clone(), ..batch }
    }

    /// The size of its entry, in bytes.
    pub fn size(&self) -> usize {
        self.entry.len()
    }

    /// Shows `visit` its changes in the order in which they apply, each with the number of its transaction.
    pub fn for_each_change<'a>(&'a self, visit: impl FnMut(usize, Change<'a>)) {
        self.preamble.for_each_change(&self.entry, visit);
    }

    /// Whether it has a row for any of these relations.
    pub fn inserts_into(&self, relations: &BTreeSet<usize>) -> bool {
        let mut has_row = false;
        self.for_each_change(|_, it| has_row |= it.sign == Sign::Insert && relations.contains(&it.relation));
        has_row
    }

    /// Its transactions, as they would be read back.
    pub fn transactions(&self) -> Vec<Transaction> {
        let transaction = |(number, (note, Lists(mut rest)))| {
            let Header { idempotency_key, follows, checkpoint, continued } = self.preamble.header_of(number);
            let clears = self.preamble.cleared_by(number);
            let (deletes, inserts) = take(&mut rest);
            Transaction { idempotency_key, follows, checkpoint, continued, clears, note, deletes, inserts }
        };
        self.preamble.transactions(&self.entry).enumerate().map(transaction).collect()
    }

    /// Its header, and the entry.
    pub fn into_parts(self) -> (Header, Bytes) {
        (self.preamble.header, self.entry)
    }

    /// The batch that an entry holds.
    pub fn decode(entry: Bytes) -> postcard::Result<Batch> {
        Ok(Batch { preamble: Preamble::decode(&entry)?, entry, table: TableDigest::default(), widths: BTreeMap::new() })
    }
}

impl Serialize for Batch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.table, &self.widths, &self.entry).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Batch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Batch, D::Error> {
        let (table, widths, entry) = Deserialize::deserialize(deserializer)?;
        Ok(Batch { table, widths, ..Batch::decode(entry).map_err(D::Error::custom)? })
    }
}

/// Appends the encoding of a part of an entry.
pub fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("every part of a batch can be encoded");
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).expect("an entry that a leader wrote and a checksum kept");
    value
}
