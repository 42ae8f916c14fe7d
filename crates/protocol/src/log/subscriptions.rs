//! Named subscriptions, as the registry keeps them.
//!
//! A change of a subscription's queries takes a position of the registry, and so takes effect at the first cut that includes that.
//! Times are in milliseconds since 1970.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Query, QueryVersion};
use crate::{Cut, CutRange, Epoch, Position, QueryId};

/// A tenant, and the name of one of its subscriptions.
pub type SubscriptionName = (String, String);

/// What can be asked about subscriptions. Each reply includes every change that was answered before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// [`Outcome::Found`] or [`Outcome::NoSuchSubscription`].
    Lookup(SubscriptionName),
    /// [`Outcome::Listed`].
    List {
        /// The first that is wanted, which need not exist.
        from: SubscriptionName,
        /// How many.
        limit: usize,
    },
    /// [`Reply::Version`](super::Reply::Version), whose `query` is the subscription's `created`.
    Version(SubscriptionName),
    /// Which have changed after a position: [`Outcome::Changed`].
    ChangedAfter(Position),
    /// The rules of the query that had a name in a subscription at a position, or else has it now: [`Outcome::Rules`], or a
    /// `Gone` reply if that is no longer known.
    Rules(SubscriptionName, String, Option<Position>),
}

/// An entry of the registry about one subscription. Any may be answered with [`Outcome::NoSuchSubscription`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscriptionCommand {
    /// Which.
    pub name: SubscriptionName,
    /// What to do.
    pub action: Action,
    /// The time. The leader sets it.
    pub now: u64,
    /// The tenant's quotas `queries` and `watched_queries`. The leader sets them too.
    pub quotas: (u64, u64),
}

/// What a [`SubscriptionCommand`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Makes or changes it: [`Outcome::Defined`], or a `Stale`, `NoSuchQuery` or `QuotaExceeded` reply.
    Define {
        /// `None` for all that its tenant has, at any time.
        queries: Option<Vec<String>>,
        /// A diff of more rows is held.
        hold_above: Option<u64>,
        /// That of its name.
        version: QueryVersion,
    },
    /// Deletes it: a `Done` or `Stale` reply.
    Delete(QueryVersion),
    /// Renews the lease of this number, and moves the cursor: a `Done` or `Gone` reply, or [`Outcome::Leased`].
    Acknowledge(Option<Acknowledged>, Option<u64>),
    /// Takes the lease: [`Outcome::Granted`] or [`Outcome::Leased`].
    Lease {
        /// For how long after each renewal. With zero, its holder gives it up.
        lasts: Duration,
        /// If this is still the latest number, that lease goes on.
        number: Option<u64>,
        /// Random, so that a retry is recognised.
        attempt: u64,
    },
    /// As [`Action::NoteHeld`] for all diffs up to a cut, in the logs of formats 10 and 11.
    Hold(Epoch, Cut),
    /// As [`Action::ReleaseDiff`] for all diffs up to a cut, in the logs of formats 10 and 11.
    Release(Epoch, Cut),
    /// As [`Action::Lease`], for a reader that has had one. It is refused if a later one has been taken, even if that has ended.
    ResumeLease {
        /// For how long after each renewal.
        lasts: Duration,
        /// That of the reader's lease.
        number: u64,
        /// Random, so that a retry is recognised.
        attempt: u64,
    },
    /// As [`Action::Acknowledge`] with a cursor, by the rule of [`Command::AcknowledgeCursor`](super::Command::AcknowledgeCursor).
    AcknowledgeCursor {
        /// How far the reader has come.
        acked: Acknowledged,
        /// See [`Summary::macs`].
        macs: [u64; 2],
        /// The number of its lease.
        lease: Option<u64>,
    },
    /// Only in entries of format 11. It changes nothing: a `Done` reply, or [`Outcome::Leased`] unless the lease is the latest.
    NoteResnapshot {
        /// A digest of a sink's flag.
        order: Option<u32>,
        /// The number of the sink's lease.
        lease: u64,
    },
    /// As [`Action::NoteHeld`], in the logs of format 12, where a release takes the pins of the diff before.
    HoldDiff(Hold),
    /// As [`Action::ReleaseOnly`], and with the diff all that lies within its cuts, in the logs of format 12.
    ReleaseDiff(Release),
    /// Sets [`Summary::snapshot_order`]: a `Done` reply.
    OrderSnapshot,
    /// Raises [`Summary::series`] for the holder of this lease: a `Done` reply, or [`Outcome::Leased`].
    BeginSeries(u64),
    /// Lets a diff go, whatever its size: a `Done` reply.
    ReleaseOnly(Release),
    /// Notes that a reader is held at a diff: a `Done` reply.
    NoteHeld(Hold),
}

