//! The history against a model that keeps everything in memory.

use cutwater_protocol::{Epoch, QueryId};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Value};
use cutwater_runtime::{Event, Fatal, Instant, Link, Role, simulated::World};

use super::*;

const QUERIES: u64 = 40;
/// How many cuts lie above the floor.
const KEPT: u64 = 1000;

struct Node(History, Option<Resume>);

impl Role for Node {
    fn handle(&mut self, _: &mut dyn Io, _: Link, _: Event) -> Result<(), Fatal> {
        Ok(())
    }

    fn poll(&mut self, io: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(self.0.poll(io).map(|()| Instant::NEVER)?)
    }
}

fn assert_agrees(history: &History, query: QueryId, model: &[(Cut, Changes)], from: Cut, through: Cut) {
    let wanted = || model.iter().filter(|entry| entry.0 >= from);
    assert_eq!(history.diffs.next_cut(query, from).unwrap(), wanted().next().map(|entry| entry.0));
    let last = model.iter().map(|entry| entry.0).rfind(|&cut| cut <= through);
    assert_eq!(history.diffs.last_cut(query, through).unwrap(), last);
    let mut wanted = wanted().take_while(|entry| entry.0 <= through);
    history
        .diffs
        .change(query, from.previous(), through)
        .drain(|rows| assert!(*rows == wanted.next().unwrap().1))
        .unwrap();
    assert!(wanted.next().is_none());
}

#[test]
fn it_acts_like_queues_in_memory_through_losses_of_power_while_memory_and_disk_stay_level() {
    let (mut world, mut rng) = (World::new(1), fastrand::Rng::with_seed(1));
    let node = world.add("evaluator", |io| {
        let mut history =
            History::new(io.disk(), Limits { spool_bytes: 64 << 10, spool_burst_bytes: 0, ..Limits::default() });
        let resume = history.recover(Shard::Operator)?;
        Ok(Node(history, resume))
    });
    let mut model = vec![Vec::<(Cut, Changes)>::new(); QUERIES as usize];
    let (mut now, mut floor, mut chosen, mut restarts) = (Cut(0), Cut(0), None, 0);
    for step in 1..6 * KEPT {
        (now, floor) = (now.next(), floor.max(Cut(now.0.saturating_sub(KEPT) / 100 * 100)));
        world.with(node, |Node(history, _): &mut Node, io| {
            for (query, diffs) in (0..).map(QueryId).zip(&mut model) {
                assert!(history.diffs.drop_through(query, floor) <= Some(floor));
                diffs.retain(|diff| diff.0 > floor);
            }
            let mut diffs = std::collections::BTreeMap::<_, Vec<_>>::new();
            for _ in 0..8 {
                let (query, mut rows) = (rng.u64(..QUERIES).min(rng.u64(..QUERIES)), ChangesBuilder::default());
                let most = if rng.u16(..1000) == 0 { 200_000 } else { 4000 };
                let mut symbol = vec![0; rng.usize(..most)];
                rng.fill(&mut symbol);
                rows.push_values(Sign::Insert, [Value::Symbol(&symbol)]);
                diffs.entry(query).or_default().push(rows.finish());
            }
            for (query, lists) in diffs {
                let diff = DiffRows::new(lists.clone());
                assert!(diff.to_lists().iter().flat_map(Changes::iter).eq(lists.iter().flat_map(Changes::iter)));
                model[query as usize].extend(diff.to_lists().into_iter().map(|list| (now, list)));
                history.diffs.push(QueryId(query), now, diff);
            }
            let (query, from) = (rng.u64(..QUERIES), rng.u64(floor.0..=now.0));
            assert_agrees(history, QueryId(query), &model[query as usize], Cut(from), Cut(from + rng.u64(..50)));
            assert!(history.diffs.resident() < 1 << 20 && history.diffs.runs.live.len() < 40);

            if step % 50 == 0 {
                history.maintain(io).unwrap();
                history.flush_through(*chosen.insert(Cut(now.0 - 10)));
            } else if let Some(cut) = chosen.take_if(|_| history.is_flushed()) {
                let (epoch, (lineage, gaps)) = (Epoch { began: 1, nonce: 1 }, Default::default());
                let resume = Resume { shard: Shard::Operator, epoch, lineage, cut, gaps, first_cut: Cut(0) };
                history.save(io, resume, Kept::default()).unwrap();
            }
        });
        world.run_for(std::time::Duration::from_millis(20));
        assert!(world.disk(node).used_bytes() < 40 << 20);
        // The cuts after the manifest's get other diffs, so none of the old may show again.
        if step % 401 == 0 {
            world.cut_power(node);
            world.start(node);
            let cut = world.role::<Node>(node).1.as_ref().expect("a manifest").cut;
            assert!(now.0 - cut.0 < 100);
            (now, chosen, restarts) = (cut, None, restarts + 1);
            model.iter_mut().for_each(|diffs| diffs.retain(|diff| diff.0 <= cut));
        }
    }
    assert!(restarts > 10 && floor > Cut(3 * KEPT));
}

/// A diff is inline up to 32 bytes, short up to 1 KiB, fills a block at 4 KiB, and is split beyond 48 KiB. Its deletes are counted in 16 bits.
#[test]
fn a_diff_keeps_its_signs_at_each_size_where_it_takes_another_form() {
    let (mut world, mut rng) = (World::new(1), fastrand::Rng::with_seed(1));
    let node = world.add("evaluator", |io| Ok(Node(History::new(io.disk(), Limits::default()), None)));
    let sizes = [32, 96, 1 << 10, 4 << 10, 48 << 10, 64 << 10].into_iter().flat_map(|edge| edge - 30..edge + 4);
    let mut list = |sign, size| {
        let (mut symbol, mut rows) = (vec![0; size], ChangesBuilder::default());
        rng.fill(&mut symbol);
        rows.push_values(sign, [Value::Symbol(&symbol)]);
        rows.finish()
    };
    let sizes = sizes.flat_map(|size| [(size, 0), (0, size)]);
    let diffs = Vec::from_iter(sizes.map(|(old, new)| [list(Sign::Delete, old), list(Sign::Insert, new)]));
    let assert_kept = |Node(history, _): &Node| {
        for (cut, [deletes, inserts]) in (1..).map(Cut).zip(&diffs) {
            let mut found = Vec::new();
            history.diffs.change(QueryId(1), cut.previous(), cut).drain(|rows| found.push(rows.clone())).unwrap();
            assert!(found.iter().flat_map(Changes::iter).eq(inserts.iter().chain(deletes.iter())), "cut {cut}");
        }
    };
    world.with(node, |node: &mut Node, io| {
        (1..)
            .zip(&diffs)
            .for_each(|(cut, lists)| node.0.diffs.push(QueryId(1), Cut(cut), DiffRows::new(lists.to_vec())));
        assert_kept(node);
        node.0.maintain(io).unwrap();
        node.0.flush_through(Cut(diffs.len() as u64));
    });
    world.run_for(std::time::Duration::from_secs(10));
    assert!(world.role::<Node>(node).0.is_flushed());
    assert_kept(world.role::<Node>(node));
}
