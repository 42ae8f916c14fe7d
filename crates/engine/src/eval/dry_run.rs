//! Dry runs: finds the keys of public views that a query's next run will read, and that have yet to be fetched.
//!
//! A dry run makes the joins that read a public view, drops what they derive, and goes no further where a key is missing.
//! It finds just what the real run will, provided that those joins search only views. The query's own tables change
//! during a run.

use super::{
    Derived, Run,
    code::{Code, Op, Source, Trigger},
    join::Pass,
};
use crate::{budget::Metered, views::Reads};

impl Derived {
    /// After how many dry runs, each followed by its fetches, a run changes nothing that a tenant's queries share.
    /// `None` if it may do so regardless.
    pub fn dry_runs(&self, views: &dyn Reads) -> Option<usize> {
        let code = &self.code;
        let needed = |trigger: &Trigger| {
            let ops = &code.ops[trigger.ops.range()];
            let mut sources = ops.iter().filter_map(Op::source).chain([trigger.source]);
            let reads = public_reads(code, trigger, views);
            let is_known = reads == 0 || sources.all(|source| matches!(source, Source::View(_)));
            (is_known && !ops.iter().any(Op::changes_context)).then_some(reads)
        };
        code.triggers.iter().try_fold(0, |most, trigger| Some(needed(trigger)?.max(most)))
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

fn public_reads(code: &Code, trigger: &Trigger, views: &dyn Reads) -> usize {
    code.ops[trigger.ops.range()]
        .iter()
        .filter(|op| matches!(op, Op::Read { path, .. } if views.is_public(*path)))
        .count()
}
