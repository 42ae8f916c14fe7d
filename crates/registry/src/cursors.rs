//! Acknowledged cursors, and the answers that are saved for them.
//!
//! An acknowledged cursor is a *pin*: its cut stays good beyond the retention, though the floor moves on. The cut log first seals a cut
//! here, after which nothing is acknowledged below it. An evaluator that sees the seal has therefore seen every pin below it, and has
//! their answers saved before it lets the floor come. It may save one earlier, to drop diffs for a quota, or later, for a slow tenant.
//!
//! A query may have several cursors: its own, and that of each subscription. Equal ones share an answer, by a reference count.
//!
//! A cursor expires if its answer does not fit. Its query lives on, and still has that cursor, but the stream no longer says
//! so: an evaluator treats it like any other.

use std::collections::BTreeMap;

use bytes::Bytes;
use cutwater_log_client::registry::{QueryAttribute, RegistryRow};
use cutwater_protocol::{
    BehindDigest, Cut, Epoch, QueryId,
    log::{AnswerId, Reply},
};
use cutwater_rows::{Effects, Sign};
use cutwater_topology::{Quota, QuotaExceeded};
use serde::{Deserialize, Serialize};

use super::{
    Cursor, Registry,
    answers::{Answer, Saving},
    emit,
};

pub(super) type Cursors = BTreeMap<(QueryId, Cursor), KeptCursor>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct KeptCursor {
    pub(super) references: u32,
    pub(super) answer: Saving,
    /// Only by formats 8 to 11.
    pub(super) is_postponed: bool,
    /// Whether it came below its seal, when the diffs that lead back to it may have been gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_trimmed: bool,
}

/// Which seals refuse an acknowledgement.
#[derive(Clone, Copy)]
pub(super) enum Seals {
    /// Only that of the floor.
    OfFloor,
    /// Those of single queries too.
    All,
}

impl Seals {
    /// No answer can be recomputed for a cursor at which tenants are behind.
    pub(super) fn for_cursor(behind: BehindDigest) -> Seals {
        if behind.is_nobody() { Seals::OfFloor } else { Seals::All }
    }
}

impl KeptCursor {
    /// Its answer, if all of that has come.
    fn saved(&self) -> Option<&Answer> {
        let Saving::Granted(answer) = &self.answer else { return None };
        answer.is_whole().then_some(answer)
    }
}

impl Registry {
    /// How much is missing of an answer that has been granted.
    pub fn bytes_to_come(&self, id: &AnswerId) -> Option<u64> {
        let Saving::Granted(answer) = &self.cursors.get(&(id.query, (id.epoch, id.cut)))?.answer else { return None };
        Some(answer.size - answer.end())
    }

    /// The reply to `Request::Fetch`.
    pub fn fetch(&self, id: &AnswerId, offset: u64) -> Reply {
        let answer = self.pinned(id).and_then(|acked| self.cursors[&(id.query, acked)].saved());
        let answer = answer.or_else(|| self.gap_answers.get(id)).or_else(|| self.kept_rows(id));
        answer.map_or(Reply::Gone, |answer| Reply::Fetched(answer.piece(offset), answer.size))
    }

    /// Counts a reference to a cursor of a query.
    pub(super) fn retain_cursor(&mut self, id: QueryId, cursor: Cursor, effects: &mut Effects) {
        let is_trimmed = self.is_sealed(id, cursor);
        let kept = self.cursors.entry((id, cursor)).or_insert(KeptCursor { is_trimmed, ..KeptCursor::default() });
        kept.references += 1;
        if kept.references == 1 {
            self.emit_cursor(id, cursor, effects, Sign::Insert);
            self.unsaved.extend(self.queries[&id].known.failure.is_none().then_some((cursor, id)));
        }
    }

    /// Drops one, unless the query is gone. What was saved goes with the last.
    pub(super) fn release_cursor(&mut self, id: QueryId, cursor: Cursor, effects: &mut Effects) {
        let Some(kept) = self.cursors.get_mut(&(id, cursor)) else { return };
        kept.references -= 1;
        if kept.references == 0 {
            self.reset_cursor(id, cursor, Saving::Expired, effects);
            self.cursors.remove(&(id, cursor));
        }
    }

