//! Whom the growth of a cache or an index ends. The model is a tenant without limits that starts at the cut in question.

use std::collections::{BTreeMap, BTreeSet};

use super::*;

const BYTES: u64 = 256 << 10;
const SMALL: Budget = Budget { rows: 100_000, bytes: BYTES, work: 100_000_000 };
const WIDE: usize = 3;

/// Each row of `step` is in a group, of which one query reads each. `shared` and `score` are public.
const QUERIES: [&str; 8] = [
    "answer(n) :- step(0, n).",
    "answer(n) :- step(1, n). answer(n) :- step(2, key), shared(key, n), n < 3.",
    "answer(n) :- step(3, key), shared(key, n), n < 3.",
    "answer(n) :- step(4, n), !shared(-1, n).",
    r#"answer(n) :- step(4, n), !score("none", n)."#,
    "answer(n) :- step(5, n), score(text, n), strlen(text) < 3.",
    "answer(n) :- step(6, n).",
    "answer(n) :- wide(n, -1, _, _, _, _); wide(n, _, -1, _, _, _); wide(n, _, _, -1, _, _); wide(n, _, _, _, -1, _);
        wide(n, _, _, _, _, -1); wide(-1, n, _, _, _, _); wide(-1, -1, n, _, _, _); wide(-1, _, -1, n, _, _);
        wide(-1, _, _, -1, n, _); wide(-1, _, _, _, -1, n); wide(n, -1, -1, _, _, _); wide(n, -1, _, -1, _, _).",
];

/// For a view and a key, the numbers that its rows have.
type State = BTreeMap<(usize, usize), std::ops::Range<usize>>;

fn difference(view: usize, from: &State, to: &State) -> Changes {
    let row = |sign, key, n| match view {
        SCORE => format!("{sign}a text of some length {key} {n},{key}"),
        WIDE => format!("{sign}{n},0,0,0,0,0"),
        _ => format!("{sign}{key},{n}"),
    };
    let only_in = |sign, one: &State, other: &State| {
        let rows =
            one.iter().filter(|(key, _)| key.0 == view).flat_map(|(key, all)| all.clone().map(move |n| (key, n)));
        let rows = rows.filter(|(key, n)| !other.get(key).is_some_and(|all| all.contains(n)));
        Vec::from_iter(rows.map(|(key, n)| row(sign, key.1, n)))
    };
    changes([only_in('-', from, to), only_in('+', to, from)].concat())
}

#[derive(Default)]
struct World {
    states: Vec<State>,
    publics: [PublicView; 2],
}

impl World {
    fn cut(&mut self, changed: impl IntoIterator<Item = ((usize, usize), std::ops::Range<usize>)>) -> usize {
        if self.states.is_empty() {
            self.states.push(State::new());
        }
        let (cut, mut state) = (self.states.len(), self.states.last().unwrap().clone());
        state.extend(changed);
        for (view, public) in [SCORE, SHARED].into_iter().zip(&self.publics) {
            public.publish(cut as u64, [difference(view, &self.states[cut - 1], &state)].iter());
        }
        self.states.push(state);
        cut
    }

    /// Takes a tenant from one cut to another. Returns the queries that end.
    fn advance(&self, tenant: &mut Tenant, from: usize, to: usize) -> Vec<u64> {
        tenant.advance_public(to as u64);
        for view in [STEP, WIDE] {
            tenant.change(view, &difference(view, &self.states[from], &self.states[to]));
        }
        ended(tenant)
    }

    fn tenant(&self, budget: Budget, cut: usize, queries: impl IntoIterator<Item = u64>) -> Tenant {
        let mut tenant = Tenant::new(budget);
        [SCORE, SHARED].into_iter().zip(&self.publics).for_each(|(view, public)| tenant.share(view, public));
        self.advance(&mut tenant, 0, cut);
        queries.into_iter().for_each(|query| add(&mut tenant, query, "n: number", QUERIES[query as usize]));
        assert_eq!(ended(&mut tenant), [0; 0]);
        tenant
    }
}

fn ended(tenant: &mut Tenant) -> Vec<u64> {
    let outcomes = tenant.commit(u64::MAX).unwrap().into_iter();
    outcomes.filter(|(_, outcome)| matches!(outcome, Outcome::Failed(_))).map(|(query, _)| query.0).collect()
}

