//! The work of a *rebuild*: a run from scratch of a query that has run before.
//!
//! The quota of work is for one cut. A rebuild does at once what many cuts have done, and in another order of joins, so
//! it can need any multiple of that, and is not held to it. It makes *attempts* with ever more work instead, and a turn
//! ends after each. So its caller can keep a long one out of the way of other tenants.
//!
//! The attempts have an end all the same, since a runaway may never have been judged. Where nobody has judged the cut, only a
//! query's past tells it from one. So the work with which it has grown is *recorded*, for an evaluator that has not seen that.

use cutwater_datalog::{
    Plan,
    plan::{Constant, Expression, Literal, Rule},
};
use cutwater_engine::budget::Budget;

/// How many budgets a first attempt has, and so has any commit in a replay.
pub(crate) const FIRST_BUDGETS: u64 = 12;
/// Each further attempt has this many times the work of the one before.
const GROWTH: u64 = 8;
/// At a cut that it has passed, a query has this many budgets for each row of the views: each may have had its own cut.
const BUDGETS_PER_ROW: u64 = 16;
/// At any other it has more than a first attempt: what its steps have earned, and for each [combination](Joins::combinations) of
/// those rows what its attempts have shown one to cost, and this much at least.
const WORK_PER_COMBINATION: u64 = 8;
/// The combinations come to at most so many budgets. So do steps that the rows of the views do not account for.
const MAX_MERGED_BUDGETS: u64 = 1024;
/// A query has this many times the work that it is known to have needed.
const KNOWN_FACTOR: u64 = 2;

/// What is known of the cut at which a query is rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// The query was within its budget there, at this evaluator or another.
    Passed,
    /// It stands for many cuts, at which the query has not been evaluated.
    Merged,
}

/// A larger `range` earns a rebuild nothing, as a runaway is most often written with one.
const SMALL_RANGE: u64 = 256;

/// How many combinations of rows some rules may meet: `factor` times a power of the rows of the largest view.
#[derive(Clone, Copy, Default)]
pub(crate) struct Joins {
    /// The most rows of views that a rule joins, directly or by way of other rules. A recursive relation counts as one for each column.
    degree: u8,
    /// The ways to choose a rule or a fact for each derived relation among them. A union of three views has three.
    factor: u32,
}

impl Joins {
    const FACT: Joins = Joins { degree: 0, factor: 1 };
    const VIEW: Joins = Joins { degree: 1, factor: 1 };

    /// Those of all the rules of a query.
    pub fn of(plan: &Plan) -> Joins {
        let mut sizes =
            Vec::from_iter(plan.relations.iter().map(|it| if it.input { Joins::VIEW } else { Joins::default() }));
        let of_rule = |rule: &Rule, sizes: &[Joins]| {
            let joined = rule.body.iter().filter(|it| matches!(it, Literal::Present(_))).filter_map(Literal::atom);
            let ranges = rule.body.iter().filter_map(Joins::of_constant_range);
            joined.map(|atom| sizes[atom.relation.0]).chain(ranges).fold(Joins::FACT, Joins::product)
        };
        let mut largest = Joins::default();
        for stratum in &plan.strata {
            if stratum.recursive {
                // Any of its rules may bring the values of a column.
                stratum.relations.iter().for_each(|relation| sizes[relation.0] = Joins::FACT);
                let rules = stratum.rules.iter().map(|rule| of_rule(rule, &sizes));
                let column = Joins { degree: 1, ..rules.fold(Joins::default(), Joins::union) };
                for relation in &stratum.relations {
                    let columns = plan.relations[relation.0].columns.iter();
                    sizes[relation.0] = columns.fold(Joins::FACT, |size, _| size.product(column));
                }
            }
            for rule in &stratum.rules {
                let joins = of_rule(rule, &sizes);
                if !rule.body.is_empty() {
                    largest = largest.union(joins);
                }
                if !stratum.recursive {
                    sizes[rule.head.relation.0] = sizes[rule.head.relation.0].union(joins);
                }
            }
        }
        largest
    }

    /// It counts as so many facts.
    fn of_constant_range(literal: &Literal) -> Option<Joins> {
        let number = |expression: &Expression| match expression {
            Expression::Constant(Constant::Number(number)) => Some(*number),
            _ => None,
        };
        let Literal::Range(range) = literal else { return None };
        let step = range.step.as_ref().and_then(number).map_or(1, i64::unsigned_abs).max(1);
        let size = number(&range.from)?.abs_diff(number(&range.to)?).div_ceil(step);
        (1..=SMALL_RANGE).contains(&size).then_some(Joins { degree: 0, factor: size as u32 })
    }

