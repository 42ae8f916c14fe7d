//! Wires a plan into a circuit: each rule is a tree of joins, and each recursive stratum a loop.
//!
//! Negation subtracts the matching rows, and an aggregate is joined like a relation. What does not depend on a loop's
//! relations stays outside it.
//!
//! Every derived relation is a set. It goes through a distinct unless its one rule derives no row twice.
//!
//! So is each side of a join. A join multiplies counts, and an index adds equal rows up at no cost, so the counts of bags would
//! grow from join to join until they wrapped. Between sets, no count is above the number of rows that were made one by one.

use std::collections::BTreeSet;

use cutwater_datalog::plan::{
    Aggregate, Atom, Expression, Fold, Literal, Plan, Range, RelationId, Rule, Stratum, Subsumption, Term, Test,
    Variable,
};

use super::{
    aggregate::Summary,
    circuit::{Circuit, Node, NodeId, Route},
    dictionary::Dictionary,
    logic::{Logic, Step},
    operand::{Binding, Counts, Operand, Source},
    order,
    tuple::Layout,
};

/// The circuit with which each of so many workers evaluates a plan. Its constants are entered in the dictionary.
pub fn wire(plan: &Plan, overlapping: &[RelationId], workers: u32, dictionary: &mut Dictionary) -> Circuit {
    let (circuit, relations) = (Circuit::new(workers), vec![None; plan.relations.len()]);
    let mut wiring = Wiring { plan, overlapping, dictionary, circuit, relations, uses: Vec::new() };
    plan.strata.iter().for_each(|stratum| wiring.stratum(stratum));
    for (output, _) in plan.outputs() {
        let (rows, _) = wiring.relation(output);
        let rows = wiring.circuit.partitioned(rows);
        wiring.circuit.outputs.push((output, rows));
    }
    // Every worker has to stop at the same time, so each is told of every error.
    if let Some(errors) = plan.errors {
        let (rows, _) = wiring.relation(errors);
        let rows = wiring.circuit.routed(rows, Route::Broadcast);
        wiring.circuit.outputs.push((errors, rows));
    }
    wiring.circuit
}

struct Wiring<'a> {
    plan: &'a Plan,
    overlapping: &'a [RelationId],
    dictionary: &'a mut Dictionary,
    circuit: Circuit,
    /// The derived relations so far.
    relations: Vec<Option<NodeId>>,
    /// For each variable of the rule in hand, how many literals name it, the head included.
    uses: Vec<usize>,
}

/// An operand that has become a node.
struct Keyed {
    rows: NodeId,
    /// The key, and then the other variables that are still needed.
    columns: Vec<Binding>,
    counts: Counts,
}

