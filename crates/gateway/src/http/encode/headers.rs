//! What an event or an answer says of its cut.
//!
//! That is most of a small event, and is the same for all streams that depend on the same sources. So those of one thread share
//! an encoder, which renders each cut once.

use std::sync::{Arc, Mutex, Weak};

use cutwater_api::history::{self, Claim};
use cutwater_protocol::{Cut, Position};
use cutwater_topology::{Catalog, SourceId};
use foldhash::HashMap;

use super::json::{put_each, put_json, put_key, put_meta};
use crate::{EventHeader, TenantBehind};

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
        let encoder = Arc::new(HeaderEncoder { sources: sources.iter().map(named).collect(), last: Mutex::default() });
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
}

impl HeaderEncoder {
    /// Writes the members `cut`, `revision`, `time`, `positions`, `history` and any `stale` and `behind`.
    pub(super) fn put(&self, out: &mut Vec<u8>, header: &EventHeader) {
        let (cut, text) = &mut *self.last.lock().expect(UNPOISONED);
        if cut.replace(header.cut) != Some(header.cut) {
            text.clear();
            self.render(text, header);
        }
        out.extend_from_slice(text);
        if !header.behind.is_empty() {
            out.extend_from_slice(b",\"behind\":{");
            put_each(out, &header.behind, |out, TenantBehind { tenant, cut, positions }| {
                put_key(out, tenant);
                out.extend_from_slice(b"{\"cut\":");
                put_json(out, cut);
                self.put_positions(out, |source| positions.get(source.0).copied().unwrap_or_default());
                out.push(b'}');
            });
            out.push(b'}');
        }
    }

    /// About how long those are.
    pub(super) fn size(&self) -> usize {
        self.last.lock().expect(UNPOISONED).1.len()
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

    fn put_positions(&self, out: &mut Vec<u8>, position: impl Fn(SourceId) -> Position) {
        out.extend_from_slice(b",\"positions\":{");
        put_each(out, &self.sources, |out, (source, name)| {
            put_key(out, name);
            put_json(out, &position(*source));
        });
        out.push(b'}');
    }

    fn render(&self, out: &mut Vec<u8>, header: &EventHeader) {
        out.extend_from_slice(b"\"cut\":");
        put_json(out, &header.cut);
        out.extend_from_slice(b",\"revision\":");
        put_json(out, &header.revision);
        out.extend_from_slice(b",\"time\":\"");
        out.extend_from_slice(header.time.as_bytes());
        out.push(b'"');
        self.put_positions(out, |source| header.vector.position(source));
        out.extend_from_slice(b",\"history\":\"");
        let claims = self.sources.iter().map(|&(id, ref source)| Claim {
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