    /// Whether the answer at a pin is saved, or will be. No evaluator need have that of one which came after its seal.
    pub(super) fn keeps_answer(&self, id: QueryId, cursor: Cursor) -> bool {
        let kept = &self.cursors[&(id, cursor)];
        let is_due = !kept.is_trimmed && !matches!(kept.answer, Saving::Expired);
        is_due || kept.saved().is_some() || self.queries[&id].known.failure.is_some()
    }

    /// Sets a query's own cursor.
    pub(super) fn move_cursor(&mut self, id: QueryId, cursor: Option<Cursor>, effects: &mut Effects) {
        let query = self.queries.get_mut(&id).expect("a query that exists");
        if let Some(old) = std::mem::replace(&mut query.known.acked, cursor) {
            self.release_cursor(id, old, effects);
        }
        cursor.into_iter().for_each(|cursor| self.retain_cursor(id, cursor, effects));
    }

    pub(super) fn cursors_of(&self, id: QueryId) -> Vec<Cursor> {
        let from = self.cursors.range((id, (Epoch { began: 0, nonce: 0 }, Cut(0)))..);
        from.map_while(|(&(query, cursor), _)| (query == id).then_some(cursor)).collect()
    }

    /// Drops what was saved for a cursor. The floor does not wait for it any more.
    pub(super) fn reset_cursor(&mut self, id: QueryId, cursor: Cursor, to: Saving, effects: &mut Effects) {
        self.emit_cursor(id, cursor, effects, Sign::Delete);
        self.unsaved.remove(&(cursor, id));
        let kept = self.kept(id, cursor);
        kept.is_postponed = false;
        if let Saving::Granted(answer) = std::mem::replace(&mut kept.answer, to) {
            let tenant = &self.queries[&id].tenant;
            self.saved.subtract(tenant, answer.size);
            self.shares.release(tenant, &answer);
        }
        self.emit_cursor(id, cursor, effects, Sign::Insert);
    }

    pub(super) fn emit_cursor(&self, id: QueryId, cursor @ (epoch, cut): Cursor, effects: &mut Effects, sign: Sign) {
        let (query, kept) = (&self.queries[&id], &self.cursors[&(id, cursor)]);
        if !matches!(kept.answer, Saving::Expired) {
            query.emit(effects, sign, QueryAttribute::Acked(epoch, cut));
        }
        if let Some(answer) = kept.saved() {
            query.emit(effects, sign, QueryAttribute::Saved(cut, answer.size));
        }
        if kept.is_postponed {
            query.emit(effects, sign, QueryAttribute::Postponed(cut));
        }
    }

    pub(super) fn kept(&mut self, id: QueryId, cursor: Cursor) -> &mut KeptCursor {
        self.cursors.get_mut(&(id, cursor)).expect("a cursor that is acknowledged")
    }

    /// Whether it is too late to acknowledge a cursor for a query, as its answer there could not be saved.
    pub(super) fn is_too_late(&self, id: QueryId, cursor: Cursor, seals: Seals) -> bool {
        match seals {
            Seals::OfFloor => Some(cursor) < self.seal,
            Seals::All => self.is_sealed(id, cursor),
        }
    }

    /// Whether a cursor is below the seal of all queries, or of this one.
    fn is_sealed(&self, id: QueryId, cursor: Cursor) -> bool {
        Some(cursor) < self.seal.max(self.seals.get(&id).copied())
    }

    /// The cursor of an answer, if its query is live and is acknowledged there.
    fn pinned(&self, id: &AnswerId) -> Option<Cursor> {
        self.queries.get(&id.query).filter(|query| query.is_live_for(&id.tenant))?;
        Some((id.epoch, id.cut)).filter(|&it| self.cursors.contains_key(&(id.query, it)))
    }

    /// The same, if that is below a seal.
    pub(super) fn sealed(&self, id: &AnswerId) -> Option<Cursor> {
        self.pinned(id).filter(|&it| self.is_sealed(id.query, it))
    }

    /// The cursor of an answer that has yet to be saved.
    fn awaited(&self, id: &AnswerId) -> Option<Cursor> {
        self.pinned(id)
            .filter(|&it| self.cursors[&(id.query, it)].is_postponed || self.unsaved.contains(&(it, id.query)))
    }

    /// Whether such an answer has yet to be granted.
    pub(super) fn is_new(&self, id: &AnswerId) -> bool {
        self.awaited(id).is_some() && self.bytes_to_come(id).is_none()
    }

