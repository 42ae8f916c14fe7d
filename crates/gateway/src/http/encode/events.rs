//! Events and answers as JSON.
//!
//! All that is remembered between two frames is the rest of one piece, which list of which query is open, and where in a row.
//! In a stream, every frame ends with a line, so that a comment can follow it; unless it ends within a long row.

use std::{io::Write, sync::Arc, vec};

use cutwater_api::{StreamError, Waiting};
use cutwater_protocol::watch::{Piece, PieceKind, RowRun};
use cutwater_rows::Sign;

use super::{
    headers::{Baseline, HeaderEncoder},
    json::{RowEncoder, put_json, put_key},
};
use crate::{EventHeader, QueryChange, Refusal, cursor::Scope};

/// What an idle stream carries. It has no blank line, which would end an event that is under way.
const COMMENT: &[u8] = b": idle\n";
/// A `data:` line ends with the row that takes it to this size, as many clients limit the length of a line.
const LINE_BYTES: usize = 16 << 10;
/// About what an event takes without its header and its rows.
const FRAME_BYTES: usize = 192;

/// A piece that is being rendered.
pub(crate) struct PartialPiece {
    header: Arc<EventHeader>,
    kind: PieceKind,
    runs: vec::IntoIter<RowRun>,
    pub(crate) last: bool,
    pub(crate) weight: usize,
    /// Whether all of it has been rendered.
    pub(crate) is_done: bool,
}

impl PartialPiece {
    pub(crate) fn new(header: Arc<EventHeader>, piece: Piece) -> PartialPiece {
        let (weight, Piece { kind, runs, last, .. }) = (piece.weight(), piece);
        PartialPiece { header, kind, runs: runs.into_iter(), last, weight, is_done: false }
    }

    fn buffer(&self, header_bytes: usize, limit_bytes: usize) -> Vec<u8> {
        let size: usize = self.runs.as_slice().iter().map(|run| run.bytes.len()).sum();
        Vec::with_capacity(FRAME_BYTES + header_bytes + limit_bytes.min(2 * size))
    }
}

/// Renders the events of one watch.
pub(crate) struct EventEncoder {
    pub(crate) headers: Arc<HeaderEncoder>,
    queries: Vec<String>,
    /// For the next event: how many of the last queries are added, and which are removed.
    change: Option<Box<(usize, Vec<String>)>>,
    pub(crate) lease: Option<u64>,
    /// Whether its reader is the operator, and so may see `meta`.
    pub(crate) is_for_operator: bool,
    /// The cursor of the last event that was no progress, or else the one at which the stream began. An id of progress carries it.
    pub(crate) unchanged_since: String,
    /// Whether the other ids do too.
    pub(crate) always_carries_since: bool,
    /// What that holds for.
    pub(crate) scope: Scope,
    /// Whether its reader needs only the positions that have moved, and since what.
    pub(crate) takes_moved: bool,
    baseline: Option<Baseline>,
    /// Whether an event has begun and not ended.
    is_within_event: bool,
    /// The query and the sign of the last run of that event.
    list: Option<(usize, Sign)>,
    rows: RowEncoder,
}

impl EventEncoder {
    pub(crate) fn new(headers: Arc<HeaderEncoder>, queries: Vec<String>) -> Self {
        EventEncoder {
            headers,
            queries,
            change: None,
            lease: None,
            is_for_operator: false,
            unchanged_since: String::new(),
            always_carries_since: false,
            scope: Scope::default(),
            takes_moved: false,
            baseline: None,
            is_within_event: false,
            list: None,
            rows: RowEncoder::default(),
        }
    }

    /// Renders a piece until that is done, or the text is long enough.
    pub(crate) fn render(&mut self, piece: &mut PartialPiece, limit_bytes: usize) -> Vec<u8> {
        let mut out = piece.buffer(self.headers.size(self.baseline.is_some()), limit_bytes);
        if !std::mem::replace(&mut self.is_within_event, true) {
            self.begin_event(&mut out, &piece.header, piece.kind);
        } else if !self.rows.is_within_row() {
            out.extend_from_slice(b"data: ");
        }
        let mut line_end = LINE_BYTES;
        loop {
            if !self.rows.render(&mut out, limit_bytes.min(line_end)) {
                let Some(RowRun { query, sign, bytes }) = piece.runs.next() else {
                    piece.is_done = true;
                    break;
                };
                self.begin_list(&mut out, query, sign);
                self.rows.feed(bytes);
            }
            if out.len() >= limit_bytes {
                break;
            }
            if out.len() >= line_end && !self.rows.is_within_row() {
                out.extend_from_slice(b"\ndata: ");
                line_end = out.len() + LINE_BYTES;
            }
        }
        if piece.is_done && piece.last {
            self.is_within_event = false;
            self.end_query(&mut out);
            out.extend_from_slice(b"}}\n");
        }
        if !self.rows.is_within_row() {
            out.push(b'\n');
        }
        out
    }

