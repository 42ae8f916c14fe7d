//! A tenant's pins: the cuts at which its answers are to outlast their diffs, in the registry.
//!
//! An *ack* is a query's acknowledged cursor, or a subscription's. The registry knows of it, and drops its answer when it moves.
//!
//! A *wait* is the last cut before a gap, other than that of a tenant's [verdict](super::verdicts). It pins all the tenant's queries, as a watch waits there if any of its own has the gap. Those that do
//! go first, since every reader that waits has one of them and the quota may not do for all. A wait is over once the floor is at a cut from
//! which its readers could go on, unless an ack lies within a tenant's gap after it.
//!
//! A wait is archived while its readers wait, and not only at the seal: they cannot move on, and an evaluator that has lost its disk may
//! come to that cut too late. Some time after they could go on, its answers are dropped until the seal comes, as they would take up room for a retention.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use bytes::Bytes;
use cutwater_history::History;
use cutwater_protocol::{Cut, Gaps, Marks, QueryId, SourcePositions};
use cutwater_rows::Changes;

use super::{Past, Query, Tenant};
use crate::{
    backlog::Backlog,
    events::{Pin, PinKind, TenantEvent},
    registry_client::{Refusal, Upload},
};

/// What a tenant knows of its waits, besides what its gaps and the registry tell.
#[derive(Default)]
pub(crate) struct Pins {
    /// The answers that the registry has refused.
    refused: BTreeMap<(Cut, QueryId), Refusal>,
    /// The cuts at which those that lacked room have been tried again, with the floor there.
    retried: BTreeSet<Cut>,
    /// For the operator, the positions of their cuts, or `None` while they are being read.
    pub(crate) positions: BTreeMap<Cut, Option<SourcePositions>>,
    /// Whether the registry may have answers at any.
    pub(crate) are_saved: bool,
    /// The floor at which each that is over was last to be dropped.
    dropped: BTreeMap<Cut, Cut>,
    /// The cut at which this process has [started late](crate::shortage), if it has.
    pub(crate) late_start: Cut,
    /// The last cut whose diffs a manifest has lacked ahead of the floor. An earlier process may have started late there.
    pub(super) restored_from: Cut,
}

impl Pins {
    /// The first wait whose answers may find room once the floor has come there, and so has passed those of earlier ones.
    pub(crate) fn first_without_room(&self) -> Option<Cut> {
        let lacking = self.refused.iter().filter(|&(_, &refusal)| refusal == Refusal::NoRoom);
        lacking.map(|(&(cut, _), _)| cut).find(|cut| !self.retried.contains(cut))
    }
}

impl Tenant {
    /// The cuts of its waits, from one on.
    pub(super) fn waits(&self, from: Cut) -> BTreeSet<Cut> {
        let cuts = self.cuts_before_gaps();
        cuts.filter(|&(id, cut)| cut >= from && self.has_answer(id, cut, from)).map(|(_, cut)| cut).collect()
    }

    fn has_answer(&self, id: QueryId, cut: Cut, floor: Cut) -> bool {
        Past::of(self, &[], floor).has_answer(id, cut)
    }

    /// A query's pins, given the tenant's waits. Some may be archived.
    pub(super) fn pins_of(&self, query: QueryId, waits: &BTreeSet<Cut>) -> impl Iterator<Item = Pin> {
        let acks = self.queries[&query].unsaved().map(|cut| (cut, PinKind::Ack));
        let all = acks.chain(waits.iter().map(|&cut| (cut, PinKind::Wait)));
        all.map(move |(cut, kind)| Pin { cut, tenant: self.id, kind, query })
    }

    /// Its acks before a cut whose answers the registry lacks.
    pub(crate) fn acks_before(&self, end: Cut) -> impl Iterator<Item = Pin> {
        let acks = self.queries.iter().flat_map(|(&query, state)| state.unsaved().map(move |cut| (cut, query)));
        acks.filter(move |&(cut, _)| cut < end).map(|(cut, query)| Pin {
            cut,
            tenant: self.id,
            kind: PinKind::Ack,
            query,
        })
    }

    /// Whether the registry is still to get a pin's answer.
    pub(crate) fn is_unarchived(&self, Pin { cut, kind, query: id, .. }: Pin, floor: Cut) -> bool {
        self.queries.get(&id).is_some_and(|query| match kind {
            PinKind::Ack => query.is_unsaved(cut),
            PinKind::Wait => {
                let has_later_diffs = query.failure.is_none() || query.last_answered > Some(cut);
                let is_wanted = cut >= floor && has_later_diffs && self.suspensions.marks_at(id, cut) != Marks::All;
                let is_done = query.gap_answers.contains_key(&cut) || self.pins.refused.contains_key(&(cut, id));
                is_wanted && !is_done && self.has_answer(id, cut, floor) && self.is_safe_to_archive(id, cut)
            }
        })
    }

