//! One view, as an evaluator follows it through the revisions.
//!
//! No view is taken beyond the registry's cut, so none misses the cut N at which a revision comes into force. A view that the
//! revision changes stops at N - 1, and so does its [`Difference`]. It then subscribes to its new relations after N - 1, and
//!
//! ```text
//!   delta(N)  =  new(N - 1) - old(N - 1)  +  new(N) - new(N - 1)  =  new(N) - old(N - 1)
//! ```
//!
//! So tenants see an ordinary cut. A view that is removed loses its rows in the same way.

use std::{io, ops::Range, sync::Arc};

use cutwater_log_client::registry;
use cutwater_protocol::{Cut, Epoch, Lineage, Marks};
use cutwater_rows::{STREAM_CHUNK_BYTES, Tally};
use cutwater_runtime::{Event, Fatal, Io, Job, Link, NodeId};
use cutwater_stream::{Delta, Inlet, Input, Scopes, Selection, SpillingTally};
use cutwater_tenant::PublicView;
use cutwater_topology::{Audience, Catalog, Output, Publisher, Revision, RevisionId, Shard, ViewId};

use super::{
    difference::{Difference, GAINED, LOST},
    event::{Applied, Ingested, ViewUpdate},
    input::{InputStream, ROUND_BYTES, size, tally_for_snapshot},
    passed::PassedGaps,
};
use crate::{
    backlog::{Owner, partition_by_tenant},
    revisions::Revisions,
};

/// What a row of a difference counts for, when it is decided whether to prepare that on another thread.
const ROW_BYTES: usize = 64;
/// A round has less of a public view if its rows enter more indexes than this, which is for the tenants to say.
const ROUND_INDEXES: usize = 4;

/// Who reads the views, and where they come from.
pub(super) struct Reader {
    pub(super) catalog: Arc<Catalog>,
    pub(super) me: NodeId,
    pub(super) shard: Shard,
    /// The cuts up to its start, if that is late for a [shortage](crate::shortage) of memory.
    pub(super) passed_over: Option<Range<Cut>>,
}

impl Reader {
    /// This shard's part of the registry.
    pub(super) fn registry(&self) -> Vec<Input> {
        let wanted = registry::selections(self.shard, 0).map(|selection| (Publisher::Registry, selection));
        Input::gather(&self.catalog.layout, self.me, wanted)
    }

    pub(super) fn owner(&self, audience: Audience) -> Owner {
        match (self.shard, audience) {
            (Shard::Operator, _) | (_, Audience::Operator) => Owner::Operator(audience.tenant_column()),
            (_, Audience::Tenant { column }) => Owner::NamedIn(column),
            (_, Audience::Public) => Owner::Everyone,
        }
    }

    /// Fails if a program has been collected, which it is only once the floor has passed its last cut.
    fn check<'a>(&self, mut relations: impl Iterator<Item = &'a Output>) -> Result<(), Fatal> {
        let is_gone =
            |from: &Output| matches!(from.publisher, Publisher::Program(id) if self.catalog.program(id).is_none());
        if relations.any(is_gone) { Err(revision_is_gone()) } else { Ok(()) }
    }

    /// An inlet for this shard's rows of some relations, each under its label, and with so many columns.
    pub(super) fn inlet(
        &self,
        (owner, width): (Owner, usize),
        wanted: &[(Output, usize)],
        open: impl FnOnce(Vec<Input>) -> Inlet,
    ) -> Result<Inlet, Fatal> {
        self.check(wanted.iter().map(|(from, _)| from))?;
        let tenants = if let Owner::NamedIn(column) = owner { Some((column, self.shard)) } else { None };
        let select = |&(from, label): &(Output, usize)| {
            let arity = self.catalog.arity(from, width);
            (from.publisher, Selection { tenants, arity, ..Selection::all(from.relation, label) })
        };
        let inputs = Input::gather(&self.catalog.layout, self.me, wanted.iter().map(select));
        let scopes = match owner {
            Owner::Operator(column) => Scopes::new(&self.catalog, &inputs, |_| column),
            _ => Scopes::of_shards(&self.catalog, &inputs),
        };
        Ok(open(inputs).scoped(&scopes))
    }

    /// An inlet that has the same gaps, and no rows.
    pub(super) fn inlet_of_gaps(
        &self,
        owner: Owner,
        from: &[Output],
        open: impl FnOnce(Vec<Input>) -> Inlet,
    ) -> Result<Inlet, Fatal> {
        self.inlet((owner, 0), &labelled(from), |mut inputs| {
            inputs.iter_mut().for_each(|input| input.selections.clear());
            open(inputs)
        })
    }
}

