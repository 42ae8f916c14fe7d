//! An inlet, against frames that are written by hand.

use cutwater_protocol::BranchId;
use cutwater_rows::{Changes, Row, Sign};
use cutwater_runtime::simulated::World;

use super::*;
use crate::{Extent, follower::tests::IdleRole};

const EPOCH: Epoch = Epoch { began: 1, nonce: 1 };

/// The lineage whose branches begin at these cuts.
fn branches(firsts: &[u64]) -> Lineage {
    let mut lineage = Lineage::default();
    firsts.iter().for_each(|&first| lineage.push(Cut(first), BranchId(first)));
    lineage
}

fn lineage(firsts: &[u64]) -> Frame {
    Frame::Lineage(EPOCH, branches(firsts))
}

fn progress(upper: u64) -> Frame {
    Frame::Progress { upper: Cut(upper), floor: Cut(0) }
}

/// An inlet that has had cut 9 of a branch that began at cut 5, and then these frames; `None` if they stop it.
fn inlet_after(frames: impl IntoIterator<Item = Frame>) -> Option<Inlet> {
    made_inlet_after(Inlet::new, frames)
}

fn made_inlet_after(make: fn(Vec<Input>) -> Inlet, frames: impl IntoIterator<Item = Frame>) -> Option<Inlet> {
    let mut world = World::new(0);
    let [publisher, reader] = ["publisher", "reader"].map(|name| world.add(name, |_| Ok(IdleRole)));
    world.with(reader, |_: &mut IdleRole, io| {
        let mut inlet = make(vec![Input {
            publisher: Publisher::Cuts,
            copies: vec![publisher],
            names: vec![String::new()],
            selections: Vec::new(),
            slack: Duration::ZERO,
            standby: false,
        }]);
        inlet.poll(io);
        let link = inlet.followers[0].subscription().unwrap();
        let earlier = [Frame::Begin { epoch: EPOCH, since: Cut(1), at: Cut(1) }, lineage(&[1, 5]), progress(9)];
        let mut frames = earlier.into_iter().chain(frames).map(|frame| postcard::to_allocvec(&frame).unwrap());
        frames.all(|frame| inlet.handle(io, link, Event::Received(frame.into())).is_ok()).then_some(inlet)
    })
}

fn goes_on(frames: impl IntoIterator<Item = Frame>) -> bool {
    inlet_after(frames).is_some()
}

#[test]
fn two_inlets_of_one_stream_must_agree_on_whether_a_cut_is_in_a_gap() {
    let finished = inlet_after([progress(11)]).unwrap();
    let [in_gap, too] = [(); 2].map(|()| {
        inlet_after([Frame::Rows(Chunk::marking(Cut(10), &Marks::default(), &Marks::All).unwrap()), progress(11)])
            .unwrap()
    });
    assert!(finished.check_gaps_against(&in_gap, Cut(9)).is_ok() && too.check_gaps_against(&in_gap, Cut(11)).is_ok());
    assert!(
        finished.check_gaps_against(&in_gap, Cut(11)).is_err()
            && in_gap.check_gaps_against(&finished, Cut(11)).is_err()
    );
}

#[test]
fn a_reader_that_adds_up_its_snapshot_gets_large_cuts_as_they_came() {
    let row = Row::encode(["a".repeat(1 << 20).as_str().into()]);
    let rows = |cut, sign| {
        let changes = Changes::from_iter([(sign, Row::from_bytes(&row))]).into();
        Frame::Rows(Chunk { cut: Cut(cut), relation: 0, changes })
    };
    let lists = |make| {
        let mut inlet = made_inlet_after(make, [rows(10, Sign::Insert), rows(11, Sign::Delete), progress(11)])?;
        Some(inlet.release()?.changes.len())
    };
    assert_eq!(lists(|inputs| Inlet::resuming(inputs, Some((EPOCH, Cut(11))))), Some(0));
    assert_eq!(lists(|inputs| Inlet::resuming(inputs, Some((EPOCH, Cut(11)))).summed()), Some(2));
}

