//! The workers of one copy, as one evaluator.

use std::collections::VecDeque;

use cutwater_engine::{DeltaRules, Evaluator, Exhausted, Part, Share};
use cutwater_plan::{Constant, Plan, Term};
use cutwater_rows::Partition;
use cutwater_store::parallel::Parallelism;

pub struct Workers {
    pub all: Vec<(Share, DeltaRules)>,
    /// How many have given their part of the next result.
    done: usize,
    /// What they have given. None of it is passed on before its end.
    result: VecDeque<Part>,
}

impl Workers {
    pub fn new(plan: &Plan, workers: u32) -> Workers {
        let start =
            |share: Share| (share.clone(), DeltaRules::of_share(&share, &Default::default(), Parallelism::default()));
        Workers {
            all: Partition::all(workers).map(|it| start(Share::new(plan, it))).collect(),
            done: 0,
            result: VecDeque::new(),
        }
    }
}

impl Evaluator for Workers {
    fn push(&mut self, part: Part) {
        for (share, evaluator) in &mut self.all {
            let Part::Rows(input, rows) = &part else {
                evaluator.push(Part::End);
                continue;
            };
            for (_, keys) in share.inputs.iter().filter(|(read, _)| read == input) {
                evaluator.push(Part::Rows(*input, keys.map_or(rows.clone(), |keys| keys.select(rows))));
            }
        }
    }

    fn withdraw(&mut self) {
        self.all.iter_mut().for_each(|(_, evaluator)| evaluator.withdraw());
    }

    fn pull(&mut self) -> Option<Part> {
        while let Some((_, evaluator)) = self.all.get_mut(self.done) {
            match evaluator.pull() {
                None if evaluator.exhausted().is_none() => return None,
                None | Some(Part::End) => self.done += 1,
                Some(rows) => self.result.push_back(rows),
            }
        }
        if self.exhausted().is_some() {
            return None;
        }
        if self.result.is_empty() {
            self.done = 0;
        }
        self.result.pop_front().or(Some(Part::End))
    }

    /// Of several errors, the one that a single process would report.
    fn exhausted(&self) -> Option<Exhausted> {
        let rank = |share: &Share, exhausted: &Exhausted| {
            let message = Term::Constant(Constant::Symbol(exhausted.to_string().into()));
            let mut heads = share.plan.strata.iter().flat_map(|stratum| &stratum.rules).map(|rule| &rule.head.terms);
            let Term::Constant(rank) = &heads.find(|terms| terms.contains(&message))?[0] else { return None };
            Some(rank.clone())
        };
        let all = self.all.iter().filter_map(|(share, evaluator)| Some((share, evaluator.exhausted()?)));
        all.min_by_key(|(share, exhausted)| rank(share, exhausted)).map(|(_, exhausted)| exhausted)
    }

    fn undefined(&self) -> u64 {
        self.all.iter().map(|(_, evaluator)| evaluator.undefined()).sum()
    }
}
