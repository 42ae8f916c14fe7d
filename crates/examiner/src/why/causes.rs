//! Ranks the causes of an absence, and cuts its explanation down to the ways to the likeliest.
//!
//! The search finds every fact that could make a difference, which may be thousands. Facts that were deleted come first, and of
//! those the ones that went at a cut at which a view lost a row that is wanted. The other kinds follow in turns. Within a kind, the fewer *guesses* lie on the way to
//! a cause, the better: a guess is a step that asks for another row where some do match.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque},
};

use cutwater_api::{Step, StepKind};
use cutwater_protocol::Cut;

use super::tree::{Node, reachable, renumber};

/// How many obstacles of each rule are listed at any limit, for the row that was asked about.
const OBSTACLES_AT_ROOT: usize = 16;

/// In the order in which they are given.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    DeletedWithTheRow,
    Deleted,
    NeverThere,
    InTheWay,
    FailedTest,
    /// A source has rows that match, or the search has not got there.
    Unsure,
}

/// The best way from the root to a node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Way {
    guesses: usize,
    depth: usize,
    parent: usize,
}

/// About `limit` of the nodes: the root, the causes in order, and then the steps between. No premises form a cycle.
pub(super) fn select(mut nodes: Vec<Node>, losses: &BTreeSet<Cut>, limit: usize) -> Vec<Node> {
    let ways = best_ways(&nodes);
    let mut causes = Vec::from_iter((0..nodes.len()).filter_map(|at| Some((cause(&nodes[at], losses)?, at))));
    causes.sort_by_cached_key(|&(cause, at)| {
        let (Way { guesses, depth, .. }, Node { step, fact, .. }) = (ways[at], &nodes[at]);
        let latest = Reverse(fact.as_ref().and_then(|fact| fact.deleted_at));
        let nulls = step.row.iter().filter(|value| value.is_null()).count();
        (cause, (cause == Cause::DeletedWithTheRow).then_some(latest), guesses, latest, nulls, depth)
    });
    sort_premises(&mut nodes, causes.iter().map(|&(_, at)| at));

    // Each kind of cause gets its turn, so that a thousand missing facts do not crowd out the one row that is in the way.
    let mut counts = BTreeMap::<Cause, usize>::new();
    let mut in_turn = causes.clone();
    let turns = Vec::from_iter(
        causes.iter().map(|&(cause, at)| (at, *counts.entry(cause).and_modify(|it| *it += 1).or_default())),
    );
    let turns = BTreeMap::from_iter(turns);
    in_turn.sort_by_key(|&(cause, at)| (cause == Cause::Unsure, turns[&at]));
    let mut listing = Listing { nodes: &nodes, states: vec![State::Hidden; nodes.len()], count: 0 };
    listing.open_root();
    for at in in_turn.into_iter().map(|(_, at)| at).chain(0..nodes.len()) {
        if listing.count >= limit {
            break;
        }
        listing.open_way(&ways, at, limit);
    }
    let states = listing.states;
    cut_off(&mut nodes, &states);
    break_cycles(&mut nodes);

    let is_first = |&(cause, at): &(Cause, usize)| at != 0 && cause != Cause::Unsure && states[at] == State::Open;
    causes.sort_by_key(|&(cause, at)| (cause > Cause::Deleted).then_some(turns[&at]));
    let first = Vec::from_iter([0].into_iter().chain(causes.into_iter().filter(is_first).map(|(_, at)| at)));
    let (is_first, rest) = (BTreeSet::from_iter(first.clone()), reachable(&nodes));
    renumber(nodes, &Vec::from_iter(first.into_iter().chain(rest.into_iter().filter(|at| !is_first.contains(at)))))
}

fn cause(Node { step, fact, .. }: &Node, losses: &BTreeSet<Cut>) -> Option<Cause> {
    Some(match (&step.kind, fact.as_ref().and_then(|fact| fact.deleted_at)) {
        (_, Some(cut)) if losses.contains(&cut) => Cause::DeletedWithTheRow,
        (_, Some(_)) => Cause::Deleted,
        (StepKind::Missing { .. }, _) => Cause::NeverThere,
        (StepKind::Absent { premises, .. }, _) if premises.is_empty() && step.program.is_none() => Cause::NeverThere,
        (StepKind::BlockedBy { .. } | StepKind::Outranked { .. }, _) => Cause::InTheWay,
        (StepKind::FailedTest { .. }, _) => Cause::FailedTest,
        (StepKind::NoOther { premises, .. }, _) if premises.is_empty() => Cause::Unsure,
        (StepKind::Truncated { .. }, _) => Cause::Unsure,
        _ => return None,
    })
}

/// Dijkstra's algorithm. Every node can be reached.
fn best_ways(nodes: &[Node]) -> Vec<Way> {
    let mut ways = vec![None; nodes.len()];
    let mut open = BinaryHeap::from([Reverse((Way { guesses: 0, depth: 0, parent: 0 }, 0))]);
    while let Some(Reverse((way, at))) = open.pop() {
        if ways[at].is_none() {
            ways[at] = Some(way);
            let kind = &nodes[at].step.kind;
            let guesses = way.guesses + usize::from(matches!(kind, StepKind::NoOther { .. }));
            open.extend(
                kind.premises().iter().map(|&next| Reverse((Way { guesses, depth: way.depth + 1, parent: at }, next))),
            );
        }
    }
    ways.into_iter().map(|way| way.expect("a way from the root")).collect()
}

