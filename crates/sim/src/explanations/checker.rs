//! Promise 10: every step of an explanation holds at its cut, and none rests on itself.
//!
//! It reads the document as a client gets it, and goes by the model. It shares the parser with the explainer, and nothing else.

use cutwater_api::{Explanation, Step, StepKind};
use cutwater_datalog::reference::GroundLiteral;
use cutwater_plan::Constant;
use serde_json::Value;

use super::model::{Model, State};

pub(super) struct Checker<'a> {
    pub model: &'a Model,
    pub state: &'a State,
    pub explanation: &'a Explanation,
    /// Whether the operator has asked.
    pub reaches_sources: bool,
    /// Whether the logs have all their transactions.
    pub keeps_everything: bool,
}

impl Checker<'_> {
    pub fn check(&self) {
        let nodes = &self.explanation.nodes;
        // Peeling off nodes whose premises are all gone leaves any that rests on itself.
        let mut is_founded = vec![false; nodes.len()];
        while let Some(next) = (0..nodes.len())
            .rev()
            .find(|&at| !is_founded[at] && nodes[at].kind.premises().iter().all(|&premise| is_founded[premise]))
        {
            is_founded[next] = true;
        }
        assert!(is_founded.iter().all(|&is| is), "promise 10: a step rests on itself in {nodes:#?}");
        for (index, node) in nodes.iter().enumerate() {
            let is_used = index == 0 || nodes.iter().any(|other| other.kind.premises().contains(&index));
            assert!(is_used && self.holds(node), "promise 10: node {index} is wrong in {nodes:#?}");
            let is_inside = node.program.is_some() || matches!(node.kind, StepKind::Fact { .. });
            assert!(self.reaches_sources || !is_inside, "promise 6: a tenant is shown {node:?}");
        }
    }

    fn holds(&self, node: &Step) -> bool {
        let has_row = || self.state.rows(owner(node))[&node.relation].contains(&row(&node.row));
        match &node.kind {
            StepKind::Rule { premises, file, line, text, subsumed } => {
                *file == node.program.as_ref().map(|program| format!("{program}.dl"))
                    && has_row() != *subsumed
                    && self.is_instance(node, *line, text, premises)
            }
            StepKind::View { premises } => {
                let is_origin = |&premise: &usize| self.feeds(self.node(premise), "", &node.relation, &row(&node.row));
                has_row() && premises.len() == usize::from(self.reaches_sources) && premises.iter().all(is_origin)
            }
            StepKind::Fact { source, position, .. } => {
                let index: usize = source[1..].parse().expect("a source's name");
                let log = &self.model.sources[index].log[..self.state.positions[index]];
                let last =
                    log.iter().rposition(|[_, inserts]| inserts.contains(&(node.relation.clone(), row(&node.row))));
                has_row() && position.map_or(!self.keeps_everything, |it| Some(it as usize) == last.map(|at| at + 1))
            }
            StepKind::Absent => {
                let agrees = |(wanted, value): (&Value, &Constant)| constant(wanted).is_none_or(|it| it == *value);
                !self.state.rows(owner(node))[&node.relation].iter().any(|row| node.row.iter().zip(row).all(agrees))
            }
            // It is checked with the rule that has it.
            StepKind::Aggregate { text, .. } => self.state.units[owner(node)].text.contains(text),
            // It may be subsumed, which shows when the explanation goes on from it.
            StepKind::Truncated => true,
            // No random rule reads it.
            StepKind::Time => false,
        }
    }

    /// Whether the rule that is quoted derives the row from just these premises.
    fn is_instance(&self, node: &Step, line: usize, text: &str, premises: &[usize]) -> bool {
        let unit = &self.state.units[owner(node)];
        let mut rows = unit.rows.clone();
        // A recursion may rest on rows that are now subsumed. Each is justified by a step of its own, or is one of the input's.
        for premise in premises.iter().map(|&premise| self.node(premise)) {
            if let StepKind::Absent | StepKind::Aggregate { .. } = premise.kind {
                continue;
            }
            let may_be_subsumed = matches!(premise.kind, StepKind::Rule { subsumed: true, .. } | StepKind::Truncated);
            if may_be_subsumed && owner(premise) == owner(node) {
                rows.entry(premise.relation.clone()).or_default().insert(row(&premise.row));
            } else if self.feeds(premise, owner(node), &node.relation, &row(&premise.row)) {
                rows.entry(node.relation.clone()).or_default().insert(row(&premise.row));
            }
        }
        unit.reference.instances(&rows, &node.relation, &row(&node.row)).iter().any(|instance| {
            unit.text[instance.rule.clone()] == *text
                && unit.text[..instance.rule.start].matches('\n').count() + 1 == line
                && self.are(owner(node), premises, &instance.body)
        })
    }

    /// Whether some nodes say what the literals of a body do.
    fn are(&self, unit: &str, premises: &[usize], body: &[GroundLiteral]) -> bool {
        let is = |(&premise, literal): (&usize, &GroundLiteral)| {
            let node = self.node(premise);
            let is_of = |relation: &String| owner(node) == unit && node.relation == *relation;
            match (literal, &node.kind) {
                (GroundLiteral::Absent(relation, pattern), StepKind::Absent) => {
                    is_of(relation) && node.row.iter().map(constant).eq(pattern.iter().cloned())
                }
                (GroundLiteral::Aggregate(result, ways), StepKind::Aggregate { value, premises, rows, text }) => {
                    let is_first = |way: &Vec<GroundLiteral>, listed: &Vec<Value>| {
                        let first = way.iter().find(|literal| matches!(literal, GroundLiteral::Present(..)));
                        matches!(first, Some(GroundLiteral::Present(relation, values)) if is_of(relation) && *values == row(listed))
                    };
                    let is_backed = match text.starts_with('m') {
                        true => ways.iter().any(|way| self.are(unit, premises, way)),
                        false => premises.is_empty() && rows.iter().all(|it| ways.iter().any(|way| is_first(way, it))),
                    };
                    constant(value).as_ref() == Some(result) && is_backed
                }
                (_, StepKind::Absent | StepKind::Aggregate { .. }) => false,
                (GroundLiteral::Present(relation, values), _) => {
                    is_of(relation) && row(&node.row) == *values
                        || !unit.is_empty() && self.feeds(node, unit, relation, values)
                }
                _ => false,
            }
        };
        premises.len() == body.len() && premises.iter().zip(body).all(is)
    }

    /// Whether a node has this row, of a relation that flows into an input, perhaps through programs that pass it on.
    fn feeds(&self, node: &Step, unit: &str, input: &str, values: &[Constant]) -> bool {
        let from = self.state.units.get(unit).and_then(|unit| unit.wiring.get(input));
        from.into_iter().flatten().any(|(from, relation)| {
            (owner(node), &node.relation) == (from, relation) && row(&node.row) == values
                || self.feeds(node, from, relation, values)
        })
    }

    fn node(&self, index: usize) -> &Step {
        &self.explanation.nodes[index]
    }
}

/// The name of a node's source or program; for the query it is empty.
fn owner(node: &Step) -> &str {
    if let StepKind::Fact { source, .. } = &node.kind { source } else { node.program.as_deref().unwrap_or_default() }
}

fn constant(value: &Value) -> Option<Constant> {
    value.as_i64().map(Constant::Number).or(value.as_str().map(|text| Constant::Symbol(text.into())))
}

pub(super) fn row(values: &[Value]) -> Vec<Constant> {
    values.iter().map(|value| constant(value).expect("a row has no nulls")).collect()
}
