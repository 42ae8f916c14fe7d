//! The reading end: several streams in, whole cuts out.
//!
//! An inlet is a follower for each input and the multiplexer behind them. All that it releases belongs to one history. When
//! that cannot go on, because the epoch has ended, a restore has undone cuts, or the floor has passed the reader by, the
//! reader must start afresh.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cutwater_protocol::{Cut, Epoch, Lineage, Marks};
use cutwater_rows::Partition;
use cutwater_runtime::{Event, Fatal, Instant, Io, Link, NodeId, decode_positional};
use cutwater_topology::{Catalog, GapScope, Layout, Publisher};

use crate::{
    Delta, LinkOwners, Payload, RelayClient, RelayEvent, Selection,
    follower::{Follower, Frontier},
    frame::{Chunk, Frame, GAP},
    multiplexer::Multiplexer,
    rejoin::Recent,
    trace,
};

/// One stream to follow.
#[derive(Clone, Debug)]
pub struct Input {
    /// The stream.
    pub publisher: Publisher,
    /// The nodes that offer it, the preferred one first.
    pub copies: Vec<NodeId>,
    /// Their names, for the log.
    pub names: Vec<String>,
    /// What is wanted of it. With none, only its progress comes.
    pub selections: Vec<Selection>,
    /// How much longer than usual a copy is waited for; see [`Layout::slack`].
    pub slack: Duration,
    /// Whether the reader is a standby copy, which would rather have its cuts several at a time than at once.
    pub standby: bool,
}

impl Input {
    /// The inputs that bring `reader` these selections of a stream.
    ///
    /// Each worker of a program publishes a partition of its stream. That too is a pure function of the logs, so it is
    /// followed as an input of its own, whose copies are the same worker of each of the program's copies.
    pub fn partitions(layout: &Layout, reader: NodeId, publisher: Publisher, selections: &[Selection]) -> Vec<Input> {
        let standby = layout.node(reader).kind.is_standby();
        let mut offered = BTreeMap::<Partition, Vec<NodeId>>::new();
        for copy in layout.copies_for(reader, publisher) {
            offered.entry(layout.node(copy).kind.partition()).or_default().push(copy);
        }
        let input = |copies: Vec<NodeId>| {
            let selections = selections.to_vec();
            let names = copies.iter().map(|&copy| layout.node(copy).name.clone()).collect();
            Input { publisher, copies, names, selections, standby, slack: layout.slack }
        };
        offered.into_values().map(input).collect()
    }

    /// Takes the servers that a source's log has in a later layout. Returns whether those are others.
    pub fn follow_log(&mut self, layout: &Layout, reader: NodeId) -> bool {
        let has_moved =
            matches!(self.publisher, Publisher::Source(_)) && !layout.logs_at(self.copies[0]).contains(&self.publisher);
        if has_moved {
            self.copies = layout.copies_for(reader, self.publisher);
            self.names = self.copies.iter().map(|&copy| layout.node(copy).name.clone()).collect();
        }
        has_moved
    }

    /// The inputs that bring `reader` these selections: those of each publisher among them.
    pub fn gather(
        layout: &Layout,
        reader: NodeId,
        wanted: impl IntoIterator<Item = (Publisher, Selection)>,
    ) -> Vec<Input> {
        let mut by_publisher = BTreeMap::<Publisher, Vec<Selection>>::new();
        for (publisher, selection) in wanted {
            by_publisher.entry(publisher).or_default().push(selection);
        }
        by_publisher
            .into_iter()
            .flat_map(|(publisher, selections)| Input::partitions(layout, reader, publisher, &selections))
            .collect()
    }
}

/// What one tenant's gap in each of some streams means for their reader.
#[derive(Clone, Debug, Default)]
pub struct Scopes(BTreeMap<Publisher, GapScope>);

