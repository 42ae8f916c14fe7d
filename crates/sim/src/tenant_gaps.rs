//! Runs in which all programs keep tenants apart, and single tenants' rows run away: in memory, in work, or beyond the numbers.
//!
//! The oracle knows whose rows those are at each cut. No other tenant may then have a merged diff or lose a cursor, and all of them must go on.

use std::collections::BTreeSet;

use cutwater_topology::Network;
use fastrand::Rng;

use crate::{
    failures::{Failures, TRIGGER},
    oracle::Oracle,
    promises::Record,
    random_network::{Program, Query, RandomNetwork},
};

/// Those who can run away, by the row `(tenant, "0", "1")` in a program's input `l`.
pub(crate) const RECKLESS: [&str; 2] = ["bob", "cy"];
/// A turn, and a limit of work that is a few of those.
pub(crate) const TURN_WORK: u64 = 70_000;
pub(crate) const WORK: u64 = 300_000;

/// Derives nothing, and gives every relation of a program a tenant if any has one.
const LINKS: &str = r#" e(t, a, b), f(t, a, b) :- l(t, a, b), r(t, a, "?"). "#;
const TRIGGERED: &str = r#".decl on(t: symbol) on(t) :- l(t, "0", "1"), match("bob|cy", t). "#;
const RUNAWAYS: [&str; 4] = [
    r#".decl n(t: symbol, x: symbol) n(t, "") :- on(t). e(t, x, x) :- n(t, x), x = "?".
        n(t, cat(x, "................................................................")) :- n(t, x)."#,
    r#"e(t, "", "") :- on(t), y = range(strlen(t), 9000000000000000000), y band 1 = 2."#,
    r#"e(t, "", "") :- on(t), 9223372036854775807 + strlen(t) < 0."#,
    // These rows are sent while the rest are being made.
    r#".decl n(t: symbol, x: number) n(t, x) :- on(t), x = range(0, 900 + strlen(t)).
        .decl pairs(t: symbol, x: number, y: number, text: symbol) .output pairs
        pairs(t, x, y, "................................................................") :- n(t, x), n(t, y)."#,
];
/// With this, a row takes more than a turn, and is within the limits.
const SLOW: &str = r#" e(t, "", "") :- l(t, "1", "0"), contains("ada", t), y = range(strlen(t), 50000), y band 1 = 2."#;

/// Pairs of a program and a tenant whose rows it lacks.
pub(crate) type Absent = BTreeSet<(usize, String)>;

impl RandomNetwork {
    /// One of any kind that has failures, which are those of single tenants.
    pub(crate) fn with_tenant_gaps(rng: &mut Rng) -> RandomNetwork {
        let kinds = [
            Self::with_failures,
            Self::with_failures,
            Self::with_workers,
            Self::with_revisions,
            Self::with_revisions,
            Self::with_hosts,
            Self::starved,
        ];
        let kind = kinds[rng.usize(..kinds.len())];
        let failing = std::iter::repeat_with(|| kind(rng)).find(|spec| spec.failures != Failures::Never);
        RandomNetwork { has_tenant_gaps: true, ..failing.expect("they never end") }
    }

    /// The tenants whose rows can make a program fail.
    pub(crate) fn reckless(&self) -> &'static [&'static str] {
        if self.has_tenant_gaps { &RECKLESS } else { &TRIGGER[..1] }
    }

    /// A program's rules, with no fact of a reckless tenant's: no write could mend what follows from that.
    pub(crate) fn rules_of(&self, program: &Program) -> String {
        let without = |rules: String, tenant| rules.replace(&format!(r#"("{tenant}", "#), r#"("ada", "#);
        self.reckless().iter().fold(program.rules.clone(), without)
    }

    /// Whether one of these programs does. In any run its tenants may then have gaps that end at different cuts.
    pub(crate) fn keeps_tenants_apart_in_any(&self, programs: &BTreeSet<usize>) -> bool {
        let network = Network::check(&self.definition()).expect("a sound network");
        let mut apart = network.programs.values().filter(|it| !it.tenant_columns.is_empty());
        apart.any(|it| programs.iter().any(|index| *it.name == format!("p{index}")))
    }

    /// What a program has in such a run, beyond the rules that the oracle evaluates.
    pub(crate) fn rules_for_tenant_gaps(&self, index: usize) -> String {
        let (program, runaway) = (&self.programs[index], RUNAWAYS[(self.sources + index) % RUNAWAYS.len()]);
        // The oracle does not know where a turn ends.
        let slow = if self.failures == Failures::Runaways { "" } else { SLOW };
        match program.runs_away {
            true => [LINKS, TRIGGERED, runaway, slow].concat(),
            false if program.inputs.is_empty() => String::new(),
            false => LINKS.to_owned(),
        }
    }

    /// Whether any of some queries reads rows that are absent.
    pub(crate) fn waits(&self, queries: &[Query], absent: &Absent) -> bool {
        let lacks = |query: &Query, view: usize| {
            let (view, is_operator) = (&self.views[view], query.tenant.is_empty());
            let programs = self.programs_behind(view.from.iter());
            absent.iter().any(|(program, tenant)| {
                programs.contains(program) && (view.public || is_operator || tenant == query.tenant)
            })
        };
        !absent.is_empty() && queries.iter().any(|query| query.views_read().iter().any(|&view| lacks(query, view)))
    }
}

impl Record<'_> {
    /// At rest, the status names each tenant that runs away, and no other. No program that a tenant's view depends on has failed for all.
    pub(crate) fn waiting_tenants_are_named(&self, oracle: &mut Oracle) {
        let (Some((cut, failed)), named) = (&self.history.standing, &self.history.standing_tenants) else { return };
        let (_, state) = self.states(*cut..=*cut).next().expect("a cut that has been heard of");
        let (spec, absent) = (self.spec_of(&state), oracle.absent(&state));
        let for_tenants =
            spec.programs_behind(spec.views.iter().filter(|view| !view.public).flat_map(|view| &view.from));
        assert!(
            failed.is_disjoint(&for_tenants),
            "promise 9: {failed:?} have failed for all, though only {absent:?} run away"
        );
        // A tenant cannot be tried while an input lacks it, so its gap may then be open or not.
        let is_behind = |(program, tenant): &&(usize, String)| {
            spec.programs_before(*program).into_iter().any(|it| absent.contains(&(it, tenant.clone())))
        };
        let unnamed = absent.difference(named).filter(|it| for_tenants.contains(&it.0));
        let wrong = Vec::from_iter(unnamed.chain(named.difference(&absent)).filter(|it| !is_behind(it)));
        assert!(wrong.is_empty(), "promise 9: {named:?} are named, of {absent:?}");
    }
}
