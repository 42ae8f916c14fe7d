//! The programs that some relations depend on, evaluated in turn in this process.
//!
//! A program that keeps tenants apart gets only one tenant's rows, if no other's are wanted of it. So a tenant's question costs
//! about what that tenant has, and another's runaway does not fail it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use cutwater_engine::Patience;
use cutwater_plan::{RelationId, clock};
use cutwater_protocol::examine::Failure;
use cutwater_rows::{Arity, Changes, Value};
use cutwater_topology::{Network, Output, Program, ProgramId, Publisher, SourceId, ViewId};

use super::{Logs, is_operator};
use crate::preview::trial::Trial;

/// Some rows or changes of each, of which no two lists share a row.
pub(super) type Relations = BTreeMap<Output, Vec<Changes>>;

pub(super) struct Dataflow {
    pub(super) network: Arc<Network>,
    tenant: String,
    /// Each relation that is wanted, with the column by which only the tenant's rows are, if so.
    wanted: BTreeMap<Output, Option<usize>>,
    /// Upstream first. A program has `tenant_columns` here only if it gets the one tenant's rows.
    stages: BTreeMap<ProgramId, (Program, Option<Trial>)>,
}

impl Dataflow {
    /// For some views, as a tenant has them.
    pub(super) fn of_views(network: &Arc<Network>, tenant: &str, views: Vec<ViewId>) -> Dataflow {
        let views = views.into_iter().map(|view| &network.views[&view]);
        let column = |view: &cutwater_topology::View| view.tenant_column().filter(|_| !is_operator(tenant));
        Dataflow::new(network, tenant, views.flat_map(|view| view.from.iter().map(move |&it| (it, column(view)))))
    }

    /// For the inputs of a program.
    pub(super) fn of_inputs(network: &Arc<Network>, program: Option<ProgramId>) -> Dataflow {
        let inputs = program.iter().flat_map(|id| &network.programs[id].inputs);
        Dataflow::new(network, "", inputs.flat_map(|(_, from)| from.iter().map(|&output| (output, None))))
    }

    fn new(network: &Arc<Network>, tenant: &str, reads: impl Iterator<Item = (Output, Option<usize>)>) -> Dataflow {
        let mut dataflow = Dataflow {
            network: network.clone(),
            tenant: tenant.to_owned(),
            wanted: BTreeMap::new(),
            stages: BTreeMap::new(),
        };
        dataflow.want(reads);
        for (&id, program) in network.programs.iter().rev() {
            let outputs =
                Vec::from_iter(dataflow.wanted.iter().filter(|(it, _)| it.publisher == Publisher::Program(id)));
            if outputs.is_empty() {
                continue;
            }
            let is_of_tenant = |&(output, wanted): &(&Output, &Option<usize>)| {
                program.tenant_columns.get(&RelationId(output.relation)).is_none_or(|&column| *wanted == Some(column))
            };
            let mut program = program.clone();
            if is_operator(tenant) || !outputs.iter().all(is_of_tenant) {
                program.tenant_columns.clear();
            }
            dataflow.want(self::reads(&program));
            dataflow.stages.insert(id, (program, None));
        }
        dataflow
    }

    fn want(&mut self, reads: impl Iterator<Item = (Output, Option<usize>)>) {
        for (output, column) in reads {
            self.wanted
                .entry(output)
                .and_modify(|other| *other = column.filter(|_| *other == column))
                .or_insert(column);
        }
    }

    /// Those that it reads.
    pub(super) fn sources(&self) -> BTreeSet<SourceId> {
        self.wanted
            .keys()
            .filter_map(|it| if let Publisher::Source(id) = it.publisher { Some(id) } else { None })
            .collect()
    }

    /// What is wanted of the sources and of the clock.
    pub(super) fn load(&self, logs: &dyn Logs, seconds: u64) -> io::Result<Relations> {
        let mut facts = Relations::new();
        self.admit(&mut facts, Output::CLOCK, &clock::rows(seconds));
        for source in self.sources() {
            let publisher = Publisher::Source(source);
            logs.list_rows(source, &mut |relation, rows| {
                self.admit(&mut facts, Output { publisher, relation }, &rows)
            })?;
        }
        Ok(facts)
    }

    /// Adds what is wanted of some rows of a source, with all their columns.
    pub(super) fn admit(&self, facts: &mut Relations, output: Output, rows: &Changes) {
        if let Some(&column) = self.wanted.get(&output).filter(|_| !rows.is_empty()) {
            let rows = self.network.arity(output).map_or_else(|| rows.clone(), |arity| arity.fit(rows));
            facts.entry(output).or_default().push(of_tenant(&self.tenant, column, rows));
        }
    }

    /// Adds what some changes of the sources do to the programs' outputs. The first are all their rows.
    pub(super) fn step(&mut self, relations: Relations) -> Result<Relations, Failure> {
        self.run(relations, true)
    }

    /// The same for the only time, so that one evaluator is in memory at a time.
    pub(super) fn run_once(mut self, facts: Relations) -> Result<Relations, Failure> {
        self.run(facts, false)
    }

    fn run(&mut self, mut relations: Relations, keeps_evaluators: bool) -> Result<Relations, Failure> {
        for (&id, (program, trial)) in &mut self.stages {
            let mut input = Vec::new();
            for (relation, from) in &program.inputs {
                let arity = Arity::exactly(program.plan.relations[relation.0].columns.len());
                let column = program.tenant_columns.get(relation).copied();
                let lists = from.iter().filter_map(|output| relations.get(output)).flatten();
                input.extend(lists.map(|rows| (*relation, of_tenant(&self.tenant, column, arity.fit(rows)))));
            }
            if trial.is_some() && input.is_empty() {
                continue;
            }
            let new =
                || Trial::within(&self.network.limits, Patience::new(Patience::LOAD), Default::default(), program);
            for (RelationId(relation), rows) in trial.get_or_insert_with(new).step(input)? {
                let output = Output { publisher: Publisher::Program(id), relation };
                if self.wanted.contains_key(&output) {
                    relations.entry(output).or_default().push(rows);
                }
            }
            trial.take_if(|_| !keeps_evaluators);
        }
        Ok(relations)
    }
}

fn reads(program: &Program) -> impl Iterator<Item = (Output, Option<usize>)> {
    let column = |input| program.tenant_columns.get(input).copied();
    program.inputs.iter().flat_map(move |(input, from)| from.iter().map(move |&output| (output, column(input))))
}

pub(super) fn of_tenant(tenant: &str, column: Option<usize>, rows: Changes) -> Changes {
    let Some(column) = column else { return rows };
    rows.filter(|row| row.values().nth(column) == Some(Value::from(tenant)))
}