/// Which of some queries end with the second of two cuts.
fn ends<const A: usize, const B: usize>(
    queries: &[u64],
    before: [((usize, usize), std::ops::Range<usize>); A],
    after: [((usize, usize), std::ops::Range<usize>); B],
) -> Vec<u64> {
    let mut world = World::default();
    let (from, to) = (world.cut(before), world.cut(after));
    world.advance(&mut world.tenant(SMALL, from, queries.iter().copied()), from, to)
}

#[test]
fn the_readers_of_a_cache_end_for_an_excess_that_no_own_table_explains() {
    let before = || [((STEP, 3), 1..2), ((STEP, 6), 0..1500)];
    assert_eq!(ends(&[0, 2, 6], before(), [((SHARED, 1), 0..5000)]), [2]);
    assert_eq!(ends(&[0, 2, 6], before(), [((SHARED, 1), 0..5000), ((STEP, 0), 0..100)]), [2]);
    assert_eq!(ends(&[0, 2], [((STEP, 3), 1..2)], [((SHARED, 1), 0..5000), ((STEP, 0), 0..2500)]), [0]);
    let first_searches = [((STEP, 2), 1..2), ((STEP, 3), 1..2)];
    assert_eq!(ends(&[1, 2, 6], [((SHARED, 1), 0..5000), ((STEP, 6), 0..2500)], first_searches), [1, 2]);
}

#[test]
fn rows_of_a_cache_that_replace_others_are_no_growth() {
    let before = [((STEP, 5), 1..2), ((SCORE, 1), 1000..3545)];
    assert_eq!(ends(&[0, 5], before, [((SCORE, 1), 3545..6091), ((STEP, 0), 0..3000)]), [0]);
}

#[test]
fn what_an_index_gains_is_the_growth_of_its_users() {
    assert_eq!(ends(&[0, 3], [], [((SHARED, 1), 0..3500), ((STEP, 0), 0..2500)]), [3]);
    assert_eq!(ends(&[0, 7], [], [((WIDE, 0), 0..3500), ((STEP, 0), 0..2500)]), [7]);
}

/// Of a hundred like queries that share what a cut adds, the newest end, until the rest fit.
fn just_enough_end<const N: usize>(query: usize, growth: [((usize, usize), std::ops::Range<usize>); N]) {
    let mut world = World::default();
    let (from, to) = (world.cut([((STEP, 3), 1..2), ((STEP, 5), 1..2)]), world.cut(growth));
    let tenant = |budget, cut, end| {
        let mut tenant = world.tenant(budget, cut, [0]);
        // A verdict is on queries that run alone.
        tenant.group_from(if cut == to { usize::MAX } else { 4 });
        (10..end).for_each(|id| add(&mut tenant, id, "n: number", QUERIES[query]));
        assert_eq!(ended(&mut tenant), [0; 0]);
        tenant
    };
    let first = (10..110).rfind(|&end| tenant(Budget::default(), to, end).usage().bytes <= BYTES).unwrap();
    assert!(first < 90, "{first}");
    assert_eq!(world.advance(&mut tenant(SMALL, from, 110), from, to), Vec::from_iter(first..110));
}

#[test]
fn the_users_of_an_index_that_does_not_fit_end_until_it_does() {
    [3500, 4000, 4090].into_iter().for_each(|rows| just_enough_end(3, [((SHARED, 1), 0..rows)]));
}

#[test]
fn so_do_the_readers_of_a_key() {
    [4500, 5000].into_iter().for_each(|rows| just_enough_end(2, [((SHARED, 1), 0..rows)]));
    just_enough_end(5, [((SCORE, 1), 0..2400)]);
}

#[test]
fn the_keys_and_texts_that_go_with_each_culprit_count_towards_the_room() {
    let mut world = World::default();
    let (from, to) = (world.cut([]), world.cut((10..50).map(|key| ((SCORE, key), 100..190))));
    let tenant = |budget, cut, end| {
        let mut tenant = world.tenant(budget, cut, []);
        tenant.group_from(usize::MAX);
        for key in 10..end {
            add(&mut tenant, key, "n: number", &format!("answer(0) :- score(text, {key}), strlen(text) < 3."));
        }
        assert_eq!(ended(&mut tenant), [0; 0]);
        tenant
    };
    let first = (10..50).rfind(|&end| tenant(Budget::default(), to, end).usage().bytes <= BYTES).unwrap();
    assert!(first < 40, "{first}");
    assert_eq!(world.advance(&mut tenant(SMALL, from, 50), from, to).len() as u64, 50 - first);
}

