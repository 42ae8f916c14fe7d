//! What the rows in a log server's folder mean, in case the registry is put back from a copy and the sources are not.
//!
//! A source's rows name their relation by an index, which only the catalog explains. One that has gone back would give that
//! index to the next new relation, which would then have the rows of another. So the folder records each source's relations.
//! If the catalog lacks one that has rows, the source's leader puts it back, as a relation that has been removed. If the index
//! is taken by then, the source publishes nothing more, and the server stops, unless its mates show that the rows are those of the
//! later relation: see [`doubt`].
//!
//! The folder also records all the catalog's sources, of whichever server, so that it can put back those that a catalog lacks in
//! one step, and with their ids. Until it has, the server reports no progress, by which no source is added and its mates do not move.

mod doubt;

use std::{collections::BTreeMap, io, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    catalog::CatalogChange,
    log::{Command, Request},
};
use cutwater_runtime::{Event, Fatal, Io, Link, NodeId};
use cutwater_topology::{Catalog, FORMAT_9, KnownRelations, Publisher, SourceRecords};

use self::doubt::Doubt;
pub(crate) use self::doubt::RecordedRelations;
use crate::{
    consensus::{Envelope, Peers},
    machine::StateMachine,
    replica::Replica,
    storage::{LogFiles, small_file},
};

const FILE: &str = "source-relations";
/// A key in that file which is the name of no log. An earlier version leaves it as it is.
const SOURCES: &str = "sources";
const TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct RelationRecord {
    me: NodeId,
    /// The encoded [`KnownRelations`], by the name of their log; and the [`SourceRecords`].
    recorded: BTreeMap<String, Vec<u8>>,
    file: small_file::Writer<BTreeMap<String, Vec<u8>>>,
    /// The sources whose record has relations that the catalog lacks.
    doubts: BTreeMap<Publisher, Doubt>,
    /// The last such record of each that this process has given up, encoded.
    given_up: BTreeMap<Publisher, Vec<u8>>,
    /// The version of the catalog with which all of them agree.
    agreed: Option<u64>,
    has_lost_sources: bool,
    client: Client<()>,
    is_asking: bool,
}

impl RelationRecord {
    pub(crate) fn recover(io: &mut dyn Io, catalog: &Catalog, me: NodeId) -> io::Result<Self> {
        let recorded: BTreeMap<_, _> = small_file::read(&*io.disk(), FILE)?.unwrap_or_default();
        let (file, client) = (small_file::Writer::new(FILE, recorded.clone()), Client::new(io, catalog.layout.clone()));
        Ok(RelationRecord {
            me,
            recorded,
            file,
            doubts: BTreeMap::new(),
            given_up: BTreeMap::new(),
            agreed: None,
            has_lost_sources: false,
            client,
            is_asking: false,
        })
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.client.handle(io, link, event)
    }

    /// What it tells a mate that asks about a source.
    pub(crate) fn of(&self, replica: &Replica) -> RecordedRelations {
        let (present, given_up) =
            (self.recorded.get(&replica.group.store().files.log), self.given_up.get(&replica.log));
        RecordedRelations { present: present.cloned(), given_up: given_up.cloned() }
    }

    /// Takes that from a mate.
    pub(crate) fn on_answer(&mut self, mate: NodeId, log: Publisher, recorded: RecordedRelations) {
        self.doubts.entry(log).and_modify(|doubt| doubt.on_answer(mate, &recorded));
    }