/// A diff that a reader is held at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// That of its cuts.
    pub epoch: Epoch,
    /// Its two ends.
    pub diff: CutRange,
    /// The reader has had only progress since this cut. In the logs of format 12 it may have had plain diffs too.
    pub passed_since: Cut,
    /// The number of the reader's lease.
    pub lease: Option<u64>,
    /// Where the reader is, if its stream has brought it there, and where the diff takes it. Neither says who is behind.
    pub cursors: Vec<Acknowledged>,
}

/// Which diff is released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// That of its cuts.
    pub epoch: Epoch,
    /// Its beginning. By default that of the held diff which has the cut `through`; if none has, all diffs up to there go.
    pub after: Option<Cut>,
    /// Its end.
    pub through: Cut,
}

/// What a subscription lets go, whatever its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Released {
    /// Every diff that lies within these cuts.
    Range(CutRange),
    /// One diff. No part of a merged one goes with it, as a part may be far larger than the whole.
    Diff {
        /// Its two ends.
        diff: CutRange,
        /// It may begin as early as this, since nothing has changed in between.
        since: Cut,
    },
}

impl Released {
    /// Its two ends.
    pub fn cuts(self) -> CutRange {
        let (Released::Range(cuts) | Released::Diff { diff: cuts, .. }) = self;
        cuts
    }

    /// Whether it lets the diff with these ends go.
    pub fn covers(self, event: CutRange) -> bool {
        match self {
            Released::Range(range) => range.contains(event),
            Released::Diff { diff, since } => {
                event.through == diff.through && (since..=diff.after).contains(&event.after)
            }
        }
    }

    /// Its ends, if it is one merged diff.
    pub fn merged(self) -> Option<CutRange> {
        let Released::Diff { diff, .. } = self else { return None };
        (diff.after.next() < diff.through).then_some(diff)
    }

    /// Where a merged diff after a `cursor` should end, from the cut `earliest` on, so that no released diff is held again as a part of it.
    /// That is the end of one which begins at the cursor, or else the next end or beginning of any.
    pub fn next_stop(all: &[Released], cursor: Cut, earliest: Cut) -> Option<Cut> {
        let is_ahead = |&cut: &Cut| cut > cursor && cut >= earliest;
        let ends = all.iter().map(|it| (it, it.cuts().through)).filter(|(_, end)| is_ahead(end));
        let own = ends.filter(|&(it, through)| it.covers(CutRange { after: cursor, through })).map(|(_, end)| end);
        let starts = all.iter().filter(|it| matches!(it, Released::Diff { .. })).map(|it| it.cuts().after);
        own.max().or_else(|| starts.chain(all.iter().map(|it| it.cuts().through)).filter(is_ahead).min())
    }
}

/// How far a subscription's reader has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledged {
    /// The cursor.
    pub cursor: (Epoch, Cut),
    /// The registry's position at that cut; 0 if the cut is below the floor.
    pub position: Position,
    /// The cut's steady time.
    pub time: u64,
    /// The reader has had only progress after this cut.
    pub unchanged_since: Cut,
    /// Who is behind at that cut, and at the cursor.
    pub behind: [crate::BehindDigest; 2],
}

impl Acknowledged {
    /// Whether the reader had the same queries and answers at this cut.
    pub fn covers(&self, epoch: Epoch, cut: Cut) -> bool {
        self.cursor.0 == epoch && (self.unchanged_since..=self.cursor.1).contains(&cut)
    }
}

/// What the registry says about subscriptions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Nothing changed: the tenant has none of this name.
    NoSuchSubscription,
    /// All about one.
    Found(Box<Record>),
    /// Some, in the order of their tenants and names.
    Listed(Vec<Summary>),
    /// Those whose readers have to look at them again.
    Changed {
        /// The registry's position.
        through: Position,
        /// `None` if that is no longer known.
        names: Option<Vec<(Position, SubscriptionName)>>,
    },
    /// The text of the query, if there was one.
    Rules(Option<String>),
    /// It is as it was asked for.
    Defined {
        /// Whether it is new.
        created: bool,
        /// It has had those queries since this position.
        since: Position,
    },
    /// The lease has this number.
    Granted(u64),
    /// Nothing changed: another reader has the lease, or has had a later one.
    Leased,
}

