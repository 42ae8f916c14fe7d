//! Compiles a plan to bytecode: picks the table that each atom reads, and writes a join from each atom of each rule.
//!
//! `rewrite` first adds intermediate relations to the plan. Each rule then gets one `order` for running from scratch,
//! from which its `stages` follow, and from those the `sequence` of each join. `interval` finds the searches that an
//! interval index can serve, and `in_place` the views that need no projection. `writer` emits the code, `sieves` finds the pairs
//! that it can skip, and `explain` describes it in text.

mod explain;
mod in_place;
mod interval;
mod order;
pub mod rewrite;
mod sequence;
mod sieves;
mod stages;
mod writer;

use std::collections::BTreeMap;

use cutwater_plan::{
    self as plan, Atom, Constant, Expression, Fold, Length, Literal, Plan, RelationId, Term,
    preserved::Preserved,
    shared::{Shared, shared},
};
use cutwater_store::{symbols::Symbols, table::Table};

use self::{
    explain::Explanation,
    order::{Bindings, Origin, RuleInfo},
    stages::Stages,
    writer::JoinWriter,
};
use crate::{
    budget::{Meter, Metered, Size},
    eval::{
        Derived, aggregate,
        code::{Code, Maintenance, ORIGIN, Register, Rule, Source, Span, Stratum, Twin},
        dred,
        pruning::Pruning,
        store::{Store, SummaryShape, TableId},
    },
    program::loader::InputLoader,
    views::Catalog,
};

pub use self::{explain::explain, in_place::InPlace};

/// How many values the registers of a join may hold for a batch. That memory is charged to nobody.
const FRAME_VALUES: usize = 1 << 16;
/// The author has not asked for the code that finds errors, nor for that of a modest rank. So that is free, but a query is charged at least all its code divided by this.
const LEAST_CHARGED_SHARE: usize = 4;

/// Where a plan's inputs come from.
pub enum Inputs<'a> {
    /// From outside, into these tables, which the planner adds. No input is held with more columns than are read.
    Program(&'a mut Vec<InputLoader>),
    /// From views.
    Query {
        /// Where they are.
        views: &'a mut dyn Catalog,
        /// The number of each input's view.
        of_inputs: &'a [usize],
        /// If it is shared by the queries of one shape, its relations of parameters.
        parameters: &'a [RelationId],
        /// The projections that it does without.
        in_place: &'a InPlace,
    },
}

/// Compiles a plan. The table of a relation that is no input has the relation's number.
pub fn compile(plan: &Plan, inputs: Inputs, symbols: &mut Symbols, meter: &mut Meter) -> Metered<Derived> {
    compile_with_tenants((plan, &Preserved::new()), inputs, symbols, meter)
}

/// The same for a plan whose relations name tenants in these columns.
pub(crate) fn compile_with_tenants(
    (plan, tenants): (&Plan, &Preserved),
    inputs: Inputs,
    symbols: &mut Symbols,
    meter: &mut Meter,
) -> Metered<Derived> {
    let mut planner = Planner {
        tenants: tenants.clone(),
        shared: shared(plan, tenants),
        ..Planner::new(plan, inputs, symbols, meter)
    };
    // To compile the code that finds errors has as much work again.
    let mut free_work = planner.meter.work.min(Meter::UNLIMITED - planner.meter.work);
    for stratum in &plan.strata {
        let (before, credit) = (planner.meter.work, if planner.has_only_checks(stratum) { free_work } else { 0 });
        planner.meter.work += credit;
        let planned = planner.stratum(stratum);
        let unused = (planner.meter.work - before).max(0);
        (planner.meter.work, free_work) = (planner.meter.work - unused, free_work - credit + unused);
        planned?;
    }
    planner.code.errors = plan.errors.map(|errors| errors.0 as TableId);
    planner.code.batch_rows = (FRAME_VALUES / (1 + planner.temporaries.len())).max(1);
    planner.code.shrink_to_fit();
    planner.store.tables.shrink_to_fit();
    Ok(Derived::new(planner.code, planner.store))
}

/// How much the rules need of a relation: the least first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Use {
    Unread,
    /// Only counts and sums, and it is no input.
    Totals,
    /// Some of its columns, or a copy of its rows.
    InPart,
    Whole,
}

