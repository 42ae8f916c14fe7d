use super::*;
use crate::kafka::headers::{Content, Header, Scan};

const PARTITIONS: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Entry {
    Plain,
    Of(usize),
    Marker(usize),
}

/// Kafka and a feed, in which every step is taken on one partition at a time.
struct Model {
    logs: [Vec<Entry>; PARTITIONS],
    /// The open transaction of each producer.
    open: [usize; 2],
    transactions: usize,
    /// Markers that are on their way.
    markers: Vec<(usize, usize)>,
    boundaries: Boundaries<()>,
    /// The part of a horizon that has been looked up. The feed reads nothing meanwhile.
    horizon: Offsets,
    committed: Offsets,
}

fn partition(number: usize) -> Partition {
    Partition { topic: "vms".into(), number: number as i32 }
}

impl Model {
    fn new() -> Model {
        Model {
            logs: Default::default(),
            open: [0, 1],
            transactions: 2,
            markers: Vec::new(),
            boundaries: Boundaries::new(Offsets::new(), Offsets::new(), false),
            horizon: Offsets::new(),
            committed: Offsets::new(),
        }
    }

    fn end_transaction(&mut self, producer: usize) {
        let ended = mem::replace(&mut self.open[producer], self.transactions);
        self.transactions += 1;
        let touched = (0..PARTITIONS).filter(|&it| self.logs[it].contains(&Entry::Of(ended)));
        self.markers.extend(touched.map(|it| (it, ended)));
    }

    fn write_marker(&mut self, choice: usize) {
        if !self.markers.is_empty() {
            let (number, transaction) = self.markers.remove(choice % self.markers.len());
            self.logs[number].push(Entry::Marker(transaction));
        }
    }

    fn read(&mut self, number: usize) {
        let (log, partition) = (&self.logs[number], partition(number));
        let offset = offset_in(self.boundaries.read(), &partition);
        match log.get(offset as usize).filter(|_| self.horizon.is_empty()) {
            None => {}
            Some(Entry::Of(transaction)) if !log.contains(&Entry::Marker(*transaction)) => {}
            Some(Entry::Marker(_)) => self.boundaries.pass_over(&partition, offset + 1),
            Some(_) => self.boundaries.receive(Record { partition, offset, transaction_end: None, content: () }, 0),
        }
    }

    fn look_up_and_commit(&mut self) {
        if self.boundaries.wants_seal() {
            let next = self.horizon.len();
            self.horizon.insert(partition(next), self.logs[next].len() as i64);
        }
        if self.horizon.len() == PARTITIONS {
            self.boundaries.seal(mem::take(&mut self.horizon), |_| false);
        }
        if let Some(batch) = self.boundaries.release().filter(|batch| self.boundaries.is_boundary(&batch.ends)) {
            self.committed = batch.ends;
        }
    }

    fn run_feed(&mut self, steps: usize) {
        for _ in 0..steps {
            (0..PARTITIONS * 4).for_each(|it| self.read(it % PARTITIONS));
            (0..PARTITIONS).for_each(|_| self.look_up_and_commit());
        }
    }

    fn committed(&self, number: usize) -> usize {
        offset_in(&self.committed, &partition(number)) as usize
    }

    fn is_whole(&self) -> bool {
        let taken = (0..PARTITIONS).flat_map(|it| &self.logs[it][..self.committed(it)]);
        let is_left = |entry| (0..PARTITIONS).any(|it| self.logs[it][self.committed(it)..].contains(entry));
        !taken.filter(|entry| matches!(entry, Entry::Of(_))).any(is_left)
    }
}

#[test]
fn no_boundary_is_within_a_transaction_and_there_is_one_once_all_have_ended() {
    for seed in 1..=2000_u64 {
        let (mut model, mut state) = (Model::new(), seed);
        let mut below = |bound: usize| {
            state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (state >> 33) as usize % bound
        };
        for _ in 0..300 {
            match below(30) {
                0 => model.logs[below(PARTITIONS)].push(Entry::Plain),
                1..3 => model.logs[below(PARTITIONS)].push(Entry::Of(model.open[below(2)])),
                3..6 => model.end_transaction(below(2)),
                6..10 => model.write_marker(below(10)),
                10..20 => model.read(below(PARTITIONS)),
                _ => model.look_up_and_commit(),
            }
            assert!(model.is_whole(), "seed {seed}");
        }
        (0..2).for_each(|producer| model.end_transaction(producer));
        (0..model.markers.len()).for_each(|_| model.write_marker(0));
        model.run_feed(30);
        assert!((0..PARTITIONS).all(|it| model.committed(it) == model.logs[it].len()), "seed {seed}");
    }
}

#[test]
fn a_gap_in_a_compacted_topic_is_no_boundary_before_its_horizon() {
    let mut boundaries = Boundaries::<()>::new(Offsets::new(), Offsets::new(), false);
    let horizon = Offsets::from([(partition(0), 100)]);
    boundaries.pass_over(&partition(0), 10);
    boundaries.seal(horizon.clone(), |_| true);
    let batch = boundaries.release().unwrap();
    assert!(!boundaries.is_boundary(&batch.ends) && boundaries.is_boundary(&horizon));
}

