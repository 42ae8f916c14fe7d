//! What `cutwater archive` asks of the logs: their entries between two cuts, and to note how far it has come.

use std::time::Duration;

use bytes::Bytes;
use cutwater_topology::Publisher;
use serde::{Deserialize, Serialize};

use super::Tip;
use crate::{BranchId, ClusterId, Cut, Epoch};

/// The cut log keeps the notes of so many archives. A further one takes the place of that which has been silent for longest.
pub const MAX_ARCHIVES: usize = 8;
/// The longest name of an archive.
pub const NAME_BYTES: usize = 1024;
/// So many spans may be read in one [`Call`].
pub const SPANS_PER_CALL: usize = 16;

/// A cut of one history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its number.
    pub cut: Cut,
    /// Its branch. An epoch's first cut has none.
    pub branch: Option<BranchId>,
    /// When it was taken, in milliseconds since 1970.
    pub time: u64,
}

impl Tip {
    /// Whether its history has a cut.
    pub fn leads_through(&self, point: &Point) -> bool {
        self.epoch == point.epoch && self.cut >= point.cut && self.lineage.branch_at(point.cut) == point.branch
    }
}

/// The entries of one log that the cuts after one, and up to another, take in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The log.
    pub log: Publisher,
    /// The cut before the first.
    pub after: Cut,
    /// The last. Its time does not count.
    pub through: Point,
    /// Where a page after the first begins.
    pub token: Option<u64>,
}

/// Some of a [`Span`]. Only `cutwater-log` reads its bytes. This is part of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpanPage {
    /// The log.
    pub log: Publisher,
    /// The pages of a source's state before the entries, if it had taken no write by then. A backup may lack such a source.
    pub state: Vec<Bytes>,
    /// A range of entries.
    pub entries: Bytes,
    /// The token of the next page, if one follows.
    pub next: Option<u64>,
}

/// What the cut log keeps of an archive, much as Postgres keeps a replication slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveNote {
    /// Its random id.
    pub id: u64,
    /// Its URL, as the archiver has it.
    pub name: String,
    /// Whether it is known to have a record.
    pub exists: bool,
    /// Its last cut.
    pub last: Point,
    /// A restore from it would have every write up to this steady time.
    pub complete_through: u64,
    /// How many gaps it has had.
    pub gaps: u64,
    /// For how long after its last cut the floor waits for it.
    pub hold: Duration,
    /// Whether this cluster may add to it.
    pub standing: Standing,
    /// The steady time of its last cut. A note from before format 13 lacks this, and all that follows.
    #[serde(default)]
    pub steady: Option<u64>,
    /// Which store has it, if its URL leaves that open.
    #[serde(default)]
    pub endpoint: Option<String>,
    /// The cluster that it is meant for. Another may have come to have that one's address.
    #[serde(default)]
    pub cluster: Option<ClusterId>,
    /// The number and the writer of a record. A copy of the archive has the same id, but has gone on with other records.
    #[serde(default)]
    pub record: Option<(u64, Option<u64>)>,
    /// Other notes' places that are this very archive, as one folder may have several paths.
    #[serde(default)]
    pub aliases: Vec<Place>,
}

/// An archive's name and endpoint.
pub type Place = (String, Option<String>);

impl ArchiveNote {
    /// Where it is.
    pub fn place(&self) -> Place {
        (self.name.clone(), self.endpoint.clone())
    }

    /// The steady time of its last cut, which before format 13 is that cut's time.
    pub fn last_steady(&self) -> u64 {
        self.steady.unwrap_or(self.last.time)
    }

    fn replaces(&self, old: &ArchiveNote) -> bool {
        let is_alias = old.record.is_none() || self.aliases.contains(&old.place());
        old.place() == self.place() || old.id == self.id && is_alias
    }
}

/// What a cluster is to an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Its history goes on from the archive's.
    Continues,
    /// A restore has ended its history there.
    Replaced,
    /// It lacks cuts that the archive has.
    Behind,
}

/// A change of the cut log's notes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ArchiveChange {
    /// It replaces any of the same archive, and any with its place.
    Note(ArchiveNote),
    /// Drops the notes with this name.
    Forget(String),
}

impl ArchiveChange {
    /// That of its archive.
    pub fn name(&self) -> &str {
        let (ArchiveChange::Note(ArchiveNote { name, .. }) | ArchiveChange::Forget(name)) = self;
        name
    }

    /// Whether a cluster is to make it.
    pub fn is_for(&self, cluster: ClusterId) -> bool {
        !matches!(self, ArchiveChange::Note(note) if note.cluster != Some(cluster))
    }

    /// Makes it. A note that is late takes nothing back.
    pub fn apply(self, notes: &mut Vec<ArchiveNote>) {
        let ArchiveChange::Note(note) = self else { return notes.retain(|old| old.name != self.name()) };
        let continues = |it: &ArchiveNote| (it.id, it.standing) == (note.id, Standing::Continues);
        if continues(&note)
            && notes.iter().any(|old| continues(old) && note.replaces(old) && old.last.cut > note.last.cut)
        {
            return;
        }
        notes.retain(|old| !note.replaces(old));
        notes.drain(..notes.len().saturating_sub(MAX_ARCHIVES - 1));
        notes.push(note);
    }
}

/// What the cut log's leader tells an archiver.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archives {
    /// Which cluster it is of.
    pub cluster: ClusterId,
    /// That of the latest cut.
    pub time: u64,
    /// The steady time at which its epoch began.
    pub began: u64,
    /// The floor.
    pub floor: Cut,
    /// As of the latest cut. A change is in a later one, unless it is lost with its leader.
    pub notes: Vec<ArchiveNote>,
}

/// The body of `POST /v1/archive`, in the tagged encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    /// Asks for [`Answer::Cluster`], and may change a note.
    Cluster(Option<ArchiveChange>),
    /// Asks for [`Answer::Pages`].
    Read(Vec<Span>),
}

/// The response to a [`Call`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    /// The tip is no earlier than the rest.
    Cluster(Archives, Tip),
    /// A page of each span.
    Pages(Vec<SpanPage>),
}
