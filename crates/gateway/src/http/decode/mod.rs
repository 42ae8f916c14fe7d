//! Decoding the JSON of a write: a batch, or a transaction by itself, which becomes a batch of one.
//!
//! A body is read against its source's schema, straight into the encoding of its log's entry: there is no tree in between,
//! and no nesting that the schema does not ask for, as it does with a `json` column. This is the only place where rows are checked, so the check is complete.

mod bounded;
mod scopes;

use std::{collections::HashSet, fmt, num::NonZeroU64};

use cutwater_api::{ErrorCode, Pipelined};
use cutwater_plan::{Column, Relation, json};
use cutwater_protocol::{
    Position,
    log::{
        IdempotencyKey,
        batch::{self, Batch, BatchBuilder, Change, Header},
    },
};
use cutwater_rows::{Row, Sign, Type, Value, packed::Packer};
use cutwater_topology::{ByteSize, CatalogStamp, Network, Source, SourceId};
use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Unexpected, Visitor},
};
use sha2::{Digest, Sha256};

pub(crate) use self::scopes::scope_of_url;
use self::{
    bounded::{Seed, small},
    scopes::Clears,
};
use crate::Refusal;

/// The longest name of a producer. The log remembers every one.
const PRODUCER_BYTES: usize = 256;
/// The longest checkpoint. The log remembers each producer's latest.
const CHECKPOINT_BYTES: usize = 4 << 10;
/// The longest history, which is as much as an address can hold.
const HISTORY_BYTES: usize = 64 << 10;
/// The most transactions in a batch. A body has room for more only if they have no rows, and their entry would outgrow it.
const BATCH_TRANSACTIONS: usize = 4 << 20;
/// The largest entry. Only numbers in documents can take a body there, as `1e20` has 21 digits in canonical form.
const ENTRY_BYTES: usize = 128 << 20;

/// What a body holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum BodyKind {
    Transaction,
    Batch,
}

impl BodyKind {
    /// The last segment of the path to which it is posted.
    pub(crate) fn endpoint(self) -> &'static str {
        match self {
            BodyKind::Transaction => "transactions",
            BodyKind::Batch => "batches",
        }
    }
}

/// What a body says.
#[derive(Debug, PartialEq)]
pub(crate) struct Write {
    pub(crate) batch: Batch,
    /// That of the positions that it names. It is not logged.
    pub(crate) history: Option<String>,
    /// The history of its producer's write before it. Nor is that logged.
    pub(crate) previous: Option<String>,
}

/// Reads a write to a source, by the network of the catalog that has this stamp.
pub(crate) fn parse(
    (network, stamp): (&Network, Option<CatalogStamp>),
    source: &Source,
    body_kind: BodyKind,
    body: &[u8],
) -> Result<Write, Refusal> {
    let refuse = |error: &dyn fmt::Display| Refusal::new(ErrorCode::BadBody, error.to_string());
    let mut json = serde_json::Deserializer::from_str(std::str::from_utf8(body).map_err(|error| refuse(&error))?);
    let mut output = Output { source, batch: BatchBuilder::default(), row: Vec::new(), scope_bytes: 0 };
    (output.batch.catalog, output.batch.is_owned) = (stamp, true);
    let write = Seed(Body { network, body_kind, output: &mut output }).deserialize(&mut json);
    if output.batch.size() > ENTRY_BYTES {
        let detail = format!("with its documents in canonical form, a write may be {}", ByteSize(ENTRY_BYTES as u64));
        return Err(Refusal::at_limit(ErrorCode::BodyTooLarge, "body_bytes", detail));
    }
    let write = write.and_then(|write| json.end().map(|()| write)).map_err(|error| refuse(&error))?;
    if write.batch.size() > network.limits.row_bytes {
        check_row_sizes(&write.batch, network.limits.row_bytes)?;
    }
    Ok(Write { batch: write.batch.for_source(source), ..write })
}

