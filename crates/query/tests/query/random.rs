//! Random traffic, lags, gaps, registrations and restarts, checked against answers worked out from scratch at every cut.

use std::{collections::BTreeSet, time::Duration};

use cutwater_protocol::{
    Cut, QueryId,
    watch::{Start, Subscription, WatchId},
};
use cutwater_runtime::NodeId;
use cutwater_runtime::simulated::Latencies;
use cutwater_topology::{Publisher, Quotas};
use fastrand::Rng;

use crate::harness::*;

const TENANTS: [&str; 4] = ["ann", "bob", "cat", ""];
const VALUES: [&str; 4] = ["a", "b", "c", "d"];

/// Long enough for a tenant to be forked.
const LAG: Duration = Duration::from_millis(1300);

type Rows = BTreeSet<(Publisher, &'static str, &'static str)>;

/// Whether a value is in an answer, given whether it is a link, a tag and a note.
type Meaning = fn([bool; 3]) -> bool;

const BODIES: [(&str, Meaning); 5] = [
    ("links(_, x)", |[link, _, _]| link),
    ("notes(_, x)", |[_, _, note]| note),
    ("tags(_, x), !links(_, x)", |[link, tag, _]| tag && !link),
    ("notes(_, x), !tags(_, x)", |[_, tag, note]| note && !tag),
    ("links(_, x), (tags(_, x) ; notes(_, x))", |[link, tag, note]| link && (tag || note)),
];

#[derive(Clone, Copy)]
struct Query {
    tenant: &'static str,
    id: QueryId,
    body: usize,
    registered: Cut,
}

struct Watch {
    id: WatchId,
    queries: Vec<Query>,
    start: Start,
    /// Whether nothing may keep it from the last cut.
    is_sound: bool,
    evaluator: usize,
}

struct Run {
    harness: Harness,
    rng: Rng,
    /// The rows at each cut.
    rows: Vec<Rows>,
    /// The streams that are in a gap at each cut.
    gaps: Vec<BTreeSet<Publisher>>,
    /// Whether streams have gaps, and the floor rises.
    has_gaps: bool,
    /// Whether the quota `history` has room for only a few diffs.
    is_trimming: bool,
    floor: Cut,
    queries: Vec<Query>,
    watches: Vec<Watch>,
}