#[test]
fn plain_records_that_never_pause_do_not_hold_a_transaction_up() {
    let mut model = Model::new();
    (0..2).for_each(|number| model.logs[number].push(Entry::Of(0)));
    model.end_transaction(0);
    (0..2).for_each(|_| model.write_marker(0));
    for _ in 0..10 {
        (0..PARTITIONS * 4).for_each(|it| model.read(it % PARTITIONS));
        model.logs.iter_mut().for_each(|log| log.push(Entry::Plain));
        (0..PARTITIONS).for_each(|_| model.look_up_and_commit());
    }
    assert!((0..PARTITIONS).all(|it| model.committed(it) > 2));
}

/// An offset of a partition in which all transactions have ended.
struct Slot {
    content: Content,
    /// That of a committed record. A plain one is a transaction by itself.
    transaction: Option<usize>,
    is_removed: bool,
}

/// Three producers, whose transactions may be empty or abort, among plain records.
fn random_partition(random: &mut fastrand::Rng, is_compacted: bool) -> Vec<Slot> {
    let (mut log, mut open) = (Vec::<Slot>::new(), [const { Vec::<usize>::new() }; 3]);
    let steps = Vec::from_iter((0..40).map(|_| (random.usize(..3), random.u8(..6))));
    for (number, step) in steps.into_iter().chain((0..3).map(|number| (number, 3))) {
        let (producer, offset) = (number as i64, log.len());
        let content = match step {
            0 => Content::Plain,
            1 | 2 => Content::Transactional { producer },
            _ => Content::Marker { producer, aborts: step == 5 },
        };
        match content {
            Content::Transactional { .. } => open[number].push(offset),
            Content::Marker { aborts, .. } => {
                open[number].drain(..).for_each(|it| log[it].transaction = (!aborts).then_some(offset));
            }
            _ => {}
        }
        let is_removed = is_compacted && step < 3 && random.u8(..12) == 0;
        log.push(Slot { content, transaction: (step == 0).then_some(offset), is_removed });
    }
    log
}

/// The offsets after a record at which a feed that needs every boundary commits. It reads the log in random pieces.
fn commits(log: &[Slot], splits_transactions: bool, random: &mut fastrand::Rng) -> Vec<usize> {
    let (mut boundaries, mut scan) =
        (Boundaries::new(Offsets::new(), Offsets::new(), splits_transactions), Scan::default());
    let (at, mut commits) = (|offset| Offsets::from([(partition(0), offset)]), Vec::new());
    for (offset, slot) in (0..).zip(log) {
        if slot.transaction.is_some() && !slot.is_removed {
            boundaries.receive(Record { partition: partition(0), offset, transaction_end: None, content: () }, 0);
        } else {
            boundaries.pass_over(&partition(0), offset + 1);
        }
        while offset + 1 == log.len() as i64 || random.u8(..3) == 0 {
            if boundaries.wants_seal() {
                boundaries.seal(at(log.len() as i64), |_| true);
            }
            let mut fetch = |from| {
                let kept = (0..).zip(log).filter(|(offset, slot)| *offset >= from && !slot.is_removed);
                let headers = kept.map(|(offset, slot)| Header { offsets: offset..offset + 1, content: slot.content });
                Ok(headers.take(random.usize(1..9)).collect())
            };
            boundaries.inspect(true, |_, offsets| scan.spans(offsets, &mut fetch)).unwrap();
            let Some(batch) = boundaries.release() else { break };
            for Record { partition, offset, transaction_end, .. } in batch.records {
                transaction_end.inspect(|&end| boundaries.require(&partition, end));
                commits.extend(boundaries.is_boundary(&at(offset + 1)).then_some(offset as usize + 1));
            }
        }
    }
    assert!(boundaries.is_settled(&at(log.len() as i64)));
    commits
}

#[test]
fn inspection_finds_exactly_the_boundaries_of_one_partition_and_none_after_a_removed_record() {
    for seed in 0..4000 {
        let (mut random, is_compacted, splits_transactions) =
            (fastrand::Rng::with_seed(seed), seed % 2 == 1, seed % 4 > 1);
        let log = random_partition(&mut random, is_compacted);
        let is_boundary = |&offset: &usize| {
            let (before, after) = log.split_at(offset);
            let goes_on =
                |slot: &Slot| slot.transaction.is_some() && after.iter().any(|it| it.transaction == slot.transaction);
            let is_intact = !before.iter().any(|slot| slot.is_removed && slot.transaction.is_some());
            log[offset - 1].transaction.is_some() && is_intact && (splits_transactions || !before.iter().any(goes_on))
        };
        let (expected, commits) =
            (Vec::from_iter((1..log.len()).filter(is_boundary)), commits(&log, splits_transactions, &mut random));
        if log.iter().any(|slot| slot.is_removed) {
            assert!(commits.iter().all(is_boundary), "seed {seed}: {commits:?} are not all in {expected:?}");
        } else {
            assert_eq!(commits, expected, "seed {seed}");
        }
    }
}
