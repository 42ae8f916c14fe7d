//! A source's log as it is read back: its transactions' encodings end to end, in pages that may end anywhere.
//!
//! A transaction may be 64 MiB. Neither the log server nor a reader should hold that for one client, so a page has the
//! size that was asked for, and a [`Parser`] goes on from one page to the next. It keeps no rows.

use bytes::{Buf, Bytes};
use cutwater_rows::Sign;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Cut, Mark, Position,
    log::{
        Scope,
        batch::{Header, Note},
    },
};

/// Where a page begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageToken {
    /// The last transaction that has been read whole.
    pub after: Position,
    /// How many bytes of the next transaction have been read.
    pub offset: usize,
    /// That of the last transaction of which anything has been read. A log that was put back uses its positions again.
    pub mark: Option<Mark>,
}

impl PageToken {
    /// The start of the transaction after this position.
    pub fn after(position: Position) -> PageToken {
        PageToken { after: position, offset: 0, mark: None }
    }

    /// The position of the last transaction that lies wholly before it.
    pub fn position(self) -> Position {
        self.after
    }

    /// The position of the last transaction that begins before it.
    pub fn begun(self) -> Position {
        Position(self.after.0 + u64::from(self.offset > 0))
    }
}

/// Some of a log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Empty only at the log's end, or if no transaction was wanted.
    pub bytes: Bytes,
    /// Where the next page begins.
    pub next: PageToken,
    /// Those at which its transactions took effect.
    pub cuts: Inclusions,
}

/// The transactions of one source that are new in one cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inclusion {
    /// The source's position in the cut before.
    pub after: Position,
    /// Its position in this one.
    pub through: Position,
    /// The cut.
    pub cut: Cut,
    /// When it was taken, in milliseconds since 1970.
    pub time: u64,
}

/// Some cuts at which a source has moved, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inclusions(pub Vec<Inclusion>);

impl Inclusions {
    /// That of a transaction. There is none while it waits for a cut, and once that cut is below the floor.
    pub fn of(&self, position: Position) -> Option<Inclusion> {
        self.0.get(self.0.partition_point(|it| it.through < position)).copied().filter(|it| it.after < position)
    }
}

/// Some of a [`Transaction`](crate::log::Transaction), in the order of its fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// It begins, and clears these.
    Begin(Header, Vec<Scope>, Note),
    /// The rows that follow are deleted from, or inserted into, the relation with this index.
    Relation(Sign, usize),
    /// Some bytes of those rows, for an [`Unpacker`](cutwater_rows::Unpacker).
    Rows(Bytes),
    /// It ends.
    End,
}

/// Turns pages into items.
#[derive(Debug, Default)]
pub struct Parser {
    bytes: Bytes,
    /// The list of relations that it is in, with how many are left once that is known. `None` between transactions.
    list: Option<(Sign, Option<usize>)>,
    /// How many bytes are left of a relation's rows.
    rows: usize,
}

impl Parser {
    /// Takes the bytes of the next page.
    pub fn feed(&mut self, page: Bytes) {
        self.bytes = if self.bytes.is_empty() { page } else { [&self.bytes[..], &page].concat().into() };
    }

    /// The next item, unless that needs another page.
    pub fn take(&mut self) -> Option<Item> {
        if self.rows > 0 {
            let rows = self.bytes.split_to(self.rows.min(self.bytes.len()));
            self.rows -= rows.len();
            return (!rows.is_empty()).then_some(Item::Rows(rows));
        }
        let (list, item) = match self.list {
            None => (
                Some((Sign::Delete, None)),
                Some(self.decode().map(|(header, clears, note)| Item::Begin(header, clears, note))?),
            ),
            Some((sign, None)) => (Some((sign, Some(self.decode()?))), None),
            Some((Sign::Delete, Some(0))) => (Some((Sign::Insert, None)), None),
            Some((Sign::Insert, Some(0))) => (None, Some(Item::End)),
            Some((sign, Some(left))) => {
                let relation;
                (relation, self.rows) = self.decode()?;
                (Some((sign, Some(left - 1))), Some(Item::Relation(sign, relation)))
            }
        };
        self.list = list;
        item.or_else(|| self.take())
    }

    fn decode<T: DeserializeOwned>(&mut self) -> Option<T> {
        let (value, rest) = match postcard::take_from_bytes(&self.bytes) {
            Err(postcard::Error::DeserializeUnexpectedEnd) => return None,
            decoded => decoded.expect("an entry that a leader wrote and a checksum kept"),
        };
        self.bytes.advance(self.bytes.len() - rest.len());
        Some(value)
    }
}