    pub(super) fn grant_within(
        &mut self,
        id: &AnswerId,
        size: u64,
        quota: u64,
        capacity: u64,
        effects: &mut Effects,
    ) -> Reply {
        let needs_room = |registry: &Registry| size > 0 && registry.is_new(id);
        let exceeds_quota = |it: &Registry| needs_room(it) && it.saved.of(&id.tenant) + size > quota;
        let exceeds_capacity = |it: &Registry| needs_room(it) && it.saved.total + size > capacity;
        if size <= quota.min(capacity) {
            while exceeds_quota(self) && self.drop_spare_pins(Some(&id.tenant), effects) {}
            while !exceeds_quota(self) && exceeds_capacity(self) && self.drop_spare_pins(None, effects) {}
        }
        if exceeds_quota(self) {
            self.expire(id, Reply::QuotaExceeded(QuotaExceeded { quota: Quota::SavedAnswers, limit: quota }), effects)
        } else if exceeds_capacity(self) {
            self.expire(id, Reply::Gone, effects)
        } else {
            self.grant(id, size, effects)
        }
    }

    pub(super) fn grant(&mut self, id: &AnswerId, size: u64, effects: &mut Effects) -> Reply {
        let Some(acked) = self.awaited(id) else { return Reply::Done };
        match &mut self.kept(id.query, acked).answer {
            answer @ Saving::NotBegun => {
                *answer = Saving::Granted(Answer::new(size));
                self.saved.add(&id.tenant, size);
                self.shares.grant(&id.tenant, size);
            }
            Saving::Granted(answer) if answer.size != size => return Reply::Stale,
            Saving::Granted(answer) if (1..size).contains(&answer.end()) => return answer.begun(),
            _ => {}
        }
        self.continue_saving(id.query, acked, effects)
    }

    pub(super) fn save(&mut self, id: &AnswerId, offset: u64, piece: Bytes, effects: &mut Effects) -> Reply {
        let Some(acked) = self.awaited(id) else { return Reply::Done };
        let Saving::Granted(answer) = &mut self.kept(id.query, acked).answer else { return Reply::Conflict };
        if answer.extend(offset, piece) { self.continue_saving(id.query, acked, effects) } else { Reply::Conflict }
    }

    /// Gives up an answer that has yet to be saved, and replies with the `reason`.
    pub(super) fn expire(&mut self, id: &AnswerId, reason: Reply, effects: &mut Effects) -> Reply {
        let Some(acked) = self.awaited(id) else { return Reply::Done };
        self.reset_cursor(id.query, acked, Saving::Expired, effects);
        reason
    }

    /// Says where an answer goes on, or that it is whole.
    fn continue_saving(&mut self, id: QueryId, acked: Cursor, effects: &mut Effects) -> Reply {
        let kept = self.kept(id, acked);
        let Saving::Granted(answer) = &kept.answer else { panic!("an answer is granted before it is saved") };
        if !answer.is_whole() {
            return Reply::Saving(answer.end());
        }
        let size = answer.size;
        if std::mem::take(&mut kept.is_postponed) {
            self.queries[&id].emit(effects, Sign::Delete, QueryAttribute::Postponed(acked.1));
        }
        self.queries[&id].emit(effects, Sign::Insert, QueryAttribute::Saved(acked.1, size));
        self.unsaved.remove(&(acked, id));
        Reply::Done
    }

    /// The cursors of an earlier epoch expire, or before format 8 are forgotten.
    pub(super) fn seal(&mut self, cursor: Cursor, expires: bool, effects: &mut Effects) -> Reply {
        let (epoch, cut) = cursor;
        if self.seal.is_none_or(|(sealed, _)| sealed < epoch) {
            for (id, acked) in Vec::from_iter(self.cursors.keys().copied().filter(|(_, acked)| acked.0 < epoch)) {
                if expires {
                    self.reset_cursor(id, acked, Saving::Expired, effects)
                } else {
                    self.move_cursor(id, None, effects)
                }
            }
        }
        if self.seal < Some(cursor) {
            if let Some((_, old)) = self.seal.replace(cursor) {
                emit(effects, Sign::Delete, RegistryRow::Seal(old));
            }
            emit(effects, Sign::Insert, RegistryRow::Seal(cut));
            self.shares.note_seal();
            self.seals.retain(|_, own| *own > cursor);
            self.gap_answers.seal(cursor, effects);
            self.drop_needless_rows();
        }
        Reply::Sealed
    }
}