#[test]
fn a_key_that_was_left_is_credited_to_the_query_that_left_it() {
    let before = [((SHARED, 0), 0..3500), ((SHARED, 1), 0..3500), ((STEP, 3), 0..1), ((STEP, 2), 2..3)];
    assert_eq!(ends(&[1, 2], before, [((STEP, 3), 1..2), ((SHARED, 2), 0..2200)]), [1]);
}

#[test]
fn an_index_may_grow_into_the_room_that_its_cut_frees() {
    let (full, empty) = (((STEP, 0), 0..5000), ((STEP, 0), 0..0));
    assert_eq!(ends(&[0, 3], [full.clone()], [empty.clone(), ((SHARED, 1), 0..3000)]), [0; 0]);
    assert_eq!(ends(&[0, 7], [full], [empty, ((WIDE, 0), 0..3000)]), [0; 0]);
    assert_eq!(ends(&[3, 4], [((SHARED, 1), 0..3000)], [((SHARED, 1), 0..0), ((SCORE, 1), 0..3000)]), [0; 0]);
}

#[test]
fn a_change_of_a_views_size_wakes_nobody_for_an_index() {
    let (public, mut tenant) = (PublicView::default(), Tenant::new(SMALL));
    tenant.share(SHARED, &public);
    add(&mut tenant, 0, "n: number", QUERIES[3]);
    commit(&mut tenant);
    assert_eq!(tenant.take_interests(), []);
}

#[test]
fn a_tenant_says_at_which_size_of_a_view_it_has_to_be_judged() {
    for (more, expected) in [(0, vec![]), (1, vec![3])] {
        let mut world = World::default();
        let from = world.cut([((SHARED, 1), 0..100)]);
        let mut tenant = world.tenant(SMALL, from, [0, 3]);
        let [(SHARED, rows)] = tenant.affordable_sizes()[..] else { panic!("one index is charged") };
        let to = world.cut([((SHARED, 1), 0..rows + more)]);
        assert_eq!(world.advance(&mut tenant, from, to), expected);
    }
}

#[test]
fn what_an_index_gained_at_cuts_without_a_commit_is_nobodys_growth() {
    let mut world = World::default();
    let (from, _, to) = (world.cut([]), world.cut([((SHARED, 1), 0..3500)]), world.cut([((STEP, 0), 0..2500)]));
    assert_eq!(world.advance(&mut world.tenant(SMALL, from, [0, 3]), from, to), [0]);
}

#[test]
fn a_tenant_that_fits_loses_nothing_and_any_other_ends_within_its_budget_as_its_copy_does() {
    let seeds = std::env::var("SEEDS").map_or(20, |seeds| seeds.parse().unwrap());
    let (mut fitted, mut exceeded) = (0, 0);
    for seed in 0..seeds {
        let (random, mut world) = (&mut fastrand::Rng::with_seed(seed), World::default());
        let mut live = BTreeSet::from_iter((0..QUERIES.len() as u64).filter(|_| random.u8(..3) > 0));
        let first = world.cut([]);
        let mut tenant = world.tenant(SMALL, first, live.clone());
        for _ in 0..8 {
            // A cut frees about as much as it takes, so that the order of the two matters.
            let large = world.states.last().unwrap().iter().filter(|(_, rows)| rows.len() > 1);
            let mut changed = Vec::from_iter(large.filter(|_| random.u8(..3) > 0).map(|(&key, _)| (key, 0..0)));
            changed.extend((0..random.usize(2..7)).map(|_| random_change(random)));
            let cut = world.cut(changed);
            let model = world.tenant(Budget::default(), cut, live.clone());
            let mut copy = world.tenant(SMALL, cut - 1, live.clone());
            let (ended, context) = (world.advance(&mut tenant, cut - 1, cut), format!("cut {cut} of seed {seed}"));
            assert_eq!(ended, world.advance(&mut copy, cut - 1, cut), "{context}");
            let fits = model.usage().bytes <= BYTES;
            assert_eq!(ended.is_empty(), fits, "{context}: {ended:?} of {live:?} need {:?}", model.usage());
            *(if fits { &mut fitted } else { &mut exceeded }) += 1;
            live.retain(|query| !ended.contains(query));
            if !ended.is_empty() {
                let earlier = world.tenant(Budget::default(), cut - 1, ended.clone());
                for query in ended.iter().copied().map(QueryId) {
                    assert_eq!(written(&tenant.take_lost_answer(query)), written(&earlier.answer(query)), "{context}");
                }
            }
            assert!(tenant.usage().bytes <= BYTES, "{context}");
            assert!(world.tenant(Budget::default(), cut, live.clone()).usage().bytes <= BYTES, "{context}");
            for &query in &live {
                assert_eq!(
                    written(&tenant.answer(QueryId(query))),
                    written(&model.answer(QueryId(query))),
                    "{context}"
                );
            }
        }
    }
    assert!(fitted > seeds && exceeded > seeds / 2, "{fitted} cuts fitted, and {exceeded} did not");
}