impl Wiring<'_> {
    fn layout(&self, relation: RelationId) -> Layout {
        Layout::flat(self.plan.relations[relation.0].columns.len())
    }

    /// An overlapping input is left a bag, as its readers may keep so little of it that a distinct is cheaper there.
    fn relation(&mut self, relation: RelationId) -> (NodeId, Counts) {
        let layout = self.layout(relation);
        if self.plan.relations[relation.0].input {
            let counts = if self.overlapping.contains(&relation) { Counts::Bag } else { Counts::Set };
            return (self.circuit.add(Node::Input(relation), layout), counts);
        }
        (self.relations[relation.0].unwrap_or_else(|| self.circuit.union(Vec::new(), layout)), Counts::Set)
    }

    fn stratum(&mut self, stratum: &Stratum) {
        let recursive = if stratum.recursive { &stratum.relations[..] } else { &[] };
        for &relation in recursive {
            self.circuit.relation = relation;
            self.relations[relation.0] = Some(self.circuit.add(Node::Feedback(relation), self.layout(relation)));
        }
        let mut definitions = Vec::new();
        for &relation in &stratum.relations {
            self.circuit.relation = relation;
            let rules = stratum.rules.iter().filter(|rule| rule.head.relation == relation);
            let (parts, counts): (Vec<_>, Vec<_>) = rules.map(|rule| self.rule(rule, recursive)).unzip();
            let mut rows = self.circuit.union(parts, self.layout(relation));
            if let Some(subsumption) = self.plan.relations[relation.0].pruning {
                rows = self.prune(relation, rows, subsumption);
            }
            if stratum.recursive {
                rows = self.circuit.partitioned(rows);
            }
            let is_set = counts == [Counts::Set] && !stratum.recursive;
            definitions.push((relation, if is_set { rows } else { self.circuit.distinct(rows) }));
        }
        for &(relation, rows) in &definitions {
            let layout = self.layout(relation);
            let rows = if stratum.recursive { self.circuit.add(Node::FixedPoint(relation), layout) } else { rows };
            self.relations[relation.0] = Some(rows);
        }
        if stratum.recursive {
            self.circuit.loops.push(definitions);
        }
    }

    /// The candidates that are the best of their groups in this round, or were in one before. To take the latter back
    /// would cost a second pass through the joins, and the dictionary would free numbers that earlier rounds still hold.
    fn prune(&mut self, relation: RelationId, candidates: NodeId, subsumption: Subsumption) -> NodeId {
        let layout = self.layout(relation);
        let (group, mut number_last) = (layout.columns - 1, Vec::from_iter(0..layout.columns));
        let mut as_declared = number_last.clone();
        number_last[subsumption.column..].rotate_left(1);
        as_declared[subsumption.column..].rotate_right(1);
        let reorder = |circuit: &mut Circuit, rows, output, key| {
            let logic = Logic { steps: Vec::new(), registers: layout.columns, output, key, negated: false };
            circuit.add(Node::Map(rows, logic), Layout { key, ..layout })
        };
        let grouped = reorder(&mut self.circuit, candidates, number_last, Some(group));
        let grouped = self.circuit.partitioned(grouped);
        let best = self.circuit.add(Node::Best(grouped, subsumption.best), self.circuit[grouped].layout);
        let parts = vec![reorder(&mut self.circuit, best, as_declared, None), self.relation(relation).0];
        self.circuit.union(parts, layout)
    }

    fn rule(&mut self, rule: &Rule, recursive: &[RelationId]) -> (NodeId, Counts) {
        let head: BTreeSet<_> = rule.head.variables().collect();
        self.uses = vec![0; rule.variables.len()];
        for variable in rule.body.iter().flat_map(Literal::variables).chain(head.iter().copied()) {
            self.uses[variable.0] += 1;
        }
        let mut body = self.apply_children(None, None, &rule.body, &order::parents(&rule.body, recursive));
        let output = rule.head.terms.iter().map(|term| match term {
            Term::Variable(variable) => body.binding(*variable).register,
            Term::Constant(constant) => body.load(self.dictionary.constant(constant.value())),
            Term::Any => unreachable!("a head has no `_`"),
        });
        let output = output.collect();
        let counts = body.counts_keeping(|variable| head.contains(&variable));
        (body.into_node(&mut self.circuit, output, None), counts)
    }

    /// Applies the literals pushed down to `parent` in order, each atom among them with its own.
    fn apply_children(
        &mut self,
        mut rows: Option<Operand>,
        parent: Option<usize>,
        body: &[Literal],
        parents: &[Option<usize>],
    ) -> Operand {
        for (index, literal) in body.iter().enumerate().filter(|&(index, _)| parents[index] == parent) {
            rows = Some(if let Literal::Present(atom) = literal {
                let mut matches = self.atom(atom);
                matches.count_applied(|_| true);
                let matches = self.apply_children(Some(matches), Some(index), body, parents);
                rows.into_iter().fold(matches, |matches, rows| self.join(rows, matches))
            } else {
                let rows = rows.unwrap_or_else(|| self.unit());
                self.condition(rows, literal)
            });
        }
        rows.unwrap_or_else(|| self.unit())
    }

    fn unit(&mut self) -> Operand {
        Operand::new(Source::Rows(self.circuit.add(Node::Unit, Layout::flat(0))), [], Counts::Set)
    }

    fn atom(&mut self, atom: &Atom) -> Operand {
        let (rows, counts) = self.relation(atom.relation);
        self.select(rows, counts, atom)
    }

    /// The rows that match an atom. Each column stays in the register of its number.
    fn select(&mut self, rows: NodeId, counts: Counts, atom: &Atom) -> Operand {
        let mut matches = Operand { registers: atom.terms.len(), ..Operand::new(Source::Rows(rows), [], counts) };
        for (column, term) in atom.terms.iter().enumerate() {
            match term {
                Term::Variable(variable) => matches.bind(*variable, column, false),
                Term::Constant(constant) => {
                    let constant = matches.load(self.dictionary.constant(constant.value()));
                    matches.steps.push(Step::Same(column, constant));
                }
                Term::Any => matches.counts = Counts::Bag,
            }
        }
        matches
    }

    /// Applies any literal but an atom that is to be present.
    fn condition(&mut self, mut rows: Operand, literal: &Literal) -> Operand {
        // Computing on rows that do not hold could fail, or run away, where the rule does not.
        if rows.cancelling && !order::is_plain(literal) {
            let keyed = self.keyed(rows, None);
            let Keyed { rows: set, columns, counts } = self.distinct(keyed);
            rows = Operand::new(Source::Rows(set), columns, counts);
        }
        match literal {
            Literal::Present(_) => unreachable!("an atom is joined"),
            Literal::Absent(atom) => rows = self.antijoin(rows, atom),
            Literal::Aggregate(aggregate) => rows = self.aggregate(rows, aggregate),
            Literal::Test(test, a, b) => self.test(&mut rows, *test, a, b),
            Literal::Let(variable, expression) if rows.find(*variable).is_some() => {
                self.test(&mut rows, Test::Equal, &Expression::Variable(*variable), expression);
            }
            Literal::Let(variable, expression) => {
                let register = self.register(&mut rows, expression);
                rows.bind(*variable, register, true);
            }
            Literal::Range(range) => {
                if rows.find(range.variable).is_none() {
                    self.make_final(&mut rows);
                }
                apply_range(&mut rows, range);
            }
        }
        let variables = literal.variables();
        rows.count_applied(|variable| variables.contains(variable));
        rows
    }

    /// Has rows that may cancel wait in one node, which rules share, and not before the range of each.
    /// If its steps may drop some, only those wait that pass the steps of one such rule.
    fn make_final(&mut self, rows: &mut Operand) {
        let may_drop = !rows.steps.iter().all(|step| matches!(step, Step::Load(..)));
        if let Source::Rows(node) = &mut rows.source
            && !self.circuit[*node].is_final
            && !self.circuit[*node].looped
        {
            if may_drop {
                *node = self.circuit.sifted(*node, &rows.steps, rows.registers);
            }
            *node = self.circuit.add(Node::Consolidate(*node), self.circuit[*node].layout);
        }
    }

    /// A register that holds the value of an expression.
    fn register(&mut self, rows: &mut Operand, expression: &Expression) -> usize {
        match expression {
            Expression::Variable(variable) => rows.binding(*variable).register,
            Expression::Constant(constant) => rows.load(self.dictionary.constant(constant.value())),
            Expression::Apply(..) => {
                let register = rows.new_register();
                rows.steps.push(Step::Let(register, rows.over_registers(expression)));
                register
            }
        }
    }

    fn test(&mut self, rows: &mut Operand, test: Test, a: &Expression, b: &Expression) {
        let by_words = order::is_term(a) && order::is_term(b);
        let step = match test {
            Test::Equal if by_words => Step::Same(self.register(rows, a), self.register(rows, b)),
            Test::NotEqual if by_words => Step::Differ(self.register(rows, a), self.register(rows, b)),
            _ => Step::Test(test, rows.over_registers(a), rows.over_registers(b)),
        };
        rows.steps.push(step);
    }

    /// Makes a node of an operand, without the variables that the rest of the rule does not name.
    fn keyed(&mut self, rows: Operand, key: Option<&[Variable]>) -> Keyed {
        let front = key.unwrap_or_default();
        let needed = |binding: &&Binding| binding.applied < self.uses[binding.variable.0];
        let rest = rows.bindings.iter().filter(needed).filter(|binding| !front.contains(&binding.variable)).copied();
        let columns: Vec<_> = front.iter().map(|&variable| rows.binding(variable)).chain(rest).collect();
        let counts = rows.counts_keeping(|variable| columns.iter().any(|column| column.variable == variable));
        let output = columns.iter().map(|column| column.register).collect();
        Keyed { rows: rows.into_node(&mut self.circuit, output, key.map(<[_]>::len)), columns, counts }
    }

    fn distinct(&mut self, keyed: Keyed) -> Keyed {
        let columns = keyed.columns.into_iter().map(|column| Binding { determined: false, ..column }).collect();
        Keyed { rows: self.circuit.distinct(keyed.rows), columns, counts: Counts::Set }
    }

    /// One side of a join, which is made a set again if it has lost columns.
    fn side(&mut self, rows: Operand, key: &[Variable]) -> Keyed {
        let keyed = self.keyed(rows, Some(key));
        if keyed.counts == Counts::Bag { self.distinct(keyed) } else { keyed }
    }

    fn join(&mut self, left: Operand, right: Operand) -> Operand {
        let key: Vec<_> = right.bindings.iter().map(|b| b.variable).filter(|&v| left.find(v).is_some()).collect();
        let (mut left, mut right) = (self.side(left, &key), self.side(right, &key));
        if !self.circuit[left.rows].looped {
            std::mem::swap(&mut left, &mut right);
        }
        // No sizes are known. What is outside a loop, or has fewer columns, is taken for the smaller side.
        if self.circuit[left.rows].looped || left.columns.len() > right.columns.len() {
            (left.rows, right.rows) = self.circuit.colocated(left.rows, right.rows);
        } else {
            (right.rows, left.rows) = self.circuit.colocated(right.rows, left.rows);
        }
        for (column, other) in left.columns.iter_mut().zip(right.columns.drain(..key.len())) {
            column.applied += other.applied;
            column.determined &= other.determined;
        }
        let counts = left.counts.max(right.counts);
        Operand::new(Source::Join(left.rows, right.rows), left.columns.into_iter().chain(right.columns), counts)
    }

    fn antijoin(&mut self, rows: Operand, atom: &Atom) -> Operand {
        let absent = self.atom(atom);
        let key: Vec<_> = absent.bindings.iter().map(|binding| binding.variable).collect();
        let (mut all, mut absent) = (self.side(rows, &key), self.side(absent, &key));
        (all.rows, absent.rows) = self.circuit.colocated(all.rows, absent.rows);
        let layout = self.circuit[all.rows].layout;
        let output = (0..layout.columns).collect();
        let logic = Logic { steps: Vec::new(), registers: layout.columns, output, key: layout.key, negated: true };
        let matching = self.circuit.add(Node::Join(all.rows, absent.rows, logic), layout);
        let remaining = self.circuit.union(vec![all.rows, matching], layout);
        Operand { cancelling: true, ..Operand::new(Source::Rows(remaining), all.columns, all.counts) }
    }

    fn aggregate(&mut self, rows: Operand, aggregate: &Aggregate) -> Operand {
        let (summaries, group) = self.summaries(aggregate);
        let Keyed { rows, columns, counts } = self.side(rows, &group);
        let (rows, summaries) = self.circuit.colocated(rows, summaries);
        let mut joined = Operand::new(Source::Join(rows, summaries), columns.clone(), counts);
        let result = joined.new_register();
        if matches!(aggregate.fold, Fold::Count | Fold::Sum(_)) {
            // Every row gets 0, and the summary of a group that has rows takes that 0 away.
            let mut zeros = Operand::new(Source::Rows(rows), columns.clone(), counts);
            zeros.load(self.dictionary.constant(0.into()));
            let parts = [joined, zeros].map(|part| part.into_node(&mut self.circuit, (0..=result).collect(), None));
            let all = self.circuit.union(parts.into(), Layout::flat(result + 1));
            joined = Operand { cancelling: true, ..Operand::new(Source::Rows(all), columns, counts) };
            joined.new_register();
        }
        joined.bind(aggregate.result, result, true);
        joined
    }

    /// The node that has the summary of each group, and the variables of its key.
    fn summaries(&mut self, Aggregate { fold, atom, .. }: &Aggregate) -> (NodeId, Vec<Variable>) {
        let (summary, column) = match *fold {
            Fold::Count => (Summary::Count, None),
            Fold::Sum(column) => (Summary::Sum, Some(column)),
            Fold::Overflow(column) => (Summary::Overflow, Some(column)),
            Fold::Min(column) => (Summary::Min, Some(column)),
            Fold::Max(column) => (Summary::Max, Some(column)),
        };
        let (mut rows, counts) = self.relation(atom.relation);
        if counts != Counts::Set && !matches!(summary, Summary::Min | Summary::Max) {
            rows = self.circuit.distinct(rows);
        }
        let members = self.select(rows, counts, atom);
        let group: Vec<_> = members.bindings.iter().map(|binding| binding.variable).collect();
        let output = members.bindings.iter().map(|binding| binding.register).chain(column).collect();
        let members = members.into_node(&mut self.circuit, output, Some(group.len()));
        let members = self.circuit.partitioned(members);
        let layout = Layout { columns: group.len() + 1, key: Some(group.len()) };
        (self.circuit.add(Node::Aggregate(members, summary), layout), group)
    }
}

fn apply_range(rows: &mut Operand, range: &Range) {
    let is_bound = rows.find(range.variable).is_some();
    if !is_bound {
        let register = rows.new_register();
        rows.bind(range.variable, register, false);
    }
    let range = Range {
        variable: Variable(rows.binding(range.variable).register),
        from: rows.over_registers(&range.from),
        to: rows.over_registers(&range.to),
        step: range.step.as_ref().map(|step| rows.over_registers(step)),
        length: range.length,
    };
    rows.steps.push(if is_bound { Step::Within(range) } else { Step::Each(range) });
}
