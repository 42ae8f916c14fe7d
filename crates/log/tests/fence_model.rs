//! An exhaustive search of a small model of the fence for log replicas that move (`src/consensus/fence.rs`).
//!
//! Raft is left out. What it needs is that majorities intersect, so the model has one write, which any two replicas that take
//! part and talk to each other may acknowledge. From then on, every such pair must have it. That is the crash-consistency of
//! Michael et al. ("Recovering Shared Objects Without Stable Storage", 2017).
//!
//! Two of the three seats may move. A replica that has been replaced runs on for ever, and any process may restart, or
//! lose its disk. Each start takes a later tenure, as a clock that does not go back ensures, so a search bounds the starts. One disk at a time is lost, and never the last copy of the write that a move has left.
//! A message arrives as it is sent; `logs/random.rs` has the delays, and the real code.
//!
//! Some searches also let a process resume by its note (`src/consensus/note.rs`). [`Faults`] says what may then befall a machine.

use std::collections::VecDeque;

use foldhash::HashMap;

/// Each process's seat and incarnation. Two start when their seat moves, and the last is a clone of the first.
const PROCESSES: [(usize, u8); 6] = [(0, 0), (1, 0), (2, 0), (0, 1), (1, 1), (0, 0)];
const CLONE: usize = 5;

/// An incarnation, how often that had restarted, and the start that has resumed it since.
type Tenure = (u8, u8, u8);

/// The voucher that is no seat.
const ARBITER: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Note {
    tenure: Tenure,
    voucher: u8,
    /// A bit for each start that has claimed a tenure by it, and was cut short.
    claims: u8,
}

/// What a search allows.
#[derive(Clone, Copy, Debug, Default)]
struct Faults {
    moves: usize,
    restarts: u8,
    /// Whether processes leave notes.
    notes: bool,
    /// Whether a note may name an arbiter.
    arbiter: bool,
    /// Whether a start may be cut short, before or after its grants.
    cuts_short: bool,
    /// Whether a machine may be restored with its memory to a time at which its server was stopped. The first may be cloned so too.
    restores: bool,
    /// The same for a time at which its server ran.
    restores_running: bool,
    /// Whether a move needs no handover, as when a machine is replaced under its name.
    replaces: bool,
}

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
    /// A note counts only with the folder that it describes.
    Folder,
    /// Only a process that had recovered leaves a note.
    Recovered,
    /// A note names one mate or an arbiter, and counts only with that one's grant.
    OneVoucher,
    /// An arbiter that has restarted is not the one that a note names.
    SameArbiter,
    /// Of the tenures after a note's, only those that it lists as claimed count as unused.
    ListedClaims,
    /// That mate vouches only if it knows of no later tenure, and then knows of one.
    Latest,
    /// Before a move the two that stay shut the leaver out, and so their notes do not name it.
    Handover,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Process {
    exists: bool,
    has_write: bool,
    /// How often it has restarted.
    starts: u8,
    /// That which it has, or will take unless it resumes.
    tenure: Tenure,
    /// Until it has one.
    note: Option<Note>,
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
    processes: [Process; 6],
    /// A machine's snapshot, with its memory.
    image: Option<(u8, Process)>,
    /// The last tenure that the arbiter has granted in each seat.
    granted: [Tenure; 3],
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
    /// A restart with a note that names this voucher.
    Crash(usize, u8),
    /// The second vouches for the first.
    Resume(usize, usize),
    /// The same, but the first has yet to hear that.
    Grant(usize, usize),
    Arbitrate(usize),
    RestartArbiter,
    /// A restart of a process that has claimed a tenure by its note.
    CutShort(usize),
    Snapshot(usize),
    /// Starts the snapshot on this machine.
    Restore(usize),
}

