//! A tenant's rows of the views at an acknowledged cut, for as long as an answer there has yet to be saved.
//!
//! The floor waits only so long for a slow tenant, and the streams then no longer have that cut. From these rows even an evaluator that has
//! lost its disk can work the answer out. They take none of the answers' room.

use std::collections::BTreeMap;

use cutwater_protocol::log::{AnswerId, GapAnswerPiece, Reply};
use cutwater_topology::{Quota, QuotaExceeded};

use super::{Cursor, Registry, answers::Answer};

/// All tenants' rows together have the room of all answers, divided by this.
const CAPACITY_SHARE: u64 = 4;

/// By tenant and cursor.
pub(super) type KeptRows = BTreeMap<(String, Cursor), Answer>;

impl Registry {
    pub(super) fn save_rows(&mut self, piece: GapAnswerPiece) -> Reply {
        let GapAnswerPiece {
            answer: AnswerId { tenant, epoch, cut, .. }, size, offset, bytes, quota, capacity, ..
        } = piece;
        let key = (tenant, (epoch, cut));
        if !self.owes_an_answer(&key) {
            return Reply::Done;
        }
        if !self.kept_rows.contains_key(&key) {
            let own = self.kept_rows.iter().filter(|((tenant, _), _)| *tenant == key.0);
            if own.map(|(_, rows)| rows.size).sum::<u64>() + size > quota {
                return Reply::QuotaExceeded(QuotaExceeded { quota: Quota::SavedAnswers, limit: quota });
            } else if self.kept_row_bytes() + size > capacity / CAPACITY_SHARE {
                return Reply::Gone;
            }
        }
        let rows = self.kept_rows.entry(key).or_insert(Answer::new(size));
        if rows.size != size {
            Reply::Stale
        } else if !rows.extend(offset, bytes) && !rows.is_whole() {
            if offset == 0 { rows.begun() } else { Reply::Conflict }
        } else if rows.is_whole() {
            Reply::Done
        } else {
            Reply::Saving(rows.end())
        }
    }

    /// Those that an id names, if all have come.
    pub(super) fn kept_rows(&self, id: &AnswerId) -> Option<&Answer> {
        let rows = self.kept_rows.get(&(id.tenant.clone(), (id.epoch, id.cut)));
        rows.filter(|rows| id.query == AnswerId::ROWS && rows.is_whole())
    }

    pub(super) fn kept_row_bytes(&self) -> u64 {
        self.kept_rows.values().map(|rows| rows.size).sum()
    }

    pub(super) fn drop_needless_rows(&mut self) {
        let mut kept = std::mem::take(&mut self.kept_rows);
        kept.retain(|key, _| self.owes_an_answer(key));
        self.kept_rows = kept;
    }

    fn owes_an_answer(&self, &(ref tenant, cursor): &(String, Cursor)) -> bool {
        let named = self.names.get(tenant).into_iter().flat_map(BTreeMap::values);
        named.chain(self.subscriptions.deleted.get(tenant).into_iter().flatten()).any(|&id| {
            self.unsaved.contains(&(cursor, id)) || self.cursors.get(&(id, cursor)).is_some_and(|it| it.is_postponed)
        })
    }
}