pub(super) fn revision_is_gone() -> Fatal {
    Fatal::FellBehind("the floor has passed the last cut of a revision that it still needs".to_owned())
}

pub(super) struct ViewStream {
    pub(super) view: ViewId,
    owner: Owner,
    /// How many columns it has. Its relations may have more.
    width: usize,
    epoch: Epoch,
    /// The relations that it follows. There are none once it has been removed.
    from: Vec<Output>,
    /// A cut at which it has those. Its snapshot is needed at the first such cut.
    since: Cut,
    /// If a manifest ends there: the marks with which that has it, until the snapshot has shown the same.
    pub(super) first_marks: Option<Marks>,
    stream: InputStream,
    /// At a late start, what has come of its snapshot. The rows that were too many for the memory may come and go in that.
    snapshot: Option<SpillingTally>,
    /// At a late start of the operator's evaluator, its earlier gaps. The snapshot waits for those.
    passed: Option<Box<PassedGaps>>,
    /// A large delta that is being prepared on another thread.
    preparing: Option<Job<io::Result<(Cut, ViewUpdate)>>>,
    /// For the next revision that changes it.
    difference: Option<Difference>,
    /// What the last revision changed, until that has gone into the delta of the cut `since`.
    carried: Option<Tally>,
}

impl ViewStream {
    /// Follows a view from its snapshot at a cut that the registry has reached.
    pub(super) fn open(
        io: &mut dyn Io,
        reader: &Reader,
        revisions: &Revisions,
        view: ViewId,
        (epoch, since): (Epoch, Cut),
    ) -> Result<Self, Fatal> {
        let views = &revisions.at(since).network.views;
        let found = views.get(&view).ok_or_else(revision_is_gone)?;
        let (owner, width, from) = (reader.owner(found.audience), found.columns.len(), found.from.clone());
        let inlet = reader.inlet((owner, width), &labelled(&from), |inputs| Inlet::pinned(inputs, (epoch, since)))?;
        let is_late = reader.passed_over.as_ref().is_some_and(|cuts| cuts.end == since);
        let passed = is_late && reader.shard == Shard::Operator;
        let passed = passed.then(|| PassedGaps::new(reader, revisions, view, (owner, epoch)).into());
        let snapshot = is_late.then(|| tally_for_snapshot(views.iter().count().max(1)));
        let stream = InputStream::new(if snapshot.is_some() { inlet.taken_early() } else { inlet });
        let mut opened = ViewStream {
            view,
            owner,
            width,
            epoch,
            from,
            since,
            first_marks: None,
            stream,
            snapshot,
            passed,
            preparing: None,
            difference: None,
            carried: None,
        };
        opened.look_ahead(io, reader, revisions)?;
        Ok(opened)
    }

    pub(super) fn close(mut self, io: &mut dyn Io) {
        self.drop_difference(io);
        self.passed.iter_mut().for_each(|passed| passed.close(io));
        self.stream.inlet.close(io);
    }

    pub(super) fn is_public(&self) -> bool {
        matches!(self.owner, Owner::Everyone)
    }

    /// Whether it has been removed, and the tenants have been given the end of its rows.
    pub(super) fn is_over(&self) -> bool {
        self.from.is_empty() && self.carried.is_none() && self.preparing.is_none()
    }

    /// Whether it could switch to a staged revision without a wait.
    pub(super) fn is_prepared_for(&self, staged: RevisionId) -> bool {
        self.difference.as_ref().is_none_or(|difference| difference.revision == staged && difference.has_caught_up())
    }

