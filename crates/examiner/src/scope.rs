//! A query or a program, evaluated from scratch at the cut as far as some of its relations need.
//!
//! A tenant's query is given that tenant's rows of the views that it may read, and no others. So is a program that is explained
//! to a tenant. Nothing that is said of either can depend on another tenant's rows.

use std::collections::{BTreeMap, BTreeSet};

use cutwater_datalog::provenance::{Restriction, Rules};
use cutwater_engine::{Budget, OverBudget, evaluate_ranked};
use cutwater_plan::{Column, Constant, Plan, RankedRows, Relation, RelationId, Tables};
use cutwater_protocol::examine::Failure;
use cutwater_rows::{Arity, Changes, Row, Sign, Tally, Value};
use cutwater_topology::{Audience, Catalog, Network, Output, ProgramId, Quota, QuotaExceeded, Quotas, Shard, SourceId};

use crate::task::{Cluster, Wanted};

/// How much memory a query's question gets for the rows of its views, beyond its tenant's quota. An evaluator shares
/// those among queries, and an examiner has to load them for each question.
const VIEW_BYTES: u64 = 64 << 20;
/// About what a row of an input takes in the tables and indexes of one question, beyond a few copies of its bytes.
const INPUT_ROW_BYTES: usize = 128;
const INPUT_COPIES: usize = 3;

/// The rules of a query or of a program, and where its inputs come from.
pub(crate) struct Scope<'n> {
    pub rules: Rules,
    /// By the name of each input.
    inputs: BTreeMap<String, Vec<Wanted<'n>>>,
    budget: Budget,
    /// The most that its inputs may take beyond that.
    input_bytes: u64,
    /// Whether the budget is a tenant's quotas.
    is_of_quotas: bool,
    /// How much work the search for derivations may take.
    pub search_work: u64,
}

/// The part of a scope that a question needs.
pub(crate) struct Slice<'s> {
    scope: &'s Scope<'s>,
    plan: Plan,
    restrictions: Vec<Restriction<'s>>,
}

/// What a scope holds at the cut.
pub(crate) struct Evaluated {
    pub plan: Plan,
    pub tables: Tables,
    /// How much memory is left for the search.
    pub room: u64,
    /// Whether that is bounded by the examination's allotment, and not by the scope's budget.
    pub is_cramped: bool,
    /// By the name of each input of the plan: the relations of which it is the union, with their rows. Those may have further columns.
    pub origins: BTreeMap<String, Vec<(Output, Changes)>>,
}

impl<'n> Scope<'n> {
    pub fn of_query(network: &'n Network, tenant: &'n str, text: &str) -> Result<Self, Failure> {
        let finder = network.view_finder(text, tenant == Shard::OPERATOR);
        let find = |name: &str| finder(name).map(|view| &network.views[&view]);
        // It does not check against the views of a revision from before it was registered.
        let rules = Rules::of_query(text, &|name| Some(&find(name)?.columns)).map_err(|_| Failure::Gone)?;
        let input = |relation: &Relation| {
            let view = find(&relation.name).expect("an input is a view");
            let having = match view.audience {
                Audience::Tenant { column } if tenant != Shard::OPERATOR => Some((column, tenant)),
                _ => None,
            };
            (relation.name.clone(), view.from.iter().map(|&output| Wanted { output, having }).collect())
        };
        let inputs = rules.relations().iter().filter(|relation| relation.input).map(input).collect();
        let budget = budget(network, tenant);
        Ok(Scope { rules, inputs, budget, input_bytes: VIEW_BYTES, is_of_quotas: true, search_work: budget.work })
    }

