//! What the rows in a log server's folder mean, in case the registry is put back from a copy and the sources are not.
//!
//! A source's rows name their relation by an index, which only the catalog explains. One that has gone back would give that
//! index to the next new relation, which would then have the rows of another. So:
//!
//! - The folder records every source and relation that has been in force, of whichever server. If the catalog lacks some, the server
//!   puts them all back in one step, with their ids, as if they had been removed. Until it has, its mates do not move.
//! - It records only once the registry has been seen to have its very catalog, and asks again before each change of that. The host's
//!   may be a guess at version 0, or of an undone history.
//! - It reports the table of sources that it has found to lack nothing. Gateways give out an id, and take a backup, only by a table
//!   that most servers of a set have reported.
//! - An empty folder may have forgotten a relation, so it neither records nor reports before it has [heard its mates](blank).
//!
//! Of its own sources it also records the relations that are staged, as it may miss their commit. One of those is put back only if it
//! has rows. If an index with rows has been given to another relation all the same, the source publishes nothing more, and the server
//! stops, unless its mates show that the rows are those of the later relation: see [`doubt`].

mod blank;
mod doubt;

use std::{collections::BTreeMap, io, time::Duration};

use cutwater_log_client::Client;
use cutwater_protocol::{
    catalog::CatalogChange,
    log::{Command, Reply, Request},
};
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId};
use cutwater_topology::{Catalog, KnownRelations, Publisher, SourceRecords};

use self::{blank::Blank, doubt::Doubt};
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
/// The least time between two questions about one version of the catalog.
const ASKING_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct RelationRecord {
    me: NodeId,
    /// The encoded [`KnownRelations`], by the name of their log; and the [`SourceRecords`].
    recorded: BTreeMap<String, Vec<u8>>,
    file: small_file::Writer<BTreeMap<String, Vec<u8>>>,
    /// The sources whose record has relations that the catalog lacks.
    doubts: BTreeMap<Publisher, Doubt>,
    /// Until a folder that had no record may begin one.
    blank: Option<Blank>,
    /// Whether the registry has been seen to have this server's catalog, or one that it continues.
    is_confirmed: bool,
    /// The version of the catalog with which the whole record agrees, and the digest of its table of sources.
    agreed: Option<(u64, u64)>,
    has_lost_sources: bool,
    client: Client<()>,
    is_asking: bool,
    /// About which version the registry was last asked, and when.
    asked: Option<(u64, Instant)>,
}

impl RelationRecord {
    pub(crate) fn recover(io: &mut dyn Io, catalog: &Catalog, me: NodeId) -> io::Result<Self> {
        let recorded: BTreeMap<_, _> = small_file::read(&*io.disk(), FILE)?.unwrap_or_default();
        let (file, client) = (small_file::Writer::new(FILE, recorded.clone()), Client::new(io, catalog.layout.clone()));
        Ok(RelationRecord {
            me,
            blank: recorded.is_empty().then(Blank::default),
            recorded,
            file,
            doubts: BTreeMap::new(),
            is_confirmed: false,
            agreed: None,
            has_lost_sources: false,
            client,
            is_asking: false,
            asked: None,
        })
    }

