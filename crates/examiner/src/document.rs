//! The result of an examination, as JSON that is taken a part at a time.
//!
//! JSON may take six times the bytes of the rows, for which alone the asker is charged. So rows stay encoded until their part is taken.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use cutwater_api::{RelationRows, status};
use cutwater_plan::Column;
use cutwater_protocol::examine::PART_BYTES;
use cutwater_rows::{Changes, Row};
use cutwater_topology::SourceId;

use crate::{scope::to_json, task::Cluster};

#[derive(Default)]
pub(crate) struct Document {
    pieces: VecDeque<Piece>,
}

/// None is empty.
enum Piece {
    Json(Bytes),
    Rows(UnwrittenRows),
}

struct UnwrittenRows {
    /// Those of all rows, one after the other.
    values: Bytes,
    rows: usize,
    columns: usize,
    /// How many values of the first row have been written.
    column: usize,
}

impl From<Vec<u8>> for Document {
    fn from(json: Vec<u8>) -> Document {
        let mut document = Document::default();
        document.push_json(json);
        document
    }
}

impl Document {
    /// A [`RelationRows`].
    pub fn of_rows(cluster: &Cluster, sources: &[SourceId], columns: &[Column], rows: &Changes) -> Document {
        let column = |column: &Column| status::Column { name: column.name.clone(), r#type: column.kind.to_string() };
        let empty = RelationRows {
            cursor: cluster.at.cursor.clone(),
            cut_info: cluster.describe_cut(sources.iter().copied()),
            columns: columns.iter().map(column).collect(),
            rows: [(); 0],
        };
        Document::filled(&serde_json::to_vec(&empty).expect("every document can be encoded"), rows)
    }

    /// Puts rows, sorted, into the empty array with which an object ends.
    fn filled(empty: &[u8], rows: &Changes) -> Document {
        let mut rows = Vec::from_iter(rows.iter().map(|(_, row)| row.as_bytes()));
        rows.sort_unstable_by(|a, b| Row::from_bytes(a).values().cmp(Row::from_bytes(b).values()));
        let mut document = Document::opened(empty, "]}");
        document.push_rows(&rows);
        document.push_json("]}");
        document
    }

    /// Some JSON without its end.
    pub fn opened(json: &[u8], end: &str) -> Document {
        json.strip_suffix(end.as_bytes()).expect("what is left open comes last").to_vec().into()
    }

    pub fn push_json(&mut self, json: impl Into<Bytes>) {
        self.pieces.extend(Some(json.into()).filter(|json| !json.is_empty()).map(Piece::Json));
    }

    /// Adds encoded rows of one relation, with commas between them.
    pub fn push_rows(&mut self, rows: &[&[u8]]) {
        let Some(first) = rows.first() else { return };
        let (values, columns) = (rows.concat().into(), Row::from_bytes(first).values().count());
        self.pieces.push_back(Piece::Rows(UnwrittenRows { values, rows: rows.len(), columns, column: 0 }));
    }

    pub fn append(&mut self, mut other: Document) {
        self.pieces.append(&mut other.pieces);
    }

    /// Takes its front.
    pub fn take_part(&mut self) -> Bytes {
        let mut part = Vec::new();
        while part.len() < PART_BYTES
            && let Some(piece) = self.pieces.front_mut()
        {
            let is_written = match piece {
                Piece::Json(json) => {
                    part.extend_from_slice(&json.split_to(json.len().min(PART_BYTES - part.len())));
                    json.is_empty()
                }
                Piece::Rows(rows) => {
                    rows.write_next(&mut part);
                    rows.rows == 0
                }
            };
            if is_written {
                self.pieces.pop_front();
            }
        }
        let mut part = Bytes::from(part);
        if part.len() > PART_BYTES {
            self.pieces.push_front(Piece::Json(part.split_off(PART_BYTES)));
        }
        part
    }

    /// Whether all has been taken.
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }
}

impl UnwrittenRows {
    /// Writes one value with its punctuation, as even a single row may be large.
    fn write_next(&mut self, json: &mut Vec<u8>) {
        json.push(if self.column == 0 { b'[' } else { b',' });
        let next = Row::from_bytes(&self.values).values().next();
        if let Some(value) = next {
            serde_json::to_writer(&mut *json, &to_json(value)).expect("every value can be encoded");
            self.values.advance(Row::encode([value]).len());
            self.column += 1;
        }
        if self.column == self.columns {
            (self.rows, self.column) = (self.rows - 1, 0);
            json.extend(if self.rows > 0 { &b"],"[..] } else { b"]" });
        }
    }
}

#[cfg(test)]
mod tests {
    use cutwater_rows::{ChangesBuilder, Sign, Value};

    use super::*;

    #[test]
    fn the_parts_add_up_to_the_sorted_rows() {
        let long = "\u{7}é\"".repeat(PART_BYTES);
        let many = Vec::from_iter((-30_000..30_000).map(|n| vec![Value::Number(n << 20), Value::from("")]));
        for rows in [vec![], vec![vec![]], vec![vec![Value::from(&*long); 3]], many] {
            let mut changes = ChangesBuilder::default();
            rows.iter().rev().for_each(|row| changes.push_values(Sign::Insert, row.iter().copied()));
            let mut document = Document::filled(br#"{"rows":[]}"#, &changes.finish());
            let parts = Vec::from_iter(std::iter::from_fn(|| (!document.is_empty()).then(|| document.take_part())));
            let rows = Vec::from_iter(rows.into_iter().map(|row| Vec::from_iter(row.into_iter().map(to_json))));
            assert!(parts.iter().all(|part| (1..=PART_BYTES).contains(&part.len())));
            assert!(parts.concat() == serde_json::to_vec(&serde_json::json!({ "rows": rows })).unwrap());
        }
    }
}
