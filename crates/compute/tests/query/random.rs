//! Random traffic, lags, registrations and restarts, checked against answers worked out from scratch at every cut.

use std::{collections::BTreeSet, time::Duration};

use cutwater_protocol::{
    Cut, QueryId,
    watch::{Start, Subscription, WatchId},
};
use cutwater_runtime::simulated::Latencies;
use cutwater_topology::Publisher;
use fastrand::Rng;

use crate::harness::*;

const TENANTS: [&str; 4] = ["ann", "bob", "cat", ""];
const VALUES: [&str; 4] = ["a", "b", "c", "d"];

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
        for row @ (publisher, tenant, value) in &toggled {
            self.harness
                .write(*publisher, &format!("{}{tenant}:{value}", if before.contains(row) { '-' } else { '+' }));
        }
        self.rows.push(&before ^ &toggled);
        self.harness.cut();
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
                self.harness.restart(COPIES[copy]);
                self.watches.iter_mut().for_each(|watch| watch.is_sound &= watch.evaluator != COPIES[copy].0);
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

    fn check(&mut self, watch: &Watch) {
        let mut place = if let Start::After(cut) = watch.start { Some(cut) } else { None };
        let lines = self.harness.lines(watch.id);
        for line in lines.iter().filter(|line| *line != "accepted" && !line.starts_with("Deleted")) {
            let (kind, cut) = line.split_once(' ').unwrap_or_else(|| panic!("{line}"));
            let cut = Cut(cut.split(' ').next().unwrap().parse().unwrap());
            let before = place.map(|place| self.answers(watch, place)).unwrap_or_default();
            assert_eq!(*line, self.line(watch, kind, &before, cut));
            assert!(place < Some(cut) && (kind == "snapshot") == place.is_none(), "{lines:?}");
            let mut skipped = place.into_iter().flat_map(|place| place.0..cut.0);
            assert!(skipped.all(|skipped| self.answers(watch, Cut(skipped)) == before), "a diff is missing: {lines:?}");
            place = Some(cut);
        }
        assert!(!watch.is_sound || place == Some(self.harness.cut), "it never came to the last cut: {lines:?}");
    }
}

#[test]
fn every_event_is_the_exact_change_of_the_answers() {
    let usual = (0..60).map(|seed| (seed, Harness::new(seed)));
    check_runs(usual.chain((60..90).map(|seed| (seed, Harness::with_large_cuts(seed)))), None);
}

#[test]
fn the_same_holds_while_views_lag_for_long_enough_that_tenants_are_forked() {
    let harness = |seed| if seed % 3 == 0 { Harness::with_large_cuts(seed) } else { Harness::new(seed) };
    check_runs((100..130).map(|seed| (seed, harness(seed))), Some(Duration::from_millis(1300)));
}

/// With a `pause`, so much time passes after every sixth cut or so.
fn check_runs(harnesses: impl Iterator<Item = (u64, Harness)>, pause: Option<Duration>) {
    for (seed, harness) in harnesses {
        let rows = vec![Rows::new(); 2];
        let mut run = Run { harness, rng: Rng::with_seed(seed), rows, queries: Vec::new(), watches: Vec::new() };
        run.harness.world.set_latencies(if seed % 2 == 0 { Latencies::CALM } else { Latencies::ROUGH });
        for _ in 0..300 {
            run.act();
            run.cut();
            run.harness.world.run_for(Duration::from_millis(run.rng.u64(..60)));
            if let Some(pause) = pause.filter(|_| run.rng.usize(..6) == 0) {
                run.harness.world.run_for(pause);
            }
        }
        STREAMS.into_iter().for_each(|stream| _ = run.harness.release(stream));
        run.harness.world.run_for(Duration::from_secs(30));
        std::mem::take(&mut run.watches).iter().for_each(|watch| run.check(watch));
        assert_eq!(run.harness.world.fatal_errors(), []);
        assert_eq!(COPIES.map(|copy| run.harness.counter(copy, "forked_tenants")), [0, 0]);
    }
}
