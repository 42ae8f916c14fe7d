//! Revisions: how a random network changes, which one each cut has had, and the checker of promise 8.
//!
//! The cluster says from which cut a revision is in force, as `apply` prints it. The oracle judges every cut by that. So
//! that a revision takes effect at one cut, in one diff, and changes no answer before, is a case of promise 2.

use std::{collections::BTreeSet, rc::Rc};

use cutwater_protocol::Cut;
use cutwater_topology::{Catalog, Definition, Outcome, RevisionId};
use fastrand::Rng;

use crate::{
    failures::Failures,
    promises::Record,
    random_network::{Offer, Program, Query, RELATIONS, RandomNetwork, union},
};

const MAX_PROGRAMS: usize = 5;

impl RandomNetwork {
    /// A network of any of the other kinds, which is revised. It may begin without its last source.
    pub(crate) fn with_revisions(rng: &mut Rng) -> RandomNetwork {
        let mut spec = match rng.u8(..8) {
            0 | 1 => RandomNetwork::with_failures(rng),
            2 | 3 => RandomNetwork::with_workers(rng),
            kind => RandomNetwork { has_feeds: kind == 4, ..RandomNetwork::new(rng) },
        };
        if rng.bool() {
            spec.add_or_remove_source(rng);
        }
        RandomNetwork { is_revised: true, ..spec }
    }

    /// The same with a few changes, which are often to both arms of a diamond.
    pub(crate) fn revised(&self, rng: &mut Rng) -> RandomNetwork {
        let mut next = self.clone();
        for _ in 0..rng.usize(1..=3) {
            let (programs, view) = (next.programs.len(), rng.usize(..next.views.len()));
            match rng.u8(..16) {
                0..=4 if programs > 0 => {
                    let index = rng.usize(..programs);
                    next.programs[index] = next.another_program(rng, index);
                }
                5 if programs > 0 && next.failures != Failures::Never => {
                    let program = &mut next.programs[rng.usize(..programs)];
                    program.runs_away = !program.runs_away && !program.inputs.is_empty();
                }
                6 if programs > 0 => {
                    next.programs.pop();
                    next.replace_producer(next.sources + programs - 1);
                }
                7 | 8 if programs < MAX_PROGRAMS => {
                    next.programs.push(next.another_program(rng, programs));
                    next.views[view].from.push((next.sources + programs, rng.usize(..RELATIONS.len())));
                }
                9 => next.views[view].public ^= true,
                10 | 11 => next.add_or_remove_source(rng),
                12 => next.is_schema_reversed ^= true,
                13 if next.views[view].from.len() > 1 => _ = next.views[view].from.remove(0),
                _ => next.views[view].from = union(rng, next.sources + programs),
            }
            if next.lacks_last_source {
                next.replace_producer(next.sources - 1);
            }
        }
        self.add_column(&mut next, rng);
        next
    }

    fn another_program(&self, rng: &mut Rng, index: usize) -> Program {
        let mut program = Program::new(rng, self.sources + index);
        if self.programs.iter().any(|program| program.workers > 1) {
            program.workers = rng.u32(1..=4);
        }
        program.runs_away = self.failures != Failures::Never && !program.inputs.is_empty() && rng.bool();
        program
    }

    fn add_or_remove_source(&mut self, rng: &mut Rng) {
        let last = self.sources - 1;
        if std::mem::take(&mut self.lacks_last_source) {
            rng.choice(&mut self.views).expect("a view").from.push((last, rng.usize(..RELATIONS.len())));
        } else if last > 0 {
            self.lacks_last_source = true;
            self.replace_producer(last);
        }
    }

    /// Has whatever reads a source or a program read the first source instead.
    fn replace_producer(&mut self, gone: usize) {
        let inputs = self.programs.iter_mut().flat_map(|program| &mut program.inputs);
        for offers in inputs.chain(self.views.iter_mut().map(|view| &mut view.from)) {
            let replace = |&(producer, relation): &Offer| (if producer == gone { 0 } else { producer }, relation);
            *offers = BTreeSet::from_iter(offers.iter().map(replace)).into_iter().collect();
        }
    }
}

