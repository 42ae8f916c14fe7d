//! Code generation: writes the bytecode of one join, a literal at a time, and allocates its registers.

use std::{collections::BTreeMap, ops::Range};

use cutwater_plan::{self as plan, Constant, Expression, Functor, Literal, Term, Test, Variable};
use cutwater_rows::{Type, Value};
use cutwater_store::table::{
    IndexId, IntervalColumns, Table,
    words::{split_words, width},
};

use super::{AtomSource, Body, Inputs, Planner, sieves};
use crate::{
    budget::Metered,
    eval::{
        aggregate::Reading,
        code::{
            AtomRole, Bounds, ChoosePlan, Guard, Op, Operand, Pattern, Register, Search, Seed, Source, Span, Trigger,
        },
    },
    planner::interval::{Endpoint, Interval},
};

pub(super) struct JoinWriter<'l, 'a, 'i> {
    pub planner: &'l mut Planner<'a, 'i>,
    pub body: &'l Body<'l>,
    /// The literal whose changes the join starts from. Without one it starts from scratch.
    pub seed: Option<usize>,
    /// Where each variable is, once it is known.
    pub registers: Vec<Option<Register>>,
    /// Where an atom puts each variable, which is the same on every branch.
    assigned: Vec<Option<Register>>,
    /// How many of the planner's temporaries are taken.
    temporaries: usize,
    /// The choose-plan operators so far, by the remaining literals and the registers. Branches that converge share what
    /// follows.
    pub choose_plans: BTreeMap<(Vec<usize>, Vec<Option<Register>>), ChoosePlan>,
}

/// The words of a row, sorted by what is known of them: each an offset and a register.
#[derive(Default)]
struct Words {
    known: Vec<[u32; 2]>,
    unknown: Vec<[u32; 2]>,
    /// Those of a variable that an earlier column binds.
    repeated: Vec<[u32; 2]>,
}

impl<'l, 'a, 'i> JoinWriter<'l, 'a, 'i> {
    /// Writes a join, and the trigger of its seed. Returns the join's first step.
    pub fn write(
        planner: &'l mut Planner<'a, 'i>,
        body: &'l Body<'l>,
        seed: Option<usize>,
        sequence: &[usize],
    ) -> Metered<Span> {
        let (start, bytes) = (planner.code.ops.len(), planner.code.bytes());
        let [registers, assigned] = [(); 2].map(|()| vec![None; body.info.rule.variables.len()]);
        let (plan, literals) = (planner.plan, &body.info.rule.body);
        if !literals.is_empty() {
            planner.explanation.add_line(|| match seed {
                Some(seed) => format!("  from a change of {}", plan.literal_text(&literals[seed])),
                None => "  from scratch".to_owned(),
            });
        }
        planner.explanation.depth += 2;
        let mut writer =
            JoinWriter { planner, body, seed, registers, assigned, temporaries: 0, choose_plans: BTreeMap::new() };
        let trigger = seed.map(|seed| writer.trigger(seed));
        writer.follow(sequence)?;
        writer.add_sieves(start);
        planner.explanation.depth -= 2;
        let ops = Span::new(start..planner.code.ops.len());
        planner.code.triggers.extend(trigger.map(|trigger| Trigger { ops, ..trigger }));
        planner.charge(bytes)?;
        Ok(ops)
    }

    /// Adds those of the join that begins at this step.
    fn add_sieves(&mut self, start: usize) {
        let (Planner { code, temporaries, .. }, info) = (&mut *self.planner, &self.body.info);
        let words =
            |it: &Variable| self.assigned[it.0].map(|first| first..first + width(info.rule.variables[it.0]) as u32);
        let parameters = &Vec::from_iter(info.parameters.iter().filter_map(words).flatten());
        let is_constant = &|it: Register| [it, it - 1].iter().all(|first| temporaries.binary_search(first).is_err());
        let setting = sieves::Setting { is_constant, parameters, is_query: info.is_query };
        let found = sieves::find(code, start..code.ops.len(), &setting);
        code.sieves.extend(found);
    }

