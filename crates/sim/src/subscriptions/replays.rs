//! A reader that keeps no cursor: it applies each event, acknowledges few, and replays from there. Snapshots are ordered meanwhile.
//!
//! Whenever it comes further than it has ever been, it must have just the answers of that cut. With `hold_above` it gets no large diff
//! but those that it has released, some of them late, and an ordered snapshot is of the order's own cut.

use cutwater_gateway::Replay;
use cutwater_protocol::watch::PieceKind;

use super::*;

#[test]
fn a_replay_ends_with_the_queries_and_answers_of_its_cut() {
    tell_stories(false);
}

#[test]
fn nothing_gets_round_a_hold_in_a_replay() {
    tell_stories(true);
}

fn tell_stories(holds: bool) {
    let first = std::env::var("SEED").map_or(0, |seed| seed.parse().expect("a number"));
    let mut snapshots = 0;
    for seed in first..first + SEEDS {
        println!("seed {seed}");
        let (cluster, rng, count) = (&start(seed), &mut Rng::with_seed(seed), &mut snapshots);
        cluster.limit.set((4 * DURATION, "a replay does not catch up"));
        cluster.block_on(async {
            let (epoch, (members, seen)) = (status(cluster).await.epoch, Default::default());
            let story = &Story { cluster, epoch, holds, members, seen };
            story.define(rng, None, None).await;
            let readers = [task(story.replay(rng.fork(), count)), task(story.order(rng.fork()))];
            let others =
                [task(story.write(rng.fork())), task(story.change(rng.fork(), false)), task(story.restart(rng.fork()))];
            join_all(readers.into_iter().chain(others).chain([task(story.note_members())])).await;
            story.check_queries();
        });
    }
    assert!(snapshots > SEEDS, "too few diffs have given way to a snapshot");
}