impl Scopes {
    /// For a reader of these inputs, which finds the tenant in some `column` of each selection, or in none.
    pub fn new(catalog: &Catalog, inputs: &[Input], column: impl Fn(&Selection) -> Option<usize>) -> Scopes {
        let scope = |input: &Input| {
            let Publisher::Program(id) = input.publisher else { return None };
            let program = catalog.program(id)?;
            let each = input.selections.iter().map(|it| GapScope::of(program.tenant_column(it.relation), column(it)));
            Some((input.publisher, each.max().unwrap_or(GapScope::Nobody)))
        };
        Scopes(inputs.iter().filter_map(scope).collect())
    }

    /// For one that finds it in the column by which it selects [tenants](Selection::tenants).
    pub fn of_shards(catalog: &Catalog, inputs: &[Input]) -> Scopes {
        Scopes::new(catalog, inputs, |selection| selection.tenants.map(|(column, _)| column))
    }
}

/// What an inlet has for a reader that begins with a large cut before all of it has come.
#[derive(Clone, Debug)]
pub enum Arrival {
    /// Some rows of the next cut, under their selection's label.
    Rows(usize, Payload),
    /// The rows since the last cut do not count, and will come again.
    Withdrawn,
    /// A cut, with the rest of its rows.
    Cut(Delta<Payload>),
}

/// Follows some streams, and releases each cut once all of them have reached it.
pub struct Inlet {
    followers: Vec<Follower>,
    inputs_by_link: LinkOwners<usize>,
    /// How many times a follower has dialed.
    dials: u64,
    multiplexer: Multiplexer,
    resume: Frontier,
    /// Whether no other snapshot will do than that at `resume`, and whether a copy has been found to have compacted that.
    is_pinned: bool,
    has_missed_start: bool,
    epoch: Option<Epoch>,
    /// The longest of the inputs' lineages. All that has been received is of this one.
    lineage: Lineage,
    /// For each input, the lineage that its copy told of last. A copy that is behind knows fewer branches than have come.
    lineages: Vec<Lineage>,
    floor: Cut,
    /// Whether the reader has yet to hear that its rows of the next cut do not count.
    withdrawn: bool,
    /// Those of the last cut that was released, and whether any has ever come.
    marks: Marks,
    has_had_marks: bool,
}

impl Inlet {
    /// Follows at least one input. Its snapshot is as early as the inputs allow, which is never above the floor.
    pub fn new(inputs: Vec<Input>) -> Self {
        Self::resuming(inputs, None)
    }

    /// The same, but if the inputs are of the given epoch, its snapshot is no earlier than the given cut.
    pub fn resuming(inputs: Vec<Input>, resume: Option<(Epoch, Cut)>) -> Self {
        assert!(!inputs.is_empty(), "an inlet needs an input to learn of cuts");
        let multiplexer = Multiplexer::new(inputs.len());
        Inlet {
            lineage: Lineage::default(),
            lineages: vec![Lineage::default(); inputs.len()],
            followers: inputs.into_iter().map(Follower::surveying).collect(),
            inputs_by_link: LinkOwners::default(),
            dials: 0,
            multiplexer,
            resume,
            is_pinned: false,
            has_missed_start: false,
            epoch: None,
            floor: Cut(0),
            withdrawn: false,
            marks: Marks::default(),
            has_had_marks: false,
        }
    }

    /// The same, but its snapshot is at exactly that cut of that epoch. It keeps asking the copies until one can give that.
    pub fn pinned(inputs: Vec<Input>, start: (Epoch, Cut)) -> Self {
        let followers = inputs.iter().cloned().map(Follower::new).collect();
        Inlet { followers, is_pinned: true, ..Inlet::resuming(inputs, Some(start)) }
    }

    /// Whether it is [pinned](Inlet::pinned) to a cut that a copy has compacted.
    pub fn has_missed_start(&self) -> bool {
        self.has_missed_start
    }

    /// The same inlet, for a reader that keeps tenants apart.
    pub fn scoped(mut self, scopes: &Scopes) -> Self {
        for follower in &mut self.followers {
            follower.scope = scopes.0.get(&follower.publisher()).copied().unwrap_or(GapScope::All);
        }
        self.update_marks();
        self
    }

    /// The same inlet, for a reader that loads many streams of one node at once, and must not delay its other work.
    pub fn in_short_turns(mut self) -> Self {
        self.followers.iter_mut().for_each(|follower| follower.in_short_turns = true);
        self
    }