#[test]
fn the_branches_of_another_epoch_are_no_sign_of_a_restore() {
    let (inlet, other) = (inlet_after([]).unwrap(), branches(&[1, 6]));
    assert!(inlet.check_against(EPOCH, &other).is_err());
    for began in [0, 2] {
        assert!(inlet.check_against(Epoch { began, nonce: 2 }, &other).is_ok());
    }
}

#[test]
fn a_reader_does_not_begin_at_a_replica_that_is_left_in_an_earlier_epoch() {
    let later = Epoch { began: 2, nonce: 2 };
    let mut world = World::new(0);
    let [a, b, c, reader] = ["a", "b", "c", "reader"].map(|name| world.add(name, |_| Ok(IdleRole)));
    world.with(reader, |_: &mut IdleRole, io| {
        let (copies, names) = (vec![a, b, c], vec![String::new(); 3]);
        let (publisher, selections, slack) = (Publisher::Cuts, Vec::new(), Duration::ZERO);
        let mut inlet = Inlet::new(vec![Input { publisher, copies, names, selections, slack, standby: false }]);
        let epoch_at = |link: Link| if link.peer == a { EPOCH } else { later };
        let mut receive = |inlet: &mut Inlet, link: Option<Link>, frame: fn(Epoch) -> Frame| {
            if let Some(link) = link {
                let frame = postcard::to_allocvec(&frame(epoch_at(link))).unwrap();
                inlet.handle(io, link, Event::Received(frame.into())).unwrap();
            }
            inlet.poll(io);
        };
        let extent = |epoch| Frame::Extent(Some(Extent { epoch, since: Cut(1), upper: Cut(1) }));
        receive(&mut inlet, None, extent);
        for link in Vec::from_iter(inlet.followers[0].links().take(2)) {
            receive(&mut inlet, Some(link), extent);
        }
        while inlet.epoch().is_none() {
            let link = inlet.followers[0].subscription().expect("a subscription");
            receive(&mut inlet, Some(link), |epoch| Frame::Begin { epoch, since: Cut(1), at: Cut(1) });
        }
        assert_eq!(inlet.epoch(), Some(later));
    });
}

/// Bug 333.
#[test]
fn a_reader_stops_only_if_no_copy_has_what_comes_next() {
    let mut world = World::new(0);
    let [a, b, reader] = ["a", "b", "reader"].map(|name| world.add(name, |_| Ok(IdleRole)));
    world.with(reader, |_: &mut IdleRole, io| {
        let (copies, names) = (vec![a, b], vec![String::new(); 2]);
        let (publisher, selections, slack) = (Publisher::Cuts, Vec::new(), Duration::ZERO);
        let input = Input { publisher, copies, names, selections, slack, standby: false };
        let mut inlet = Inlet::after(vec![input], (EPOCH, Cut(9)), &Lineage::default(), &[]);
        let outcomes = [Frame::Gone, progress(10), Frame::Gone, Frame::Gone, Frame::Gone].map(|frame| {
            // This spares it the pause before it dials again.
            inlet.followers[0].unsubscribe(io);
            inlet.poll(io);
            let link = inlet.followers[0].subscription().expect("a subscription");
            let event = Event::Received(postcard::to_allocvec(&frame).unwrap().into());
            (link.peer, inlet.handle(io, link, event).is_ok())
        });
        assert_eq!(outcomes, [(a, true), (b, true), (b, true), (a, true), (b, false)]);
    });
}

#[test]
fn a_copy_that_has_missed_elections_is_no_sign_of_a_restore() {
    assert!(goes_on([lineage(&[1]), lineage(&[1, 5, 10]), progress(10)]));
}

#[test]
fn cuts_of_two_histories_are_never_joined() {
    assert!(!goes_on([lineage(&[1]), progress(10)]));
    assert!(!goes_on([lineage(&[1]), lineage(&[1, 5, 9])]));
    assert!(!goes_on([lineage(&[1, 6])]));
}
