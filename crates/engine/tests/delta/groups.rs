//! A large result that is grouped by its tenants' column.

use cutwater_datalog::{File, compile};
use cutwater_engine::DeltaRules;

use super::*;

const TENANTS: i64 = 23;

#[test]
fn grouping_changes_no_row_and_brings_each_tenants_together() {
    let copied = "out(n, t, m) :- item(t, n, m).";
    let stored = "out(n, t, m) :- item(t, n, m). out(n + 1, t, m) :- out(n, t, m), n % 3 = 0.";
    for rules in [copied, stored] {
        let text = format!(
            ".decl item(t: symbol, n: number, m: symbol) .input item
            .decl out(n: number, t: symbol, m: symbol) .output out {rules}"
        );
        let plan = compile(&[File::new("p.dl", &text)]).unwrap();
        let (input, columns) =
            (plan.inputs().next().unwrap().0, Vec::from_iter(plan.relations.iter().map(|it| it.output.then_some(1))));
        let (mut plain, mut grouping) = (DeltaRules::new(&plan), DeltaRules::new(&plan).grouping(&columns));
        // Some tenants have too few rows for a chunk.
        let rows = |sign| {
            changes((0..6000).map(move |n: i64| format!("{sign}t{},{n},same", n * n % 1009 % (1 + n % TENANTS))))
        };
        for transaction in ['+', '-'].map(|sign| vec![(input, rows(sign))]) {
            let pieces = grouping.step(vec![transaction.clone()]).remove(0);
            let result: Changes = pieces.iter().flat_map(|(_, changes)| changes.iter()).collect();
            assert!(step_of(&mut plain, &transaction) == [format!("0: {}", written(&result))], "{rules}");
            let tenants = Vec::from_iter(result.iter().map(|(_, row)| row.value(1).to_string()));
            assert!(tenants.chunk_by(String::eq).count() <= TENANTS as usize, "{rules}");
        }
    }
}
