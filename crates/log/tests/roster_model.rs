//! An exhaustive search of the order in which the cut log's servers go on after all three have restarted, if their hosts' catalogs
//! differ (`check_hosts` in `src/consensus/roll_call.rs`).
//!
//! Each server waits for the hosts of its own catalog. One host, the witness, has joined in some version. A source's servers go on by the
//! word of the cut log's. If the witness is down and any of the three has started with a catalog that names it, they must not.
//! If it is up, all must be able to go on, though no host ever gets another catalog.

use std::collections::HashSet;

const VERSIONS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    /// Each goes by its own catalog, and a source by the word of any.
    Alone,
    /// A source needs the word of two.
    TwoWords,
    /// A server waits for the latest catalog that a mate has named.
    Fetch,
    /// It waits for that only while the mate is starting. This is the one in use.
    LatestFirst,
}

#[derive(Debug, PartialEq)]
enum Flaw {
    PassesOverTheWitness,
    IsStuck,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    catalogs: [u8; 3],
    /// The version in the hello that each has had from each, which may be outdated by now.
    hellos: [[Option<u8>; 3]; 3],
    has_gone_on: [bool; 3],
}

impl State {
    /// With all that may come next but a new catalog. The witness is missed by the catalogs from `missed_from` on.
    fn steps(self, rule: Rule, missed_from: u8) -> Vec<State> {
        let mut next = Vec::new();
        for me in (0..3).filter(|&me| !self.has_gone_on[me]) {
            let mut mates = (0..3).filter(|&mate| mate != me);
            for mate in mates.clone() {
                let mut greeted = self;
                greeted.hellos[me][mate] = Some(self.catalogs[mate]);
                next.push(greeted);
            }
            let lets_it = |mate: usize| match (self.hellos[me][mate], rule) {
                (None, _) => false,
                (Some(_), Rule::Alone | Rule::TwoWords) => true,
                (Some(theirs), Rule::Fetch) => theirs <= self.catalogs[me],
                (Some(theirs), Rule::LatestFirst) => theirs <= self.catalogs[me] || self.has_gone_on[mate],
            };
            if self.catalogs[me] < missed_from && mates.all(lets_it) {
                let mut gone_on = self;
                (gone_on.has_gone_on[me], gone_on.hellos[me]) = (true, [None; 3]);
                next.push(gone_on);
            }
        }
        next.retain(|&it| it != self);
        next
    }

    fn fetches(self) -> impl Iterator<Item = State> {
        (0..3).filter(move |&host| self.catalogs[host] + 1 < VERSIONS).map(move |host| {
            let mut fetched = self;
            fetched.catalogs[host] += 1;
            fetched
        })
    }
}

/// The number of states, or else what is wrong.
fn search(rule: Rule) -> Result<usize, Flaw> {
    let mut states = 0;
    // With the last, the witness is up.
    for missed_from in 1..=VERSIONS {
        let all = (0..VERSIONS.pow(3)).map(|number| [0, 1, 2].map(|at| number / VERSIONS.pow(at) % VERSIONS));
        let is_up = missed_from == VERSIONS;
        let first = all.filter(|catalogs| is_up || catalogs.iter().any(|&it| it >= missed_from));
        let mut stack =
            Vec::from_iter(first.map(|catalogs| State { catalogs, hellos: [[None; 3]; 3], has_gone_on: [false; 3] }));
        let mut reached = HashSet::<_>::from_iter(stack.iter().copied());
        while let Some(state) = stack.pop() {
            let (words, steps) = (state.has_gone_on.iter().filter(|&&it| it).count(), state.steps(rule, missed_from));
            if !is_up && words > usize::from(rule == Rule::TwoWords) {
                return Err(Flaw::PassesOverTheWitness);
            }
            if is_up && words < 3 && steps.is_empty() {
                return Err(Flaw::IsStuck);
            }
            stack.extend(steps.into_iter().chain(state.fetches()).filter(|&next| reached.insert(next)));
        }
        states += reached.len();
    }
    Ok(states)
}

#[test]
fn no_server_goes_on_without_a_host_that_a_mate_knows_and_none_needs_a_catalog() {
    println!("{} states", search(Rule::LatestFirst).unwrap());
}

#[test]
fn each_other_rule_has_a_flaw() {
    assert_eq!(search(Rule::Alone), Err(Flaw::PassesOverTheWitness));
    assert_eq!(search(Rule::TwoWords), Err(Flaw::PassesOverTheWitness));
    assert_eq!(search(Rule::Fetch), Err(Flaw::IsStuck));
}
