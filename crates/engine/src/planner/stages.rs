//! How far the joins of a query are free to choose their order.
//!
//! The entries of a query's read set are counted, so all joins of a rule have to agree on them. So the rule's order
//! from scratch is cut into *stages*. As a join enters a stage, it records a read of each view in it, by the key that
//! is bound then. Within a stage any order will do. A join from a changed row treats that row's stage and all before it
//! as one, and so enters a later stage exactly once for each partial result that is gained or lost.
//!
//! Usually each atom of a view begins a stage, which gives its read the most selective key. A stage is longer where a
//! choose-plan operator needs several atoms to choose from. A program reads no views, so each of its rules is one
//! stage.

use cutwater_plan::Term;

use crate::{
    budget::{Meter, Metered},
    planner::order::{Bindings, Origin, RuleInfo},
};

/// The stage of each literal, by its place in the body, and the size of each stage.
pub(super) struct Stages {
    pub of: Vec<usize>,
    pub sizes: Vec<usize>,
}

impl Stages {
    pub fn new(info: &RuleInfo, forward: &[usize], meter: &mut Meter) -> Metered<Stages> {
        let mut stages = Stages { of: vec![0; forward.len()], sizes: vec![0] };
        let mut known = Bindings::nothing(info.rule.variables.len());
        // Places in `forward`: the end of the atoms that the choices so far are among, and the furthest that this stage
        // could reach.
        let (mut end, mut limit) = (0, 0);
        for (place, &at) in forward.iter().enumerate() {
            if info.is_query {
                if place >= end {
                    let later = forward[place + 1..].iter().take_while(|&&at| can_read(info, at, &known));
                    limit = place + 1 + if info.is_optimized { later.count() } else { 0 };
                }
                let choices = known.alternatives(info, &forward[place..limit], meter)?;
                let is_offered = |at: &usize| choices.connected.contains(at) || choices.independent.contains(at);
                let reach = forward[..limit].iter().rposition(is_offered).unwrap_or(place) + 1;
                if place >= end && forward[place..reach].iter().any(|&at| info.reads_view(at)) {
                    stages.sizes.push(0);
                    end = reach;
                } else if place < end {
                    end = end.max(reach);
                }
                known.learn(&info.rule.body[at]);
            }
            stages.of[at] = stages.sizes.len() - 1;
            stages.sizes[stages.of[at]] += 1;
        }
        Ok(stages)
    }
}

/// Whether a literal may be in a stage that begins with these bindings. A read with no key runs its query for every
/// change of the view, which is acceptable only if the query has no key to narrow it anyway. A read of a public view
/// copies its rows.
fn can_read(info: &RuleInfo, at: usize, known: &Bindings) -> bool {
    let is_key = |term: &Term| match term {
        Term::Variable(variable) => known.0[variable.0],
        Term::Constant(_) => true,
        Term::Any => false,
    };
    match (info.origins[at], info.rule.body[at].atom()) {
        (Some(Origin::Public), _) => false,
        (Some(Origin::Input), Some(atom)) => info.is_unanchored || atom.terms.iter().any(is_key),
        _ => true,
    }
}