    pub fn literal(&mut self, at: usize) -> Metered {
        self.explain_step(at);
        match &self.body.info.rule.body[at] {
            Literal::Let(variable, value) => self.equation(&Expression::Variable(*variable), value),
            Literal::Test(Test::Equal, a, b) => self.equation(a, b),
            Literal::Test(test, a, b) => self.test(*test, a, b),
            Literal::Range(range) => self.range(range),
            Literal::Present(_) | Literal::Absent(_) | Literal::Aggregate(_) => self.search(at)?,
        }
        Ok(())
    }

    pub fn derive(&mut self) {
        let head = &self.body.info.rule.head;
        let head = self.words(Source::Own(head.relation.0 as u32), &Vec::from_iter(&head.terms));
        let head = self.registers_of(&head.known);
        self.push(Op::Derive(head));
    }

    /// A trigger that has no steps yet.
    fn trigger(&mut self, at: usize) -> Trigger {
        let &AtomSource { source, recursive, ref terms, .. } = self.atom_source(at);
        let words = self.words(source, terms);
        let pattern = self.pattern(&words.unknown, &[words.known, words.repeated].concat());
        let seed = match &self.body.info.rule.body[at] {
            Literal::Aggregate(aggregate) => {
                let result = self.temporary();
                self.bind(aggregate.result, result);
                Seed::Fold { reading: self.reading(aggregate), result }
            }
            Literal::Absent(_) => Seed::Absent,
            _ => Seed::Present,
        };
        Trigger { source, recursive, seed, pattern, ops: Span::default() }
    }

    fn reading(&mut self, aggregate: &plan::Aggregate) -> Reading {
        let plain = Reading::of(aggregate.fold);
        match aggregate.yields {
            plan::Yields::Value => plain,
            plan::Yields::ValueOrDefault(kind) => {
                Reading::OrDefault((kind == Type::Symbol).then(|| self.constant(&Constant::default_of(kind)).register))
            }
            plan::Yields::Lack => Reading::Lack { is_total: plain == Reading::Total },
        }
    }

    fn search(&mut self, at: usize) -> Metered {
        let &AtomSource { recursive, trigger, .. } = self.atom_source(at);
        let earlier = self.seed.is_some_and(|seed| trigger < self.atom_source(seed).trigger);
        let role = AtomRole { earlier, recursive };
        if let Some(interval) = self.known().interval(&self.body.info, at) {
            return self.search_interval(self.atom_source(at), role, &interval);
        }
        match self.known().range(&self.body.info, at) {
            Some((place, range)) if self.stage(place) == self.stage(at) => self.search_within(at, role, range),
            _ => self.search_by_key(at, role),
        }
    }

    /// Looks up each number of a range, or else reads the atom without it. The range is tested later in either case.
    fn search_within(&mut self, at: usize, role: AtomRole, range: &plan::Range) -> Metered {
        let (bounds, registers) = (self.bounds(range), self.registers.clone());
        let result = self.assigned[range.variable.0].unwrap_or_else(|| self.temporary());
        (self.assigned[range.variable.0], self.registers[range.variable.0]) = (Some(result), Some(result));
        let choice = self.planner.code.ops.len();
        self.push(Op::Jump(0));
        self.push(Op::Enumerate { bounds, result });
        self.search_by_key(at, role)?;
        self.push(Op::Jump(0));
        let scan = self.planner.code.ops.len();
        self.registers = registers;
        self.search_by_key(at, role)?;
        let ops = &mut self.planner.code.ops;
        (ops[choice], ops[scan - 1]) = (Op::ScanIfFewer { bounds, scan: scan as u32 }, Op::Jump(ops.len() as u32));
        Ok(())
    }

