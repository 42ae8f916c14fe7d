//! Encodes a batch, one transaction after another.

use std::{collections::BTreeMap, num::NonZeroU64, ops::Range};

use cutwater_rows::{Changes, Sign, packed::Packer};
use cutwater_topology::CatalogStamp;

use super::{Batch, END_BYTES, Header, Note, Pipelined, Preamble, put};
use crate::{
    Position,
    log::{Scope, Transaction},
};

/// A [`Batch`] under construction. Its buffers serve one transaction after another.
#[derive(Debug, Default)]
pub struct BatchBuilder {
    ends: Vec<u8>,
    transactions: Vec<u8>,
    clears: Vec<(usize, Scope)>,
    keys: BTreeMap<usize, Vec<usize>>,
    is_consecutive: bool,
    instance: Option<NonZeroU64>,
    pipelined: Option<Pipelined>,
    if_position: Option<Position>,
    /// Whether each closed transaction begins with a note, as one of them has needed.
    has_notes: bool,
    /// See [`Preamble::is_heartbeat`].
    pub is_heartbeat: bool,
    /// See [`Preamble::catalog`].
    pub catalog: Option<CatalogStamp>,
    /// See [`Preamble::is_owned`].
    pub is_owned: bool,
    /// That of the open transaction.
    pub note: Note,
    /// The lists of the open transaction, in the order in which they came, and their rows end to end.
    lists: Vec<List>,
    rows: Packer,
}

/// The rows that a transaction deletes from one relation, or inserts into it.
#[derive(Debug)]
struct List {
    sign: Sign,
    relation: usize,
    rows: Range<usize>,
}

impl BatchBuilder {
    /// Has the open transaction empty a relation or some of one, before its deletes and inserts.
    pub fn clear(&mut self, scope: impl Into<Scope>) {
        self.clears.push((self.count(), scope.into()));
    }

    /// How many times its transactions clear a relation.
    pub fn clears(&self) -> usize {
        self.clears.len()
    }

    /// Notes a relation's key. Every batch that changes such a relation must.
    pub fn declare_key(&mut self, relation: usize, columns: &[usize]) {
        self.keys.entry(relation).or_insert_with(|| columns.to_vec());
    }

    /// Has the batch apply only if its first `seq` directly follows its producer's latest.
    pub fn require_consecutive(&mut self) {
        self.is_consecutive = true;
    }

    /// Says which of the writers that share the producer's name sends the batch.
    pub fn set_instance(&mut self, instance: NonZeroU64) {
        self.instance = Some(instance);
    }

    /// Gives the batch a place in a pipeline.
    pub fn set_pipelined(&mut self, place: Pipelined) {
        self.pipelined = Some(place);
    }

    /// Has the batch apply only if no transaction after this position has changed its source.
    pub fn require_position(&mut self, position: Position) {
        self.if_position = Some(position);
    }

    /// Whether the open transaction has such a list.
    pub fn has_list(&self, sign: Sign, relation: usize) -> bool {
        self.lists.iter().any(|list| (list.sign, list.relation) == (sign, relation))
    }

    /// Adds a list to the open transaction, with the rows that `fill` pushes. Lists may come in any order.
    pub fn push_list<T>(&mut self, sign: Sign, relation: usize, fill: impl FnOnce(&mut Packer) -> T) -> T {
        let start = self.rows.size();
        let result = fill(&mut self.rows);
        self.lists.push(List { sign, relation, rows: start..self.rows.size() });
        result
    }

    /// Closes the open transaction, which may be empty.
    pub fn end_transaction(&mut self) {
        if !self.has_notes && self.note != Note::default() {
            self.insert_empty_notes();
        }
        if self.has_notes {
            put(&mut self.transactions, &std::mem::take(&mut self.note));
        }
        self.lists.sort_by_key(|list| (list.sign, list.relation));
        let (deletes, inserts) = self.lists.split_at(self.lists.partition_point(|list| list.sign == Sign::Delete));
        for lists in [deletes, inserts] {
            put(&mut self.transactions, &lists.len());
            for List { relation, rows, .. } in lists {
                put(&mut self.transactions, &(relation, rows.len()));
                self.transactions.extend_from_slice(&self.rows.as_bytes()[rows.clone()]);
            }
        }
        self.push_end();
        self.lists.clear();
        self.rows.clear();
    }

    fn push_end(&mut self) {
        let end = u32::try_from(self.transactions.len()).expect("a batch is far smaller than 4 GiB");
        self.ends.extend_from_slice(&end.to_le_bytes());
    }

    /// Puts one before each closed transaction.
    fn insert_empty_notes(&mut self) {
        self.has_notes = true;
        let (ends, bare, mut start) = (std::mem::take(&mut self.ends), std::mem::take(&mut self.transactions), 0);
        for &end in ends.as_chunks().0 {
            let end = u32::from_le_bytes(end) as usize;
            put(&mut self.transactions, &Note::default());
            self.transactions.extend_from_slice(&bare[std::mem::replace(&mut start, end)..end]);
            self.push_end();
        }
    }

    /// Adds a whole transaction, given each relation's rows.
    pub fn push_transaction(&mut self, deletes: &[(usize, Changes)], inserts: &[(usize, Changes)]) {
        for (sign, lists) in [(Sign::Delete, deletes), (Sign::Insert, inserts)] {
            for (relation, changes) in lists {
                self.push_list(sign, *relation, |rows| rows.append(changes));
            }
        }
        self.end_transaction();
    }

    /// How many transactions have been closed.
    pub fn count(&self) -> usize {
        self.ends.len() / END_BYTES
    }

    /// The bytes of those, and of the open one's rows.
    pub fn size(&self) -> usize {
        self.ends.len() + self.transactions.len() + self.rows.size()
    }

    /// The batch of those transactions, of which there must be one at least.
    pub fn finish(self, header: Header) -> Batch {
        assert!(self.count() > 0, "a batch has a transaction");
        let preamble = Preamble {
            is_owned: self.is_owned && header.idempotency_key.is_some(),
            header,
            count: self.count(),
            clears: self.clears.into(),
            keys: self.keys,
            is_consecutive: self.is_consecutive,
            instance: self.instance,
            pipelined: self.pipelined,
            if_position: self.if_position,
            has_notes: self.has_notes,
            is_heartbeat: self.is_heartbeat,
            catalog: self.catalog,
            ..Preamble::default()
        };
        let front = preamble.encode();
        drop(self.rows);
        Batch::decode([front, self.ends, self.transactions].concat().into()).expect("what was just encoded")
    }
}

impl From<Transaction> for Batch {
    fn from(transaction: Transaction) -> Batch {
        let Transaction { idempotency_key, follows, checkpoint, continued, clears, note, deletes, inserts } =
            transaction;
        let mut batch = BatchBuilder { note, is_owned: true, ..BatchBuilder::default() };
        clears.into_iter().for_each(|scope| batch.clear(scope));
        batch.push_transaction(&deletes, &inserts);
        batch.finish(Header { idempotency_key, follows, checkpoint, continued })
    }
}
