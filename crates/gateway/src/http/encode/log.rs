//! A source's log as JSON: a line for each transaction, as it was sent, with its position.
//!
//! It is written as its pages come, and may stop anywhere. Only a whole transaction ends with a newline.

use std::sync::Arc;

use cutwater_protocol::{
    Position, format_time,
    log::{
        IdempotencyKey, Scope,
        batch::{Header, Note},
        pages::{Inclusion, Inclusions, Item, Page, Parser},
    },
};
use cutwater_rows::{Row, Sign};
use cutwater_topology::{Catalog, Declaration, SourceId};

use super::json::{RowEncoder, put_cell, put_each, put_json, put_key, put_meta};

pub(crate) struct LogEncoder {
    pub(crate) catalog: Arc<Catalog>,
    source: SourceId,
    /// That of the last transaction that has begun.
    position: u64,
    parser: Parser,
    /// Those of the last page.
    cuts: Inclusions,
    /// Whether every transaction is given its cut, and not only those with `meta` or `alone`.
    pub(crate) names_all_cuts: bool,
    /// The sign of the relation that is open, and its rows.
    list: Option<Sign>,
    rows: RowEncoder,
}

impl LogEncoder {
    pub(crate) fn new(catalog: Arc<Catalog>, source: SourceId, Position(position): Position) -> Self {
        LogEncoder {
            catalog,
            source,
            position,
            parser: Parser::default(),
            cuts: Inclusions::default(),
            names_all_cuts: false,
            list: None,
            rows: RowEncoder::default(),
        }
    }

    pub(crate) fn feed(&mut self, page: Page) {
        self.parser.feed(page.bytes);
        self.cuts = page.cuts;
    }

    /// Writes until `out` is long enough. Returns false if it needs another page before that, and `None` if the log names
    /// a source or a relation that the catalog has yet to get.
    pub(crate) fn render(&mut self, out: &mut Vec<u8>, limit_bytes: usize) -> Option<bool> {
        while out.len() < limit_bytes && !self.rows.render(out, limit_bytes) {
            match self.parser.take() {
                Some(Item::Begin(header, clears, note)) => self.begin(out, header, &clears, note)?,
                Some(Item::Relation(sign, relation)) => self.enter(out, sign, relation)?,
                Some(Item::Rows(bytes)) => self.rows.feed(bytes),
                Some(Item::End) => out.extend_from_slice(if self.list.take().is_some() { b"]}}\n" } else { b"}\n" }),
                None => return Some(false),
            }
        }
        Some(true)
    }

    fn begin(&mut self, out: &mut Vec<u8>, header: Header, clears: &[Scope], note: Note) -> Option<()> {
        let Header { idempotency_key, follows, checkpoint, continued } = header;
        self.position += 1;
        out.extend_from_slice(b"{\"position\":");
        put_json(out, &self.position);
        if let Some(Inclusion { cut, time, .. }) = self.cuts.of(Position(self.position))
            && (self.names_all_cuts || note != Note::default())
        {
            out.extend_from_slice(b",\"cut\":");
            put_json(out, &cut);
            out.extend_from_slice(b",\"time\":");
            put_json(out, &format_time(time));
        }
        if let Some(IdempotencyKey { producer, seq }) = idempotency_key {
            out.extend_from_slice(b",\"producer\":");
            put_json(out, &producer);
            out.extend_from_slice(b",\"seq\":");
            put_json(out, &seq);
        }
        if let Some(checkpoint) = checkpoint {
            out.extend_from_slice(b",\"checkpoint\":");
            put_json(out, &checkpoint);
        }
        if continued {
            out.extend_from_slice(b",\"continued\":true");
        }
        if note.alone {
            out.extend_from_slice(b",\"alone\":true");
        }
        put_meta(out, note.meta.as_deref());
        if !follows.is_empty() {
            out.extend_from_slice(b",\"follows\":{");
            let named = follows.iter().map(|&(other, position)| Some((self.catalog.source_name(other)?, position)));
            put_each(out, &named.collect::<Option<Vec<_>>>()?, |out, (name, position)| {
                put_key(out, name);
                put_json(out, position);
            });
            out.push(b'}');
        }
        if !clears.is_empty() {
            let declared = clears.iter().map(|it| Some((self.catalog.declaration(self.source, it.relation)?, it)));
            out.extend_from_slice(b",\"clear\":[");
            put_each(out, declared.collect::<Option<Vec<_>>>()?, put_clear);
            out.push(b']');
        }
        Some(())
    }

    fn enter(&mut self, out: &mut Vec<u8>, sign: Sign, relation: usize) -> Option<()> {
        out.extend_from_slice(match (self.list.replace(sign), sign) {
            (None, Sign::Delete) => b",\"delete\":{",
            (None, Sign::Insert) => b",\"insert\":{",
            (Some(Sign::Delete), Sign::Insert) => b"]},\"insert\":{",
            (Some(_), _) => b"],",
        });
        let declared = self.catalog.declaration(self.source, relation)?;
        put_key(out, &declared.name);
        self.rows.set_json_columns(&declared.json_columns);
        out.push(b'[');
        self.rows.begin_list();
        Some(())
    }
}

fn put_clear(out: &mut Vec<u8>, (relation, scope): (&Declaration, &Scope)) {
    if scope.is_whole() {
        return put_json(out, &relation.name);
    }
    out.extend_from_slice(b"{\"relation\":");
    put_json(out, &relation.name);
    out.extend_from_slice(b",\"where\":{");
    put_each(out, Row::from_bytes(&scope.prefix).values().enumerate(), |out, (column, value)| {
        put_key(out, &relation.columns[column].name);
        put_cell(out, value, relation.json_columns.contains(&column));
    });
    out.extend_from_slice(b"}}");
}
