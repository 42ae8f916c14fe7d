//! A program's plan as text, for `cutwater check --explain`. The planner describes each step as it writes its code, so the
//! text shows what runs. docs/language.md says how to read it.

use cutwater_plan::{Literal, Plan, Term, Variable};
use cutwater_store::symbols::Symbols;

use super::{Inputs, Planner, writer::JoinWriter};
use crate::{budget::Meter, planner::rewrite::rewrite};

/// Each rule that a program runs, and the steps of each of its joins.
pub fn explain(plan: &Plan) -> String {
    let (plan, loaders) = (&rewrite(plan, None), &mut Vec::new());
    let (symbols, meter) = (&mut Symbols::default(), &mut Meter::unlimited());
    let mut planner = Planner::new(plan, Inputs::Program(loaders), symbols, meter);
    planner.explanation.text = Some(String::new());
    plan.strata.iter().try_for_each(|stratum| planner.stratum(stratum)).expect("a program has no limits");
    planner.explanation.text.unwrap_or_default()
}

#[derive(Default)]
pub(super) struct Explanation {
    /// Only if it was asked for.
    text: Option<String>,
    /// How far the next line is indented.
    pub depth: usize,
}

impl Explanation {
    pub fn add_line(&mut self, line: impl FnOnce() -> String) {
        if let Some(text) = &mut self.text {
            *text += &format!("{}{}\n", "  ".repeat(self.depth), line());
        }
    }
}

impl JoinWriter<'_, '_, '_> {
    /// Adds the line for a literal whose code is about to be written.
    pub fn explain_step(&mut self, at: usize) {
        if self.planner.explanation.text.is_none() {
            return;
        }
        let (known, info) = (self.known(), &self.body.info);
        let literal = &info.rule.body[at];
        let text = self.planner.plan.literal_text(literal);
        let is_known = |variable: &Variable| self.registers[variable.0].is_some();
        let step = match literal {
            _ if literal.variables().iter().all(is_known) => format!("check {text}"),
            Literal::Present(atom) => {
                let key = atom.terms.iter().filter(|term| match term {
                    Term::Variable(variable) => is_known(variable),
                    Term::Constant(_) => known.0.contains(&true) || self.seed.is_some(),
                    Term::Any => false,
                });
                let interval = known.interval(info, at).map(|_| "an interval".to_owned());
                let range = known.range(info, at).map(|_| "a range, if that is short".to_owned());
                let key = Vec::from_iter(key.map(Term::to_string).chain(interval.or(range))).join(", ");
                if key.is_empty() { format!("scan {text}") } else { format!("search {text} by {key}") }
            }
            _ => format!("compute {text}"),
        };
        self.planner.explanation.add_line(|| step);
    }
}
