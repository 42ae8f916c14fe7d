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
    assert_eq!(scores.publish(1, [changes(["+a,1"])].iter()).keys.unwrap(), [interest.key]);
    assert_ne!(scores.publish(2, [changes(["+b,1"])].iter()).keys.unwrap(), [interest.key]);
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
            publics.iter().for_each(|public| forget_before(public, version - random.u64(..3).min(version)));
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

/// Readers stand at random versions, and only those and the last few stay readable.
#[test]
fn readers_that_lag_restore_each_version_from_its_flips() {
    for seed in 0..20 {
        let (random, public) = (&mut fastrand::Rng::with_seed(seed), PublicView::default());
        let (mut rows, mut flips, mut answers) = (BTreeSet::new(), vec![Vec::new()], vec![String::new()]);
        let mut readers =
            Vec::from_iter(["shared(a, b)", "a = range(0, 9), shared(a, b)"].repeat(2).into_iter().map(|body| {
                let mut tenant = Tenant::new(Budget::default());
                tenant.share(SHARED, &public);
                add(&mut tenant, 0, "a: number, b: number", &format!("answer(a, b) :- {body}."));
                (0, tenant)
            }));
        for latest in 1..200 {
            let delta = changes(Vec::from_iter((0..random.usize(..6)).map(|_| {
                let row = format!("{},{}", random.u8(..9), random.u8(..4));
                format!("{}{row}", if rows.insert(row.clone()) || !rows.remove(&row) { '+' } else { '-' })
            })));
            flips.push(public.publish(latest, [delta].iter()).flips);
            answers.push(written(&changes(rows.iter().map(|row| format!("+{row}")))));
            public.retain(readers.iter().map(|reader| reader.0), latest.saturating_sub(random.u64(..3)));
            if random.bool() {
                public.compact();
            }
            let (at, tenant) = &mut readers[random.usize(..4)];
            let mut pin = public.pin(*at);
            *at = latest.min(*at + random.u64(..8));
            let replay = |after: u64, take: &mut dyn FnMut(&Changes)| {
                flips[after as usize + 1..=*at as usize].iter().flatten().for_each(take);
                Ok(())
            };
            pin.advance(*at, replay).unwrap();
            // Otherwise it passes the version by, as a tenant does that no change concerns.
            if random.u8(..4) > 0 {
                tenant.advance_public(*at);
                commit(tenant);
                assert_eq!(written(&tenant.answer(QueryId(0))), answers[*at as usize], "version {at} of seed {seed}");
            }
        }
        forget_before(&public, 199);
        assert_eq!(public.held(), rows.len());
    }
}

#[test]
fn an_index_is_freed_with_its_last_reader() {
    let (scores, mut tenant) = (PublicView::default(), Tenant::new(Budget::default()));
    tenant.share(SCORE, &scores);
    add(&mut tenant, 0, "n: number", r#"answer(n) :- score("a", n)."#);
    commit(&mut tenant);
    assert!(!scores.has_garbage());
    tenant.remove(QueryId(0));
    commit(&mut tenant);
    assert!(scores.has_garbage());
    scores.compact();
    assert_eq!(scores.indexes(), 0);
}