    /// A wait that a late start has passed over may lie within the storm, where a recomputation would end the process again.
    /// So a query's answer there is archived only if an ack shows that it has been served.
    fn is_safe_to_archive(&self, id: QueryId, wait: Cut) -> bool {
        let (query, start) = (&self.queries[&id], self.pins.late_start);
        if !self.is_operator() || wait >= start || query.since <= wait {
            return true;
        }
        // A later cursor has rows of the wait if a tenant is behind as of that, for any query that is acknowledged there.
        let is_behind = |ack: Cut| {
            let mut acked =
                self.suspensions.gaps.iter().filter(|(id, _)| self.queries[*id].acked_cuts().any(|it| it == ack));
            acked.any(|(_, gaps)| gaps.tenants.values().any(|gaps| gaps.last_outside(ack) == wait))
        };
        query.acked_cuts().any(|ack| ack >= wait && (ack < start || is_behind(ack)))
    }

    /// The last cut up to `limit` to which it may skip, as no pin before that depends on its diffs.
    pub(super) fn skip_limit(&self, limit: Cut, floor: Cut) -> Cut {
        let waits = self.waits(floor);
        let pins = self.queries.keys().flat_map(|&id| self.pins_of(id, &waits));
        let needs_diffs = |pin: &Pin| self.is_unarchived(*pin, floor) && self.queries[&pin.query].since <= pin.cut;
        pins.filter(needs_diffs).map(|pin| pin.cut).fold(limit, Cut::min)
    }

    /// Those of some pins that are to be archived before the others.
    pub(super) fn most_needed(&self, mut pins: Vec<Pin>) -> Vec<Pin> {
        let marks = |pin: &Pin, cut| self.suspensions.marks_at(pin.query, cut);
        let is_first = |pin: &Pin| pin.kind == PinKind::Ack || marks(pin, pin.cut) != marks(pin, pin.cut.next());
        let begun = BTreeSet::from_iter(pins.iter().filter(|pin| is_first(pin)).map(|pin| (pin.cut, pin.kind)));
        pins.retain(|pin| is_first(pin) || !begun.contains(&(pin.cut, pin.kind)));
        pins
    }

    /// This copy does not archive a pin.
    pub(crate) fn give_up(&mut self, Pin { cut, kind, query, .. }: Pin, refusal: Refusal) {
        match kind {
            PinKind::Ack => self.queries.get_mut(&query).into_iter().for_each(|query| query.give_up(cut)),
            PinKind::Wait => _ = self.pins.refused.insert((cut, query), refusal),
        }
    }

    /// What the registry is to have of a pin whose answer has these rows; `None` while the positions of its cut are being read.
    pub(crate) fn upload(
        &self,
        Pin { cut, kind, query, .. }: Pin,
        rows: &Changes,
        history: &History,
    ) -> io::Result<Option<Upload>> {
        if kind == PinKind::Ack {
            let (prefix, rows) = (self.prefix_of_acked(query, cut, history.floor), rows.pack());
            let bytes = if prefix.is_empty() { rows } else { [prefix, rows].concat().into() };
            return Ok(Some(Upload { bytes, since: cut, note: Bytes::new() }));
        }
        let last_bound = self.suspensions.gaps_of(&[query]).bounds().take_while(|&bound| bound <= cut).last();
        let since = self.queries[&query].unchanged_since(query, cut, history)?.max(last_bound.unwrap_or_default());
        Ok(self.gap_note(query, cut).map(|note| Upload { bytes: rows.pack(), since, note }))
    }

