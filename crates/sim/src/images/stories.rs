//! Stories of images: a restart from one, faults at each of its steps, corrupt tables, and copies that start empty.

use std::{collections::BTreeSet, time::Duration};

use cutwater_gateway::{Reply, Request, WatchStart};
use cutwater_plan::Constant;
use cutwater_program::{ImageCounts, ProgramNode, Room};
use cutwater_protocol::{
    Position,
    log::{IdempotencyKey, Transaction},
};
use cutwater_rows::{ChangesBuilder, Sign, Value};
use cutwater_runtime::{Disk, Fatal, NodeId, simulated::World};
use cutwater_topology::{Placement, ProgramId, Publisher, SourceId};
use test_case::test_case;

use super::{Auditing, has_room, lacks_room};
use crate::{
    cluster::Cluster,
    random_network::{COLUMNS, Program, RandomNetwork, View},
    restarts::{ask, first_event, rows},
    scenario::fail_on_timeout,
    writer::encode,
};

const RETENTION: Duration = Duration::from_secs(2);
const NEVER: Duration = Duration::from_secs(1_000_000);
const PROGRAM: ProgramId = ProgramId(0);

/// Two copies of a program that joins two links, and a query of what it has.
struct Story {
    cluster: Cluster,
    copies: Vec<NodeId>,
    links: std::cell::RefCell<BTreeSet<[String; 2]>>,
    position: std::cell::Cell<u64>,
}

impl Story {
    fn tell(audit: Duration, story: impl AsyncFnOnce(&Story)) {
        Story::tell_with((audit, NEVER, has_room), story)
    }

    fn tell_with(audit: Auditing, story: impl AsyncFnOnce(&Story)) {
        let rules = format!(".decl l, e{COLUMNS} .input l .output e e(t, a, c) :- l(t, a, b), l(t, b, c).");
        let programs = vec![Program { rules, workers: 1, inputs: vec![vec![(0, 0)]], runs_away: false }];
        let views = vec![View { from: vec![(1, 0)], public: true }];
        let spec = RandomNetwork { sources: 1, programs, views, has_images: true, ..RandomNetwork::default() };
        let cluster = Cluster::new(World::new(0), spec, &Placement::default(), RETENTION);
        let copies = cluster.layout.copies(Publisher::Program(PROGRAM));
        cluster.images.audit.set(Some(audit));
        copies.iter().for_each(|&copy| cluster.world().restart(copy));
        let told = Story { cluster, copies, links: Default::default(), position: Default::default() };
        told.cluster.block_on(async {
            let text = ".decl answer(a: symbol, c: symbol) .output answer answer(a, c) :- v0(_, a, c).".into();
            ask(&told.cluster, Request::register(&told.cluster.network, "ada".into(), "q".into(), text).unwrap()).await;
            told.toggle("a", "b").await;
            told.toggle("b", "c").await;
            story(&told).await;
        });
    }

    /// Inserts a link, or deletes it.
    async fn toggle(&self, a: &str, b: &str) {
        fail_on_timeout(&self.cluster, "the story does not go on");
        let link = [a, b].map(str::to_owned);
        let is_new = !self.links.borrow_mut().remove(&link) && self.links.borrow_mut().insert(link);
        let (sign, seq) = (if is_new { Sign::Insert } else { Sign::Delete }, self.position.get() + 1);
        let rows = encode(sign, &[(0, ["t", a, b].map(|it| Constant::Symbol(it.into())).into())], [0, 1]);
        let (inserts, deletes) = if is_new { (rows, Vec::new()) } else { (Vec::new(), rows) };
        // It is sent again after a restart, and must take one position.
        let idempotency_key = Some(IdempotencyKey { producer: "story".into(), seq });
        let batch = Transaction { idempotency_key, inserts, deletes, ..Transaction::default() }.into();
        let reply = ask(&self.cluster, Request::Write { source: SourceId(0), batch }).await;
        assert!(matches!(reply, Reply::Written(Position(at), ..) if at == seq), "write {seq} gets {reply:?}");
        self.position.set(seq);
    }

