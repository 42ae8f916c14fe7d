//! Evaluates a query from scratch, starting each join at the last view that has a filter of its own.
//!
//! In `a(g), b(g, h), c(h, x), x < 9`, a new row of `c` that fails the test costs nothing, but the join from scratch tests it for each pair
//! of `a` and `b`. So here that join goes only far enough to record its reads of `c`, and the join from a change of `c` then takes
//! all the rows of `c`. That one records the reads of later stages. The derivations and the reads are the same either way.

use super::{
    Derived, Run,
    code::{Code, Op, Rule, Seed, Source},
    in_order,
    join::Join,
    store::Uncounted,
};
use crate::budget::Metered;

impl Derived {
    /// Whether that would change any of its joins.
    pub fn has_late_filters(&self) -> bool {
        self.code.rules.iter().any(|rule| last_filtered(&self.code, rule).is_some())
    }

    /// As [`Derived::run`] from scratch, or as [`Derived::rewind`].
    pub fn run_from_filters(&mut self, rewinds: bool, run: Run) -> Metered {
        self.evaluate(Uncounted::All, rewinds, from_filter, run)
    }
}

/// The trigger at which a rule is to start, unless nothing is scanned before its atom anyway.
fn last_filtered(code: &Code, rule: &Rule) -> Option<usize> {
    rule.triggers.range().rfind(|&number| {
        let trigger = &code.triggers[number];
        let is_its_read = |op: &Op| matches!(*op, Op::Read { trigger, .. } if trigger as usize == number);
        let mut before = code.ops[rule.ops.range()].iter().take_while(|op| !is_its_read(op));
        let mut first = code.ops[trigger.ops.range()].iter().take_while(|op| op.is_filter());
        matches!((trigger.source, trigger.seed), (Source::View(_), Seed::Present))
            && before.any(|op| matches!(op, Op::Scan { .. } | Op::IntervalScan { .. }))
            && first
                .any(|op| !matches!(op, Op::Arithmetic { .. } | Op::Apply { .. } | Op::Select { .. } | Op::Fold { .. }))
    })
}

fn from_filter(join: &mut Join, rule: &Rule) -> Metered {
    let Some(number) = last_filtered(join.code, rule) else { return in_order(join, rule) };
    let (trigger, pass) = (&join.code.triggers[number], join.pass);
    join.pass.last_read = Some(number as u32);
    in_order(join, rule)?;
    (join.pass.last_read, join.pass.takes_all) = (None, true);
    let (table, _) = join.table(trigger.source);
    let rows = Vec::from_iter(table.ids().filter(|&row| table.flags(row) & pass.time(trigger.source) != 0));
    join.seed(trigger, &rows)?;
    join.pass = pass;
    Ok(())
}