    fn search_by_key(&mut self, at: usize, role: AtomRole) -> Metered {
        let &AtomSource { source, ref terms, is_in_place, .. } = self.atom_source(at);
        let is_first = self.registers.iter().all(Option::is_none);
        let mut words = self.words(source, terms);
        let is_whole = words.known.len() == self.table(source).width();
        // A search that runs once is not worth an index, unless other queries share it.
        if is_first && self.seed.is_none() && !is_whole && matches!(source, Source::Own(_)) {
            words.repeated.append(&mut words.known);
        }

        let search = Search { source, role, key: self.registers_of(&words.known) };
        let (key, table) = (offsets(&words.known), self.table(source));
        let column = (0..terms.len()).find(|&column| is_in_place && table.offsets(column).eq(key.iter().copied()));
        let index = match (column, source, &mut self.planner.inputs) {
            (Some(column), Source::View(table), Inputs::Query { views, .. }) => {
                Some(views.free_index(table, column, self.planner.meter)?)
            }
            _ => self.index(source, &key, None)?,
        };
        match &self.body.info.rule.body[at] {
            Literal::Aggregate(aggregate) => {
                let result = self.temporary();
                let reading = self.reading(aggregate);
                self.push(Op::Fold { search, reading, result });
                self.bind(aggregate.result, result);
            }
            Literal::Absent(_) => self.push(Op::Absent(search)),
            _ if is_whole => self.push(Op::Present(search)),
            _ => {
                let pattern = self.pattern(&words.unknown, &words.repeated);
                self.push(Op::Scan { search, index, pattern });
            }
        }
        Ok(())
    }

    fn search_interval(
        &mut self,
        &AtomSource { source, ref terms, .. }: &AtomSource,
        role: AtomRole,
        interval: &Interval,
    ) -> Metered {
        let endpoints = [&interval.low, &interval.high].map(|endpoint| self.endpoint(endpoint));
        let words = self.words(source, terms);
        let ends = [&interval.high, &interval.low].map(|endpoint| {
            let column = terms.iter().position(|&term| *term == Term::Variable(endpoint.variable));
            self.table(source).offsets(column.expect("a variable of the atom")).start
        });
        let index = self.index(source, &offsets(&words.known), Some(ends))?.expect("an interval index");
        let key = self.planner.code.add_numbers(words.known.iter().map(|&[_, register]| register).chain(endpoints));
        let pattern = self.pattern(&words.unknown, &[words.known, words.repeated].concat());
        self.push(Op::IntervalScan { search: Search { source, role, key }, index, pattern });
        Ok(())
    }

    fn endpoint(&mut self, endpoint: &Endpoint) -> Register {
        let [added, subtracted] = [&endpoint.added, &endpoint.subtracted].map(|terms| {
            let registers: Vec<_> = terms.iter().map(|term| self.compute(term).register).collect();
            self.planner.code.add_numbers(registers)
        });
        let result = self.temporary();
        self.push(Op::Endpoint { added, subtracted, result });
        result
    }

    /// The index that a search needs, if any. With `ends`, it is an interval index.
    fn index(&mut self, source: Source, offsets: &[u32], ends: Option<IntervalColumns>) -> Metered<Option<IndexId>> {
        if ends.is_none() && !self.table(source).needs_index(offsets) {
            return Ok(None);
        }
        let Planner { inputs, store, meter, .. } = self.planner;
        match (source, inputs) {
            (Source::View(table), Inputs::Query { views, .. }) => views.index(table, offsets, ends, meter).map(Some),
            (Source::Own(table) | Source::View(table), _) => {
                Ok(Some(store.tables[table as usize].index(offsets, ends)))
            }
        }
    }

    /// If a literal reads a view, records a read by as much of its key as is known.
    pub fn read(&mut self, at: usize) -> Metered {
        let Some(AtomSource { source: source @ Source::View(table), terms, trigger, .. }) = &self.body.sources[at]
        else {
            return Ok(());
        };
        let registers = self.registers.clone();
        let known = self.words(*source, terms).known;
        self.registers = registers;
        let Inputs::Query { views, .. } = &mut self.planner.inputs else { unreachable!("a query has views") };
        let path = views.path(*table, &offsets(&known), self.planner.meter)?;
        let key = self.registers_of(&known);
        self.push(Op::Read { path, key, trigger: *trigger });
        Ok(())
    }

    fn equation(&mut self, a: &Expression, b: &Expression) {
        match (a, b) {
            (Expression::Variable(unknown), value) | (value, Expression::Variable(unknown))
                if self.registers[unknown.0].is_none() =>
            {
                self.registers[unknown.0] = Some(self.compute(value).register);
            }
            _ => self.test(Test::Equal, a, b),
        }
    }

