//! One run, from its seed to the check of its history.
//!
//! Phases of faults alternate with phases of recovery, under traffic. Each seed has only some kinds of fault (swarm testing,
//! Groce et al., 2012), since a cluster that suffers all at once gets too little done to go wrong. In a phase of recovery,
//! every node must come back and catch up.

use std::{future::Ready, time::Duration};

use cutwater_gateway::{Reply, Request};
use cutwater_plan::Constant;
use cutwater_protocol::log::{NodeStatus, Status};
use cutwater_runtime::{
    NodeId,
    simulated::{Latencies, World},
};
use cutwater_topology::{NodeKind, Placement, Publisher, Shard, SourceId};
use fastrand::Rng;

use crate::{
    Summary,
    cluster::{Cluster, Task, alongside, join_all, task},
    failures::{Failures, outlast_a_failure, stand_and_mend},
    hosts, images, log_moves,
    nemesis::{Fault, Nemesis},
    operator::{Operator, settle},
    partial, promises,
    random_network::RandomNetwork,
    restore::{lose_two_folders, restore_the_logs, roll_back_one_set},
    subscriber::Subscriber,
    supervisors::{keep_hosts_behind, supervise},
    transport::retry,
    writer::Writer,
};

pub(crate) const TENANTS: [&str; 3] = ["ada", "bob", "cy"];

/// How long a cluster in which all is healed may take over anything.
const TIMEOUT: Duration = Duration::from_secs(120);
/// After this long, a link that died in a phase of faults has been noticed.
const SETTLING_TIME: Duration = Duration::from_secs(11);
/// In some runs one symbol is this long, so that a few rows fill a chunk, a block and a piece.
const LONG_SYMBOL_BYTES: usize = cutwater_runtime::kib(9);

/// Runs a seed, and panics if a promise is broken, a node panics, or the cluster does not recover.
pub fn run(seed: u64) -> Summary {
    run_seed(seed, RandomNetwork::new)
}

/// The same, with writers that use keys, clear relations, and send transactions in parts.
pub fn run_with_feeds(seed: u64) -> Summary {
    run_seed(seed, |rng| RandomNetwork { has_feeds: true, ..RandomNetwork::new(rng) })
}

/// The same, with programs that outgrow their memory and recover.
pub fn run_with_failures(seed: u64) -> Summary {
    run_seed(seed, RandomNetwork::with_failures)
}

/// Any of those, with programs that have workers.
pub fn run_with_workers(seed: u64) -> Summary {
    run_seed(seed, RandomNetwork::with_workers)
}

/// Any of those, while an operator applies revisions.
pub fn run_with_revisions(seed: u64) -> Summary {
    run_seed(seed, RandomNetwork::with_revisions)
}

/// Any of those, with revisions that add columns.
pub fn run_with_columns(seed: u64) -> Summary {
    run_seed(seed, RandomNetwork::with_columns)
}

/// Any of those, while hosts join, drain and die, nodes move, and the tenants are divided anew.
pub fn run_with_hosts(seed: u64) -> Summary {
    run_seed(seed, RandomNetwork::with_hosts)
}

/// The same, while sets of log servers come and go, and logs move between them.
pub fn run_with_log_moves(seed: u64) -> Summary {
    run_seed(seed, |rng| RandomNetwork { scales_logs: true, ..RandomNetwork::with_hosts(rng) })
}

/// Some of those, with a quota `history` of a few diffs. A cursor may then get a merged diff within the retention.
pub fn run_with_trimming(seed: u64) -> Summary {
    run_seed(seed, |rng| {
        let kinds = [RandomNetwork::new, RandomNetwork::with_failures, RandomNetwork::with_hosts];
        let kind = kinds[rng.usize(..kinds.len())];
        RandomNetwork { history: rng.choice([1 << 10, 8 << 10]), ..kind(rng) }
    })
}

/// Some of those, with transactions that are `alone`.
pub fn run_with_causes(seed: u64) -> Summary {
    run_seed(seed, |rng| {
        let with_feeds = |rng: &mut Rng| RandomNetwork { has_feeds: true, ..RandomNetwork::new(rng) };
        let kinds = [RandomNetwork::new, with_feeds, RandomNetwork::with_failures, RandomNetwork::with_revisions];
        let kind = kinds[rng.usize(..kinds.len())];
        RandomNetwork { has_causes: true, ..kind(rng) }
    })
}