    /// The same inlet, for a reader that adds up all rows: its snapshot may have deletes that cancel inserts.
    pub fn summed(mut self) -> Self {
        self.multiplexer.is_summed = true;
        self
    }

    /// The same inlet, for a reader that calls [`Inlet::release_early`], and decompresses its rows itself. Its snapshot too
    /// may have deletes that cancel inserts.
    pub fn taken_early(mut self) -> Self {
        self.multiplexer.is_taken_early = true;
        self
    }

    /// After the first release, for a reader that takes only that early.
    pub fn take_whole_cuts(&mut self) {
        self.multiplexer.is_taken_early = false;
    }

    /// The same inlet, for a reader that asks for the [head](Inlet::head).
    pub fn surveying(mut self) -> Self {
        self.followers.iter_mut().for_each(Follower::survey);
        self
    }

    /// The last cut that every input had when the inlet began, if their copies have told.
    pub fn head(&self) -> Option<Cut> {
        self.followers.iter().map(|follower| follower.surveyed_in(self.epoch?)).min().flatten()
    }

    /// Before the first release, and once every input has begun: the cut of the snapshot.
    pub fn start(&self) -> Option<Cut> {
        self.multiplexer.start()
    }

    /// Follows the inputs from the cut after this one, without a snapshot. The `earlier` inlets have between them followed
    /// each of those inputs up to there. The lineage has at least that cut's branch.
    pub fn after(inputs: Vec<Input>, (epoch, cut): (Epoch, Cut), lineage: &Lineage, earlier: &[&Inlet]) -> Self {
        let (multiplexer, lineages) = (Multiplexer::after(inputs.len(), cut), vec![lineage.clone(); inputs.len()]);
        let followers = inputs.iter().cloned().map(Follower::new).collect();
        let mut inlet = Inlet {
            followers,
            multiplexer,
            epoch: Some(epoch),
            lineage: lineage.clone(),
            lineages,
            ..Inlet::new(inputs)
        };
        for known in earlier.iter().flat_map(|inlet| &inlet.followers).filter(|it| it.gaps.at(cut) != Marks::default())
        {
            let same = inlet.followers.iter_mut().find(|follower| follower.has_stream_of(known));
            same.into_iter().for_each(|follower| follower.gaps.set(cut, &known.gaps.at(cut)));
            inlet.has_had_marks = true;
        }
        (0..inlet.followers.len()).for_each(|input| inlet.keep_recent_after(input, cut));
        inlet.update_marks();
        inlet
    }

    /// The last cut that every input has reached, released or not.
    pub fn reached(&self) -> Option<Cut> {
        self.multiplexer.reached()
    }

    /// The epoch of all that it releases. It is known by the first release.
    pub fn epoch(&self) -> Option<Epoch> {
        self.epoch
    }

    /// The branches of all that it releases.
    pub fn lineage(&self) -> &Lineage {
        &self.lineage
    }

    /// Fails if a lineage shows that some of what it has received is of another history. Each epoch has branches of its
    /// own, so the lineage of another epoch shows nothing.
    pub fn check_against(&self, epoch: Epoch, lineage: &Lineage) -> Result<(), Fatal> {
        if self.epoch != Some(epoch) || self.lineage == *lineage {
            return Ok(());
        }
        let furthest = (0..self.followers.len()).filter_map(|input| self.multiplexer.upper(input)).max();
        check_history(&self.lineage, furthest, lineage)
    }

    /// Fails unless the streams that both inlets follow have the same rows at a cut that both have reached. They have not if
    /// one read a copy that finished the cut, and the other a copy that has it within a gap.
    pub fn check_gaps_against(&self, other: &Inlet, cut: Cut) -> Result<(), Fatal> {
        let differ = |a: &Follower, b: &Follower| a.has_stream_of(b) && a.gaps.at(cut) != b.gaps.at(cut);
        let any_differ = self.followers.iter().any(|a| other.followers.iter().any(|b| differ(a, b)));
        if any_differ { Err(Fatal::OtherGaps) } else { Ok(()) }
    }

