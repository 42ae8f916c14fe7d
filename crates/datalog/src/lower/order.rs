//! Orders the literals of a body, by a greedy heuristic.
//!
//! A plan outlives any statistics, as its relations change all the time. So the order follows from the shape of the
//! rule alone: at each step comes the literal of the best [`Rank`], and among equals the one that was written first.

use std::cmp::Reverse;

use cutwater_plan::{Aggregate, Atom, Expression, Fold, Length, Literal, Range, Term, Test, Variable};

use super::variables;

/// What a literal would do if it came next, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// It drops rows, and reads no relation.
    Filter,
    /// It drops rows.
    Lookup,
    /// It adds a value that another literal waits for.
    Compute,
    /// The same, and it reads a relation.
    Summarise,
    /// It joins on a variable, with this many columns known.
    Join(Reverse<usize>),
    /// It multiplies rows by a range.
    Generate,
    /// It shares no variable with what came before. If an equation could supply one later, it had better wait.
    Scan { awaits_key: bool, constants: Reverse<usize> },
    /// It is a long range, whose number an atom can supply.
    Postponed,
    /// It adds a value that no other literal waits for.
    Finish,
    /// It is an equation that should check an aggregate's result, and not supply it.
    Preempt,
}

pub(super) struct Ordered {
    /// The literals that can be run, in order.
    pub body: Vec<Literal>,
    /// For each variable, whether they bind it.
    pub bound: Vec<bool>,
    /// Whether they are all the literals.
    pub complete: bool,
}

pub(super) fn order(mut waiting: Vec<Literal>, count: usize) -> Ordered {
    let mut state = State {
        bound: vec![false; count],
        mentions: variables::mentions(&waiting, count),
        sources: vec![Source::Atoms; count],
        is_in_atom: vec![false; count],
    };
    for literal in &waiting {
        match literal {
            Literal::Test(Test::Equal, Expression::Variable(variable), Expression::Apply(..))
            | Literal::Test(Test::Equal, Expression::Apply(..), Expression::Variable(variable)) => {
                state.sources[variable.0] = state.sources[variable.0].max(Source::Equation);
            }
            Literal::Present(atom) => atom.variables().for_each(|variable| state.is_in_atom[variable.0] = true),
            Literal::Aggregate(aggregate) => state.sources[aggregate.result.0] = Source::Aggregate,
            _ => {}
        }
    }
    let mut body = Vec::with_capacity(waiting.len());
    while let Some(index) = state.next(&waiting) {
        waiting[index].visit_variables(&mut |variable| state.bound[variable.0] = true);
        body.push(waiting.remove(index));
    }
    Ordered { body, bound: state.bound, complete: waiting.is_empty() }
}

/// What can bind a variable.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Atoms,
    Equation,
    Aggregate,
}

struct State {
    bound: Vec<bool>,
    /// In the whole body.
    mentions: Vec<u32>,
    sources: Vec<Source>,
    is_in_atom: Vec<bool>,
}

impl State {
    /// The best of the waiting literals. An atom that supplies the number of a postponed range takes the range's turn.
    fn next(&self, waiting: &[Literal]) -> Option<usize> {
        let ranges = waiting.iter().filter(|it| matches!(it, Literal::Range(_)));
        let wanted =
            Vec::from_iter(ranges.filter(|it| self.rank(it) == Some(Rank::Postponed)).flat_map(Literal::result));
        let rank = |literal: &Literal| match literal {
            Literal::Present(atom) if atom.variables().any(|it| wanted.contains(&it)) => {
                Some(self.rank_atom(atom).min(Rank::Generate))
            }
            _ => self.rank(literal),
        };
        waiting.iter().enumerate().filter_map(|(index, it)| Some((rank(it)?, index))).min().map(|(_, index)| index)
    }

    /// None if the literal cannot come next.
    fn rank(&self, literal: &Literal) -> Option<Rank> {
        if let Literal::Present(atom) = literal {
            return Some(self.rank_atom(atom));
        }
        let awaited = |variable: Variable, rank| if self.mentions[variable.0] > 1 { rank } else { Rank::Finish };
        if let Some(variable) = self.unknown(literal) {
            let preempts = self.sources[variable.0] == Source::Aggregate;
            return Some(if preempts { Rank::Preempt } else { awaited(variable, Rank::Compute) });
        }
        let mut ready = true;
        literal.visit_operands(&mut |variable| ready &= self.bound[variable.0]);
        ready.then(|| match (literal, literal.result().filter(|result| !self.bound[result.0])) {
            (Literal::Aggregate(Aggregate { fold: Fold::Overflow(_), .. }), _) => Rank::Lookup,
            (Literal::Aggregate(_), Some(result)) => awaited(result, Rank::Summarise),
            (Literal::Aggregate(_) | Literal::Absent(_), None) => Rank::Lookup,
            (Literal::Range(Range { length: Length::Over(_), .. }), Some(it)) if self.is_in_atom[it.0] => {
                Rank::Postponed
            }
            (Literal::Range(_), Some(_)) => Rank::Generate,
            _ => Rank::Filter,
        })
    }

    fn rank_atom(&self, atom: &Atom) -> Rank {
        let constants = atom.terms.iter().filter(|term| matches!(term, Term::Constant(_))).count();
        let known = atom.variables().filter(|variable| self.bound[variable.0]).count();
        if known == atom.variables().count() {
            Rank::Lookup
        } else if known > 0 {
            Rank::Join(Reverse(known + constants))
        } else {
            let awaits_key = atom.variables().any(|variable| self.sources[variable.0] != Source::Atoms);
            Rank::Scan { awaits_key, constants: Reverse(constants) }
        }
    }

    /// The variable that an equation would bind now.
    fn unknown(&self, literal: &Literal) -> Option<Variable> {
        let Literal::Test(Test::Equal, a, b) = literal else { return None };
        [(a, b), (b, a)].into_iter().find_map(|(unknown, value)| {
            let Expression::Variable(variable) = *unknown else { return None };
            let mut solvable = !self.bound[variable.0];
            value.visit_variables(&mut |operand| solvable &= self.bound[operand.0]);
            solvable.then_some(variable)
        })
    }
}
