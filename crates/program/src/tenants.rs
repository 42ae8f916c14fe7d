//! The gaps of single tenants, in a program that keeps them apart.
//!
//! A tenant is *absent* at a cut within a gap of its own in this program, or in any input. Its rows are [filtered](super::filter) from the
//! evaluator's input, and the stream has its mark. So it is absent from every arm of a diamond, or from none.
//!
//! A step that fails leaves its evaluator half done. So where a tenant's failure begins a gap, the copy loads the cut before without that
//! tenant, and deletes the tenant's rows from the stream itself.

use std::{collections::BTreeSet, sync::Arc};

use cutwater_engine::Turn;
use cutwater_protocol::{Cut, Marks, StreamGaps, Tenants};
use cutwater_rows::{Changes, Partition};
use cutwater_runtime::{Fatal, Io};
use cutwater_stream::Arrival;

use crate::{
    ProgramNode,
    filter::{Fetch, Fetched, Filter, note_writers, rows_of},
    limits::Standing,
    returns::Return,
};

/// A turn has so many times its work in a replay. That widens the margin of the permits, as the cut may have been served without one.
pub(crate) const REPLAY_TURNS: u64 = 2;

/// Who is absent from the cuts that one evaluator has been given.
#[derive(Default)]
pub(crate) struct Absences {
    /// From the last of them. Until the first, a guess.
    pub(crate) latest: Tenants,
    /// From each of them, as the stream is to say.
    pub(crate) by_cut: StreamGaps,
    /// Those that it loads without, though the stream has their rows at that cut, until these are deleted.
    pub(crate) undeleted: Tenants,
    /// The cuts at which it is given a tenant's rows to delete.
    pub(crate) departures: BTreeSet<Cut>,
    pub(crate) returning: Option<Return>,
    /// The last of them at which tenants came back, from an input's gaps too, and those tenants.
    pub(crate) last_back: (Cut, Tenants),
    pub(crate) fetch: Option<Box<Fetch>>,
    /// The first of them.
    pub(crate) load: Option<Cut>,
}

impl Absences {
    /// For an evaluator that is to load without these, and probably without those of the `guess`.
    pub(crate) fn without(tenants: Tenants, guess: &Tenants) -> Absences {
        Absences { latest: &tenants | guess, undeleted: tenants, ..Absences::default() }
    }
}

/// What there is for the evaluator.
pub(crate) enum Intake {
    Nothing,
    Arrival(Arrival),
    /// There may be more, if it is asked for again.
    Again,
    /// A cut that is within a gap for all, which begins at this one.
    Gap(Cut),
    /// It must load again, with this guess at who is absent.
    Reload(Tenants),
}

impl ProgramNode {
    /// Takes the next arrival from the inlet, or from a fetch.
    pub(crate) fn take_in(&mut self, io: &mut dyn Io) -> Result<Intake, Fatal> {
        if let Some(fetch) = &mut self.absences.fetch {
            return Ok(match fetch.next(io, &self.setup.program.tenant_columns, &self.inlet)? {
                Fetched::Nothing => Intake::Nothing,
                Fetched::Spoilt => Intake::Reload(self.absent_from_stream()),
                Fetched::Arrival(arrival) => {
                    self.absences.fetch.take_if(|_| matches!(arrival, Arrival::Cut(_)));
                    Intake::Arrival(arrival)
                }
            });
        }
        let limit = self.admissible().map(|limit| limit.min(self.absences_known_through()));
        let notes_suspects = self.notes_suspects();
        let Some(mut arrival) = limit.and_then(|limit| self.release(limit)) else { return Ok(Intake::Nothing) };
        if let Some(gap) = self.gap_start() {
            return Ok(Intake::Gap(gap));
        }
        let columns = &self.setup.program.tenant_columns;
        if notes_suspects {
            note_writers(columns, &mut arrival, &mut self.rounds.suspects);
        }
        let filter = Filter::Without(self.absences.latest.clone());
        let delta = match filter.apply(columns, arrival, |tenant| self.tenant_trials.note_change(tenant)) {
            Arrival::Cut(delta) => delta,
            early => return Ok(Intake::Arrival(early)),
        };
        self.tenant_trials.note_cut();
        let (cut, mut absent) = (delta.cut, &self.own_gaps.tenants_at(delta.cut) | self.inlet.marks().tenants());
        if *self.absences.load.get_or_insert(cut) == cut {
            // A load at any other cut is written whole, or replays what has been written.
            let goes_on = self.is_last_kept(cut);
            // A worker may have finished it before it heard of a gap that another has begun.
            if goes_on && self.setup.kind.partition() != Partition::WHOLE {
                let late = &(&absent - self.inlet.marks().tenants()) - &self.absent_from_stream();
                absent = &absent - &late;
                self.absences.undeleted.extend(late);
            }
            self.absences.undeleted.retain(|tenant| goes_on && !absent.contains(tenant));
            if self.absences.latest != &absent | &self.absences.undeleted {
                return Ok(Intake::Reload(absent));
            }
            self.absences.by_cut.set(cut, &Marks::Of(absent));
            return Ok(Intake::Arrival(Arrival::Cut(delta)));
        }
        self.absences.by_cut.set(cut, &Marks::Of(absent.clone()));
        let before = std::mem::replace(&mut self.absences.latest, absent);
        if before == self.absences.latest {
            return Ok(Intake::Arrival(Arrival::Cut(delta)));
        }
        let (epoch, after) = (self.inlet.epoch().expect("it has released a cut"), &self.absences.latest);
        tracing::info!(%cut, leaving = ?(after - &before), returning = ?(&before - after), "tenants' gaps begin or end");
        self.absences.departures.extend((!after.is_subset(&before)).then_some(cut));
        let back = &before - after;
        let tenants = &back & &self.own_gaps.tenants_at(cut.previous());
        if !back.is_empty() {
            self.absences.last_back = (cut, back);
        }
        self.absences.returning = (!tenants.is_empty()).then_some(Return { cut, tenants });
        self.absences.fetch = Some(Box::new(Fetch::new(&self.setup, epoch, delta, &before, after)));
        Ok(Intake::Again)
    }

