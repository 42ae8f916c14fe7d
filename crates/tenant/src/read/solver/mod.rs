//! Solves one read by tabled resolution (Tamaki and Sato, 1986): each goal is worked out once, and keeps its rows for all who ask.
//!
//! A call into a lower stratum runs until that stratum has nothing left to do, so negations and aggregates see all rows. A call within
//! a recursion leaves a *consumer* with its goal, which goes on with each row that comes. So the stack grows with the rules, never with the rows.

mod members;
mod race;

use std::collections::VecDeque;

use cutwater_engine::{budget::BYTES_PER_WORK, cost};
use cutwater_plan::{
    Aggregate, Atom, Constant, Expression, Extreme, Fold, Functor, Literal, Range, RuleError, Subsumption, Term,
    Variable, Yields,
    goals::{Access, Clause, Step},
    value::{Fault, Patterns, Steps},
};
use cutwater_rows::{ChangesBuilder, Row, Sign, Value};
use cutwater_store::{symbols::Symbols, table::words::few};
use foldhash::{HashMap, fast::RandomState};
use indexmap::{IndexMap, IndexSet};
use smallvec::SmallVec;

use self::{
    members::{FEW_MEMBERS, Members},
    race::Race,
};
use super::{
    Prepared, ReadError, ReadLimits, Target,
    words::{Texts, Word, Words, row_of, stored},
};
use crate::{public::hash_key, views::Views};

/// So many literals may be under way at once, each with up to 4 KiB of the stack.
const MAX_DEPTH: usize = 200;
/// The work of beginning a goal, and of keeping a row or a consumer.
const KEEP_WORK: usize = 4;
/// So many words are copied or compared for a unit of work.
const WORDS_PER_WORK: usize = 8;

type Solved<T = ()> = Result<T, ReadError>;
type Bindings = SmallVec<[Option<Word>; 8]>;
type Keys = Vec<(usize, Words)>;
/// Takes a row. Returns whether that is enough.
type Visit<'v, 't> = &'v mut dyn FnMut(&mut Solver<'t>, &[Word]) -> Solved<bool>;

/// What is known of a procedure for one key.
#[derive(Default)]
struct Goal {
    rows: IndexSet<Words, RandomState>,
    /// With pruning, the best number of each group.
    best: HashMap<Words, i64>,
    consumers: SmallVec<[usize; 2]>,
}

/// A step of a clause, on the way to the rows of a goal.
#[derive(Clone, Copy)]
struct Place<'t> {
    goal: usize,
    clause: &'t Clause,
    step: usize,
}

/// A clause that waits for the rows of a goal.
struct Consumer<'t> {
    place: Place<'t>,
    bindings: Bindings,
    of: usize,
    /// How many of them it has had.
    seen: usize,
    is_due: bool,
}

enum Job {
    Begin(usize),
    Feed(usize),
}

pub(super) struct Solver<'t> {
    prepared: &'t Prepared,
    views: &'t Views,
    version: u64,
    arguments: Words,
    texts: Texts<'t>,
    patterns: Patterns,
    /// The symbols that were costly to make, such as parsed documents, by their functor and its arguments.
    costly: HashMap<(Functor, Words), Word>,
    members: Members,
    /// By procedure and key.
    goals: IndexMap<(usize, Words), Goal, RandomState>,
    consumers: Vec<Consumer<'t>>,
    /// Those of the stratum at hand. A higher one has its own on the stack, and a lower one has none.
    jobs: VecDeque<Job>,
    /// Each search that it has made, with its key, if those are wanted.
    searched: Option<Keys>,
    noted_bytes: usize,
    /// By procedure.
    races: HashMap<usize, Race>,
    limits: &'t mut ReadLimits,
    /// How much of the work has to be left.
    reserve: i64,
    bytes: usize,
    depth: usize,
    /// Whether a number has not fitted. That is an error only if the rest of its rule holds.
    has_overflowed: bool,
}

