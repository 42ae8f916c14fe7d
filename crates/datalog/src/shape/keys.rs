//! Lets a row find the members whose parameters it passes, without trying each.
//!
//! An evaluator indexes equal values, and numbers between two bounds. Other tests become one of those, by further columns of
//! the parameters, a *key*. A search by it may find too many members, as the test itself still follows.
//!
//! - A threshold gets its other bound, at the end of the numbers.
//! - All symbols between two begin with what those have in common. The key is a hash of that prefix, and the interval of the
//!   eight bytes that may follow it. A row looks up each length of prefix that is in use.
//! - An address block has the keys of `cidr`, and an address likewise looks up each length that is in use.

use cutwater_plan::{
    Atom, CidrSide, Constant, Expression, Functor, Length, Literal, Range, Test, Variable,
    cidr::Block,
    value::{bytes_at, prefix_hash},
};
use cutwater_rows::{Type, Value};

use super::shared::RuleSharing;

/// What a key is made of. A `usize` is a hole.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Key {
    /// This number.
    End(i64),
    /// A prefix's length and hash, and two bounds.
    Symbols { low: Option<usize>, high: Option<usize> },
    /// The index of an address's key, and that key.
    Block(usize),
    /// A key.
    Address(usize),
}

impl Key {
    /// Visits each key of a member.
    pub fn for_each(self, constants: &[Constant], mut visit: impl FnMut(&[i64])) {
        let text = |hole: usize| if let Value::Symbol(text) = constants[hole].value() { text } else { &[][..] };
        let keys = |hole, side| {
            let blocks = Block::parse(text(hole)).into_iter();
            blocks.flat_map(move |block| (0..block.key_count(side)).map(move |index| (block, block.key(side, index))))
        };
        match self {
            Key::End(number) => visit(&[number]),
            Key::Symbols { low, high } => {
                let [first, last] = [low, high].map(|hole| hole.map(text).unwrap_or_default());
                let length = first.iter().zip(last).take_while(|(a, b)| a == b).count();
                let end = high.map_or(i64::MAX, |_| bytes_at(last, length));
                visit(&[length as i64, prefix_hash(first, length), bytes_at(first, length), end]);
            }
            Key::Block(hole) => {
                keys(hole, CidrSide::Block).for_each(|(block, key)| visit(&[block.index().into(), key]))
            }
            Key::Address(hole) => keys(hole, CidrSide::Address).for_each(|(_, key)| visit(&[key])),
        }
    }
}

/// A test of a value that all members have alike, against a parameter.
struct Comparison<'b> {
    test: Test,
    value: &'b Expression,
    parameter: Variable,
    /// Whether the parameter is on the left.
    is_first: bool,
}

impl RuleSharing<'_> {
    /// The atoms that bind these parameters of a body, and whether their key is made of symbols. Adds to the body what a
    /// search by that needs.
    pub fn search_parameters(&mut self, parameters: &[Variable], body: &mut Vec<Literal>) -> (Vec<Atom>, bool) {
        let written = body.clone();
        let all = Vec::from_iter(written.iter().filter_map(|literal| self.comparison(literal)));
        let bounds = |value: &Expression| {
            let of_value = || all.iter().filter(|it| it.test != Test::CidrContains && it.value == value);
            [true, false].map(|is_low| self.hole(of_value().find(|it| it.is_first == is_low)?.parameter))
        };
        let is_closed = |it: &&Comparison| it.test == Test::CidrContains || !bounds(it.value).contains(&None);
        let Some(&Comparison { test, value, parameter, is_first }) = all.iter().find(is_closed).or(all.first()) else {
            return (vec![self.add_parameters(parameters, None)], false);
        };
        let (hole, [low, high]) = (self.hole(parameter).expect("a parameter"), bounds(value));
        let [length, hash, first, last, next] = [(); 5].map(|()| self.add_variable(Type::Number));
        let (of, at_most) = (Expression::Variable, |a, b| Literal::Test(Test::LessOrEqual, a, b));
        let part = |part, functor| Literal::Let(part, Expression::Apply(functor, vec![value.clone(), of(length)]));
        let count = |side| Expression::Apply(Functor::CidrKeyCount(side), vec![value.clone()]);
        let (key, columns) = match (test, self.types[parameter.0], low, high) {
            (Test::CidrContains, ..) if is_first => {
                body.push(Literal::Test(Test::Less, of(length), count(CidrSide::Address)));
                body.push(part(hash, Functor::CidrKey(CidrSide::Address)));
                (Key::Block(hole), vec![length, hash])
            }
            (Test::CidrContains, ..) => {
                let (from, to) = (Expression::Constant(Constant::Number(0)), count(CidrSide::Block));
                body.push(Literal::Range(Range { variable: length, from, to, step: None, length: Length::Any }));
                body.push(part(hash, Functor::CidrKey(CidrSide::Block)));
                (Key::Address(hole), vec![hash])
            }
            (_, Type::Symbol, ..) => {
                body.extend([part(hash, Functor::PrefixHash), part(next, Functor::BytesAt)]);
                body.extend([at_most(of(first), of(next)), at_most(of(next), of(last))]);
                (Key::Symbols { low, high }, vec![length, hash, first, last])
            }
            (_, Type::Number, _, None) => {
                body.push(at_most(value.clone(), of(last)));
                (Key::End(i64::MAX), vec![last])
            }
            (_, Type::Number, None, _) => {
                body.push(at_most(of(first), value.clone()));
                (Key::End(i64::MIN), vec![first])
            }
            _ => return (vec![self.add_parameters(parameters, None)], false),
        };
        let atom = self.add_parameters(parameters, Some((key, &columns)));
        if !columns.contains(&length) {
            return (vec![atom], true);
        }
        let in_atoms = || written.iter().filter_map(Literal::atom).flat_map(Atom::variables);
        let is_key = |parameter: &Variable| in_atoms().any(|variable| variable == *parameter);
        let lengths =
            self.add_relation("lengths", &Vec::from_iter(parameters.iter().copied().filter(is_key).chain([length])));
        self.add_rule(lengths.clone(), vec![Literal::Present(atom.clone())]);
        (vec![lengths, atom], true)
    }

    fn comparison<'b>(&self, literal: &'b Literal) -> Option<Comparison<'b>> {
        let &Literal::Test(test @ (Test::Less | Test::LessOrEqual | Test::CidrContains), ref a, ref b) = literal else {
            return None;
        };
        [(a, b, true), (b, a, false)].into_iter().find_map(|(parameter, value, is_first)| {
            let &Expression::Variable(parameter) = parameter else { return None };
            let (mut varies, mut is_common) = (false, true);
            value.visit_variables(&mut |it| (varies, is_common) = (true, is_common && self.hole(it).is_none()));
            (self.hole(parameter).is_some() && varies && is_common).then_some(Comparison {
                test,
                value,
                parameter,
                is_first,
            })
        })
    }
}
