//! What a gateway knows of cuts: their positions, the cursors that name them, and whether they are still coming.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use cutwater_api::ErrorCode;
use cutwater_log_client::{CutFollower, CutVector};
use cutwater_protocol::{
    BehindDigest, Cut, Epoch, Position, SourcePositions, format_time,
    log::{Tip, subscriptions::Summary},
};
use cutwater_runtime::Instant;
use cutwater_topology::{Catalog, Revision, RevisionId};

use super::holds::Holds;
use crate::{Cursor, Refusal, cursor::CursorKey};

/// A healthy cluster takes a cut every second, so a gateway that has heard none for this long is cut off or useless.
const CUT_TIMEOUT: Duration = Duration::from_secs(3);
/// Clocks that are right differ by less than this.
const MAX_SKEW: Duration = Duration::from_secs(1);
/// How many event headers are cached. Nearly all events are of the last few cuts.
const CACHED_HEADERS: usize = 256;
/// How many cuts below the floor are kept, on disk, for watches that are catching up. That is five hours' worth at full load.
const MAX_CUTS_BELOW_FLOOR: u64 = 1 << 22;
/// For so many moves of the registry below the floor, it is remembered at which cuts they were.
const REGISTRY_MOVES: usize = 1 << 18;

/// All that an event says of its cut. It is made once for the thousands of events that share it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventHeader {
    /// The cut.
    pub cut: Cut,
    /// The revision of the network that is in force at it.
    pub revision: u64,
    /// Its [`Cursor`], as text.
    pub cursor: String,
    /// When it was taken, as in RFC 3339.
    pub time: String,
    /// The [digest](Epoch::digest) of its epoch.
    pub epoch: u32,
    /// Its positions.
    pub vector: Arc<CutVector>,
    /// Only in a partial watch, which then has a header of its own.
    pub behind: Vec<TenantBehind>,
}

/// A tenant whose rows an event leaves at an earlier cut.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TenantBehind {
    /// Its name.
    pub tenant: Arc<str>,
    /// That cut.
    pub cut: Cut,
    /// Its positions.
    pub positions: SourcePositions,
}

impl EventHeader {
    pub(crate) fn taken(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_millis(self.vector.time)
    }

    /// How long ago the cut was taken. That is unknown while its time lies far ahead, as after a clock was set back.
    pub(crate) fn age(&self) -> Option<Duration> {
        self.taken().elapsed().map_or_else(|ahead| (ahead.duration() <= MAX_SKEW).then_some(Duration::ZERO), Some)
    }
}

pub(super) struct Cuts {
    pub(super) follower: CutFollower,
    key: CursorKey,
    /// A cut's header is at its number modulo the length, if anywhere.
    headers: Vec<Option<Arc<EventHeader>>>,
    /// Those that the catalog has dropped, each with the latest cut at that time.
    revisions: BTreeMap<RevisionId, (Cut, Revision)>,
    /// The cuts below the floor at which the registry has moved, with its positions. A slow reader may yet ask about an event of then.
    registry_moves: VecDeque<(Cut, Position)>,
    /// The first cut that those do not cover.
    registry_moves_end: Cut,
    pub(super) holds: Holds,
}

impl Cuts {
    pub(super) fn new(mut follower: CutFollower, key: CursorKey) -> Self {
        follower.kept_from = Cut(0);
        Cuts {
            follower,
            key,
            headers: vec![None; CACHED_HEADERS],
            revisions: BTreeMap::new(),
            registry_moves: VecDeque::new(),
            registry_moves_end: Cut(0),
            holds: Holds::default(),
        }
    }

    /// Forgets what lies below the floor, but for what the watches need from a cut on.
    pub(super) fn forget_below_floor(&mut self, needed: Option<Cut>) {
        let floor = self.follower.floor();
        let kept_from = needed.unwrap_or(floor).clamp(Cut(floor.0.saturating_sub(MAX_CUTS_BELOW_FLOOR)), floor);
        self.note_registry_moves(kept_from);
        self.follower.kept_from = kept_from.max(self.follower.kept_from);
        self.revisions.retain(|_, (dropped_by, _)| *dropped_by > kept_from);
    }