impl<'t> Solver<'t> {
    pub fn new(
        prepared: &'t Prepared,
        (views, symbols): (&'t Views, &'t Symbols),
        (arguments, version): (&[Value], u64),
        limits: &'t mut ReadLimits,
    ) -> Self {
        let mut texts = Texts::new(symbols);
        let arguments = arguments.iter().map(|&argument| texts.word(argument)).collect();
        let (patterns, costly, members, goals, consumers, jobs, races, reserve) = Default::default();
        let (bytes, depth, has_overflowed) = (0, 0, false);
        Solver {
            prepared,
            views,
            version,
            arguments,
            texts,
            patterns,
            costly,
            members,
            goals,
            consumers,
            jobs,
            searched: (limits.notes_keys_after < limits.work).then(Vec::new),
            noted_bytes: 0,
            races,
            reserve,
            limits,
            bytes,
            depth,
            has_overflowed,
        }
    }

    /// Visits the rows. Returns each search with the hash of its key, if those are wanted.
    pub fn answer(mut self, visit: &mut dyn FnMut(&[Value])) -> Solved<Option<Vec<(usize, u32)>>> {
        let before = self.limits.work;
        let answer = self.complete(0, Words::new())?;
        if let Some(errors) = self.prepared.goals.errors.filter(|_| self.has_overflowed) {
            let (errors, mut rows) = (self.complete(errors, Words::new())?, ChangesBuilder::default());
            self.visit_values(errors, &mut |row| rows.push_values(Sign::Insert, row.iter().copied()))?;
            RuleError::first_of([&rows.finish()]).map_or(Ok(()), |error| Err(ReadError::Rule(error)))?;
        }
        self.visit_values(answer, visit)?;
        let wanted = self.searched.filter(|_| before - self.limits.work >= self.limits.notes_keys_after);
        Ok(wanted.map(|keys| keys.iter().map(|(search, key)| (*search, self.texts.hash_of(key))).collect()))
    }

    /// Whoever takes the rows may copy their texts, so those are charged.
    fn visit_values(&mut self, goal: usize, visit: &mut dyn FnMut(&[Value])) -> Solved {
        for index in 0..self.goals[goal].rows.len() {
            let length = |&word: &Word| if let Value::Symbol(text) = self.texts.value(word) { text.len() } else { 0 };
            let bytes = self.goals[goal].rows[index].iter().map(length).sum::<usize>();
            self.bytes += bytes;
            self.spend(1 + bytes / BYTES_PER_WORK)?;
            visit(&few(self.goals[goal].rows[index].iter().map(|&word| self.texts.value(word))));
        }
        Ok(())
    }

    fn spend(&mut self, work: usize) -> Solved {
        self.limits.work -= work as i64;
        if self.limits.work < self.reserve {
            Err(ReadError::Work)
        } else if (self.bytes + self.texts.bytes) as i64 > self.limits.bytes {
            Err(ReadError::Memory)
        } else {
            Ok(())
        }
    }

    /// Charges for keeping something with so many words.
    fn keep<T>(&mut self, words: usize) -> Solved {
        self.bytes += size_of::<T>() + words * size_of::<Word>();
        self.spend(KEEP_WORK + words / WORDS_PER_WORK)
    }

    /// The goal for a key. If that is new, a job is to begin it.
    fn goal(&mut self, procedure: usize, key: Words) -> Solved<usize> {
        let (words, known) = (key.len(), self.goals.len());
        let entry = self.goals.entry((procedure, key));
        let goal = entry.index();
        entry.or_default();
        if goal == known {
            self.jobs.push_back(Job::Begin(goal));
            self.keep::<(Words, Goal)>(words)?;
        }
        Ok(goal)
    }

    /// The same in a lower stratum, with all its rows.
    fn complete(&mut self, procedure: usize, key: Words) -> Solved<usize> {
        let higher = std::mem::take(&mut self.jobs);
        let goal = self.goal(procedure, key)?;
        while let Some(job) = self.jobs.pop_front() {
            match job {
                Job::Begin(goal) => self.begin(goal)?,
                Job::Feed(consumer) => self.feed(consumer)?,
            }
        }
        self.jobs = higher;
        Ok(goal)
    }