/// Any of those with failures, in which copies may start with too little memory for the cuts that have been served.
pub fn run_starved(seed: u64) -> Summary {
    run_seed(seed, RandomNetwork::starved)
}

/// Any of those with failures, which are those of single tenants in programs that keep tenants apart.
pub fn run_with_tenant_gaps(seed: u64) -> Summary {
    run_seed(seed, RandomNetwork::with_tenant_gaps)
}

fn run_seed(seed: u64, network: fn(&mut Rng) -> RandomNetwork) -> Summary {
    let mut rng = Rng::with_seed(seed);
    let mut spec = RandomNetwork { relays: (seed % 3) as usize, has_absences: seed % 2 == 1, ..network(&mut rng) };
    spec.has_images = seed % 5 != 4;
    let mut placement = Placement {
        replicas: if rng.u8(..6) == 0 { 1 } else { 2 },
        log_servers: Some(if rng.u8(..5) == 0 { 6 } else { 3 }),
        shards: Some(if rng.u8(..4) == 0 { 2 } else { 1 }),
        ..Placement::default()
    };
    if spec.has_hosts {
        placement.hosts = (0..rng.usize(1..hosts::HOSTS)).map(hosts::host).collect();
    }
    let retention = Duration::from_secs([1, 2, 3, 5, 600][rng.usize(..5)]);
    // The quotas are set before the clients start, so this looks ahead at their first draw.
    let mut clients = if is_supervised(&spec) { rng.clone().fork() } else { rng.clone() };
    spec.has_long_symbols = padding(&mut clients) > 0;
    tracing::info!("{placement:?}, a retention of {retention:?}, and\n{}", spec.manifest());
    run_and_check(&Cluster::new(World::new(seed), spec, &placement, retention), rng, run_fault_phases)
}

/// Runs the clients while `disturb` does, which in the end has them close. Then checks what they have recorded.
pub(crate) fn run_and_check(cluster: &Cluster, mut rng: Rng, disturb: impl AsyncFnOnce(&Cluster, Rng)) -> Summary {
    if is_supervised(&cluster.spec) {
        let scenario = run_scenario(cluster, rng.fork(), disturb);
        cluster.block_on(alongside(scenario, supervise(cluster, rng)));
    } else {
        cluster.block_on(run_scenario(cluster, rng, disturb));
    }

    let changes = cluster.spec.has_hosts.then(|| hosts::counts(cluster)).into_iter().flatten();
    let (history, world) = (cluster.history(), cluster.world());
    promises::check(cluster.retention, &history);
    let false_alarm =
        world.fatal_errors().iter().find(|(_, why)| history.restores == 0 && why.contains("were restored"));
    assert_eq!(false_alarm, None, "a node stops for a restore, and there was none");
    images::check(&world);
    let deaths = cluster.nodes().into_iter().map(|node| world.deaths(node)).sum();
    let counts = history.counts().chain([("seconds", world.now().as_secs()), ("restarts", deaths)]);
    Summary { digest: world.digest(), counts: counts.chain(changes).chain(cluster.images.counts()).collect() }
}

fn is_supervised(spec: &RandomNetwork) -> bool {
    spec.is_revised || spec.has_hosts
}

/// How many bytes are added to one of a run's symbols.
fn padding(rng: &mut Rng) -> usize {
    if rng.u8(..10) == 0 { LONG_SYMBOL_BYTES } else { 0 }
}

/// A duration up to `longest`, of any of eight binary orders of magnitude with the same chance.
pub(crate) fn random_duration(rng: &mut Rng, longest: Duration) -> Duration {
    (longest / (1 << rng.u8(..8))).mul_f64(0.5 + rng.f64() / 2.0)
}

/// What a client lets be on its way to it. With the smaller ones, rows and transactions come in parts.
pub(crate) fn any_window(rng: &mut Rng) -> usize {
    [100, 5_000, 1_000_000][rng.usize(..3)]
}

