//! What becomes of writes while a program cannot keep up with them.

use std::time::Duration;

use cutwater_log::Settings;
use cutwater_protocol::{
    Cut,
    log::{Overload, Reply},
};
use cutwater_topology::{Definition, Network, Publisher, SourceId};

use crate::{
    client::ReportScript,
    cluster::{Cluster, SECOND, network},
    floor::program,
};

/// Its servers do not include the cut log's leader.
const HOT: SourceId = SourceId(1);
const BYSTANDER: SourceId = SourceId(0);

/// The program reads only the hot source.
pub fn cluster_with(report_script: ReportScript) -> Cluster {
    let definition = Definition::new("programs.p.rules = 'p.dl'", [("p.dl", ".decl r(x: number) .output r r(1).")]);
    let mut programs = Network::check(&definition).unwrap().programs;
    programs.values_mut().for_each(|program| program.sources = vec![HOT]);
    let mut cluster = Cluster::running(Network { programs, ..network(2) }, 1, 4, Settings::default(), |_| None);
    cluster.with_client(|client| client.report_script = report_script);
    cluster
}

fn falling_behind() -> ReportScript {
    program(None, |latest| Cut(latest.0 / 2))
}

/// Sends each source ten writes a second for a minute, and gives the replies for the hot one. Those for the other all come at once.
fn flood(cluster: &mut Cluster) -> Vec<Reply> {
    let write = |_| {
        let [hot, other] = [HOT, BYSTANDER].map(|source| cluster.send_write(source, 0));
        cluster.world.run_for(SECOND / 10);
        assert!(matches!(cluster.client().replies.get(&other), Some(Reply::Written(..))));
        hot
    };
    Vec::from_iter((0..600).map(write)).into_iter().map(|request| cluster.reply(request)).collect()
}

pub fn refuses(cluster: &mut Cluster) -> bool {
    flood(cluster).contains(&Reply::Overloaded(Overload::Lag))
}

/// The longest of some writes in a row.
fn longest_write(cluster: &mut Cluster) -> Duration {
    let wait = |_| {
        let began = cluster.world.now();
        cluster.write(HOT);
        cluster.world.now() - began
    };
    (0..20).map(wait).max().unwrap()
}

#[test]
fn only_a_source_that_feeds_an_overloaded_program_has_its_writes_delayed_and_then_refused() {
    let mut cluster = cluster_with(falling_behind());
    let replies = flood(&mut cluster);
    let taken = replies.iter().filter(|reply| matches!(reply, Reply::Written(..))).count();
    let refused = replies.iter().filter(|&reply| *reply == Reply::Overloaded(Overload::Lag)).count();
    assert!(refused > 0 && taken + refused == replies.len());
    assert!(cluster.status().throttles.keys().eq([&HOT]));
    cluster.with_client(|client| client.report_script = program(None, |latest| latest));
    cluster.world.run_for(3 * SECOND);
    assert_eq!(cluster.write(HOT).0, taken as u64 + 1);
    cluster.world.run_for(3 * SECOND);
    assert!(longest_write(&mut cluster) < SECOND / 10 && cluster.status().throttles.is_empty());
}

#[test]
fn writes_are_taken_again_once_an_overloaded_program_falls_silent() {
    let mut cluster = cluster_with(falling_behind());
    assert!(refuses(&mut cluster));
    cluster.with_client(|client| client.report_script = Box::new(|_| None));
    cluster.world.run_for(6 * SECOND);
    assert!(longest_write(&mut cluster) < SECOND / 10);
}

#[test]
fn a_throttle_lapses_when_the_cut_log_has_no_leader() {
    let mut cluster = cluster_with(falling_behind());
    assert!(refuses(&mut cluster));
    cluster.servers.clone()[..2].iter().for_each(|&server| cluster.world.kill(server));
    cluster.world.run_for(7 * SECOND);
    assert!(cluster.leader(Publisher::Cuts).is_none() && longest_write(&mut cluster) < SECOND / 10);
}

#[test]
fn no_write_is_delayed_for_a_program_that_is_silent_held_back_or_busy_with_large_cuts() {
    let held_back = program(Some(Publisher::Cuts), |latest| Cut(latest.0 / 2));
    let one_large_cut_after_another = program(None, |latest| Cut(latest.0 / 200));
    for report_script in [Box::new(|_| None), held_back, one_large_cut_after_another] {
        let mut cluster = cluster_with(report_script);
        for _ in 0..600 {
            let write = cluster.send_write(HOT, 0);
            cluster.world.run_for(SECOND / 10);
            assert!(matches!(cluster.client().replies.get(&write), Some(Reply::Written(..))));
        }
        assert!(cluster.status().throttles.is_empty());
    }
}
