//! Scripted reports, and a model in which writes obey the throttles and a program works at a fixed rate.

use cutwater_protocol::{Epoch, Position, report::Progress};
use cutwater_topology::{Definition, Layout, Network, Placement};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
/// `p` reads the first two. `q` reads `p` and the third.
const SOURCES: [SourceId; 3] = [SourceId(0), SourceId(1), SourceId(2)];
const P: Publisher = Publisher::Program(ProgramId(0));
const Q: Publisher = Publisher::Program(ProgramId(1));

struct Model {
    catalog: Arc<Catalog>,
    health: Health,
    overloads: Overloads,
    /// There is one each tenth of a second.
    cuts: Vec<[u64; 3]>,
}

impl Model {
    fn new() -> Self {
        let text = "sources = { a.schema = 's.dl', b.schema = 's.dl', c.schema = 's.dl' }
            programs.p = { rules = 'p.dl', inputs.n = ['a.n', 'b.n'] }
            programs.q = { rules = 'p.dl', inputs.n = ['p.r', 'c.n'] }";
        let files =
            [("s.dl", ".decl n(x: number)"), ("p.dl", ".decl n, r(x: number) .input n .output r r(x) :- n(x).")];
        let network = Network::check(&Definition::new(text, files)).unwrap();
        let layout = Layout::plan(&network, &Placement::default()).unwrap();
        let (health, catalog) = (Health::new(&layout), Catalog::first(network, layout));
        Model { catalog, health, overloads: Overloads::default(), cuts: vec![[0; 3]] }
    }

    fn now(&self) -> Instant {
        Instant::START + SECOND / 10 * self.cuts.len() as u32
    }

    /// A second passes, with so many writes to each source.
    fn write(&mut self, counts: [u64; 3]) {
        let before = self.cuts[self.cuts.len() - 1];
        self.cuts.extend((1..=10).map(|tenths| std::array::from_fn(|at| before[at] + counts[at] * tenths / 10)));
    }

    /// Gives the lag.
    fn report(&mut self, (program, copy): (Publisher, usize), cut: usize, waiting_for: Option<Publisher>) -> Duration {
        let (now, node, latest) = (self.now(), self.catalog.layout.copies(program)[copy], self.cuts.len() - 1);
        let (lag, at) = (SECOND / 10 * (latest - cut) as u32, Cut(cut as u64));
        let progress = Some(Progress { epoch: Epoch::default(), cut: at, needs: at });
        let report = Report { progress, waiting_for, ..Report::default() };
        let vector = |cut: usize| Arc::new(CutVector::from_iter(self.cuts[cut.min(latest)].map(Position)));
        let standing = Standing { reached: vector(cut), in_hand: vector(cut + 1), latest: vector(latest) };
        self.overloads.on_report((now, &self.catalog), (node, &report), lag, |_| Some(standing));
        self.health.on_report(now, node, report, lag);
        lag
    }

    fn throttles(&self) -> Throttles {
        self.overloads.throttles(self.now(), &self.catalog, &self.health)
    }

    /// For each second of writes at the `offered` rates, what was let in, and the lag of `p`, which takes so many a second.
    fn run(&mut self, offered: [u64; 3], capacity: impl Fn(usize) -> u64, seconds: usize) -> Vec<([u64; 3], Duration)> {
        let mut done = 0;
        let second = |second| {
            let throttles = self.throttles();
            self.overloads.on_throttles(self.now(), &throttles);
            let weight = |source| TRANSACTION_BYTES + self.overloads.sizes.get(&source).unwrap_or(&0);
            let allowed = |source| throttles.get(&source).map_or(u64::MAX, |rate| rate / weight(source));
            let taken = SOURCES.map(|source| offered[source.0].min(allowed(source)));
            self.write(taken);
            let cut = self.cuts.partition_point(|[a, b, _]| a + b <= done + capacity(second)) - 1;
            done = (done + capacity(second)).min(self.cuts.last().map_or(0, |[a, b, _]| a + b));
            // It is caught at its own work now and then.
            self.report((Q, 0), cut, (second % 3 > 0).then_some(P));
            (taken, self.report((P, 0), cut, None))
        };
        (0..seconds).map(second).collect()
    }
}