async fn run_scenario(cluster: &Cluster, mut rng: Rng, disturb: impl AsyncFnOnce(&Cluster, Rng)) {
    let padding = "x".repeat(padding(&mut rng));
    let symbols = ["0", "1", &format!("2{padding}")].map(|symbol| Constant::Symbol(symbol.into()));
    let sources = Vec::from_iter((0..cluster.spec.sources).map(SourceId));
    let writer = |rng: &mut Rng, source, producer: Option<&str>| Writer {
        cluster,
        rng: rng.fork(),
        source,
        producer: producer.map(String::from),
        symbols: &symbols,
    };
    // The indexes 2, 3 and 7 are those of the subscribers that come afterwards.
    let owners = if cluster.spec.has_one_tenant {
        [0, 1, 4, 5, 6].map(|index| (TENANTS[0], index))
    } else {
        [(TENANTS[0], 0), (TENANTS[0], 1), (TENANTS[1], 0), (TENANTS[2], 0), (Shard::OPERATOR, 0)]
    };
    let mut subscribers = Vec::from(owners.map(|(tenant, index)| Subscriber::new(cluster, rng.fork(), tenant, index)));
    rng.shuffle(&mut subscribers);
    subscribers.truncate(rng.usize(2..=4));

    let mut tasks: Vec<Task> = Vec::new();
    for &source in &sources {
        let producers = [Some("first"), None, Some("second")].into_iter().take(rng.usize(1..=3));
        tasks.extend(producers.map(|producer| task(writer(&mut rng, source, producer).run())));
    }
    tasks.extend(subscribers.iter_mut().map(|subscriber| task(subscriber.run())));
    tasks.push(task(disturb(cluster, rng.fork())));
    if cluster.spec.has_tenant_gaps {
        tasks.push(task(partial::read_at_random(cluster, rng.clone().fork())));
    }
    join_all(tasks).await;

    if cluster.spec.failures != Failures::Never {
        let writers = sources.iter().map(|&source| writer(&mut rng, source, Some("mender"))).collect();
        stand_and_mend(&mut rng, writers, &mut subscribers).await;
    }

    fail_on_timeout(cluster, "a subscriber does not get every write");
    let positions = Vec::from_iter(sources.iter().map(|&source| (source, cluster.history().position(source))));
    join_all(subscribers.iter_mut().map(|subscriber| task(subscriber.catch_up(&positions)))).await;

    let mut has_faults = false;
    if cluster.spec.failures != Failures::Never {
        let writers = sources.iter().map(|&source| writer(&mut rng, source, Some("outlasted"))).collect();
        let subscriber = Subscriber::new(cluster, rng.fork(), TENANTS[0], 3);
        has_faults = rng.bool();
        outlast_a_failure(writers, subscriber, has_faults.then(|| suffer_while_waiting(cluster, rng.fork()))).await;
    }

    if cluster.spec.has_tenant_gaps {
        let mut rng = rng.clone().fork();
        let writers = sources.iter().map(|&source| writer(&mut rng, source, Some("partial"))).collect();
        partial::outlast_two_tenants(writers, rng).await;
    }

    fail_on_timeout(cluster, "a write is not notified");
    let source = sources[rng.usize(..sources.len())];
    time_a_write(writer(&mut rng, source, Some("timed")), Subscriber::new(cluster, rng.fork(), TENANTS[0], 2)).await;

    if rng.u8(..4) == 0 && !cluster.spec.has_hosts {
        let writer = writer(&mut rng, source, Some("restored"));
        let subscriber = Subscriber::new(cluster, rng.fork(), TENANTS[1], 2);
        restore_the_logs(&mut rng, writer, subscriber).await;
    }
    let has_only_sources = |node| matches!(cluster.logs_at(node)[..], [Publisher::Source(_), ..]);
    if cluster.nodes().into_iter().any(has_only_sources) {
        let writer = writer(&mut rng, source, Some("partly restored"));
        let subscriber = Subscriber::new(cluster, rng.fork(), TENANTS[2], 2);
        roll_back_one_set(&mut rng, writer, subscriber).await;
    }

    // Those faults may have ended the waiting watch. So another waits without any, and must stay open.
    if has_faults {
        let writers = sources.iter().map(|&source| writer(&mut rng, source, Some("outlasted again"))).collect();
        let subscriber = Subscriber::new(cluster, rng.fork(), TENANTS[0], 7);
        outlast_a_failure(writers, subscriber, None::<Ready<()>>).await;
    }
}