fn steps(faults: Faults) -> Vec<Step> {
    let all = || (0..3 + faults.moves).chain(faults.restores.then_some(CLONE));
    let pairs = all().flat_map(|a| all().map(move |b| (a, b))).filter(|&(a, b)| PROCESSES[a].0 != PROCESSES[b].0);
    let of_pair =
        |(a, b)| [Step::Learn, Step::Greet, Step::Answer, Step::Write, Step::Replicate].map(|step| step(a, b));
    let mut steps = Vec::from_iter(pairs.clone().flat_map(of_pair));
    steps.extend(all().flat_map(|a| [Step::Move(a), Step::Restart(a), Step::LoseDisk(a)]));
    if faults.notes {
        steps.extend(pairs.clone().flat_map(|(a, b)| [Step::Crash(a, PROCESSES[b].0 as u8), Step::Resume(a, b)]));
    }
    if faults.arbiter {
        steps.extend(all().flat_map(|a| [Step::Crash(a, ARBITER), Step::Arbitrate(a), Step::RestartArbiter]));
    }
    if faults.cuts_short {
        steps.extend(pairs.map(|(a, b)| Step::Grant(a, b)).chain(all().map(Step::CutShort)));
    }
    if faults.restores || faults.restores_running {
        steps.extend(all().flat_map(|a| [Step::Snapshot(a), Step::Restore(a)]));
    }
    steps
}

impl State {
    fn start(restarts_left: u8) -> State {
        let first =
            Process { exists: true, has_tenure: true, takes_part: true, has_joined: true, ..Process::default() };
        let processes = std::array::from_fn(|at| if at < 3 { first } else { Process::default() });
        State {
            processes,
            image: None,
            granted: Default::default(),
            is_acknowledged: false,
            damaged: None,
            restarts_left,
        }
    }

    /// The state after a step, if that can be taken.
    fn after(mut self, step: Step, faults: Faults, without: Option<Rule>) -> Option<State> {
        let holds = |rule| without != Some(rule);
        match step {
            Step::Move(new) => {
                let is_moving = self.processes.iter().any(|process| process.exists && !process.has_joined);
                require(!(self.processes[new].exists || is_moving && holds(Rule::OneAtATime)))?;
                require(new != CLONE)?;
                if faults.notes && !faults.replaces && holds(Rule::Handover) {
                    for at in (0..PROCESSES.len()).filter(|&at| PROCESSES[at].0 != PROCESSES[new].0) {
                        require(self.processes[at].takes_part || !self.processes[at].exists)?;
                        self.learn(at, PROCESSES[new].0, (PROCESSES[new].1, 0, 0), true);
                    }
                }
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
                self.learn(at, PROCESSES[of].0, (PROCESSES[of].1, 0, 0), holds(Rule::Void));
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
                let note = self.processes[at].note.filter(|_| !holds(Rule::Folder));
                self.processes[at].has_write = false;
                self.count_start(at, holds(Rule::Tenure))?;
                self.restart(at, false);
                (self.damaged, self.processes[at].note) = (Some(at as u8), note);
                require(self.has_a_copy())?;
            }
            Step::Crash(at, voucher) => {
                let Process { has_tenure, takes_part, tenure, .. } = self.processes[at];
                require(takes_part || has_tenure && !holds(Rule::Recovered))?;
                self = self.after(Step::Restart(at), faults, without)?;
                self.processes[at].note = Some(Note { tenure, voucher, claims: 0 });
            }
            Step::Resume(at, by) => self.resume(at, by, without)?,
            Step::Grant(at, by) => _ = self.grant(at, by, without)?,
            Step::Arbitrate(at) => {
                let (note, seat) = (self.processes[at].note.filter(|it| it.voucher == ARBITER)?, PROCESSES[at].0);
                require(self.granted[seat] < note.tenure || self.is_unused(at, self.granted[seat], without))?;
                self.granted[seat] = self.claim(at)?;
            }
            Step::RestartArbiter => self.granted = require(!holds(Rule::SameArbiter)).map(|()| Default::default())?,
            Step::CutShort(at) => {
                let (note, starts) = (self.processes[at].note?, self.processes[at].starts);
                self = self.after(Step::Restart(at), faults, without)?;
                self.processes[at].note = Some(Note { claims: note.claims | 1 << starts, ..note });
            }
            Step::Snapshot(at) => {
                let process = self.processes[at];
                require(self.image.is_none() && (process.note.is_some() || faults.restores_running && process.exists))?;
                self.image = Some((at as u8, Process { heard: [false; 3], ..process }));
            }
            Step::Restore(at) => {
                let (of, image) = self.image.take()?;
                require(PROCESSES[usize::from(of)] == PROCESSES[at])?;
                require(self.damaged.is_none_or(|damaged| usize::from(damaged) == at))?;
                self.count_start(at, true)?;
                let starts = self.processes[at].starts;
                let tenure = if image.has_tenure { image.tenure } else { (PROCESSES[at].1, starts, 0) };
                (self.processes[at], self.damaged) = (Process { starts, tenure, ..image }, Some(at as u8));
                require(self.has_a_copy())?;
            }
        }
        Some(self)
    }

