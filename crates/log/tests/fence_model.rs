//! An exhaustive search of a small model of the fence for log replicas that move (`src/consensus/fence.rs`).
//!
//! Raft is left out. What it needs is that majorities intersect, so the model has one write, which any two replicas that take
//! part and talk to each other may acknowledge. From then on, every such pair must have it. That is the crash-consistency of
//! Michael et al. ("Recovering Shared Objects Without Stable Storage", 2017).
//!
//! Two of the three seats may move. A replica that has been replaced runs on for ever, and any process may restart, or
//! lose its disk. Each start takes a later tenure, as a clock that does not go back ensures, so a search bounds the starts. One disk at a time is lost, and never the last copy of the write that a move has left.
//! A message arrives as it is sent; `logs/random.rs` has the delays, and the real code.

use std::collections::VecDeque;

use foldhash::HashMap;

/// Each process's seat and incarnation. The last two start when their seat moves.
const PROCESSES: [(usize, u8); 5] = [(0, 0), (1, 0), (2, 0), (0, 1), (1, 1)];

/// An incarnation, and how often that had restarted.
type Tenure = (u8, u8);

/// The rules, of which a search may leave out one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// What a replica knows of tenures is on its disk.
    Durable,
    /// Replicas tell one another all the tenures that they know.
    Exchange,
    /// An answer is void once its sender is known to have been replaced.
    Void,
    /// A restart counts as a replacement: each process has a later tenure than the one before it.
    Tenure,
    /// A process takes its tenure, and so asks and answers, only once it has heard both mates.
    HearBoth,
    /// A replica that has moved knows of all the moves before its own, from its layout.
    Layout,
    /// A seat moves only once the last that moved has recovered.
    OneAtATime,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    exists: bool,
    has_write: bool,
    /// How often it has restarted.
    starts: u8,
    /// The latest tenure that it knows of each seat.
    known: [Tenure; 3],
    /// The incarnations in the oldest layout that names it, which is what it knows without a disk.
    layout: [u8; 3],
    /// The seats that it has heard since it started, until it has a tenure.
    heard: [bool; 3],
    has_tenure: bool,
    takes_part: bool,
    /// While it recovers, whether each seat that has answered had the write.
    answers: [Option<bool>; 3],
    /// Whether it has recovered since it was first started.
    has_joined: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    processes: [Process; 5],
    is_acknowledged: bool,
    /// The process whose disk was lost, until it has recovered. One that is replaced first may never do so.
    damaged: Option<u8>,
    restarts_left: u8,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Move(usize),
    /// The first process is told of the second by a new layout.
    Learn(usize, usize),
    /// The first says which tenures it knows.
    Greet(usize, usize),
    /// The second asks the first for recovery, and is answered. Each greets the other before.
    Answer(usize, usize),
    Write(usize, usize),
    Replicate(usize, usize),
    Restart(usize),
    LoseDisk(usize),
}

fn steps(moves: usize) -> Vec<Step> {
    let all = || 0..3 + moves;
    let pairs = all().flat_map(|a| all().map(move |b| (a, b))).filter(|&(a, b)| PROCESSES[a].0 != PROCESSES[b].0);
    let of_pair =
        |(a, b)| [Step::Learn, Step::Greet, Step::Answer, Step::Write, Step::Replicate].map(|step| step(a, b));
    pairs.flat_map(of_pair).chain(all().flat_map(|a| [Step::Move(a), Step::Restart(a), Step::LoseDisk(a)])).collect()
}

impl State {
    fn start(restarts_left: u8) -> State {
        let first =
            Process { exists: true, has_tenure: true, takes_part: true, has_joined: true, ..Process::default() };
        let processes = PROCESSES.map(|(_, incarnation)| if incarnation == 0 { first } else { Process::default() });
        State { processes, is_acknowledged: false, damaged: None, restarts_left }
    }

