//! What a manifest keeps of a tenant's queries, and how they get that back.

use cutwater_history::{History, Kept, KeptQuery};
use cutwater_protocol::{Cut, Marks, QueryId};

use super::Tenant;

impl Tenant {
    /// Adds the queries that it had at a cut that it has passed. Fails if one was suspended there, and has resumed or lost its last answer since.
    pub(crate) fn keep(&self, cut: Cut, kept: &mut Kept) -> Option<()> {
        for (&id, query) in self.queries.iter().filter(|(_, query)| query.registered <= cut) {
            match (&query.failure, query.last_answered) {
                (Some(_), None) => continue,
                (Some(reason), Some(last)) if last < cut => _ = kept.failures.insert(id, (last, reason.clone())),
                _ => {}
            }
            // What it has lost beyond the cut is made again.
            let (since, trimmed) = (query.since.min(cut), query.trimmed.min(cut));
            kept.queries.push(KeptQuery { id, first_cut: query.first_cut, since, trimmed });
            if query.since <= cut {
                self.suspensions.keep(id, cut, kept)?;
                let is_suspended = self.suspensions.marks_at(id, cut) == Marks::All;
                if let Some(judged) = self.verdicts.queries.get(&id).filter(|_| is_suspended) {
                    let first = judged.gaps.contains(cut).then(|| judged.gaps.last_outside(cut).next());
                    kept.verdicts.extend(first.map(|first| (id, first)));
                    // No verdict would tell the next process where a gap within a pass ends.
                    (judged.emptied <= cut && self.verdicts.pass_end <= cut).then_some(())?;
                }
            }
        }
        Some(())
    }

    /// Gives a query that has just been registered the history that was kept of it, if any.
    pub(crate) fn restore(&mut self, id: QueryId, history: &mut History) {
        let kept = &mut history.kept;
        let Some((query, found)) = self.queries.get_mut(&id).zip(kept.query(id)) else { return };
        KeptQuery { id: _, first_cut: query.first_cut, since: query.since, trimmed: query.trimmed } = found;
        self.pins.restored_from = self.pins.restored_from.max(query.trimmed);
        self.suspensions.restore(id, kept);
        kept.verdicts.remove(&id).inspect(|&first| self.verdicts.restore(id, first, query.registered));
        if let Some((last, reason)) = kept.failures.remove(&id) {
            self.end_after(id, last, Some(&reason), history);
        }
    }
}
