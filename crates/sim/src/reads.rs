//! Promise 11: reads are fresh, and pages have each row that stays exactly once.

use std::collections::BTreeSet;

use cutwater_protocol::Position;

use crate::{history::Event, promises::Record};

impl Record<'_> {
    /// An answer has every write that was acknowledged before its request, up to the last after which no producer held the source.
    pub(crate) fn answers_are_fresh(&self) {
        for Event { asked_fresh, sources, after, .. } in &self.history.events {
            let Some(asked) = *asked_fresh else { continue };
            for &source in sources {
                let (mut holders, mut needed) = (BTreeSet::new(), Position(0));
                for (position, write) in (1..).map(Position).zip(&self.logs[source.0]) {
                    let producer = write.transaction.idempotency_key.as_ref().map(|key| &key.producer);
                    _ = if write.transaction.continued { holders.insert(producer) } else { holders.remove(&producer) };
                    if holders.is_empty() && write.acknowledged.iter().any(|&(_, at)| at < asked) {
                        needed = position;
                    }
                }
                let has = after.event_header.vector.position(source);
                assert!(
                    has >= needed,
                    "promise 11: an answer has {source:?} at {has:?}, after {needed:?} was acknowledged"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use cutwater_gateway::{EventHeader, PageToken, QueryRead, Reply, Request, Watch, WatchStart};
    use cutwater_plan::Constant;
    use cutwater_protocol::read::Read;
    use cutwater_rows::Sign;
    use cutwater_runtime::simulated::World;
    use cutwater_topology::Placement;
    use fastrand::Rng;

    use super::*;
    use crate::{
        cluster::{Cluster, alongside},
        failures::{symbol, tests::write},
        random_network::{COLUMNS, Program, RandomNetwork, View},
        restarts::{ask, rows, watch},
        scenario::{any_window, random_duration},
        transport::{Exchange, back_off, is_inconclusive},
    };

    const SEEDS: u64 = 8;
    const ROUNDS: usize = 30;
    /// They stay throughout, and are enough for an answer to be kept in order.
    const LASTING_ROWS: usize = 120;
    const PAGE_ROWS: u64 = 25;

    /// One page, from whichever gateway serves it.
    async fn page(
        cluster: &Cluster,
        rng: &mut Rng,
        name: &str,
        read: &QueryRead,
    ) -> (EventHeader, Vec<Constant>, Option<PageToken>) {
        let Request::Watch(usual) = watch("ada", WatchStart::Answer { at_least: Vec::new() }) else { unreachable!() };
        loop {
            let watch = Watch { queries: vec![name.into()], stale_ok: false, window: any_window(rng), ..usual.clone() };
            let exchange = Exchange::open(cluster, rng, Request::ReadQuery(watch, read.clone().into()));
            let (mut pieces, mut next) = (Vec::new(), None);
            loop {
                match exchange.next(cluster.now() + Duration::from_secs(40)).await {
                    Some(Reply::Opened(_) | Reply::Sources(_)) => {}
                    Some(Reply::NextPage(token)) => next = Some(*token),
                    Some(Reply::Piece(header, piece)) => {
                        exchange.credit(piece.weight());
                        if pieces.push_mut(piece).last {
                            return ((*header).clone(), rows(pieces).into_iter().flat_map(|it| it.1).collect(), next);
                        }
                    }
                    reply => break assert!(reply.as_ref().is_none_or(is_inconclusive), "a read gets {reply:?}"),
                }
            }
            back_off(cluster, rng).await;
        }
    }

    /// Before each page a row comes, and the one before it goes. The page has to be the right one for just that.
    async fn read_pages(cluster: &Cluster, rng: &mut Rng, changed: &mut Option<String>) {
        let name = |row| format!("{}{row:03}", "x".repeat(40));
        let (query, arguments) = if rng.bool() { ("all", vec![]) } else { ("some", vec![("a".into(), symbol("a"))]) };
        let mut read = QueryRead { read: Read { arguments, limit: Some(PAGE_ROWS), ..Read::default() }, page: None };
        let (mut last_cut, mut last_row) = (None, None);
        loop {
            if let Some(old) = changed.replace(name(rng.usize(..LASTING_ROWS)) + "+") {
                write(cluster, Sign::Delete, &[["ada", "a", &old]]).await;
            }
            let new = changed.clone().expect("just set");
            write(cluster, Sign::Insert, &[["ada", "a", &new]]).await;
            let all = BTreeSet::from_iter((0..LASTING_ROWS).map(name).chain([new]).map(|row| symbol(&row)));
            let beyond = Vec::from_iter(all.into_iter().filter(|row| Some(row) > last_row.as_ref()));
            let (header, rows, next) = page(cluster, rng, query, &read).await;
            assert_eq!(rows, beyond[..beyond.len().min(PAGE_ROWS as usize)], "promise 11: a page of `{query}`");
            assert_eq!(next.is_some(), rows.len() < beyond.len());
            assert!(last_cut.replace(header.cut) < Some(header.cut));
            (last_row, read.page) = (rows.last().cloned(), next);
            if read.page.is_none() {
                return;
            }
        }
    }

    /// Restarts, pauses or cuts off one node after another. Log servers and gateways are spared, so that no write is in doubt.
    async fn disturb(cluster: &Cluster, mut rng: Rng, faults: &Cell<usize>) {
        let nodes = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| !cluster.is_log_server(node)));
        let nodes = Vec::from_iter(nodes.into_iter().filter(|node| !cluster.gateways().contains(node)));
        loop {
            let node = nodes[rng.usize(..nodes.len())];
            match rng.u8(..3) {
                0 => cluster.world().restart(node),
                1 => cluster.world().pause(node),
                _ => cluster.world().isolate(&[node]),
            }
            faults.set(faults.get() + 1);
            cluster.sleep(random_duration(&mut rng, Duration::from_secs(2))).await;
            cluster.world().resume(node);
            cluster.world().heal();
            cluster.sleep(random_duration(&mut rng, Duration::from_secs(1))).await;
        }
    }

    #[test]
    fn each_page_is_fresh_and_exact_while_programs_and_evaluators_fail() {
        let faults = &Cell::new(0);
        for seed in 0..SEEDS {
            let (mut rng, rules) =
                (Rng::with_seed(seed), format!(".decl l, e{COLUMNS} .input l .output e e(t, a, b) :- l(t, a, b)."));
            let programs = vec![Program { rules, workers: 1, inputs: vec![vec![(0, 0)]], runs_away: false }];
            let views = vec![View { from: vec![(1, 0)], public: seed % 2 == 0 }];
            let spec = RandomNetwork { sources: 1, programs, views, ..RandomNetwork::default() };
            let cluster = &Cluster::new(World::new(seed), spec, &Placement::default(), Duration::from_secs(3));
            cluster.block_on(async {
                for (name, parameter) in [("all", ""), ("some", ".param a: symbol")] {
                    let text = format!("{parameter} .decl q(b: symbol) .output q q(b) :- v0(_, a, b), a = \"a\".");
                    ask(cluster, Request::register(&cluster.network, "ada".into(), name.into(), text).unwrap()).await;
                }
                let names = Vec::from_iter((0..LASTING_ROWS).map(|row| format!("{}{row:03}", "x".repeat(40))));
                write(cluster, Sign::Insert, &Vec::from_iter(names.iter().map(|name| ["ada", "a", name]))).await;
                let (nemesis, mut changed) = (disturb(cluster, rng.fork(), faults), None);
                let reader = async {
                    for _ in 0..ROUNDS {
                        read_pages(cluster, &mut rng, &mut changed).await;
                    }
                };
                alongside(reader, nemesis).await;
            });
        }
        assert!(faults.get() > 4 * SEEDS as usize, "only {} faults", faults.get());
    }
}
