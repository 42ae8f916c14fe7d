use cutwater_runtime::{Event, Fatal, Role, simulated::World};

use super::*;

const EPOCH: Epoch = Epoch { began: 1, nonce: 1 };
const FRONTIER: Frontier = Some((EPOCH, Cut(1)));
const AHEAD: Option<Extent> = Some(Extent { epoch: EPOCH, since: Cut(0), upper: Cut(2) });

pub(crate) struct IdleRole;

impl Role for IdleRole {
    fn handle(&mut self, _: &mut dyn Io, _: Link, _: Event) -> Result<(), Fatal> {
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(Instant::NEVER)
    }
}

fn following(copies: Vec<NodeId>) -> Follower {
    let (publisher, names) = (Publisher::Program(cutwater_topology::ProgramId(0)), vec![String::new(); copies.len()]);
    Follower::new(Input { publisher, copies, names, selections: Vec::new(), standby: false, slack: Duration::ZERO })
}

/// How long a follower stays with a copy that falls silent after cuts at this interval, while the other goes on.
fn stays_for(interval: Duration, is_in_storm: bool) -> Duration {
    let mut world = World::new(0);
    let [reader, copies @ ..] = ["reader", "first", "second"].map(|name| world.add(name, |_| Ok(IdleRole)));
    let mut follower = following(copies.into());
    world.with(copies[0], |_: &mut IdleRole, io| io.claim_cores(is_in_storm));
    world.with(reader, |_: &mut IdleRole, io| follower.resubscribe(io, FRONTIER));
    for _ in 0..3 {
        world.run_for(interval);
        world.with(reader, |_: &mut IdleRole, io| follower.on_frame(io.now(), 0, false));
    }
    let silent_since = world.now();
    let mut failovers = |_: &mut IdleRole, io: &mut dyn Io| {
        follower.poll(io, FRONTIER, true);
        if follower.copies[1].probed.is_some() {
            follower.on_extent(io.now(), 1, AHEAD, FRONTIER);
        }
        follower.resubscribe(io, FRONTIER)
    };
    while !world.with(reader, &mut failovers) {
        world.run_for(Duration::from_millis(10));
    }
    world.now() - silent_since
}

#[test]
fn a_silent_copy_is_left_sooner_if_its_cuts_were_flowing() {
    assert_eq!(stays_for(SHORT_TIMEOUT.silence / 2, false), SHORT_TIMEOUT.silence + SHORT_TIMEOUT.grace);
    assert_eq!(stays_for(SHORT_TIMEOUT.silence * 2, false), NORMAL_TIMEOUT.silence + NORMAL_TIMEOUT.grace);
}

#[test]
fn a_silent_copy_is_left_a_little_later_in_a_storm() {
    let [calm, storm] = [false, true].map(|is_in_storm| stays_for(SHORT_TIMEOUT.silence / 2, is_in_storm));
    assert_eq!(storm, calm + 2 * cutwater_runtime::slack::SLACK);
}

/// The tenths of a second for which a reader on a crowded host stays with a copy that has no more cuts, while the other has.
fn stays_when_crowded(is_of_standby: bool, is_answering: bool) -> u128 {
    let mut world = World::new(0);
    let [reader, copies @ ..] = ["reader", "first", "second"].map(|name| world.add(name, |_| Ok(IdleRole)));
    let mut follower = Follower { is_of_standby, ..following(copies.into()) };
    let mut step = |_: &mut IdleRole, io: &mut dyn Io| {
        io.renew_slack();
        follower.resubscribe(io, FRONTIER);
        follower.poll(io, FRONTIER, true);
        for copy in usize::from(!is_answering)..2 {
            if follower.copies[copy].probed.is_some() {
                follower.on_extent(io.now(), copy, AHEAD, FRONTIER);
            }
        }
        follower.current
    };
    while world.with(reader, &mut step) == 0 {
        world.run_for(Duration::from_millis(10));
    }
    world.now().as_millis() / 100
}

