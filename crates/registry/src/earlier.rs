//! The entries that only logs of earlier formats have. Each keeps its effect, since later entries count on the positions that it took.

use bytes::Bytes;
use cutwater_log_client::registry::QueryAttribute;
use cutwater_protocol::{
    QueryId,
    log::{AnswerId, Command, GapAnswerPiece, Reply},
};
use cutwater_rows::{Effects, Sign};

use super::{Registry, format3_limits};

impl Registry {
    pub(super) fn apply_earlier(&mut self, command: Command, effects: &mut Effects) -> Reply {
        match command {
            Command::Register(registration) => {
                self.register(QueryId(self.next.0), registration, format3_limits::QUERIES, effects)
            }
            Command::Grant { answer, .. } | Command::GrantWithin { answer, .. } if self.sealed(&answer).is_none() => {
                Reply::Done
            }
            Command::Grant { answer, size, allowance } => {
                if self.is_new(&answer) && !self.shares.allows(&self.saved, &answer.tenant, size, allowance) {
                    self.fail(&answer.tenant, answer.query, format3_limits::TOO_LARGE.to_owned(), None, effects)
                } else {
                    self.grant(&answer, size, effects)
                }
            }
            Command::GrantWithin { answer, size, quota, capacity } => {
                self.grant_within(&answer, size, quota, capacity, effects)
            }
            Command::SealQueries { tenant, epoch, cuts } => {
                for (id, cut) in cuts {
                    if self.queries.get(&id).is_some_and(|query| query.is_live_for(&tenant)) {
                        let own = self.seals.entry(id).or_insert((epoch, cut));
                        *own = (epoch, cut).max(*own);
                    }
                }
                Reply::Sealed
            }
            Command::Postpone(answer) => self.postpone(&answer, effects),
            Command::SaveGapAnswer(piece, note) => self.save_gap_answer(piece, note, true, effects),
            Command::SaveFormat10GapAnswer(piece, note) => self.save_gap_answer(piece, note, false, effects),
            Command::SaveBareGapAnswer(piece) => self.save_gap_answer(piece, Bytes::new(), false, effects),
            Command::DropGapAnswers { tenant, cut } => self.drop_wait(&tenant, cut, false, effects),
            Command::RecordWork { tenant, id, work } => self.record_work(&tenant, id, work, effects),
            Command::RecordIssue { .. } => Reply::Done,
            _ => unreachable!("an entry of the present format"),
        }
    }

    fn postpone(&mut self, id: &AnswerId, effects: &mut Effects) -> Reply {
        if let Some(acked) = self.sealed(id).filter(|&acked| self.unsaved.remove(&(acked, id.query))) {
            self.kept(id.query, acked).is_postponed = true;
            self.queries[&id.query].emit(effects, Sign::Insert, QueryAttribute::Postponed(id.cut));
        }
        Reply::Done
    }

    fn save_gap_answer(&mut self, piece: GapAnswerPiece, note: Bytes, lasts: bool, effects: &mut Effects) -> Reply {
        let AnswerId { ref tenant, query, epoch, cut } = piece.answer;
        let is_live = self.queries.get(&query).is_some_and(|query| query.is_live_for(tenant));
        if is_live && Some((epoch, cut)) >= self.seal {
            self.gap_answers.save(piece, note, lasts, effects)
        } else {
            Reply::Gone
        }
    }

    fn record_work(&mut self, tenant: &str, id: QueryId, work: u64, effects: &mut Effects) -> Reply {
        let is_more = self.work.get(&id).is_none_or(|&known| known < work);
        if let Some(query) = self.queries.get(&id).filter(|query| is_more && query.is_live_for(tenant)) {
            if let Some(less) = self.work.insert(id, work) {
                query.emit(effects, Sign::Delete, QueryAttribute::Work(less));
            }
            query.emit(effects, Sign::Insert, QueryAttribute::Work(work));
        }
        Reply::Done
    }
}
