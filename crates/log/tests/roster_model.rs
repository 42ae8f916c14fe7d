//! An exhaustive search of which hosts the cut log's servers hear after two or three have restarted, if their folders are from different
//! times (`check_hosts` in `src/consensus/roll_call.rs`).
//!
//! One host, the witness, has joined in some version of the catalog. Each server has a version in its registry, and the same or an earlier
//! one at its host. One may have run throughout, cut off. A source's servers go on by the word of the cut log's. If the witness is down and
//! any of the three folders names it, they must not. If it is up, all must be able to go on, though no host ever gets another catalog.

use std::collections::HashSet;

const VERSIONS: u8 = 3;

/// How a server deals with a mate's later version.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Later {
    Ignores,
    /// It waits until its host has that.
    Fetches,
    /// It waits while that mate is starting.
    Yields,
    /// It waits for the hosts of that version too.
    Adopts,
}

#[derive(Clone, Copy, Debug)]
struct Rules {
    later: Later,
    /// Whether the version in a server's registry counts, and not only its host's.
    reads_registry: bool,
    /// How many must have gone on before a source does.
    words: usize,
}

const IN_USE: Rules = Rules { later: Later::Adopts, reads_registry: true, words: 2 };

#[derive(Debug, PartialEq)]
enum Flaw {
    PassesOverTheWitness,
    IsStuck,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    catalogs: [u8; 3],
    registries: [u8; 3],
    /// The version in the hello that each has had from each, which may be outdated by now.
    hellos: [[Option<u8>; 3]; 3],
    has_gone_on: [bool; 3],
}

impl State {
    /// With all that may come next but a new catalog. The witness is missed by the versions from `missed_from` on.
    fn steps(self, rules: Rules, missed_from: u8) -> Vec<State> {
        let version = |at: usize| {
            if rules.reads_registry { self.registries[at].max(self.catalogs[at]) } else { self.catalogs[at] }
        };
        let mut next = Vec::new();
        for me in (0..3).filter(|&me| !self.has_gone_on[me]) {
            let mut mates = (0..3).filter(|&mate| mate != me);
            for mate in mates.clone() {
                let mut greeted = self;
                greeted.hellos[me][mate] = Some(version(mate));
                next.push(greeted);
            }
            let lets_it = |mate: usize| {
                self.hellos[me][mate].is_some_and(|theirs| match rules.later {
                    Later::Ignores => true,
                    Later::Fetches => theirs <= version(me),
                    Later::Yields => theirs <= version(me) || self.has_gone_on[mate],
                    Later::Adopts => theirs < missed_from,
                })
            };
            if version(me) < missed_from && mates.all(lets_it) {
                let mut gone_on = self;
                (gone_on.has_gone_on[me], gone_on.hellos[me]) = (true, [None; 3]);
                next.push(gone_on);
            }
        }
        next.retain(|&it| it != self);
        next
    }

    fn fetches(self) -> impl Iterator<Item = State> {
        let latest = self.registries.into_iter().max();
        (0..3).filter(move |&host| Some(self.catalogs[host]) < latest).map(move |host| {
            let mut fetched = self;
            fetched.catalogs[host] += 1;
            fetched
        })
    }
}

/// All folders that the three may start on. The first may have run throughout.
fn starts(may_one_run: bool, may_catalogs_lag: bool) -> Vec<State> {
    let all = || (0..VERSIONS.pow(3)).map(|number| [0, 1, 2].map(|at| number / VERSIONS.pow(at) % VERSIONS));
    let folders = all().flat_map(|catalogs| all().map(move |registries| (catalogs, registries)));
    let fits = |(own, logged): (u8, u8)| own == logged || may_catalogs_lag && own < logged;
    let states = |(catalogs, registries)| {
        let state = |runs| State { catalogs, registries, hellos: [[None; 3]; 3], has_gone_on: [runs, false, false] };
        [false, may_one_run].map(state)
    };
    folders.filter(|&(own, logged)| own.into_iter().zip(logged).all(fits)).flat_map(states).collect()
}

/// The number of states, or else what is wrong.
fn search(rules: Rules, starts: &[State]) -> Result<usize, Flaw> {
    let mut states = 0;
    // With the last, the witness is up.
    for missed_from in 1..=VERSIONS {
        let is_up = missed_from == VERSIONS;
        let is_named = |state: &State| state.registries.iter().any(|&it| it >= missed_from);
        let mut stack = Vec::from_iter(starts.iter().copied().filter(|it| is_up || is_named(it)));
        let mut reached = HashSet::<_>::from_iter(stack.iter().copied());
        while let Some(state) = stack.pop() {
            let (words, steps) = (state.has_gone_on.iter().filter(|&&it| it).count(), state.steps(rules, missed_from));
            if !is_up && words >= rules.words {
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
fn no_server_goes_on_without_a_host_that_any_folder_knows_and_none_needs_a_catalog() {
    println!("{} states", search(IN_USE, &starts(true, true)).unwrap());
    // Once all three have restarted, not even one does.
    search(Rules { words: 1, ..IN_USE }, &starts(false, true)).unwrap();
}

#[test]
fn each_other_rule_has_a_flaw() {
    let flaw = |rules| search(rules, &starts(true, true)).unwrap_err();
    assert_eq!(flaw(Rules { later: Later::Ignores, ..IN_USE }), Flaw::PassesOverTheWitness);
    assert_eq!(flaw(Rules { later: Later::Yields, ..IN_USE }), Flaw::PassesOverTheWitness);
    assert_eq!(flaw(Rules { later: Later::Fetches, ..IN_USE }), Flaw::IsStuck);
    assert_eq!(flaw(Rules { reads_registry: false, ..IN_USE }), Flaw::PassesOverTheWitness);
    assert_eq!(flaw(Rules { words: 1, ..IN_USE }), Flaw::PassesOverTheWitness);
}

/// Bug 1291.
#[test]
fn to_yield_to_a_later_catalog_is_safe_only_if_all_three_restart_and_no_catalog_lags() {
    let rules = Rules { later: Later::Yields, reads_registry: false, words: 1 };
    assert!(search(rules, &starts(false, false)).is_ok());
    assert_eq!(search(rules, &starts(true, false)), Err(Flaw::PassesOverTheWitness));
    assert_eq!(search(rules, &starts(false, true)), Err(Flaw::PassesOverTheWitness));
}