/// Whether its premises are alternatives, of which some may be left out. Otherwise it rests on all together.
fn has_alternatives(step: &Step) -> bool {
    matches!(step.kind, StepKind::Absent { .. } | StepKind::NoOther { .. } | StepKind::FailedRule { .. })
}

/// Puts first the alternative that is nearest to the likeliest cause.
fn sort_premises(nodes: &mut [Node], causes: impl Iterator<Item = usize>) {
    let mut users = vec![Vec::new(); nodes.len()];
    for (at, node) in nodes.iter().enumerate() {
        node.step.kind.premises().iter().for_each(|&premise| users[premise].push(at));
    }
    let (mut ranks, mut next) = (vec![usize::MAX; nodes.len()], 0..);
    for cause in causes {
        let mut open = VecDeque::from([cause]);
        while let Some(at) = open.pop_front() {
            if ranks[at] == usize::MAX {
                ranks[at] = next.next().expect("it has no end");
                open.extend(&users[at]);
            }
        }
    }
    for Node { step, .. } in nodes.iter_mut().filter(|node| has_alternatives(&node.step)) {
        step.kind.premises_mut().into_iter().for_each(|premises| premises.sort_by_key(|&premise| ranks[premise]));
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Hidden,
    /// It is listed as `truncated`.
    Closed,
    Open,
}

struct Listing<'n> {
    nodes: &'n [Node],
    states: Vec<State>,
    count: usize,
}

impl Listing<'_> {
    fn open_root(&mut self) {
        self.open(0);
        for &premise in self.nodes[0].step.kind.premises() {
            self.list(premise);
            if let StepKind::FailedRule { premises, .. } = &self.nodes[premise].step.kind {
                premises.iter().take(OBSTACLES_AT_ROOT).for_each(|&obstacle| self.list(obstacle));
            }
        }
    }

    /// Opens the nodes from the root to one, as far as the limit allows.
    fn open_way(&mut self, ways: &[Way], to: usize, limit: usize) {
        let upwards = std::iter::successors(Some(to), |&at| (at != 0).then_some(ways[at].parent));
        let is_done = |at: usize| self.states[at] == State::Open && self.states[ways[at].parent] == State::Open;
        for at in Vec::from_iter(upwards.take_while(|&at| !is_done(at))).into_iter().rev() {
            self.list(at);
            if self.count >= limit {
                return;
            }
            self.open(at);
        }
    }

    /// Only what can be asked about stays closed.
    fn list(&mut self, at: usize) {
        if self.states[at] == State::Hidden {
            (self.states[at], self.count) = (State::Closed, self.count + 1);
            let kind = &self.nodes[at].step.kind;
            let is_of_a_relation = matches!(
                kind,
                StepKind::Rule { .. } | StepKind::View { .. } | StepKind::Absent { .. } | StepKind::NoOther { .. }
            );
            if !is_of_a_relation || !self.nodes[at].can_be_asked || kind.premises().is_empty() {
                self.open(at);
            }
        }
    }

    fn open(&mut self, at: usize) {
        self.count += usize::from(self.states[at] == State::Hidden);
        if std::mem::replace(&mut self.states[at], State::Open) != State::Open {
            let step = &self.nodes[at].step;
            let needed = if has_alternatives(step) { 1 } else { usize::MAX };
            step.kind.premises().iter().take(needed).for_each(|&premise| self.list(premise));
        }
    }
}

/// Drops the premises that are not listed. Where some are, the node's own row can be asked about to get them.
fn cut_off(nodes: &mut Vec<Node>, states: &[State]) {
    let at_root = BTreeSet::from_iter(nodes[0].step.kind.premises().iter().copied());
    for (at, &state) in states.iter().enumerate() {
        let mark = nodes.len();
        let Node { step, can_be_asked, .. } = &mut nodes[at];
        if state == State::Closed {
            step.kind = StepKind::Truncated { absent: has_alternatives(step) };
        }
        let is_rule = matches!(step.kind, StepKind::FailedRule { .. });
        let can_go_on = at != 0 && !(is_rule && at_root.contains(&at)) && *can_be_asked;
        let Some(premises) = step.kind.premises_mut().filter(|_| state == State::Open) else { continue };
        let before = premises.len();
        premises.retain(|&premise| states[premise] != State::Hidden);
        step.partial |= premises.len() < before;
        if step.partial && can_go_on {
            premises.push(mark);
            let step = Step { kind: StepKind::Truncated { absent: true }, partial: false, ..step.clone() };
            nodes.push(Node { step, fact: None, can_be_asked: true });
        }
    }
}

/// Moves each back edge of a depth-first search from the premises to `circular`.
fn break_cycles(nodes: &mut [Node]) {
    let (mut is_seen, mut is_above) = (vec![false; nodes.len()], vec![false; nodes.len()]);
    let mut stack = vec![(0, 0)];
    while let Some((at, place)) = stack.pop() {
        (is_seen[at], is_above[at]) = (true, true);
        let Step { kind, circular, .. } = &mut nodes[at].step;
        match kind.premises_mut().filter(|premises| place < premises.len()) {
            None => is_above[at] = false,
            Some(premises) if is_above[premises[place]] => {
                circular.push(premises.remove(place));
                stack.push((at, place));
            }
            Some(premises) => {
                stack.push((at, place + 1));
                stack.extend((!is_seen[premises[place]]).then_some((premises[place], 0)));
            }
        }
    }
}