    fn count_start(&mut self, at: usize, takes_tenure: bool) -> Option<()> {
        self.restarts_left = self.restarts_left.checked_sub(1)?;
        let twins = PROCESSES.into_iter().zip(self.processes).filter(|&(id, _)| id == PROCESSES[at]);
        self.processes[at].starts = twins.map(|(_, twin)| twin.starts).max()? + u8::from(takes_tenure);
        Some(())
    }

    /// The tenure that a process claims by its note.
    fn claim(&self, at: usize) -> Option<Tenure> {
        let Process { note, starts, .. } = self.processes[at];
        note.map(|note| (note.tenure.0, note.tenure.1, starts))
    }

    /// Whether a process takes it that none has run under a tenure since its note was left.
    fn is_unused(&self, at: usize, tenure: Tenure, without: Option<Rule>) -> bool {
        let Process { note: Some(note), starts, .. } = self.processes[at] else { return false };
        let claims = note.claims | 1 << starts;
        let is_claimed = claims >> tenure.2 & if without == Some(Rule::ListedClaims) { !0 } else { 1 } != 0;
        tenure == note.tenure || (tenure.0, tenure.1) == (note.tenure.0, note.tenure.1) && is_claimed
    }

    fn grant(&mut self, at: usize, by: usize, without: Option<Rule>) -> Option<Tenure> {
        let (seat, voucher, claim) = (PROCESSES[at].0, self.processes[at].note?.voucher, self.claim(at)?);
        let is_named = usize::from(voucher) == PROCESSES[by].0 || voucher == ARBITER && self.granted[seat] == claim;
        require(is_named || without == Some(Rule::OneVoucher))?;
        require(self.processes[by].takes_part && self.processes[at].known[PROCESSES[by].0] <= self.tenure(by))?;
        let latest = self.processes[by].known[seat];
        require(self.is_unused(at, latest, without) || without == Some(Rule::Latest))?;
        self.learn(by, seat, claim, true);
        Some(claim.max(latest))
    }

    fn resume(&mut self, at: usize, by: usize, without: Option<Rule>) -> Option<()> {
        let tenure = self.grant(at, by, without)?;
        let process = &mut self.processes[at];
        (process.tenure, process.note, process.heard) = (tenure, None, [false; 3]);
        (process.has_tenure, process.takes_part) = (true, true);
        self.damaged.take_if(|damaged| usize::from(*damaged) == at);
        self.greet(at, by, without)
    }

    fn restart(&mut self, at: usize, remembers: bool) {
        let Process { has_write, has_joined, starts, known, layout, .. } = self.processes[at];
        let known = if remembers { known } else { layout.map(|incarnation| (incarnation, 0, 0)) };
        let tenure = (PROCESSES[at].1, starts, 0);
        self.processes[at] =
            Process { exists: true, has_write, has_joined, starts, tenure, known, layout, ..Process::default() };
    }

