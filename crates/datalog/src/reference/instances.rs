//! Every way in which the rules derive a row, for checking explanations. It tries every row for every atom.

use std::ops::Range;

use cutwater_plan::Constant;

use super::{Bindings, Database, Reference, World, value, values};
use crate::check::{Atom, Literal};

/// A rule with values for its variables, with which its body holds.
#[derive(Debug)]
pub struct Instance {
    /// The bytes of the rule in its file.
    pub rule: Range<usize>,
    /// Its atoms and aggregates, in the order of the text.
    pub body: Vec<GroundLiteral>,
}

/// An atom or an aggregate, with values for its variables.
#[derive(Debug)]
pub enum GroundLiteral {
    /// The relation has the row.
    Present(String, Vec<Constant>),
    /// It has no row that agrees with these values.
    Absent(String, Vec<Option<Constant>>),
    /// An aggregate's result, and its body in each way that counts: for a `min` or `max`, each that reaches the result.
    Aggregate(Constant, Vec<Vec<GroundLiteral>>),
}

impl Reference {
    /// The instances that derive a row from a state of all the relations.
    pub fn instances(&self, state: &Database, relation: &str, row: &[Constant]) -> Vec<Instance> {
        let (world, mut instances) = (self.world(state), Vec::new());
        for clause in self.0.clauses.iter().filter(|clause| self.name(&clause.head) == relation) {
            for bindings in world.solve(&clause.body, &vec![None; clause.variables.len()]) {
                if values(clause.head.arguments.iter().flatten(), &bindings).is_some_and(|head| head == row) {
                    let body = self.ground(&world, &clause.body, &bindings);
                    instances.push(Instance { rule: clause.rule.bytes(), body });
                }
            }
        }
        instances
    }

    fn ground(&self, world: &World, body: &[Literal], bindings: &Bindings) -> Vec<GroundLiteral> {
        let row = |atom: &Atom| Vec::from_iter(atom.arguments.iter().map(|it| value(it.as_ref()?, bindings)));
        let mut literals = Vec::new();
        for literal in body {
            literals.push(match literal {
                Literal::Present(atom) => {
                    (atom.span, GroundLiteral::Present(self.name(atom), row(atom).into_iter().flatten().collect()))
                }
                Literal::Absent(atom) => (atom.span, GroundLiteral::Absent(self.name(atom), row(atom))),
                Literal::Aggregate(it) if !it.is_premise(|fault| bindings[fault.0] == Some(Constant::Number(0))) => {
                    continue;
                }
                Literal::Aggregate(aggregate) => {
                    let result = bindings[aggregate.result.0].clone().expect("a solution binds every result");
                    let counts = |way: &&Bindings| {
                        let is_witnessed =
                            aggregate.witnesses.iter().all(|(own, outer)| way[own.0] == bindings[outer.0]);
                        let reaches = |target| !aggregate.summary.selects() || target == result && is_witnessed;
                        value(&aggregate.target, way).is_some_and(reaches)
                    };
                    let ways = world.ways(aggregate, bindings);
                    let ways = ways.iter().filter(counts).map(|way| self.ground(world, &aggregate.body, way)).collect();
                    (aggregate.span, GroundLiteral::Aggregate(result, ways))
                }
                Literal::Test(..) | Literal::Range(..) => continue,
            });
        }
        literals.sort_by_key(|(span, _)| *span);
        literals.into_iter().map(|(_, literal)| literal).collect()
    }

    fn name(&self, atom: &Atom) -> String {
        self.0.relations[atom.relation.0].name.clone()
    }
}