pub(crate) async fn run_fault_phases(cluster: &Cluster, mut rng: Rng) {
    let kinds = rng.usize(1..=Fault::ALL.len());
    let mut faults = rng.choose_multiple(Fault::ALL, kinds);
    if cluster.spec.has_hosts && rng.bool() {
        faults.push(Fault::AmnesiaInDrain);
    }
    if cluster.spec.has_absences {
        faults.push(Fault::RestartInAbsence);
    }
    // Most runs inject faults into a cluster that works, and some into one that is starting for the first time.
    cluster.sleep(Duration::from_secs(if rng.u8(..8) == 0 { 0 } else { 3 })).await;
    if cluster.spec.scales_logs && rng.bool() {
        log_moves::scale(cluster, &mut rng).await;
        cluster.sleep(random_duration(&mut rng, Duration::from_secs(8))).await;
    }
    let phases = [1, 1, 1, 2, 3][rng.usize(..5)];
    for phase in 1..=phases {
        cluster.limit.set((Duration::MAX, ""));
        cluster.world().set_latencies(if rng.bool() { Latencies::ROUGH } else { Latencies::CALM });
        let end = cluster.now() + Duration::from_secs(rng.u64(4..=30) / phases);
        let nemesis = Nemesis { cluster, faults: &faults, end, lossy_replica: rng.usize(..3) };
        suffer_and_heal(&nemesis, &mut rng).await;
        cluster.closing.set(phase == phases);
        if cluster.spec.is_revised && phase == phases {
            // The last source's writers wait for this, and no revision that is still on its way can come after it.
            Operator { cluster, rng: rng.fork() }.apply(|network| network.lacks_last_source = false).await;
        }
        recover(cluster, &mut rng).await;
        if phase == phases {
            cluster.sleep_until(end + SETTLING_TIME).await;
            recover(cluster, &mut rng).await;
        } else if rng.u8(..6) == 0 {
            fail_on_timeout(cluster, "a revision is not answered");
            if cluster.spec.is_revised {
                Operator { cluster, rng: rng.fork() }.revise().await;
            }
            lose_two_folders(&nemesis, &mut rng).await;
            recover(cluster, &mut rng).await;
        } else if cluster.spec.has_hosts && rng.bool() {
            hosts::lose_a_host(cluster, &mut rng).await;
            recover(cluster, &mut rng).await;
        }
    }
    fail_on_timeout(cluster, "a client's request is never answered, or a deleted query's watch never ends");
}

/// One more phase of faults, while a program has failed. Every query evaluator and gateway restarts at its end.
async fn suffer_while_waiting(cluster: &Cluster, mut rng: Rng) {
    let kinds = rng.usize(1..=Fault::ALL.len());
    let (faults, end) = (rng.choose_multiple(Fault::ALL, kinds), cluster.now() + Duration::from_secs(rng.u64(4..=12)));
    let nemesis = Nemesis { cluster, faults: &faults, end, lossy_replica: rng.usize(..3) };
    cluster.limit.set((Duration::MAX, ""));
    nemesis.inject_faults(rng.fork()).await;
    let reads = |&node: &NodeId| matches!(cluster.node(node).kind, NodeKind::Query { .. } | NodeKind::Gateway);
    cluster.nodes().into_iter().filter(reads).for_each(|node| cluster.world().kill(node));
    nemesis.heal(&cluster.machines(), true);
    cluster.sleep(SETTLING_TIME).await;
    recover(cluster, &mut rng).await;
}

