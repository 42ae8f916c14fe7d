//! A model of pairs (`src/consensus/pair.rs`) with tenures and moves, which stateright searches exhaustively within some [`Bounds`].
//!
//! As in `fence_model.rs`, one write stands for any promise of Raft. Two replicas that work together may acknowledge it, and from then on
//! any two that work together must have it.
//!
//! Any process may restart. One at a time may do so on a *bad disk*, which passes for sealed, lacks the write and the tenures, and has no
//! pair or any that its seat has ever had. A seat may move, or be taken by a second machine with a clone of its volume, while its
//! *predecessor* runs on. What a process has heard may be out of date by the time that it acts. No step waits for a timeout.

mod model;

use stateright::{Checker, Model};

use crate::model::{KEPT, Pairs, Step};

/// The rules, of which a search may leave out one. Their numbers are those in `pair.rs`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// 1. A server pledges only once it has recovered.
    RecoverFirst,
    /// 1. Each pledge has a new nonce.
    NewNonce,
    /// 2. It records the pair only once it has all that its partner had.
    CatchUp,
    /// 3. A process that finds a pair on its disk shuts the third out.
    ShutOutAtStart,
    /// 3. A pair holds for one incarnation.
    SameIncarnation,
    /// 3. It does without the third only if its partner's disk has that pair too.
    BothDisks,
    /// 3. And only if the partner still keeps its pledge as it answers.
    StillPledged,
    /// 4. A server with a pair exchanges no message of recovery with a partner that lacks it.
    EndBeforeRecovery,
    /// 5. It lets the third in only once its partner has given up the pair too.
    EndOnBoth,
    /// Not a rule, but a limit: a predecessor and an old disk do not bring back both halves of one pair.
    NoPairOfLeftovers,
    /// Another: a predecessor counts as a bad disk until the third has heard of a successor that did without it.
    PredecessorCounts,
}

/// How often each thing may happen in all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Bounds {
    /// By each seat, to each seat.
    pledges: [[u8; 3]; 3],
    restarts: u8,
    /// The seat that may get a second machine.
    successor: Option<u8>,
}

/// `pairs[n]` is how often each of the two seats other than `n` may pledge to the other.
fn bounds(pairs: [u8; 3], restarts: u8, successor: Option<u8>) -> Bounds {
    let pledges = [0, 1, 2].map(|from| [0, 1, 2].map(|to| if from == to { 0 } else { pairs[3 - from - to] }));
    Bounds { pledges, restarts, successor }
}

/// The number of states, or else a way to lose the write.
fn search(bounds: Bounds, without: Option<Rule>, threads: usize) -> Result<usize, Vec<Step>> {
    let checker = Pairs { bounds, without }.checker().threads(threads).spawn_bfs().join();
    checker.discovery(KEPT).map_or(Ok(checker.unique_state_count()), |path| Err(path.into_actions()))
}

#[test]
fn no_order_of_pairs_restarts_bad_disks_and_successors_loses_the_write() {
    for bounds in [
        bounds([0, 0, 1], 2, None),
        bounds([0, 0, 2], 1, None),
        bounds([0, 1, 1], 1, None),
        bounds([0, 0, 1], 1, Some(0)),
        bounds([0, 0, 1], 1, Some(2)),
    ] {
        println!("{} states within {bounds:?}", search(bounds, None, 1).unwrap());
    }
}

/// So the searches cover that case. The server is stricter: it waits for a third that has shown more than the partners have.
#[test]
fn a_partner_may_recover_without_a_third_that_it_has_heard() {
    let model = Pairs { bounds: bounds([0, 0, 1], 1, None), without: None };
    let steps = ["Pledge(0, 1)", "Pledge(1, 0)", "Record(0", "Record(1", "Restart(0)", "Greet(2, 0)", "Greet(1, 0)"];
    let mut state = model.init_states().remove(0);
    for wanted in steps.into_iter().chain(["Answer(1, 0)", "Write(0, 1)"]) {
        let next = model.next_steps(&state).into_iter().find(|(step, _)| format!("{step:?}").starts_with(wanted));
        (_, state) = next.expect(wanted);
    }
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for (rule, pairs, restarts, successor) in [
        (RecoverFirst, 1, 2, None),
        (NewNonce, 2, 1, None),
        (CatchUp, 1, 1, None),
        (ShutOutAtStart, 1, 2, None),
        (BothDisks, 1, 1, None),
        (StillPledged, 1, 0, Some(0)),
        (EndBeforeRecovery, 1, 2, None),
        (EndOnBoth, 1, 1, None),
        (NoPairOfLeftovers, 1, 1, Some(0)),
        (PredecessorCounts, 1, 1, Some(0)),
    ] {
        let found = search(bounds([0, 0, pairs], restarts, successor), Some(rule), 1);
        assert!(found.is_err(), "{rule:?} is not needed");
        println!("without {rule:?}: {found:?}");
    }
}

#[test]
#[ignore = "run it with `cargo test --release -p cutwater-log --test pair_model -- --ignored --nocapture`"]
fn a_deeper_search() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let with_a_newcomer = bounds([0, 0, 1], 2, Some(0));
    search(with_a_newcomer, Some(Rule::SameIncarnation), threads).expect_err("a way to lose the write");
    for bounds in [
        with_a_newcomer,
        bounds([0, 0, 1], 2, Some(2)),
        bounds([0, 1, 1], 1, Some(0)),
        bounds([0, 1, 1], 1, Some(1)),
        bounds([0, 0, 1], 4, None),
        bounds([0, 0, 2], 2, None),
        bounds([0, 1, 1], 3, None),
        bounds([1, 1, 1], 1, None),
    ] {
        println!("{} states within {bounds:?}", search(bounds, None, threads).unwrap());
    }
}