    /// Takes an event on a link of `Service::Log` that this node dialed.
    pub(crate) fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        self.client.handle(io, link, event)
    }

    /// What it tells a mate that asks about a source.
    pub(crate) fn of(&self, replica: &Replica) -> Option<Vec<u8>> {
        self.recorded.get(&replica.group.store().files.log).cloned()
    }

    /// Takes that from a mate.
    pub(crate) fn on_answer(&mut self, mate: NodeId, log: Publisher, recorded: Option<Vec<u8>>) {
        if let Some(blank) = &mut self.blank {
            blank.on_answer(mate, log, recorded.as_deref());
        }
        self.doubts.entry(log).and_modify(|doubt| doubt.on_answer(mate, recorded.as_deref()));
    }

    /// Puts back what the catalog has lost, and then records it. Neither is done until the peers have confirmed that the folder is of
    /// their cluster.
    pub(crate) fn tick(
        &mut self,
        io: &mut dyn Io,
        catalog: &Catalog,
        peers: &mut Peers,
        replicas: &mut [Replica],
    ) -> Result<(), Fatal> {
        self.client.poll(io);
        self.file.poll(io, &self.recorded)?;
        let reply = self.client.take_reply();
        self.is_asking &= reply.is_none();
        if self.agreed.is_some_and(|(version, _)| version == catalog.version) {
            return Ok(());
        }
        let is_latest = matches!(reply, Some(((), Reply::Catalog(stored))) if catalog.is_stored_as(&stored.bytes));
        self.is_confirmed |= is_latest;
        self.blank.take_if(|blank| blank.hear_mates(self.me, catalog, peers, replicas) && self.is_confirmed);
        let mut next = catalog.with_lost_sources(&self.sources(catalog));
        self.has_lost_sources = next.is_some();
        let mut all_agree = self.may_record();
        if all_agree {
            self.recorded.insert(SOURCES.to_owned(), catalog.source_records().encode());
        }
        for replica in replicas {
            all_agree &= self.compare(io.now(), catalog, peers, replica, &mut next)?;
        }
        self.file.poll(io, &self.recorded)?;
        self.agreed = all_agree.then(|| (catalog.version, catalog.source_table_digest()));
        let is_due =
            self.asked.is_none_or(|(version, at)| version != catalog.version || io.now() - at >= ASKING_INTERVAL);
        let request = match next {
            Some(next) if is_latest => {
                tracing::warn!(
                    "the catalog has lost sources or relations that this folder knows of; they get their places back"
                );
                Request::Change(Command::SetCatalog(CatalogChange::to(&next)))
            }
            None if self.is_confirmed => return Ok(()),
            _ if self.is_asking || !is_due || !peers.is_confirmed() => return Ok(()),
            _ => Request::Catalog,
        };
        self.client.submit(io, (), request, TIMEOUT);
        self.client.poll(io);
        (self.is_asking, self.asked) = (true, Some((catalog.version, io.now())));
        Ok(())
    }

    /// Whether the catalog explains all rows of a replica, in which case its relations are recorded. Otherwise gives the `next`
    /// catalog that would, if there is none yet.
    fn compare(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        peers: &mut Peers,
        replica: &mut Replica,
        next: &mut Option<Catalog>,
    ) -> Result<bool, Fatal> {
        let Publisher::Source(source) = replica.log else { return Ok(true) };
        let (files, present) = (&replica.group.store().files, catalog.known_relations(source));
        let earlier = self.recorded.get(&files.log).and_then(|it| KnownRelations::decode(it)).unwrap_or_default();
        let mut doubt = self.doubts.remove(&replica.log).unwrap_or_default();
        let state = replica.machine().filter(|_| doubt.can_be_judged(replica));
        let may_have_rows = |&(index, _): &(usize, &str)| match state {
            Some(StateMachine::Source(source)) => source.has_rows_in(index),
            // The log of a source that was only staged may never have a leader, and so never be verified.
            _ => replica.is_in_use(catalog),
        };
        let unexplained = earlier.not_in(&present).filter(|&(index, _)| !doubt.is_cleared(index, &present));
        let (indexes, names): (Vec<_>, Vec<_>) = unexplained.filter(may_have_rows).unzip();
        if indexes.is_empty() && self.may_record() {
            self.recorded.insert(files.log.clone(), present.encode());
        } else if earlier.not_in(&present).next().is_some() {
            if state.is_some() && self.may_record() {
                match catalog.with_relations(source, &earlier, &indexes) {
                    Some(mended) => _ = next.get_or_insert(mended),
                    None if doubt.has_asked_enough(now, &files.log) => {
                        return Err(conflict(files, &names));
                    }
                    None => {
                        let mates = replica.group.members.other_than(self.me);
                        mates.into_iter().for_each(|mate| peers.send(mate, &Envelope::RelationsWanted(replica.log)));
                    }
                }
            }
            self.doubts.insert(replica.log, doubt);
        }
        let is_index_taken = indexes.iter().any(|&index| catalog.relation_name(source, index).is_some());
        replica.set_may_be_misread(is_index_taken || names.iter().any(|name| present.has_name(name)));
        Ok(indexes.is_empty())
    }

    fn may_record(&self) -> bool {
        self.is_confirmed && !self.has_lost_sources && self.blank.is_none()
    }

    /// Whether the folder knows of a source or a relation that has been in force, and that the catalog lacks.
    pub(crate) fn has_lost_sources(&self) -> bool {
        self.has_lost_sources
    }

    /// The digest of the catalog's table of sources, if that lacks nothing.
    pub(crate) fn agreed(&self) -> Option<u64> {
        self.agreed.map(|(_, digest)| digest)
    }

    /// What has been in force. Version 0.4.0 has recorded only its own sources, and has not told their staged relations from the others.
    fn sources(&self, catalog: &Catalog) -> SourceRecords {
        let mut sources = self.recorded.get(SOURCES).and_then(|it| SourceRecords::decode(it)).unwrap_or_default();
        for (log, bytes) in &self.recorded {
            let lost = log.strip_prefix("source-").filter(|name| !catalog.knows_source(name));
            if let Some((name, relations)) = lost.and_then(|name| Some((name, KnownRelations::decode(bytes)?))) {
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