    async fn check_answer(&self) {
        let at_least = vec![(SourceId(0), Position(self.position.get()))];
        let answer = rows(first_event(&self.cluster, "ada", WatchStart::Answer { at_least }).await.1);
        let links = self.links.borrow();
        let pairs =
            links.iter().flat_map(|[a, b]| links.iter().filter(move |it| it[0] == *b).map(move |it| [a, &it[1]]));
        let expected =
            BTreeSet::from_iter(pairs.map(|pair| pair.map(|it| Constant::Symbol(it.as_str().into())).to_vec()));
        assert_eq!(BTreeSet::from_iter(answer.into_iter().map(|(_, row)| row)), expected);
    }

    fn counts(&self, copy: NodeId) -> ImageCounts {
        self.cluster.world().try_role::<ProgramNode>(copy).map(ProgramNode::image_counts).unwrap_or_default()
    }

    fn image_files(&self, copy: NodeId) -> Vec<String> {
        let names = self.cluster.world().disk(copy).list().unwrap();
        names.into_iter().filter(|name| name.starts_with("image.")).collect()
    }

    async fn until(&self, mut condition: impl FnMut() -> bool) {
        fail_on_timeout(&self.cluster, "the story does not come to its point");
        while !condition() {
            self.cluster.sleep(Duration::from_millis(20)).await;
        }
    }

    /// Has a copy count a link that no source has, and then write an image of that.
    async fn corrupt(&self, copy: NodeId, link: [&str; 2]) {
        let mut stray = ChangesBuilder::default();
        stray.push_values(Sign::Insert, ["t", link[0], link[1]].map(Value::from));
        let (stray, input) = (stray.finish(), self.cluster.network.programs[&PROGRAM].inputs[0].0);
        let count =
            || self.cluster.world().with(copy, |it: &mut ProgramNode, _| it.count_stray_rows(input, stray.clone()));
        self.until(|| self.counts(copy).written > 0 && count()).await;
        let written = self.counts(copy).written;
        while self.counts(copy).written == written {
            self.toggle("other", "rows").await;
            self.cluster.sleep(Duration::from_millis(100)).await;
        }
        self.cluster.sleep(2 * RETENTION).await;
    }

    /// Restarts the standby as the only copy, so that subscribers get what it has.
    fn leave_only_the_standby(&self) {
        self.cluster.world().kill(self.copies[0]);
        self.cluster.world().restart(self.copies[1]);
    }

    fn stops(&self) -> Vec<String> {
        self.cluster.world().fatal_errors().iter().map(|(_, why)| why.clone()).collect()
    }
}

#[test]
fn after_a_kill_of_all_each_copy_goes_on_from_its_image_though_the_floor_has_passed_that() {
    Story::tell(NEVER, async |story| {
        story.until(|| story.copies.iter().all(|&copy| story.counts(copy).written > 0)).await;
        for round in 0..6 {
            story.toggle("c", &format!("d{}", round % 4)).await;
            story.cluster.sleep(8 * RETENTION).await;
            story.toggle("a", "b").await;
            story.cluster.sleep(Duration::from_millis(300 * round)).await;
            story.cluster.nodes().into_iter().for_each(|node| story.cluster.world().restart(node));
            story.toggle("z", "b").await;
            story.check_answer().await;
            story.until(|| story.copies.iter().all(|&copy| story.counts(copy).restored == 1)).await;
        }
        assert_eq!(story.stops(), [""; 0]);
    });
}