impl Run {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }

    fn cut(&mut self) {
        let before = self.rows.last().unwrap().clone();
        let toggled: Rows = (0..self.rng.usize(..5))
            .map(|_| (self.pick(&STREAMS[..4]), self.pick(&TENANTS), self.pick(&VALUES)))
            .collect();
        let (after, earlier_gaps) = (&before ^ &toggled, self.gaps.last().unwrap().clone());
        let mut gaps = earlier_gaps.clone();
        if self.has_gaps {
            gaps.retain(|_| self.rng.usize(..8) > 0);
            gaps.extend(STREAMS[..4].iter().filter(|_| self.rng.usize(..40) == 0));
        }
        gaps.symmetric_difference(&earlier_gaps).for_each(|&it| self.harness.set_gap(it, gaps.contains(&it)));
        let changed = toggled.iter().filter(|row| !earlier_gaps.contains(&row.0));
        let returned = after.iter().filter(|row| earlier_gaps.contains(&row.0));
        for row @ (publisher, tenant, value) in changed.chain(returned).filter(|row| !gaps.contains(&row.0)) {
            self.harness.write(*publisher, &format!("{}{tenant}:{value}", if after.contains(row) { '+' } else { '-' }));
        }
        self.rows.push(after);
        self.gaps.push(gaps);
        self.harness.cut();
    }

    /// Takes so many cuts that change nothing. A watch whose answers are recomputed is looked at again with each.
    fn idle(&mut self, cuts: usize) {
        for _ in 0..cuts {
            self.rows.push(self.rows.last().unwrap().clone());
            self.gaps.push(self.gaps.last().unwrap().clone());
            self.harness.cut().settle();
        }
    }

    /// Whether any of these queries has no answer at a cut.
    fn is_in_gap(&self, queries: &[Query], Cut(cut): Cut) -> bool {
        let views = [(LINKS, "links"), (MORE_LINKS, "links"), (TAGS, "tags"), (NOTES, "notes")];
        let mut lacking = views.into_iter().filter(|(stream, _)| self.gaps[cut as usize].contains(stream));
        lacking.any(|(_, view)| queries.iter().any(|query| BODIES[query.body].0.contains(view)))
    }

    fn act(&mut self) {
        let (stream, copy) = (self.pick(&STREAMS), self.rng.usize(..2));
        match self.rng.usize(..40) {
            0..3 => _ = self.harness.hold(stream),
            3..12 => _ = self.harness.release(stream),
            12..17 => {
                let (tenant, body) = (self.pick(&TENANTS), self.rng.usize(..BODIES.len()));
                let id = self.harness.register(tenant, BODIES[body].0);
                self.queries.push(Query { tenant, id, body, registered: self.harness.cut.next() });
            }
            17..19 if !self.queries.is_empty() => {
                let Query { tenant, id, .. } = self.queries.swap_remove(self.rng.usize(..self.queries.len()));
                self.harness.delete(tenant, id);
                self.watches
                    .iter_mut()
                    .for_each(|watch| watch.is_sound &= watch.queries.iter().all(|query| query.id != id));
            }
            19..30 => self.watch(copy),
            30 if self.rng.usize(..3) == 0 => {
                let restart = if self.harness.cut.0.is_multiple_of(2) { Harness::restart } else { Harness::rebuild };
                restart(&mut self.harness, COPIES[copy]);
                self.watches.iter_mut().for_each(|watch| watch.is_sound &= watch.evaluator != COPIES[copy].0);
            }
            31 if self.has_gaps => {
                // The floor waits until the evaluators have taken what the streams have said.
                self.harness.world.run_for(Duration::from_secs(2));
                self.floor = Cut(self.rng.u64(self.floor.0..=self.harness.upper().0));
                self.harness.set_floor(self.floor);
            }
            _ => {}
        }
    }

    fn watch(&mut self, copy: usize) {
        let tenant = self.pick(&TENANTS);
        let mut queries: Vec<_> = self.queries.iter().filter(|query| query.tenant == tenant).copied().collect();
        self.rng.shuffle(&mut queries);
        queries.truncate(self.rng.usize(1..4));
        let Some(youngest) = queries.iter().map(|query| query.registered).max() else { return };
        let start = if self.rng.bool() {
            Start::Snapshot
        } else {
            Start::After(Cut(self.rng.u64(youngest.0..=self.harness.cut.0)))
        };
        if matches!(start, Start::After(cursor) if self.is_in_gap(&queries, cursor)) {
            return;
        }
        let ids: Vec<_> = queries.iter().map(|query| query.id).collect();
        let progress = Duration::from_millis(self.rng.u64(10..2000));
        let evaluator = if tenant.is_empty() { OPERATOR } else { COPIES[copy] };
        let id = self
            .harness
            .subscribe(evaluator, Subscription { progress, ..self.harness.subscription(tenant, &ids, start) });
        self.watches.push(Watch { id, queries, start, is_sound: true, evaluator: evaluator.0 });
    }

    /// The watched answers at a cut, as `query:value`.
    fn answers(&self, watch: &Watch, cut: Cut) -> BTreeSet<String> {
        let mut answers = BTreeSet::new();
        for (index, query) in watch.queries.iter().enumerate() {
            let sees = |publisher, owner| publisher == NOTES || query.tenant.is_empty() || owner == query.tenant;
            for value in VALUES {
                let has = |wanted| {
                    self.rows[cut.0 as usize].iter().any(|&row| row == (wanted, row.1, value) && sees(row.0, row.1))
                };
                if BODIES[query.body].1([has(LINKS) || has(MORE_LINKS), has(TAGS), has(NOTES)]) {
                    answers.insert(format!("{index}:{value}"));
                }
            }
        }
        answers
    }

    /// The line that takes a subscriber from some answers to those at a cut.
    fn line(&self, watch: &Watch, kind: &str, before: &BTreeSet<String>, cut: Cut) -> String {
        let after = self.answers(watch, cut);
        let words = after.difference(before).map(|row| format!(" +{row}"));
        format!("{kind} {cut}")
            + &words.chain(before.difference(&after).map(|row| format!(" -{row}"))).collect::<String>()
    }

    /// Goes on from where the diffs of a watch were trimmed, as a gateway would.
    fn resume(&mut self, watch: &Watch, place: Option<Cut>) {
        let (ids, start) =
            (Vec::from_iter(watch.queries.iter().map(|it| it.id)), place.map_or(watch.start, Start::After));
        let wanted = self.harness.subscription(watch.queries[0].tenant, &ids, start);
        let id = self.harness.subscribe(NodeId(watch.evaluator), Subscription { progress: LAG, ..wanted });
        self.idle(3);
        self.check(&Watch { id, queries: watch.queries.clone(), start, ..*watch });
    }

    fn check(&mut self, watch: &Watch) {
        let mut place = if let Start::After(cut) = watch.start { Some(cut) } else { None };
        let lines = self.harness.lines(watch.id);
        for line in lines.iter().filter(|line| *line != "accepted" && !line.starts_with("Deleted")) {
            if (line == "Gone" || line == "Trimmed" && self.is_trimming)
                && place.is_some_and(|place| place < self.floor)
            {
                return;
            }
            if self.is_trimming && ["Gone", "Stalled"].contains(&&**line) && lines[0] == "accepted" {
                return self.resume(watch, place);
            }
            let (kind, cut) = line.split_once(' ').unwrap_or_else(|| panic!("{line}"));
            let cut = Cut(cut.split(' ').next().unwrap().parse().unwrap());
            let before = place.map(|place| self.answers(watch, place)).unwrap_or_default();
            assert_eq!(*line, self.line(watch, kind, &before, cut));
            assert!(place < Some(cut) && (kind == "snapshot") == place.is_none(), "{lines:?}");
            let resumes = place.is_some_and(|place| watch.start == Start::After(place));
            if self.is_trimming && resumes && kind == "merged" && !self.is_in_gap(&watch.queries, cut) {
                place = Some(cut);
                continue;
            }
            let is_in_gap = |&cut: &Cut| self.is_in_gap(&watch.queries, cut);
            let mut skipped = Vec::from_iter(place.into_iter().flat_map(|place| place.0..cut.0).map(Cut));
            let merged = std::iter::from_fn(|| skipped.pop_if(|cut| is_in_gap(cut))).count();
            assert!(!is_in_gap(&cut) && (kind == "merged") == (merged > 0), "{line} of {lines:?}");
            let is_unchanged = |cut: &Cut| !is_in_gap(cut) && self.answers(watch, *cut) == before;
            assert!(skipped.iter().all(is_unchanged), "a diff is missing before {line}: {lines:?}");
            place = Some(cut);
        }
        assert!(!watch.is_sound || place == Some(self.harness.cut), "it never came to the last cut: {lines:?}");
    }
}

