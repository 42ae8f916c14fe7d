//! Dry runs: finds the keys of public views that a query's next run will read, and that have yet to be fetched.
//!
//! A dry run makes the joins that read a public view, drops what they derive, and goes no further where a key is missing.
//! It finds just what the real run will, provided that those joins search only views, and such of the query's own tables as
//! the run leaves alone: a group's constants, for example.

use super::{
    Derived, Run,
    code::{Code, Op, Source, Trigger},
    join::Pass,
};
use crate::{
    budget::Metered,
    views::{Hits, Reads},
};

impl Derived {
    /// After how many dry runs, each followed by its fetches, a run changes nothing that a tenant's queries share.
    /// `None` if it may do so regardless.
    pub fn dry_runs(&self, views: &dyn Reads, hits: Hits) -> Option<usize> {
        let (code, may_change) = (&self.code, self.changing_tables(hits));
        let needed = |trigger: &Trigger| {
            let ops = &code.ops[trigger.ops.range()];
            let mut sources = ops.iter().filter_map(Op::source).chain([trigger.source]);
            let reads = public_reads(code, trigger, views);
            let is_known =
                reads == 0 || !sources.any(|it| matches!(it, Source::Own(table) if may_change[table as usize]));
            (is_known && !ops.iter().any(Op::changes_context)).then_some(reads)
        };
        let mut firing = (0..code.triggers.len()).filter(|&trigger| may_fire(code, trigger, hits, &may_change));
        firing.try_fold(0, |most, trigger| Some(needed(&code.triggers[trigger])?.max(most)))
    }

    /// By table, whether a run from these changes of views may change it.
    fn changing_tables(&self, hits: Hits) -> Vec<bool> {
        let (code, mut may_change) = (&self.code, vec![false; self.store.tables.len()]);
        for stratum in &code.strata {
            for summary in &self.store.summaries[stratum.summaries.range()] {
                may_change[summary.table as usize] = may_change[summary.shape.source as usize];
            }
            let rules = &code.rules[stratum.rules.range()];
            if rules.iter().flat_map(|rule| rule.triggers.range()).any(|it| may_fire(code, it, hits, &may_change)) {
                let tables = rules.iter().map(|rule| &rule.head).chain(code.numbers(stratum.tables));
                tables.for_each(|&table| may_change[table as usize] = true);
            }
        }
        may_change
    }

    /// Lists the missing keys in the run's scratch. A lost derivation reads no new key, so only gained ones are sought.
    pub fn dry_run(&mut self, run: Run) -> Metered {
        let reader = run.shared.expect("a query beside others").reader;
        run.scratch.is_dry_run = true;
        self.with_join(run, |join, _| {
            join.pass = Pass::INSERT;
            for (number, trigger) in join.code.triggers.iter().enumerate() {
                if public_reads(join.code, trigger, reader.reads) > 0 {
                    join.seed(trigger, &reader.hits.of(number))?;
                }
            }
            Ok(())
        })
    }
}

fn may_fire(code: &Code, trigger: usize, hits: Hits, may_change: &[bool]) -> bool {
    match code.triggers[trigger].source {
        Source::Own(table) => may_change[table as usize],
        Source::View(_) => hits.has(trigger),
    }
}

fn public_reads(code: &Code, trigger: &Trigger, views: &dyn Reads) -> usize {
    code.ops[trigger.ops.range()]
        .iter()
        .filter(|op| matches!(op, Op::Read { path, .. } if views.is_public(*path)))
        .count()
}
