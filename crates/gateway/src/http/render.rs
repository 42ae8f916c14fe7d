//! Events and answers as JSON, rendered piece by piece.
//!
//! An event may have millions of rows, so none is ever held whole: each piece becomes text as it arrives, and all that
//! is remembered between two pieces is which list of which query is open.
//!
//! In a stream, the text of every piece ends with a line, so that a comment can follow it.

use std::{io::Write, sync::Arc};

use cutwater_network::{Network, SourceId};
use cutwater_node::watch::{Kind, Piece};
use cutwater_rows::{Row, Sign, Value};
use serde::Serialize;

use crate::{Caption, Refusal};

/// What an idle stream carries. It has no blank line, which would end an event that is under way.
pub(super) const COMMENT: &[u8] = b": idle\n";
/// A `data:` line ends with the row that takes it to this size, as many clients limit the length of a line.
const LINE_BYTES: usize = 16 << 10;
/// About what an event takes without its rows.
const HEADING_BYTES: usize = 256;

/// The sources whose positions are named.
pub(super) struct Positions {
    pub(super) network: Arc<Network>,
    pub(super) sources: Vec<SourceId>,
}

impl Positions {
    /// The members `cut`, `time` and `positions`.
    fn put_caption(&self, out: &mut Vec<u8>, caption: &Caption) {
        out.extend_from_slice(b"\"cut\":");
        put_json(out, &caption.cut);
        out.extend_from_slice(b",\"time\":\"");
        out.extend_from_slice(caption.time.as_bytes());
        out.extend_from_slice(b"\",\"positions\":{");
        put_each(out, &self.sources, |out, source| {
            put_key(out, &self.network.sources[source.0].name);
            put_json(out, &caption.point.position(*source));
        });
        out.push(b'}');
    }
}

/// Renders the events of one watch.
pub(super) struct Events {
    positions: Positions,
    queries: Vec<String>,
    /// Whether an event has begun and not ended.
    under_way: bool,
    /// The query and the sign of the last row of that event.
    list: Option<(usize, Sign)>,
}

impl Events {
    pub(super) fn new(positions: Positions, queries: Vec<String>) -> Self {
        Events { positions, queries, under_way: false, list: None }
    }

    pub(super) fn render(&mut self, caption: &Caption, piece: &Piece) -> Vec<u8> {
        let mut out = buffer_for(piece);
        if self.under_way {
            out.extend_from_slice(b"data: ");
        } else {
            self.put_heading(&mut out, caption, piece.kind);
        }
        let mut line_start = 0;
        for run in &piece.runs {
            for (_, row) in run.rows.iter() {
                if out.len() - line_start >= LINE_BYTES {
                    out.extend_from_slice(b"\ndata: ");
                    line_start = out.len();
                }
                self.enter(&mut out, run.query, run.sign);
                put_row(&mut out, row);
            }
        }
        self.under_way = !piece.last;
        if piece.last {
            self.leave(&mut out);
            out.extend_from_slice(b"}}\n");
        }
        out.push(b'\n');
        out
    }

    /// The event that ends the stream. Within another event there can be none, as it would seem to complete that one.
    pub(super) fn render_error(&self, refusal: &Refusal) -> Option<Vec<u8>> {
        (!self.under_way).then(|| {
            let mut out = b"event: error\ndata: ".to_vec();
            put_json(&mut out, refusal);
            out.extend_from_slice(b"\n\n");
            out
        })
    }

    fn put_heading(&self, out: &mut Vec<u8>, caption: &Caption, kind: Kind) {
        out.extend_from_slice(match kind {
            Kind::Snapshot => b"event: snapshot\nid: ",
            Kind::Diff | Kind::Merged => b"event: diff\nid: ",
            Kind::Progress => b"event: progress\nid: ",
        });
        out.extend_from_slice(caption.cursor.as_bytes());
        out.extend_from_slice(b"\ndata: {");
        self.positions.put_caption(out, caption);
        if kind == Kind::Merged {
            out.extend_from_slice(b",\"merged\":true");
        }
        out.extend_from_slice(b",\"changes\":{");
    }

    /// Writes what comes between the last row and one of this query and sign.
    fn enter(&mut self, out: &mut Vec<u8>, query: usize, sign: Sign) {
        if self.list == Some((query, sign)) {
            out.push(b',');
            return;
        }
        if self.list != Some((query, Sign::Insert)) {
            if self.leave(out) {
                out.push(b',');
            }
            put_key(out, &self.queries[query]);
            out.extend_from_slice(b"{\"insert\":[");
        }
        if sign == Sign::Delete {
            out.extend_from_slice(b"],\"delete\":[");
        }
        self.list = Some((query, sign));
    }

    /// Closes the changes of the open query, and says whether there was one.
    fn leave(&mut self, out: &mut Vec<u8>) -> bool {
        let Some((_, sign)) = self.list.take() else { return false };
        out.extend_from_slice(if sign == Sign::Insert { b"],\"delete\":[]}" } else { b"]}" });
        true
    }
}

/// Renders one answer.
pub(super) struct Answer {
    /// Until the first piece.
    positions: Option<Positions>,
    has_rows: bool,
}

impl Answer {
    pub(super) fn new(positions: Positions) -> Self {
        Answer { positions: Some(positions), has_rows: false }
    }

    pub(super) fn render(&mut self, caption: &Caption, piece: &Piece) -> Vec<u8> {
        let mut out = buffer_for(piece);
        if let Some(positions) = self.positions.take() {
            write!(out, "{{\"cursor\":\"{}\",", caption.cursor).expect("a vector takes any write");
            positions.put_caption(&mut out, caption);
            out.extend_from_slice(b",\"rows\":[");
        }
        for (_, row) in piece.runs.iter().flat_map(|run| run.rows.iter()) {
            if std::mem::replace(&mut self.has_rows, true) {
                out.push(b',');
            }
            put_row(&mut out, row);
        }
        if piece.last {
            out.extend_from_slice(b"]}\n");
        }
        out
    }
}

fn buffer_for(piece: &Piece) -> Vec<u8> {
    Vec::with_capacity(HEADING_BYTES + piece.runs.iter().map(|run| 2 * run.rows.size()).sum::<usize>())
}

pub(super) fn put_row(out: &mut Vec<u8>, row: Row<'_>) {
    out.push(b'[');
    put_each(out, row.values(), |out, value| match value {
        Value::Number(number) => put_json(out, &number),
        Value::Symbol(text) if needs_escapes(text) => put_json(out, &String::from_utf8_lossy(text)),
        Value::Symbol(text) => {
            out.push(b'"');
            out.extend_from_slice(text);
            out.push(b'"');
        }
    });
    out.push(b']');
}

fn needs_escapes(text: &[u8]) -> bool {
    text.iter().any(|&byte| byte < b' ' || byte == b'"' || byte == b'\\')
}

/// Writes items with commas between them.
pub(super) fn put_each<T>(out: &mut Vec<u8>, items: impl IntoIterator<Item = T>, mut put: impl FnMut(&mut Vec<u8>, T)) {
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            out.push(b',');
        }
        put(out, item);
    }
}

pub(super) fn put_key(out: &mut Vec<u8>, key: &str) {
    put_json(out, key);
    out.push(b':');
}

pub(super) fn put_json(out: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(out, value).expect("a vector takes any write");
}