    fn test(&mut self, test: Test, a: &Expression, b: &Expression) {
        let (a, b) = (self.compute(a), self.compute(b).register);
        self.push(match test {
            Test::Equal | Test::NotEqual => Op::Compare { a, b, equal: test == Test::Equal },
            _ => Op::Test { test, a, b },
        });
    }

    fn bounds(&mut self, range: &plan::Range) -> Bounds {
        let (from, to) = (self.compute(&range.from).register, self.compute(&range.to).register);
        Bounds { from, to, step: range.step.as_ref().map(|step| self.compute(step).register), length: range.length }
    }

    fn range(&mut self, range: &plan::Range) {
        let bounds = self.bounds(range);
        if let Some(number) = self.registers[range.variable.0] {
            return self.push(Op::InRange { bounds, number });
        }
        let result = self.temporary();
        self.push(Op::Enumerate { bounds, result });
        self.bind(range.variable, result);
    }

    fn compute(&mut self, expression: &Expression) -> Operand {
        self.compute_where(expression, &mut None)
    }

    /// Within a `coalesce`, `live` is the register that says for which bindings it is wanted, and then for which it has a value.
    fn compute_where(&mut self, expression: &Expression, live: &mut Option<Register>) -> Operand {
        let (functor, arguments) = match expression {
            Expression::Constant(constant) => return self.constant(constant),
            Expression::Variable(variable) => return self.variable(*variable).expect("a known variable"),
            Expression::Apply(Functor::Coalesce, arguments) => {
                return self.coalesce(&arguments[0], &arguments[1], live);
            }
            Expression::Apply(functor, arguments) => (*functor, arguments),
        };
        let operands: Vec<_> = arguments.iter().map(|argument| self.compute_where(argument, live)).collect();
        let guard = live.map(|before| Guard { before, after: *live.insert(self.temporary()) });
        let (result, kind) = (self.temporary(), functor.result(operands[0].kind));
        self.push(
            if guard.is_none() && kind == Type::Number && operands[0].kind == Type::Number && operands.len() <= 2 {
                Op::Arithmetic { functor, a: operands[0].register, b: operands[operands.len() - 1].register, result }
            } else {
                Op::Apply { functor, arguments: std::array::from_fn(|at| operands.get(at).copied()), result, guard }
            },
        );
        Operand { register: result, kind }
    }

    fn coalesce(&mut self, first: &Expression, second: &Expression, live: &mut Option<Register>) -> Operand {
        let one = self.constant(&Constant::Number(1));
        let attempt = |writer: &mut Self, expression, wanted| {
            let mut live = Some(wanted);
            (writer.compute_where(expression, &mut live), live.expect("it stays within"))
        };
        let arithmetic = |writer: &mut Self, functor, a, b| {
            let result = writer.temporary();
            writer.push(Op::Arithmetic { functor, a, b, result });
            result
        };
        let wanted = live.unwrap_or(one.register);
        let (first, has_first) = attempt(self, first, wanted);
        let rest = arithmetic(self, Functor::Subtract, wanted, has_first);
        let (second, has_second) = attempt(self, second, rest);
        let (has_any, result) = (arithmetic(self, Functor::Add, has_first, has_second), self.temporary());
        self.push(Op::Select { condition: has_first, first, second: second.register, result });
        match live {
            Some(live) => *live = has_any,
            None => self.push(Op::Compare { a: one, b: has_any, equal: true }),
        }
        Operand { register: result, ..first }
    }

    /// Gives a variable the value in a register, or tests that it has it.
    fn bind(&mut self, variable: Variable, register: Register) {
        match self.variable(variable) {
            Some(a) => self.push(Op::Compare { a, b: register, equal: true }),
            None => self.registers[variable.0] = Some(register),
        }
    }

