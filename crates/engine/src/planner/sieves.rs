//! Finds the steps of a join that get a [`Sieve`], by following the registers through the steps behind them.
//!
//! It reads the code, and not the rule. So it changes no order, no index and no read.

use std::{collections::BTreeMap, ops::Range};

use cutwater_plan::{Functor, Partial, Test, value::Builtin};
use cutwater_rows::Type;
use cutwater_store::table::words::width;

use crate::eval::code::{Code, Op, Operand, Order, Register, Sieve, Terms, Tie};

/// What a register depends on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    /// Only on the sieve's key.
    Key,
    /// On the row or member that the sieve's step has found.
    Row,
    /// On the rest of the binding that came to that step.
    Binding,
    /// On both. It is a sum, which neither side works out.
    Both,
}

/// What the code of a join does not tell.
pub(super) struct Setting<'a> {
    pub is_constant: &'a dyn Fn(Register) -> bool,
    /// The registers that stand for constants in a shared plan.
    pub parameters: &'a [Register],
    pub is_query: bool,
}

/// The sieves of the join with these steps.
pub(super) fn find(code: &Code, join: Range<usize>, setting: &Setting) -> Vec<Sieve> {
    let first = join.clone().find(|&at| code.ops[at].multiplies());
    let sieve = |at| {
        let sieve = Walk::new(code, at..join.end, setting)?.finish()?;
        Some(Sieve { is_repeated: sieve.is_repeated || first < Some(at), ..sieve })
    };
    join.clone().filter_map(sieve).collect()
}

/// Goes through the steps behind one that multiplies bindings.
struct Walk<'a> {
    code: &'a Code,
    setting: &'a Setting<'a>,
    steps: &'a [Op],
    sides: BTreeMap<Register, Side>,
    sieve: Sieve,
    /// Where the steps begin that not every row has come to, if they have.
    front: Option<usize>,
    /// Whether a test of both sides has come, and whether a step of the row has come after one of the binding.
    has_mixed: bool,
    has_late_row_step: bool,
    /// Whether the next step of the row would be a gate.
    needs_gate: bool,
    /// The terms of the registers that depend on both.
    sums: BTreeMap<Register, Terms>,
    /// By whether the row's value is the greater one: that value, and the binding's.
    bounds: [Option<[Terms; 2]>; 2],
}

