//! Public views, of which a tenant holds only a cache.

use std::collections::BTreeSet;

use super::{
    exactness::{QUERIES, STEPS, churn},
    *,
};

/// They search the same views by different keys, and so find rows and groups that another has fetched in part.
pub(super) const NARROW_QUERIES: [(&str, &str); 7] = [
    ("a: symbol", "answer(a) :- score(a, 0). answer(b) :- answer(a), link(a, b), !score(b, _)."),
    ("a: symbol, n: number", "answer(a, n) :- score(a, 1), n = count : { link(a, _) }."),
    ("a: symbol, n: number", "answer(b, n) :- score(b, 2), link(a, b), n = count : { link(a, _) }."),
    ("a: symbol, b: symbol", "answer(a, m) :- score(a, 3), link(a, b), m = max c : { link(c, b) }."),
    ("a: symbol", "answer(a) :- score(a, 4), !link(_, a)."),
    ("a: symbol, n: number", "answer(b, n) :- score(a, 5), link(a, b), n = sum x : { score(b, x) }."),
    (
        "a: symbol, b: symbol",
        "answer(a, b) :- score(a, 6), link(a, b). answer(a, d) :- answer(a, b), answer(c, d), link(b, c).",
    ),
];

#[test]
fn a_tenant_holds_only_the_rows_that_it_searches_for() {
    let (scores, mut tenant) = (PublicView::default(), Tenant::new(Budget::default()));
    scores.publish(1, [changes((0..1000).map(|n| format!("+vm{n},{n}")))].iter());
    scores.publish(2, [changes(["-vm7,7", "+vm7,70", "-vm8,8"])].iter());
    tenant.share(SCORE, &scores);
    tenant.advance_public(1);
    add(&mut tenant, 0, "n: number", "answer(n) :- score(b, n), link(_, b).");
    assert_eq!(write(&mut tenant, LINK, ["+a,vm7"]), ["0: +7"]);
    assert_eq!(write(&mut tenant, LINK, ["+a,vm8"]), ["0: +8"]);
    tenant.advance_public(2);
    assert_eq!(commit(&mut tenant), ["0: +70 -7 -8"]);
    assert_eq!(tenant.usage().view_rows, 3);
}

#[test]
fn a_tenant_is_interested_in_the_keys_that_it_reads_for_as_long_as_it_does() {
    let (scores, mut tenant) = (PublicView::default(), Tenant::new(Budget::default()));
    tenant.share(SCORE, &scores);
    add(&mut tenant, 0, "n: number", r#"answer(n) :- score("a", n)."#);
    commit(&mut tenant);
    let [interest] = tenant.take_interests()[..] else { panic!("one key is read") };
    assert_eq!(scores.publish(1, [changes(["+a,1"])].iter()), [interest.key]);
    assert_ne!(scores.publish(2, [changes(["+b,1"])].iter()), [interest.key]);
    tenant.remove(QueryId(0));
    commit(&mut tenant);
    assert_eq!(tenant.take_interests(), [Interest { begins: false, ..interest }]);
}

#[test]
fn a_cache_answers_as_a_whole_copy_does_while_queries_come_and_go() {
    for seed in 0..12 {
        let shared: &[usize] = [&[LINK][..], &[SCORE], &[LINK, SCORE]][seed as usize % 3];
        let queries = if seed < 9 { &NARROW_QUERIES[..] } else { &QUERIES[2..] };
        let (mut rows, mut random) = ([BTreeSet::new(), BTreeSet::new()], fastrand::Rng::with_seed(seed));
        let publics = [PublicView::default(), PublicView::default()];
        let steps = Vec::from_iter((1..STEPS).map(|step| {
            let changes = [LINK, SCORE].map(|view| churn(&mut rows[view], step, view, &mut random));
            [LINK, SCORE]
                .into_iter()
                .for_each(|view| _ = publics[view].publish(step as u64, changes[view..=view].iter()));
            changes
        }));
        let [mut whole, mut partial] = [(); 2].map(|_| Tenant::new(Budget::default()));
        shared.iter().for_each(|&view| partial.share(view, &publics[view]));
        for (version, changes) in (1..).zip(steps) {
            publics.iter().for_each(|public| public.forget_before(version - random.u64(..3).min(version)));
            partial.advance_public(version);
            for view in [LINK, SCORE] {
                whole.change(view, &changes[view]);
                if !shared.contains(&view) {
                    partial.change(view, &changes[view]);
                }
            }
            if random.u8(..4) == 0 {
                let (query, (columns, rules)) = (random.u64(..4), queries[random.usize(..queries.len())]);
                [&mut whole, &mut partial].into_iter().for_each(|tenant| add(tenant, query, columns, rules));
            }
            let fuels = [random.u64(..2000), random.u64(..5000), u64::MAX];
            let outcomes = fuels.into_iter().find_map(|fuel| partial.commit(fuel)).unwrap();
            assert_eq!(described(outcomes), commit(&mut whole), "version {version} of seed {seed}");
        }
    }
}
