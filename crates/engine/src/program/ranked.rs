//! Evaluates a plan once, from scratch and within a budget, and says in which round each recursive row was derived.
//!
//! These are the ranks that `dred` keeps: every row has a derivation whose recursive rows all have lower ones. That is all
//! that an explanation needs of the evaluator. For it to take the fewest steps, ranks must also be in the order of the least
//! heights of the rows' derivations, by the rules as they are written. Two things would upset that:
//!
//! - The relations that lowering and rewriting add would take rounds of their own. So they are *eager*.
//! - Pruning takes rows by their numbers, and not by their heights. So a plan that prunes is evaluated once more without, and
//!   derives only the rows that were chosen the first time.

use cutwater_plan::{Atom, Literal, Plan, RankedRows, Relation, RelationId, RuleError, Tables, declared_name};
use cutwater_rows::{Changes, ChangesBuilder};
use cutwater_store::{parallel::Parallelism, table::codec};

use super::loader::Loaders;
use crate::{
    Budget, OverBudget, Patience, WorkLimit,
    budget::{BYTES_PER_WORK, Limit, Meter, Metered, Size, Watchdog},
    eval::{
        Run,
        code::Maintenance,
        dred,
        join::{Context, Scratch},
        store::Uncounted,
    },
    planner::{self, Inputs, rewrite::rewrite_within},
};

/// About what a value takes in an encoded row, beyond its text.
const VALUE_BYTES: usize = 9;

/// The rows of a plan's outputs and pruned relations, given those of its inputs. It keeps to the calling thread.
///
/// The tables of the inputs count against its bytes, but not its rows, and only further copies of an input are work.
/// Once the patience has ended, it is as if the work were spent.
pub fn evaluate_ranked(
    plan: &Plan,
    inputs: &[(RelationId, Changes)],
    budget: Budget,
    patience: Patience,
) -> Result<Tables, OverBudget> {
    let amount = |limit: u64| limit.min(Meter::UNLIMITED as u64) as i64;
    let (work, memory) = (amount(budget.work), amount(budget.bytes));
    let watchdog = || Watchdog { limit: WorkLimit::until(patience.clone()), is_load: true, work, memory };
    let meter = || Meter::new(work, Size { rows: amount(budget.rows), bytes: memory }).watched_by(watchdog());
    let evaluate = |run, inputs| {
        let evaluated = evaluate(plan, run, inputs, &mut meter()).map_err(|limit| budget.exceeded(limit))?;
        evaluated.map_err(OverBudget::Rule)
    };
    let tables = evaluate(plan, inputs)?;
    if plan.relations.iter().all(|relation| relation.pruning.is_none()) {
        return Ok(tables);
    }
    let (mut unpruned, mut inputs) = (plan.clone(), inputs.to_vec());
    for (relation, table) in tables.into_iter().filter(|(id, _)| plan.relations[id.0].pruning.is_some()) {
        inputs.push((confine(&mut unpruned, relation), table.rows));
    }
    evaluate(&unpruned, &inputs)
}

/// In place of its pruning, lets a relation have only the rows of a new input. Returns that input.
fn confine(plan: &mut Plan, relation: RelationId) -> RelationId {
    let (input, pruned) = (RelationId(plan.relations.len()), &mut plan.relations[relation.0]);
    pruned.pruning = None;
    let chosen = Relation { name: format!("{}#chosen", pruned.name), input: true, ..pruned.clone() };
    plan.relations.push(chosen);
    let rules = plan.strata.iter_mut().flat_map(|stratum| &mut stratum.rules);
    for rule in rules.filter(|rule| rule.head.relation == relation) {
        rule.body.push(Literal::Present(Atom { relation: input, terms: rule.head.terms.clone() }));
    }
    input
}

/// The rows of `plan`, by way of `run`, which has the same relations and perhaps more.
fn evaluate(
    plan: &Plan,
    run: &Plan,
    inputs: &[(RelationId, Changes)],
    meter: &mut Meter,
) -> Metered<Result<Tables, RuleError>> {
    let rewritten = rewrite_within(run, None, meter)?;
    let is_written = |relation: &Relation| relation.pruning.is_some() || declared_name(&relation.name) == relation.name;
    let eager = (0..rewritten.relations.len()).filter(|&id| !plan.relations.get(id).is_some_and(is_written)).collect();
    let mut context = Context { parallelism: Parallelism::default().with_at_most(1), eager, ..Context::default() };
    let mut loaders = Vec::new();
    let mut derived = planner::compile(&rewritten, Inputs::Program(&mut loaders), &mut context.symbols, meter)?;
    let mut loaders = Loaders::new(loaders, &rewritten);
    drop(rewritten);
    // Every row is to be kept in its table.
    for stratum in derived.code.strata.iter_mut().filter(|stratum| stratum.maintenance != Maintenance::Dred) {
        stratum.maintenance = Maintenance::Counting;
    }
    let mut scratch = Scratch::default();
    scratch.pending.resize(derived.store.tables.len(), Vec::new());
    for (input, rows) in inputs {
        let copies = loaders.all.iter().filter(|loader| loader.input == *input).skip(1).count();
        for chunk in rows.chunks() {
            meter.spend(copies * (chunk.size() / BYTES_PER_WORK))?;
            let bytes = loaders.count((*input, &chunk, true), &mut derived.store, &mut scratch.pending, &mut context);
            meter.grow(Size { rows: 0, bytes })?;
        }
    }
    loaders.finish(&mut derived.store, false);
    let run = Run { context: &mut context, scratch: &mut scratch, meter, reader: None, shared: None };
    match derived.run(Uncounted::All, run) {
        Err(Limit::Error) => return Ok(Err(derived.error(&context.symbols).expect("the run has met one"))),
        ran => ran?,
    }

    let mut tables = Tables::new();
    for stratum in &plan.strata {
        let is_wanted = |id: &&RelationId| plan.relations[id.0].output || plan.relations[id.0].pruning.is_some();
        for &relation in stratum.relations.iter().filter(is_wanted) {
            let mut prunings = derived.code.strata.iter().flat_map(|stratum| &stratum.prunings);
            let pruning = prunings.find(|pruning| pruning.candidates as usize == relation.0);
            let table = &derived.store.tables[pruning.map_or(relation.0, |pruning| pruning.chosen as usize)];
            let (mut rows, ids) = (ChangesBuilder::default(), Vec::from_iter(table.present_ids()));
            let symbol_offsets = table.symbol_offsets();
            for &id in &ids {
                let texts = table.key(id, &symbol_offsets).map(|word| context.symbols.text(word).len());
                meter.grow(Size::of_bytes(texts.sum::<usize>() + VALUE_BYTES * (1 + table.kinds().len())))?;
                codec::encode_row(&mut rows, 1, table, id, &context.symbols);
            }
            let ranks = dred::ranks(table, if stratum.recursive { &ids } else { &[] }).map(|it| it as u64).collect();
            tables.insert(relation, RankedRows { rows: rows.finish(), ranks });
        }
    }
    Ok(Ok(tables))
}