#[test]
fn a_hot_source_gets_what_is_worked_off_with_a_short_lag_and_no_other_is_slowed() {
    for times in [2, 3, 10] {
        let seconds = Model::new().run([times * 1000, 50, 100_000], |_| 1000, 120);
        assert!(seconds.iter().all(|(taken, _)| taken[1..] == [50, 100_000] || taken[0] < 100), "{seconds:?}");
        assert!(seconds.iter().all(|(taken, _)| taken[2] == 100_000), "{seconds:?}");
        let is_steady =
            |&([hot, small, _], lag): &([u64; 3], _)| (850..1050).contains(&hot) && small == 50 && lag < 2 * SECOND;
        assert!(seconds[80..].iter().all(is_steady), "{seconds:?}");
        assert!(seconds[80..].iter().map(|(taken, _)| taken[0]).sum::<u64>() > 40 * 940, "{seconds:?}");
    }
}

#[test]
fn two_hot_sources_get_equal_shares_of_the_bytes() {
    let mut model = Model::new();
    model.overloads.sizes.insert(SOURCES[1], 3 * TRANSACTION_BYTES);
    let ([small, large, _], _) = model.run([2000, 2000, 0], |_| 1000, 60)[59];
    assert!((760..840).contains(&small) && (190..210).contains(&large), "{small} {large}");
}

#[test]
fn the_throttle_ends_soon_after_the_overload() {
    let mut model = Model::new();
    let seconds = model.run([3000, 0, 0], |second| if second < 40 { 1000 } else { 100_000 }, 46);
    assert!(seconds[39].0[0] < 1100 && seconds[45].0[0] == 3000 && model.throttles().is_empty(), "{seconds:?}");
}

#[test]
fn small_writes_after_a_bulk_load_are_not_held_to_its_few_transactions() {
    let mut model = Model::new();
    model.overloads.sizes.insert(SOURCES[0], 1 << 20);
    model.run([30, 0, 0], |_| 10, 10);
    let during = model.throttles();
    assert!(during[&SOURCES[0]] > 1 << 20, "{during:?}");

    model.overloads.sizes.insert(SOURCES[0], 100);
    assert_eq!(model.throttles(), during);
    model.write([0; 3]);
    [P, Q].into_iter().for_each(|program| _ = model.report((program, 0), model.cuts.len() - 1, Some(Publisher::Cuts)));
    assert!(model.throttles().is_empty());
}

#[test]
fn a_throttle_goes_on_with_a_leader_that_has_not_seen_the_lag_grow() {
    let mut model = Model::new();
    (0..30).for_each(|_| model.write([100; 3]));
    model.overloads.on_throttles(model.now(), &Throttles::from([(SOURCES[0], TRANSACTION_BYTES)]));
    for second in 1..3 {
        model.write([10; 3]);
        model.report((P, 0), 20 * second, None);
        assert!(model.throttles().contains_key(&SOURCES[0]));
    }
}

#[test]
fn one_overloaded_copy_throttles_nothing_while_the_other_keeps_up() {
    let mut model = Model::new();
    for second in 1..20 {
        model.write([100; 3]);
        model.report((P, 0), second, None);
        if second < 10 {
            model.report((P, 1), 10 * second, None);
            assert!(model.throttles().is_empty());
        }
    }
    assert!(model.throttles().keys().eq(&SOURCES[..2]));
}

/// Whether a source is throttled after a copy has told of these cuts, one each second from that of `start`, waiting but for the third.
fn throttles_after(start: usize, cuts: impl IntoIterator<Item = usize>) -> bool {
    let mut model = Model::new();
    (0..start).for_each(|_| model.write([100; 3]));
    for (number, cut) in cuts.into_iter().enumerate() {
        model.write([100; 3]);
        model.report((Q, 0), cut, (number != 2).then_some(P));
    }
    !model.throttles().is_empty()
}

#[test]
fn lag_that_grows_unevenly_and_hop_by_hop_throttles_until_an_input_stops() {
    let growing = || (3..).zip([20, 29, 20, 29, 25, 34, 30, 39]).map(|(second, lag)| 10 * second - lag);
    assert!(throttles_after(2, growing()));
    assert!(!throttles_after(2, growing().chain([61; 5])));
}

#[test]
fn a_storm_that_loses_ground_for_five_seconds_throttles_nothing() {
    let seconds = Model::new().run([1000, 50, 0], |second| if (9..14).contains(&second) { 150 } else { 2000 }, 30);
    assert!(seconds.iter().any(|&(_, lag)| lag > 4 * SECOND), "{seconds:?}");
    assert!(seconds.iter().all(|(taken, _)| taken[..2] == [1000, 50]), "{seconds:?}");
}

#[test]
fn catching_up_after_an_input_has_stopped_throttles_nothing() {
    let catching_up = (31..).zip([30, 25, 25, 20, 20, 15, 15, 10, 10]).map(|(second, lag)| 10 * (second - lag));
    assert!(!throttles_after(2, [1; 28].into_iter().chain(catching_up)));
}
