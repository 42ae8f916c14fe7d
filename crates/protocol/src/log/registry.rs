//! The registry's transactions, and what it knows of queries and their saved answers.

use std::collections::BTreeSet;

use bytes::Bytes;
use cutwater_topology::ViewId;
use serde::{Deserialize, Serialize};

#[cfg(doc)]
use crate::log::{PAGE_BYTES, Reply, Request};
use crate::{
    BehindDigest, Cut, CutRange, Epoch, Position, QueryId, catalog::CatalogChange,
    log::subscriptions::SubscriptionCommand,
};

/// A tenant, and the name of one of its queries.
pub type QueryName = (String, String);

/// A query, as its tenant makes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// Whose.
    pub tenant: String,
    /// Its name.
    pub name: String,
    /// Its rules, which have been checked.
    pub text: String,
    /// The views that it names. Builds before 0.4.0 left out those that its answer does not need.
    pub views: Vec<ViewId>,
}

/// What a client knew of a query's name, when it set out to register or delete it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryVersion {
    /// How many such requests of its tenant the registry had answered.
    pub requests: u64,
    /// The query that had the name.
    pub query: Option<QueryId>,
}

/// Names a query's answer at its acknowledged cut, or at the last cut before a gap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerId {
    /// Whose.
    pub tenant: String,
    /// Which.
    pub query: QueryId,
    /// The cursor's epoch.
    pub epoch: Epoch,
    /// Its cut.
    pub cut: Cut,
}

/// A piece of a query's answer at the last cut before a gap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GapAnswerPiece {
    /// Which answer.
    pub answer: AnswerId,
    /// The query has had that answer from this cut on.
    pub since: Cut,
    /// How many bytes the whole has.
    pub size: u64,
    /// Where the piece begins.
    pub offset: u64,
    /// About [`PAGE_BYTES`] at most.
    pub bytes: Bytes,
    /// How many bytes its tenant's gap answers may have together. The leader sets it.
    pub quota: u64,
    /// And all tenants'. The leader sets it too.
    pub capacity: u64,
}

/// How large all tenants' saved answers could be together, in format 3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format3Allowance {
    /// For those that the registry has.
    pub memory: u64,
    /// For those, and the ones that it has lately dropped.
    pub disk: u64,
}

