//! What a rule does to one row at a time: tests, expressions, ranges, and the choice of columns.
//!
//! The columns of the row are put in registers, each step checks them or fills one more, and some of them make the
//! resulting row. A [`Variable`](cutwater_datalog::plan::Variable) in an expression here is the number of a register.
//!
//! The same row always gives the same results, so a deletion undoes exactly what its insertion did.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc};

use cutwater_datalog::{
    plan::{Expression, Range, RelationId, Test},
    value::{Patterns, Steps},
};
use cutwater_engine::cost;
use cutwater_rows::Value;

use super::{
    dictionary::{Dictionary, Word, number},
    meter::Meter,
    tuple::{Diff, Half, Layout, Time, Tuple},
};

/// The work of computing a value, beyond that of its text.
const EXPRESSION_WORK: u64 = 4;

/// A function from one row to any number of rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Logic {
    /// In order.
    pub steps: Vec<Step>,
    /// How many registers the row and the steps fill.
    pub registers: usize,
    /// The register for each column of a result.
    pub output: Vec<usize>,
    /// See [`Layout::key`].
    pub key: Option<usize>,
    /// Whether the results are taken away, not added.
    pub negated: bool,
}

/// One check of the registers, or the filling of one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Fills a register with a constant.
    Load(usize, Word),
    /// Checks that two registers are equal.
    Same(usize, usize),
    /// Checks that two registers are not.
    Differ(usize, usize),
    /// Checks two expressions.
    Test(Test, Expression, Expression),
    /// Fills a register with the value of an expression.
    Let(usize, Expression),
    /// Fills the range's register with each of its numbers in turn.
    Each(Range),
    /// Checks that the range's register holds one of its numbers.
    Within(Range),
    /// Checks that the row passes one of these lists of steps, which enumerate no range. No result may have what they fill.
    Any(Vec<Vec<Step>>),
}

impl Logic {
    /// The layout of the results.
    pub fn layout(&self) -> Layout {
        Layout { columns: self.output.len(), key: self.key }
    }

    /// The result that these registers have.
    #[inline]
    pub fn result<H: Half>(&self, registers: &[Word]) -> Tuple<H> {
        let (first, second) = self.output.split_at(self.layout().split::<H>());
        (H::gather(registers, first), H::gather(registers, second))
    }

    /// The index of the first step that enumerates a range.
    pub fn first_range(&self) -> Option<usize> {
        self.steps.iter().position(|step| matches!(step, Step::Each(_)))
    }

    /// The register that such a step fills. The row and the steps before it have filled those below, and no others.
    pub fn range_register(&self, step: usize) -> usize {
        let Step::Each(range) = &self.steps[step] else { unreachable!("the step enumerates a range") };
        range.variable.0
    }

    /// Whether each tuple of this layout would come out as it went in.
    pub fn changes_nothing<H: Half>(&self, input: Layout) -> bool {
        let same_columns = self.output.iter().copied().eq(0..input.columns);
        self.steps.is_empty() && !self.negated && same_columns && self.layout().split::<H>() == input.split::<H>()
    }
}

/// What all the operators of one dataflow share.
pub struct Context {
    /// The words of its rows.
    pub dictionary: Dictionary,
    /// How many rule instances have had no value.
    pub undefined: u64,
    /// What its operators hold.
    pub meter: Meter,
    /// The work after which an operator yields.
    pub turn_work: u64,
    /// The first transaction that has taken too much work, and the relation that had the last of it.
    pub overrun: Option<(Time, RelationId)>,
    /// The operators that have yet to enumerate rows of the load which they have been given.
    pub behind: BTreeSet<usize>,
    patterns: Patterns,
}

/// A [`Context`], as an operator holds it.
pub type SharedContext = Rc<RefCell<Context>>;

/// How far some steps have taken a row.
pub enum Reached {
    /// One of them has dropped it.
    Nothing,
    /// The registers have a result.
    End,
    /// The step with this index is to fill its register with each of these numbers.
    Range(usize, Steps),
}

/// The value of an expression.
enum Computed<'a> {
    Held(Value<'a>),
    Made(Vec<u8>),
}

impl Computed<'_> {
    fn value(&self) -> Value<'_> {
        match self {
            Computed::Held(value) => *value,
            Computed::Made(text) => Value::Symbol(text),
        }
    }

    fn detached(value: Value<'_>) -> Computed<'static> {
        match value {
            Value::Number(number) => Computed::Held(Value::Number(number)),
            Value::Symbol(text) => Computed::Made(text.to_vec()),
        }
    }
}

impl Context {
    /// One whose operators yield after so much work.
    pub fn new(turn_work: u64) -> Context {
        let (dictionary, meter, behind, patterns) = Default::default();
        Context { dictionary, undefined: 0, meter, turn_work, overrun: None, behind, patterns }
    }