    /// Finds the next revision that changes it, committed or not. To be called whenever there is news of any.
    pub(super) fn look_ahead(&mut self, io: &mut dyn Io, reader: &Reader, revisions: &Revisions) -> Result<(), Fatal> {
        reader.check(self.from.iter())?;
        let in_force = revisions.after(self.since).iter().map(|(cut, revision)| (Some(*cut), revision));
        let to_come = reader.catalog.all_revisions().filter(|revision| revision.id > revisions.latest().0);
        let from =
            |revision: &'_ Revision| revision.network.views.get(&self.view).map_or(Vec::new(), |it| it.from.clone());
        let next = in_force.chain(to_come.map(|revision| (None, revision))).find(|(_, it)| from(it) != self.from);
        let next = next.map(|(at, revision)| (revision.id, from(revision), at));
        if let Some((difference, (revision, _, at))) = self.difference.as_mut().zip(next.as_ref())
            && difference.revision == *revision
        {
            difference.at = *at;
            return reader.check(difference.from.iter());
        }
        self.drop_difference(io);
        let Some((revision, from, at)) = next else { return Ok(()) };
        let gained = from.iter().filter(|it| !self.from.contains(it)).map(|&it| (it, GAINED));
        let lost = self.from.iter().filter(|it| !from.contains(it)).map(|&it| (it, LOST));
        let start = Some((self.epoch, self.stream.cut().unwrap_or(self.since)));
        let inlet = reader.inlet((self.owner, self.width), &Vec::from_iter(gained.chain(lost)), |inputs| {
            Inlet::resuming(inputs, start)
        })?;
        self.difference = Some(Difference::new(revision, from, at, inlet));
        Ok(())
    }

    /// Its own stream, and those of its difference and its earlier gaps.
    pub(super) fn streams(&mut self) -> impl Iterator<Item = &mut InputStream> {
        let own = (!self.from.is_empty()).then_some(&mut self.stream);
        let passed = self.passed.as_mut().and_then(|passed| passed.stream.as_mut());
        own.into_iter().chain(passed).chain(self.difference.as_mut().map(|difference| &mut difference.stream))
    }

    pub(super) fn owns(&self, link: Link) -> bool {
        let others = self.difference.iter().map(|it| &it.stream).chain(self.passed.iter().flat_map(|it| &it.stream));
        others.chain([&self.stream]).any(|stream| stream.inlet.owns(link))
    }

    /// Takes an event on one of its links. A difference that has fallen behind the floor starts again.
    pub(super) fn handle(
        &mut self,
        io: &mut dyn Io,
        reader: &Reader,
        revisions: &Revisions,
        link: Link,
        event: Event,
    ) -> Result<(), Fatal> {
        if let Some(passed) = self.passed.as_mut().filter(|it| it.stream.iter().any(|it| it.inlet.owns(link))) {
            return passed.handle(io, link, event);
        }
        let Some(difference) = self.difference.as_mut().filter(|it| it.stream.inlet.owns(link)) else {
            return self.stream.handle(io, link, event);
        };
        match difference.stream.handle(io, link, event) {
            Err(Fatal::FellBehind(_)) => {
                self.drop_difference(io);
                self.look_ahead(io, reader, revisions)
            }
            outcome => outcome,
        }
    }

    /// Whether [`ViewStream::ingest`] may find more.
    pub(super) fn has_more(&self, applied: Applied) -> bool {
        if let Some(passed) = &self.passed {
            return passed.has_more();
        }
        let limit = self.limit(applied);
        let has_own = self.preparing.is_none() && !self.from.is_empty() && self.stream.has_more(limit);
        !self.is_paused(applied) && (has_own || self.difference.as_ref().is_some_and(|it| it.has_more(limit)))
    }