    /// The state after a step, if that can be taken.
    fn after(mut self, step: Step, without: Option<Rule>) -> Option<State> {
        let holds = |rule| without != Some(rule);
        match step {
            Step::Move(new) => {
                let is_moving = self.processes.iter().any(|process| process.exists && !process.has_joined);
                require(!(self.processes[new].exists || is_moving && holds(Rule::OneAtATime)))?;
                self.processes[new].exists = true;
                for (at, (seat, incarnation)) in PROCESSES.into_iter().enumerate() {
                    if self.processes[at].exists && (at == new || holds(Rule::Layout)) {
                        self.processes[new].layout[seat] = incarnation;
                    }
                }
                self.restart(new, false);
                require(self.damaged.is_none() || self.has_a_copy())?;
            }
            Step::Learn(at, of) => {
                require(self.processes[at].exists && self.processes[of].exists)?;
                self.learn(at, PROCESSES[of].0, (PROCESSES[of].1, 0), holds(Rule::Void));
            }
            Step::Greet(from, to) => self.greet(from, to, without)?,
            Step::Answer(from, to) => {
                require(self.processes[from].has_tenure && self.processes[to].has_tenure)?;
                self.greet(to, from, without)?;
                self.greet(from, to, without)?;
                self.answer(from, to)?;
            }
            Step::Write(a, b) => {
                require(!self.is_acknowledged && self.is_majority(a, b))?;
                (self.processes[a].has_write, self.processes[b].has_write, self.is_acknowledged) = (true, true, true);
                require(self.damaged.is_none() || self.has_a_copy())?;
            }
            Step::Replicate(from, to) => {
                require(self.is_majority(from, to))?;
                self.processes[to].has_write |= self.processes[from].has_write;
            }
            Step::Restart(at) => {
                require(self.processes[at].exists)?;
                self.count_start(at, holds(Rule::Tenure))?;
                self.restart(at, holds(Rule::Durable));
            }
            Step::LoseDisk(at) => {
                require(self.processes[at].exists && self.damaged.is_none_or(|damaged| usize::from(damaged) == at))?;
                self.processes[at].has_write = false;
                self.count_start(at, holds(Rule::Tenure))?;
                self.restart(at, false);
                self.damaged = Some(at as u8);
                require(self.has_a_copy())?;
            }
        }
        Some(self)
    }

    fn count_start(&mut self, at: usize, takes_tenure: bool) -> Option<()> {
        self.restarts_left = self.restarts_left.checked_sub(1)?;
        self.processes[at].starts += u8::from(takes_tenure);
        Some(())
    }

    fn restart(&mut self, at: usize, remembers: bool) {
        let Process { has_write, has_joined, starts, known, layout, .. } = self.processes[at];
        let known = if remembers { known } else { layout.map(|incarnation| (incarnation, 0)) };
        self.processes[at] =
            Process { exists: true, has_write, has_joined, starts, known, layout, ..Process::default() };
    }

    fn tenure(&self, of: usize) -> Tenure {
        (PROCESSES[of].1, self.processes[of].starts)
    }

    fn learn(&mut self, at: usize, seat: usize, tenure: Tenure, voids: bool) {
        let process = &mut self.processes[at];
        if tenure > process.known[seat] && seat != PROCESSES[at].0 {
            process.heard[seat] &= tenure.0 == process.known[seat].0;
            process.known[seat] = tenure;
            process.answers[seat] = process.answers[seat].filter(|_| !voids);
        }
    }

    fn greet(&mut self, from: usize, to: usize, without: Option<Rule>) -> Option<()> {
        let (seat, tenure) = (PROCESSES[from].0, self.tenure(from));
        require(self.processes[from].exists && self.processes[to].exists)?;
        require(self.processes[to].known[seat] <= tenure)?;
        require(self.processes[from].known[PROCESSES[to].0] <= self.tenure(to))?;
        let (third, voids) = (3 - seat - PROCESSES[to].0, without != Some(Rule::Void));
        self.learn(to, seat, if self.processes[from].has_tenure { tenure } else { (tenure.0, 0) }, voids);
        if without != Some(Rule::Exchange) {
            self.learn(to, third, self.processes[from].known[third], voids);
        }
        let process = &mut self.processes[to];
        process.heard[seat] = true;
        if process.has_tenure || process.heard[third] || without == Some(Rule::HearBoth) {
            (process.has_tenure, process.heard) = (true, [false; 3]);
        }
        Some(())
    }