    /// Whether an operator may feed one that is behind with the load. The last such one is never paused.
    pub fn is_paused(&self, operator: usize) -> bool {
        self.behind.last().is_some_and(|&last| last > operator)
    }

    /// Takes a row through the steps from `first` on, up to the next range, and adds to the `work`.
    pub fn run(&mut self, steps: &[Step], first: usize, registers: &mut [Word], diff: Diff, work: &mut u64) -> Reached {
        self.run_defined(steps, first, registers, diff, work).unwrap_or_else(|| {
            self.undefined += diff.max(0) as u64;
            Reached::Nothing
        })
    }

    /// Gives nothing if an expression has no value.
    fn run_defined(
        &mut self,
        steps: &[Step],
        first: usize,
        registers: &mut [Word],
        diff: Diff,
        work: &mut u64,
    ) -> Option<Reached> {
        for (index, step) in steps.iter().enumerate().skip(first) {
            *work += 1;
            let goes_on = match step {
                &Step::Load(register, word) => {
                    registers[register] = word;
                    true
                }
                &Step::Same(a, b) => registers[a] == registers[b],
                &Step::Differ(a, b) => registers[a] != registers[b],
                Step::Test(test, a, b) => {
                    let a = compute(a, registers, &self.dictionary, work)?;
                    let b = compute(b, registers, &self.dictionary, work)?;
                    *work +=
                        2 * EXPRESSION_WORK + cost::of_test(*test, a.value(), b.value(), &mut self.patterns) as u64;
                    test.holds(a.value(), b.value(), &mut self.patterns)?
                }
                Step::Let(register, expression) => {
                    let computed = Computed::detached(compute(expression, registers, &self.dictionary, work)?.value());
                    *work += EXPRESSION_WORK + cost::of_texts(&[computed.value()]) as u64;
                    registers[*register] = self.dictionary.word(computed.value(), diff);
                    true
                }
                Step::Each(range) => return Some(Reached::Range(index, self.numbers(range, registers, work)?)),
                Step::Within(range) => {
                    let number = self.number(&Expression::Variable(range.variable), registers, work)?;
                    self.numbers(range, registers, work)?.contains(number)
                }
                Step::Any(filters) => self.passes_any(filters, registers, diff, work),
            };
            if !goes_on {
                return Some(Reached::Nothing);
            }
        }
        Some(Reached::End)
    }

    /// A row that goes on comes to each filter again, and only then counts as a use of a word, or as undefined.
    fn passes_any(&mut self, filters: &[Vec<Step>], registers: &mut [Word], diff: Diff, work: &mut u64) -> bool {
        let mut undefined = 0;
        for steps in filters {
            match self.run_defined(steps, 0, registers, 0, work) {
                None => undefined += diff.max(0) as u64,
                Some(Reached::Nothing) => {}
                Some(_) => return true,
            }
        }
        self.undefined += undefined;
        false
    }

    fn numbers(&self, range: &Range, registers: &[Word], work: &mut u64) -> Option<Steps> {
        let step = match &range.step {
            Some(step) => Some(self.number(step, registers, work)?),
            None => None,
        };
        let (from, to) = (self.number(&range.from, registers, work)?, self.number(&range.to, registers, work)?);
        Some(Steps::new(from, to, step).of_length(range.length))
    }

    fn number(&self, expression: &Expression, registers: &[Word], work: &mut u64) -> Option<i64> {
        Some(number(compute(expression, registers, &self.dictionary, work)?.value()))
    }
}

/// Adds the work for the texts that its functors are given.
fn compute<'a>(
    expression: &'a Expression,
    registers: &[Word],
    dictionary: &'a Dictionary,
    work: &mut u64,
) -> Option<Computed<'a>> {
    let (functor, arguments) = match expression {
        Expression::Variable(register) => return Some(Computed::Held(dictionary.value(registers[register.0]))),
        Expression::Constant(constant) => return Some(Computed::Held(constant.value())),
        Expression::Apply(functor, arguments) => (functor, arguments),
    };
    let mut argument = |index: usize| compute(&arguments[index], registers, dictionary, work);
    let apply =
        |values: &[Value<'_>]| (functor.apply(values, &mut Vec::new()).map(Computed::detached), cost::of_texts(values));
    let (computed, text_work) = match arguments.len() {
        1 => apply(&[argument(0)?.value()]),
        2 => apply(&[argument(0)?.value(), argument(1)?.value()]),
        _ => apply(&[argument(0)?.value(), argument(1)?.value(), argument(2)?.value()]),
    };
    *work += text_work as u64;
    computed
}