fn uses(plan: &Plan) -> Vec<Use> {
    let mut uses = vec![Use::Unread; plan.relations.len()];
    for rule in plan.strata.iter().flat_map(|stratum| &stratum.rules) {
        for (literal, atom) in rule.body.iter().filter_map(|literal| Some((literal, literal.atom()?))) {
            let in_part = atom.terms.contains(&Term::Any) || copied_columns(rule).is_some();
            let needed = match literal {
                Literal::Aggregate(it) if matches!(it.fold, Fold::Min(_) | Fold::Max(_)) => Use::Whole,
                Literal::Aggregate(_) if !plan.relations[atom.relation.0].input => Use::Totals,
                Literal::Present(_) | Literal::Absent(_) if in_part => Use::InPart,
                _ => Use::Whole,
            };
            uses[atom.relation.0] = needed.max(uses[atom.relation.0]);
        }
    }
    plan.errors.into_iter().for_each(|errors| uses[errors.0] = Use::Whole);
    uses
}

/// If all that a rule does is copy some columns of each row of a relation, that relation and those columns.
fn copied_columns(rule: &plan::Rule) -> Option<(RelationId, Box<[usize]>)> {
    let [Literal::Present(atom)] = &rule.body[..] else { return None };
    let column = |term| atom.terms.iter().position(|it| it == term && matches!(it, Term::Variable(_)));
    let columns: Box<[usize]> = rule.head.terms.iter().map(column).collect::<Option<_>>()?;
    let is_copied = |(at, term): (usize, &Term)| *term == Term::Any || columns.contains(&at);
    let named = atom.terms.iter().filter(|&term| *term != Term::Any).count();
    (named == columns.len() && atom.terms.iter().enumerate().all(is_copied)).then_some((atom.relation, columns))
}

/// In `a(x, _), n = count : { a(x, _) }`, the aggregate's table has a row for each group, so it serves as the projection too.
fn fold_over_same_groups(rule: &plan::Rule, atom: &Atom) -> Option<Fold> {
    rule.body.iter().find_map(|literal| match literal {
        Literal::Aggregate(aggregate) if aggregate.atom == *atom => Some(aggregate::stored(aggregate.fold)),
        _ => None,
    })
}

fn twin(rule: &plan::Rule) -> Option<Twin> {
    let mut ranges = rule.body.iter().filter_map(|it| if let Literal::Range(range) = it { Some(range) } else { None });
    let is_only_tested = |range: &plan::Range| {
        let defines = |it: &Literal| matches!(it, Literal::Let(variable, value) if *variable == range.variable && *value == range.from);
        range.from == Expression::Variable(range.variable) || rule.body.iter().any(defines)
    };
    if ranges.clone().any(|range| matches!(range.length, Length::Over(_)) && is_only_tested(range)) {
        return Some(Twin::Long);
    }
    ranges.any(|range| matches!(range.length, Length::AtMost(_))).then_some(Twin::Short)
}

struct Planner<'a, 'i> {
    plan: &'a Plan,
    /// By relation.
    uses: Vec<Use>,
    checks: Vec<bool>,
    /// Whether the code that is being written is free.
    is_free: bool,
    /// The bytes so far: of all, and of that.
    bytes: usize,
    free_bytes: usize,
    tenants: Preserved,
    shared: Shared,
    inputs: Inputs<'i>,
    symbols: &'a mut Symbols,
    meter: &'a mut Meter,
    code: Code,
    store: Store,
    /// For each pruned relation, the table that rules read in place of its own.
    chosen: BTreeMap<RelationId, TableId>,
    constants: BTreeMap<Constant, Register>,
    /// The registers that hold no constant. Each join uses them anew.
    temporaries: Vec<Register>,
    explanation: Explanation,
}

/// A rule, and the table that each of its atoms reads.
struct Body<'a> {
    info: RuleInfo<'a>,
    stages: Stages,
    sources: Vec<Option<AtomSource<'a>>>,
}

/// The table that an atom reads.
struct AtomSource<'a> {
    source: Source,
    recursive: bool,
    /// The atom's term for each column of that table.
    terms: Vec<&'a Term>,
    /// The trigger for its changes.
    trigger: u32,
    /// Whether it is a view that is read [`InPlace`].
    is_in_place: bool,
}