    /// Records the catalog's relations of each source, once no rows are left that it does not explain. Nothing is recorded or put
    /// back by a catalog until it `is_confirmed` that the registry has not gone back to before it. Nor is anything put
    /// back until the peers have confirmed that the folder is of their cluster.
    pub(crate) fn tick(
        &mut self,
        io: &mut dyn Io,
        catalog: &Catalog,
        is_confirmed: bool,
        peers: &mut Peers,
        replicas: &mut [Replica],
    ) -> Result<(), Fatal> {
        self.client.poll(io);
        self.file.poll(io, &self.recorded)?;
        self.is_asking &= self.client.take_reply().is_none();
        if self.agreed == Some(catalog.version) {
            return Ok(());
        }
        let mut next = catalog.with_lost_sources(&self.sources());
        self.has_lost_sources = next.is_some();
        let (mut all_agree, mut has_changed) = (is_confirmed && next.is_none(), false);
        if all_agree {
            let sources = catalog.source_records().encode();
            has_changed = self.recorded.insert(SOURCES.to_owned(), sources.clone()) != Some(sources);
        }
        for replica in replicas {
            let Publisher::Source(source) = replica.log else { continue };
            let (files, present) = (&replica.group.store().files, catalog.known_relations(source));
            let earlier = self.recorded.get(&files.log).and_then(|it| KnownRelations::decode(it)).unwrap_or_default();
            let is_in_doubt = earlier.not_in(&present).next().is_some();
            let mut doubt = self.doubts.remove(&replica.log).unwrap_or_default();
            let state = replica.machine().filter(|_| doubt.can_be_judged(replica));
            let may_have_rows = |&(index, _): &(usize, &str)| match state {
                Some(StateMachine::Source(source)) => source.has_rows_in(index),
                _ => true,
            };
            let unexplained =
                earlier.not_in(&present).filter(|&(index, _)| !doubt.is_cleared(index, &earlier, &present));
            let (indexes, names): (Vec<_>, Vec<_>) = unexplained.filter(may_have_rows).unzip();
            all_agree &= indexes.is_empty();
            if indexes.is_empty() && earlier != present && is_confirmed {
                self.given_up.extend(is_in_doubt.then(|| (replica.log, earlier.encode())));
                self.recorded.insert(files.log.clone(), present.encode());
                has_changed = true;
            } else if is_in_doubt {
                if !indexes.is_empty() && state.is_some() {
                    match catalog.with_relations(source, &earlier, &indexes) {
                        Some(mended) => next = next.or(replica.serving_term().map(|_| mended)),
                        None if catalog.format < FORMAT_9 || doubt.has_asked_enough(io.now(), &files.log) => {
                            return Err(conflict(files, &names));
                        }
                        None => {
                            let mates = replica.group.members.other_than(self.me);
                            mates
                                .into_iter()
                                .for_each(|mate| peers.send(mate, &Envelope::RelationsWanted(replica.log)));
                        }
                    }
                }
                self.doubts.insert(replica.log, doubt);
            }
            replica.set_may_be_misread(indexes.iter().any(|&index| catalog.relation_name(source, index).is_some()));
        }
        if has_changed {
            self.file.poll(io, &self.recorded)?;
        }
        if let Some(next) = next.filter(|_| is_confirmed && peers.is_confirmed() && !self.is_asking) {
            tracing::warn!(
                "the catalog has lost sources or relations that this folder knows of; they get their places back"
            );
            self.client.submit(io, (), Request::Change(Command::SetCatalog(CatalogChange::to(&next))), TIMEOUT);
            self.is_asking = true;
        }
        self.agreed = all_agree.then_some(catalog.version);
        Ok(())
    }

    /// Whether the folder knows of a source that the catalog lacks.
    pub(crate) fn has_lost_sources(&self) -> bool {
        self.has_lost_sources
    }

    /// Of its own sources, it also has the relations that were staged. An earlier version has recorded only those sources.
    fn sources(&self) -> SourceRecords {
        let mut sources = self.recorded.get(SOURCES).and_then(|it| SourceRecords::decode(it)).unwrap_or_default();
        for (log, bytes) in &self.recorded {
            if let Some((name, relations)) =
                log.strip_prefix("source-").and_then(|name| Some((name, KnownRelations::decode(bytes)?)))
            {
                sources.insert(name, self.me, relations);
            }
        }
        sources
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