    fn note_registry_moves(&mut self, end: Cut) {
        let Cuts { follower, registry_moves: moves, registry_moves_end: from, .. } = self;
        // A gateway that was cut off has never had some cuts.
        if follower.at(*from).is_none() {
            moves.clear();
        }
        while let Some(cut) =
            follower.first_from(*from, |it| moves.back().is_none_or(|&(_, last)| it.registry() > last))
            && let Some(vector) = follower.at(cut).filter(|_| cut < end)
        {
            if moves.len() == REGISTRY_MOVES {
                moves.pop_front();
            }
            moves.push_back((cut, vector.registry()));
            *from = cut.next();
        }
        *from = end.max(*from);
    }

    pub(super) fn forgotten_registry(&self, cut: Cut) -> Option<Position> {
        let last = self.registry_moves.partition_point(|&(at, _)| at <= cut).checked_sub(1)?;
        (cut < self.registry_moves_end).then(|| self.registry_moves[last].1)
    }

    /// Keeps the revisions that a later catalog lacks, for the watches below the floor.
    pub(super) fn keep_revisions(&mut self, earlier: &Catalog, later: &Catalog) {
        let latest = self.follower.latest().unwrap_or_default();
        let dropped = earlier.revisions.iter().filter(|revision| later.revision(revision.id).is_none());
        self.revisions.extend(dropped.map(|revision| (revision.id, (latest, revision.clone()))));
    }

    /// A revision that is in force at a cut which has not been forgotten.
    pub(super) fn revision(&self, catalog: &Catalog, id: RevisionId) -> Option<Revision> {
        catalog.revision(id).or_else(|| Some(&self.revisions.get(&id)?.1)).cloned()
    }

    /// When the gateway counts as cut off, unless another cut comes first.
    pub(super) fn deadline(&self) -> Instant {
        self.follower.advanced().map_or(Instant::START, |advanced| advanced + CUT_TIMEOUT)
    }

    /// Once a cut has been heard.
    pub(super) fn epoch(&self) -> Epoch {
        self.follower.epoch().expect("nothing that needs the epoch is taken on before the first cut")
    }

    pub(super) fn has_reached(&self, cut: Cut) -> bool {
        Some(cut) <= self.follower.latest()
    }

    /// So many cuts from one on, or from the oldest that it knows.
    pub(super) fn list(&self, from: Cut, limit: usize) -> Vec<(Cut, Arc<CutVector>)> {
        let from = self.follower.first_where(|_| true).unwrap_or_default().max(from);
        (from.0..=u64::MAX).map(Cut).take(limit).map_while(|cut| Some((cut, self.follower.at(cut)?))).collect()
    }

    /// Refuses unless the cuts so far are of the history that leads to the cut log's `tip`. It may follow a replica that was
    /// abandoned, or have yet to hear of a restore.
    pub(super) fn confirm(&self, tip: &Tip) -> Result<(), Refusal> {
        let own = self.follower.lineage();
        if tip.epoch != self.epoch() {
            Err(super::calls::new_epoch())
        } else if own.conflicts_with(self.follower.latest(), &tip.lineage) {
            Err(Refusal::new(ErrorCode::Unavailable, "the logs were restored; send the request again"))
        } else {
            Ok(())
        }
    }

    /// The cut that a cursor names, if that is `tip` or leads to it. The gateway may have yet to hear of it.
    pub(super) fn resolve(&self, tip: &Tip, cursor: Cursor, of: Option<&Summary>) -> Result<Cut, Refusal> {
        self.key.resolve(tip, cursor, of)
    }

    /// The cursor of a cut that has been heard of.
    pub(super) fn name(&self, cut: Cut) -> Cursor {
        self.name_partial(cut, BehindDigest::default())
    }

    /// The same, with some tenants behind.
    pub(super) fn name_partial(&self, cut: Cut, behind: BehindDigest) -> Cursor {
        self.key.name(self.epoch(), self.follower.lineage(), cut, behind)
    }

    /// The header of a cut at which the revision of this number is in force. `None` if the cut is yet to be heard of, or below the floor and forgotten.
    pub(super) fn event_header(&mut self, cut: Cut, revision: u64) -> Option<Arc<EventHeader>> {
        let slot = cut.0 as usize % CACHED_HEADERS;
        if self.headers[slot].as_ref().is_none_or(|event_header| event_header.cut != cut) {
            let vector = self.follower.at(cut)?;
            let cursor = self.name(cut).to_string();
            let (time, epoch) = (format_time(vector.time), self.epoch().digest());
            self.headers[slot] =
                Some(Arc::new(EventHeader { cut, revision, cursor, time, epoch, vector, behind: Vec::new() }));
        }
        self.headers[slot].clone()
    }
}
