//! What the rows in a log server's folder mean, in case the registry is put back from a copy and the sources are not.
//!
//! A source's rows name their relation by an index, which only the catalog explains. One that has gone back would give that
//! index to the next new relation, which would then have the rows of another. So the folder records each source's relations.
//! If the catalog lacks one that has rows, the source's leader puts it back, as a relation that has been removed. If it lacks
//! the whole source, it is given the relations that the source is to begin with, should it be added again. If an index is taken by
//! then, the source publishes nothing more, and the server stops.

use std::{collections::BTreeMap, io, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    catalog::CatalogChange,
    log::{Command, Request},
};
use cutwater_runtime::{Event, Fatal, Io, Link};
use cutwater_topology::{Catalog, KnownRelations, Publisher};

use crate::{
    machine::StateMachine,
    replica::Replica,
    storage::{LogFiles, small_file},
};

const FILE: &str = "source-relations";
const TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct RelationRecord {
    /// The encoded [`KnownRelations`], by the name of their log.
    recorded: BTreeMap<String, Vec<u8>>,
    file: small_file::Writer<BTreeMap<String, Vec<u8>>>,
    /// The version of the catalog with which all of them agree.
    agreed: Option<u64>,
    client: Client<()>,
    is_asking: bool,
}

impl RelationRecord {
    pub(crate) fn recover(io: &mut dyn Io, catalog: &Catalog) -> io::Result<Self> {
        let recorded: BTreeMap<_, _> = small_file::read(&*io.disk(), FILE)?.unwrap_or_default();
        let (file, client) = (small_file::Writer::new(FILE, recorded.clone()), Client::new(io, catalog.layout.clone()));
        Ok(RelationRecord { recorded, file, agreed: None, client, is_asking: false })
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.client.handle(io, link, event)
    }

    /// Records the catalog's relations of each source, once no rows are left that it does not explain. Nothing is recorded or put
    /// back by a catalog until it `is_confirmed` that the registry has not gone back to before it.
    pub(crate) fn tick(
        &mut self,
        io: &mut dyn Io,
        catalog: &Catalog,
        is_confirmed: bool,
        replicas: &mut [Replica],
    ) -> Result<(), Fatal> {
        self.client.poll(io);
        self.file.poll(io, &self.recorded)?;
        self.is_asking &= self.client.take_reply().is_none();
        if self.agreed == Some(catalog.version) {
            return Ok(());
        }
        let mut next = self.with_lost_source(catalog);
        let (mut all_agree, mut has_changed) = (is_confirmed && next.is_none(), false);
        for replica in replicas {
            let Publisher::Source(source) = replica.log else { continue };
            let (files, present) = (&replica.group.store().files, catalog.known_relations(source));
            let earlier = self.recorded.get(&files.log).and_then(|it| KnownRelations::decode(it)).unwrap_or_default();
            let state = replica.machine().filter(|_| replica.is_verified());
            let may_have_rows = |&(index, _): &(usize, &str)| match state {
                Some(StateMachine::Source(source)) => source.has_rows_in(index),
                _ => true,
            };
            let (indexes, names): (Vec<_>, Vec<_>) = earlier.not_in(&present).filter(may_have_rows).unzip();
            all_agree &= indexes.is_empty();
            if indexes.is_empty() && earlier != present && is_confirmed {
                self.recorded.insert(files.log.clone(), present.encode());
                has_changed = true;
            } else if !indexes.is_empty() && state.is_some() {
                let mended =
                    catalog.with_relations(source, &earlier, &indexes).ok_or_else(|| conflict(files, &names))?;
                next = next.or(replica.serving_term().map(|_| (files.log.clone(), mended)));
            }
            replica.set_may_be_misread(indexes.iter().any(|&index| catalog.relation_name(source, index).is_some()));
        }
        if has_changed {
            self.file.poll(io, &self.recorded)?;
        }
        if let Some((log, next)) = next.filter(|_| is_confirmed && !self.is_asking) {
            tracing::warn!("{log} has relations that the catalog has lost; it keeps their places");
            self.client.submit(io, (), Request::Change(Command::SetCatalog(CatalogChange::to(&next))), TIMEOUT);
            self.is_asking = true;
        }
        self.agreed = all_agree.then_some(catalog.version);
        Ok(())
    }

    /// The log of a source that the catalog knows nothing of, and the next version, which has its relations.
    fn with_lost_source(&self, catalog: &Catalog) -> Option<(String, Catalog)> {
        self.recorded.iter().find_map(|(log, bytes)| {
            let next = catalog.with_lost_source(log.strip_prefix("source-")?, KnownRelations::decode(bytes)?)?;
            Some((log.clone(), next))
        })
    }
}

fn conflict(files: &LogFiles, relations: &[&str]) -> Fatal {
    let (log, tombstone) = (&files.log, files.tombstone());
    Fatal::config(format!(
        "{log} has rows of {relations:?}, from before the registry was put back from a copy, and the catalog has since given \
         their place to other relations. Nothing has been deleted. Put back this server's folder and its two mates' from the \
         same copy as the registry; or, to begin that source anew, stop all three, move the files {log}.* and stream-{log}.* \
         out of each folder, and make an empty file {tombstone} there"
    ))
}
