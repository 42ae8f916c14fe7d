//! What every answer must be: the query evaluated from scratch, through all programs, over prefixes of the logs.
//!
//! It goes by the generated network and the reference evaluator alone, so it shares no wiring or evaluation with the cluster.
//! Its only cleverness is not to evaluate the same rules over the same rows twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use cutwater_datalog::{
    File,
    reference::{Database, Reference, Rows},
};
use cutwater_plan::Constant;
use cutwater_protocol::Position;
use cutwater_topology::Shard;

use crate::{
    columns::{narrowed, widen, with_defaults},
    failures::TRIGGER,
    history::Edit,
    random_network::{COLUMNS, INPUTS, KEY, KEYED, Offer, Query, RELATIONS, RandomNetwork},
    tenant_gaps::{Absent, RECKLESS},
};

/// The rows of each of [`RELATIONS`].
type Offered = [Rows; 2];

/// All that the answers at a cut depend on.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct State {
    /// The index of a revision.
    pub(crate) revision: usize,
    pub(crate) positions: Vec<Position>,
}

pub(crate) struct Oracle<'a> {
    /// Each revision's network.
    specs: Vec<&'a RandomNetwork>,
    /// Each source's rows at each of its positions.
    sources: Vec<Vec<Offered>>,
    /// By their text, and the columns that their inputs have gained.
    programs: BTreeMap<(&'a str, [usize; 2]), Rules>,
    queries: BTreeMap<Query, Rules>,
    views: BTreeMap<State, Rc<[Rows]>>,
    /// The programs that have no value there.
    failed: BTreeMap<State, BTreeSet<usize>>,
    /// Those in which single tenants' rows run away.
    absent: BTreeMap<State, Absent>,
    answers: BTreeMap<(Query, State), Rc<Database>>,
}

struct Rules {
    reference: Reference,
    known: BTreeMap<Database, Rc<Database>>,
}

impl Rules {
    fn new(text: &str) -> Rules {
        let reference = Reference::new(&[File::new("rules", text)]).expect("the generated rules are sound");
        Rules { reference, known: BTreeMap::new() }
    }

    fn evaluate(&mut self, inputs: Database) -> Rc<Database> {
        self.known.entry(inputs).or_insert_with_key(|inputs| Rc::new(self.reference.evaluate(inputs))).clone()
    }
}

impl<'a> Oracle<'a> {
    pub(crate) fn new(specs: Vec<&'a RandomNetwork>, logs: &[Vec<&Edit>]) -> Self {
        let replay = |log: &Vec<&Edit>| {
            let mut states = vec![Offered::default()];
            for edit in log {
                let mut rows = states[states.len() - 1].clone();
                edit.clears
                    .iter()
                    .for_each(|(relation, leading)| rows[*relation].retain(|old| !old.starts_with(leading)));
                edit.deletes
                    .iter()
                    .for_each(|(relation, row)| rows[*relation].retain(|old| !old.starts_with(&with_defaults(row))));
                for (relation, row) in &edit.inserts {
                    if specs[0].has_feeds && *relation == KEYED {
                        rows[KEYED].retain(|old| !old.starts_with(&row[..KEY.len()]));
                    }
                    rows[*relation].insert(with_defaults(row));
                }
                states.push(rows);
            }
            states
        };
        Oracle {
            sources: logs.iter().map(replay).collect(),
            specs,
            programs: BTreeMap::new(),
            queries: BTreeMap::new(),
            views: BTreeMap::new(),
            failed: BTreeMap::new(),
            absent: BTreeMap::new(),
            answers: BTreeMap::new(),
        }
    }

    /// Whether a source has other rows at a position than just before.
    pub(crate) fn changes_at(&self, source: usize, position: usize) -> bool {
        self.sources[source][position] != self.sources[source][position - 1]
    }

    /// The rows of one of a source's relations at a position.
    pub(crate) fn rows_of(&self, source: usize, position: usize, relation: usize) -> Option<&Rows> {
        Some(&self.sources[source].get(position)?[relation])
    }