/// A transaction on the registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Makes a query: [`Reply::Created`], [`Reply::Same`], [`Reply::Conflict`], [`Reply::QuotaExceeded`] or
    /// [`Reply::NoSuchView`]. The leader logs it as a [`Command::RegisterWithin`].
    Register(Registration),
    /// Deletes a query: [`Reply::Done`] or [`Reply::NoSuchQuery`].
    Delete {
        /// Whose.
        tenant: String,
        /// Its name.
        name: String,
    },
    /// Only in logs before format 11: as [`Command::AcknowledgeCursor`], but refused below the seal of a single query too.
    Acknowledge {
        /// Whose.
        tenant: String,
        /// Which.
        names: Vec<String>,
        /// The cursor's epoch.
        epoch: Epoch,
        /// The cursor's cut.
        cut: Cut,
        /// The registry's position at that cut; 0 if the cut is below the floor.
        registry: Position,
    },
    /// Records that a query has failed, unless that is known or the query is gone: [`Reply::Done`].
    Fail {
        /// Whose.
        tenant: String,
        /// Which.
        id: QueryId,
        /// Why.
        reason: String,
    },
    /// Only in logs of format 3: as [`Command::GrantWithin`], but an answer beyond its tenant's share ends its query.
    Grant {
        /// Which.
        answer: AnswerId,
        /// How many bytes it has.
        size: u64,
        /// What the share is of.
        allowance: Format3Allowance,
    },
    /// Saves the next piece of an answer: the replies of [`Command::GrantAnswer`], or [`Reply::Conflict`] if it is
    /// not the next. Any copy of the evaluator may go on where another has stopped, so all must have the same bytes.
    Save {
        /// Which.
        answer: AnswerId,
        /// Where the piece begins.
        offset: u64,
        /// About [`PAGE_BYTES`] at most. It may end within a row.
        piece: Bytes,
    },
    /// From the cut log: refuses acknowledgements below a cut from now on. [`Reply::Sealed`].
    Seal {
        /// The cut's epoch.
        epoch: Epoch,
        /// The floor to be.
        cut: Cut,
    },
    /// What a leader makes of [`Command::Register`].
    RegisterWithin {
        /// The query.
        registration: Registration,
        /// How many its tenant may have.
        quota: u64,
    },
    /// Only in logs before format 12: as [`Command::GrantAnswer`], but only for a cursor below a seal.
    GrantWithin {
        /// Which.
        answer: AnswerId,
        /// How many bytes it has.
        size: u64,
        /// How many its tenant's answers may have together.
        quota: u64,
        /// And all tenants'.
        capacity: u64,
    },
    /// Lets a cursor expire, as its answer cannot be saved: [`Reply::Gone`], or [`Reply::Done`] if that answer is not wanted.
    Expire(AnswerId),
    /// Replaces the catalog: [`Reply::Done`]; [`Reply::Conflict`] if another version has come first; or [`Reply::WouldBreak`].
    SetCatalog(CatalogChange),
    /// As [`Command::Register`], but in place of making a query at a version that has passed, [`Reply::Stale`].
    RegisterAt {
        /// The query.
        registration: Registration,
        /// That of its name.
        version: QueryVersion,
        /// How many its tenant may have. The leader sets it.
        quota: u64,
        /// How many bytes their texts may have together. The leader sets it too.
        memory: u64,
    },
    /// As [`Command::Delete`], but [`Reply::NoSuchQuery`] if the version's query is gone, whatever has its
    /// name now. In place of deleting a query at a version that has passed, [`Reply::Stale`].
    DeleteAt {
        /// Whose.
        tenant: String,
        /// Its name.
        name: String,
        /// That of the name.
        version: QueryVersion,
    },
    /// As [`Command::Seal`], which only logs before format 8 have. The cursors of an earlier epoch expire, where that forgets them.
    SealAndExpire {
        /// The cut's epoch.
        epoch: Epoch,
        /// The floor to be.
        cut: Cut,
    },
    /// Only in logs of formats 8 to 11: as [`Command::Seal`], for some queries whose diffs are to be dropped ahead of the floor.
    SealQueries {
        /// Whose.
        tenant: String,
        /// The cuts' epoch.
        epoch: Epoch,
        /// Each query, with the last cut whose diff it is to lose.
        cuts: Vec<(QueryId, Cut)>,
    },
    /// Only in logs of formats 8 to 11: lets the floor pass an answer that is to be saved later.
    Postpone(AnswerId),
    /// Only in logs of formats 8 and 9: a [`Command::SaveGapAnswer`] without a note.
    SaveBareGapAnswer(GapAnswerPiece),
    /// Only in logs of formats 8 to 11: as [`Command::DropWait`], whatever a subscription may wait for.
    DropGapAnswers {
        /// Whose.
        tenant: String,
        /// The last cut before their gap.
        cut: Cut,
    },
    /// Only in logs of formats 8 and 9. Nothing reads the work that it records, but it may take a position.
    RecordWork {
        /// Whose.
        tenant: String,
        /// Which.
        id: QueryId,
        /// How much.
        work: u64,
    },
    /// As [`Command::SetCatalog`], but of any version, and only for a registry that has no catalog.
    ResumeCatalog(CatalogChange),
    /// Changes a named subscription.
    Subscription(SubscriptionCommand),
    /// Only in logs of format 10: [`Command::SealAndExpire`], which also forgets the members that no replay needs.
    SealAbove {
        /// The cut's epoch.
        epoch: Epoch,
        /// The floor to be.
        cut: Cut,
        /// The registry's position at the present floor.
        floor: Position,
    },
    /// As [`Command::Fail`], for a query that has had answers.
    FailAfter {
        /// Whose.
        tenant: String,
        /// Which.
        id: QueryId,
        /// Why.
        reason: String,
        /// The last cut at which it has one.
        last: Cut,
    },
    /// Only in logs of format 10: a [`Command::SaveGapAnswer`] whose answer goes when its query fails, and stays for as long as a deleted one does.
    SaveFormat10GapAnswer(GapAnswerPiece, Bytes),
    /// Only in logs of format 10: as [`Command::Acknowledge`], for a cursor at which some tenants are behind.
    AcknowledgePartial {
        /// Whose.
        tenant: String,
        /// Which.
        names: Vec<String>,
        /// The cursor.
        cursor: (Epoch, Cut, BehindDigest),
        /// The registry's position at that cut; 0 if the cut is below the floor.
        registry: Position,
    },
    /// What a leader makes of [`Command::SealAndExpire`]: [`Command::SealAbove`], with what is about to be forgotten of the cuts.
    SealCuts {
        /// The cut's epoch.
        epoch: Epoch,
        /// The floor to be.
        cut: Cut,
        /// The registry's position at the present floor.
        floor: Position,
        /// Its positions from there towards `cut`: at the first and the last cut, and wherever it has moved between them.
        positions: Vec<(Cut, Position)>,
    },
    /// Only in logs of format 11. Nothing reads the time of a token's issue that it records.
    RecordIssue {
        /// Whose.
        subject: String,
        /// In milliseconds since 1970.
        time: u64,
    },
    /// Moves the acknowledged cursor of all these queries or of none: [`Reply::Done`], [`Reply::NoSuchQuery`], or
    /// [`Reply::Gone`] if it is below the seal or older than one of them. An older cursor changes nothing.
    AcknowledgeCursor {
        /// Whose.
        tenant: String,
        /// Which.
        names: Vec<String>,
        /// The cursor.
        cursor: (Epoch, Cut, BehindDigest),
        /// The registry's position at that cut; 0 if the cut is below the floor.
        registry: Position,
    },
    /// Only in logs of format 11: as [`Command::SaveWait`], but refused below the seal, and for a query that has failed.
    SaveGapAnswer(GapAnswerPiece, Bytes),
    /// Saves the next piece of a tenant's rows at a cut where it owes an acknowledged answer. They go by the query [`AnswerId::ROWS`].
    SaveRows(GapAnswerPiece),
    /// What a leader makes of [`Request::BeginSaving`]: [`Reply::Saving`] or [`Reply::Begun`]; or [`Reply::Done`] if the answer is whole, or is
    /// not wanted. If it does not fit, its cursor expires: [`Reply::QuotaExceeded`], or [`Reply::Gone`] for lack of space.
    GrantAnswer {
        /// Which.
        answer: AnswerId,
        /// How many bytes it has.
        size: u64,
        /// How many its tenant's answers may have together.
        quota: u64,
        /// And all tenants'.
        capacity: u64,
    },
    /// Saves the next piece of an answer at a cut where readers wait, with the replies of [`Command::Save`].
    /// A first piece that has come before is answered with [`Reply::Begun`]. The bytes are a note, for the evaluators to read.
    SaveWait(GapAnswerPiece, Bytes),
    /// Drops a tenant's answers at a cut where none of its present queries' readers wait: [`Reply::Done`]. Those stay
    /// that belong to a subscription which has lost a query there.
    DropWait {
        /// Whose.
        tenant: String,
        /// The last cut before a gap.
        cut: Cut,
        /// Whether all stay if a later cut has been sealed. An evaluator may then have let the floor pass, as they were there.
        unless_sealed: bool,
    },
    /// What a leader makes of a gateway's command. It is refused if that gateway lacks a revision or a revocation by then.
    Fenced {
        /// The version of the gateway's catalog.
        catalog: u64,
        /// What it wants.
        command: Box<Command>,
    },
    /// As [`Command::RegisterAt`], but in place of a conflict, [`Reply::Replaced`]: the name's query is deleted, and the new
    /// one takes its place in every subscription. A failed one is replaced by the same text too.
    ReplaceAt {
        /// The new query.
        registration: Registration,
        /// That of its name.
        version: QueryVersion,
        /// The leader sets them.
        quotas: RegistryQuotas,
    },
    /// Begins or ends a query's gap, unless the query has had a verdict of this number.
    Judge {
        /// Whose.
        tenant: String,
        /// Which.
        id: QueryId,
        /// One more than that of its last verdict. The first is 1.
        number: u64,
        /// What its evaluator has found.
        verdict: Verdict,
    },
    /// Lets a tenant's fork serve some cuts: [`Reply::Done`], or [`Reply::Claimed`] if it may not.
    Lead {
        /// Whose.
        tenant: String,
        /// That of the cuts.
        epoch: Epoch,
        /// What it has evaluated.
        lead: Lead,
    },
    /// Lets no further fork serve a cut at which a query has failed: [`Reply::Leads`], with those that may have.
    Claim {
        /// Whose.
        tenant: String,
        /// That of the cut.
        epoch: Epoch,
        /// Which.
        cut: Cut,
    },
    /// As [`Command::Judge`], for a failure at a cut that has been claimed. It is [`Reply::Stale`] if a pass has covered that since.
    JudgeAt {
        /// Whose.
        tenant: String,
        /// Which.
        id: QueryId,
        /// One more than that of its last verdict.
        number: u64,
        /// What its evaluator has found.
        verdict: Verdict,
        /// Where it has failed.
        at: (Epoch, Cut),
    },
}