    /// Has the waits that are over dropped, and returns the pins of those that are to be archived next.
    pub(crate) fn review_waits(&mut self, floor: Cut, backlog: &Backlog, events: &mut Vec<TenantEvent>) -> Vec<Pin> {
        let (is_dropping, waits) = (self.drop_waits(floor, events), self.waits(floor));
        for &cut in waits.range(backlog.sealed..) {
            if self.can_wait_for_the_seal(cut, backlog.released) && self.pins.dropped.insert(cut, floor).is_none() {
                events.push(TenantEvent::WaitOver { tenant: self.id, cut, unless_sealed: true });
            }
        }
        let known = BTreeSet::from_iter(self.cuts_before_gaps().map(|(_, cut)| cut));
        let (is_operator, pins) = (self.is_operator(), &mut self.pins);
        pins.refused.retain(|&(cut, _), _| cut >= floor);
        pins.retried.retain(|&cut| cut >= floor);
        if pins.first_without_room() == Some(floor) && !is_dropping {
            pins.retried.insert(floor);
            pins.refused.retain(|&(cut, _), &mut refusal| (cut, refusal) != (floor, Refusal::NoRoom));
        }
        // A partial watch names them for as long as the history has the gap.
        pins.positions.retain(|cut, read| waits.contains(cut) || read.is_some() && known.contains(cut));
        waits.iter().filter(|_| is_operator).for_each(|&cut| _ = pins.positions.entry(cut).or_default());

        let pin = |cut, query| Pin { cut, tenant: self.id, kind: PinKind::Wait, query };
        let due = waits.into_iter().filter(|&cut| cut < backlog.sealed || self.first_after_wait(cut).is_none());
        let due = due.flat_map(|cut| self.queries.keys().map(move |&query| pin(cut, query)));
        self.most_needed(due.filter(|&pin| self.is_unarchived(pin, floor)).collect())
    }

    /// Whether a wait has answers in the registry that its diffs can give again, and its readers could go on by the cut `long_ago`.
    /// The other copy has then come there too, and does not save them anew.
    fn can_wait_for_the_seal(&self, cut: Cut, long_ago: Cut) -> bool {
        let mut saved = self.queries.values().filter(|query| query.gap_answers.contains_key(&cut)).peekable();
        saved.peek().is_some()
            && saved.all(|query| query.failure.is_none() && query.since <= cut)
            && self.first_after_wait(cut).is_some_and(|end| end <= long_ago)
    }

    /// Asks once at each floor for the answers of the waits that are over to be dropped. Returns whether it has asked now.
    fn drop_waits(&mut self, floor: Cut, events: &mut Vec<TenantEvent>) -> bool {
        let saved = BTreeSet::from_iter(self.queries.values().flat_map(|query| query.gap_answers.keys().copied()));
        self.pins.are_saved = !saved.is_empty();
        self.pins.dropped.retain(|cut, at| saved.contains(cut) && *at == floor);
        // Within the cuts that a late start has passed over, readers may have waited or had no evaluator to go on with.
        if floor < self.pins.late_start.max(self.pins.restored_from) {
            return false;
        }
        // Nothing is known of the gaps before the history began.
        let live = self.queries.values().filter(|query| query.failure.is_none());
        let known = floor.max(live.map(|query| query.first_cut).min().unwrap_or_default());
        let partial = self.partial_acks(events);
        let mut has_asked = false;
        for &cut in saved.range(..known) {
            let is_over =
                self.end_of_wait(cut, known) == Some(known) && partial.range(cut.next()..known).next().is_none();
            if is_over && self.pins.dropped.insert(cut, floor).is_none() {
                events.push(TenantEvent::WaitOver { tenant: self.id, cut, unless_sealed: false });
                has_asked = true;
            }
        }
        has_asked
    }

    /// The cut by which every subscriber that waits at this one can go on, or the `floor` if that is later; `None` if some still wait.
    /// A query that has no answer there is in no such watch, so its gaps do not count. But the other copy may have saved one at a
    /// cut that is within a gap here, if that gap has begun at a cut that was already served.
    pub(super) fn end_of_wait(&self, cut: Cut, floor: Cut) -> Option<Cut> {
        self.end_of_wait_among(cut, floor, |query| query.is_pinned(cut))
    }

    /// The same for a wait from the floor on, where any query may have an answer.
    fn first_after_wait(&self, cut: Cut) -> Option<Cut> {
        self.end_of_wait_among(cut, cut, |query| query.first_cut <= cut)
    }

    fn end_of_wait_among(&self, cut: Cut, floor: Cut, has_answer: impl Fn(&Query) -> bool) -> Option<Cut> {
        let answered = self.queries.iter().filter(|(_, query)| has_answer(query));
        let gaps = answered.filter_map(|(&id, query)| {
            let (mut gaps, saved) = (self.suspensions.gaps.get(&id)?.clone(), query.gap_answers.get(&cut));
            // Nobody waits there for the tenants that the answer lacks.
            let noted = saved.and_then(|saved| saved.lacks.clone());
            let lacks = noted.unwrap_or_else(|| gaps.tenants_at(cut));
            gaps.tenants.retain(|tenant, _| !lacks.contains(tenant));
            let own = Some(gaps.any()).filter(|own| !own.contains(cut) || saved.is_some())?;
            Some(self.pinning_gaps(id, own))
        });
        let gaps = gaps.fold(Gaps::default(), |all, own| all.union(&own));
        gaps.first_outside(cut.next().max(floor)).filter(|&end| end <= self.cut)
    }
}