fn random_change(random: &mut fastrand::Rng) -> ((usize, usize), std::ops::Range<usize>) {
    let (key, start) = (random.usize(..3), random.usize(..2) * 2000);
    let most = [300, 3000, 4000, 4000, 7000][random.usize(..5)];
    let rows = start..start + random.usize(..most);
    match random.u8(..10) {
        0..3 => ((STEP, [2, 3, 5][random.usize(..3)]), key..key + 1),
        3..6 => ((STEP, [0, 1, 4, 6][random.usize(..4)]), rows),
        6..8 => ((SHARED, key), rows),
        8 => ((SCORE, key), rows),
        _ => ((WIDE, 0), rows),
    }
}

/// Each query has the rows of its key. Slots are used again, some queries share plans, and commits run out of fuel.
#[test]
fn those_that_gain_most_rows_end_until_the_rest_fit_whatever_the_tenants_past() {
    const QUOTA: u64 = 100;
    for seed in 0..500 {
        let (rng, mut tenant) =
            (&mut fastrand::Rng::with_seed(seed), Tenant::new(Budget { rows: QUOTA, ..Budget::default() }));
        let (count, most) = (rng.u64(2..12), rng.u64(20..130));
        let sizes = Vec::from_iter((0..count).map(|_| (rng.u64(..=QUOTA / count), rng.u64(..most))));
        let mut order = Vec::from_iter(0..count);
        rng.shuffle(&mut order);
        tenant.group_from(rng.usize(2..6));
        for query in order {
            let test = ["", ", b >= 0"][rng.usize(..2)];
            add(&mut tenant, query, "n: number", &format!("answer(b) :- step({query}, b){test}."));
            write(&mut tenant, STEP, (0..sizes[query as usize].0).map(|b| format!("+{query},{b}")));
        }
        for (query, &(before, after)) in sizes.iter().enumerate() {
            tenant.change(STEP, &changes((before..after).map(|b| format!("+{query},{b}"))));
            tenant.change(STEP, &changes((after..before).map(|b| format!("-{query},{b}"))));
        }
        let outcomes = tenant.commit(rng.u64(..3000)).or_else(|| tenant.commit(u64::MAX)).unwrap();
        let ended = outcomes.iter().filter(|(_, it)| matches!(it, Outcome::Failed(_))).map(|(id, _)| id.0 as usize);

        let mut left = Vec::from_iter((0..sizes.len()).filter(|&query| sizes[query].1 <= QUOTA));
        left.sort_by_key(|&query| sizes[query].1 as i64 - sizes[query].0 as i64);
        while left.iter().map(|&query| sizes[query].1).sum::<u64>() > QUOTA {
            left.pop();
        }
        let expected = (0..sizes.len()).filter(|query| !left.contains(query));
        assert_eq!(Vec::from_iter(ended), Vec::from_iter(expected), "seed {seed}: {sizes:?}");
        assert!(left.iter().all(|&query| tenant.answer(QueryId(query as u64)).len() as u64 == sizes[query].1));
    }
}