/// Some of a tenant's queries, which have been served ahead of the others. No verdict takes those cuts from them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    /// The cuts.
    pub cuts: CutRange,
    /// They are those that read none of these views,
    pub without: BTreeSet<ViewId>,
    /// and are not among these.
    pub except: BTreeSet<QueryId>,
}

impl Lead {
    /// A *pass*: an evaluator has left these cuts out, and serves all of the tenant's queries from the last one on. It has no lagging view.
    pub fn pass(cuts: CutRange) -> Lead {
        Lead { cuts, without: BTreeSet::new(), except: BTreeSet::new() }
    }

    /// Whether it is one.
    pub fn is_pass(&self) -> bool {
        self.without.is_empty()
    }
}

/// Whether a query can be evaluated within its tenant's quotas. A query has the two kinds in turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It cannot, and has no answers until the next verdict.
    Gap {
        /// The first cut without one, unless it has had none yet.
        first: Option<Cut>,
        /// Why.
        reason: String,
    },
    /// It is evaluated again, from the first cut that has this verdict.
    Fits {
        /// What that has taken in a trial.
        work: u64,
    },
}

/// What a tenant may have in the registry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistryQuotas {
    /// How many queries.
    pub queries: u64,
    /// How many bytes their texts may have together.
    pub text_bytes: u64,
    /// How many members its subscriptions may have together.
    pub members: u64,
}