/// A tail takes 4 MiB, so this traffic fills one in about half the usual time of a renewal. Cramped, mere cuts would fill it sooner.
#[cfg(not(feature = "cramped"))]
#[test]
fn an_image_is_renewed_before_steady_traffic_has_filled_its_tail() {
    Story::tell(NEVER, async |story| {
        let (copy, long) = (story.copies[1], "x".repeat(64 << 10));
        story.cluster.images.renewal.set(Some(Duration::from_secs(60)));
        story.cluster.world().restart_empty(copy);
        story.until(|| story.counts(copy).written + story.counts(copy).restored > 0).await;
        for write in 0..150 {
            story.toggle("long", &long).await;
            story.cluster.sleep(Duration::from_millis(450)).await;
            assert!(story.image_files(copy).iter().any(|name| name.matches('.').count() == 1), "none at write {write}");
        }
        assert!((3..=7).contains(&story.counts(copy).written), "{:?}", story.counts(copy));
    });
}

/// The stream is small, so it is never synced, and it is compacted all the time.
#[test]
fn a_copy_goes_on_from_its_image_after_a_loss_of_power_that_spares_only_what_was_kept() {
    Story::tell(NEVER, async |story| {
        let copy = story.copies[1];
        story.leave_only_the_standby();
        story.until(|| story.counts(copy).written > 0).await;
        for round in 0..12 {
            for _ in 0..3 * round {
                story.toggle("c", &format!("d{}", story.position.get() % 7)).await;
                story.cluster.sleep(Duration::from_millis(200)).await;
            }
            story.cluster.sleep(Duration::from_secs(1)).await;
            story.cluster.world().kill(copy);
            story.cluster.world().disk(copy).lose_all_that_was_not_kept();
            story.cluster.start(copy);
            story.toggle("a", "b").await;
            story.check_answer().await;
            assert_eq!(story.counts(copy).restored, 1, "in round {round}");
        }
        assert_eq!(story.stops(), [""; 0]);
    });
}

/// The power fails after one more operation on the disk each time, while the copy restores, follows its input and writes images.
#[test_case(|_, _| {}; "alone")]
#[test_case(|world, copy| world.disk(copy).corrupt(); "with a damaged file")]
fn a_loss_of_power_at_any_step_costs_no_right_answer(also: fn(&World, NodeId)) {
    Story::tell(NEVER, async |story| {
        let copy = story.copies[1];
        story.leave_only_the_standby();
        for operations in 0..60 {
            let deaths = story.cluster.world().deaths(copy);
            story.cluster.world().disk(copy).lose_power_after(operations);
            while story.cluster.world().deaths(copy) == deaths {
                story.toggle("c", &format!("d{}", story.position.get() % 7)).await;
                story.cluster.sleep(Duration::from_millis(150)).await;
            }
            story.cluster.world().kill(copy);
            also(&story.cluster.world(), copy);
            story.cluster.start(copy);
            story.toggle("a", "b").await;
            story.check_answer().await;
            // The kernel writes all in the end.
            if operations % 2 == 0 {
                story.until(|| story.counts(copy).written + story.counts(copy).restored > 0).await;
                let files = story.cluster.world().disk(copy).snapshot();
                story.cluster.world().kill(copy);
                story.cluster.world().disk(copy).roll_back(files);
                story.cluster.start(copy);
            }
        }
        super::check(&story.cluster.world());
        let [_, (_, restored), ..] = story.cluster.images.counts();
        assert!(restored >= 20, "only {restored} images were restored");
    });
}