    /// As a tenant or the operator sees it.
    pub fn of_program(network: &'n Network, id: ProgramId, asker: &'n str) -> Result<Self, Failure> {
        let program = &network.programs[&id];
        // Stored rules that are no longer accepted have failed at every cut.
        let rules = Rules::of_program(network.definition.rules_of(&program.name)).map_err(|_| Failure::InGap)?;
        let input = |(input, from): &(RelationId, Vec<Output>)| {
            let having = program.tenant_column(input.0).filter(|_| asker != Shard::OPERATOR).map(|at| (at, asker));
            let wanted = from.iter().map(|&output| Wanted { output, having });
            (program.plan.relations[input.0].name.clone(), wanted.collect())
        };
        let (inputs, quotas) = (program.inputs.iter().map(input).collect(), budget(network, asker));
        let search_work = quotas.work;
        if asker != Shard::OPERATOR {
            return Ok(Scope {
                rules,
                inputs,
                budget: quotas,
                input_bytes: VIEW_BYTES,
                is_of_quotas: true,
                search_work,
            });
        }
        // An examiner is one process, so it has the memory of one worker: that of all may be more than its host has.
        let budget = Budget { rows: u64::MAX, bytes: program.memory, work: u64::MAX };
        Ok(Scope { rules, inputs, budget, input_bytes: u64::MAX, is_of_quotas: false, search_work })
    }

    /// That of a query of the network `then`, for an asker. The operator may ask about views of any size, and a tenant only about
    /// those that it may still read.
    pub fn asked_by(self, asker: &str, then: &Network, catalog: &Catalog) -> Result<Self, Failure> {
        if asker == Shard::OPERATOR {
            return Ok(Scope { input_bytes: u64::MAX, ..self });
        }
        let mut views = self.inputs.keys().filter_map(|name| then.view_named(name)).map(|id| &then.views[&id]);
        match views.find(|view| !catalog.network().still_shows(then, view)) {
            Some(view) => Err(Failure::Withheld(view.name.clone())),
            None => Ok(self),
        }
    }

    /// The output of a query.
    pub fn answer(&self) -> &Relation {
        self.rules.relations().iter().find(|relation| relation.output).expect("a query has an output")
    }

    /// Those that the views of a query depend on.
    pub fn sources(&self, network: &Network) -> BTreeSet<SourceId> {
        let views = self.inputs.keys().filter_map(|name| network.view_named(name));
        views.flat_map(|view| network.views[&view].sources.clone()).collect()
    }

    /// The relations of which an input is the union.
    pub fn origins(&self, input: &str) -> &[Wanted<'n>] {
        &self.inputs[input]
    }

    pub fn memory(&self) -> u64 {
        self.budget.bytes
    }

    /// `owner` names the scope in the error.
    pub fn relation(&self, name: &str, owner: &str) -> Result<&Relation, Failure> {
        find_relation(self.rules.relations(), name, owner).map(|(_, relation)| relation)
    }

    /// Loads what these relations depend on, and evaluates them.
    pub async fn evaluate(&self, cluster: &Cluster, relations: &[&str]) -> Result<Evaluated, Failure> {
        self.slice(relations, Vec::new())?.load_and_evaluate(cluster).await
    }

    /// What these relations depend on, less what the restrictions leave out.
    pub fn slice<'s>(&'s self, relations: &[&str], restrictions: Vec<Restriction<'s>>) -> Result<Slice<'s>, Failure> {
        let plan = self.rules.plan(relations.iter().copied());
        let plan = plan.map_err(|errors| Failure::TooLarge(errors.0[0].message.clone()))?;
        Ok(Slice { scope: self, plan, restrictions })
    }

    pub fn failure(&self, exceeded: OverBudget) -> Failure {
        let (quota, limit) = match exceeded {
            OverBudget::Rows(limit) if self.is_of_quotas => (Quota::Rows, limit),
            OverBudget::Bytes(_) if self.is_of_quotas => (Quota::Memory, self.budget.bytes),
            OverBudget::Work(limit) => (Quota::Work, limit),
            OverBudget::Bytes(_) => {
                let limit = self.budget.bytes;
                return Failure::TooLarge(format!(
                    "evaluating this in one process takes more than the program's `memory` of {limit} bytes"
                ));
            }
            other => return Failure::TooLarge(other.to_string()),
        };
        Failure::OverQuota(QuotaExceeded { quota, limit })
    }
}

