//! Sequences the literals of one join, a stage at a time, and places its choose-plan operators.

use super::writer::JoinWriter;
use crate::{
    budget::Metered,
    eval::code::{ChoosePlan, Op},
    planner::order::Bindings,
};

/// The most choose-plan operators in a join. A query's has fewer, with fewer branches, as a tenant may hold the code of
/// thousands.
const MAX_CHOOSE_PLANS: usize = 32;
const MAX_QUERY_CHOOSE_PLANS: usize = 3;
const MAX_QUERY_ALTERNATIVES: usize = 2;

impl JoinWriter<'_, '_, '_> {
    /// Writes the rest of a join: the literals at these places in the body, which are sorted by stage.
    pub fn follow(&mut self, mut left: &[usize]) -> Metered {
        while let Some(&first) = left.first() {
            let stage = self.stage(first);
            let (now, later) = left.split_at(left.iter().take_while(|&&at| self.stage(at) == stage).count());
            let is_entered = self.seed.is_none_or(|seed| self.stage(seed) < stage);
            if is_entered && now.len() == self.body.stages.sizes[stage] {
                now.iter().try_for_each(|&at| self.read(at))?;
            }
            let sequence = self.known().order(&self.body.info, now.to_vec(), self.planner.meter)?;
            for (place, &at) in sequence.iter().enumerate() {
                if self.choose_plan(&sequence[place..], later)? {
                    return Ok(());
                }
                self.literal(at)?;
            }
            left = later;
        }
        self.derive();
        Ok(())
    }

    /// The stage in which this join takes a literal.
    pub fn stage(&self, at: usize) -> usize {
        let stages = &self.body.stages.of;
        stages[at].max(self.seed.map_or(0, |seed| stages[seed]))
    }

    /// Writes the rest of a join as a choose-plan operator, if this stage offers a choice here. Returns whether it did.
    fn choose_plan(&mut self, sequence: &[usize], later: &[usize]) -> Metered<bool> {
        let info = &self.body.info;
        let mut alternatives = self.known().alternatives(info, sequence, self.planner.meter)?;
        if alternatives.is_empty() {
            return Ok(false);
        }
        let left = [sequence, later].concat();
        let mut state = (left.clone(), self.registers.clone());
        state.0.sort_unstable();
        if let Some(&choose_plan) = self.choose_plans.get(&state) {
            self.planner
                .explanation
                .add_line(|| "go on as at the choice above that has the same literals left".to_owned());
            self.push(Op::ChoosePlan(choose_plan));
            return Ok(true);
        }
        if self.choose_plans.len() == if info.is_query { MAX_QUERY_CHOOSE_PLANS } else { MAX_CHOOSE_PLANS } {
            return Ok(false);
        }
        // A rule has only one join from scratch, so that may have all.
        if info.is_query && self.seed.is_some() {
            alternatives.connected.truncate(MAX_QUERY_ALTERNATIVES);
            alternatives.independent.truncate(MAX_QUERY_ALTERNATIVES - alternatives.connected.len());
        }
        // It counts, and has its place, before its branches are written.
        let (place, mut choose_plan) = (self.planner.code.ops.len(), ChoosePlan::default());
        self.choose_plans.insert(state.clone(), choose_plan);
        self.push(Op::ChoosePlan(choose_plan));
        choose_plan.preferred = self.branch("either", sequence[0], &left)?;
        let connected = ("or, if this finds far fewer rows", &mut choose_plan.connected, alternatives.connected);
        let independent = ("or, if next to none of these pass", &mut choose_plan.independent, alternatives.independent);
        for (heading, span, literals) in [connected, independent] {
            let places: Vec<_> =
                literals.into_iter().map(|at| self.branch(heading, at, &left)).collect::<Metered<_>>()?;
            *span = self.planner.code.add_numbers(places);
        }
        self.choose_plans.insert(state, choose_plan);
        self.planner.code.ops[place] = Op::ChoosePlan(choose_plan);
        Ok(true)
    }

    /// Writes the rest of a join, beginning with one of its literals. Returns its first step.
    fn branch(&mut self, heading: &str, first: usize, left: &[usize]) -> Metered<u32> {
        let (start, registers) = (self.planner.code.ops.len(), self.registers.clone());
        self.planner.explanation.add_line(|| heading.to_owned());
        self.planner.explanation.depth += 1;
        self.literal(first)?;
        self.follow(&Vec::from_iter(left.iter().copied().filter(|&at| at != first)))?;
        self.planner.explanation.depth -= 1;
        self.registers = registers;
        Ok(start as u32)
    }

    pub fn known(&self) -> Bindings {
        Bindings(self.registers.iter().map(Option::is_some).collect())
    }
}
