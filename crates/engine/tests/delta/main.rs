//! The delta-rule evaluator, as a program's and as a tenant's.

mod absences;
mod adoption;
mod blame;
mod budgets;
mod copies;
mod costs;
mod division;
mod exactness;
mod fewest_steps;
mod groups;
mod in_place;
mod intervals;
mod joins;
mod long_texts;
mod memory;
mod naive;
mod pairs;
mod parallel;
mod plans;
mod profiles;
mod public;
mod queries;
mod ranges;
mod reads;
mod rebuilds;
#[path = "../restoring/mod.rs"]
mod restoring;
mod shapes;
mod sharing;
mod subsumption;
mod syntax;
mod threads;
mod thresholds;
mod values;
mod verdicts;
mod without_tenants;
#[path = "../workers/mod.rs"]
mod workers;

use cutwater_datalog::shape::{Instance, Templates};
use cutwater_engine::{Budget, Evaluator, Transaction};
use cutwater_plan::{Column, Plan, QueryId};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Type, Value};
use cutwater_tenant::{Basis, Interest, Outcome, PublicView, Tenant};

use self::{naive::Naive, workers::Workers};

/// The views of every tenant here, by number.
const VIEWS: [(&str, &[Type]); 5] = [
    ("link", &[Type::Symbol, Type::Symbol]),
    ("score", &[Type::Symbol, Type::Number]),
    ("step", &[Type::Number, Type::Number]),
    ("wide", &[Type::Number; 6]),
    ("shared", &[Type::Number, Type::Number]),
];
const LINK: usize = 0;
const SCORE: usize = 1;
const STEP: usize = 2;
const SHARED: usize = 4;

/// Adds the query whose answer has these columns.
fn add(tenant: &mut Tenant, query: u64, columns: &str, rules: &str) {
    let instance = instance(&format!(".decl answer({columns})\n.output answer\n{rules}"));
    let view = |name: &str| VIEWS.iter().position(|view| view.0 == name).unwrap();
    tenant.add(
        QueryId(query),
        &instance,
        &instance.template.plan.inputs().map(|(_, input)| view(&input.name)).collect::<Vec<_>>(),
    );
}

fn plan(query: &str) -> Plan {
    instance(query).plan()
}

fn instance(query: &str) -> Instance {
    let column = |(at, &kind)| Column { name: format!("c{at}"), kind };
    let columns = VIEWS.map(|(_, kinds)| kinds.iter().enumerate().map(column).collect::<Vec<_>>());
    let views = |name: &str| Some(&columns[VIEWS.iter().position(|view| view.0 == name)?][..]);
    Templates::default().compile(query, &views).unwrap_or_else(|errors| panic!("{errors}"))
}

/// A tenant with one query, number 0, that has been committed over empty views.
fn tenant_with(budget: Budget, columns: &str, rules: &str) -> Tenant {
    let mut tenant = Tenant::new(budget);
    add(&mut tenant, 0, columns, rules);
    commit(&mut tenant);
    tenant
}

/// Rows written as `+a,1` or `-a,b`.
fn changes<S: AsRef<str>>(rows: impl IntoIterator<Item = S>) -> Changes {
    let mut out = ChangesBuilder::default();
    for row in rows {
        let (sign, values) = row.as_ref().split_at(1);
        let values = values.split(',').map(|text| text.parse().map_or(text.into(), Value::Number));
        out.push_values(if sign == "+" { Sign::Insert } else { Sign::Delete }, values);
    }
    out.finish()
}

/// The inverse of [`changes`], in order, and with spaces between.
fn written(changes: &Changes) -> String {
    let mut rows = Vec::from_iter(changes.iter().map(|(sign, row)| {
        let values: Vec<_> = row.values().map(|value| value.to_string()).collect();
        format!("{}{}", if sign == Sign::Insert { '+' } else { '-' }, values.join(","))
    }));
    rows.sort();
    rows.join(" ")
}

/// Each outcome as `query: rows` or `query: reason`.
fn described(outcomes: Vec<(QueryId, Outcome)>) -> Vec<String> {
    let tell = |(QueryId(query), outcome)| match outcome {
        Outcome::Changed(lists) => format!("{query}: {}", written(&lists.iter().flat_map(Changes::iter).collect())),
        Outcome::Failed(reason) => format!("{query}: {reason:?}"),
    };
    outcomes.into_iter().map(tell).collect()
}

fn commit(tenant: &mut Tenant) -> Vec<String> {
    described(tenant.commit(u64::MAX).unwrap())
}

/// What a transaction does to a program's one output, described as if that were query 0.
fn step_of(evaluator: &mut dyn Evaluator, transaction: &Transaction) -> Vec<String> {
    let pieces = evaluator.step(vec![transaction.clone()]).remove(0);
    let changes: Changes = pieces.iter().flat_map(|(_, changes)| changes.iter()).collect();
    Vec::from_iter((!pieces.is_empty()).then(|| format!("0: {}", written(&changes))))
}

/// Changes one view, and commits.
fn write<S: AsRef<str>>(tenant: &mut Tenant, view: usize, rows: impl IntoIterator<Item = S>) -> Vec<String> {
    tenant.change(view, &changes(rows));
    commit(tenant)
}

fn forget_before(public: &PublicView, version: u64) {
    public.retain([version], 0);
    public.compact();
}

const NOTHING: [&str; 0] = [];
const REACH: &str = r#"answer(b) :- link("root", b). answer(c) :- answer(b), link(b, c)."#;