impl<'s> Slice<'s> {
    /// The rows that it needs.
    pub fn wanted(&self) -> Vec<Wanted<'s>> {
        self.plan.inputs().flat_map(|(_, input)| self.wanted_for(&input.name)).collect()
    }

    pub async fn load_and_evaluate(self, cluster: &Cluster) -> Result<Evaluated, Failure> {
        let Scope { budget, input_bytes, .. } = self.scope;
        tracing::debug!("loading");
        let loaded = cluster.load_within(self.wanted(), budget.bytes.saturating_add(*input_bytes)).await;
        let loaded = loaded.ok_or_else(|| self.scope.failure(OverBudget::Bytes(budget.bytes)))?;
        self.evaluate(cluster, loaded)
    }

    fn restrictions_of(&self, input: &str) -> Vec<&Restriction<'s>> {
        self.restrictions.iter().filter(|it| it.input == input).collect()
    }

    fn wanted_for(&self, input: &str) -> Vec<Wanted<'s>> {
        self.scope.inputs[input].iter().map(|&all| narrow(all, &self.restrictions_of(input))).collect()
    }

    /// `loaded` has the rows that it needs, and perhaps others.
    pub fn evaluate(self, cluster: &Cluster, loaded: BTreeMap<Wanted<'s>, Changes>) -> Result<Evaluated, Failure> {
        tracing::debug!(bytes = loaded.values().map(Changes::size).sum::<usize>(), "evaluating");
        let (mut origins, mut inputs) = (BTreeMap::new(), Vec::new());
        for (id, Relation { name, columns, .. }) in self.plan.inputs() {
            let restricted = |wanted: &Wanted| (wanted.output, restrict(&loaded[wanted], &self.restrictions_of(name)));
            let from = Vec::from_iter(self.wanted_for(name).iter().map(restricted));
            inputs.push((id, union(from.iter().map(|(_, rows)| rows), columns.len())));
            origins.insert(name.clone(), from);
        }
        drop(loaded);
        let Slice { scope, plan, .. } = self;
        let size = |rows: &Changes| (INPUT_COPIES * rows.size() + INPUT_ROW_BYTES * rows.len()) as u64;
        let for_inputs = inputs.iter().map(|(_, rows)| size(rows)).sum::<u64>().min(scope.input_bytes);
        let held = inputs.iter().map(|(_, rows)| rows.size() as u64).sum();
        let allowed = scope.budget.bytes.saturating_add(for_inputs).saturating_sub(held);
        let budget = Budget { bytes: allowed.min(cluster.allotment.bytes), ..scope.budget };
        let is_cramped = budget.bytes < allowed;
        let failure = |limit| match limit {
            OverBudget::Bytes(_) if is_cramped => cluster.allotment.exceeded(),
            limit => scope.failure(limit),
        };
        let mut tables = evaluate_ranked(&plan, &inputs, budget, cluster.patience.clone()).map_err(failure)?;
        let bytes = tables.values().map(|table| table.rows.size() + size_of_val(&table.ranks[..])).sum::<usize>();
        tracing::debug!(bytes, "evaluated");
        tables.extend(inputs.into_iter().map(|(id, rows)| (id, RankedRows { rows, ranks: Vec::new() })));
        Ok(Evaluated { plan, tables, room: budget.bytes.saturating_sub(bytes as u64), is_cramped, origins })
    }
}

impl Evaluated {
    /// The rows of one of the relations that were asked for.
    pub fn rows(&self, name: &str) -> Changes {
        let found = self.plan.outputs().chain(self.plan.inputs()).find(|(_, relation)| relation.name == name);
        found.and_then(|(id, _)| self.tables.get(&id)).map(|table| table.rows.clone()).unwrap_or_default()
    }
}

