//! Turns text in the database's encoding into UTF-8.
//!
//! Postgres would do so itself, but fails a whole `COPY` or stream at one character that Unicode lacks. So rows come as they
//! are stored, and Postgres is asked once for each character. One without an equivalent makes only its own row a bad one.
//!
//! Some encodings have several codes for one character. A key may have only the one that it converts back to, or two keys
//! could become one row.

use std::borrow::Cow;

use anyhow::{Context, Result};
use foldhash::HashMap;

use super::{
    connection::{Connection, has_sqlstate, literal},
    table::Cell,
};
use crate::{Column, Relation};

/// Those of a character without an equivalent, and of bytes that are no character.
const UNCONVERTIBLE_SQLSTATES: [&str; 2] = ["22P05", "22021"];
/// Marks such a character. No UTF-8 has this byte, so no column takes the value.
const NOT_UTF_8: u8 = 0xff;
/// Marks a key with a code that its character does not convert back to. No UTF-8 has this byte either.
pub(super) const SECOND_CODE: u8 = 0xfe;
/// The first byte of the marks in `EUC_JIS_2004`. Some letters have another code together with one of those.
const COMBINING_ROW: u8 = 0xab;
/// The fixed parts of `pgoutput`'s message `Relation`, in bytes.
const BEFORE_SCHEMA: usize = 5;
const BEFORE_FIRST_COLUMN: usize = 4;
const BETWEEN_COLUMNS: usize = 9;

pub(super) struct Encoding {
    /// As Postgres calls it.
    name: String,
    /// The UTF-8 of each character that has come so far.
    characters: HashMap<Vec<u8>, Vec<u8>>,
    /// Whether each code that has come in a key converts back to itself.
    reversible: HashMap<Vec<u8>, bool>,
}

impl Encoding {
    pub(super) fn of_database(sql: &mut Connection) -> Result<Encoding> {
        let [name] = sql.query("SHOW server_encoding")?.remove(0);
        Ok(Encoding { name, characters: HashMap::default(), reversible: HashMap::default() })
    }

    /// Whether it has several codes for any character.
    pub(super) fn has_second_codes(&self) -> bool {
        matches!(&*self.name, "EUC_JP" | "EUC_JIS_2004" | "EUC_TW")
    }

    /// Its name, quoted for SQL.
    pub(super) fn literal(&self) -> String {
        literal(&self.name)
    }

    /// `SQL_ASCII` says nothing of its bytes, which are taken for UTF-8.
    pub(super) fn decode<'a>(&mut self, sql: &mut Connection, text: Cow<'a, [u8]>) -> Result<Cow<'a, [u8]>> {
        if matches!(&*self.name, "UTF8" | "SQL_ASCII") || text.is_ascii() {
            return Ok(text);
        }
        let (mut decoded, mut rest) = (Vec::with_capacity(text.len()), &*text);
        while let Some(&first) = rest.first() {
            let character;
            (character, rest) = rest.split_at(self.character_bytes(first).min(rest.len()));
            if first.is_ascii() {
                decoded.push(first);
            } else if let Some(known) = self.characters.get(character) {
                decoded.extend(known);
            } else {
                let converted = self.ask(sql, character)?;
                decoded.extend(&converted);
                self.characters.insert(character.into(), converted);
            }
        }
        Ok(decoded.into())
    }

    /// Takes a cell for each column of the relation.
    pub(super) fn decode_cells<'a>(
        &mut self,
        sql: &mut Connection,
        relation: &Relation,
        cells: impl Iterator<Item = Cell<'a>>,
    ) -> Result<Vec<Option<Cow<'a, [u8]>>>> {
        let mut decode = |text: &'a [u8], column: &Column| {
            if column.is_key && self.has_second_codes() && !self.converts_back(sql, text)? {
                return Ok([&[SECOND_CODE], hex(text).as_bytes()].concat().into());
            }
            self.decode(sql, text.into())
        };
        cells.zip(&relation.columns).map(|(cell, column)| cell.map(|text| decode(text, column)).transpose()).collect()
    }

    fn converts_back(&mut self, sql: &mut Connection, text: &[u8]) -> Result<bool> {
        let (mut previous, mut start) = (0, 0);
        while let Some(&first) = text.get(start) {
            let end = text.len().min(start + self.character_bytes(first));
            let may_combine = first == COMBINING_ROW && self.name == "EUC_JIS_2004";
            if !first.is_ascii() && !self.is_reversible(sql, &text[if may_combine { previous } else { start }..end])? {
                return Ok(false);
            }
            (previous, start) = (start, end);
        }
        Ok(true)
    }

    /// A code without any equivalent passes, as [`Encoding::decode`] marks that.
    fn is_reversible(&mut self, sql: &mut Connection, code: &[u8]) -> Result<bool> {
        if !self.reversible.contains_key(code) {
            let is_reversible = self.decode(sql, code.into())?.contains(&NOT_UTF_8)
                || sql.exists(&format!(
                    "SELECT 1 FROM decode('{}', 'hex') code WHERE convert(convert(code, {1}, 'UTF8'), 'UTF8', {1}) = code",
                    hex(code),
                    self.literal()
                ))?;
            self.reversible.insert(code.into(), is_reversible);
        }
        Ok(self.reversible[code])
    }

    /// A message `Relation` with the names of its schema, table and columns in UTF-8, as the parser takes no others.
    pub(super) fn decode_relation(&mut self, sql: &mut Connection, mut message: &[u8]) -> Result<Vec<u8>> {
        let (mut decoded, mut gaps) = (Vec::new(), [BEFORE_SCHEMA, 0, BEFORE_FIRST_COLUMN].into_iter());
        while let Some((fixed, rest)) = message.split_at_checked(gaps.next().unwrap_or(BETWEEN_COLUMNS)) {
            let end = rest.iter().position(|&byte| byte == 0).context("Postgres has sent part of a name")?;
            decoded.extend(fixed);
            decoded.extend(&*self.decode(sql, rest[..=end].into())?);
            message = &rest[end + 1..];
        }
        decoded.extend(message);
        Ok(decoded)
    }

    /// Of the encodings that a database can have and that convert to UTF-8, only the EUC family has longer characters.
    fn character_bytes(&self, first: u8) -> usize {
        match first {
            _ if first.is_ascii() || !self.name.starts_with("EUC_") => 1,
            0x8e if self.name == "EUC_TW" => 4,
            0x8f => 3,
            _ => 2,
        }
    }

    fn ask(&self, sql: &mut Connection, character: &[u8]) -> Result<Vec<u8>> {
        let hex = hex(character);
        match sql.query(&format!("SELECT convert_from(decode('{hex}', 'hex'), {})", self.literal())) {
            Ok(rows) => Ok(rows.into_iter().flat_map(|[text]| text.into_bytes()).collect()),
            Err(error) if UNCONVERTIBLE_SQLSTATES.iter().any(|sqlstate| has_sqlstate(&error, sqlstate)) => {
                Ok([&[NOT_UTF_8], hex.as_bytes()].concat())
            }
            Err(error) => Err(error),
        }
    }
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
