//! How large a text may be. Beyond any limit it is refused, with a diagnostic that names the limit.
//!
//! A query's limits keep a hostile tenant's text to a fraction of a second of compiling. A program is the operator's, and its
//! limits only keep the compiler within a 2 MiB stack and a few seconds. Those of a new one also keep it within about a gigabyte,
//! as a gateway compiles it. One that a cluster has stored must compile whatever it takes.

use crate::problem::{Problem, Span};

/// The longest text of a query.
pub const MAX_QUERY_BYTES: usize = 64 << 10;
/// The most columns of any relation that is declared.
pub const MAX_COLUMNS: usize = 1024;
/// The longest name of a relation, column, type or variable.
pub(crate) const MAX_NAME_BYTES: usize = 256;
/// Errors beyond these are not reported.
pub(crate) const MAX_ERRORS: usize = 100;
/// The names, values and punctuation marks of a new program.
pub(crate) const MAX_NEW_TOKENS: usize = 8_000_000;
/// A declared relation counts as so many of [`Limits::terms`], and so does each of its columns.
pub(crate) const DECLARED_TERMS: usize = 4;
/// A symbol counts as one more for so many bytes.
pub(crate) const SYMBOL_BYTES_PER_TERM: usize = 64;
/// The rules that derive errors may take so many times the steps of a text.
const ERROR_STEPS: usize = 8;

/// A text in which faults are kept or looked for may come to so many times the rules and the steps, as those literals are not its author's.
const FAULT_GROWTH: usize = 32;

/// The limits that differ between programs and queries.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// Of one file.
    pub bytes: usize,
    /// Of parentheses, negations, operators and aggregates within one another.
    pub depth: usize,
    /// Of one declared relation.
    pub columns: usize,
    /// Of one clause, with those in its aggregates.
    pub literals: usize,
    /// The clauses that one rule's disjunctions multiply out to.
    pub alternatives: usize,
    /// Of a plan.
    pub rules: usize,
    /// Of checking, and again of lowering. A step is about one look at one term.
    pub steps: usize,
    /// The literals and terms of all clauses, and again of all rules of the plan. Each takes about 64 bytes.
    pub terms: usize,
}

pub(crate) const QUERY: Limits = Limits {
    bytes: MAX_QUERY_BYTES,
    depth: 64,
    columns: 64,
    literals: 128,
    alternatives: 256,
    rules: 4096,
    steps: 1 << 20,
    terms: usize::MAX,
};

pub(crate) const PROGRAM: Limits = Limits {
    bytes: 256 << 20,
    depth: 256,
    columns: MAX_COLUMNS,
    literals: 1024,
    alternatives: 16_384,
    rules: 16 << 20,
    steps: 1 << 30,
    terms: usize::MAX,
};

pub(crate) const NEW_PROGRAM: Limits = Limits { terms: 8_000_000, ..PROGRAM };

impl Limits {
    /// Those of lowering a text whose expansion may have added literals for faults.
    pub fn with_faults(&self) -> Limits {
        Limits { rules: FAULT_GROWTH * self.rules, steps: FAULT_GROWTH * self.steps, ..*self }
    }
}

/// What is left of [`Limits::steps`] and [`Limits::terms`].
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    steps: usize,
    terms: usize,
}

impl Budget {
    pub fn new(limits: &Limits) -> Budget {
        Budget { steps: limits.steps, terms: limits.terms }
    }

    /// That of the rules which derive errors. They may repeat a rule many times.
    pub fn for_errors(limits: &Limits) -> Budget {
        Budget { steps: ERROR_STEPS * limits.steps, terms: limits.terms }
    }

    /// Pays for a pass over a body, which may look at every term once for each literal, and a few times besides.
    pub fn spend(&mut self, literals: usize, terms: usize, span: Span) -> Result<(), Problem> {
        self.steps = self.steps.saturating_sub((literals + 8).saturating_mul(terms + 1));
        self.check(span)
    }

    /// Pays for literals and terms that are kept.
    pub fn hold(&mut self, terms: usize, span: Span) -> Result<(), Problem> {
        self.terms = self.terms.saturating_sub(terms);
        self.check(span)
    }

    fn check(&self, span: Span) -> Result<(), Problem> {
        if self.terms == 0 {
            let message = format!("the rules come to more than {} literals and terms", NEW_PROGRAM.terms);
            return Err(Problem::new(span, message).label("the limit was reached here").help(
                "each `;` repeats the rest of its rule, so derive a disjunction in a relation of its own; put rows in a source",
            ));
        }
        if self.steps == 0 {
            return Err(Problem::new(span, "the rules are too large to compile")
                .label("the budget ran out here")
                .help("use fewer or shorter rules; each `;` and each further head repeats the rest of its rule"));
        }
        Ok(())
    }

    pub fn is_spent(&self) -> bool {
        self.steps == 0 || self.terms == 0
    }
}