#[test]
fn on_crowded_hosts_only_a_standby_stays_longer_with_a_copy_that_answers() {
    assert_eq!([false, true].map(|is_answering| stays_when_crowded(false, is_answering)), [7, 7]);
    assert_eq!([false, true].map(|is_answering| stays_when_crowded(true, is_answering)), [8, 27]);
}

impl Role for crate::Outlet {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        let is_wake =
            matches!(&event, Event::Received(it) if matches!(cutwater_runtime::decode(it), Ok(Request::Wake)));
        if is_wake { self.handle(io, link, event) } else { Ok(()) }
    }

    fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(Instant::NEVER)
    }
}

/// Whether the second copy counts as read, a second after the cuts have stopped at both.
fn wakes(is_first_answering: bool, is_unread_standby: bool) -> bool {
    let mut world = World::new(0);
    let reader = world.add("reader", |_| Ok(IdleRole));
    let copies = ["first", "second"].map(|name| world.add(name, |_| Ok(crate::Outlet::default())));
    let mut follower = Follower { is_of_standby: is_unread_standby, ..following(copies.into()) };
    for step in 0..100 {
        world.with(reader, |_: &mut IdleRole, io| {
            follower.resubscribe(io, FRONTIER);
            (step < 3).then(|| follower.on_frame(io.now(), 0, false));
            for copy in usize::from(!is_first_answering)..2 {
                follower.on_extent(io.now(), copy, None, FRONTIER);
            }
            follower.poll(io, FRONTIER, true);
        });
        world.run_for(Duration::from_millis(10));
    }
    world.with(copies[1], |outlet: &mut crate::Outlet, io| outlet.is_read(io.now()))
}

#[test]
fn a_standby_is_woken_only_by_a_reader_that_is_waited_for_and_cannot_reach_the_first_copy() {
    assert_eq!([wakes(false, false), wakes(true, false), wakes(false, true)], [true, false, false]);
}

/// The seconds of a minute in which a follower fails over, given how many milliseconds late the first copy is at
/// each millisecond. There is a cut in every 20.
fn failovers(delay: impl Fn(u64) -> u64) -> Vec<u64> {
    let mut world = World::new(0);
    let [reader, copies @ ..] = ["reader", "first", "second"].map(|name| world.add(name, |_| Ok(IdleRole)));
    let (mut follower, mut cut, mut failovers) = (following(copies.into()), Cut(0), Vec::new());
    world.with(reader, |_: &mut IdleRole, io| follower.resubscribe(io, FRONTIER));
    for now in (0..60_000u64).step_by(5) {
        let sent = |copy| if copy == 0 { now.saturating_sub(delay(now)) } else { now };
        world.with(reader, |_: &mut IdleRole, io| {
            if Cut(sent(follower.current) / 20) > cut {
                cut = Cut(sent(follower.current) / 20);
                follower.on_frame(io.now(), 0, false);
            }
            let frontier = Some((EPOCH, cut));
            for copy in 0..2 {
                let answered = Instant::START + Duration::from_millis(sent(copy));
                if follower.copies[copy].probed.is_some_and(|probed| probed <= answered) {
                    let extent = Extent { epoch: EPOCH, since: Cut(0), upper: Cut(sent(copy) / 20) };
                    follower.on_extent(io.now(), copy, Some(extent), frontier);
                }
            }
            failovers.extend(follower.resubscribe(io, frontier).then_some(now / 1000));
            follower.poll(io, frontier, true);
        });
        world.run_for(Duration::from_millis(5));
    }
    failovers
}

#[test]
fn a_copy_that_is_always_late_is_left_once_and_returned_to_when_it_no_longer_is() {
    assert_eq!(failovers(|now| if (10_000..40_000).contains(&now) { 150 } else { 0 }), [10, 40]);
    // This one falls behind too gradually ever to be silent.
    assert!(matches!(failovers(|now| (now / 50).min(120))[..], [3..10]));
    assert!(failovers(|_| 30).is_empty());
}

