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
    plan::Constant,
    reference::{Database, Reference, Rows},
};
use cutwater_protocol::Position;
use cutwater_topology::Shard;

use crate::{
    failures::TRIGGER,
    history::Edit,
    random_network::{COLUMNS, INPUTS, KEY, KEYED, Offer, Query, RELATIONS, RandomNetwork},
};

/// The rows of each of [`RELATIONS`].
type Offered = [Rows; 2];

pub(crate) struct Oracle<'a> {
    spec: &'a RandomNetwork,
    /// Each source's rows at each of its positions.
    sources: Vec<Vec<Offered>>,
    programs: Vec<Rules>,
    queries: BTreeMap<Query, Rules>,
    views: BTreeMap<Vec<Position>, Rc<[Rows]>>,
    /// The programs that have no value there.
    failed: BTreeMap<Vec<Position>, BTreeSet<usize>>,
    answers: BTreeMap<(Query, Vec<Position>), Rc<Database>>,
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
    pub(crate) fn new(spec: &'a RandomNetwork, logs: &[Vec<&Edit>]) -> Self {
        let replay = |log: &Vec<&Edit>| {
            let mut states = vec![Offered::default()];
            for edit in log {
                let mut rows = states[states.len() - 1].clone();
                edit.clears.iter().for_each(|relation| rows[*relation].clear());
                edit.deletes.iter().for_each(|(relation, row)| rows[*relation].retain(|old| !old.starts_with(row)));
                for (relation, row) in &edit.inserts {
                    if spec.has_feeds && *relation == KEYED {
                        rows[KEYED].retain(|old| !old.starts_with(&row[..KEY.len()]));
                    }
                    rows[*relation].insert(row.clone());
                }
                states.push(rows);
            }
            states
        };
        Oracle {
            spec,
            sources: logs.iter().map(replay).collect(),
            programs: spec.programs.iter().map(|program| Rules::new(&program.rules)).collect(),
            queries: BTreeMap::new(),
            views: BTreeMap::new(),
            failed: BTreeMap::new(),
            answers: BTreeMap::new(),
        }
    }

    /// A query's answer, given each source's position.
    pub(crate) fn answer(&mut self, query: &Query, positions: &[Position]) -> &Rows {
        let key = (query.clone(), positions.to_vec());
        if !self.answers.contains_key(&key) {
            let answer = self.evaluate(query, positions);
            self.answers.insert(key.clone(), answer);
        }
        &self.answers[&key]["answer"]
    }

    /// The programs that run away, given each source's position, and those that depend on them.
    pub(crate) fn failed(&mut self, positions: &[Position]) -> BTreeSet<usize> {
        self.views(positions);
        self.failed[positions].clone()
    }

    fn evaluate(&mut self, query: &Query, positions: &[Position]) -> Rc<Database> {
        let (views, owner) = (self.views(positions), Constant::Symbol(query.tenant.into()));
        let visible = |&view: &usize| {
            let sees_all = self.spec.views[view].public || query.tenant == Shard::OPERATOR;
            (format!("v{view}"), views[view].iter().filter(|row| sees_all || row[0] == owner).cloned().collect())
        };
        let inputs = query.views_read().iter().map(visible).collect();
        let declared = (0..views.len()).map(|view| format!(".decl v{view}{COLUMNS} .input v{view}\n"));
        let rules = || Rules::new(&(declared.collect::<String>() + &query.meaning()));
        self.queries.entry(query.clone()).or_insert_with(rules).evaluate(inputs)
    }

    fn views(&mut self, positions: &[Position]) -> Rc<[Rows]> {
        let Oracle { spec, sources, programs, views, failed, .. } = self;
        let from_scratch = || {
            let mut derived: Vec<Rc<Database>> = Vec::new();
            let union = |derived: &[Rc<Database>], offers: &[Offer]| -> Rows {
                let rows = |&(producer, relation): &Offer| match producer.checked_sub(sources.len()) {
                    Some(program) => &derived[program][RELATIONS[relation]],
                    None => &sources[producer][positions[producer].0 as usize][relation],
                };
                offers.iter().flat_map(rows).cloned().collect()
            };
            let (failed, trigger) =
                (failed.entry(positions.to_vec()).or_default(), TRIGGER.map(|it| Constant::Symbol(it.into())));
            for (index, (program, rules)) in spec.programs.iter().zip(programs).enumerate() {
                let runs_away = program.runs_away && union(&derived, &program.inputs[0]).contains(&trigger[..]);
                if runs_away || !spec.programs_before(index).is_disjoint(failed) {
                    failed.insert(index);
                }
                let inputs = INPUTS.iter().zip(&program.inputs);
                let inputs = inputs.map(|(input, from)| (input.to_string(), union(&derived, from))).collect();
                derived.push(rules.evaluate(inputs));
            }
            spec.views.iter().map(|view| union(&derived, &view.from)).collect()
        };
        views.entry(positions.to_vec()).or_insert_with(from_scratch).clone()
    }
}
