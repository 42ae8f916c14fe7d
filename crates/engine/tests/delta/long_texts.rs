//! A program stops before its outputs repeat too much text, and names the tenant (bug 1330).

use cutwater_datalog::{File, compile};
use cutwater_engine::{Cause, DeltaRules, Exhausted, Part};
use cutwater_plan::{
    RelationId,
    preserved::{Prefilters, Preserved},
    tenancy::tenant_columns,
};
use cutwater_store::parallel::Parallelism;

use super::*;

/// Each row of a long text counts for a thousand bytes, so a tenant may have a hundred.
const TEXT_BYTES: usize = 1256;
const LIMIT: u64 = 100_000;

const STORED: &str = ".decl out(t: symbol, n: number, x: symbol) out(t, n, x) :- doc(t, g, x), member(t, g, n).";

struct Program {
    evaluator: DeltaRules,
    inputs: [RelationId; 2],
}

impl Program {
    fn new(rules: &str, has_tenants: bool) -> Program {
        let inputs = ".decl doc(t: symbol, g: number, x: symbol) .decl member(t: symbol, g: number, n: number)";
        let plan = compile(&[File::new("p.dl", format!("{inputs} .input doc, member .output out {rules}"))]).unwrap();
        let tenants = tenant_columns(&plan, plan.outputs().map(|(id, _)| (id, 0)), Prefilters::MayDrop).unwrap();
        let tenants = if has_tenants { tenants } else { Preserved::new() };
        let mut evaluator = DeltaRules::with_tenants(&plan, &tenants, Parallelism::default());
        evaluator.limit_texts(LIMIT);
        let inputs = ["doc", "member"].map(|name| plan.inputs().find(|(_, it)| it.name == name).unwrap().0);
        Program { evaluator, inputs }
    }

    /// Changes the documents of some tenants, such as `+ann`, and so many of their members. Returns the size of the result, whole or not.
    fn step(&mut self, docs: &[&str], members: &[(&str, std::ops::Range<usize>)]) -> usize {
        let docs = changes(docs.iter().map(|who| format!("{who},1,{}", "x".repeat(TEXT_BYTES))));
        let members = changes(members.iter().flat_map(|(who, all)| all.clone().map(move |n| format!("{who},1,{n}"))));
        self.inputs.into_iter().zip([docs, members]).for_each(|(id, rows)| self.evaluator.push(Part::Rows(id, rows)));
        self.evaluator.push(Part::End);
        let parts = std::iter::from_fn(|| self.evaluator.pull());
        parts.map(|part| if let Part::Rows(_, rows) = part { rows.size() } else { 0 }).sum()
    }

    fn blamed(&self) -> Option<String> {
        let Exhausted { relation, cause, tenants } = self.evaluator.exhausted()?;
        assert!(relation == "out" && matches!(cause, Cause::Memory { .. }), "{relation} {cause:?}");
        Some(Vec::from_iter(tenants.iter().map(|it| &**it)).join(" "))
    }
}

#[test]
fn each_tenant_has_the_limit_of_long_texts_in_a_load_as_in_many_steps() {
    let mut program = Program::new(STORED, true);
    program.step(&["+ann", "+bob", "+cat"], &[("+ann", 0..100), ("+bob", 0..60), ("+cat", 0..100)]);
    program.step(&[], &[("-ann", 0..50), ("+ann", 100..150), ("+bob", 60..100)]);
    program.step(&["-cat"], &[("+cat", 100..9000)]);
    assert_eq!(program.blamed(), None);
    assert_eq!(program.step(&["+cat"], &[("+bob", 100..101)]), 0, "no row is sent");
    assert_eq!(program.blamed().unwrap(), "bob cat");

    let mut program = Program::new(STORED, true);
    program.step(&["+ann", "+bob"], &[("+ann", 0..100), ("+bob", 0..101), ("+cat", 0..9000)]);
    assert_eq!(program.blamed().unwrap(), "bob");
}

#[test]
fn without_tenants_each_output_has_the_limit() {
    let mut program = Program::new(&format!("{STORED} {} .output more", STORED.replace("out(", "more(")), false);
    program.step(&["+ann", "+bob"], &[("+ann", 0..50), ("+bob", 0..50)]);
    assert_eq!(program.blamed(), None);

    let mut program = Program::new(STORED, false);
    program.step(&["+ann", "+bob"], &[("+ann", 0..50), ("+bob", 0..51)]);
    assert_eq!(program.blamed().unwrap(), "");
}

#[test]
fn a_lowered_limit_is_met_by_a_tenant_whose_rows_do_not_change() {
    let mut program = Program::new(STORED, true);
    program.evaluator.limit_texts(u64::MAX);
    program.step(&["+ann"], &[("+ann", 0..101)]);
    program.evaluator.limit_texts(LIMIT);
    program.step(&[], &[("+bob", 0..1)]);
    assert_eq!(program.blamed().unwrap(), "ann");
}

#[test]
fn an_output_that_is_not_stored_is_blamed_by_its_bytes() {
    let rules = ".decl out(t: symbol, g: number, n: number, x: symbol)
        out(t, g, n, x) :- doc(t, g, x), member(t, g, n).";
    let mut program = Program::new(rules, true);
    program.evaluator.limit(4 << 20, u64::MAX, u64::MAX);
    let docs = [format!("+bob,1,{}", "x".repeat(200_000)), "+ann,1,short".to_owned()];
    program.evaluator.push(Part::Rows(program.inputs[0], changes(docs)));
    program.step(&[], &[("+ann", 0..5000)]);
    assert_eq!(program.blamed(), None);
    program.step(&[], &[("+bob", 0..30)]);
    assert_eq!(program.blamed().unwrap(), "bob");
}