/// Has the faults and the operators of one phase go on until its end.
async fn suffer_and_heal(nemesis: &Nemesis<'_>, rng: &mut Rng) {
    let cluster = nemesis.cluster;
    let mut tasks = Vec::from_iter((0..rng.usize(1..=3)).map(|_| task(nemesis.inject_faults(rng.fork()))));
    if (cluster.spec.is_revised || cluster.spec.has_hosts) && rng.bool() {
        tasks.push(task(keep_hosts_behind(cluster, rng.fork(), nemesis.end)));
    }
    let operators = if cluster.spec.is_revised { rng.usize(1..=2) } else { 0 };
    let mut operators = Vec::from_iter((0..operators).map(|_| task(Operator { cluster, rng: rng.fork() }.run())));
    if cluster.spec.has_hosts {
        operators.push(task(hosts::operate(cluster, rng.fork())));
    }
    if cluster.spec.scales_logs {
        operators.push(task(log_moves::operate(cluster, rng.fork())));
        tasks.push(task(log_moves::cut_moves_short(nemesis, rng.fork())));
    }
    alongside(join_all(tasks), join_all(operators)).await;
    if cluster.is_short_of_memory.replace(false) {
        let is_program = |node: &NodeId| matches!(cluster.node(*node).kind, NodeKind::Program { .. });
        cluster.nodes().into_iter().filter(is_program).for_each(|node| cluster.world().kill(node));
    }
    nemesis.heal(&cluster.machines(), true);
    cluster.world().set_latencies(Latencies::CALM);
    if cluster.spec.has_hosts {
        hosts::conclude(cluster, rng).await;
    }
}

/// Waits until every node has come as far as a new cut; and at the end of a run, with a short retention, the floor too.
pub(crate) async fn recover(cluster: &Cluster, rng: &mut Rng) {
    let mut status = async || match retry(cluster, rng, Request::Status).await.0 {
        Reply::Status(status) => *status,
        reply => panic!("a request for the status is answered with {reply:?}"),
    };
    if cluster.spec.has_hosts {
        hosts::settle(cluster).await;
    }
    settle(cluster).await;
    fail_on_timeout(cluster, "the cut log does not answer");
    let Status { cut, nodes, .. } = status().await;
    let counters = || nodes.values().flatten().flat_map(|node| &node.report.counters);
    let total = |wanted| counters().filter(|(name, _)| name == wanted).map(|&(_, count)| count as usize).sum::<usize>();
    let forks = cluster.history().forks.max(total("forks_total"));
    cluster.history().forks = forks;
    let skipped_cuts = cluster.history().skipped_cuts.max(total("skipped_cuts_total"));
    cluster.history().skipped_cuts = skipped_cuts;
    fail_on_timeout(cluster, "a node does not catch up");
    let passed = |NodeStatus { report, .. }: &NodeStatus| report.progress.is_some_and(|progress| progress.needs > cut);
    let straggler = |Status { nodes, .. }| nodes.into_iter().find(|(_, node)| !node.as_ref().is_some_and(passed));
    while let Some(straggler) = straggler(status().await) {
        tracing::info!("{:?} waits for {straggler:?}", cluster.now());
        if cluster.spec.has_hosts {
            hosts::drain_for_stuck_nodes(cluster).await;
        }
        cluster.sleep(Duration::from_millis(500)).await;
    }
    fail_on_timeout(cluster, "the floor does not rise");
    let floor = cluster.history().floor;
    while cluster.closing.get() && cluster.retention < SETTLING_TIME && cluster.history().floor == floor {
        cluster.sleep(Duration::from_millis(500)).await;
    }
    fail_on_timeout(cluster, "a replaced revision is not collected");
    let has_replaced = || cluster.catalogs().iter().any(|catalog| catalog.revisions.len() > 1);
    while cluster.closing.get() && cluster.retention < SETTLING_TIME && has_replaced() {
        cluster.sleep(Duration::from_millis(500)).await;
    }
}

async fn time_a_write(mut writer: Writer<'_>, mut subscriber: Subscriber<'_>) {
    let (cluster, source) = (writer.cluster, writer.source);
    subscriber.register(false).await;
    let begin = subscriber.resume_point();
    let mut stream = subscriber.open(begin);
    assert!(subscriber.follow(&mut stream, Duration::MAX, |_| true).await, "a healthy cluster refuses a watch");
    let (sent, next) = (cluster.now(), cluster.history().position(source));
    let notified = async {
        let open = subscriber
            .follow(&mut stream, Duration::MAX, |held| held.event_header.vector.position(source) > next)
            .await;
        assert!(open, "a healthy cluster ends a watch");
        cluster.history().delays.push(cluster.now() - sent);
    };
    join_all([task(async { _ = writer.write(1, 1).await }), task(notified)]).await;
}

/// Fails the run, for this reason, unless it has moved on in good time.
pub(crate) fn fail_on_timeout(cluster: &Cluster, failure: &'static str) {
    cluster.limit.set((cluster.now() + TIMEOUT, failure));
}