    /// The next cut at which a tenant's own gap begins or ends, or may.
    fn absences_known_through(&self) -> Cut {
        let Some((notice, released)) = self.own_gaps.notice().zip(self.inlet.released()) else { return Cut(u64::MAX) };
        let told = if notice.gaps.is_open() && !notice.gaps.tenants.is_empty() { notice.cut } else { Cut(u64::MAX) };
        // A worker may hear of one late.
        if !notice.gaps.tenants_at(released).is_subset(&self.absences.by_cut.tenants_at(released)) {
            return told.min(released.next());
        }
        notice.gaps.tenants.values().filter_map(|gaps| gaps.next_bound(released)).fold(told, Cut::min)
    }

    /// Whether the evaluator has been given a tenant's rows at a cut that has since come to be within that tenant's gap.
    pub(crate) fn has_missed_a_gap(&self) -> bool {
        let (Some(notice), Some(first), Some(last)) =
            (self.own_gaps.notice(), self.unwritten_from(), self.inlet.released())
        else {
            return false;
        };
        let first = if self.is_last_kept(first) { first.next() } else { first };
        !self.has_skipped && !self.absences.by_cut.cover_tenants(&notice.gaps, first, last)
    }

    pub(crate) fn is_last_kept(&self, cut: Cut) -> bool {
        self.is_kept(cut) && !self.is_kept(cut.next())
    }

    /// Those that are absent at the stream's last cut.
    pub(crate) fn absent_from_stream(&self) -> Tenants {
        self.outlet.stream(self.publisher).gaps().map(|gaps| gaps.tenants_at(Cut(u64::MAX))).unwrap_or_default()
    }

    /// Before anything of a cut after the load is written: deletes the rows that the evaluator has loaded without.
    pub(crate) fn delete_left_out(&mut self, cut: Cut) -> Result<(), Fatal> {
        if self.cut.is_none() || self.absences.undeleted.is_empty() {
            return Ok(());
        }
        let (tenants, program) = (std::mem::take(&mut self.absences.undeleted), &self.setup.program);
        self.is_mid_cut = true;
        self.outlet.stream_mut(self.publisher).delete(cut, |relation, rows| match program.tenant_column(relation) {
            Some(column) => rows_of(&rows, column, |tenant| tenants.contains(tenant)),
            None => Changes::default(),
        })
    }

    /// How much of its next step one tenant may take. It is more at the cut of its return.
    pub(crate) fn turn(&self, standing: Standing) -> Option<Arc<Turn>> {
        let (usual, attempts) = (self.setup.turn.as_ref()?, &self.own_gaps.notice()?.attempts);
        let has_room = attempts.is_empty() || self.unwritten_from().is_none_or(|cut| self.may_leave_out(cut, 1));
        if self.cut.is_none() && self.return_load().is_none() && !self.span.is_staged {
            return self.load_turn(standing).filter(|_| has_room);
        }
        let written = self.cut.or(self.return_load().map(Cut::previous));
        let is_new = standing == Standing::New || self.turns_after.is_some_and(|after| written >= Some(after));
        let is_unpermitted = !is_new && written.is_some_and(|written| self.is_unpermitted(written.next()));
        let work = usual.work.saturating_mul(if is_unpermitted { REPLAY_TURNS } else { 1 });
        let longer = |tenant: &Arc<str>| (tenant.clone(), work.saturating_add(self.extra_work(tenant)));
        let turn = |work_of, work| Some(Arc::new(Turn { time: usual.time, work_of, work }));
        let returning = self.absences.returning.as_ref().map(|it| it.tenants.iter().map(longer).collect());
        // A replay's other cuts may have been served. A return has a turn even so, as that only makes a load of its step.
        if standing == Standing::Finished || !is_new && !is_unpermitted {
            return turn(returning?, u64::MAX);
        }
        if !has_room {
            return None;
        }
        // Nobody waits for a staged version. But a tenant that fails elsewhere must not keep a revision out.
        if self.span.is_staged {
            return turn(attempts.keys().map(longer).collect(), u64::MAX);
        }
        // In the load for a return, the others' rows have been evaluated before.
        if self.cut.is_none() {
            let tried = self.absent_from_stream().into_iter().filter(|tenant| attempts.contains_key(tenant));
            return turn(tried.map(|tenant| longer(&tenant)).collect(), u64::MAX);
        }
        if is_new && returning.is_none() { Some(usual.clone()) } else { turn(returning.unwrap_or_default(), work) }
    }
}
