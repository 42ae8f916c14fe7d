//! An archiver's requests under faults, and the replay of what they give. A source has as many marks as its position says.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    sync::Arc,
    time::Duration,
};

use cutwater_log::{Replayer, Settings, scan_cuts};
use cutwater_protocol::Cut;
use cutwater_protocol::log::{
    Reply, Request, Tip, Transaction,
    archive::{ArchiveChange, ArchiveNote, Point, Span, SpanPage, Standing},
    backup::{self, Export, Exported, MAGIC},
    batch::{BatchBuilder, Header},
};
use cutwater_rows::{Changes, Sign};
use cutwater_runtime::{record, simulated::SimulatedDisk};
use cutwater_topology::{Catalog, Definition, FORMAT, Layout, Network, Placement, Publisher, SourceId};

use crate::{
    checker::MARKS,
    cluster::{Cluster, SECOND, idempotency_key, padding, rows},
};

const SOURCES: usize = 3;
/// It takes no write before the backup, which lacks it.
const LATE: SourceId = SourceId(2);

/// Each row's source, relation and hash.
type Rows = BTreeSet<(usize, usize, u64)>;

/// Repeats a request until a log answers it.
fn ask(cluster: &mut Cluster, request: Request) -> Reply {
    loop {
        match cluster.ask(request.clone()) {
            Reply::Unknown | Reply::Overloaded(_) => cluster.world.run_for(SECOND / 20),
            reply => return reply,
        }
    }
}

fn tip(cluster: &mut Cluster) -> Tip {
    let Reply::Tip(tip) = ask(cluster, Request::Tip) else { panic!("no tip") };
    tip
}

fn back_up(cluster: &mut Cluster, at: &Tip, sources: usize) -> Vec<u8> {
    let text = String::from_iter((0..sources).map(|id| format!("sources.s{id}.schema = 's.dl'\n")));
    let network = Network::check(&Definition::new(&text, [("s.dl", ".decl r(x: number)")])).unwrap();
    let layout = Layout::plan(&network, &Placement::default()).unwrap();
    let catalog = Catalog::first(network, layout).encode().into();
    let mut file = MAGIC.to_vec();
    record::put_value(&mut file, &FORMAT);
    record::put_value(&mut file, &backup::Header { id: 1, at: (at.epoch, at.cut), sources, catalog });
    for log in backup::Header::logs(sources) {
        let mut token = 0;
        loop {
            match ask(cluster, Request::Export(Export { log, at: at.clone(), token: Some(token), format: FORMAT })) {
                Reply::Exported(Exported::Pending(next)) => token = next,
                Reply::Exported(Exported::Page(page, next)) => {
                    record::put(&mut file, &page);
                    token = next;
                    if page.is_empty() {
                        break;
                    }
                }
                other => panic!("{other:?}"),
            }
        }
    }
    file
}

/// The segment from a cut to the tip, and its last cut. The cut log is then told of that.
fn archive(cluster: &mut Cluster, after: Point, tip: &Tip) -> (Vec<SpanPage>, Point) {
    let mut through = Point { cut: tip.cut, branch: tip.lineage.branch_at(tip.cut), ..after };
    let (mut logs, mut moved, mut pages) = (vec![(Publisher::Cuts, None)], BTreeSet::new(), Vec::new());
    while let Some((log, token)) = logs.pop() {
        let reply = ask(cluster, Request::Span(Span { log, after: after.cut, through, token }));
        let Reply::Span(page) = reply else { panic!("the floor has not waited for the archive: {reply:?}") };
        if log == Publisher::Cuts {
            let (more, time, _) = scan_cuts(&page).unwrap();
            moved.extend(more);
            through.time = through.time.max(time);
        }
        match page.next {
            Some(next) => logs.push((log, Some(next))),
            None => logs.extend(std::mem::take(&mut moved).into_iter().map(|log| (log, None))),
        }
        pages.push(page);
    }
    let (name, hold, standing) = ("archive".to_owned(), Duration::from_secs(3600), Standing::Continues);
    let Reply::Archives(known) = ask(cluster, Request::Archives(None)) else { panic!("no archives") };
    let note = ArchiveNote {
        id: 1,
        name,
        exists: true,
        last: through,
        complete_through: 0,
        gaps: 0,
        hold,
        standing,
        steady: Some(tip.steady),
        endpoint: None,
        cluster: Some(known.cluster),
        record: None,
        aliases: Vec::new(),
    };
    while !matches!(
        ask(cluster, Request::Archives(Some(ArchiveChange::Note(note.clone())))),
        Reply::Archives(archives) if archives.notes == [note.clone()]
    ) {
        cluster.world.run_for(SECOND / 4);
    }
    (pages, through)
}

