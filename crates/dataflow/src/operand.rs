//! An operand: the rows that satisfy some of a rule's literals, while the rule is being wired.
//!
//! It gathers steps until something needs it as a node, so that all the work between two indexes is one operator. Only
//! then are its columns chosen: those that the rest of the rule needs.

use cutwater_datalog::plan::{Expression, Variable};

use super::{
    circuit::{Circuit, Node, NodeId},
    dictionary::Word,
    logic::{Logic, Step},
};

/// Where an operand's rows come from.
#[derive(Clone, Copy)]
pub enum Source {
    /// The rows of a node.
    Rows(NodeId),
    /// The matches of two nodes.
    Join(NodeId, NodeId),
}

/// What is known of the counts of a collection's rows, from the most to the least.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Counts {
    /// Each row is there once.
    Set,
    /// A row may be there several times.
    Bag,
}

/// A variable that an operand has a value for.
#[derive(Clone, Copy)]
pub struct Binding {
    /// The variable.
    pub variable: Variable,
    /// Where its value is.
    pub register: usize,
    /// How many of the literals that name it have been applied.
    pub applied: usize,
    /// Whether the other variables decide its value, so that rows stay apart without it.
    pub determined: bool,
}

/// Rows that are on their way to becoming a node.
#[derive(Clone)]
pub struct Operand {
    /// What fills the first registers.
    pub source: Source,
    /// What is done next.
    pub steps: Vec<Step>,
    /// How many registers are filled.
    pub registers: usize,
    /// The variables.
    pub bindings: Vec<Binding>,
    /// Holds for the rows as they would be with a column for every binding.
    pub counts: Counts,
    /// Whether rows that do not hold pass by too, each with an update that takes it away again.
    pub cancelling: bool,
}

impl Operand {
    /// The operand whose columns are these variables, in order.
    pub fn new(source: Source, columns: impl IntoIterator<Item = Binding>, counts: Counts) -> Operand {
        let numbered = columns.into_iter().enumerate();
        let bindings: Vec<_> = numbered.map(|(register, binding)| Binding { register, ..binding }).collect();
        Operand { source, steps: Vec::new(), registers: bindings.len(), bindings, counts, cancelling: false }
    }

    /// The binding of a variable, if it has one.
    pub fn find(&self, variable: Variable) -> Option<Binding> {
        self.bindings.iter().copied().find(|binding| binding.variable == variable)
    }

    /// The binding of a variable that is needed.
    pub fn binding(&self, variable: Variable) -> Binding {
        self.find(variable).expect("a plan is grounded")
    }

    /// A register that is not in use.
    pub fn new_register(&mut self) -> usize {
        self.registers += 1;
        self.registers - 1
    }

    /// A register that holds this word.
    pub fn load(&mut self, word: Word) -> usize {
        let register = self.new_register();
        self.steps.push(Step::Load(register, word));
        register
    }

    /// Gives a variable the value of a register, or checks that it has that value.
    pub fn bind(&mut self, variable: Variable, register: usize, determined: bool) {
        match self.find(variable) {
            Some(bound) => self.steps.push(Step::Same(bound.register, register)),
            None => self.bindings.push(Binding { variable, register, applied: 0, determined }),
        }
    }

    /// Notes that a literal with these variables has been applied.
    pub fn count_applied(&mut self, variables: impl Fn(&Variable) -> bool) {
        self.bindings.iter_mut().for_each(|binding| binding.applied += usize::from(variables(&binding.variable)));
    }

    /// An expression with registers in place of its variables.
    pub fn over_registers(&self, expression: &Expression) -> Expression {
        match expression {
            Expression::Variable(variable) => Expression::Variable(Variable(self.binding(*variable).register)),
            Expression::Constant(_) => expression.clone(),
            Expression::Apply(functor, arguments) => {
                Expression::Apply(*functor, arguments.iter().map(|argument| self.over_registers(argument)).collect())
            }
        }
    }

    /// What holds once only some of the variables are kept.
    pub fn counts_keeping(&self, kept: impl Fn(Variable) -> bool) -> Counts {
        let stay_apart = self.bindings.iter().all(|binding| binding.determined || kept(binding.variable));
        self.counts.max(if stay_apart { Counts::Set } else { Counts::Bag })
    }

    /// The node that has these registers as its columns, the first `key` of them as its key.
    pub fn into_node(self, circuit: &mut Circuit, output: Vec<usize>, key: Option<usize>) -> NodeId {
        let logic = Logic { steps: self.steps, registers: self.registers, output, key, negated: false };
        let layout = logic.layout();
        match self.source {
            Source::Rows(rows) => circuit.add(Node::Map(rows, logic), layout),
            Source::Join(left, right) => circuit.add(Node::Join(left, right, logic), layout),
        }
    }
}