impl<'a, 'i> Planner<'a, 'i> {
    /// A planner that has a table for each relation, and no code yet.
    fn new(plan: &'a Plan, inputs: Inputs<'i>, symbols: &'a mut Symbols, meter: &'a mut Meter) -> Self {
        let mut planner = Planner {
            plan,
            uses: uses(plan),
            checks: plan.checks(),
            is_free: false,
            bytes: plan.relations.len() * size_of::<Table>(),
            free_bytes: 0,
            tenants: Preserved::new(),
            shared: Shared::new(),
            inputs,
            symbols,
            meter,
            code: Code { registers: vec![0; ORIGIN as usize + 1], ..Code::default() },
            store: Store::default(),
            chosen: BTreeMap::new(),
            constants: BTreeMap::new(),
            temporaries: Vec::new(),
            explanation: Explanation::default(),
        };
        let mut payload = vec![0; plan.relations.len()];
        for relation in plan.strata.iter().filter(|stratum| stratum.recursive).flat_map(|stratum| &stratum.relations) {
            payload[relation.0] = dred::PAYLOAD_WORDS;
        }
        // A query reads its inputs from the views, so their tables only keep the places of later ones.
        if let Inputs::Query { parameters: [], .. } = planner.inputs {
            payload.truncate(plan.relations.iter().rposition(|relation| !relation.input).map_or(0, |last| last + 1));
        }
        planner.store.tables.reserve_exact(payload.len());
        for (relation, payload) in plan.relations.iter().zip(payload) {
            planner.store.add_table(Table::new(relation.columns.iter().map(|column| column.kind).collect(), payload));
        }
        planner
    }

    fn has_only_checks(&self, stratum: &plan::Stratum) -> bool {
        stratum.relations.iter().all(|relation| self.checks[relation.0])
    }

    /// Whether it takes the best of a demand. A query for a few rows must not be charged more for that than it saves.
    fn has_modest_rank(&self, rule: &plan::Rule) -> bool {
        rule.body.iter().any(|literal| {
            matches!(literal, Literal::Aggregate(plan::Aggregate { fold: Fold::Nth { .. }, atom, .. })
                if self.plan.relations[atom.relation.0].is_demand())
        })
    }

    fn stratum(&mut self, stratum: &plan::Stratum) -> Metered {
        let is_check = self.has_only_checks(stratum);
        self.is_free = is_check;
        self.free_bytes += usize::from(is_check) * stratum.relations.len() * size_of::<Table>();
        let prunings: Box<_> = stratum.relations.iter().filter_map(|&relation| self.pruning(relation)).collect();
        let (first_summary, first_fact) = (self.store.summaries.len(), self.code.rules.len());
        let is_fact = |rule: &&plan::Rule| rule.body.iter().all(|literal| literal.atom().is_none());
        stratum.rules.iter().filter(is_fact).try_for_each(|fact| self.rule(fact, &stratum.relations))?;
        let (first_rule, mut has_input) = (self.code.rules.len(), false);
        for rule in stratum.rules.iter().filter(|rule| !is_fact(rule)) {
            self.is_free = is_check || self.has_modest_rank(rule);
            let copied = copied_columns(rule).filter(|&(relation, _)| self.is_loaded_in_part(relation));
            match (copied, &mut self.inputs) {
                // The input needs no table of its own: each of its rows counts as a derivation of the head.
                (Some((input, columns)), Inputs::Program(loaders)) => {
                    let table = rule.head.relation.0 as TableId;
                    loaders.push(InputLoader::new(input, columns, table, stratum.recursive));
                    has_input = true;
                    self.explanation.add_line(|| format!("{}\n  copied as the rows arrive", self.plan.rule_text(rule)));
                }
                _ => self.rule(rule, &stratum.relations)?,
            }
        }
        let maintenance = match &stratum.rules[..] {
            _ if stratum.recursive => Maintenance::Dred,
            [rule] if !has_input && self.derives_each_row_once(rule) => match self.uses[rule.head.relation.0] {
                Use::Unread => Maintenance::Stateless,
                Use::Totals if !self.plan.relations[rule.head.relation.0].output => Maintenance::Summarized,
                _ => Maintenance::Counting,
            },
            _ => Maintenance::Counting,
        };
        let summaries = Span::new(first_summary..self.store.summaries.len());
        let tables = stratum.relations.iter().map(|relation| relation.0 as TableId);
        let tables = self.code.add_numbers(tables.chain(prunings.iter().map(|pruning| pruning.chosen)));
        let (facts, rules) = (Span::new(first_fact..first_rule), Span::new(first_rule..self.code.rules.len()));
        self.code.strata.push(Stratum { maintenance, has_input, summaries, tables, prunings, facts, rules });
        Ok(())
    }