impl Story<'_> {
    async fn order(&self, mut rng: Rng) {
        while self.pause(&mut rng, 120_000).await {
            retry(self.cluster, &mut rng, Request::ChangeSubscription(name(), Action::OrderSnapshot)).await;
            if self.holds {
                self.check_order(&mut rng).await;
            }
        }
    }

    /// Asks for the snapshot that is ordered, a little later. That may be refused, but is of no other cut.
    async fn check_order(&self, rng: &mut Rng) {
        self.pause(rng, 5000).await;
        let reply = ask(self.cluster, Request::Subscriptions(Question::Lookup(name()))).await;
        let Reply::Subscriptions(Outcome::Found(record)) = reply else { panic!("{reply:?}") };
        let Some(order) = record.summary.snapshot_order else { return };
        let Request::Watch(plain) = watch("t", WatchStart::Ordered) else { unreachable!() };
        let reading = Reading { name: name().1, lease: None, renews: None, watched: None };
        let request = Request::ReadSubscription(Watch { queries: Vec::new(), ..plain }, reading.into());
        let exchange = Exchange::open(self.cluster, rng, request);
        let at = loop {
            match exchange.next(Duration::MAX).await.expect("no deadline") {
                Reply::Piece(at, _) => break at,
                Reply::Opened(_) | Reply::Queries(_) | Reply::Sources(_) => {}
                reply => return assert!(is_inconclusive(&reply) || code(&reply) == Some(ErrorCode::CursorGone)),
            }
        };
        let reply = ask(self.cluster, Request::Cuts { from: at.cut.previous(), limit: 1 }).await;
        let Reply::Cuts(cuts) = reply else { panic!("{reply:?}") };
        let is_late = cuts.iter().any(|(cut, vector)| *cut < at.cut && vector.registry() >= order);
        assert!(!is_late, "the snapshot at cut {} is later than its order", at.cut);
    }

    /// Counts the `snapshots` that come to a stream which has resumed.
    async fn replay(&self, mut rng: Rng, snapshots: &mut u64) {
        let (mut answers, mut is_acknowledged, mut last) = (Answers::default(), false, None);
        let mut shown = BTreeSet::new();
        loop {
            if !self.pause(&mut rng, 25_000).await && last.is_none() {
                last = Some(status(self.cluster).await.cut);
            }
            let begin = if is_acknowledged { WatchStart::Acked } else { WatchStart::Snapshot { at_least: Vec::new() } };
            let Request::Watch(plain) = watch("t", begin) else { unreachable!() };
            let progress = Duration::from_millis(rng.u64(10..300));
            let replay = if rng.bool() { Replay::Asked } else { Replay::Presumed };
            let watch = Watch { queries: Vec::new(), notices: true, replay, progress, ..plain };
            let reading = Reading { name: name().1, lease: None, renews: None, watched: None };
            let exchange = Exchange::open(self.cluster, &mut rng, Request::ReadSubscription(watch, reading.into()));
            let (mut change, mut pieces) = (None, Vec::new());
            for _ in 0..rng.u8(2..) {
                match exchange.next(Duration::MAX).await.expect("no deadline") {
                    Reply::Queries(next) => change = Some(next),
                    Reply::Notice(notice) if notice.code == "held" => {
                        let (after, through) = (None, Cut(notice.since_cut));
                        shown.insert((through, notice.rows.expect("a held diff has rows")));
                        if self.holds && last.is_none() && rng.u8(..16) == 0 {
                            self.cluster.sleep(2 * RETENTION).await;
                        }
                        let release = Action::ReleaseOnly(Release { epoch: self.epoch, after, through });
                        ask(self.cluster, Request::ChangeSubscription(name(), release)).await;
                    }
                    Reply::Opened(_) | Reply::Sources(_) | Reply::Notice(_) => {}
                    Reply::Piece(at, piece) => {
                        exchange.credit(piece.weight());
                        let Piece { last: true, kind, .. } = *pieces.push_mut(piece) else { continue };
                        *snapshots += u64::from(is_acknowledged && kind == PieceKind::Snapshot);
                        let rows = RowRun::join(pieces.clone()).into_iter().map(|(.., rows)| rows.len() as u64).sum();
                        let is_large = self.holds && kind != PieceKind::Snapshot && rows > HOLD_ABOVE;
                        assert!(!is_large || shown.contains(&(at.cut, rows)), "cut {} was not held", at.cut);
                        let change = change.as_mut().expect("queries come first");
                        // Such a diff may leave the rows wrong until its snapshot, and to acknowledge it changes nothing.
                        let is_provisional = at.cursor.ends_with("provisional");
                        if answers.reapply(&at, change, std::mem::take(&mut pieces), is_provisional) {
                            self.seen
                                .borrow_mut()
                                .insert((at.vector.registry(), answers.rows.keys().cloned().collect()));
                        }
                        if is_provisional {
                            continue;
                        } else if last.is_some_and(|last| at.cut >= last) {
                            return;
                        }
                        is_acknowledged |= rng.u8(..16) == 0 && self.acknowledge(&mut rng, &at).await;
                    }
                    reply => {
                        assert!(is_inconclusive(&reply), "{reply:?}");
                        break;
                    }
                }
            }
        }
    }
}

impl Answers {
    /// Applies an event that it may have had before. Returns whether it has had none of a later cut since its last snapshot.
    fn reapply(
        &mut self,
        at: &Arc<EventHeader>,
        change: &mut QueryChange,
        pieces: Vec<Piece>,
        is_provisional: bool,
    ) -> bool {
        if pieces[0].kind == PieceKind::Snapshot {
            *self = Answers::default();
        }
        change.removed.drain(..).for_each(|name| drop(self.rows.remove(&name)));
        change.names.iter().for_each(|name| _ = self.rows.entry(name.clone()).or_default());
        for (query, sign, rows) in RowRun::join(pieces) {
            let answer = self.rows.get_mut(&change.names[query]).expect("it has just been made");
            for row in rows.iter().map(|(_, row)| owned(row)) {
                _ = if sign == Sign::Insert { answer.insert(row) } else { answer.remove(&row) };
            }
        }
        if self.at.as_ref().is_some_and(|furthest| at.cut < furthest.cut) {
            return false;
        }
        self.at = Some(at.clone());
        if is_provisional {
            return false;
        }
        let position = symbol(&at.vector.position(SOURCE).0.to_string());
        for (name, answer) in self.rows.iter().filter(|_| at.vector.position(SOURCE).0 > 0) {
            assert_eq!(*answer, [vec![symbol(name), position.clone()]].into(), "after a replay, at cut {}", at.cut);
        }
        true
    }
}