    fn procedure_of(&self, goal: usize) -> &'t cutwater_plan::goals::Procedure {
        &self.prepared.goals.procedures[self.goals.get_index(goal).expect("a goal that was made").0.0]
    }

    /// Whether a goal has the one row that it can have.
    fn is_proved(&self, goal: usize) -> bool {
        !self.goals[goal].rows.is_empty() && self.procedure_of(goal).is_ground
    }

    fn begin(&mut self, goal: usize) -> Solved {
        let (procedure, key) = (self.procedure_of(goal), self.goals.get_index(goal).expect("just made").0.1.clone());
        for clause in &procedure.clauses {
            if self.is_proved(goal) {
                break;
            }
            self.spend(1 + (clause.variables + key.len()) / WORDS_PER_WORK)?;
            let bindings = &mut Bindings::from_elem(None, clause.variables);
            if self.unify(procedure.key.iter().map(|&column| &clause.head[column]), &key, bindings)? {
                self.solve(Place { goal, clause, step: 0 }, bindings)?;
            }
        }
        Ok(())
    }

    fn feed(&mut self, consumer: usize) -> Solved {
        let Consumer { place, of, ref mut bindings, .. } = self.consumers[consumer];
        let mut bindings = std::mem::take(bindings);
        while let Some(row) = self.goals[of].rows.get_index(self.consumers[consumer].seen).cloned() {
            self.consumers[consumer].seen += 1;
            if !self.is_proved(place.goal) {
                self.go_on_with(place, &row, &mut bindings)?;
            }
        }
        (self.consumers[consumer].bindings, self.consumers[consumer].is_due) = (bindings, false);
        Ok(())
    }

    /// Solves the rest of a clause. Returns whether it has come to its head.
    fn solve(&mut self, place: Place<'t>, bindings: &mut Bindings) -> Solved<bool> {
        let Some(step) = place.clause.steps.get(place.step) else {
            let row = place.clause.head.iter().map(|term| self.known(term, bindings)).collect::<Solved<_>>()?;
            return self.derive(place.goal, row).map(|()| true);
        };
        if self.depth == MAX_DEPTH {
            return Err(ReadError::Depth);
        }
        self.depth += 1;
        self.spend(1)?;
        step.binds.iter().for_each(|variable| bindings[variable.0] = None);
        let is_derived = self.solve_step(place, step, bindings)?;
        self.depth -= 1;
        Ok(is_derived)
    }

    fn solve_step(&mut self, place: Place<'t>, step: &'t Step, bindings: &mut Bindings) -> Solved<bool> {
        let holds = match &step.literal {
            Literal::Present(atom) => return self.join(place, atom, bindings),
            Literal::Range(range) if !step.binds.is_empty() => return self.enumerate(place, range, bindings),
            Literal::Range(range) => {
                let steps = self.steps(range, bindings)?;
                steps.is_some_and(|steps| steps.contains(number(bound(range.variable, bindings))))
            }
            Literal::Absent(atom) => {
                let key = self.key(step, atom, bindings)?;
                !self.visit_rows(step, key, &mut |solver, row| solver.unify(&atom.terms, row, bindings))?
            }
            Literal::Aggregate(aggregate) => {
                self.fold(step, aggregate, bindings)?.is_some_and(|result| bind(aggregate.result, result, bindings))
            }
            Literal::Let(variable, value) => {
                self.evaluate(value, bindings)?.is_some_and(|it| bind(*variable, it, bindings))
            }
            &Literal::Test(test, ref a, ref b) => match self.evaluate(a, bindings)?.zip(self.evaluate(b, bindings)?) {
                Some((a, b)) => {
                    let work = cost::of_test(test, self.texts.value(a), self.texts.value(b), &mut self.patterns);
                    self.spend(work)?;
                    test.holds(self.texts.value(a), self.texts.value(b), &mut self.patterns) == Some(true)
                }
                None => false,
            },
        };
        Ok(holds && self.solve(Place { step: place.step + 1, ..place }, bindings)?)
    }

    fn join(&mut self, place: Place<'t>, atom: &Atom, bindings: &mut Bindings) -> Solved<bool> {
        let step = &place.clause.steps[place.step];
        let key = self.key(step, atom, bindings)?;
        if let Some(Access::Call(procedure)) = step.access
            && self.prepared.goals.procedures[procedure].stratum == self.procedure_of(place.goal).stratum
        {
            let (of, consumer) = (self.goal(procedure, key)?, self.consumers.len());
            let is_due = !self.goals[of].rows.is_empty();
            self.consumers.push(Consumer { place, bindings: bindings.clone(), of, seen: 0, is_due });
            self.goals[of].consumers.push(consumer);
            self.jobs.extend(is_due.then_some(Job::Feed(consumer)));
            return self.keep::<Consumer>(bindings.len()).map(|()| false);
        }
        let mut is_derived = false;
        self.visit_rows(step, key, &mut |solver, row| {
            let outcome = solver.go_on_with(place, row, bindings)?;
            is_derived |= outcome == Some(true);
            Ok(outcome.is_some() && step.binds.is_empty() || is_derived && place.step >= place.clause.settled)
        })?;
        Ok(is_derived)
    }

    /// Solves the rest of a clause for a row of the atom at a place, if that matches.
    fn go_on_with(&mut self, place: Place<'t>, row: &[Word], bindings: &mut Bindings) -> Solved<Option<bool>> {
        let Step { literal, binds, .. } = &place.clause.steps[place.step];
        binds.iter().for_each(|variable| bindings[variable.0] = None);
        let matches = self.unify(&literal.atom().expect("a step with rows").terms, row, bindings)?;
        matches.then(|| self.solve(Place { step: place.step + 1, ..place }, bindings)).transpose()
    }

    fn enumerate(&mut self, place: Place<'t>, range: &Range, bindings: &mut Bindings) -> Solved<bool> {
        let Some(mut all) = self.steps(range, bindings)? else { return Ok(false) };
        let (mut is_derived, are_many) = (false, all.remaining() > FEW_MEMBERS);
        let mut search = if are_many { self.find_members(place, (range, &all), bindings)? } else { None };
        while let Some(number) =
            search.as_mut().map_or_else(|| Ok(all.next()), |it| self.next_member(it, range, bindings))?
        {
            self.spend(1)?;
            bindings[range.variable.0] = Some(Word::Number(number));
            is_derived |= self.solve(Place { step: place.step + 1, ..place }, bindings)?;
            if is_derived && place.step >= place.clause.settled {
                break;
            }
        }
        Ok(is_derived)
    }

    fn derive(&mut self, goal: usize, row: Words) -> Solved {
        let (pruning, words) = (self.procedure_of(goal).pruning, row.len());
        self.spend(1 + words / WORDS_PER_WORK)?;
        let Goal { rows, best, consumers } = &mut self.goals[goal];
        if let Some(Subsumption { column, best: end }) = pruning {
            let mut group = row.clone();
            let rank = end.key(number(group.remove(column)));
            let known = best.entry(group).or_insert(rank);
            *known = rank.min(*known);
            if *known < rank {
                return Ok(());
            }
        }
        if !rows.insert(row) {
            return Ok(());
        }
        let idle = consumers.iter().filter(|&&it| !std::mem::replace(&mut self.consumers[it].is_due, true));
        self.jobs.extend(idle.map(|&consumer| Job::Feed(consumer)));
        let told = consumers.len();
        self.spend(told)?;
        self.keep::<Words>(words)
    }

    /// The values by which the rows of a step's atom are asked for.
    fn key(&mut self, step: &Step, atom: &Atom, bindings: &Bindings) -> Solved<Words> {
        let columns = match step.access.expect("a step with an atom") {
            Access::Arguments => &[][..],
            Access::Search(search) => &self.prepared.goals.searches[search].key,
            Access::Call(procedure) => &self.prepared.goals.procedures[procedure].key,
        };
        columns.iter().map(|&column| self.known(&atom.terms[column], bindings)).collect()
    }

    /// Visits the rows with a key, and perhaps some others, outside a recursion. Returns whether that has had enough.
    fn visit_rows(&mut self, step: &Step, key: Words, visit: Visit<'_, 't>) -> Solved<bool> {
        match step.access.expect("a step with an atom") {
            Access::Arguments => {
                let row = self.arguments.clone();
                visit(self, &row)
            }
            Access::Search(search) => self.search(search, &key, visit),
            Access::Call(procedure) => {
                let goal = match self.prepared.goals.procedures[procedure].whole {
                    Some(whole) => self.race([procedure, whole], key)?,
                    None => self.complete(procedure, key)?,
                };
                for index in 0..self.goals[goal].rows.len() {
                    let row = self.goals[goal].rows[index].clone();
                    if visit(self, &row)? {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
        }
    }

    fn search(&mut self, search: usize, key: &[Word], visit: Visit<'_, 't>) -> Solved<bool> {
        if let Some(searched) = &mut self.searched {
            searched.push((search, key.into()));
            self.noted_bytes += size_of::<(usize, Words)>() + size_of_val(key);
            // The keys are not worth the read.
            self.searched.take_if(|_| self.noted_bytes as i64 > self.limits.bytes);
        }
        let (table, index) = match &self.prepared.targets[search] {
            &Target::Own(table, index) => (&self.views.tables()[table as usize], index),
            Target::Public(view, columns) => {
                let encoded = Row::encode(key.iter().map(|&word| self.texts.value(word)));
                let hashes = [hash_key(&encoded, &few(0..key.len()))];
                self.spend(KEEP_WORK + encoded.len() / BYTES_PER_WORK)?;
                for row in self.views.public_view(*view).find(self.version, columns, &hashes).flatten() {
                    self.spend(KEEP_WORK + row.len() / BYTES_PER_WORK)?;
                    let row = Words::from_iter(Row::from_bytes(&row).values().map(|value| self.texts.word(value)));
                    if visit(self, &row)? {
                        return Ok(true);
                    }
                }
                return Ok(false);
            }
        };
        let Some(key) = stored(key) else { return Ok(false) };
        let mut any = |ids: &mut dyn Iterator<Item = u32>| {
            for id in ids {
                self.spend(1)?;
                if let Some(row) = row_of(table, id)
                    && visit(self, &row)?
                {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        let columns = few(key.chunks(1));
        match index {
            Some(index) => {
                any(&mut table.groups(index).members(&table.find_groups(index, &columns)[0]).iter().copied())
            }
            None if key.is_empty() => any(&mut (0..table.bound())),
            None => any(&mut table.find_all(&columns).iter().copied()),
        }
    }

    fn fold(&mut self, step: &Step, aggregate: &Aggregate, bindings: &mut Bindings) -> Solved<Option<Word>> {
        let Aggregate { fold, yields, ref atom, .. } = *aggregate;
        let (key, mut sum, mut extreme, mut ranks) = (self.key(step, atom, bindings)?, 0i128, None, Vec::new());
        self.visit_rows(step, key, &mut |solver, row| {
            match fold {
                _ if !solver.unify(&atom.terms, row, bindings)? => {}
                Fold::Count => sum += 1,
                Fold::Sum(column) | Fold::Overflow(column) => sum += i128::from(number(row[column])),
                Fold::Min(column) | Fold::Max(column) => {
                    let [new, old] =
                        [row[column], *extreme.get_or_insert(row[column])].map(|it| solver.texts.value(it));
                    let (is_better, work) = ((new < old) == matches!(fold, Fold::Min(_)), cost::of_texts(&[new]));
                    extreme = is_better.then_some(row[column]).or(extreme);
                    solver.spend(work)?;
                }
                Fold::Nth { column, best, .. } => ranks.push(best.key(number(row[column]))),
            }
            Ok(false)
        })?;
        let sum = i64::try_from(sum).ok();
        self.has_overflowed |= sum.is_none() && yields == Yields::Value;
        let value = match fold {
            Fold::Count | Fold::Sum(_) => sum.map(Word::Number),
            Fold::Overflow(_) => sum.is_none().then_some(Word::Number(0)),
            Fold::Min(_) | Fold::Max(_) => extreme,
            Fold::Nth { best, place, .. } => nth(ranks, best, place).map(Word::Number),
        };
        Ok(match (yields, value) {
            (Yields::Lack, _) => Some(Word::Number(value.is_none().into())),
            (Yields::ValueOrDefault(kind), None) => Some(self.word(Constant::default_of(kind).value())?),
            _ => value,
        })
    }

    fn steps(&mut self, Range { from, to, step, length, .. }: &Range, bindings: &Bindings) -> Solved<Option<Steps>> {
        let mut bounds = SmallVec::<[i64; 3]>::new();
        for expression in [from, to].into_iter().chain(step) {
            let Some(value) = self.evaluate(expression, bindings)? else { return Ok(None) };
            bounds.push(number(value));
        }
        Ok(Some(Steps::new(bounds[0], bounds[1], bounds.get(2).copied()).of_length(*length)))
    }

    fn evaluate(&mut self, expression: &Expression, bindings: &Bindings) -> Solved<Option<Word>> {
        let (functor, arguments) = match expression {
            Expression::Variable(variable) => return Ok(Some(bound(*variable, bindings))),
            Expression::Constant(constant) => return self.word(constant.value()).map(Some),
            Expression::Apply(Functor::Coalesce, arguments) => {
                let (has_overflowed, first) = (self.has_overflowed, self.evaluate(&arguments[0], bindings)?);
                self.has_overflowed = has_overflowed;
                return first.map_or_else(|| self.evaluate(&arguments[1], bindings), |first| Ok(Some(first)));
            }
            Expression::Apply(functor, arguments) => (*functor, arguments),
        };
        let mut words = Words::new();
        for argument in arguments {
            let Some(word) = self.evaluate(argument, bindings)? else { return Ok(None) };
            words.push(word);
        }
        let call = (functor, words);
        if let Some(&known) = self.costly.get(&call) {
            return self.spend(1).map(|()| Some(known));
        }
        let (values, scratch) = (few(call.1.iter().map(|&word| self.texts.value(word))), &mut Vec::new());
        let result = functor.apply(&values, scratch);
        let work = cost::of_functor(functor, &values, result);
        self.has_overflowed |= match result {
            None => functor.partial().is_some() && functor.fault(&values) == Fault::Overflow,
            Some(fault) => matches!(functor, Functor::FaultOf(_)) && fault == Value::Number(Fault::Overflow as i64),
        };
        let (result, text) = match result {
            Some(Value::Symbol(text)) => (None, Some(text.to_vec())),
            Some(Value::Number(number)) => (Some(Word::Number(number)), None),
            None if functor == Functor::Cat => return Err(ReadError::Symbol),
            None => (None, None),
        };
        drop(values);
        self.spend(1 + work)?;
        let Some(text) = text else { return Ok(result) };
        let word = self.word(Value::Symbol(&text))?;
        if work >= cost::COSTLY_WORK {
            self.costly.insert(call, word);
            self.keep::<(Functor, Words, Word)>(0)?;
        }
        Ok(Some(word))
    }

    fn word(&mut self, value: Value) -> Solved<Word> {
        self.spend(cost::of_texts(&[value]))?;
        Ok(self.texts.word(value))
    }

    fn known(&mut self, term: &Term, bindings: &Bindings) -> Solved<Word> {
        match term {
            Term::Variable(variable) => Ok(bound(*variable, bindings)),
            Term::Constant(constant) => self.word(constant.value()),
            Term::Any => unreachable!("neither a key nor a head has a `_`"),
        }
    }

    fn unify<'a>(
        &mut self,
        terms: impl IntoIterator<Item = &'a Term>,
        row: &[Word],
        bindings: &mut Bindings,
    ) -> Solved<bool> {
        let mut work = 1 + row.len() / WORDS_PER_WORK;
        let matches = terms.into_iter().zip(row).all(|(term, &word)| match term {
            Term::Variable(variable) => bind(*variable, word, bindings),
            Term::Constant(constant) => {
                work += cost::of_texts(&[constant.value()]);
                constant.value() == self.texts.value(word)
            }
            Term::Any => true,
        });
        self.spend(work).map(|()| matches)
    }
}

/// Gives a variable a value, or tests that it has it.
fn bind(variable: Variable, word: Word, bindings: &mut Bindings) -> bool {
    *bindings[variable.0].get_or_insert(word) == word
}

fn bound(variable: Variable, bindings: &Bindings) -> Word {
    bindings[variable.0].expect("an earlier step has bound it")
}

fn number(word: Word) -> i64 {
    let Word::Number(number) = word else { unreachable!("a plan is well typed") };
    number
}

/// As [`Fold::Nth`], given the keys by which the numbers sort.
fn nth(mut ranks: Vec<i64>, best: Extreme, place: u64) -> Option<i64> {
    let index = (ranks.len() as u64).min(place).checked_sub(1)?;
    Some(best.key(*ranks.select_nth_unstable(index as usize).1))
}