    /// A query's answer.
    pub(crate) fn answer(&mut self, query: &Query, state: &State) -> &Rows {
        let key = (query.clone(), state.clone());
        if !self.answers.contains_key(&key) {
            let answer = self.evaluate(query, state);
            self.answers.insert(key.clone(), answer);
        }
        &self.answers[&key]["answer"]
    }

    /// The programs that run away, and those that depend on them.
    pub(crate) fn failed(&mut self, state: &State) -> BTreeSet<usize> {
        self.views(state);
        self.failed[state].clone()
    }

    /// Whether some queries depend on none of those.
    pub(crate) fn has_answers(&mut self, queries: &[Query], state: &State) -> bool {
        self.failed(state).is_disjoint(&self.specs[state.revision].programs_of(queries))
            && !self.specs[state.revision].waits(queries, &self.absent[state])
    }

    /// The programs in which single tenants' rows run away, with those tenants.
    pub(crate) fn absent(&mut self, state: &State) -> Absent {
        self.views(state);
        self.absent[state].clone()
    }

    fn evaluate(&mut self, query: &Query, state: &State) -> Rc<Database> {
        let (views, owner) = (self.views(state), Constant::Symbol(query.tenant.into()));
        let visible = |&view: &usize| {
            let sees_all = self.specs[state.revision].views[view].public || query.tenant == Shard::OPERATOR;
            (format!("v{view}"), narrowed(views[view].iter().filter(|row| sees_all || row[0] == owner), query.added))
        };
        let inputs = query.views_read().iter().map(visible).collect();
        let declared = (0..views.len()).map(|view| {
            widen(&format!(".decl v{view}{COLUMNS} .input v{view}\n"), &format!("v{view}"), query.added, "")
        });
        let rules = || Rules::new(&(declared.collect::<String>() + &query.meaning()));
        self.queries.entry(query.clone()).or_insert_with(rules).evaluate(inputs)
    }

    fn views(&mut self, state: &State) -> Rc<[Rows]> {
        let Oracle { specs, sources, programs, views, failed, absent, .. } = self;
        let (spec, positions) = (specs[state.revision], &state.positions);
        let from_scratch = || {
            let mut derived: Vec<Rc<Database>> = Vec::new();
            let union = |derived: &[Rc<Database>], offers: &[Offer], added| -> Rows {
                let rows = |&(producer, relation): &Offer| match producer.checked_sub(sources.len()) {
                    Some(program) => &derived[program][RELATIONS[relation]],
                    None => &sources[producer][positions[producer].0 as usize][relation],
                };
                narrowed(offers.iter().flat_map(rows), added)
            };
            let (failed, trigger) =
                (failed.entry(state.clone()).or_default(), TRIGGER.map(|it| Constant::Symbol(it.into())));
            let absent = absent.entry(state.clone()).or_default();
            for (index, program) in spec.programs.iter().enumerate() {
                let runs_away_for = |tenant: &&str| {
                    let row = [&[Constant::Symbol((*tenant).into())], &trigger[1..]].concat();
                    program.runs_away && union(&derived, &program.inputs[0], 0).contains(&row)
                };
                let tenants = RECKLESS.into_iter().filter(|_| spec.has_tenant_gaps).filter(runs_away_for);
                absent.extend(tenants.map(|tenant| (index, tenant.to_owned())));
                let runs_away = !spec.has_tenant_gaps && runs_away_for(&TRIGGER[0]);
                if runs_away || !spec.programs_before(index).is_disjoint(failed) {
                    failed.insert(index);
                }
                let added = spec.added_to_inputs(program);
                let inputs = INPUTS.iter().zip(&program.inputs).zip(added);
                let inputs =
                    inputs.map(|((input, from), added)| (input.to_string(), union(&derived, from, added))).collect();
                let text = || spec.widened(program, spec.rules_of(program)) + &spec.rule_for_columns(program);
                let rules = programs.entry((&program.rules, added)).or_insert_with(|| Rules::new(&text()));
                derived.push(rules.evaluate(inputs));
            }
            spec.views.iter().map(|view| union(&derived, &view.from, spec.added)).collect()
        };
        views.entry(state.clone()).or_insert_with(from_scratch).clone()
    }
}