    fn product(self, other: Joins) -> Joins {
        Joins { degree: self.degree.saturating_add(other.degree), factor: self.factor.saturating_mul(other.factor) }
    }

    /// A lower degree counts like the higher, as its factor may be more than the rows of any view.
    fn union(self, other: Joins) -> Joins {
        Joins { degree: self.degree.max(other.degree), factor: self.factor.saturating_add(other.factor) }
    }

    /// How many combinations of rows they may meet in their worst order, and at least all pairs.
    /// The query's steps may have met few of them, as each begins with the rows that have changed.
    pub fn combinations(self, rows: u64, rows_of_largest_view: u64) -> u64 {
        let of_each_way = rows_of_largest_view.max(1).saturating_pow(self.degree.into());
        rows.saturating_mul(rows).max(of_each_way.saturating_mul(self.factor.into()))
    }
}

/// The work that it took to bring a query to where it is.
#[derive(Clone, Copy, Default)]
pub(crate) struct KnownWork {
    /// That of its last rebuild.
    pub rebuild: u64,
    /// That of all its runs since.
    pub steps: u64,
    /// That of the dearest of those.
    pub dearest_step: u64,
    /// What other evaluators have recorded of both.
    pub recorded: u64,
}

impl KnownWork {
    pub fn add_step(&mut self, work: u64) {
        (self.steps, self.dearest_step) = (self.steps.saturating_add(work), self.dearest_step.max(work));
    }

    /// How much of the work of its steps a rebuild over so many rows may have to do again. Each row came with one step, and
    /// the other steps may only have churned.
    fn growth(self, budget: Budget, rows: u64) -> u64 {
        let of_any_steps = budget.work.saturating_mul(MAX_MERGED_BUDGETS / KNOWN_FACTOR);
        self.steps.min(of_any_steps.max(self.dearest_step.saturating_mul(rows)))
    }

    /// What to record of it, unless any rebuild has enough. It is rounded up to a power of two, and so seldom changes.
    pub fn to_record(self, budget: Budget, rows: u64) -> Option<u64> {
        let work = self.rebuild.saturating_add(self.growth(budget, rows));
        (work > budget.work.saturating_mul(FIRST_BUDGETS / KNOWN_FACTOR))
            .then(|| work.checked_next_power_of_two().unwrap_or(u64::MAX))
    }
}

/// A rebuild that is due.
#[derive(Clone, Copy)]
pub(crate) struct Rebuild {
    pub basis: Basis,
    /// Whether it is at the cut before the commit, as the query's run was abandoned. That run is then made again, and
    /// judged like any other.
    pub rewinds: bool,
    /// How many attempts have run out of work.
    pub attempts: u32,
    /// The most work that one of those has done, on average, for each row or number that it tried.
    work_per_try: u64,
}

impl Rebuild {
    pub const REWIND: Rebuild = Rebuild { basis: Basis::Passed, rewinds: true, attempts: 0, work_per_try: 0 };

    pub fn new(basis: Basis) -> Rebuild {
        Rebuild { basis, rewinds: false, attempts: 0, work_per_try: 0 }
    }

    /// An attempt has run out of so much work, with which its joins have `tried` so many rows and numbers.
    pub fn note_attempt(&mut self, work: u64, tried: u64) {
        self.attempts += 1;
        self.work_per_try = self.work_per_try.max(work.checked_div(tried).unwrap_or(0));
    }

    /// The work of its next attempt, unless that is beyond its limit.
    pub fn attempt(self, budget: Budget) -> u64 {
        budget.work.max(1).saturating_mul(FIRST_BUDGETS).saturating_mul(GROWTH.saturating_pow(self.attempts))
    }

    /// The work of its last attempt, given the highest budget that the tenant has had, the rows of its views, and their
    /// [combinations](Joins::combinations).
    pub fn limit(self, highest: Budget, rows: u64, combinations: u64, known: KnownWork) -> u64 {
        let budgets = |count: u64| highest.work.saturating_mul(count);
        let per_combination = WORK_PER_COMBINATION.max(self.work_per_try.saturating_mul(KNOWN_FACTOR));
        let joins = combinations.saturating_mul(per_combination).min(budgets(MAX_MERGED_BUDGETS));
        let earned = joins.saturating_add(known.growth(highest, rows).saturating_mul(KNOWN_FACTOR));
        let allowed = match self.basis {
            Basis::Passed => budgets(BUDGETS_PER_ROW * (1 + rows)),
            Basis::Merged => budgets(FIRST_BUDGETS).saturating_add(earned),
        };
        let recorded = budgets(FIRST_BUDGETS).saturating_add(known.recorded.saturating_mul(KNOWN_FACTOR));
        allowed.saturating_add(known.rebuild.saturating_mul(KNOWN_FACTOR)).max(recorded)
    }
}