    /// The highest floor that an input has told of.
    pub fn floor(&self) -> Cut {
        self.floor
    }

    /// The last cut that it has released.
    pub fn released(&self) -> Option<Cut> {
        self.multiplexer.released()
    }

    /// The size of the rows that have come and have not been released. Until the first release nothing else bounds that,
    /// unless they are [taken early](Inlet::taken_early).
    pub fn held_bytes(&self) -> usize {
        self.multiplexer.held_bytes()
    }

    /// About how many rows those are. It reads some of them.
    pub fn held_rows(&self) -> usize {
        self.multiplexer.held_rows()
    }

    /// Whether that cut is within a gap of any input. Such an input has no rows there, which says nothing about the sources.
    /// Both ends of a gap are released as cuts of their own.
    pub fn is_in_gap(&self) -> bool {
        self.marks == Marks::All
    }

    /// The same, for single tenants too. Unless it is [scoped](Inlet::scoped), their gaps count as gaps for all.
    pub fn marks(&self) -> &Marks {
        &self.marks
    }

    fn update_marks(&mut self) {
        let Some(cut) = self.released().filter(|_| self.has_had_marks) else { return };
        let seen = |follower: &Follower| match (follower.gaps.at(cut), follower.scope) {
            (Marks::Of(_), GapScope::Nobody) => Marks::default(),
            (Marks::Of(tenants), GapScope::All) if !tenants.is_empty() => Marks::All,
            (marks, _) => marks,
        };
        self.marks = self.followers.iter().map(seen).fold(Marks::default(), Marks::union);
    }

    /// The input that is furthest behind: the one that the next cut waits for.
    pub fn slowest(&self) -> Publisher {
        let input = (0..self.followers.len()).min_by_key(|&input| self.multiplexer.upper(input)).expect("an input");
        self.followers[input].publisher()
    }

    /// Whether the next cut waits for an input that has said that it is busy.
    pub fn is_held_up(&self, now: Instant) -> bool {
        self.followers.iter().enumerate().any(|(input, it)| it.is_held_up(now) && self.multiplexer.waits_for(input))
    }

    /// Whether a link is one of this inlet's. A node with several inlets asks each.
    pub fn owns(&self, link: Link) -> bool {
        self.find(link).is_some()
    }

    /// All of its links.
    pub fn links(&self) -> impl Iterator<Item = Link> {
        self.followers.iter().flat_map(Follower::links)
    }

    /// A count that rises whenever it gets a new link, which only a poll gives it.
    pub fn dials(&self) -> u64 {
        self.dials
    }