    /// The publisher for which it waits; `None` if it is the evaluator that is behind.
    pub(super) fn waiting_for(&self, applied: Applied) -> Option<Publisher> {
        let limit = self.limit(applied);
        let stream = match &self.difference {
            _ if self.stream.cut() < Some(limit) => &self.stream,
            Some(difference) if difference.at.is_some() => &difference.stream,
            _ => return Some(Publisher::Registry),
        };
        (!stream.has_more(limit)).then(|| stream.inlet.slowest())
    }

    /// One round's worth of it.
    pub(super) fn ingest(
        &mut self,
        io: &mut dyn Io,
        reader: &Reader,
        registry: &Inlet,
        applied: Applied,
    ) -> Result<Vec<Ingested>, Fatal> {
        // No tenant is ahead of the registry, so this check precedes every cut that is served.
        self.stream.inlet.check_against(self.epoch, registry.lineage())?;
        let mut events = Vec::new();
        if let Some(passed) = &mut self.passed {
            let Some(gaps) = passed.advance(io, reader, registry.floor())? else { return Ok(events) };
            self.passed = None;
            events.push(Ingested::PassedGaps(self.view, gaps));
        }
        if self.is_paused(applied) {
            return Ok(events);
        }
        let limit = self.limit(applied);
        if let Some(difference) = &mut self.difference {
            difference.advance(io, limit, self.stream.cut());
        }
        if let Some(job) = &mut self.preparing {
            let Some((cut, update)) = job.finished().transpose()? else { return Ok(events) };
            self.preparing = None;
            events.push(Ingested::View(self.view, cut, update));
        }
        if self.from.is_empty() {
            return Ok(events);
        }
        let round_bytes = self.round_bytes(applied);
        let deltas = match &mut self.snapshot {
            Some(rows) => {
                let whole = self.stream.release_snapshot(rows, &*io.disk())?;
                Vec::from_iter(whole.map(|cut| Delta { cut, changes: Vec::new() }))
            }
            None => self.stream.release_round(limit, round_bytes),
        };
        if self.stream.cut().is_none() {
            // While the registry stands still, as at a replica that is cut off, a restart would come to the same cut again.
            if self.stream.inlet.has_missed_start() && registry.floor() > self.since {
                return Err(Fatal::FellBehind("the floor has passed the start of a view".to_owned()));
            }
            return Ok(events);
        }
        let last = deltas.last().map(|delta| delta.cut);
        // A snapshot within a gap has a round of its own.
        let of_snapshot =
            || if last == Some(self.since) { self.stream.inlet.marks().clone() } else { Marks::default() };
        if self.first_marks.take().is_some_and(|marks| marks != of_snapshot()) {
            return Err(Fatal::OtherGaps);
        }
        for delta in deltas {
            events.extend(self.deliver(io, delta, round_bytes, applied));
        }
        if let Some(cut) = last {
            events.push(Ingested::Gap { view: self.view, cut, marks: self.stream.inlet.marks().clone() });
        }
        self.switch(io, reader, registry.lineage(), applied, &mut events)?;
        Ok(events)
    }

    /// The last cut that may be taken with the relations that it follows.
    fn limit(&self, applied: Applied) -> Cut {
        let switch = self.difference.as_ref().and_then(|difference| difference.at);
        if self.carried.is_some() { self.since } else { switch.map_or(applied.backlog.registry, Cut::previous) }
    }

    /// How much of it is prepared on the role's thread in one round.
    fn round_bytes(&self, applied: Applied) -> usize {
        let indexes = applied.backlog.public_views.get(&self.view).map_or(0, |public| public.rows.indexes());
        ROUND_BYTES * ROUND_INDEXES / indexes.max(ROUND_INDEXES)
    }

    /// Backpressure from a full history. A snapshot is exempt: the floor waits for it, and only a rising floor frees
    /// space. For the same reason the slowest view has a reserve.
    fn is_paused(&self, applied: Applied) -> bool {
        let (history, upper) = (applied.history, || applied.backlog.upper(self.view));
        history.is_full() && upper().is_some() && !(history.has_reserve() && upper() == applied.backlog.slowest().0)
    }

