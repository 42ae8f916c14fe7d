//! An exhaustive search of a small model of the fence for a whole log that moves (`src/consensus/group/transit.rs`).
//!
//! As in `fence_model.rs`, Raft is left out: there is one write, which any two replicas of the old set may acknowledge while they take part.
//! The new set begins with the end that was attested. So the write is lost if that end lacks it, whichever of the two came first.
//!
//! Any replica may restart or lose its disk, any number of times, but one disk is lost at a time. Word of a seal may be late.
//! That each seat has one process, whose answers count, is what `fence_model.rs` shows.

use std::collections::VecDeque;

use foldhash::HashMap;

/// The rules, of which a search may leave out one.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// A replica attests for itself and a mate. Without this, the controller goes by the reports of any two.
    Joint,
    /// That mate has no later entry.
    NoLater,
    /// A replica tells of its seal, and attests, only once that is on its disk.
    Durable,
    /// Recovery carries the sealed term.
    Carried,
    /// And ends only once that is on the disk.
    CarriedDurably,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Replica {
    has_write: bool,
    is_sealed: bool,
    is_seal_durable: bool,
    is_recovering: bool,
    /// While it recovers, whether each mate that has answered had the write.
    answers: [Option<bool>; 3],
    /// Whether each mate had the write when it told of its seal: in a message that is on its way, and in one that has come.
    /// The replicas are alike, so only the first is told.
    coming: [Option<bool>; 3],
    heard: [Option<bool>; 3],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; 3],
    is_acknowledged: bool,
    /// The replica whose disk was lost, until it has recovered.
    damaged: Option<u8>,
    /// Whether an end without the write has been attested.
    is_attested_without: bool,
    /// The replicas that have reported their own seals without the write.
    reported: [bool; 3],
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Write(usize, usize),
    Seal(usize),
    Sync(usize),
    Tell(usize, usize),
    Hear(usize, usize),
    Attest(usize),
    Restart(usize),
    LoseDisk(usize),
    /// The second asks the first for recovery on a new link, and is answered.
    Answer(usize, usize),
    Recover(usize),
}

impl State {
    /// The state after a step, if that can be taken.
    fn after(mut self, step: Step, without: Option<Rule>) -> Option<State> {
        let holds = |rule| without != Some(rule);
        let may_tell = |it: Replica| it.is_sealed && !it.is_recovering && (it.is_seal_durable || !holds(Rule::Durable));
        let replicas = &mut self.replicas;
        match step {
            Step::Write(a, b) => {
                require([a, b].iter().all(|&at| !replicas[at].is_sealed && !replicas[at].is_recovering))?;
                (replicas[a].has_write, replicas[b].has_write, self.is_acknowledged) = (true, true, true);
            }
            Step::Seal(at) => replicas[at].is_sealed = true,
            Step::Sync(at) => replicas[at].is_seal_durable = replicas[at].is_sealed,
            Step::Tell(from, to) => {
                replicas[to].coming[from] = Some(may_tell(replicas[from]).then_some(replicas[from].has_write)?)
            }
            Step::Hear(from, to) => {
                (replicas[to].heard[from], replicas[to].is_sealed) = (Some(replicas[to].coming[from].take()?), true)
            }
            Step::Attest(at) => {
                require(may_tell(replicas[at]) && !replicas[at].has_write)?;
                self.reported[at] = !holds(Rule::Joint);
                let is_seconded =
                    replicas[at].heard.iter().flatten().any(|&has_write| !has_write || !holds(Rule::NoLater));
                self.is_attested_without |= is_seconded || self.reported.iter().filter(|&&it| it).count() > 1;
            }
            Step::Restart(at) => {
                let Replica { has_write, is_seal_durable, .. } = replicas[at];
                replicas[at] = Replica {
                    has_write,
                    is_sealed: is_seal_durable,
                    is_seal_durable,
                    is_recovering: true,
                    ..Replica::default()
                };
            }
            Step::LoseDisk(at) => {
                require(self.damaged.replace(at as u8).is_none_or(|damaged| usize::from(damaged) == at))?;
                replicas[at] = Replica { is_recovering: true, ..Replica::default() };
            }
            Step::Answer(from, to) => {
                require(replicas[to].is_recovering)?;
                (replicas[from].coming[to], replicas[from].heard[to]) = (None, None);
                replicas[to].answers[from] = Some(replicas[from].has_write);
                replicas[to].is_sealed |= replicas[from].is_sealed && holds(Rule::Carried);
            }
            Step::Recover(at) => {
                let it = &mut replicas[at];
                require(it.answers.iter().flatten().count() == 2)?;
                require(it.is_sealed == it.is_seal_durable || !holds(Rule::CarriedDurably))?;
                it.has_write |= it.answers.contains(&Some(true));
                (it.is_recovering, it.answers) = (false, [None; 3]);
                self.damaged.take_if(|damaged| usize::from(*damaged) == at);
            }
        }
        Some(self)
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// The number of states, or else the shortest way to lose the write.
fn search(without: Option<Rule>) -> Result<usize, Vec<Step>> {
    use Step::*;
    let pairs = (0..3).flat_map(|a| (0..3).map(move |b| (a, b))).filter(|(a, b)| a != b);
    let mut steps = Vec::from_iter(pairs.flat_map(|(a, b)| [Write, Answer].map(|step| step(a, b))));
    steps.extend([Tell(1, 0), Tell(2, 0), Hear(1, 0), Hear(2, 0)]);
    steps.extend((0..3).flat_map(|at| [Seal, Sync, Attest, Restart, LoseDisk, Recover].map(|step| step(at))));
    let (mut reached, mut queue) = (HashMap::from_iter([(State::default(), None)]), VecDeque::from([State::default()]));
    while let Some(state) = queue.pop_front() {
        if state.is_acknowledged && state.is_attested_without {
            let back = std::iter::successors(reached[&state], |(before, _)| reached[before]);
            return Err(Vec::from_iter(back).into_iter().rev().map(|(_, step)| step).collect());
        }
        for (step, next) in steps.iter().filter_map(|&step| Some((step, state.after(step, without)?))) {
            reached.entry(next).or_insert_with(|| {
                queue.push_back(next);
                Some((state, step))
            });
        }
    }
    Ok(reached.len())
}

#[test]
fn no_order_of_seals_restarts_and_lost_disks_loses_the_write() {
    println!("{} states", search(None).unwrap());
}

#[test]
fn each_rule_is_needed() {
    use Rule::*;
    for rule in [Joint, NoLater, Durable, Carried, CarriedDurably] {
        println!("without {rule:?}: {:?}", search(Some(rule)).expect_err("a way to lose the write"));
    }
}
