//! Why a row holds: one step of its derivation at a time, in terms of the rules as they are written.
//!
//! This is the method of Soufflé's provenance (Zhao, Subotić and Scholz, "Debugging Large-scale Datalog", 2020). An evaluator
//! computes the relations once, and notes for each recursive row its *rank*, the round that derived it. A step is then
//! found backwards, as an instance of a clause whose recursive rows all have lower ranks. Ranks fall along every path
//! within a stratum, and other premises are in earlier strata. So no step rests on itself, and a recursion takes as few
//! steps as it can.
//!
//! The search runs on checked clauses and not on the plan, so it never meets what lowering adds.
//!
//! A recursion may have derived a row from one that a better row then subsumed. Such a premise is used only where the
//! ranks allow no other, and the step that explains it says so.
//!
//! `absence` takes the same kind of step for a row that does not hold.

mod absence;
mod allowance;
mod index;
mod search;
mod slice;
mod step;

use std::collections::BTreeSet;

pub use absence::Absence;
pub use allowance::{Allowance, OverLimit};
use cutwater_plan::{Column, Plan, Relation, RelationId};
pub use slice::Restriction;
pub use step::{Aggregation, Derivation, Pattern, Premise, Prover, Quote, Step, escaped_bytes};

use crate::{
    check::{Program, Role},
    diagnostic::{Diagnostics, File},
    lower::lower,
};

/// A program or a query, with its text.
#[derive(Debug)]
pub struct Rules {
    program: Program,
    files: Vec<File>,
    is_query: bool,
}

impl Rules {
    /// Checks a program, whose files are read as one.
    pub fn of_program(files: Vec<File>) -> Result<Rules, Diagnostics> {
        Ok(Rules { program: crate::compile::checked(Role::Program, &files)?, files, is_query: false })
    }

    /// Checks a query, as [`compile_query`](crate::compile_query) does.
    pub fn of_query<'v>(text: &str, views: &dyn Fn(&str) -> Option<&'v [Column]>) -> Result<Rules, Diagnostics> {
        let (files, views) = (vec![File::new("query", text)], |name: &str| views(name).map(<[_]>::to_vec));
        Ok(Rules { program: crate::compile::checked(Role::Query(&views), &files)?, files, is_query: true })
    }

    /// Those that are declared, and the views that a query uses. Here an input may have rules, and be an output too.
    pub fn relations(&self) -> &[Relation] {
        &self.program.relations
    }

    /// Some relations, and all that they depend on.
    pub fn dependencies<'n>(&self, names: impl IntoIterator<Item = &'n str>) -> impl Iterator<Item = &Relation> {
        let needed = self.program.dependencies(names.into_iter().filter_map(|name| self.find(name)));
        needed.into_iter().map(|id| &self.program.relations[id.0])
    }

    /// The plan that explaining rows of some relations takes. Its inputs are those that they depend on, and its outputs
    /// are all the derived relations that they depend on, themselves included.
    pub fn plan<'n>(&self, names: impl IntoIterator<Item = &'n str>) -> Result<Plan, Diagnostics> {
        let needed = self.program.dependencies(names.into_iter().filter_map(|name| self.find(name)));
        let mut program = self.program.clone();
        program.clauses.retain(|clause| needed.contains(&clause.head.relation));
        let heads = program.clauses.iter().map(|clause| &clause.head.relation);
        let derived: BTreeSet<_> = heads.chain(program.subsumptions.keys()).collect();
        for (id, relation) in (0..).map(RelationId).zip(&mut program.relations) {
            relation.output = needed.contains(&id) && (derived.contains(&id) || !relation.input);
        }
        let role = if self.is_query { Role::Query(&|_| None) } else { Role::Standalone };
        let mut plan = lower(program, role, &self.files).map_err(|report| report.diagnostics(&self.files))?;
        // Lowering drops an input that nothing reads, even if it is the one that is asked about.
        let inputs = needed.iter().map(|id| &self.program.relations[id.0]).filter(|relation| relation.input);
        let unread = Vec::from_iter(inputs.filter(|input| plan.inputs().all(|(_, kept)| kept.name != input.name)));
        plan.relations.extend(unread.into_iter().map(|input| Relation { output: false, ..input.clone() }));
        Ok(plan)
    }

    fn find(&self, name: &str) -> Option<RelationId> {
        self.program.relations.iter().position(|relation| relation.name == name).map(RelationId)
    }
}
