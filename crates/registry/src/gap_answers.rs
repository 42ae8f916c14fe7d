//! The answers at *waits*: at the last cut before a gap, from which the subscribers that wait there go on.
//!
//! Only evaluators know of those pins, so they say when one is over. The answers at one cut have as much room as those at acknowledged
//! cursors. They take none of that, nor of another gap's: subscribers may depend on both gaps' answers at once.

use std::{collections::BTreeMap, ops::RangeInclusive};

use bytes::Bytes;
use cutwater_log_client::registry::{QueryAttribute, RegistryRow};
use cutwater_protocol::{
    Cut, Epoch, QueryId,
    log::{AnswerId, GapAnswerPiece, Reply},
};
use cutwater_rows::Sign;
use cutwater_topology::{Quota, QuotaExceeded};
use serde::{Deserialize, Serialize};

use super::{
    Effects, Registry,
    answers::{Answer, Usage},
    emit,
};

/// What an answer counts for beyond its bytes, so that empty ones are limited too.
const OVERHEAD_BYTES: u64 = 64;

type Key = (QueryId, Epoch, Cut);

/// Formats 8 and 9 have `()` for a note and for a flag.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct GapAnswers<Note: Default = Bytes, Flag: Default = bool> {
    answers: BTreeMap<Key, GapAnswer<Note, Flag>>,
    /// By the cut of the answers. None is empty.
    usage: BTreeMap<(Epoch, Cut), Usage>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct GapAnswer<Note: Default = Bytes, Flag: Default = bool> {
    tenant: String,
    since: Cut,
    answer: Answer,
    #[serde(default)]
    note: Note,
    /// Whether it lasts for just as long as its gap is of use, though its query fails or is deleted. Those from before format 11 do not.
    #[serde(default)]
    lasts: Flag,
}

impl From<GapAnswers<(), ()>> for GapAnswers {
    fn from(GapAnswers { answers, usage }: GapAnswers<(), ()>) -> Self {
        let noted = |GapAnswer { tenant, since, answer, .. }| GapAnswer {
            tenant,
            since,
            answer,
            note: Bytes::new(),
            lasts: false,
        };
        GapAnswers { answers: answers.into_iter().map(|(key, saved)| (key, noted(saved))).collect(), usage }
    }
}

impl GapAnswers {
    pub(super) fn bytes(&self) -> u64 {
        self.usage.values().map(|usage| usage.total).sum()
    }

    /// An answer, if all of it has come.
    pub(super) fn get(&self, id: &AnswerId) -> Option<&Answer> {
        let found = self.answers.get(&(id.query, id.epoch, id.cut))?;
        (found.tenant == id.tenant && found.answer.is_whole()).then_some(&found.answer)
    }

    /// The cursors at which some queries had the answers that are kept. Subscribers may be waiting at any of them.
    pub(super) fn cursors(&self, queries: impl Iterator<Item = QueryId>) -> Vec<RangeInclusive<(Epoch, Cut)>> {
        let mut firsts = BTreeMap::new();
        for (&(_, epoch, cut), saved) in queries.flat_map(|query| self.of(query)) {
            let first = firsts.entry((epoch, cut)).or_insert(saved.since);
            *first = saved.since.min(*first);
        }
        firsts.into_iter().map(|(last, first)| (last.0, first)..=last).collect()
    }

    fn of(&self, query: QueryId) -> impl Iterator<Item = (&Key, &GapAnswer)> {
        self.answers.range((query, Epoch { began: 0, nonce: 0 }, Cut(0))..).take_while(move |(key, _)| key.0 == query)
    }