#[test]
fn every_event_is_the_exact_change_of_the_answers() {
    let usual = (0..60).map(|seed| (seed, Harness::new(seed)));
    check_runs(usual.chain((60..90).map(|seed| (seed, Harness::with_large_cuts(seed)))), None, false);
}

#[test]
fn the_same_holds_while_views_lag_for_long_enough_that_tenants_are_forked() {
    assert!(check_runs((100..130).map(any_harness), Some(LAG), false) > 100);
}

#[test]
fn the_same_holds_of_forks_while_views_have_gaps_and_the_floor_rises() {
    assert!(check_runs((200..230).map(any_harness), Some(LAG), true) > 100);
}

/// Bug 1311.
#[test]
fn the_same_holds_while_the_diffs_of_forks_are_trimmed() {
    for has_gaps in [false, true] {
        let harnesses =
            (300..330).map(|seed| (seed, Harness::with_quotas(seed, Quotas { history: 200, ..Quotas::default() })));
        assert!(check_all(harnesses, Some(LAG), has_gaps, true) > 100);
    }
}

fn any_harness(seed: u64) -> (u64, Harness) {
    (seed, if seed.is_multiple_of(3) { Harness::with_large_cuts(seed) } else { Harness::new(seed) })
}

/// With a `pause`, so much time passes after every sixth cut or so. Returns how many forks the evaluators know of in the end.
fn check_runs(harnesses: impl Iterator<Item = (u64, Harness)>, pause: Option<Duration>, has_gaps: bool) -> u64 {
    check_all(harnesses, pause, has_gaps, false)
}

fn check_all(
    harnesses: impl Iterator<Item = (u64, Harness)>,
    pause: Option<Duration>,
    has_gaps: bool,
    is_trimming: bool,
) -> u64 {
    let mut forks = 0;
    for (seed, harness) in harnesses {
        let (rng, rows, gaps) = (Rng::with_seed(seed), vec![Rows::new(); 2], vec![BTreeSet::new(); 2]);
        let (queries, watches) = Default::default();
        let mut run = Run { harness, rng, rows, gaps, has_gaps, is_trimming, floor: Cut(0), queries, watches };
        run.harness.world.set_latencies(if seed % 2 == 0 { Latencies::CALM } else { Latencies::ROUGH });
        for _ in 0..300 {
            run.act();
            run.cut();
            run.harness.world.run_for(Duration::from_millis(run.rng.u64(..60)));
            if let Some(pause) = pause.filter(|_| run.rng.usize(..6) == 0) {
                run.harness.world.run_for(pause);
            }
        }
        while !run.gaps.last().unwrap().is_empty() {
            run.cut();
        }
        STREAMS.into_iter().for_each(|stream| _ = run.harness.release(stream));
        run.harness.world.run_for(Duration::from_secs(30));
        run.idle(if is_trimming { 10 } else { 0 });
        std::mem::take(&mut run.watches).iter().for_each(|watch| run.check(watch));
        assert_eq!(run.harness.world.fatal_errors(), []);
        assert_eq!(COPIES.map(|copy| run.harness.counter(copy, "forked_tenants")), [0, 0]);
        forks += COPIES.iter().map(|&copy| run.harness.counter(copy, "forks_total")).sum::<u64>();
    }
    forks
}