    /// Takes an event on a link of `Service::Stream` that this node dialed.
    pub fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let Some((input, copy)) = self.find(link) else { return Ok(()) };
        let Event::Received(message) = event else {
            self.followers[input].on_closed(io.now(), copy);
            return Ok(());
        };
        let frame: Frame = decode_positional(&message)?;
        let weight = frame.weight();
        let mid_cut = !matches!(frame, Frame::Progress { .. });
        match frame {
            Frame::Extent(extent) => {
                let frontier = self.frontier(input);
                self.followers[input].on_extent(io.now(), copy, extent, frontier);
                return Ok(());
            }
            Frame::Unsubscribed => {
                self.followers[input].on_unsubscribed(copy);
                return Ok(());
            }
            _ if self.followers[input].is_unsubscribing(copy) => return Ok(()),
            Frame::Busy => {
                self.followers[input].on_busy(io);
                return Ok(());
            }
            Frame::Lineage(epoch, lineage) => {
                if self.epoch == Some(epoch) {
                    self.check_against(epoch, &lineage)?;
                    if lineage.extends(&self.lineage) {
                        self.lineage = lineage.clone();
                    }
                    self.lineages[input] = lineage;
                }
                return Ok(());
            }
            Frame::Gone if self.is_gone_for_good(input, copy) => {
                let frontier = self.frontier(input);
                if self.followers[input].try_to_rejoin(io, frontier) {
                    return Ok(());
                }
                return Err(self.fell_behind(input));
            }
            Frame::Begin { epoch, since, at } if self.admits(epoch, since)? => {
                self.multiplexer.begin(input, at);
                self.keep_recent_after(input, at);
            }
            Frame::Undo(chunks) => chunks.into_iter().for_each(|chunk| self.multiplexer.undo(input, chunk)),
            Frame::Begin { .. } | Frame::Gone => {
                io.close(link);
                self.followers[input].on_refused(io.now(), copy);
                return Ok(());
            }
            // A relay has answered for a program at a cut that has since come to be within a gap.
            Frame::Rows(chunk) if Some(chunk.cut) <= self.followers[input].route.upper => return Err(Fatal::OtherGaps),
            Frame::Rows(chunk) => self.receive(input, chunk)?,
            Frame::Progress { upper, floor } => {
                let whole = self.followers[input].route.on_progress(io.now(), upper);
                self.advance(input, whole, false)?;
                self.floor = self.floor.max(floor);
                self.followers[input].log_failover(upper);
                if upper < floor {
                    self.followers[input].cancel_failover();
                }
            }
        }
        self.followers[input].on_frame(io.now(), weight, mid_cut);
        // A copy that is being rejoined may not have come as far as the reader.
        let sent = self.followers[input].rejoin.as_ref().map(|rejoin| rejoin.from).or(self.multiplexer.upper(input));
        check_history(&self.lineages[input], sent, &self.lineage)
    }

    /// Takes what a relay has said of any of its inputs. Returns whether one has come further.
    pub fn on_relay_event(&mut self, io: &mut dyn Io, event: &RelayEvent) -> Result<bool, Fatal> {
        let mut has_advanced = false;
        for input in 0..self.followers.len() {
            let route = &mut self.followers[input].route;
            route.on_event(io, event);
            self.floor = self.floor.max(route.floor);
            if let Some(upper) = route.upper.filter(|&upper| Some(upper) > self.multiplexer.upper(input)) {
                self.advance(input, upper, true)?;
                self.followers[input].on_relayed(io.now());
                check_history(&self.lineages[input], Some(upper), &self.lineage)?;
                has_advanced = true;
            }
        }
        Ok(has_advanced)
    }

    pub(crate) fn followers_mut(&mut self) -> &mut [Follower] {
        &mut self.followers
    }

    /// The next delta that every input has reached. Call it until it gives `None`, or to hold the inputs back, don't.
    ///
    /// The first is a snapshot. Cuts that are passed over changed nothing, and a delta may be empty, to show progress.
    /// Rows come under their selection's label, and a row that several inputs have comes once for each.
    pub fn release(&mut self) -> Option<Delta> {
        self.release_through(Cut(u64::MAX))
    }

    /// The same, but no delta after the snapshot is of a cut beyond `limit`. One is of that very cut, once it has been reached.
    pub fn release_through(&mut self, limit: Cut) -> Option<Delta> {
        let Delta { cut, changes } = self.release_cut(limit)?;
        Some(Delta { cut, changes: changes.into_iter().map(|(label, rows)| (label, rows.into_changes())).collect() })
    }

    /// In place of [`Inlet::release_through`]: the same deltas, but the rows of a large one as they come, and as they were sent.
    pub fn release_early(&mut self, limit: Cut) -> Option<Arrival> {
        assert!(self.multiplexer.is_taken_early, "rows would overtake those that have been folded");
        if std::mem::take(&mut self.withdrawn) {
            return Some(Arrival::Withdrawn);
        }
        if let Some(delta) = self.release_cut(limit) {
            return Some(Arrival::Cut(delta));
        }
        self.multiplexer.release_early().map(|chunk| Arrival::Rows(chunk.relation, chunk.changes))
    }

    /// Keeps the subscriptions going. Call it after releasing.
    pub fn poll(&mut self, io: &mut dyn Io) -> Instant {
        let mut deadline = Instant::NEVER;
        for input in 0..self.followers.len() {
            let frontier = self.frontier(input);
            if frontier.is_none() {
                self.followers[input].wanted = self.epoch.zip(self.multiplexer.wanted()).or(self.resume);
            }
            if self.followers[input].resubscribe(io, frontier) {
                for other in self.multiplexer.withdraw(input) {
                    self.withdrawn = true;
                    deadline = Instant::START;
                    if other != input || self.frontier(input) != frontier {
                        self.followers[other].unsubscribe(io);
                    }
                }
                self.multiplexer.rewind(input);
            }
            deadline = deadline.min(self.followers[input].poll(io, frontier, self.multiplexer.wants(input)));
            if std::mem::take(&mut self.followers[input].has_dialed) {
                self.dials += 1;
                self.followers[input].links().for_each(|link| self.inputs_by_link.insert(link, input));
            }
        }
        self.inputs_by_link.prune(|link, input| self.followers[input].copy_on(link).is_some());
        deadline
    }

    /// Turns to the servers that the sources' logs have in a later layout.
    pub fn follow_logs(&mut self, io: &mut dyn Io, layout: &Layout, reader: NodeId) {
        for follower in &mut self.followers {
            if follower.has_left(layout) {
                follower.relocate(io, &Input::partitions(layout, reader, follower.publisher(), &[])[0]);
            }
        }
    }

    /// Says whether a first copy or a watch reads the node. If that is a standby, it then soon takes its cuts one by one.
    pub fn set_read(&mut self, now: Instant, is_read: bool) {
        self.followers.iter_mut().for_each(|follower| follower.set_read(now, is_read));
    }

    /// Ends its subscriptions.
    pub fn close(&self, io: &mut dyn Io) {
        self.links().for_each(|link| io.close(link));
    }

    /// The links that must all speak before anything more can be released. None while an input is busy with a large cut.
    pub fn awaited(&self, relays: &RelayClient) -> impl Iterator<Item = Link> {
        let is_timing = |it: &Follower| it.is_timing_preferred() || it.route.is_timing_relay();
        let is_steady = !self.followers.iter().any(|it| it.is_mid_cut_or_silent() || is_timing(it));
        let inputs = (0..self.followers.len()).filter(move |&input| is_steady && self.multiplexer.waits_for(input));
        inputs.map(|input| &self.followers[input]).filter_map(|follower| match follower.route.awaited() {
            Some(relay) => relays.link(relay),
            None => follower.subscription(),
        })
    }

    /// The next whole cut, without its marks.
    fn release_cut(&mut self, limit: Cut) -> Option<Delta<Payload>> {
        let mut delta = self.multiplexer.release(limit)?;
        delta.changes.retain(|(label, _)| *label != GAP);
        self.update_marks();
        self.trim_recent(delta.cut);
        Some(delta)
    }

    fn receive(&mut self, input: usize, mut chunk: Chunk) -> Result<(), Fatal> {
        self.finish_rejoin(input, chunk.cut.previous())?;
        let follower = &mut self.followers[input];
        if let Some(rejoin) = &mut follower.rejoin {
            rejoin.receive(chunk);
            return Ok(());
        }
        follower.recent.iter_mut().for_each(|recent| recent.push(&chunk));
        // Now, while the rest of a large cut is still coming.
        if !self.multiplexer.is_taken_early {
            chunk.changes = chunk.changes.into_changes().into();
        }
        self.has_had_marks |= chunk.relation == GAP;
        chunk.note_marks(&mut follower.gaps);
        self.multiplexer.receive(input, chunk);
        Ok(())
    }

    fn advance(&mut self, input: usize, whole: Cut, is_relayed: bool) -> Result<(), Fatal> {
        self.finish_rejoin(input, whole)?;
        let before = trace::is_on().then(|| self.reached()).flatten();
        if self.followers[input].rejoin.is_none() {
            self.multiplexer.advance(input, whole);
        }
        if let Some((from, to)) = before.and_then(|from| Some((from, self.reached()?))) {
            trace::reached(from, to, self.held_bytes(), self.followers[input].copy_name(), is_relayed);
        }
        Ok(())
    }

    /// Ends an input's [rejoin](crate::rejoin), if the cuts that are `whole` include the reader's next.
    fn finish_rejoin(&mut self, input: usize, whole: Cut) -> Result<(), Fatal> {
        let Some(rejoin) = self.followers[input].rejoin.take_if(|rejoin| whole > rejoin.last) else { return Ok(()) };
        let (follower, others) = (&self.followers[input], self.other_workers(input).map(|it| &self.followers[it].gaps));
        if !rejoin.changes_no_gap(&follower.gaps, &Vec::from_iter(others)) {
            return Err(self.fell_behind(input));
        }
        tracing::info!(stream = ?follower.publisher(), cut = %rejoin.last, "a reader rejoins a worker within a gap");
        rejoin.finish(&follower.gaps).into_iter().try_for_each(|chunk| self.receive(input, chunk))
    }

    /// The other inputs of the same publisher.
    fn other_workers(&self, input: usize) -> impl Iterator<Item = usize> {
        let publisher = self.followers[input].publisher();
        (0..self.followers.len()).filter(move |&it| it != input && self.followers[it].publisher() == publisher)
    }

    fn keep_recent_after(&mut self, input: usize, cut: Cut) {
        let is_workers = self.other_workers(input).next().is_some();
        self.followers[input].recent = is_workers.then(|| Recent::after(cut));
    }

    /// Keeps of the workers' released cuts only those of the gaps that the reader is in. No stream need reach back below the floor.
    fn trim_recent(&mut self, released: Cut) {
        let mut starts = BTreeSet::new();
        for Follower { gaps, .. } in self.followers.iter().filter(|it| it.recent.is_some()) {
            let each = gaps.tenants.values().chain([&gaps.all]).map(|gaps| gaps.last_outside(released));
            starts.extend(each.filter(|&cut| cut >= self.floor).chain([released]));
        }
        self.followers.iter_mut().flat_map(|it| &mut it.recent).for_each(|recent| recent.keep_after_first(&starts));
    }

    fn fell_behind(&self, input: usize) -> Fatal {
        Fatal::FellBehind(format!("{:?} no longer has what comes next", self.followers[input].publisher()))
    }

    /// A copy lacks what comes next. Another may have compacted less, or have entered a gap at the same cut as the one that the
    /// reader has come through. So the reader gives up only once it is back at this copy, and has come no further.
    /// It also waits for the other workers to come as far, as only all together tell the program's gaps.
    fn is_gone_for_good(&mut self, input: usize, copy: usize) -> bool {
        let frontier = self.frontier(input);
        frontier.is_some()
            && self.followers[input].note_gone(copy, frontier)
            && self.other_workers(input).all(|other| self.frontier(other) >= frontier)
    }

    /// Whether a snapshot can be used. One of an earlier epoch comes from a copy that has yet to notice.
    fn admits(&mut self, epoch: Epoch, since: Cut) -> Result<bool, Fatal> {
        if let Some((wanted, start)) = self.resume.filter(|_| self.is_pinned)
            && (epoch != wanted || since > start)
        {
            self.has_missed_start |= epoch == wanted;
            return Ok(false);
        }
        match self.epoch {
            Some(known) if epoch > known => Err(Fatal::NewEpoch),
            Some(known) => Ok(epoch == known),
            None if self.followers.iter().any(|follower| follower.has_seen_later_than(epoch)) => Ok(false),
            None => {
                if let Some((_, start)) = self.resume.filter(|&(resumed, _)| resumed == epoch) {
                    self.multiplexer.resume_at(start);
                }
                self.epoch = Some(epoch);
                Ok(true)
            }
        }
    }

    fn frontier(&self, input: usize) -> Frontier {
        self.epoch.zip(self.multiplexer.upper(input))
    }

    /// The input that a link belongs to, and which of its copies is at the other end.
    fn find(&self, link: Link) -> Option<(usize, usize)> {
        let input = self.inputs_by_link.get(link)?;
        Some((input, self.followers[input].copy_on(link)?))
    }
}

/// Fails if the cuts up to `upper` in one lineage are not all in the other.
fn check_history(own: &Lineage, upper: Option<Cut>, other: &Lineage) -> Result<(), Fatal> {
    if own.conflicts_with(upper, other) {
        return Err(Fatal::Restored("an input has cuts"));
    }
    Ok(())
}

#[cfg(test)]
mod tests;