    pub(super) fn save(&mut self, piece: GapAnswerPiece, note: Bytes, lasts: bool, effects: &mut Effects) -> Reply {
        let GapAnswerPiece { answer: id, since, size, offset, bytes, quota, capacity } = piece;
        if self.get(&id).is_some() {
            return Reply::Done;
        }
        let (key, weight) = ((id.query, id.epoch, id.cut), size + note.len() as u64 + OVERHEAD_BYTES);
        let needed = if self.answers.contains_key(&key) { 0 } else { weight };
        let used = self.usage.get(&(id.epoch, id.cut)).map_or(0, |usage| usage.of(&id.tenant));
        if needed > 0 && used + needed > quota {
            return Reply::QuotaExceeded(QuotaExceeded { quota: Quota::SavedAnswers, limit: quota });
        }
        if self.bytes() + needed > capacity {
            return Reply::Gone;
        }
        self.usage.entry((id.epoch, id.cut)).or_default().add(&id.tenant, needed);
        let new = GapAnswer { tenant: id.tenant, since, answer: Answer::new(size), note: note.clone(), lasts };
        let saved = self.answers.entry(key).or_insert(new);
        if !saved.answer.extend(offset, bytes) {
            return match offset {
                0 if (saved.answer.size, &saved.note) != (size, &note) => Reply::Stale,
                0 => saved.answer.begun(),
                _ => Reply::Conflict,
            };
        }
        saved.emit(key, Sign::Insert, effects);
        if saved.answer.is_whole() { Reply::Done } else { Reply::Saving(saved.answer.end()) }
    }

    /// Drops those of a query's answers that pass a test, which is given the cut and whether the answer lasts.
    pub(super) fn drop_of(&mut self, query: QueryId, test: impl Fn(Cut, bool) -> bool, effects: &mut Effects) {
        for key in Vec::from_iter(self.of(query).filter(|(key, saved)| test(key.2, saved.lasts)).map(|(&key, _)| key)) {
            self.remove(key, effects);
        }
    }

    /// Drops the answers of earlier epochs, and those below a seal that nobody will finish.
    pub(super) fn seal(&mut self, seal: (Epoch, Cut), effects: &mut Effects) {
        let is_over = |&(&(_, epoch, cut), saved): &(&Key, &GapAnswer)| {
            epoch < seal.0 || (epoch, cut) < seal && !saved.answer.is_whole()
        };
        for key in Vec::from_iter(self.answers.iter().filter(is_over).map(|(&key, _)| key)) {
            self.remove(key, effects);
        }
    }

    pub(super) fn list_rows(&self, rows: &mut Effects) {
        self.answers.iter().for_each(|(&key, saved)| saved.emit(key, Sign::Insert, rows));
    }

    fn remove(&mut self, key: Key, effects: &mut Effects) {
        let saved = self.answers.remove(&key).expect("an answer that was just seen");
        let usage = self.usage.get_mut(&(key.1, key.2)).expect("every answer is counted");
        usage.subtract(&saved.tenant, saved.answer.size + saved.note.len() as u64 + OVERHEAD_BYTES);
        if usage.total == 0 {
            self.usage.remove(&(key.1, key.2));
        }
        saved.emit(key, Sign::Delete, effects);
    }
}

impl Registry {
    pub(super) fn save_wait(&mut self, piece: GapAnswerPiece, note: Bytes, effects: &mut Effects) -> Reply {
        match self.queries.get(&piece.answer.query) {
            Some(query) if query.tenant == piece.answer.tenant => self.gap_answers.save(piece, note, true, effects),
            _ => Reply::Done,
        }
    }

    /// Drops a tenant's answers at a cut. If it `spares` any, those are of the subscriptions that may still be waiting there.
    pub(super) fn drop_wait(&mut self, tenant: &str, cut: Cut, spares: bool, effects: &mut Effects) -> Reply {
        let is_over = |&&id: &&QueryId| !(spares && self.subscriptions.may_wait_with(tenant, id, cut));
        for &id in self.names.get(tenant).into_iter().flat_map(BTreeMap::values).filter(is_over) {
            self.gap_answers.drop_of(id, |at, _| at == cut, effects);
        }
        for &id in self.subscriptions.deleted.get(tenant).into_iter().flatten().filter(is_over) {
            self.gap_answers.drop_of(id, |at, lasts| at == cut && lasts, effects);
        }
        Reply::Done
    }
}

impl GapAnswer {
    /// Only a whole one has a row.
    fn emit(&self, (id, epoch, cut): Key, sign: Sign, effects: &mut Effects) {
        if self.answer.is_whole() {
            let about =
                QueryAttribute::GapAnswer { epoch, since: self.since, cut, size: self.answer.size, note: &self.note };
            emit(effects, sign, RegistryRow::Query { tenant: &self.tenant, id, about });
        }
    }
}