#[test]
fn a_copy_that_often_stalls_is_returned_to_ever_more_rarely() {
    let failovers = failovers(|now| if now > 1000 && now % 180 < 150 { now % 180 } else { 0 });
    assert!(failovers.len() % 2 == 1 && failovers.iter().all(|&second| second < 10), "{failovers:?}");
}

#[test]
fn copies_that_both_take_long_over_a_cut_are_in_the_end_given_the_time() {
    const FILTERING: Duration = Duration::from_secs(5);
    let mut world = World::new(0);
    let [reader, copies @ ..] = ["reader", "first", "second"].map(|name| world.add(name, |_| Ok(IdleRole)));
    let mut follower = following(copies.into());
    let began = world.now();
    let mut subscribed = began;
    while world.now() - subscribed < FILTERING {
        assert!(world.now() - began < 5 * FILTERING, "it keeps changing copies");
        world.run_for(NORMAL_TIMEOUT.silence);
        let moved = world.with(reader, |_: &mut IdleRole, io| {
            for copy in 0..2 {
                follower.on_extent(io.now(), copy, AHEAD, FRONTIER);
            }
            follower.resubscribe(io, FRONTIER)
        });
        subscribed = if moved { world.now() } else { subscribed };
    }
}

/// Answers each message with one that must take its turn, and counts the links that are closed.
#[derive(Default)]
struct Bulky {
    closed: usize,
}

impl Role for Bulky {
    fn handle(&mut self, io: &mut dyn Io, link: Link, event: Event) -> Result<(), Fatal> {
        match event {
            Event::Received(message) if message[..] == *b"more" => io.send_bytes(link, &[0; 64 << 10]),
            Event::Received(_) => {}
            Event::Closed => self.closed += 1,
        }
        Ok(())
    }

    fn poll(&mut self, _: &mut dyn Io) -> Result<Instant, Fatal> {
        Ok(Instant::NEVER)
    }
}

/// The second in which a follower leaves a copy that sends it nothing more, and whether it closes the link. Another stream of
/// that copy has its turns for so many seconds.
fn leaves_beside_turns(is_mid_cut: bool, seconds: u64) -> (u64, bool) {
    let mut world = World::new(0);
    let reader = world.add("reader", |_| Ok(IdleRole));
    let copies = ["first", "second"].map(|name| world.add(name, |_| Ok(Bulky::default())));
    let mut follower = following(copies.into());
    let other = world.with(reader, |_: &mut IdleRole, io| {
        follower.resubscribe(io, FRONTIER);
        follower.on_frame(io.now(), SMALL_CUT_BYTES, is_mid_cut);
        io.connect(copies[0], Service::Stream)
    });
    while follower.current == 0 {
        world.run_for(Duration::from_millis(10));
        let has_turn = world.now().as_secs() < seconds;
        world.with(reader, |_: &mut IdleRole, io| {
            has_turn.then(|| io.send_bytes(other, b"more"));
            follower.poll(io, FRONTIER, true);
            if follower.copies[1].probed.is_some() {
                follower.on_extent(io.now(), 1, AHEAD, FRONTIER);
            }
            follower.resubscribe(io, FRONTIER);
        });
    }
    let second = world.now().as_secs();
    world.run_for(Duration::from_millis(100));
    (second, world.role::<Bulky>(copies[0]).closed > 0)
}

#[test]
fn a_stream_that_waits_for_its_next_turn_stays_until_the_turns_stop() {
    assert_eq!([0, 5].map(|seconds| leaves_beside_turns(true, seconds).0), [0, 5]);
}

#[test]
fn a_stream_that_leaves_before_its_first_turn_drops_what_is_queued_for_it() {
    assert_eq!([0, 5].map(|seconds| leaves_beside_turns(false, seconds)), [(0, false), (0, true)]);
}