/// Wherever one bit of an image is flipped, or it ends early, it is refused. Without that fault the same files are restored.
#[test]
fn a_copy_goes_on_from_an_image_only_if_that_is_intact() {
    Story::tell(NEVER, async |story| {
        let copy = story.copies[1];
        story.leave_only_the_standby();
        story.until(|| story.counts(copy).written > 0).await;
        story.cluster.world().kill(copy);
        let intact = story.cluster.world().disk(copy).image();
        let is_image = |name: &str| name.starts_with("image.") && name.matches('.').count() == 1;
        const PLACES: usize = 40;
        let faults = (0..PLACES).flat_map(|place| [Some((place, true)), Some((place, false))]);
        for fault in [None].into_iter().chain(faults).chain([None]) {
            let (mut files, mut images) = (intact.clone(), 0);
            for (_, bytes) in files.iter_mut().filter(|(name, _)| is_image(name)) {
                images += 1;
                match fault.map(|(place, is_torn)| ((bytes.len() - 1) * place / (PLACES - 1), is_torn)) {
                    Some((at, true)) => bytes.truncate(at),
                    Some((at, false)) => bytes[at] ^= 1 << (at % 8),
                    None => {}
                }
            }
            story.cluster.world().kill(copy);
            story.cluster.world().disk(copy).restore(files);
            story.cluster.start(copy);
            story.until(|| story.counts(copy).restored + story.counts(copy).written > 0).await;
            let ImageCounts { restored, refused, .. } = story.counts(copy);
            assert_eq!((restored, refused), if fault.is_some() { (0, images) } else { (1, 0) }, "with {fault:?}");
        }
        story.toggle("a", "b").await;
        story.check_answer().await;
        assert_eq!(story.stops(), [""; 0]);
    });
}

#[test]
fn a_corrupt_table_reaches_no_subscriber_through_an_image() {
    Story::tell(NEVER, async |story| {
        story.corrupt(story.copies[1], ["c", "stray"]).await;
        story.leave_only_the_standby();
        story.toggle("x", "c").await;
        story.check_answer().await;
        assert_eq!(story.stops(), [Fatal::WrongImage.to_string()]);
    });
}

#[test]
fn an_audit_heals_a_corruption_that_shows_in_no_output() {
    Story::tell(Duration::from_secs(90), async |story| {
        let standby = story.copies[1];
        story.corrupt(standby, ["p", "stray"]).await;
        assert_eq!(story.counts(standby).audits, 0, "the story no longer comes to its point");
        for _ in 0..4 {
            fail_on_timeout(&story.cluster, "the story does not go on");
            story.cluster.sleep(Duration::from_secs(50)).await;
            story.cluster.world().restart(standby);
        }
        story.leave_only_the_standby();
        story.toggle("x", "p").await;
        story.check_answer().await;
        assert_eq!(story.stops(), [""; 0]);
    });
}