pub(crate) fn budget(network: &Network, tenant: &str) -> Budget {
    budget_of(network.quotas.of(tenant))
}

/// That of the highest quotas that it has had.
pub(crate) fn highest_budget(catalog: &Catalog, network: &Network, tenant: &str) -> Budget {
    let present = network.quotas.of(tenant);
    budget_of(catalog.former_quotas().map_or(present, |former| former.of(tenant).max(present)))
}

fn budget_of(quotas: Quotas) -> Budget {
    Budget { rows: quotas.rows, bytes: quotas.memory, work: quotas.work }
}

/// A publisher can select by one symbol. If that is not needed for the tenant's name, it is the last that is given, as
/// columns tend to go from the general to the particular.
fn narrow<'a>(wanted: Wanted<'a>, restrictions: &[&Restriction<'a>]) -> Wanted<'a> {
    let symbol =
        |it: &&Restriction<'a>| if let Constant::Symbol(text) = it.value { Some((it.column, &**text)) } else { None };
    Wanted { having: wanted.having.or(restrictions.iter().filter_map(symbol).max()), ..wanted }
}

fn restrict(rows: &Changes, restrictions: &[&Restriction]) -> Changes {
    let meets = |row: Row, it: &Restriction| row.values().nth(it.column) == Some(it.value.value());
    if restrictions.is_empty() { rows.clone() } else { rows.filter(|row| restrictions.iter().all(|it| meets(row, it))) }
}

/// The first so many columns of each row of some sets, once.
fn union<'c>(sets: impl Iterator<Item = &'c Changes>, width: usize) -> Changes {
    let sets = Vec::from_iter(sets.filter(|rows| !rows.is_empty()));
    if let [only] = sets[..]
        && !is_wider(only, width)
    {
        return only.clone();
    }
    let mut tally = Tally::default();
    sets.into_iter().for_each(|rows| tally.add_all(&Arity::exactly(width).fit(rows)));
    tally.iter().map(|(row, _)| (Sign::Insert, row)).collect()
}

/// Whether the rows of a relation have more than so many columns.
pub(crate) fn is_wider(rows: &Changes, width: usize) -> bool {
    rows.chunks().next().is_some_and(|chunk| chunk.width() > width)
}

pub(crate) fn program_named(network: &Network, name: &str) -> Option<ProgramId> {
    network.programs.iter().find(|(_, program)| program.name == name).map(|(&id, _)| id)
}

pub(crate) fn find_relation<'r>(
    all: &'r [Relation],
    name: &str,
    owner: &str,
) -> Result<(usize, &'r Relation), Failure> {
    all.iter().enumerate().find(|(_, relation)| relation.name == name).ok_or_else(|| {
        let names = Vec::from_iter(all.iter().map(|relation| &*relation.name)).join(", ");
        Failure::UnknownRelation(format!("`{owner}` has no relation `{name}`; it has {names}"))
    })
}

/// Refuses a row that does not fit a relation's columns.
pub(crate) fn check_row(Relation { name, columns, .. }: &Relation, row: &[Option<Constant>]) -> Result<(), Failure> {
    let fits = |(column, value): (&Column, &Option<Constant>)| value.as_ref().is_none_or(|it| it.kind() == column.kind);
    if row.len() == columns.len() && columns.iter().zip(row).all(fits) {
        return Ok(());
    }
    let columns = Vec::from_iter(columns.iter().map(|column| format!("{}: {}", column.name, column.kind)));
    Err(Failure::BadRow(format!("the row does not fit `{name}({})`", columns.join(", "))))
}

pub(crate) fn to_json(value: Value<'_>) -> serde_json::Value {
    match value {
        Value::Symbol(text) => String::from_utf8_lossy(text).into(),
        Value::Number(number) => number.into(),
    }
}
