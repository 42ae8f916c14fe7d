//! The states and steps of the model.

use stateright::{Model, Property};

use crate::{Bounds, Rule};

/// The three seats' processes, and then the predecessor.
const PREDECESSOR: usize = 3;
/// A tenure is the number of its seat's starts, plus this once the seat has moved.
const MOVED: u8 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Pair {
    partner: u8,
    own: u8,
    theirs: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Pairing {
    #[default]
    Open,
    Pledged {
        partner: u8,
        own: u8,
    },
    /// Only this is on the disk.
    Paired(Pair),
    Ending(Pair),
}

/// What a process has once told its partner, which may act on it for as long as it knows no later tenure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Offer {
    from: u8,
    to: u8,
    nonce: u8,
    tenure: u8,
    had_write: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// With the seats that it has heard.
    Starting([bool; 3]),
    /// With whether each seat that has answered had the write, and the seat that it does without.
    Recovering([Option<bool>; 3], Option<u8>),
    Recovered,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Process {
    seat: u8,
    phase: Phase,
    has_write: bool,
    /// Its own tenure, and the latest that it knows of each other seat.
    tenures: [u8; 3],
    pairing: Pairing,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    processes: Vec<Process>,
    is_acknowledged: bool,
    /// The process with a bad disk, until it has recovered.
    damaged: Option<u8>,
    /// The third that a second machine has done without, until it knows that the predecessor's tenure is over.
    unaware: Option<u8>,
    /// Every pair that a seat has had on a disk, in order. `MOVED` is added to the seat of a newcomer.
    recorded: Vec<(u8, Pair)>,
    offers: Vec<Offer>,
    left: Bounds,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Restart(usize),
    /// With the pair that is on that disk.
    RestartOnBadDisk(usize, Option<Pair>),
    Move(usize),
    /// A second machine takes the seat, with a clone of the volume.
    Replace(usize),
    /// The first tells the second its tenures and its pair.
    Greet(usize, usize),
    /// The first answers the second's request for recovery.
    Answer(usize, usize),
    Write(usize, usize),
    Replicate(usize, usize),
    Pledge(usize, u8),
    Record(usize, Offer),
    GiveUp(usize),
    /// The second lets the third in, on the first's word.
    LetIn(usize, usize),
}

impl Pair {
    /// As the partner records it, if `seat` has it so.
    fn mirrored(self, seat: u8) -> Pair {
        Pair { partner: seat, own: self.theirs, theirs: self.own }
    }
}

impl Process {
    fn seat(&self) -> usize {
        self.seat.into()
    }

    fn tenure(&self) -> u8 {
        self.tenures[self.seat()]
    }

    fn incarnation(&self) -> u8 {
        self.tenure() / MOVED * MOVED + self.seat
    }

    fn has_tenure(&self) -> bool {
        !matches!(self.phase, Phase::Starting(..))
    }

    fn pair(&self) -> Option<Pair> {
        if let Pairing::Paired(pair) = self.pairing { Some(pair) } else { None }
    }

    fn pledge_to(&self, seat: u8) -> Option<u8> {
        match self.pairing {
            Pairing::Pledged { partner, own } | Pairing::Paired(Pair { partner, own, .. }) if partner == seat => {
                Some(own)
            }
            _ => None,
        }
    }

    /// Whether it has a pair with another's seat, and if so whether that one keeps its pledge.
    fn is_kept_by(&self, other: &Process) -> Option<bool> {
        let pair = self.pair().filter(|pair| pair.partner == other.seat)?;
        Some(other.pledge_to(self.seat) == Some(pair.theirs))
    }

    fn accepts(&self, other: &Process) -> bool {
        self.seat != other.seat && self.tenures[other.seat()] <= other.tenure()
    }

    fn restart(&mut self) {
        self.tenures[usize::from(self.seat)] += 1;
        self.pairing = self.pair().map_or(Pairing::Open, Pairing::Paired);
        self.phase = Phase::Starting([false; 3]);
    }

    /// A later tenure voids what the earlier has said.
    fn learn(&mut self, seat: usize, tenure: u8) {
        if tenure > self.tenures[seat] {
            match &mut self.phase {
                Phase::Starting(heard) => heard[seat] &= tenure / MOVED == self.tenures[seat] / MOVED,
                Phase::Recovering(answers, _) => answers[seat] = None,
                Phase::Recovered => {}
            }
            self.tenures[seat] = tenure;
        }
    }
}

pub struct Pairs {
    pub bounds: Bounds,
    pub without: Option<Rule>,
}

impl Pairs {
    fn holds(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn work_together(&self, a: &Process, b: &Process) -> bool {
        let admits = |one: &Process, other: &Process| match one.pairing {
            Pairing::Open => true,
            _ if one.tenure() > 0 && !self.holds(Rule::ShutOutAtStart) => true,
            Pairing::Pledged { partner, .. } => partner == other.seat,
            Pairing::Paired(pair) | Pairing::Ending(pair) => pair.partner == other.seat,
        };
        let counts = |one: &Process, other| one.phase == Phase::Recovered && one.accepts(other) && admits(one, other);
        counts(a, b) && counts(b, a)
    }

    /// A step by which a process starts.
    fn start(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Restart(at) | Step::RestartOnBadDisk(at, _) => {
                // The restart of a machine that was replaced is that of its seat on an old disk.
                require(at != PREDECESSOR || state.processes[state.processes[at].seat()].tenure() >= MOVED)?;
                state.left.restarts = state.left.restarts.checked_sub(1)?;
                if let Step::RestartOnBadDisk(_, pair) = step {
                    self.spoil_disk(state, at, pair)?;
                }
                state.processes[at].restart();
            }
            Step::Move(seat) | Step::Replace(seat) => {
                state.left.successor = None;
                state.processes.push(state.processes[seat]);
                let new = &mut state.processes[seat];
                if step == Step::Move(seat) {
                    (new.has_write, new.pairing, new.tenures) = (false, Pairing::Open, [0; 3]);
                    new.tenures[seat] = MOVED;
                }
                new.restart();
                if step == Step::Replace(seat) {
                    // The predecessor goes on, so the clone is an old disk.
                    require(state.damaged.replace(new.seat).is_none())?;
                } else if state.damaged == Some(new.seat) {
                    state.damaged = Some(PREDECESSOR as u8);
                }
            }
            _ => unreachable!(),
        }
        Some(())
    }

    fn spoil_disk(&self, state: &mut State, at: usize, pair: Option<Pair>) -> Option<()> {
        require(state.damaged.replace(at as u8).is_none_or(|other| other == at as u8))?;
        require(state.unaware.is_none() || !self.holds(Rule::PredecessorCounts))?;
        let is_leftover = pair.zip(state.processes.get(PREDECESSOR)).is_some_and(|(pair, leftover)| {
            leftover.seat == pair.partner && leftover.pledge_to(state.processes[at].seat) == Some(pair.theirs)
        });
        require(!is_leftover || !self.holds(Rule::NoPairOfLeftovers))?;
        let process = &mut state.processes[at];
        process.tenures = std::array::from_fn(|seat| if seat == process.seat() { process.tenure() } else { 0 });
        (process.has_write, process.pairing) = (false, pair.map_or(Pairing::Open, Pairing::Paired));
        Some(())
    }

    /// What a partner says of its pair may have been true at any time.
    fn greet(&self, from: &Process, to: &mut Process, recorded: &[(u8, Pair)]) {
        let third = 3 - from.seat() - to.seat();
        to.learn(from.seat(), if from.has_tenure() { from.tenure() } else { from.tenure() / MOVED * MOVED });
        to.learn(third, from.tenures[third]);
        let own = to.pair().filter(|pair| pair.partner == from.seat);
        let is_paired = own.is_some_and(|it| {
            recorded.iter().any(|&(seat, pair)| seat % MOVED == from.seat && pair == it.mirrored(to.seat))
                || !self.holds(Rule::BothDisks)
        });
        if let Phase::Starting(heard) = &mut to.phase {
            heard[from.seat()] = true;
            // To do without the third is the worse case, even if that is heard.
            if heard[third] || is_paired {
                to.phase = Phase::Recovering([None; 3], is_paired.then_some(third as u8));
            }
        }
    }

    fn answer(&self, from: &Process, to: &mut Process) -> Option<()> {
        let is_kept = to.is_kept_by(from);
        require(![is_kept, from.is_kept_by(to)].contains(&Some(false)) || !self.holds(Rule::EndBeforeRecovery))?;
        let Phase::Recovering(answers, does_without) = &mut to.phase else { return None };
        answers[from.seat()] = Some(from.has_write);
        let is_enough = *does_without == Some(3 - from.seat - to.seat)
            && (is_kept == Some(true) || !self.holds(Rule::StillPledged));
        if is_enough || answers.iter().flatten().count() == 2 {
            to.has_write |= answers.contains(&Some(true));
            to.phase = Phase::Recovered;
        }
        Some(())
    }

    /// A step on a link. But for a greeting, each end has a tenure, and knows those that the other does.
    fn exchange(&self, state: &mut State, step: Step, first: usize, second: usize) -> Option<()> {
        let [a, b] = state.processes.get_disjoint_mut([first, second]).expect("two processes");
        let is_greeting = matches!(step, Step::Greet(..));
        require(is_greeting || a.has_tenure() && b.has_tenure())?;
        self.greet(a, b, &state.recorded);
        if is_greeting {
            return Some(());
        }
        self.greet(b, a, &state.recorded);
        match step {
            Step::Answer(..) => self.answer(a, b)?,
            Step::LetIn(..) => {
                let Pairing::Ending(pair) = b.pairing else { return None };
                let is_over = a.pledge_to(b.seat) != Some(pair.theirs) || !self.holds(Rule::EndOnBoth);
                b.pairing = require(a.seat == pair.partner && is_over).map(|()| Pairing::Open)?;
            }
            Step::Write(..) => (a.has_write, b.has_write, state.is_acknowledged) = (true, true, true),
            _ => b.has_write |= a.has_write,
        }
        Some(())
    }

    /// A step that a process takes by what it has heard.
    fn decide(&self, state: &mut State, step: Step, at: usize) -> Option<()> {
        let process = &mut state.processes[at];
        process.pairing = match (step, process.pairing) {
            (Step::Pledge(_, partner), Pairing::Open) => {
                require(process.phase == Phase::Recovered || !self.holds(Rule::RecoverFirst))?;
                let left = &mut state.left.pledges[process.seat()][usize::from(partner)];
                *left = left.checked_sub(1)?;
                let (from, tenure, had_write) = (process.seat, process.tenure(), process.has_write);
                let nonce = if self.holds(Rule::NewNonce) { *left } else { 0 };
                state.offers.push(Offer { from, to: partner, nonce, tenure, had_write });
                Pairing::Pledged { partner, own: nonce }
            }
            (
                Step::Record(_, Offer { from, nonce: theirs, tenure, had_write, .. }),
                Pairing::Pledged { partner, own },
            ) => {
                require(from == partner && process.tenures[usize::from(partner)] == tenure)?;
                require(process.has_write >= had_write || !self.holds(Rule::CatchUp))?;
                let pair = Pair { partner, own, theirs };
                state.recorded.push((process.incarnation(), pair));
                Pairing::Paired(pair)
            }
            (Step::GiveUp(_), Pairing::Pledged { .. }) => Pairing::Open,
            (Step::GiveUp(_), Pairing::Paired(pair)) if process.has_tenure() => Pairing::Ending(pair),
            _ => return None,
        };
        Some(())
    }
}

impl State {
    /// Drops what no later step can use, so that fewer states differ.
    fn normalize(&mut self) {
        self.damaged.take_if(|at| self.processes[usize::from(*at)].phase == Phase::Recovered);
        if let Some(old) = self.processes.get(PREDECESSOR) {
            let new = &self.processes[old.seat()];
            if let Phase::Recovering(_, third @ Some(_)) = new.phase
                && new.tenure() < MOVED
            {
                self.unaware = third;
            }
            self.unaware.take_if(|third| self.processes[usize::from(*third)].tenures[old.seat()] > old.tenure());
        }
        let is_of_use = |offer: &Offer, process: &Process| {
            let may_pair = self.left.pledges[process.seat()][usize::from(offer.from)] > 0
                || matches!(process.pairing, Pairing::Pledged { partner, .. } if partner == offer.from);
            let may_forget = self.left.restarts > 0 || self.left.successor.is_some();
            process.seat == offer.to
                && may_pair
                && (may_forget || process.tenures[usize::from(offer.from)] <= offer.tenure)
        };
        self.offers.retain(|offer| self.processes.iter().any(|process| is_of_use(offer, process)));
        self.offers.sort();
        self.recorded.sort();
    }

    /// A move may leave one copy of the write, which the handover is there to prevent. No disk then goes bad that has it.
    fn has_a_copy(&self) -> bool {
        !self.is_acknowledged || self.processes[..PREDECESSOR].iter().any(|process| process.has_write)
    }
}

impl Model for Pairs {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let process =
            |seat| Process { seat, phase: Phase::Recovered, has_write: false, tenures: [0; 3], pairing: Pairing::Open };
        let (processes, recorded, offers) = ((0..3).map(process).collect(), Vec::new(), Vec::new());
        vec![State {
            processes,
            is_acknowledged: false,
            damaged: None,
            unaware: None,
            recorded,
            offers,
            left: self.bounds,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (a, one) in state.processes.iter().enumerate() {
            if state.left.restarts > 0 {
                let is_kept = |seat| {
                    if self.holds(Rule::SameIncarnation) { seat == one.incarnation() } else { seat % MOVED == one.seat }
                };
                let pairs = state.recorded.iter().filter(|(seat, _)| is_kept(*seat)).map(|&(_, pair)| Some(pair));
                steps.extend(pairs.chain([None]).map(|pair| Step::RestartOnBadDisk(a, pair)).chain([Step::Restart(a)]));
            }
            if state.left.successor == Some(one.seat) {
                steps.extend([Step::Move(a), Step::Replace(a)]);
            }
            match one.pairing {
                Pairing::Open => steps.extend((0..3).map(|partner| Step::Pledge(a, partner))),
                _ => steps.push(Step::GiveUp(a)),
            }
            steps.extend(state.offers.iter().filter(|offer| offer.to == one.seat).map(|&offer| Step::Record(a, offer)));
            for (b, other) in state.processes.iter().enumerate().filter(|(_, it)| one.accepts(it) && it.accepts(one)) {
                steps.extend((!other.has_tenure() || one.tenures != other.tenures).then_some(Step::Greet(a, b)));
                steps.extend(matches!(other.pairing, Pairing::Ending(_)).then_some(Step::LetIn(a, b)));
                steps.extend((other.phase != Phase::Recovered).then_some(Step::Answer(a, b)));
                if self.work_together(one, other) && !other.has_write {
                    steps.push(if state.is_acknowledged { Step::Replicate(a, b) } else { Step::Write(a, b) });
                }
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        use Step::*;
        let mut state = before.clone();
        match step {
            Restart(_) | RestartOnBadDisk(..) | Move(_) | Replace(_) => self.start(&mut state, step),
            Greet(a, b) | Answer(a, b) | Write(a, b) | Replicate(a, b) | LetIn(a, b) => {
                self.exchange(&mut state, step, a, b)
            }
            Pledge(at, _) | Record(at, _) | GiveUp(at) => self.decide(&mut state, step, at),
        }?;
        require(state.damaged.is_none() || state.has_a_copy())?;
        state.normalize();
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(KEPT, |model: &Pairs, state: &State| {
            let lacking = || state.processes.iter().filter(|process| !process.has_write);
            !(state.is_acknowledged && lacking().any(|a| lacking().any(|b| model.work_together(a, b))))
        })]
    }
}

pub const KEPT: &str = "any two that work together have the write";

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
