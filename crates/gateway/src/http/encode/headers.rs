//! What an event or an answer says of its cut.
//!
//! That is most of a small event, and is the same for all streams that depend on the same sources. So those of one thread share
//! an encoder, which renders each cut once. A stream with many sources may ask for only the positions that have moved since its last event.

use std::sync::{Arc, Mutex, Weak};

use cutwater_api::history::{self, Claim};
use cutwater_log_client::CutVector;
use cutwater_protocol::{Cut, Position};
use cutwater_topology::{Catalog, SourceId};
use foldhash::HashMap;

use super::json::{put_each, put_json, put_key, put_meta};
use crate::{EventHeader, TenantBehind};

/// With no more sources than this, all positions are always named. That saves their readers more than it costs.
const FEW_SOURCES: usize = 16;
const UNPOISONED: &str = "a panic ends the process";

/// The encoders of one thread, by their sources. Only that thread takes the locks here.
#[derive(Default)]
pub(crate) struct HeaderEncoders(Mutex<HashMap<Vec<SourceId>, Weak<HeaderEncoder>>>);

impl HeaderEncoders {
    pub(super) fn get(&self, catalog: &Catalog, sources: Vec<SourceId>) -> Arc<HeaderEncoder> {
        let mut all = self.0.lock().expect(UNPOISONED);
        if let Some(encoder) = all.get(&sources).and_then(Weak::upgrade) {
            return encoder;
        }
        if all.len() == all.capacity() {
            all.retain(|_, encoder| encoder.strong_count() > 0);
            let live = all.len();
            all.reserve(live);
        }
        let named = |&source| (source, catalog.source_name(source).expect("a source keeps its name").to_owned());
        let encoder =
            Arc::new(HeaderEncoder { sources: sources.iter().map(named).collect(), ..HeaderEncoder::default() });
        all.insert(sources, Arc::downgrade(&encoder));
        encoder
    }
}

#[derive(Default)]
pub(crate) struct HeaderEncoder {
    /// The sources whose positions are named, with their names.
    sources: Vec<(SourceId, String)>,
    /// The cut that it has last rendered, and the text.
    last: Mutex<(Option<Cut>, Vec<u8>)>,
    /// The same with only what has moved since another cut.
    last_moved: Mutex<(Option<[Cut; 2]>, Vec<u8>)>,
}

/// The last event of a stream. It keeps no vector in memory, and without that the next event has all positions again.
pub(super) struct Baseline {
    encoder: Weak<HeaderEncoder>,
    cut: Cut,
    vector: Weak<CutVector>,
}

impl HeaderEncoder {
    /// Writes the members `cut`, `revision`, `time`, `positions`, `history` and any `stale` and `behind`.
    pub(super) fn put(&self, out: &mut Vec<u8>, header: &EventHeader) {
        let (cut, text) = &mut *self.last.lock().expect(UNPOISONED);
        if cut.replace(header.cut) != Some(header.cut) {
            text.clear();
            self.render(text, header, None);
        }
        out.extend_from_slice(text);
        self.put_behind(out, header);
    }

    /// The same for the event after a `baseline`, which it replaces. It may leave out what has not moved, and then says `moved`.
    pub(super) fn put_moved(
        self: &Arc<Self>,
        out: &mut Vec<u8>,
        header: &EventHeader,
        baseline: &mut Option<Baseline>,
    ) {
        if self.sources.len() <= FEW_SOURCES {
            *baseline = None;
            return self.put(out, header);
        }
        let next = Baseline { encoder: Arc::downgrade(self), cut: header.cut, vector: Arc::downgrade(&header.vector) };
        let before = baseline.replace(next).filter(|before| before.encoder.as_ptr() == Arc::as_ptr(self));
        let Some((since, vector)) = before.and_then(|it| Some((it.cut, it.vector.upgrade()?))) else {
            return self.put(out, header);
        };
        let (cuts, text) = &mut *self.last_moved.lock().expect(UNPOISONED);
        if cuts.replace([since, header.cut]) != Some([since, header.cut]) {
            text.clear();
            self.render(text, header, Some(&vector));
        }
        out.extend_from_slice(text);
        self.put_behind(out, header);
    }

    fn put_behind(&self, out: &mut Vec<u8>, header: &EventHeader) {
        if !header.behind.is_empty() {
            out.extend_from_slice(b",\"behind\":{");
            put_each(out, &header.behind, |out, TenantBehind { tenant, cut, positions }| {
                put_key(out, tenant);
                out.extend_from_slice(b"{\"cut\":");
                put_json(out, cut);
                put_positions(out, &self.sources, |source| positions.get(source.0).copied().unwrap_or_default());
                out.push(b'}');
            });
            out.push(b'}');
        }
    }

    /// About how long those are, for an event that `has_baseline` or not.
    pub(super) fn size(&self, has_baseline: bool) -> usize {
        if has_baseline {
            self.last_moved.lock().expect(UNPOISONED).1.len()
        } else {
            self.last.lock().expect(UNPOISONED).1.len()
        }
    }

    /// Writes the member `cause` of a diff, if its cut has one. Only the operator is told the `meta`.
    pub(super) fn put_cause(&self, out: &mut Vec<u8>, header: &EventHeader, is_for_operator: bool) {
        let Some(cause) = &header.vector.cause else { return };
        let Some((_, name)) = self.sources.iter().find(|(source, _)| *source == cause.source) else { return };
        out.extend_from_slice(b",\"cause\":{\"source\":");
        put_json(out, name);
        out.extend_from_slice(b",\"position\":");
        put_json(out, &header.vector.position(cause.source));
        put_meta(out, cause.meta.as_deref().filter(|_| is_for_operator));
        out.push(b'}');
    }

    fn render(&self, out: &mut Vec<u8>, header: &EventHeader, since: Option<&CutVector>) {
        let place = |vector: &CutVector, source| (vector.position(source), vector.mark(source));
        let has_moved =
            |(source, _): &&(SourceId, _)| since.is_none_or(|it| place(it, *source) != place(&header.vector, *source));
        let named = Vec::from_iter(self.sources.iter().filter(has_moved));
        out.extend_from_slice(b"\"cut\":");
        put_json(out, &header.cut);
        out.extend_from_slice(b",\"revision\":");
        put_json(out, &header.revision);
        out.extend_from_slice(b",\"time\":\"");
        out.extend_from_slice(header.time.as_bytes());
        out.push(b'"');
        if since.is_some() {
            out.extend_from_slice(b",\"moved\":true");
        }
        put_positions(out, named.iter().copied(), |source| header.vector.position(source));
        out.extend_from_slice(b",\"history\":\"");
        let claims = named.iter().map(|&&(id, ref source)| Claim {
            source,
            position: header.vector.position(id).0,
            mark: header.vector.mark(id).0,
        });
        history::put(out, header.epoch, claims);
        out.push(b'"');
        let stale =
            Vec::from_iter(self.sources.iter().filter(|it| header.vector.stale.contains(&it.0)).map(|it| &it.1));
        if !stale.is_empty() {
            out.extend_from_slice(b",\"stale\":");
            put_json(out, &stale);
        }
    }
}

fn put_positions<'a>(
    out: &mut Vec<u8>,
    sources: impl IntoIterator<Item = &'a (SourceId, String)>,
    position: impl Fn(SourceId) -> Position,
) {
    out.extend_from_slice(b",\"positions\":{");
    put_each(out, sources, |out, (source, name)| {
        put_key(out, name);
        put_json(out, &position(*source));
    });
    out.push(b'}');
}