/// A longer row may be deleted, as an earlier build may have taken it.
fn check_row_sizes(batch: &Batch, limit: usize) -> Result<(), Refusal> {
    let text_bytes = |value| if let Value::Symbol(text) = value { text.len() } else { 0 };
    let mut found = false;
    batch.for_each_change(|_, Change { sign, row, .. }| {
        found |= sign == Sign::Insert && row.as_bytes().len() > limit && limit < row.values().map(text_bytes).sum();
    });
    if found {
        let detail = format!("the symbols of a row may come to {}", ByteSize(limit as u64));
        return Err(Refusal::at_limit(ErrorCode::BodyTooLarge, "row_bytes", detail));
    }
    Ok(())
}

/// The batch so far.
struct Output<'a> {
    source: &'a Source,
    batch: BatchBuilder,
    /// The buffer in which one row after another is encoded.
    row: Vec<u8>,
    /// The size of the values by which it clears.
    scope_bytes: usize,
}

impl Output<'_> {
    /// Reads the value of a member of the open transaction.
    fn read<'de, A: MapAccess<'de>>(&mut self, member: Member, members: &mut A) -> Result<(), A::Error> {
        match member {
            Member::Clear => members.next_value_seed(Seed(Clears(self)))?,
            Member::Delete => members.next_value_seed(Seed(Lists(self, Sign::Delete)))?,
            Member::Insert => members.next_value_seed(Seed(Lists(self, Sign::Insert)))?,
            Member::Alone => self.batch.note.alone = small::<_, Option<_>>(members)?.unwrap_or_default(),
            Member::Meta => {
                let CheckedMeta(meta) = members.next_value()?;
                self.batch.note.meta = meta.map(|meta| meta.as_str().to_owned());
            }
            _ => return Err(Error::custom("this member is given for the whole batch")),
        }
        Ok(())
    }
}

