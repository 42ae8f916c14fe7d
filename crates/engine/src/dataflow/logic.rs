//! What a rule does to one row at a time: tests, expressions, ranges, and the choice of columns.
//!
//! The columns of the row are put in registers, each step checks them or fills one more, and some of them make the
//! resulting row. A [`Variable`](cutwater_datalog::plan::Variable) in an expression here is the number of a register.
//!
//! The same row always gives the same results, so a deletion undoes exactly what its insertion did.

use std::{cell::RefCell, rc::Rc};

use cutwater_datalog::{
    plan::{Expression, Range, Test},
    value::{Patterns, Steps},
};
use cutwater_rows::Value;

use super::{
    dictionary::{Dictionary, Word, number},
    meter::Meter,
    tuple::{Diff, Half, Layout, MAX_PADDING, Tuple},
};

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
}

impl Logic {
    /// The layout of the results.
    pub fn layout(&self) -> Layout {
        Layout { columns: self.output.len(), key: self.key }
    }

    /// Whether each tuple of this layout would come out as it went in.
    pub fn changes_nothing<H: Half>(&self, input: Layout) -> bool {
        let same_columns = self.output.iter().copied().eq(0..input.columns);
        self.steps.is_empty() && !self.negated && same_columns && self.layout().split::<H>() == input.split::<H>()
    }
}

/// What all the operators of one dataflow share.
#[derive(Default)]
pub struct Context {
    /// The words of its rows.
    pub dictionary: Dictionary,
    /// How many rule instances have had no value.
    pub undefined: u64,
    /// What its operators hold.
    pub meter: Meter,
    patterns: Patterns,
}

/// A [`Context`], as an operator holds it.
pub type SharedContext = Rc<RefCell<Context>>;

/// Runs one [`Logic`].
pub struct Interpreter {
    logic: Logic,
    registers: Vec<Word>,
    context: SharedContext,
}

impl Interpreter {
    /// An interpreter with empty registers.
    pub fn new(logic: &Logic, context: &SharedContext) -> Interpreter {
        let registers = vec![0; logic.registers + MAX_PADDING];
        Interpreter { logic: logic.clone(), registers, context: context.clone() }
    }

    /// Puts half of a row in the registers from `first` on. Its padding goes too, so load from left to right.
    #[inline]
    pub fn load(&mut self, first: usize, half: &impl Half) {
        self.registers[first..][..half.words().len()].copy_from_slice(half.words());
    }

    /// Emits the results for the row that was loaded.
    #[inline]
    pub fn run<H: Half>(&mut self, diff: Diff, mut emit: impl FnMut(Tuple<H>, Diff)) {
        let Interpreter { logic, registers, context } = self;
        let (first, second) = logic.output.split_at(logic.layout().split::<H>());
        let diff = if logic.negated { -diff } else { diff };
        let mut finish = |registers: &[Word]| emit((H::gather(registers, first), H::gather(registers, second)), diff);
        if logic.steps.is_empty() {
            finish(registers);
        } else {
            context.borrow_mut().run(&logic.steps, registers, diff, &mut finish);
        }
    }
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
    fn run(&mut self, steps: &[Step], registers: &mut [Word], diff: Diff, finish: &mut dyn FnMut(&[Word])) {
        if self.run_defined(steps, registers, diff, finish).is_none() {
            self.undefined += diff.max(0) as u64;
        }
    }

    /// Gives nothing if an expression has no value.
    fn run_defined(
        &mut self,
        mut steps: &[Step],
        registers: &mut [Word],
        diff: Diff,
        finish: &mut dyn FnMut(&[Word]),
    ) -> Option<()> {
        while let Some(step) = steps.split_off_first() {
            let goes_on = match step {
                &Step::Load(register, word) => {
                    registers[register] = word;
                    true
                }
                &Step::Same(a, b) => registers[a] == registers[b],
                &Step::Differ(a, b) => registers[a] != registers[b],
                Step::Test(test, a, b) => {
                    let (a, b) = (compute(a, registers, &self.dictionary)?, compute(b, registers, &self.dictionary)?);
                    test.holds(a.value(), b.value(), &mut self.patterns)?
                }
                Step::Let(register, expression) => {
                    let computed = Computed::detached(compute(expression, registers, &self.dictionary)?.value());
                    registers[*register] = self.dictionary.word(computed.value(), diff);
                    true
                }
                Step::Each(range) => {
                    for number in self.numbers(range, registers)? {
                        registers[range.variable.0] = self.dictionary.word(number.into(), diff);
                        self.run(steps, registers, diff, finish);
                    }
                    false
                }
                Step::Within(range) => {
                    let number = self.number(&Expression::Variable(range.variable), registers)?;
                    self.numbers(range, registers)?.contains(number)
                }
            };
            if !goes_on {
                return Some(());
            }
        }
        finish(registers);
        Some(())
    }

    fn numbers(&self, range: &Range, registers: &[Word]) -> Option<Steps> {
        let step = match &range.step {
            Some(step) => Some(self.number(step, registers)?),
            None => None,
        };
        Some(Steps::new(self.number(&range.from, registers)?, self.number(&range.to, registers)?, step))
    }

    fn number(&self, expression: &Expression, registers: &[Word]) -> Option<i64> {
        Some(number(compute(expression, registers, &self.dictionary)?.value()))
    }
}

fn compute<'a>(expression: &'a Expression, registers: &[Word], dictionary: &'a Dictionary) -> Option<Computed<'a>> {
    let (functor, arguments) = match expression {
        Expression::Variable(register) => return Some(Computed::Held(dictionary.value(registers[register.0]))),
        Expression::Constant(constant) => return Some(Computed::Held(constant.value())),
        Expression::Apply(functor, arguments) => (functor, arguments),
    };
    let argument = |index: usize| compute(&arguments[index], registers, dictionary);
    let apply = |values: &[Value<'_>]| functor.apply(values, &mut Vec::new()).map(Computed::detached);
    match arguments.len() {
        1 => apply(&[argument(0)?.value()]),
        2 => apply(&[argument(0)?.value(), argument(1)?.value()]),
        _ => apply(&[argument(0)?.value(), argument(1)?.value(), argument(2)?.value()]),
    }
}