    fn pruning(&mut self, relation: RelationId) -> Option<Pruning> {
        let pruning = Pruning::new(relation.0 as TableId, self.plan.relations[relation.0].pruning?, &mut self.store);
        self.chosen.insert(relation, pruning.chosen);
        Some(pruning)
    }

    /// Whether a program's rule has the whole of each derivation in its head. A query's answer is always kept.
    fn derives_each_row_once(&self, rule: &plan::Rule) -> bool {
        let in_head = |variable| rule.head.terms.contains(&Term::Variable(variable));
        let is_shown = |literal: &Literal| match literal {
            Literal::Present(atom) => {
                atom.variables().all(in_head) && (self.projects(rule, atom) || !atom.terms.contains(&Term::Any))
            }
            Literal::Aggregate(aggregate) => in_head(aggregate.result),
            Literal::Range(range) => in_head(range.variable),
            Literal::Absent(_) | Literal::Test(..) | Literal::Let(..) => true,
        };
        matches!(self.inputs, Inputs::Program(_)) && rule.body.iter().all(is_shown)
    }

    /// Whether a positive atom is worth a projection. If it joins with nothing, the rule's head does as well.
    fn projects(&self, rule: &plan::Rule, atom: &Atom) -> bool {
        let is_spared = self.is_in_place(atom) && fold_over_same_groups(rule, atom).is_none();
        self.is_loaded_in_part(atom.relation) || !is_spared && rule.body.iter().filter_map(Literal::atom).count() > 1
    }

    fn is_in_place(&self, atom: &Atom) -> bool {
        matches!(self.inputs, Inputs::Query { in_place, .. } if in_place.has(atom))
    }

    /// Whether a relation is a program's input that no table holds for the sake of all its columns.
    fn is_loaded_in_part(&self, relation: RelationId) -> bool {
        let is_input = self.plan.relations[relation.0].input;
        is_input && self.uses[relation.0] < Use::Whole && matches!(self.inputs, Inputs::Program(_))
    }

    /// The origin of each literal's atom.
    fn origins(&self, rule: &plan::Rule, stratum: &[RelationId]) -> Vec<Option<Origin>> {
        let plan = self.plan;
        let public: Vec<_> = match &self.inputs {
            Inputs::Program(_) => Vec::new(),
            Inputs::Query { views, of_inputs, .. } => plan
                .inputs()
                .zip(*of_inputs)
                .filter(|&(_, &view)| views.is_public(view))
                .map(|((id, _), _)| id)
                .collect(),
        };
        let origin = |relation: RelationId| match plan.relations[relation.0].input {
            true if public.contains(&relation) => Origin::Public,
            true => Origin::Input,
            false if stratum.contains(&relation) => Origin::Recursive,
            false => Origin::Derived,
        };
        rule.body.iter().map(|literal| literal.atom().map(|atom| origin(atom.relation))).collect()
    }

    fn rule(&mut self, rule: &plan::Rule, stratum: &[RelationId]) -> Metered {
        self.explanation.add_line(|| self.plan.rule_text(rule));
        let sources = rule.body.iter().map(|_| None).collect();
        let is_query = matches!(self.inputs, Inputs::Query { .. });
        let parameters = if let Inputs::Query { parameters, .. } = self.inputs { parameters } else { &[] };
        let info = RuleInfo::new(rule, self.origins(rule, stratum), is_query).with_parameters(parameters);
        let forward =
            Bindings::nothing(rule.variables.len()).order(&info, (0..rule.body.len()).collect(), self.meter)?;
        let mut body = Body { stages: Stages::new(&info, &forward, self.meter)?, info, sources };

        let first_trigger = self.code.triggers.len();
        let atoms = forward.iter().filter_map(|&at| Some((at, rule.body[at].atom()?)));
        for (trigger, (at, atom)) in (first_trigger as u32..).zip(atoms) {
            let recursive = body.info.origins[at] == Some(Origin::Recursive);
            let (source, columns) = self.source(rule, &rule.body[at], atom, recursive)?;
            let terms = columns.iter().map(|&column| &atom.terms[column]).collect();
            let is_in_place = columns.len() == atom.terms.len() && self.is_in_place(atom);
            body.sources[at] = Some(AtomSource { source, recursive, terms, trigger, is_in_place });
        }

        let ops = JoinWriter::write(self, &body, None, &forward)?;
        for &seed in forward.iter().filter(|&&at| body.sources[at].is_some()) {
            JoinWriter::write(
                self,
                &body,
                Some(seed),
                &Vec::from_iter(forward.iter().copied().filter(|&at| at != seed)),
            )?;
        }
        let triggers = Span::new(first_trigger..self.code.triggers.len());
        self.code.rules.push(Rule { head: rule.head.relation.0 as TableId, ops, triggers, twin: twin(rule) });
        if !is_query {
            self.code.origins.push(rule.origin.clone());
        }
        Ok(())
    }