#[derive(Deserialize)]
#[serde(transparent)]
struct CheckedMeta(#[serde(deserialize_with = "cutwater_api::Meta::deserialize_checked")] Option<cutwater_api::Meta>);

#[derive(Clone, Copy, Deserialize)]
#[serde(field_identifier, rename_all = "snake_case")]
enum Member {
    Producer,
    Seq,
    Checkpoint,
    Continued,
    Consecutive,
    Follows,
    Heartbeat,
    History,
    Previous,
    Instance,
    Pipeline,
    IfPositions,
    Transactions,
    Meta,
    Alone,
    Clear,
    Delete,
    Insert,
}

/// The members of an object that have come so far.
#[derive(Default)]
struct SeenMembers(u32);

impl SeenMembers {
    fn next<'de, A: MapAccess<'de>>(&mut self, members: &mut A) -> Result<Option<Member>, A::Error> {
        let Some(member) = members.next_key::<Member>()? else { return Ok(None) };
        if self.0 & (1 << member as u8) != 0 {
            return Err(Error::custom("this member comes twice"));
        }
        self.0 |= 1 << member as u8;
        Ok(Some(member))
    }
}

struct Body<'a, 'b> {
    network: &'a Network,
    body_kind: BodyKind,
    output: &'a mut Output<'b>,
}

impl<'de> Visitor<'de> for Body<'_, '_> {
    type Value = Write;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.body_kind {
            BodyKind::Transaction => "a transaction: an object with `insert` or `delete`",
            BodyKind::Batch => "a batch: an object with `transactions`",
        })
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Write, A::Error> {
        let Body { network, body_kind, output } = self;
        let (mut header, mut producer, mut seq, mut seen) = (Header::default(), None, None, SeenMembers::default());
        let (mut is_consecutive, mut history, mut instance) = (false, None::<String>, None::<String>);
        let (mut pipeline, mut previous) = (None, None::<String>);
        while let Some(member) = seen.next(&mut members)? {
            match (member, body_kind) {
                (Member::Producer, _) => producer = small(&mut members)?,
                (Member::History, _) => history = small(&mut members)?,
                (Member::Previous, _) => previous = small(&mut members)?,
                (Member::Instance, _) => instance = small(&mut members)?,
                (Member::Pipeline, _) => pipeline = small(&mut members)?,
                (Member::Seq, _) => seq = small(&mut members)?,
                (Member::Checkpoint, _) => header.checkpoint = small(&mut members)?,
                (Member::Continued, _) => header.continued = small::<_, Option<_>>(&mut members)?.unwrap_or_default(),
                (Member::Heartbeat, _) => {
                    output.batch.is_heartbeat = small::<_, Option<_>>(&mut members)?.unwrap_or_default()
                }
                (Member::Consecutive, _) => is_consecutive = small::<_, Option<_>>(&mut members)?.unwrap_or_default(),
                (Member::IfPositions, _) => {
                    for (source, position) in members.next_value_seed(Seed(Positions(network)))? {
                        if network.sources[source.0].name != output.source.name {
                            return Err(Error::custom("`if_positions` may name only the source that is written to"));
                        }
                        output.batch.require_position(position);
                    }
                }
                (Member::Follows, _) => header.follows = members.next_value_seed(Seed(Positions(network)))?,
                (Member::Transactions, BodyKind::Batch) => members.next_value_seed(Seed(Transactions(output)))?,
                (Member::Transactions, _) => return Err(Error::custom("a batch is posted to `batches`")),
                (_, BodyKind::Transaction) => output.read(member, &mut members)?,
                (Member::Meta | Member::Alone, BodyKind::Batch) => {
                    return Err(Error::custom("`meta` and `alone` are given for each of a batch's `transactions`"));
                }
                (_, BodyKind::Batch) => {
                    return Err(Error::custom("the changes of a batch are within its `transactions`"));
                }
            }
        }
        if body_kind == BodyKind::Transaction {
            output.batch.end_transaction();
        }
        header.idempotency_key = match (producer, seq) {
            (Some(producer), Some(seq)) => Some(IdempotencyKey { producer, seq }),
            (None, None) => None,
            _ => return Err(Error::custom("`producer` and `seq` make a retry safe only together")),
        };
        if is_consecutive {
            if header.idempotency_key.is_none() {
                return Err(Error::custom("a write is `consecutive` by its `producer` and `seq`, and there are none"));
            }
            output.batch.require_consecutive();
        }
        if let Some(instance) = instance {
            if header.idempotency_key.is_none() {
                return Err(Error::custom("an `instance` is one of a `producer`, and there is none"));
            }
            output.batch.set_instance(NonZeroU64::MIN | digest(&instance));
        }
        if let Some(Pipelined { id, unanswered }) = pipeline {
            if header.idempotency_key.is_none() {
                return Err(Error::custom("a `pipeline` is one of a `producer`, and there is none"));
            }
            if unanswered > Pipelined::MAX_UNANSWERED {
                return Err(Error::custom(format!("at most {} writes may be `unanswered`", Pipelined::MAX_UNANSWERED)));
            }
            output.batch.set_pipelined(batch::Pipelined { id: digest(&id), unanswered });
        }
        if history.iter().chain(&previous).any(|history| history.len() > HISTORY_BYTES) {
            return Err(Error::custom(format!("a `history` may be {HISTORY_BYTES} bytes")));
        }
        check_header(&header, output.batch.count()).map_err(Error::custom)?;
        let batch = std::mem::take(&mut output.batch).finish(header);
        if batch.header().continued && batch.has_alone() {
            return Err(Error::custom(
                "a write that is `continued` appears with what follows it, so it cannot be `alone`",
            ));
        }
        Ok(Write { batch, history, previous })
    }
}

fn digest(text: &str) -> u64 {
    u64::from_le_bytes(*Sha256::digest(text).first_chunk().expect("a digest is longer"))
}

fn wrong_count() -> String {
    format!("a batch has from 1 to {BATCH_TRANSACTIONS} `transactions`")
}