/// Each query has the rows of its key, as numbers, as texts of its own, as texts that others make too, or as a long answer.
#[test]
fn memory_ends_the_same_queries_whatever_the_tenants_past() {
    let (seeds, mut contested) = (std::env::var("SEEDS").map_or(300, |seeds| seeds.parse().unwrap()), 0);
    for seed in 0..seeds {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let (count, most) = (rng.usize(2..12), rng.usize(300..3500));
        let kinds = Vec::from_iter((0..count).map(|_| if seed % 4 == 0 { 3 } else { rng.u8(..3) }));
        let mut world = World::default();
        let [first, second, third] = [1200 / count, 1200 / count, most].map(|most| {
            world.cut((0..count).map(|key| {
                let start = rng.usize(..2) * 100;
                ((STEP, key), start..start + rng.usize(..most))
            }))
        });
        let start = |cut, group_from, order: &[usize]| {
            let mut tenant = world.tenant(SMALL, cut, []);
            tenant.group_from(group_from);
            for &key in order {
                add(&mut tenant, key as u64, "s: symbol, n: number", &keyed_rules(kinds[key], key));
                assert_eq!(ended(&mut tenant), [0; 0], "seed {seed}");
            }
            tenant
        };
        let mut order = Vec::from_iter(0..count);
        let mut fresh = start(second, usize::MAX, &order);
        rng.shuffle(&mut order);
        let mut old = start(first, rng.usize(2..6), &order);
        assert_eq!(world.advance(&mut old, first, second), [0; 0], "seed {seed}");

        let expected = world.advance(&mut fresh, second, third);
        old.change(STEP, &difference(STEP, &world.states[second], &world.states[third]));
        let outcomes = old.commit(rng.u64(..30_000)).or_else(|| old.commit(u64::MAX)).unwrap();
        let failed = outcomes.iter().filter(|(_, it)| matches!(it, Outcome::Failed(_))).map(|(id, _)| id.0);
        assert_eq!(Vec::from_iter(failed), expected, "seed {seed}: {kinds:?} {:?}", world.states);
        for query in (0..count as u64).map(QueryId) {
            assert_eq!(written(&old.answer(query)), written(&fresh.answer(query)), "seed {seed}");
        }
        assert!(old.usage().bytes <= BYTES, "seed {seed}");
        contested += u64::from((1..count).contains(&expected.len()));
    }
    assert!(contested > seeds / 2, "{contested}");
}