/// Sends a plain write, a large one, a batch whose transactions are alone, or a transaction in two parts.
fn write(cluster: &mut Cluster, source: SourceId) {
    let kind = cluster.world.rng().usize(..8);
    let mut transactions = [(); 3].map(|()| {
        let [gone, come] = [(); 2].map(|()| vec![(1, rows([cluster.world.rng().i64(0..6)]))]);
        let marked = cluster.transaction();
        Transaction { deletes: gone, inserts: [marked.inserts, come].concat(), ..marked }
    });
    match kind {
        0 => transactions[0].inserts.push((2, padding(cluster.world.rng().i64(0..3), 1_500_000))),
        1 => transactions[0].clears.push(2.into()),
        2 | 3 => {
            let mut batch = BatchBuilder::default();
            // So many that their cuts have several times.
            let more = Vec::from_iter((0..60).map(|_| cluster.transaction()));
            transactions.iter().chain(&more).for_each(|it| batch.push_transaction(&it.deletes, &it.inserts));
            cluster.send(Request::Write { source, batch: batch.finish(Header::default()).with_changes_alone() });
            return;
        }
        4 => {
            let producer = format!("{:?}", transactions[0].inserts[0]);
            for (seq, part) in (1..).zip(transactions) {
                let part = Transaction { idempotency_key: idempotency_key(&producer, seq), continued: seq < 3, ..part };
                ask(cluster, Request::Write { source, batch: part.into() });
            }
            return;
        }
        _ => {}
    }
    cluster.send(Request::Write { source, batch: transactions[0].clone().into() });
}

fn load(backup: &[u8]) -> Replayer {
    Replayer::load(backup, Arc::new(SimulatedDisk::new(0))).unwrap()
}

fn apply(rows: &mut Rows, source: usize, relation: usize, changes: &Changes) {
    for (sign, row) in changes.iter() {
        let row = (source, relation, digest(row.as_bytes()));
        assert!(if sign == Sign::Insert { rows.insert(row) } else { rows.remove(&row) }, "a change is exact");
    }
}

fn digest(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn rows_of(replayer: &Replayer) -> Rows {
    let mut rows = Rows::new();
    for source in 0..SOURCES {
        let lists = replayer.rows(SourceId(source)).unwrap().map(Result::unwrap);
        lists.for_each(|(relation, changes)| apply(&mut rows, source, relation, &changes));
    }
    rows
}

/// Returns how many of the cuts that it has tried lay within a batch.
fn run(seed: u64) -> usize {
    let mut cluster = Cluster::of(seed, 3, SOURCES, Settings { retention: 2 * SECOND, ..Settings::default() });
    (0..SOURCES - 1).for_each(|source| _ = cluster.write(SourceId(source)));
    cluster.settle();
    let first = tip(&mut cluster);
    let backup = back_up(&mut cluster, &first, LATE.0);
    let mut last = archive(&mut cluster, load(&backup).point(), &first).1;
    let mut segments = Vec::new();
    for _ in 0..8 {
        for _ in 0..cluster.world.rng().usize(..12) {
            let (source, server) = (cluster.world.rng().usize(..SOURCES), cluster.world.rng().usize(..30));
            write(&mut cluster, SourceId(source));
            cluster.servers.get(server).copied().into_iter().for_each(|server| cluster.world.restart(server));
            let pause = cluster.world.rng().u32(..1500);
            cluster.world.run_for(SECOND * pause / 1000);
        }
        cluster.settle();
        let (now, segment);
        now = tip(&mut cluster);
        (segment, last) = archive(&mut cluster, last, &now);
        segments.push(segment);
    }
    assert!(cluster.status().floor > first.cut);
    let pages = |segment: &Vec<SpanPage>| segment.clone().into_iter().map(Ok);

    let mut stepped = load(&backup);
    let (mut rows, mut history) = (rows_of(&stepped), BTreeMap::new());
    for segment in &segments {
        stepped.enqueue(pages(segment)).unwrap();
        while let Some(changes) = stepped.step((u64::MAX, Cut(u64::MAX))).unwrap() {
            for (output, changes) in changes {
                let Publisher::Source(SourceId(source)) = output.publisher else { panic!("{output:?}") };
                apply(&mut rows, source, output.relation, &changes);
            }
            for source in 0..SOURCES {
                let marks = rows.iter().filter(|row| (row.0, row.1) == (source, MARKS)).count();
                assert_eq!(marks as u64, stepped.cuts().head(1 + source).position.0);
            }
            history.insert(stepped.point().time, (stepped.point().cut, digest(&rows)));
        }
    }
    assert_eq!(stepped.point(), last);
    let end = Tip { cut: last.cut, ..tip(&mut cluster) };
    assert!(rows == rows_of(&load(&back_up(&mut cluster, &end, SOURCES))), "the replay ends where the logs do");

    let changed = history.iter().zip(history.values().skip(1)).filter(|((_, at), next)| at.1 != next.1);
    let tried = cluster.world.rng().choose_multiple(changed.map(|(it, _)| it), 6);
    let divided = tried.into_iter().filter(|&(&time, &expected)| {
        let (mut replayer, mut saved) = (load(&backup), Vec::new());
        segments.iter().find(|segment| replayer.advance(pages(segment), (time, Cut(u64::MAX))).unwrap());
        assert_eq!((replayer.point().cut, digest(rows_of(&replayer))), expected);
        replayer.save(2, None, &mut saved).unwrap();
        let restored = load(&saved);
        assert!(!restored.knows_rows() || digest(rows_of(&restored)) == expected.1, "a backup of {expected:?}");
        !restored.knows_rows()
    });
    divided.count()
}

#[test]
fn an_archive_has_every_cut_exactly_though_servers_restart_and_it_lags_beyond_the_retention() {
    assert!((0..8).map(run).sum::<usize>() > 0, "no cut that was tried lay within a batch");
}