/// The revisions of a run, as the hosts' catalogs have told of them.
#[derive(Default)]
pub(crate) struct Revisions {
    /// Every network that anyone has tried to stage.
    proposed: Vec<(Definition, Rc<RandomNetwork>)>,
    /// Those that have come into force, in order.
    pub(crate) in_force: Vec<InForce>,
    staged: BTreeSet<RevisionId>,
    /// Those of them that were allowed to break queries.
    may_break: BTreeSet<RevisionId>,
    discarded: BTreeSet<RevisionId>,
}

pub(crate) struct InForce {
    id: RevisionId,
    pub(crate) spec: Rc<RandomNetwork>,
    first: Cut,
}

impl Revisions {
    pub(crate) fn new(first: Rc<RandomNetwork>) -> Revisions {
        let in_force = InForce { id: RevisionId::FIRST, spec: first.clone(), first: Cut(0) };
        Revisions { proposed: vec![(first.definition(), first)], in_force: vec![in_force], ..Revisions::default() }
    }

    pub(crate) fn propose(&mut self, spec: Rc<RandomNetwork>) {
        self.proposed.push((spec.definition(), spec));
    }

    pub(crate) fn spec_of(&self, definition: &Definition) -> Rc<RandomNetwork> {
        let found = self.proposed.iter().find(|(proposed, _)| proposed == definition);
        found.expect("promise 8: the catalog has a network that nobody has applied").1.clone()
    }

    pub(crate) fn present(&self) -> Rc<RandomNetwork> {
        self.in_force.last().expect("there is always one").spec.clone()
    }

    /// Takes a catalog that has come to a host. Each comes to the host of the cut log's leader, or there would be no next.
    pub(crate) fn note(&mut self, catalog: &Catalog) {
        if let Some(staged) = &catalog.staged {
            self.staged.insert(staged.revision.id);
            self.may_break.extend(staged.options.breaks_queries.then_some(staged.revision.id));
        }
        self.discarded
            .extend(self.staged.iter().filter(|&&id| matches!(catalog.outcome(id), Some(Outcome::Refused(_)))));
        for revision in &catalog.revisions {
            let Some(first) = revision.staged_at.and(revision.in_force_at) else { continue };
            if revision.number as usize > self.in_force.len() {
                let spec = self.spec_of(&revision.network.definition);
                self.in_force.push(InForce { id: revision.id, spec, first: first.1 });
            }
            let known = &self.in_force[revision.number as usize - 1];
            assert_eq!((known.id, known.first), (revision.id, first.1), "promise 8: a revision names two things");
            assert!(!self.discarded.contains(&revision.id), "promise 8: a revision is refused, and in force");
        }
    }

    /// The index of the one in force at a cut.
    pub(crate) fn at(&self, cut: Cut) -> usize {
        self.in_force.iter().rposition(|revision| revision.first <= cut).expect("the first")
    }

    /// Whether some revision was allowed to break a query, and has changed who may read one of its views.
    pub(crate) fn may_have_broken(&self, query: &Query) -> bool {
        self.in_force.windows(2).any(|pair| {
            let differs = |&view: &usize| pair[0].spec.views[view].public != pair[1].spec.views[view].public;
            self.may_break.contains(&pair[1].id) && query.views_read().iter().any(differs)
        })
    }

    pub(crate) fn counts(&self) -> [(&'static str, usize); 4] {
        let rollbacks = self.in_force.windows(3).filter(|three| Rc::ptr_eq(&three[0].spec, &three[2].spec)).count();
        [
            ("revisions", self.in_force.len() - 1),
            ("revisions discarded", self.discarded.len()),
            ("rollbacks", rollbacks),
            ("added columns", self.present().added),
        ]
    }
}

impl Record<'_> {
    /// Promise 8. Each event names the revision of its cut, and so revisions never go back along a stream.
    pub(crate) fn events_name_their_revision(&self) {
        let revisions = &self.history.revisions;
        assert!(revisions.in_force.is_sorted_by_key(|it| it.first), "promise 8: revisions are out of order");
        for event in &self.history.events {
            let header = &event.after.event_header;
            let is_right = revisions.at(header.cut) as u64 + 1 == header.revision;
            assert!(is_right, "promise 8: cut {} is said to be of revision {}", header.cut, header.revision);
            let before = event.before.as_ref().map(|before| before.event_header.revision);
            assert!(before <= Some(header.revision), "promise 8: revision {} comes after {before:?}", header.revision);
        }
    }
}