    /// Sorts the words of a table's rows by what these terms say of them. Their variables are bound from now on.
    fn words(&mut self, source: Source, terms: &[&Term]) -> Words {
        let (mut words, mut offset) = (Words::default(), 0);
        for (column, term) in terms.iter().enumerate() {
            let width = width(self.table(source).kinds()[column]) as u32;
            offset += width;
            let (list, register) = match term {
                Term::Any => continue,
                Term::Constant(constant) => (&mut words.known, self.constant(constant).register),
                Term::Variable(variable) => match self.registers[variable.0] {
                    Some(register) if words.unknown.iter().any(|word| word[1] == register) => {
                        (&mut words.repeated, register)
                    }
                    Some(register) => (&mut words.known, register),
                    None => {
                        let register = self.assigned[variable.0].unwrap_or_else(|| self.temporary());
                        self.assigned[variable.0] = Some(register);
                        (&mut words.unknown, *self.registers[variable.0].insert(register))
                    }
                },
            };
            list.extend((0..width).map(|word| [offset - width + word, register + word]));
        }
        words
    }

    fn pattern(&mut self, binds: &[[u32; 2]], checks: &[[u32; 2]]) -> Pattern {
        let [binds, checks] = [binds, checks].map(|pairs| self.planner.code.add_numbers(pairs.concat()));
        Pattern { binds, checks }
    }

    fn registers_of(&mut self, words: &[[u32; 2]]) -> Span {
        self.planner.code.add_numbers(words.iter().map(|&[_, register]| register))
    }

    fn variable(&self, variable: Variable) -> Option<Operand> {
        Some(Operand { register: self.registers[variable.0]?, kind: self.body.info.rule.variables[variable.0] })
    }

    fn constant(&mut self, constant: &Constant) -> Operand {
        let Planner { constants, code, symbols, .. } = self.planner;
        let register = *constants.entry(constant.clone()).or_insert_with(|| {
            let register = code.registers.len() as Register;
            match constant.value() {
                Value::Number(number) => code.registers.extend(split_words(number)),
                Value::Symbol(text) => {
                    let word = symbols.intern(text);
                    code.symbols.push(word);
                    code.registers.push(word);
                }
            }
            register
        });
        Operand { register, kind: constant.kind() }
    }

    /// A register that this join has not used yet, with room for a number.
    fn temporary(&mut self) -> Register {
        let Planner { temporaries, code, .. } = self.planner;
        if self.temporaries == temporaries.len() {
            temporaries.push(code.registers.len() as Register);
            code.registers.extend([0, 0]);
        }
        self.temporaries += 1;
        temporaries[self.temporaries - 1]
    }

    fn atom_source(&self, at: usize) -> &'l AtomSource<'l> {
        self.body.sources[at].as_ref().expect("a literal with an atom")
    }

    fn table(&self, source: Source) -> &Table {
        match (source, &self.planner.inputs) {
            (Source::View(table), Inputs::Query { views, .. }) => &views.tables()[table as usize],
            (Source::Own(table) | Source::View(table), _) => &self.planner.store.tables[table as usize],
        }
    }

    pub fn push(&mut self, op: Op) {
        self.planner.code.ops.push(op);
        if !self.planner.tenants.is_empty() {
            let head = &self.body.info.rule.head;
            let register = match self.planner.tenants.get(&head.relation).map(|&column| &head.terms[column]) {
                Some(Term::Variable(tenant)) => self.registers[tenant.0],
                _ => None,
            };
            self.planner.code.tenant_registers.resize(self.planner.code.ops.len() - 1, None);
            self.planner.code.tenant_registers.push(register);
            if let Some(columns) = self.claim_registers() {
                self.planner.code.claim_registers.insert(self.planner.code.ops.len() - 1, (head.relation, columns));
            }
        }
    }

    /// If the head is shared: the registers of its columns that lead to the tenants, provided that all are known.
    fn claim_registers(&self) -> Option<BTreeMap<usize, Range<Register>>> {
        let head = &self.body.info.rule.head;
        let mut columns = BTreeMap::new();
        for &column in self.planner.shared.get(&head.relation)?.iter().flatten().flat_map(|it| it.columns.keys()) {
            if let Term::Variable(variable) = head.terms[column] {
                let Operand { register, kind } = self.variable(variable)?;
                columns.insert(column, register..register + width(kind) as Register);
            }
        }
        Some(columns)
    }
}

fn offsets(words: &[[u32; 2]]) -> Vec<u32> {
    words.iter().map(|&[offset, _]| offset).collect()
}