/// The rules of a query that has the rows of its key, in one of several forms. `shared` and `score` are public.
fn keyed_rules(kind: u8, key: usize) -> String {
    let padding = "x".repeat(60);
    match kind {
        0 => format!(
            r#".decl t(a: number, b: number) t(b, i) :- step({key}, b), i = range(0, 3). answer("", 0) :- t(-1, _)."#
        ),
        1 | 2 => format!(
            r#".decl t(s: symbol) t(cat("{padding}{}", to_string(b))) :- step({key}, b). answer(s, 0) :- t(s), strlen(s) < 2."#,
            if kind == 1 { key } else { 99 }
        ),
        3 => format!(r#"answer("{padding}{padding}", b) :- step({key}, b)."#),
        4 => format!(r#"answer("", n) :- shared({key}, n), n < 3."#),
        5 => format!(r#"answer(s, 0) :- score(s, {key}), strlen(s) < 3."#),
        _ => format!(r#"answer("", n) :- step({}, k), shared(k, n), n < 3."#, 100 + key),
    }
}

/// A cut that takes a tenant far beyond its budget.
struct Overload {
    world: World,
    kinds: Vec<u8>,
    budget: Budget,
    /// Whether the queries have waited, and come back at that cut.
    has_gap: bool,
}

impl Overload {
    fn new(rng: &mut fastrand::Rng, kinds: &[u8], rows: u64, has_gap: bool) -> Overload {
        let (count, most, mut world) = (rng.usize(2..12), rng.usize(300..3500), World::default());
        let kinds = Vec::from_iter((0..count).map(|_| kinds[rng.usize(..kinds.len())]));
        for (cut, most) in [600 / count, 600 / count, most].into_iter().enumerate() {
            let mut changed = Vec::new();
            for (key, kind) in kinds.iter().enumerate() {
                let start = rng.usize(..2) * 100;
                let rows = start..start + rng.usize(..most);
                match kind {
                    0..=3 => changed.push(((STEP, key), rows)),
                    4 => changed.push(((SHARED, key), rows)),
                    5 => changed.push(((SCORE, key), rows)),
                    _ => {
                        let read = 100 * (cut + 1) + key;
                        changed.extend([((STEP, 100 + key), read..read + 1), ((SHARED, read), rows)]);
                    }
                }
            }
            world.cut(changed);
        }
        Overload { world, kinds, budget: Budget { rows, ..SMALL }, has_gap }
    }

    fn start(&self, tenant: &mut Tenant, key: usize, basis: Option<Basis>) {
        let query = instance(&format!(
            ".decl answer(s: symbol, n: number) .output answer {}",
            keyed_rules(self.kinds[key], key)
        ));
        let view = |name: &str| VIEWS.iter().position(|view| view.0 == name).unwrap();
        let views = Vec::from_iter(query.template.plan.inputs().map(|(_, input)| view(&input.name)));
        match basis {
            Some(basis) => tenant.restore(QueryId(key as u64), &query, &views, basis),
            None => tenant.add(QueryId(key as u64), &query, &views),
        }
    }

    /// As an evaluator has it that has got the queries one by one, and has made a cut since.
    fn evaluator(&self, rng: &mut fastrand::Rng) -> Tenant {
        let mut tenant = self.world.tenant(self.budget, 1, []);
        tenant.group_from(rng.usize(2..6));
        for key in 0..self.kinds.len() {
            self.start(&mut tenant, key, None);
            assert_eq!(ended(&mut tenant), [0; 0]);
        }
        assert_eq!(self.world.advance(&mut tenant, 1, 2), [0; 0]);
        tenant
    }

    /// As a preview loads it.
    fn preview(&self) -> Tenant {
        let mut tenant = self.world.tenant(self.budget, 2, []);
        tenant.group_from(usize::MAX);
        (0..self.kinds.len()).for_each(|key| self.start(&mut tenant, key, Some(Basis::Passed)));
        assert_eq!(ended(&mut tenant), [0; 0]);
        tenant
    }

    /// The queries that the cut ends.
    fn ends(&self, mut tenant: Tenant, fuel: u64) -> Vec<u64> {
        let waiting = Vec::from_iter((0..self.kinds.len()).filter(|_| self.has_gap));
        waiting.iter().for_each(|&key| tenant.remove(QueryId(key as u64)));
        assert_eq!(ended(&mut tenant), [0; 0]);
        let sizes = Vec::from_iter((0..self.kinds.len() as u64).map(|id| tenant.answer(QueryId(id)).size()));
        tenant.advance_public(3);
        tenant.change(STEP, &difference(STEP, &self.world.states[2], &self.world.states[3]));
        waiting.into_iter().for_each(|key| self.start(&mut tenant, key, Some(Basis::Merged)));
        let outcomes = tenant.commit(fuel).or_else(|| tenant.commit(u64::MAX)).unwrap();
        assert!(tenant.usage().bytes <= BYTES && tenant.usage().rows <= self.budget.rows);
        let failed = outcomes.iter().filter(|(_, it)| matches!(it, Outcome::Failed(_))).map(|(id, _)| id.0);
        let check = |&id: &u64| assert_eq!(tenant.take_lost_answer(QueryId(id)).size(), sizes[id as usize]);
        failed.inspect(check).collect()
    }
}

fn a_preview_ends_what_an_evaluator_does(kinds: &[u8], rows: u64, has_gap: bool) {
    let (seeds, mut contested) = (std::env::var("SEEDS").map_or(300, |seeds| seeds.parse().unwrap()), 0);
    let mut differences = Vec::new();
    for seed in 0..seeds {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let cut = Overload::new(rng, kinds, rows, has_gap);
        let (listed, ended) = (cut.ends(cut.preview(), u64::MAX), cut.ends(cut.evaluator(rng), rng.u64(..30_000)));
        contested += u64::from((1..cut.kinds.len()).contains(&listed.len()));
        differences
            .extend((listed != ended).then(|| format!("seed {seed}: {listed:?} and {ended:?} of {:?}", cut.kinds)));
    }
    assert!(differences.is_empty(), "{} differ: {differences:#?}", differences.len());
    assert!(contested > seeds / 3, "{contested}");
}

#[test]
fn a_preview_is_right_beyond_both_rows_and_memory() {
    a_preview_ends_what_an_evaluator_does(&[0, 1, 2, 3], 4000, false);
}

#[test]
fn a_preview_is_right_beyond_memory_with_long_answers() {
    a_preview_ends_what_an_evaluator_does(&[0, 1, 2, 3], SMALL.rows, false);
}

#[test]
fn a_preview_is_right_when_public_views_grow() {
    a_preview_ends_what_an_evaluator_does(&[0, 4, 5], SMALL.rows, false);
}

#[test]
fn a_preview_is_right_when_other_keys_of_public_views_are_read() {
    a_preview_ends_what_an_evaluator_does(&[1, 6], SMALL.rows, false);
}

#[test]
fn a_preview_is_right_after_a_gap() {
    a_preview_ends_what_an_evaluator_does(&[0, 1, 2, 3], SMALL.rows, true);
}

#[test]
fn a_preview_is_right_beyond_every_limit() {
    a_preview_ends_what_an_evaluator_does(&[0, 1, 2, 3, 4, 5, 6], 4000, false);
}

#[test]
fn a_preview_is_right_after_a_gap_beyond_every_limit() {
    a_preview_ends_what_an_evaluator_does(&[0, 1, 2, 3, 4, 5, 6], 4000, true);
}