    fn tenure(&self, of: usize) -> Tenure {
        self.processes[of].tenure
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
        self.learn(to, seat, if self.processes[from].has_tenure { tenure } else { (tenure.0, 0, 0) }, voids);
        if without != Some(Rule::Exchange) {
            self.learn(to, third, self.processes[from].known[third], voids);
        }
        let process = &mut self.processes[to];
        process.heard[seat] = true;
        if process.has_tenure || process.heard[third] || without == Some(Rule::HearBoth) {
            (process.has_tenure, process.heard, process.note) = (true, [false; 3], None);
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
        let known = self.processes[at].known[PROCESSES[other].0];
        known.0 == PROCESSES[other].1 && known <= self.tenure(other)
    }

    fn is_majority(&self, a: usize, b: usize) -> bool {
        let counts = |at: usize, other| self.processes[at].takes_part && self.accepts(at, other);
        PROCESSES[a].0 != PROCESSES[b].0 && counts(a, b) && counts(b, a)
    }

    /// Whether the write, if there is one, is at a process that has not been replaced.
    fn has_a_copy(&self) -> bool {
        let existing = || PROCESSES.into_iter().zip(self.processes).filter(|(_, process)| process.exists);
        let is_latest = |(seat, incarnation)| !existing().any(|(other, _)| other == (seat, incarnation + 1));
        let twins_have_it = |id| existing().all(|(other, process)| other != id || process.has_write);
        !self.is_acknowledged || existing().any(|(id, _)| twins_have_it(id) && is_latest(id))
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
fn search(faults: Faults, without: Option<Rule>) -> Result<usize, Vec<Step>> {
    let (steps, start) = (steps(faults), State::start(faults.restarts));
    let (mut reached, mut queue) = (HashMap::from_iter([(start, None)]), VecDeque::from([start]));
    while let Some(state) = queue.pop_front() {
        if state.has_lost_the_write() {
            let back = std::iter::successors(reached[&state], |(before, _)| reached[before]);
            return Err(Vec::from_iter(back).into_iter().rev().map(|(_, step)| step).collect());
        }
        let successors = steps.iter().filter_map(|&step| Some((step, state.after(step, faults, without)?)));
        for (step, next) in successors.filter(|&(_, next)| next != state) {
            reached.entry(next).or_insert_with(|| {
                queue.push_back(next);
                Some((state, step))
            });
        }
    }
    Ok(reached.len())
}

fn plain(moves: usize, restarts: u8) -> Faults {
    Faults { moves, restarts, ..Faults::default() }
}

/// With notes, and machines that are replaced under their names.
fn replacing(moves: usize, restarts: u8) -> Faults {
    Faults { notes: true, replaces: true, ..plain(moves, restarts) }
}

/// With notes, and stopped machines that are restored or cloned with their memory.
fn restoring(moves: usize, restarts: u8) -> Faults {
    Faults { notes: true, restores: true, ..plain(moves, restarts) }
}

/// The same with an arbiter, and with starts that are cut short.
fn with_all(faults: Faults) -> Faults {
    Faults { arbiter: true, cuts_short: true, ..faults }
}

#[test]
fn no_order_of_moves_restarts_and_lost_disks_loses_the_write() {
    for (moves, restarts) in [(1, 3), (2, 1)] {
        println!("{} states", search(plain(moves, restarts), None).unwrap());
    }
}

#[test]
#[ignore = "4 million states, which take most of a minute"]
fn nor_does_any_with_two_moves_and_two_restarts() {
    println!("{} states", search(plain(2, 2), None).unwrap());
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
        println!(
            "without {rule:?}: {:?}",
            search(plain(moves, restarts), Some(rule)).expect_err("a way to lose the write")
        );
    }
}

#[test]
fn no_process_that_resumes_loses_the_write() {
    for faults in [replacing(0, 3), with_all(replacing(1, 1)), with_all(restoring(0, 2))] {
        println!("{faults:?}: {} states", search(faults, None).unwrap());
    }
}

#[test]
#[ignore = "it takes a quarter of an hour, and some gigabytes"]
fn nor_does_one_after_more_restarts() {
    for faults in [restoring(1, 2), restoring(0, 3), replacing(0, 4), replacing(1, 3)] {
        println!("{faults:?}: {} states", search(faults, None).unwrap());
    }
}

#[test]
#[ignore = "it takes ten minutes, and many gigabytes"]
fn nor_does_one_with_an_arbiter_or_after_a_start_that_was_cut_short() {
    for faults in [replacing(0, 3), replacing(1, 2), restoring(1, 2), restoring(0, 3)].map(with_all) {
        println!("{faults:?}: {} states", search(faults, None).unwrap());
    }
}

#[test]
fn each_rule_of_notes_is_needed() {
    use Rule::*;
    for (rule, faults) in [
        (Folder, replacing(0, 2)),
        (Recovered, replacing(0, 2)),
        (OneVoucher, restoring(0, 2)),
        (Latest, restoring(0, 2)),
        (SameArbiter, Faults { arbiter: true, ..restoring(0, 2) }),
        (ListedClaims, Faults { cuts_short: true, ..restoring(0, 2) }),
    ] {
        println!("without {rule:?}: {:?}", search(faults, Some(rule)).expect_err("a way to lose the write"));
    }
    assert!(asks_a_leftover(restoring(1, 2), Some(Handover)) && !asks_a_leftover(restoring(1, 2), None));
}

/// Whether a restored machine can lose the write with a voucher that has been replaced. A search takes long to find this.
fn asks_a_leftover(faults: Faults, without: Option<Rule>) -> bool {
    use Step::*;
    let before = [Move(3), Greet(1, 3), Greet(2, 3), Answer(1, 3), Crash(2, 0), Snapshot(2)];
    let after = [Greet(1, 2), Greet(3, 2), Answer(2, 3), Write(1, 3), Restore(2), Resume(2, 0)];
    loses_the_write(&[before, after].concat(), faults, without)
}

fn loses_the_write(steps: &[Step], faults: Faults, without: Option<Rule>) -> bool {
    let take = |state: State, &step| state.after(step, faults, without);
    steps.iter().try_fold(State::start(faults.restarts), take).is_some_and(|state| state.has_lost_the_write())
}

/// Bug 1061 on three hosts. To the first server and the second, this is the death of the third. To the first and the third, it is that of the
/// second. No rule lets both pairs go on.
#[test]
fn without_an_arbiter_only_one_mate_may_vouch() {
    use Step::*;
    let steps = [Crash(0, 1), Snapshot(0), Resume(0, 1), Write(0, 1), Restore(0), Resume(0, 2)];
    assert!(loses_the_write(&steps, restoring(0, 2), Some(Rule::OneVoucher)));
    assert!(!loses_the_write(&steps, restoring(0, 2), None));
}

/// Bug 1370. After a reboot nothing shows whether a folder has gone back. To the first server and the second, this is a reboot beside a dead third.
#[test]
fn a_server_that_has_rebooted_may_not_go_on_by_the_word_of_one_mate() {
    use Step::*;
    let with_a_mate = [Write(0, 2), Crash(0, 1), LoseDisk(0), Resume(0, 1)];
    let with_an_arbiter = [Write(0, 2), Crash(0, ARBITER), LoseDisk(0), Arbitrate(0), Resume(0, 1)];
    for steps in [&with_a_mate[..], &with_an_arbiter] {
        assert!(loses_the_write(steps, replacing(0, 2), Some(Rule::Folder)));
        assert!(!loses_the_write(steps, replacing(0, 2), None));
    }
}

/// These are outside the fault model. The second is why no note outlasts a boot: a volume's snapshot would then be such a restore.
#[test]
fn memory_that_goes_back_can_lose_the_write() {
    let running_without_notes = Faults { restores_running: true, ..plain(0, 1) };
    println!("{:?}", search(running_without_notes, None).expect_err("a way to lose the write"));
    assert!(asks_a_leftover(Faults { replaces: true, ..restoring(1, 2) }, None));
}