    /// The table that a literal reads, and which of the atom's columns that has.
    fn source(
        &mut self,
        rule: &plan::Rule,
        literal: &Literal,
        atom: &Atom,
        recursive: bool,
    ) -> Metered<(Source, Box<[usize]>)> {
        let all: Box<[usize]> = (0..atom.terms.len()).collect();
        let named: Box<[usize]> = all.iter().copied().filter(|&column| atom.terms[column] != Term::Any).collect();
        let (columns, fold) = match literal {
            Literal::Aggregate(aggregate) => (named, Some(aggregate::stored(aggregate.fold))),
            Literal::Present(_) if recursive || !self.projects(rule, atom) => (all.clone(), None),
            _ if named == all => (named, None),
            _ => (named, fold_over_same_groups(rule, atom)),
        };
        if self.is_loaded_in_part(atom.relation) && fold.is_none() {
            return Ok((self.table(atom.relation, &columns), columns));
        }
        let whole = self.table(atom.relation, &all);
        if columns == all && fold.is_none() {
            return Ok((whole, columns));
        }
        self.meter.spend(self.store.summaries.len())?;
        let shape = |source| SummaryShape { source, columns: columns.clone(), fold };
        let source = match (whole, &mut self.inputs) {
            (Source::View(table), Inputs::Query { views, .. }) => {
                Source::View(views.summary(shape(table), self.symbols, self.meter)?)
            }
            (Source::Own(table) | Source::View(table), _) => {
                let summary = self.store.summary(shape(table));
                Source::Own(self.store.summaries[summary].table)
            }
        };
        Ok((source, columns))
    }

    /// The table with these columns of a relation. Only a program's input can have fewer than all.
    fn table(&mut self, relation: RelationId, columns: &[usize]) -> Source {
        let declared = &self.plan.relations[relation.0];
        let kinds = || columns.iter().map(|&column| declared.columns[column].kind).collect();
        match &mut self.inputs {
            _ if !declared.input => Source::Own(self.chosen.get(&relation).copied().unwrap_or(relation.0 as TableId)),
            Inputs::Query { views, of_inputs, .. } => {
                let input = self.plan.inputs().take_while(|&(id, _)| id != relation).count();
                Source::View(views.table(of_inputs[input], kinds()))
            }
            Inputs::Program(loaders) => {
                let mut added = loaders.iter().filter(|loader| loader.table as usize >= self.plan.relations.len());
                let known = added.find(|loader| loader.input == relation && *loader.columns == *columns);
                Source::Own(known.map(|loader| loader.table).unwrap_or_else(|| {
                    let table = self.store.add_table(Table::new(kinds(), 0));
                    loaders.push(InputLoader::new(relation, columns.into(), table, false));
                    table
                }))
            }
        }
    }

    /// Accounts for the code that was written since it had this size.
    fn charge(&mut self, bytes_before: usize) -> Metered {
        let bytes = self.code.bytes() - bytes_before;
        self.meter.spend(bytes / size_of::<u32>())?;
        self.bytes += bytes;
        self.free_bytes += usize::from(self.is_free) * bytes;
        let uncharged = self.free_bytes.min(self.bytes - self.bytes / LEAST_CHARGED_SHARE);
        let earlier = std::mem::replace(&mut self.code.uncharged_bytes, uncharged);
        self.meter.grow(Size::of_bytes(bytes + earlier) - Size::of_bytes(uncharged))
    }
}
