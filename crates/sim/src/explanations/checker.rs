//! Promise 10: every step of an explanation holds at its cut, and none rests on itself.
//!
//! It reads the document as a client gets it, and goes by the model. It shares the parser with the explainer, and nothing else.

use cutwater_api::{Explanation, Step, StepKind};
use cutwater_datalog::reference::GroundLiteral;
use cutwater_plan::Constant;
use serde_json::Value;

use super::model::{Edit, Model, State};

pub(super) struct Checker<'a> {
    pub model: &'a Model,
    pub state: &'a State,
    pub explanation: &'a Explanation,
    /// Whether the operator has asked, or the views have `explain`.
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
            let is_inside = node.program.is_some() || node.kind.source().is_some();
            assert!(self.reaches_sources || !is_inside, "promise 6: a tenant is shown {node:?}");
        }
    }

    fn holds(&self, node: &Step) -> bool {
        let has_row = || self.state.rows(owner(node))[&node.relation].contains(&row(&node.row));
        let matching = || self.matching(node).count();
        let premises = || node.kind.premises().iter().map(|&premise| self.node(premise));
        match &node.kind {
            StepKind::Rule { premises, file, line, text, subsumed } => {
                *file == node.program.as_ref().map(|program| format!("{program}.dl"))
                    && has_row() != *subsumed
                    && (self.is_of_absence() && !node.circular.is_empty()
                        || self.is_instance(node, *line, text, premises))
            }
            StepKind::View { premises } => {
                let is_origin = |&premise: &usize| self.feeds(self.node(premise), "", &node.relation, &row(&node.row));
                has_row() && premises.len() == usize::from(self.reaches_sources) && premises.iter().all(is_origin)
            }
            StepKind::Fact { source, position, .. } => {
                let log = self.log(source);
                let last =
                    log.iter().rposition(|[_, inserts]| inserts.contains(&(node.relation.clone(), row(&node.row))));
                has_row() && position.map_or(!self.keeps_everything, |it| Some(it as usize) == last.map(|at| at + 1))
            }
            StepKind::Absent { .. } | StepKind::NoOther { .. } => {
                let is_reason = |premise: &Step| match &premise.kind {
                    StepKind::FailedRule { .. } | StepKind::Outranked { .. } => is_of_same_relation(premise, node),
                    _ => {
                        is_of_same_relation(premise, node) && narrows(premise, node)
                            || self.lacks_for(premise, owner(node), &node.relation, &node.row)
                    }
                };
                (matching() > 0) == matches!(node.kind, StepKind::NoOther { .. }) && premises().all(is_reason)
            }
            StepKind::Missing { source, position, .. } => {
                let log = self.log(source);
                let deleter = || {
                    let fact = (node.relation.clone(), row(&node.row));
                    let inserted = log.iter().rposition(|[_, inserts]| inserts.contains(&fact))?;
                    Some(2 + inserted + log[1 + inserted..].iter().position(|[deletes, _]| deletes.contains(&fact))?)
                };
                // Within one cut, it may have come and gone again.
                let is_deleter = |position: u64| {
                    let fact = (node.relation.clone(), row(&node.row));
                    log[position as usize - 1][0].contains(&fact)
                        && deleter().is_some_and(|last| position as usize <= last)
                };
                matching() == 0 && position.is_none_or(is_deleter)
            }
            StepKind::FailedRule { line, text, .. } => {
                let unit = &self.state.units[owner(node)];
                let is_at_line = |(at, _): (usize, &str)| unit.text[..at].matches('\n').count() + 1 == *line;
                let names = |premise: &Step| {
                    let is_input = |input: &String| text.contains(input) && self.reaches(premise, owner(node), input);
                    owner(premise) == owner(node)
                        && (text.contains(&premise.relation) || is_of_same_relation(premise, node))
                        || unit.wiring.keys().any(is_input)
                };
                unit.text.match_indices(text).any(is_at_line) && premises().all(names)
            }
            StepKind::FailedTest { text, values } => {
                let sides = pattern(values);
                let [Some(a), Some(b)] = &sides[..] else { return true };
                // Only where the text is plain enough to tell which test it is.
                match Vec::from_iter(text.split(' '))[..] {
                    [_, "=", _] => a != b,
                    [_, "!=", _] => a == b,
                    [_, "<", _] => a >= b,
                    [_, "<=", _] => a > b,
                    _ => true,
                }
            }
            StepKind::BlockedBy { .. } => {
                let is_it = |premise: &Step| {
                    is_of_same_relation(premise, node) && premise.row == node.row
                        || self.feeds(premise, owner(node), &node.relation, &row(&node.row))
                };
                has_row() && premises().count() == 1 && premises().all(is_it)
            }
            StepKind::Outranked { text: None, value, .. } => {
                self.matching(node).any(|row| constant(value).is_some_and(|value| row.contains(&value)))
            }
            // In a rule that holds, it is checked with that. Otherwise its value is, if it is over one plain atom.
            StepKind::Aggregate { text, value, .. } | StepKind::Outranked { text: Some(text), value, .. } => {
                let expected = || match text.starts_with("count") {
                    true => Some(Constant::Number(matching() as i64)),
                    false => self.matching(node).map(|row| row[2].clone()).min(),
                };
                (!self.model.is_explained || constant(value) == expected())
                    && self.state.units[owner(node)].text.contains(text)
            }
            // It may be subsumed, which shows when the explanation goes on from it.
            StepKind::Truncated { .. } => true,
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
            if is_lacking(premise) || matches!(premise.kind, StepKind::Aggregate { .. }) {
                continue;
            }
            let may_be_subsumed =
                matches!(premise.kind, StepKind::Rule { subsumed: true, .. } | StepKind::Truncated { .. });
            if may_be_subsumed && owner(premise) == owner(node) {
                rows.entry(premise.relation.clone()).or_default().insert(row(&premise.row));
            } else if self.feeds(premise, owner(node), &node.relation, &row(&premise.row)) {
                rows.entry(node.relation.clone()).or_default().insert(row(&premise.row));
            }
        }
        // Where a row is in another's way, a subsumed relation also says why it has no better.
        let is_better = |last: &Step| self.is_of_absence() && is_lacking(last) && is_of_same_relation(last, node);
        let premises = premises.split_last().filter(|it| is_better(self.node(*it.0))).map_or(premises, |it| it.1);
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
                (GroundLiteral::Absent(relation, wanted), _) if is_lacking(node) => {
                    let is_passed_on = || self.is_of_absence() && self.reaches(node, unit, relation);
                    !matches!(node.kind, StepKind::NoOther { .. })
                        && (is_of(relation) || is_passed_on())
                        && pattern(&node.row) == *wanted
                }
                (GroundLiteral::Aggregate(result, ways), StepKind::Aggregate { value, premises, rows, text }) => {
                    let is_first = |way: &Vec<GroundLiteral>, listed: &Vec<Value>| {
                        let first = way.iter().find(|literal| matches!(literal, GroundLiteral::Present(..)));
                        matches!(first, Some(GroundLiteral::Present(relation, values)) if is_of(relation) && *values == row(listed))
                    };
                    let is_body = |last: &usize| matches!(self.node(*last).kind, StepKind::FailedRule { .. });
                    let premises = premises.split_last().filter(|it| is_body(it.0)).map_or(&premises[..], |it| it.1);
                    let is_backed = match text.starts_with('m') {
                        true => ways.iter().any(|way| self.are(unit, premises, way)),
                        false => {
                            (premises.is_empty() || self.is_of_absence())
                                && rows.iter().all(|it| ways.iter().any(|way| is_first(way, it)))
                        }
                    };
                    constant(value).as_ref() == Some(result) && is_backed
                }
                (_, StepKind::Aggregate { .. }) => false,
                _ if is_lacking(node) => false,
                (GroundLiteral::Present(relation, values), _) => {
                    is_of(relation) && row(&node.row) == *values
                        || !unit.is_empty() && self.feeds(node, unit, relation, values)
                }
                _ => false,
            }
        };
        premises.len() == body.len() && premises.iter().zip(body).all(is)
    }

    /// Whether a node has this row, of a relation that flows into an input.
    fn feeds(&self, node: &Step, unit: &str, input: &str, values: &[Constant]) -> bool {
        self.reaches(node, unit, input) && row(&node.row) == values
    }

    /// Whether a node says that a relation which flows into an input lacks these rows, or one tenant's of them.
    fn lacks_for(&self, node: &Step, unit: &str, input: &str, wanted: &[Value]) -> bool {
        let agrees = |(own, wanted): (&Value, &Value)| own == wanted || wanted.is_null() && own == super::TENANT;
        is_lacking(node) && self.reaches(node, unit, input) && node.row.iter().zip(wanted).all(agrees)
    }

    /// Whether a node's relation flows into an input, perhaps through programs that pass it on.
    fn reaches(&self, node: &Step, unit: &str, input: &str) -> bool {
        let from = self.state.units.get(unit).and_then(|unit| unit.wiring.get(input));
        from.into_iter().flatten().any(|(from, relation)| {
            (owner(node), &node.relation) == (from, relation) || self.reaches(node, from, relation)
        })
    }

    /// The rows of a node's relation that agree with its own.
    fn matching(&self, node: &Step) -> impl Iterator<Item = &Vec<Constant>> {
        let wanted = pattern(&node.row);
        let agrees = |(wanted, value): (&Option<Constant>, &Constant)| wanted.as_ref().is_none_or(|it| it == value);
        self.state.rows(owner(node))[&node.relation].iter().filter(move |row| wanted.iter().zip(*row).all(agrees))
    }

    /// A source's transactions up to the cut.
    fn log(&self, source: &str) -> &[Edit] {
        let index: usize = source[1..].parse().expect("a source's name");
        &self.model.sources[index].log[..self.state.positions[index]]
    }

    fn is_of_absence(&self) -> bool {
        is_lacking(self.node(0))
    }

    fn node(&self, index: usize) -> &Step {
        &self.explanation.nodes[index]
    }
}

/// The name of a node's source or program; for the query it is empty.
fn owner(node: &Step) -> &str {
    node.kind.source().or(node.program.as_deref()).unwrap_or_default()
}

fn is_of_same_relation(a: &Step, b: &Step) -> bool {
    (owner(a), &a.relation) == (owner(b), &b.relation)
}

/// Whether one node lacks some of the rows that another does.
fn narrows(node: &Step, other: &Step) -> bool {
    is_lacking(node) && node.row.iter().zip(&other.row).all(|(own, wanted)| wanted.is_null() || own == wanted)
}

fn is_lacking(node: &Step) -> bool {
    use StepKind::*;
    matches!(node.kind, Absent { .. } | NoOther { .. } | Missing { .. } | Truncated { absent: true })
}

pub(super) fn pattern(values: &[Value]) -> Vec<Option<Constant>> {
    values.iter().map(constant).collect()
}

fn constant(value: &Value) -> Option<Constant> {
    value.as_i64().map(Constant::Number).or(value.as_str().map(|text| Constant::Symbol(text.into())))
}

pub(super) fn row(values: &[Value]) -> Vec<Constant> {
    values.iter().map(|value| constant(value).expect("a row has no nulls")).collect()
}