impl AnswerId {
    /// No query has this id. Its answer is a tenant's rows of the views.
    pub const ROWS: QueryId = QueryId(0);
}

/// What the registry knows of a query, besides its text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// Its id.
    pub id: QueryId,
    /// The views that it names. Builds before 0.4.0 left out those that its answer does not need.
    pub views: Vec<ViewId>,
    /// Its acknowledged cursor, which may have expired, or be of an earlier epoch.
    pub acked: Option<(Epoch, Cut)>,
    /// Why it has failed for good, if it has.
    pub failure: Option<String>,
    /// Who is behind at its acknowledged cursor.
    #[serde(default, skip_serializing_if = "BehindDigest::is_nobody")]
    pub acked_behind: BehindDigest,
    /// If it has failed after it had answers: the position of that entry, and a cut after which it has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ended: Option<(Position, Cut)>,
    /// Whether it has any, so that it can only be read.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_parameters: bool,
    /// Its last verdict, with the number of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdict: Option<(u64, Verdict)>,
}

impl Query {
    /// Why it has no answer, if it has failed: for good, or until it fits.
    pub fn present_failure(&self) -> Option<&str> {
        let gap = if let Some((_, Verdict::Gap { reason, .. })) = &self.verdict { Some(reason) } else { None };
        self.failure.as_ref().or(gap).map(String::as_str)
    }
}

/// All that the registry knows of a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisteredQuery {
    /// Whose it is.
    pub tenant: String,
    /// Its name.
    pub name: String,
    /// Its rules.
    pub text: String,
    /// Whether it has been deleted, so that its name may be another's.
    pub is_deleted: bool,
    /// The rest.
    pub known: Query,
}