    /// What keeps an idle stream alive. Within a row that is nothing, as a line cannot break within a string.
    pub(crate) fn comment(&self) -> &'static [u8] {
        if self.rows.is_within_row() { b"" } else { COMMENT }
    }

    /// The event that ends the stream. Within another event there can be none, as it would seem to complete that one.
    pub(crate) fn render_error(&self, refusal: &Refusal) -> Option<Vec<u8>> {
        (!self.is_within_event).then(|| event_without_id("error", &StreamError::from(refusal)))
    }

    pub(crate) fn render_waiting(&self, notice: &Waiting) -> Vec<u8> {
        assert!(!self.is_within_event, "a notice comes between events");
        event_without_id("waiting", notice)
    }

    /// The next event of a named subscription is the first of these queries.
    pub(crate) fn change_queries(&mut self, QueryChange { names, added, removed }: QueryChange) {
        (self.queries, self.change) = (names, Some(Box::new((added, removed))));
    }

    fn begin_event(&mut self, out: &mut Vec<u8>, header: &EventHeader, kind: PieceKind) {
        out.extend_from_slice(match kind {
            PieceKind::Snapshot => b"event: snapshot\nid: ",
            PieceKind::Diff | PieceKind::Merged => b"event: diff\nid: ",
            PieceKind::Progress => b"event: progress\nid: ",
        });
        out.extend_from_slice(header.cursor.as_bytes());
        if kind != PieceKind::Progress {
            self.unchanged_since.clone_from(&header.cursor);
        }
        if kind == PieceKind::Progress || self.always_carries_since {
            self.scope.put_since(out, &self.unchanged_since);
        }
        out.extend_from_slice(b"\ndata: {");
        if self.takes_moved {
            self.baseline.take_if(|_| kind == PieceKind::Snapshot);
            self.headers.put_moved(out, header, &mut self.baseline);
        } else {
            self.headers.put(out, header);
        }
        if kind == PieceKind::Merged {
            out.extend_from_slice(b",\"merged\":true");
        } else if kind == PieceKind::Diff {
            self.headers.put_cause(out, header, self.is_for_operator);
        }
        if let Some(lease) = self.lease {
            put_member(out, "lease", &lease);
        }
        match self.change.take().map(|change| *change) {
            Some(_) if kind == PieceKind::Snapshot => put_member(out, "queries", &self.queries),
            Some((added, removed)) if added + removed.len() > 0 => {
                put_member(out, "added", &&self.queries[self.queries.len() - added..]);
                put_member(out, "removed", &removed);
            }
            _ => {}
        }
        out.extend_from_slice(b",\"changes\":{");
    }

    /// Writes what comes between the last run and one of this query and sign.
    fn begin_list(&mut self, out: &mut Vec<u8>, query: usize, sign: Sign) {
        if self.list == Some((query, sign)) {
            return;
        }
        self.rows.begin_list();
        if self.list != Some((query, Sign::Insert)) {
            if self.end_query(out) {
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
    fn end_query(&mut self, out: &mut Vec<u8>) -> bool {
        let Some((_, sign)) = self.list.take() else { return false };
        out.extend_from_slice(if sign == Sign::Insert { b"],\"delete\":[]}" } else { b"]}" });
        true
    }
}

fn put_member(out: &mut Vec<u8>, key: &str, value: &impl serde::Serialize) {
    out.push(b',');
    put_key(out, key);
    put_json(out, value);
}

fn event_without_id(kind: &str, data: &impl serde::Serialize) -> Vec<u8> {
    let mut out = format!("event: {kind}\ndata: ").into_bytes();
    put_json(&mut out, data);
    out.extend_from_slice(b"\n\n");
    out
}

/// Renders one answer.
pub(crate) struct AnswerEncoder {
    /// Until the first piece.
    pub(crate) headers: Option<Arc<HeaderEncoder>>,
    /// Only a page has this member.
    pub(crate) next: Option<Option<String>>,
    rows: RowEncoder,
}

impl AnswerEncoder {
    pub(crate) fn new(headers: Arc<HeaderEncoder>, is_page: bool) -> Self {
        AnswerEncoder { headers: Some(headers), next: is_page.then_some(None), rows: RowEncoder::default() }
    }

    /// Renders a piece until that is done, or the text is long enough.
    pub(crate) fn render(&mut self, piece: &mut PartialPiece, limit_bytes: usize) -> Vec<u8> {
        let mut out = piece.buffer(0, limit_bytes);
        if let Some(headers) = self.headers.take() {
            write!(out, "{{\"cursor\":\"{}\",", piece.header.cursor).expect("a vector takes any write");
            headers.put(&mut out, &piece.header);
            self.next.take().iter().for_each(|next| put_member(&mut out, "next", next));
            out.extend_from_slice(b",\"rows\":[");
        }
        while !piece.is_done && !self.rows.render(&mut out, limit_bytes) {
            match piece.runs.next() {
                Some(run) => self.rows.feed(run.bytes),
                None => piece.is_done = true,
            }
        }
        if piece.is_done && piece.last {
            out.extend_from_slice(b"]}\n");
        }
        out
    }
}

#[cfg(test)]
mod tests {
    use cutwater_log_client::CutVector;
    use cutwater_protocol::Cut;
    use fastrand::Rng;
    use serde_json::{Value, json};

    use super::*;
    use crate::http::encode::json::tests::{any_rows, any_split};

    const QUERIES: [&str; 3] = ["a", "b", "c"];

    /// The pieces of an event, cut anywhere, and its changes.
    fn any_event(rng: &mut Rng) -> (Vec<Piece>, Value) {
        let piece = || Piece {
            cut: Cut(1),
            revision: Default::default(),
            kind: PieceKind::Diff,
            runs: Vec::new(),
            last: false,
        };
        let (mut pieces, mut changes) = (vec![piece()], json!({}));
        for (query, name) in QUERIES.into_iter().enumerate() {
            let [inserts, deletes] = [Sign::Insert, Sign::Delete].map(|sign| {
                let (rows, expected) = any_rows(rng, sign);
                for bytes in any_split(rng, rows.bytes().clone()) {
                    pieces.last_mut().unwrap().runs.push(RowRun { query, sign, bytes });
                    pieces.extend(rng.bool().then(piece));
                }
                expected
            });
            if inserts.len() + deletes.len() > 0 {
                changes[name] = json!({"insert": inserts, "delete": deletes});
            }
        }
        pieces.last_mut().unwrap().last = true;
        (pieces, changes)
    }

    #[test]
    fn an_event_is_the_same_however_it_is_cut_into_pieces_and_frames_with_comments_between() {
        let headers = Arc::default();
        let mut events = EventEncoder::new(headers, QUERIES.map(String::from).into());
        let header = Arc::new(EventHeader {
            cut: Cut(1),
            revision: 1,
            cursor: "c".into(),
            time: "t".into(),
            epoch: 1,
            vector: Arc::<CutVector>::default(),
            behind: Vec::new(),
        });
        for mut rng in (0..300).map(Rng::with_seed) {
            let ((pieces, changes), limit_bytes, mut text) = (any_event(&mut rng), 1 << rng.u8(..17), String::new());
            for mut piece in pieces.into_iter().map(|piece| PartialPiece::new(header.clone(), piece)) {
                while !piece.is_done {
                    text += str::from_utf8(events.comment()).unwrap();
                    let frame = events.render(&mut piece, limit_bytes);
                    assert!(frame.len() < limit_bytes + (7 << 10));
                    text += str::from_utf8(&frame).unwrap();
                }
            }
            let lines = Vec::from_iter(text.strip_suffix("\n\n").unwrap().split('\n').filter(|&line| line != ": idle"));
            assert_eq!(lines[..2], ["event: diff", "id: c"]);
            let data = Vec::from_iter(lines[2..].iter().map(|line| line.strip_prefix("data: ").unwrap())).join("\n");
            assert!(serde_json::from_str::<Value>(&data).unwrap()["changes"] == changes);
            // The clients divide an event at such lines.
            for (end, _) in rng.choose_multiple(data.match_indices("]\n"), 3) {
                let closed: Value = serde_json::from_str(&format!("{},null]}}}}}}", &data[..=end])).unwrap();
                let lists =
                    closed["changes"].as_object().unwrap().values().flat_map(|it| [&it["insert"], &it["delete"]]);
                assert_eq!(lists.filter_map(|list| list.as_array()?.last()).filter(|row| row.is_null()).count(), 1);
            }
        }
    }
}