/// Whether a batch of so many transactions may have this header.
fn check_header(header: &Header, count: usize) -> Result<(), String> {
    Err(match (&header.idempotency_key, &header.checkpoint) {
        _ if count == 0 => wrong_count(),
        (Some(idempotency_key), _) if idempotency_key.producer.len() > PRODUCER_BYTES => {
            format!("a producer's name may be {PRODUCER_BYTES} bytes")
        }
        (Some(idempotency_key), _) if idempotency_key.seq.checked_add(count as u64 - 1).is_none() => {
            "the last transaction's `seq` would not fit in 64 bits".into()
        }
        (Some(idempotency_key), _) if header.continued && idempotency_key.seq.checked_add(count as u64).is_none() => {
            "a `continued` write must leave a `seq` for the write that ends its transaction".into()
        }
        (_, Some(checkpoint)) if checkpoint.len() > CHECKPOINT_BYTES => {
            format!("a checkpoint may be {CHECKPOINT_BYTES} bytes")
        }
        (None, Some(_)) => "a `checkpoint` is kept for a `producer`, and there is none".into(),
        (None, _) if header.continued => "a write is `continued` by its `producer`, and there is none".into(),
        _ => return Ok(()),
    })
}

struct Transactions<'a, 'b>(&'a mut Output<'b>);

impl<'de> Visitor<'de> for Transactions<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array of transactions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut transactions: A) -> Result<(), A::Error> {
        loop {
            match transactions.next_element_seed(Seed(Transaction(self.0))) {
                Ok(Some(())) if self.0.batch.count() == BATCH_TRANSACTIONS => return Err(Error::custom(wrong_count())),
                Ok(Some(())) => self.0.batch.end_transaction(),
                Ok(None) => return Ok(()),
                Err(error) => {
                    return Err(Error::custom(format_args!("transactions[{}]: {error}", self.0.batch.count())));
                }
            }
        }
    }
}

/// One transaction of a batch.
struct Transaction<'a, 'b>(&'a mut Output<'b>);

impl<'de> Visitor<'de> for Transaction<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a transaction: an object with `insert` or `delete`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        let mut seen = SeenMembers::default();
        while let Some(member) = seen.next(&mut members)? {
            self.0.read(member, &mut members)?;
        }
        Ok(())
    }
}

/// A key that must be the name of something.
struct Name<F>(&'static str, F);

impl<T, F: FnOnce(&str) -> Option<T>> Visitor<'_> for Name<F> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a name")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<T, E> {
        self.1(name).ok_or_else(|| E::custom(format_args!("{} `{name}`", self.0)))
    }
}

struct Positions<'a>(&'a Network);

impl<'de> Visitor<'de> for Positions<'_> {
    type Value = Vec<(SourceId, Position)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object with a position for each source")
    }

    fn visit_unit<E: Error>(self) -> Result<Self::Value, E> {
        Ok(Vec::new())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let mut follows = Vec::new();
        let find = |name: &str| self.0.source_named(name);
        while let Some(source) = members.next_key_seed(Seed(Name("there is no source", find)))? {
            let place = follows.binary_search_by_key(&source, |&(other, _)| other).err();
            follows
                .insert(place.ok_or_else(|| Error::custom("this name comes twice"))?, (source, small(&mut members)?));
        }
        Ok(follows)
    }
}

/// What a transaction deletes, or what it inserts.
struct Lists<'a, 'b>(&'a mut Output<'b>, Sign);

impl<'de> Visitor<'de> for Lists<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object with rows for each relation")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<(), A::Error> {
        let Lists(Output { source, batch, row, .. }, sign) = self;
        let find = |name: &str| source.relation_named(name);
        while let Some(index) = members.next_key_seed(Seed(Name("this source has no relation", find)))? {
            if batch.has_list(sign, index) {
                return Err(Error::custom("this name comes twice"));
            }
            let (relation, key) = (&source.relations[index], source.keys.get(&index).map(Vec::as_slice));
            if let Some(key) = key {
                batch.declare_key(index, key);
            }
            let (required, room) = (source.required_columns(index), ENTRY_BYTES.saturating_sub(batch.size()));
            batch.push_list(sign, index, |list| {
                let most = list.size() + room;
                members.next_value_seed(Seed(Rows { relation, required, key, sign, list, most, row }))
            })?;
        }
        Ok(())
    }
}

struct Rows<'a> {
    relation: &'a Relation,
    required: usize,
    key: Option<&'a [usize]>,
    sign: Sign,
    list: &'a mut Packer,
    /// The size to which that may grow.
    most: usize,
    row: &'a mut Vec<u8>,
}