impl<'a> Walk<'a> {
    fn new(code: &'a Code, ops: Range<usize>, setting: &'a Setting) -> Option<Walk<'a>> {
        let (at, steps) = (ops.start, &code.ops[ops.start + 1..ops.end.min(ops.start + 1 + Sieve::MOST_STEPS)]);
        let texts = match code.ops[at] {
            Op::Scan { .. } => Vec::new(),
            Op::Enumerate { result, .. } => document_of(code, steps, result)?.to_vec(),
            _ => return None,
        };
        let (key, own) = (reads(code, &code.ops[at])?, writes(code, &code.ops[at]));
        let unbound = [Vec::new(), own.clone()];
        let of_key = key.iter().chain(&texts).map(|&it| (it, Side::Key));
        let sides = of_key.chain(own.into_iter().map(|it| (it, Side::Row))).collect();
        let sieve = Sieve { at: at as u32, key, texts, unbound, ..Sieve::default() };
        let (front, sums, bounds) = Default::default();
        Some(Walk {
            code,
            setting,
            steps,
            sides,
            sieve,
            front,
            has_mixed: false,
            has_late_row_step: false,
            needs_gate: false,
            sums,
            bounds,
        })
    }

    fn finish(mut self) -> Option<Sieve> {
        let tenant = |at: usize| self.code.tenant_registers.get(self.sieve.at as usize + at).copied().flatten();
        // A sample of the work must find the tenant, whichever steps are left out.
        let most = (0..self.steps.len()).take_while(|&place| tenant(place + 1) == tenant(0)).count();
        let taken = (0..most).take_while(|&place| self.sieve.tie.is_none() && self.take(place).is_some()).count();
        let front = self.front.unwrap_or(taken);
        let length = if self.sieve.tie.is_some() { taken } else { self.costly_filters(front, taken)? };
        Some(Sieve { length: length as u8, front: front.min(length) as u8, ..self.sieve })
    }

    /// Without a tie, how many steps are worth sparing: up to the last test of a row that reads documents, or seeks a query's overflows.
    fn costly_filters(&self, front: usize, taken: usize) -> Option<usize> {
        let tests_row = |&place: &usize| {
            self.sieve.row_steps >> place & 1 == 1
                && matches!(self.steps[place], Op::Compare { .. } | Op::Test { .. } | Op::Present(_) | Op::Absent(_))
        };
        let up_to_test = |end: usize, is_costly: &dyn Fn(&Op) -> bool| {
            (0..end).rfind(tests_row).map(|last| last + 1).filter(|&length| self.steps[..length].iter().any(is_costly))
        };
        let seeks_overflow =
            |op: &Op| self.setting.is_query && matches!(op, Op::Arithmetic { functor: Functor::FaultOf(_), .. });
        up_to_test(taken, &seeks_overflow).or_else(|| up_to_test(front, &Op::makes_symbol))
    }

    /// Gives the step at this place to a side, or to the tie. `None` if the sieve must end before it.
    fn take(&mut self, place: usize) -> Option<()> {
        let op = &self.steps[place];
        let sides = Vec::from_iter(reads(self.code, op)?.into_iter().map(|register| self.side(register)));
        let side = match [Side::Row, Side::Binding].map(|side| sides.contains(&side) || sides.contains(&Side::Both)) {
            [true, true] => return self.tie(place),
            [false, true] => Side::Binding,
            [false, false] if !op.multiplies() => Side::Key,
            _ => Side::Row,
        };
        // A side is run without the other, which might have spared it this step. That must cost little.
        let is_ahead = if side == Side::Binding { self.has_late_row_step } else { self.front.is_some() };
        let is_costly = match *op {
            Op::Enumerate { result, .. } => {
                self.has_mixed || is_ahead && document_of(self.code, &self.steps[place..], result).is_none()
            }
            Op::Scan { .. } => self.has_mixed || is_ahead || sides.iter().all(|&it| it == Side::Key),
            Op::Apply { functor: Functor::Builtin(builtin), .. } => self.has_mixed && builtin.parses(),
            Op::Test { test, .. } => self.has_mixed && test.has_pattern(),
            _ => false,
        };
        let is_gate =
            std::mem::replace(&mut self.needs_gate, side == Side::Binding) && side != Side::Binding && !self.has_mixed;
        if is_costly || is_gate && self.sieve.gates.count_ones() == Sieve::MOST_GATES {
            return None;
        }
        self.sieve.gates |= u64::from(is_gate) << place;
        self.sieve.uncertain |= u64::from(self.has_mixed) << place;
        if side == Side::Binding {
            self.front.get_or_insert(place);
            self.sieve.is_repeated |= op.multiplies();
        } else {
            self.has_late_row_step |= self.front.is_some();
            self.sieve.row_steps |= 1 << place;
        }
        self.sieve.binding_steps |= u64::from(side != Side::Row) << place;
        if side != Side::Key {
            self.sieve.unbound[usize::from(side == Side::Row)].extend(writes(self.code, op));
        }
        self.sides.extend(writes(self.code, op).into_iter().map(|it| (it, side)));
        Some(())
    }

    /// Takes a step that reads both sides. It can be left out of either only if it always has a value: a test, or a sum of small numbers.
    fn tie(&mut self, place: usize) -> Option<()> {
        let (test, a, b) = match self.steps[place] {
            Op::Compare { a, b, equal } => (if equal { Test::Equal } else { Test::NotEqual }, a, b),
            Op::Test { test, a, b } if !test.has_pattern() => (test, a, b),
            Op::Arithmetic { functor, a, b, result } => {
                let sign = match if let Functor::Total(it) | Functor::FaultOf(it) = functor {
                    it.functor()
                } else {
                    functor
                } {
                    Functor::Add => 1,
                    Functor::Subtract => -1,
                    _ => return None,
                };
                let [a, b] = [a, b].map(|register| Operand { register, kind: Type::Number });
                let sum = [self.terms(1, a), self.terms(sign, b)].concat();
                (sum.len() <= Sieve::MOST_ADDENDS).then_some(())?;
                for &(_, term) in &sum {
                    let side = usize::from(self.side(term.register) == Side::Binding);
                    self.sieve.addends[side].push((place as u8, term.register));
                }
                self.front.get_or_insert(place);
                self.sides.extend([result, result + 1].map(|it| (it, Side::Both)));
                self.sieve.unbound.iter_mut().for_each(|it| it.push(result));
                // Its fault is 0.
                self.sums.insert(result, if matches!(functor, Functor::FaultOf(_)) { Terms::new() } else { sum });
                return Some(());
            }
            _ => return None,
        };
        self.front.get_or_insert(place);
        self.has_mixed = true;
        // With the row's terms on the left, and the binding's on the right.
        let difference = [self.terms(1, a), self.terms(-1, Operand { register: b, ..a })].concat();
        let (binding, row): (Terms, Terms) =
            difference.into_iter().partition(|it| self.side(it.1.register) == Side::Binding);
        let sign = row.first()?.0;
        let times = |sign: i8, terms: Terms| Terms::from_iter(terms.into_iter().map(|(own, term)| (sign * own, term)));
        let [row, binding] = [times(sign, row), times(-sign, binding)];
        let of_one =
            |order| Some(Tie { order, row: [row.clone(), row.clone()], binding: [binding.clone(), binding.clone()] });
        self.sieve.tie = match test {
            Test::Equal => of_one(Order::Hashes),
            Test::CidrContains => of_one(Order::Addresses),
            Test::Less | Test::LessOrEqual => {
                self.bounds[usize::from(sign < 0)].get_or_insert([row, binding]);
                let [Some([first, high]), Some([last, low])] = self.bounds.clone() else { return Some(()) };
                Some(Tie { order: Order::Values, row: [first, last], binding: [low, high] })
            }
            _ => None,
        };
        Some(())
    }

    /// Those of an operand, times a sign.
    fn terms(&self, sign: i8, operand: Operand) -> Terms {
        let terms = self.sums.get(&operand.register).cloned().unwrap_or_else(|| vec![(1, operand)]);
        terms.into_iter().map(|(own, term)| (sign * own, term)).collect()
    }

    fn side(&mut self, register: Register) -> Side {
        *self.sides.entry(register).or_insert_with(|| {
            let is_parameter = self.setting.parameters.contains(&register);
            self.sieve.key.extend(is_parameter.then_some(register));
            if is_parameter || (self.setting.is_constant)(register) { Side::Key } else { Side::Binding }
        })
    }
}