    /// Takes the relations of the next revision, if the view and its difference have both come to the cut before that.
    fn switch(
        &mut self,
        io: &mut dyn Io,
        reader: &Reader,
        lineage: &Lineage,
        applied: Applied,
        events: &mut Vec<Ingested>,
    ) -> Result<(), Fatal> {
        let Some((difference, at)) = self.difference.as_ref().and_then(|it| Some((it, it.at?))) else { return Ok(()) };
        let (last, inlet) = (at.previous(), &difference.stream.inlet);
        if difference.cut() > Some(last) || inlet.epoch().is_some_and(|epoch| epoch != self.epoch) {
            return Err(revision_is_gone());
        }
        if difference.cut() != Some(last) || self.stream.cut() != Some(last) || self.preparing.is_some() {
            return Ok(());
        }
        inlet.check_against(self.epoch, lineage)?;
        inlet.check_gaps_against(&self.stream.inlet, last)?;
        let difference = self.difference.take().expect("just seen");
        (self.from, self.since) = (difference.from.clone(), at);
        self.stream.inlet.close(io);
        if self.from.is_empty() {
            self.carried = Some(difference.into_tally(io));
            events.push(Ingested::Gap { view: self.view, cut: at, marks: Marks::default() });
            events.extend(self.deliver(io, Delta { cut: at, changes: Vec::new() }, self.round_bytes(applied), applied));
            return Ok(());
        }
        let earlier = [&self.stream.inlet, &difference.stream.inlet];
        let inlet = reader.inlet((self.owner, self.width), &labelled(&self.from), |inputs| {
            Inlet::after(inputs, (self.epoch, last), lineage, &earlier)
        })?;
        self.carried = Some(difference.into_tally(io));
        self.stream = InputStream::new(inlet);
        self.look_ahead(io, reader, applied.revisions)
    }

    /// Prepares a delta for the tenants. A large one comes from another thread, in a later round.
    fn deliver(&mut self, io: &mut dyn Io, mut delta: Delta, round_bytes: usize, applied: Applied) -> Option<Ingested> {
        let (cut, owner, carried) = (delta.cut, self.owner, self.carried.take());
        let public = applied.backlog.public_views.get(&self.view).map(|public| public.rows.clone());
        if let Some(snapshot) = self.snapshot.take() {
            let lists = snapshot.into_lists(io.disk());
            let coded =
                lists.map(|list| list.map(|(label, rows)| (label, rows.into_changes().coded(STREAM_CHUNK_BYTES))));
            self.preparing = Some(Job::start(io, move || {
                Ok((cut, prepare(Delta { cut, changes: coded.collect::<io::Result<_>>()? }, owner, public, true)))
            }));
            return None;
        }
        let is_large =
            size(&delta) > round_bytes || carried.as_ref().is_some_and(|it| it.len() * ROW_BYTES > round_bytes);
        let prepare = move || {
            if let Some(mut tally) = carried {
                delta.changes.drain(..).for_each(|(_, changes)| tally.add_all(&changes));
                delta.changes.extend((!tally.is_empty()).then(|| (0, tally.to_changes())));
            }
            (cut, prepare(delta, owner, public, is_large))
        };
        if is_large {
            self.preparing = Some(Job::start(io, || Ok(prepare())));
            return None;
        }
        Some(Ingested::View(self.view, cut, prepare().1))
    }

    fn drop_difference(&mut self, io: &mut dyn Io) {
        if let Some(difference) = self.difference.take() {
            difference.stream.inlet.close(io);
        }
    }
}

pub(super) fn labelled(from: &[Output]) -> Vec<(Output, usize)> {
    from.iter().map(|&relation| (relation, 0)).collect()
}

fn prepare(delta: Delta, owner: Owner, public: Option<PublicView>, is_large: bool) -> ViewUpdate {
    let Some(public) = public else { return ViewUpdate::Partitioned(partition_by_tenant(delta, owner)) };
    let mut published = public.publish(delta.cut.0, delta.changes.iter().map(|(_, changes)| changes));
    // A large delta is published on another thread, while tenants may begin to read by columns that its keys leave out.
    published.keys.take_if(|_| is_large);
    ViewUpdate::Published(published)
}