/// A subscription without its queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Which.
    pub name: SubscriptionName,
    /// How many [members](Record::members) it has, past ones included.
    pub members: usize,
    /// The position and the time at which it was made.
    pub created: (Position, u64),
    /// Whether it has all its tenant's queries.
    pub has_all: bool,
    /// A diff of more rows is held.
    pub hold_above: Option<u64>,
    /// Unless one of these covers it.
    pub released: Option<(Epoch, Vec<Released>)>,
    /// The earliest diff that is held, as far as readers have found.
    pub held: Option<(Epoch, CutRange)>,
    /// Its cursor, which may have expired.
    pub acked: Option<Acknowledged>,
    /// The MACs that the reader sent with `unchanged_since`, and with the cursor. It keeps the one until its next diff, and the
    /// other while it waits, and so perhaps for longer than the secret lasts.
    #[serde(default)]
    pub macs: Option<[u64; 2]>,
    /// The position of an order for a snapshot, until a cursor that includes it is acknowledged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot_order: Option<Position>,
    /// How often its readers have begun a new series of the ids under which they pass its events on.
    #[serde(default)]
    pub series: u64,
    /// The number of its latest lease.
    pub lease: Option<u64>,
    /// Whether that still lasts.
    pub is_leased: bool,
}

impl Summary {
    /// What it has released in an epoch.
    pub fn released_in(&self, epoch: Epoch) -> &[Released] {
        self.released.as_ref().filter(|(own, _)| *own == epoch).map_or(&[], |(_, released)| released)
    }
}

/// A subscription, with the history of its queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The registry's position when this was read.
    pub read_at: Position,
    /// All but the queries.
    pub summary: Summary,
    /// The position at which they last changed.
    pub changed: Position,
    /// `members` lacks none that it had from this position on, at its acknowledged cursor, or in a span of `sealed`.
    pub complete_from: Position,
    /// In the order of their ids.
    pub members: Vec<Member>,
    /// Which queries it had at the cuts that have been sealed, in order.
    pub sealed: Vec<SealedSpan>,
}

/// Some cuts at which a subscription had the same queries. It outlasts the floor, as a cursor from before a gap does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSpan {
    /// The position that gave it those queries.
    pub position: Position,
    /// The epoch of the cuts.
    pub epoch: Epoch,
    /// The first of them.
    pub first: Cut,
    /// The last.
    pub last: Cut,
}

/// A query, for the time that it is in a subscription.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Which.
    pub id: QueryId,
    /// Its name.
    pub name: String,
    /// The position that added it.
    pub from: Position,
    /// The one that removed it.
    pub until: Option<Position>,
    /// `None` once it is no longer evaluated, as it was deleted over a retention ago.
    pub query: Option<Query>,
}

impl Member {
    /// Whether the registry says that it has no answer at a cut, or at any cut that includes a position.
    pub fn has_ended_by(&self, position: Position, cut: Cut) -> bool {
        let has_failed = |query: &Query| query.ended.is_some_and(|(logged, last)| logged <= position || last < cut);
        self.query.as_ref().is_none_or(has_failed)
    }
}

impl Record {
    /// A position at which it had the queries of a cut, if that is acknowledged or sealed, and they are still known.
    pub fn position_at(&self, epoch: Epoch, cut: Cut) -> Option<Position> {
        let acked = self.summary.acked.filter(|acked| acked.cursor == (epoch, cut));
        let sealed = self.sealed.iter().find(|span| span.epoch == epoch && (span.first..=span.last).contains(&cut));
        acked.map(|acked| acked.position).or(sealed.map(|span| span.position))
    }

    /// The queries that it has at a position.
    pub fn members_at(&self, position: Position) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().filter(move |it| it.from <= position && it.until.is_none_or(|until| position < until))
    }

    /// The first position after this one at which they change.
    pub fn next_change(&self, after: Position) -> Option<Position> {
        self.members.iter().flat_map(|it| it.until.into_iter().chain([it.from])).filter(|&at| at > after).min()
    }
}
