//! The change of an answer between two cuts, as a signed sum of answers and diffs, each of which counts only for some tenants.
//!
//! For each tenant, an event is the answer at that tenant's new cut less the answer at its old one. So the tenants fall into
//! classes by those two cuts, and each class has a few [`Term`]s. Only a partial watch has more than one class.

use std::{collections::BTreeMap, io, sync::Arc};

use cutwater_history::{DiffReader, History};
use cutwater_protocol::{Behind, Cut, QueryId, Tenants};
use cutwater_rows::{Changes, Row, Sign, Tally, Value};

use super::{
    Tenant,
    behind::Past,
    task::{AsOfRead, TaskInput, TaskOutput, signed_rows},
};
use crate::events::{SavedAnswer, SignedRows};

/// Which of an answer's versions a client has: the cut for most tenants, and those who are behind it.
pub(crate) type Version<'a> = (Cut, &'a Behind);

/// One query's rows of one event.
pub(crate) struct Combination {
    pub(super) query: QueryId,
    terms: Vec<Term>,
}

/// What keeps one from being made.
pub(crate) enum Lack {
    Unfetched(SavedAnswer),
    Gone,
}

struct Term {
    rows: Rows,
    is_negative: bool,
    class: Arc<Class>,
}

enum Rows {
    /// The answer at a cut of the history, or at one that has been trimmed from it.
    Answer(Cut),
    /// The answer at the cut of the task.
    Present,
    Diffs(DiffReader),
    Saved(Changes),
}

/// Whose rows count, going by a column.
enum Class {
    All,
    Only(usize, Tenants),
    Except(usize, Tenants),
}

impl Class {
    fn has(&self, row: Row<'_>) -> bool {
        let (Class::Only(column, _) | Class::Except(column, _)) = self else { return true };
        match row.values().nth(*column) {
            Some(Value::Symbol(name)) => self.includes(str::from_utf8(name).expect("a symbol is text")),
            _ => panic!("a row of an answer names no tenant"),
        }
    }

    fn includes(&self, tenant: &str) -> bool {
        match self {
            Class::All => true,
            Class::Only(_, tenants) => tenants.contains(tenant),
            Class::Except(_, tenants) => !tenants.contains(tenant),
        }
    }
}

impl Past<'_> {
    /// A query's archived answer at a cut before its history, if that lacks no tenant which `counts`; `None` if it is to be recomputed.
    pub(crate) fn archived(
        self,
        id: QueryId,
        cut: Cut,
        counts: impl Fn(&str) -> bool,
    ) -> Result<Option<Changes>, Lack> {
        let Some(saved) = self.tenant.queries[&id].saved_at(cut) else {
            return if self.has_answer(id, cut) { Ok(None) } else { Err(Lack::Gone) };
        };
        let unfetched = Lack::Unfetched(SavedAnswer { tenant: self.tenant.id, query: id, cut: saved.cut });
        let (rows, lacks) = saved.rows.as_ref().zip(saved.lacks.as_ref()).ok_or(unfetched)?;
        if lacks.iter().any(|tenant| counts(tenant)) { Err(Lack::Gone) } else { Ok(Some(rows.clone())) }
    }

    /// What takes a client from one version of a query's answer, or else from no rows, to another. The answer at the `earlier` version's
    /// own cut may be known.
    pub(crate) fn combination(
        self,
        id: QueryId,
        (from, to): (Option<Version>, Version),
        earlier: Option<&Changes>,
        history: &History,
    ) -> Result<Combination, Lack> {
        let (query, mut terms) = (&self.tenant.queries[&id], Vec::new());
        // Only with its rows does an acknowledged answer say whom it lacks.
        for (cut, _) in from.filter(|_| earlier.is_none()).into_iter().chain([to]).filter(|&(cut, _)| cut < query.since)
        {
            self.archived(id, cut, |_| false)?;
        }
        for ((old, new), class) in self.classes(id, from, to)? {
            let class = Arc::new(class);
            let mut add = |rows, is_negative| terms.push(Term { rows, is_negative, class: class.clone() });
            let diffs = |after: Cut, through| Rows::Diffs(history.diffs.change(id, after, through));
            if let Some(old) = old.filter(|&old| old >= query.since || old == new) {
                add(diffs(old, new), false);
                continue;
            }
            for (cut, is_negative) in old.map(|old| (old, true)).into_iter().chain([(new, false)]) {
                if let Some(rows) = earlier.filter(|_| from.is_some_and(|(own, _)| own == cut)) {
                    add(Rows::Saved(rows.clone()), is_negative);
                } else if cut < query.since {
                    let archived = self.archived(id, cut, |tenant| class.includes(tenant))?;
                    add(archived.map_or(Rows::Answer(cut), Rows::Saved), is_negative);
                } else if let Some(last) = query.failure.as_ref().and(query.last_answered).filter(|&last| cut < last) {
                    // The floor may have passed the cut, and not the failure.
                    add(Rows::Answer(last), is_negative);
                    add(diffs(cut, last), !is_negative);
                } else {
                    add(Rows::Answer(cut), is_negative);
                }
            }
        }
        Ok(Combination { query: id, terms })
    }

    /// The classes of a query's rows, each with its old cut and its new one.
    fn classes(self, id: QueryId, from: Option<Version>, to: Version) -> Result<Vec<(Step, Class)>, Lack> {
        let common = (from.map(|(cut, _)| cut), to.0);
        let named = Tenants::from_iter(from.iter().chain([&to]).flat_map(|(_, behind)| behind.0.keys()).cloned());
        let Some(column) = self.foremost.suspensions.column(id).filter(|_| !named.is_empty()) else {
            return Ok(vec![(common, Class::All)]);
        };
        let mut classes = BTreeMap::<_, Tenants>::new();
        for tenant in &named {
            let (old, new) = (from.map(|(cut, behind)| behind.cut_of(tenant, cut)), to.1.cut_of(tenant, to.0));
            if old == Some(new) {
                continue;
            } else if old > Some(new) || !old.into_iter().chain([new]).all(|cut| self.has_rows(id, tenant, cut)) {
                return Err(Lack::Gone);
            }
            classes.entry((old, new)).or_default().insert(tenant.clone());
        }
        let classes = classes.into_iter().map(|(step, tenants)| (step, Class::Only(column, tenants)));
        Ok(classes.chain([(common, Class::Except(column, named))]).collect())
    }
}