impl<'de> Visitor<'de> for Rows<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "an array of rows of `{}`", self.relation.name)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut rows: A) -> Result<(), A::Error> {
        let (deleted_by, replaced_by) = if self.sign == Sign::Delete { (self.key, None) } else { (None, self.key) };
        let mut keys = HashSet::new();
        while rows.next_element_seed(Seed(Columns(self.relation, self.row, deleted_by, self.required)))?.is_some() {
            let row = Row::from_bytes(self.row);
            if let Some(columns) = replaced_by {
                let mut key = Vec::new();
                row.project(columns, &mut key);
                if let Some(key) = keys.replace(key) {
                    let (name, key) = (&self.relation.name, format!("{:?}", Row::from_bytes(&key)));
                    return Err(Error::custom(format_args!("two inserts into `{name}` have the key {key:.200}")));
                }
            }
            self.list.push(self.sign, row);
            self.row.clear();
            if self.list.size() > self.most {
                return Err(Error::custom("the write is too large"));
            }
        }
        Ok(())
    }
}

/// Encodes one row, which must have so many of its columns. If it is deleted by a key, its other columns may be null.
struct Columns<'a>(&'a Relation, &'a mut Vec<u8>, Option<&'a [usize]>, usize);

impl<'de> Visitor<'de> for Columns<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |(index, column): (usize, &Column)| format!("{}: {}", column.name, self.0.type_name(index));
        let columns: Vec<_> = self.0.columns.iter().enumerate().map(describe).collect();
        write!(f, "a row of {}({})", self.0.name, columns.join(", "))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut values: A) -> Result<(), A::Error> {
        for index in 0..self.0.columns.len() {
            let may_be_null = self.2.is_some_and(|key| !key.contains(&index));
            if values.next_element_seed(Cell(self.0, index, self.1, may_be_null))?.is_none() {
                return if index < self.3 { Err(Error::invalid_length(index, &self)) } else { Ok(()) };
            }
        }
        match values.next_element()? {
            Some(IgnoredAny) => Err(Error::invalid_value(Unexpected::Other("too many columns"), &self)),
            None => Ok(()),
        }
    }
}

/// Encodes the value of one column, which may be a null that matches anything, or not.
struct Cell<'a>(&'a Relation, usize, &'a mut Vec<u8>, bool);

impl<'de> DeserializeSeed<'de> for Cell<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, value: D) -> Result<(), D::Error> {
        if !self.0.json_columns.contains(&self.1) {
            return value.deserialize_any(self);
        }
        let text = cutwater_api::RawJson::deserialize(value)?.get();
        if self.3 && text == "null" {
            return self.visit_unit();
        }
        let refuse = |why| Error::custom(format_args!("in {}.{}, {why}", self.0.name, self.column().name));
        Value::from(&*json::canonical(text.as_bytes()).map_err(refuse)?).encode(self.2);
        Ok(())
    }
}

impl Cell<'_> {
    fn column(&self) -> &Column {
        &self.0.columns[self.1]
    }

    fn put<E: Error>(self, kind: Type, value: Value<'_>, found: Unexpected<'_>) -> Result<(), E> {
        if self.column().kind != kind {
            return Err(E::invalid_type(found, &self));
        }
        value.encode(self.2);
        Ok(())
    }
}

impl Visitor<'_> for Cell<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let wanted = if self.column().kind == Type::Symbol { "a string" } else { "a signed integer of 64 bits" };
        write!(f, "{wanted} for {}.{}", self.0.name, self.column().name)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        self.put(Type::Symbol, text.into(), Unexpected::Other("string"))
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        if !self.3 {
            return Err(E::invalid_type(Unexpected::Unit, &self));
        }
        Value::NULL.encode(self.2);
        Ok(())
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<(), E> {
        self.put(Type::Number, number.into(), Unexpected::Signed(number))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<(), E> {
        let signed = i64::try_from(number).map_err(|_| E::invalid_value(Unexpected::Unsigned(number), &self))?;
        self.visit_i64(signed)
    }
}

#[cfg(test)]
mod tests;