    fn answer(&mut self, from: usize, to: usize) -> Option<()> {
        let has_write = self.processes[from].has_write;
        let process = &mut self.processes[to];
        require(!process.takes_part)?;
        process.answers[PROCESSES[from].0] = Some(has_write);
        if process.answers.iter().flatten().count() == 2 {
            process.has_write |= process.answers.contains(&Some(true));
            (process.takes_part, process.has_joined, process.answers) = (true, true, [None; 3]);
            self.damaged.take_if(|damaged| usize::from(*damaged) == to);
        }
        Some(())
    }

    /// Whether a process takes another for the holder of its seat.
    fn accepts(&self, at: usize, other: usize) -> bool {
        self.processes[at].known[PROCESSES[other].0].0 == PROCESSES[other].1
    }

    fn is_majority(&self, a: usize, b: usize) -> bool {
        let counts = |at: usize, other| self.processes[at].takes_part && self.accepts(at, other);
        PROCESSES[a].0 != PROCESSES[b].0 && counts(a, b) && counts(b, a)
    }

    /// Whether the write, if there is one, is at a process that has not been replaced.
    fn has_a_copy(&self) -> bool {
        let existing = || PROCESSES.into_iter().zip(self.processes).filter(|(_, process)| process.exists);
        let is_latest = |(seat, incarnation)| !existing().any(|(other, _)| other == (seat, incarnation + 1));
        !self.is_acknowledged || existing().any(|(id, process)| process.has_write && is_latest(id))
    }

    fn has_lost_the_write(&self) -> bool {
        let lacking = || (0..PROCESSES.len()).filter(|&at| !self.processes[at].has_write);
        self.is_acknowledged && lacking().any(|a| lacking().any(|b| self.is_majority(a, b)))
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// The number of states, or else the shortest way to lose the write.
fn search(moves: usize, restarts: u8, without: Option<Rule>) -> Result<usize, Vec<Step>> {
    let (steps, start) = (steps(moves), State::start(restarts));
    let (mut reached, mut queue) = (HashMap::from_iter([(start, None)]), VecDeque::from([start]));
    while let Some(state) = queue.pop_front() {
        if state.has_lost_the_write() {
            let back = std::iter::successors(reached[&state], |(before, _)| reached[before]);
            return Err(Vec::from_iter(back).into_iter().rev().map(|(_, step)| step).collect());
        }
        let successors = steps.iter().filter_map(|&step| Some((step, state.after(step, without)?)));
        for (step, next) in successors.filter(|&(_, next)| next != state) {
            reached.entry(next).or_insert_with(|| {
                queue.push_back(next);
                Some((state, step))
            });
        }
    }
    Ok(reached.len())
}

#[test]
fn no_order_of_moves_restarts_and_lost_disks_loses_the_write() {
    for (moves, restarts) in [(1, 3), (2, 1)] {
        println!("{} states", search(moves, restarts, None).unwrap());
    }
}

#[test]
#[ignore = "4 million states, which take most of a minute"]
fn nor_does_any_with_two_moves_and_two_restarts() {
    println!("{} states", search(2, 2, None).unwrap());
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for (rule, moves, restarts) in [
        (Durable, 1, 2),
        (Exchange, 1, 1),
        (Void, 1, 1),
        (Tenure, 1, 1),
        (HearBoth, 1, 3),
        (Layout, 2, 1),
        (OneAtATime, 2, 0),
    ] {
        println!("without {rule:?}: {:?}", search(moves, restarts, Some(rule)).expect_err("a way to lose the write"));
    }
}