/// From which cut, if any, to which.
type Step = (Option<Cut>, Cut);

impl Tenant {
    /// Gives a task the read of some combinations. Returns false if its history no longer leads back to one of their answers.
    pub(super) fn take_combinations(
        &self,
        mut read: AsOfRead,
        history: &History,
        input: &mut TaskInput,
        output: &mut TaskOutput,
    ) -> bool {
        for combination in &mut read.combinations {
            if let Some(earliest) = combination.answers().min() {
                let id = combination.query;
                let Some(query) = self.live(id).filter(|query| query.since <= earliest) else { return false };
                output.answers.extend(self.known_answer(id).map(|answer| (id, answer)));
                input.read_bytes += query.answer_bytes;
                combination.rebase(self.cut, history);
            }
            input.read_bytes += combination.size();
        }
        input.reads.push(read);
        true
    }
}

impl Combination {
    /// The cuts at which it needs the query's whole answer, which a task or a recomputation has to give.
    pub(crate) fn answers(&self) -> impl Iterator<Item = Cut> {
        self.terms.iter().filter_map(|term| if let Rows::Answer(cut) = term.rows { Some(cut) } else { None })
    }

    /// Gives it one of those.
    pub(crate) fn supply(&mut self, cut: Cut, answer: &Changes) {
        let terms = self.terms.iter_mut().filter(|term| matches!(term.rows, Rows::Answer(at) if at == cut));
        terms.for_each(|term| term.rows = Rows::Saved(answer.clone()));
    }

    /// How many bytes it goes through besides those.
    pub(crate) fn size(&self) -> usize {
        let size = |term: &Term| match &term.rows {
            Rows::Answer(_) | Rows::Present => 0,
            Rows::Diffs(diffs) => diffs.size(),
            Rows::Saved(rows) => rows.size(),
        };
        self.terms.iter().map(size).sum()
    }

    /// Makes each of those answers the one at a later cut, less the diffs in between.
    fn rebase(&mut self, present: Cut, history: &History) {
        let mut later = Vec::new();
        for Term { rows, is_negative, class } in &mut self.terms {
            if let Rows::Answer(cut) = *rows {
                *rows = Rows::Present;
                let diffs = Some(history.diffs.change(self.query, cut, present)).filter(|it| it.size() > 0);
                let undo = |diffs| Term { rows: Rows::Diffs(diffs), is_negative: !*is_negative, class: class.clone() };
                later.extend(diffs.map(undo));
            }
        }
        self.terms.append(&mut later);
    }

    /// Its rows, under the query's index. `present` gives the answer on which it has been rebased.
    pub(crate) fn rows(self, index: usize, present: &mut dyn FnMut() -> Arc<Changes>) -> io::Result<Vec<SignedRows>> {
        if let [Term { rows: Rows::Present, is_negative: false, class }] = &self.terms[..]
            && let Class::All = **class
        {
            let whole = SignedRows { query: index, sign: Sign::Insert, rows: present() };
            return Ok(Vec::from_iter(Some(whole).filter(|part| !part.rows.is_empty())));
        }
        let mut net = Tally::default();
        for Term { rows, is_negative, class } in self.terms {
            let mut add = |changes: &Changes| {
                changes.for_each(|sign, row| {
                    if class.has(row) {
                        net.add(if is_negative == (sign == Sign::Insert) { Sign::Delete } else { Sign::Insert }, row);
                    }
                })
            };
            match rows {
                Rows::Answer(_) => unreachable!("a combination is rebased before a task reads it"),
                Rows::Present => add(&present()),
                Rows::Diffs(diffs) => diffs.drain(add)?,
                Rows::Saved(rows) => add(&rows),
            }
        }
        assert!(net.iter().all(|(_, count)| count.abs() <= 1), "an event is the difference of two sets");
        Ok(signed_rows(index, &net).collect())
    }
}