/// The corrupt count would show once a link to `p` comes. The copy is the only one, and is read and written to throughout.
#[test_case(0, has_room; "a first copy")]
#[test_case(1, has_room; "a standby that is read")]
#[test_case(0, lacks_room; "a first copy without the memory")]
fn a_restart_from_an_image_heals_a_corruption_that_shows_in_no_output(copy: usize, room: fn(u64) -> Room) {
    Story::tell_with((NEVER, Duration::from_secs(1), room), async |story| {
        let (copy, other) = (story.copies[copy], story.copies[1 - copy]);
        story.corrupt(copy, ["p", "stray"]).await;
        story.cluster.world().kill(other);
        story.cluster.world().restart(copy);
        story.check_answer().await;
        // Without a pause, so that some rows are left for the audit's last round.
        let end = story.cluster.now() + Duration::from_secs(3);
        while story.counts(copy).audits == 0 && story.cluster.now() < end {
            story.toggle("c", &format!("d{}", story.position.get() % 7)).await;
        }
        for round in 0..80 {
            story.toggle("c", &format!("d{}", round % 7)).await;
            story.check_answer().await;
            story.cluster.sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(story.counts(copy).restored, 1, "the story no longer comes to its point");
        story.toggle("x", "p").await;
        story.check_answer().await;

        // Nor may an image of the old tables bring it back.
        story.cluster.world().restart(copy);
        story.toggle("y", "p").await;
        story.check_answer().await;
        assert_eq!(story.stops(), [""; 0]);
    });
}

#[test]
fn a_first_copy_that_never_restarts_is_audited_too() {
    Story::tell(Duration::from_secs(50), async |story| {
        story.cluster.world().kill(story.copies[1]);
        story.corrupt(story.copies[0], ["p", "stray"]).await;
        assert_eq!(story.counts(story.copies[0]).audits, 0, "the story no longer comes to its point");
        story.cluster.sleep(Duration::from_secs(101)).await;
        story.toggle("x", "p").await;
        story.check_answer().await;
        assert_eq!(story.stops(), [""; 0]);
    });
}

#[test]
fn an_audit_discards_a_stream_that_a_corrupt_table_has_spoilt() {
    Story::tell(Duration::from_secs(50), async |story| {
        story.corrupt(story.copies[1], ["p", "stray"]).await;
        story.toggle("x", "p").await;
        story.until(|| !story.stops().is_empty()).await;
        assert_eq!(story.stops(), [Fatal::WrongStream.to_string()]);
        story.leave_only_the_standby();
        story
            .cluster
            .nodes()
            .into_iter()
            .filter(|&node| story.cluster.node(node).kind.shards().is_some())
            .for_each(|evaluator| story.cluster.world().restart_empty(evaluator));
        story.toggle("a", "b").await;
        story.check_answer().await;
    });
}

#[test]
fn a_disk_that_is_short_of_room_costs_only_the_image() {
    Story::tell(NEVER, async |story| {
        let copy = story.copies[1];
        story.leave_only_the_standby();
        story.until(|| !story.image_files(copy).is_empty()).await;
        story.cluster.world().disk(copy).limit_free_bytes(Some(100_000));
        story.until(|| story.image_files(copy).is_empty()).await;
        for _ in 0..20 {
            story.toggle("a", "b").await;
            story.check_answer().await;
            story.cluster.sleep(Duration::from_millis(500)).await;
        }
        assert_eq!((story.image_files(copy), story.stops()), (Vec::new(), Vec::new()));
        story.cluster.world().disk(copy).limit_free_bytes(None);
        story.until(|| !story.image_files(copy).is_empty()).await;
    });
}

/// The first copies of the program and of the evaluator lose their disks. After one more step each time, one side of a transfer fails.
#[test_case(|_, _, _| {}; "with no fault")]
#[test_case(|world, receiver, _| world.cut_power(receiver); "as the receiver loses power")]
#[test_case(|world, _, donor| world.restart(donor); "as the donor is killed")]
#[test_case(|world, _, donor| world.disk(donor).corrupt(); "as the donor is damaged")]
fn a_copy_that_starts_empty_goes_on_from_the_files_of_its_twin(fault: fn(&mut World, NodeId, NodeId)) {
    Story::tell(NEVER, async |story| {
        let (cluster, mut fetched) = (&story.cluster, 0);
        let is_evaluator = |node: &NodeId| cluster.node(*node).kind.shards().is_some();
        let evaluators = Vec::from_iter(cluster.nodes().into_iter().filter(is_evaluator));
        let pairs = Vec::from_iter(story.copies.chunks(2).chain(evaluators.chunks(2)));
        for round in 0..12 {
            story.toggle("c", &format!("d{}", round % 5)).await;
            cluster.sleep(3 * RETENTION).await;
            story.toggle("a", "b").await;
            pairs.iter().for_each(|pair| cluster.world().restart_empty(pair[0]));
            cluster.sleep(Duration::from_micros(150 * round)).await;
            pairs.iter().for_each(|pair| fault(&mut cluster.world(), pair[0], pair[1]));
            pairs.iter().for_each(|pair| cluster.start(pair[0]));
            cluster.sleep(RETENTION).await;
            let has_fetched =
                |pair: &&&[NodeId]| cluster.world().disk(pair[0]).list().unwrap().contains(&"fetched".into());
            fetched += pairs.iter().filter(has_fetched).count();

            pairs.iter().for_each(|pair| cluster.world().kill(pair[1]));
            story.toggle("z", "b").await;
            story.check_answer().await;
            pairs.iter().for_each(|pair| cluster.start(pair[1]));
        }
        super::check(&cluster.world());
        assert!(fetched > 3 * pairs.len(), "only {fetched} folders were fetched");
    });
}