/// The registers of the parsed document and of the pointer, if these steps are given them, and take the member whose index is in a register.
fn document_of(code: &Code, steps: &[Op], index: Register) -> Option<[Register; 2]> {
    let steps = steps.iter().take_while(|op| op.is_filter() || op.multiplies());
    let is_later = |register| steps.clone().any(|op| writes(code, op).contains(&register));
    let document = steps.clone().find_map(|op| match *op {
        Op::Apply {
            functor: Functor::Builtin(Builtin::Member(_)) | Functor::Total(Partial::Builtin(Builtin::Member(_))),
            arguments: [Some(parsed), Some(pointer), Some(number)],
            ..
        } if number.register == index => Some([parsed.register, pointer.register]),
        _ => None,
    });
    document.filter(|registers| !registers.iter().copied().any(is_later))
}

/// The registers that a step reads, if it may be run for a sieve.
fn reads(code: &Code, op: &Op) -> Option<Vec<Register>> {
    let number = |register: Register| [register, register + 1];
    let words = |Operand { register, kind }| register..register + width(kind) as Register;
    let pair = |a, b| words(a).chain(words(Operand { register: b, ..a }));
    Some(match *op {
        Op::Scan { search, .. } | Op::Present(search) | Op::Absent(search) | Op::Fold { search, .. } => {
            code.numbers(search.key).to_vec()
        }
        Op::Compare { a, b, .. } | Op::Test { a, b, .. } => pair(a, b).collect(),
        Op::Arithmetic { a, b, .. } => [a, b].map(number).concat(),
        Op::Apply { arguments, guard, .. } => arguments
            .into_iter()
            .flatten()
            .flat_map(words)
            .chain(guard.into_iter().flat_map(|it| number(it.before)))
            .collect(),
        Op::Select { condition, first, second, .. } => pair(first, second).chain(number(condition)).collect(),
        Op::Enumerate { bounds, .. } => {
            [bounds.from, bounds.to].into_iter().chain(bounds.step).flat_map(number).collect()
        }
        _ => return None,
    })
}

/// Those that it writes.
fn writes(code: &Code, op: &Op) -> Vec<Register> {
    let values = match *op {
        Op::Scan { pattern, .. } | Op::IntervalScan { pattern, .. } => {
            return code.numbers(pattern.binds).iter().skip(1).step_by(2).copied().collect();
        }
        Op::Apply { result, guard, .. } => [Some(result), guard.map(|it| it.after)],
        Op::Fold { result, .. }
        | Op::Arithmetic { result, .. }
        | Op::Select { result, .. }
        | Op::Enumerate { result, .. } => [Some(result), None],
        _ => [None; 2],
    };
    values.into_iter().flatten().flat_map(|first| [first, first + 1]).collect()
}
