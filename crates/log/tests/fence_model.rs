//! An exhaustive search of a small model of the fence for log replicas that move (`src/consensus/fence.rs`).
//!
//! Raft is left out. What it needs is that majorities intersect, so the model has one write, which any two replicas that take
//! part and talk to each other may acknowledge. From then on, every such pair must have it. That is the crash-consistency of
//! Michael et al. ("Recovering Shared Objects Without Stable Storage", 2017).
//!
//! Two of the three seats may move. A replica that has been replaced runs on for ever, and any process may restart, or
//! lose its disk, any number of times. One disk at a time is lost, and never the last copy of the write that a move has left.
//! A message arrives as it is sent; `logs/random.rs` has the delays, and the real code.

use std::collections::VecDeque;

use foldhash::HashMap;

/// Each process's seat and incarnation. The last two start when their seat moves.
const PROCESSES: [(usize, u8); 5] = [(0, 0), (1, 0), (2, 0), (0, 1), (1, 1)];

/// The rules, of which a search may leave out one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// What a replica knows of incarnations is on its disk.
    Durable,
    /// Replicas tell one another all the incarnations that they know.
    Exchange,
    /// An answer is void once its sender is known to have been replaced.
    Void,
    /// An answer counts only if its sender has heard from the third replica that it too knows of the one who asks.
    Witness,
    /// A replica that has moved knows of all the moves before its own, from its layout.
    Layout,
    /// A seat moves only once the last that moved has recovered.
    OneAtATime,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    exists: bool,
    has_write: bool,
    /// The highest incarnation that it knows of each seat.
    known: [u8; 3],
    /// Those in the oldest layout that names it, which is what it knows without a disk.
    layout: [u8; 3],
    /// For each seat, its highest incarnation that the third replica has said that it knows.
    witnessed: [u8; 3],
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
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Move(usize),
    /// The first process is told of the second by a new layout.
    Learn(usize, usize),
    /// The first says which incarnations it knows.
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
    fn start() -> State {
        let first = Process { exists: true, takes_part: true, has_joined: true, ..Process::default() };
        let processes = PROCESSES.map(|(_, incarnation)| if incarnation == 0 { first } else { Process::default() });
        State { processes, is_acknowledged: false, damaged: None }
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
                self.learn(at, PROCESSES[of], holds(Rule::Void));
            }
            Step::Greet(from, to) => self.greet(from, to, without)?,
            Step::Answer(from, to) => {
                self.greet(to, from, without)?;
                self.greet(from, to, without)?;
                let (seat, incarnation) = PROCESSES[to];
                require(!holds(Rule::Witness) || self.processes[from].witnessed[seat] == incarnation)?;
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
                self.restart(at, holds(Rule::Durable));
            }
            Step::LoseDisk(at) => {
                require(self.processes[at].exists && self.damaged.is_none_or(|damaged| usize::from(damaged) == at))?;
                self.processes[at].has_write = false;
                self.restart(at, false);
                self.damaged = Some(at as u8);
                require(self.has_a_copy())?;
            }
        }
        Some(self)
    }

    fn restart(&mut self, at: usize, remembers: bool) {
        let Process { has_write, has_joined, known, layout, .. } = self.processes[at];
        let known = if remembers { known } else { layout };
        self.processes[at] = Process { exists: true, has_write, has_joined, known, layout, ..Process::default() };
    }

    fn learn(&mut self, at: usize, (seat, incarnation): (usize, u8), voids: bool) {
        let process = &mut self.processes[at];
        if incarnation > process.known[seat] && seat != PROCESSES[at].0 {
            process.known[seat] = incarnation;
            process.answers[seat] = process.answers[seat].filter(|_| !voids);
            // What the predecessor said of the third seat says nothing of the successor.
            process.witnessed[3 - seat - PROCESSES[at].0] = 0;
        }
    }

    fn greet(&mut self, from: usize, to: usize, without: Option<Rule>) -> Option<()> {
        let (seat, incarnation) = PROCESSES[from];
        require(self.processes[from].exists && self.processes[to].exists)?;
        require(self.processes[to].known[seat] <= incarnation)?;
        require(self.processes[from].known[PROCESSES[to].0] <= PROCESSES[to].1)?;
        let third = 3 - seat - PROCESSES[to].0;
        let (known, voids) = (self.processes[from].known[third], without != Some(Rule::Void));
        self.learn(to, (seat, incarnation), voids);
        if without != Some(Rule::Exchange) {
            self.learn(to, (third, known), voids);
        }
        self.processes[to].witnessed[third] = known;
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
        self.processes[at].known[PROCESSES[other].0] == PROCESSES[other].1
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
fn search(moves: usize, without: Option<Rule>) -> Result<usize, Vec<Step>> {
    let (steps, start) = (steps(moves), State::start());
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
fn no_order_of_a_move_restarts_and_lost_disks_loses_the_write() {
    println!("{} states", search(1, None).unwrap());
}

#[test]
#[ignore = "30 million states, which take five minutes"]
fn nor_does_any_with_two_moves() {
    println!("{} states", search(2, None).unwrap());
}

#[test]
fn each_rule_is_needed() {
    for rule in [Rule::Durable, Rule::Exchange, Rule::Void, Rule::Witness, Rule::Layout, Rule::OneAtATime] {
        println!("without {rule:?}: {:?}", search(2, Some(rule)).expect_err("a way to lose the write"));
    }
}
