//! What the rows in a log server's folder mean, in case the registry is put back from a copy and the sources are not.
//!
//! A source's rows name their relation by an index, which only the catalog explains. One that has gone back would give that
//! index to the next new relation, which would then have the rows of another. So the folder records each source's relations.
//! If the catalog lacks one that has rows, the source's leader puts it back, as a relation that has been removed. If the index
//! is taken by then, the server stops.

use std::{collections::BTreeMap, io, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    catalog::CatalogChange,
    log::{Command, Request},
};
use cutwater_runtime::{Event, Fatal, Io, Link};
use cutwater_topology::{Catalog, KnownRelations, Publisher};

use crate::{machine::StateMachine, replica::Replica, storage::small_file};

const FILE: &str = "source-relations";
const TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct RelationRecord {
    /// As on the disk: the encoded [`KnownRelations`], by the name of their log.
    recorded: BTreeMap<String, Vec<u8>>,
    /// The version of the catalog with which all of them agree.
    agreed: Option<u64>,
    client: Client<()>,
    is_asking: bool,
}

impl RelationRecord {
    pub(crate) fn recover(io: &mut dyn Io, catalog: &Catalog) -> io::Result<Self> {
        let recorded = small_file::read(&*io.disk(), FILE)?.unwrap_or_default();
        Ok(RelationRecord { recorded, agreed: None, client: Client::new(io, catalog.layout.clone()), is_asking: false })
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.client.handle(io, link, event)
    }

    /// Records the catalog's relations of each source, once no rows are left that it does not explain.
    pub(crate) fn tick(&mut self, io: &mut dyn Io, catalog: &Catalog, replicas: &[Replica]) -> Result<(), Fatal> {
        self.client.poll(io);
        self.is_asking &= self.client.take_reply().is_none();
        if self.agreed == Some(catalog.version) {
            return Ok(());
        }
        let (mut all_agree, mut has_changed) = (true, false);
        for replica in replicas {
            let Publisher::Source(source) = replica.log else { continue };
            let (log, present) = (&replica.group.store().files.log, catalog.known_relations(source));
            let earlier = self.recorded.get(log).and_then(|bytes| KnownRelations::decode(bytes)).unwrap_or_default();
            let state = replica.machine().filter(|_| replica.is_verified());
            let may_have_rows = |&(index, _): &(usize, &str)| match state {
                Some(StateMachine::Source(source)) => source.has_rows_in(index),
                _ => true,
            };
            let (indexes, names): (Vec<_>, Vec<_>) = earlier.not_in(&present).filter(may_have_rows).unzip();
            all_agree &= indexes.is_empty();
            if indexes.is_empty() && earlier != present {
                self.recorded.insert(log.clone(), present.encode());
                has_changed = true;
            } else if !indexes.is_empty() && state.is_some() {
                let next = catalog.with_relations(source, &earlier, &indexes).ok_or_else(|| conflict(log, &names))?;
                if replica.serving_term().is_some() && !std::mem::replace(&mut self.is_asking, true) {
                    tracing::warn!("{log} has rows of {names:?}, which the catalog has lost; it keeps their place");
                    self.client.submit(io, (), Request::Change(Command::SetCatalog(CatalogChange::to(&next))), TIMEOUT);
                }
            }
        }
        if has_changed {
            small_file::write(&*io.disk(), FILE, &self.recorded)?;
        }
        self.agreed = all_agree.then_some(catalog.version);
        Ok(())
    }
}

fn conflict(log: &str, relations: &[&str]) -> Fatal {
    Fatal::config(format!(
        "{log} has rows of {relations:?}, from before the registry was put back from a copy, and the catalog has since given \
         their place to other relations. Nothing has been deleted. Put back this server's folder and its two mates' from the \
         same copy as the registry; or, to begin that source anew, stop them and move the folder's files {log}.* and \
         stream-{log}.* away at all three"
    ))
}
