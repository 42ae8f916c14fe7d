//! Has each source's log declare the relations that the catalog gives it, at the cut log's leader.
//!
//! A revision is committed only once its new relations are declared. The first revision's, those of a cluster from before
//! format 10, and added columns are declared here too, and writes wait for that. A declaration can be repeated, so a new leader just sends all again.

use std::{collections::BTreeMap, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::log::{Reply, Request};
use cutwater_runtime::{Instant, Io};
use cutwater_topology::{Catalog, Network, RelationTable, SourceId, TableDigest};

/// A declaration is sent again if no answer has come within this time.
const TIMEOUT: Duration = Duration::from_secs(2);

/// Tells the tables of a source apart: by their relations, and by how many columns those have.
type Version = (TableDigest, usize);

pub(super) struct Declarations {
    pub(super) client: Client<(SourceId, Version)>,
    sources: BTreeMap<SourceId, Wanted>,
    /// Whether any of those may be due, now or later.
    has_due: bool,
}

struct Wanted {
    table: RelationTable,
    version: Version,
    state: State,
}

enum State {
    Due(Instant),
    Sent,
    Declared,
    Refused(String),
}

/// Whether the logs have the relations that a staged revision adds.
pub(super) enum Verdict {
    Declared,
    Awaited(SourceId),
    Refused(String),
}

impl Declarations {
    pub(super) fn new(io: &mut dyn Io, catalog: &Catalog) -> Self {
        let mut declarations =
            Declarations { client: Client::new(io, catalog.layout.clone()), sources: BTreeMap::new(), has_due: false };
        declarations.reconfigure(catalog);
        declarations
    }

    pub(super) fn reconfigure(&mut self, catalog: &Catalog) {
        self.client.reconfigure(catalog.layout.clone());
        self.has_due = true;
        for source in catalog.source_ids() {
            let table = catalog.relation_table(source);
            let version @ (digest, _) = (table.digest(), table.iter().map(|(_, it)| it.columns.len()).sum());
            if self.sources.get(&source).is_none_or(|known| known.version != version) {
                let state = if digest == TableDigest::default() { State::Declared } else { State::Due(Instant::START) };
                self.sources.insert(source, Wanted { table, version, state });
            }
        }
    }

    /// Sends what is due if it `leads`.
    pub(super) fn poll(&mut self, io: &mut dyn Io, leads: bool) {
        while let Some(((source, version), reply)) = self.client.take_reply() {
            let Some(wanted) = self.sources.get_mut(&source).filter(|wanted| wanted.version == version) else {
                continue;
            };
            self.has_due = true;
            wanted.state = match reply {
                Reply::Done => State::Declared,
                Reply::Contradicted(why) => {
                    let why = format!(
                        "the log of `{}` has other relations than the catalog: {why}. `cutwater recover` matches them by name",
                        wanted.table.source
                    );
                    tracing::error!("{why}");
                    State::Refused(why)
                }
                Reply::Unknown => State::Due(io.now()),
                _ => State::Due(io.now() + TIMEOUT),
            };
        }
        if !leads || !std::mem::take(&mut self.has_due) {
            return;
        }
        for (&source, wanted) in &mut self.sources {
            if matches!(wanted.state, State::Due(at) if at <= io.now()) {
                let request = Request::Declare { source, table: wanted.table.clone() };
                self.client.submit(io, (source, wanted.version), request, TIMEOUT);
                wanted.state = State::Sent;
            }
            self.has_due |= matches!(wanted.state, State::Due(_));
        }
    }

    /// A source that gets no new relation may be down.
    pub(super) fn verdict(&self, present: &Network, staged: &Network) -> Verdict {
        let had = |SourceId(id)| present.sources.get(id).map(|source| source.table_digest).unwrap_or_default();
        let mut verdict = Verdict::Declared;
        for (id, source) in staged.sources.iter().enumerate().map(|(id, source)| (SourceId(id), source)) {
            match &self.sources[&id].state {
                _ if source.table_digest == had(id) => {}
                State::Declared => {}
                State::Refused(why) => return Verdict::Refused(why.clone()),
                State::Due(_) | State::Sent => verdict = Verdict::Awaited(id),
            }
        }
        verdict
    }
}
