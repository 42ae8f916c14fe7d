//! Serves the reads of single queries at their tenant's cut, in tasks that do nothing else.
//!
//! A query with parameters is solved for each read, unless one of its [lists](super::lists) stands. Of any other, a long answer is kept [in order](OrderedAnswer) once a page of it has been
//! asked for. The next read brings that up to date from the history, so a diff costs no more for it, and no verdict depends on it.
//!
//! Diffs come first: a tenant that has cuts to apply does that after each such task, and one that is too long goes to the pool.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    sync::Arc,
};

use cutwater_datalog::{query_columns, shape::Text};
use cutwater_engine::budget::BYTES_PER_WORK;
use cutwater_history::{DiffReader, History};
use cutwater_plan::{Column, Constant, value::MAX_CAT_BYTES};
use cutwater_protocol::{
    Cut, QueryId,
    read::{Read, ReadRefusal, SortColumn},
};
use cutwater_rows::{ChangesBuilder, Sign, Type, Value};
use cutwater_tenant::{ReadError, ReadLimits, Tenant as Engine};

use super::{
    Tenant,
    lists::Lists,
    order::{Order, OrderedAnswer, Page},
};
use crate::events::{TenantEvent, WatchKey};

/// One read may do this much work, which takes about a second, and hold this much. Lower quotas of `work` and `memory` apply too.
const READ_WORK: u64 = 20_000_000;
const READ_BYTES: u64 = cutwater_runtime::mib(256) as u64;
/// A task takes so many reads, and begins no further one after this much work.
const TASK_READS: usize = 64;
const TASK_WORK: u64 = 2_000_000;
/// A shorter answer is gone through for each page.
const ORDERED_BYTES: usize = cutwater_runtime::kib(4);
/// The same for the rows of a query with parameters that take less work.
const LIST_WORK: i64 = 50_000;
/// So many bytes of rows are put in order for a unit of work.
const SORTED_BYTES_PER_WORK: usize = 2;
/// What a row of a page costs.
const ROW_WORK: u64 = 4;

type OrderId = (QueryId, Vec<SortColumn>);

/// The answers that a tenant keeps in order, each with its cut. Together they take no more than its quota of memory, but for a second.
#[derive(Default)]
pub(crate) struct Orders {
    kept: BTreeMap<OrderId, (Cut, OrderedAnswer)>,
    /// Those that have yet to be freed, which takes too long for the shared thread.
    retired: Vec<OrderedAnswer>,
}

/// The reads of one task.
#[derive(Default)]
pub(crate) struct Pages {
    waiting: VecDeque<Wanted>,
    /// The ordered answers that they need, with the diffs that those lack.
    orders: BTreeMap<OrderId, (OrderedAnswer, DiffReader)>,
    served: Vec<(WatchKey, Result<Page, ReadRefusal>)>,
    work: u64,
}

struct Wanted {
    watch: WatchKey,
    query: QueryId,
    read: Arc<Read>,
    rules: Text,
    answer_bytes: usize,
    limits: ReadLimits,
}

impl Tenant {
    /// Gives a task a read of a live query.
    pub(super) fn take_page(
        &mut self,
        (watch, id, read): (WatchKey, QueryId, Arc<Read>),
        history: &History,
        pages: &mut Pages,
    ) {
        let query = &self.queries[&id];
        if let Some((order, (cut, answer))) = self.orders.kept.remove_entry(&(id, read.order.clone())) {
            let leads_on = cut >= query.since.max(query.trimmed).max(history.floor);
            match leads_on.then(|| history.diffs.change(id, cut, self.cut)).filter(|it| it.size() <= query.answer_bytes)
            {
                Some(diffs) => _ = pages.orders.insert(order, (answer, diffs)),
                None => self.orders.retired.push(answer),
            }
        }
        let (work, bytes) = (self.quotas.work.min(READ_WORK) as i64, self.quotas.memory.min(READ_BYTES) as i64);
        let notes_keys_after = if read.limit.is_some() && self.staged_ahead.is_none() { LIST_WORK } else { i64::MAX };
        let rules = query.text.as_ref().expect("a live query has rules").rules.clone();
        let limits = ReadLimits { work, bytes, notes_keys_after };
        pages.waiting.push_back(Wanted { watch, query: id, read, rules, answer_bytes: query.answer_bytes, limits });
    }

    /// Publishes the results of a task's reads, which were at this cut.
    pub(super) fn finish_pages(&mut self, cut: Cut, pages: Pages, events: &mut Vec<TenantEvent>) {
        events.extend(pages.served.into_iter().map(|(watch, page)| TenantEvent::PageRead(watch, cut, page)));
        events.extend(pages.waiting.into_iter().map(|wanted| TenantEvent::PagePutOff(wanted.watch)));
        for (order, (answer, diffs)) in pages.orders {
            match diffs.size() {
                0 => _ = self.orders.kept.insert(order, (cut, answer)),
                _ => self.orders.retired.push(answer),
            }
        }
    }

    pub(crate) fn has_orders(&self) -> bool {
        self.orders.kept.len() + self.orders.retired.len() > 0 || self.lists.is_some()
    }

    /// Gives up the ordered answers that nobody has read since a cut, and then the oldest, until the rest fit. Returns what is to be freed.
    pub(crate) fn retire_orders(&mut self, since: Cut) -> Vec<OrderedAnswer> {
        let mut newest = Vec::from_iter(std::mem::take(&mut self.orders.kept));
        newest.sort_by_key(|&(_, (cut, _))| std::cmp::Reverse(cut));
        let (mut room, queries) = (self.quotas.memory as usize, &self.queries);
        let mut has_room = |query, cut, bytes| {
            let stays = cut >= since && bytes <= room && queries.get(&query).is_some_and(|it| it.failure.is_none());
            room -= if stays { bytes } else { 0 };
            stays
        };
        for (order, (cut, answer)) in newest {
            if has_room(order.0, cut, answer.bytes) {
                self.orders.kept.insert(order, (cut, answer));
            } else {
                self.orders.retired.push(answer);
            }
        }
        self.orders.retired.extend(self.lists.iter_mut().flat_map(|lists| lists.retire(&mut has_room)));
        self.lists.take_if(|lists| lists.is_empty());
        std::mem::take(&mut self.orders.retired)
    }
}

impl Pages {
    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub(super) fn is_full(&self) -> bool {
        self.waiting.len() >= TASK_READS
    }

    /// Serves the reads, as far as the task's work goes. Returns false if that needs more than the `fuel`.
    pub(super) fn serve(
        &mut self,
        (engine, lists): (&Engine, &mut Option<Box<Lists>>),
        cut: Cut,
        fuel: u64,
    ) -> io::Result<bool> {
        while let Some(wanted) = self.waiting.pop_front_if(|_| self.work < TASK_WORK) {
            let fuel = fuel.saturating_sub(self.work);
            let page = match engine.signature(wanted.query) {
                Some(signature) => self.solve(&wanted, (engine, lists, cut), signature, fuel).transpose(),
                None => self.look_up(&wanted, engine, fuel)?,
            };
            let Some(page) = page else {
                self.waiting.push_front(wanted);
                return Ok(false);
            };
            self.served.push((wanted.watch, page));
        }
        Ok(true)
    }

    fn solve(
        &mut self,
        Wanted { query, read, limits, .. }: &Wanted,
        (engine, lists, cut): (&Engine, &mut Option<Box<Lists>>, Cut),
        (parameters, columns): (&[Column], &[Column]),
        fuel: u64,
    ) -> Result<Option<Page>, ReadRefusal> {
        let (arguments, order) = (arguments(read, parameters)?, Order::new(&read.order, columns)?);
        if let Some(lists) = lists.as_mut().filter(|_| read.limit.is_some())
            && let Some((unseen, row_bytes)) = lists.cost(*query, read)
        {
            if !self.afford(unseen, read.limit.unwrap_or_default(), row_bytes, fuel) {
                return Ok(None);
            }
            if let Some(list) = lists.get(*query, read, cut) {
                return Ok(Some(list.page(read)));
            }
        }
        let work = fuel.min(limits.work as u64) as i64;
        let (mut rows, mut left) = (ChangesBuilder::default(), ReadLimits { work, ..*limits });
        let visit = &mut |row: &[Value]| rows.push_values(Sign::Insert, row.iter().copied());
        let solved = engine.read(*query, (&arguments, cut.0), &mut left, visit);
        self.work += (work - left.work) as u64;
        let beyond = |what| {
            Err(ReadRefusal::TooMuchWork(format!(
                "the read {what}; narrow the query by its parameters, or register it without any"
            )))
        };
        match solved {
            Ok(Some(searched)) if rows.size() > ORDERED_BYTES => {
                let list = OrderedAnswer::new(order, &rows.finish());
                let page = list.page(read);
                lists.get_or_insert_default().keep((*query, read), cut, list, searched);
                Ok(Some(page))
            }
            Ok(_) => Ok(Some(order.select(read, &rows.finish()))),
            Err(ReadError::Work) if work < limits.work => Ok(None),
            Err(ReadError::Work) => beyond(format!("takes more than {} units of work", limits.work)),
            Err(ReadError::Memory) => beyond(format!("takes more than {} bytes of memory", limits.bytes)),
            Err(ReadError::Symbol) => beyond(format!("makes a symbol of more than {MAX_CAT_BYTES} bytes")),
            Err(ReadError::Depth) => beyond("goes through too many rules, each of which needs the next".to_owned()),
            Err(ReadError::Rule(error)) => Err(ReadRefusal::RuleFailed(error.message)),
        }
    }

    /// A read of a query without parameters.
    fn look_up(
        &mut self,
        wanted: &Wanted,
        engine: &Engine,
        fuel: u64,
    ) -> io::Result<Option<Result<Page, ReadRefusal>>> {
        let Wanted { query, ref read, ref rules, answer_bytes, .. } = *wanted;
        if let Err(refusal) = arguments(read, &[]) {
            return Ok(Some(Err(refusal)));
        }
        let id = (query, read.order.clone());
        let kept = self.orders.get(&id);
        let text = (kept.is_none() && !read.order.is_empty()).then(|| rules.join());
        let sorted =
            kept.as_ref().map_or(answer_bytes, |(_, diffs)| diffs.size()) + text.as_ref().map_or(0, String::len);
        let row_bytes = kept.as_ref().map_or(0, |(answer, _)| answer.mean_row_bytes());
        let rows = read.limit.unwrap_or(u64::MAX).min(answer_bytes as u64);
        if !self.afford(sorted, rows, row_bytes, fuel) {
            return Ok(None);
        }
        if let Some((answer, diffs)) = self.orders.get_mut(&id) {
            std::mem::take(diffs).drain(|diff| answer.apply(diff))?;
            return Ok(Some(Ok(answer.page(read))));
        }
        let order = Order::new(&read.order, &text.as_deref().map(query_columns).unwrap_or_default());
        Ok(Some(order.map(|order| {
            if read.limit.is_some() && answer_bytes > ORDERED_BYTES {
                let answer = OrderedAnswer::new(order, &engine.answer(query));
                return self.orders.entry(id).or_insert((answer, DiffReader::default())).0.page(read);
            }
            order.select(read, &engine.answer(query))
        })))
    }

    /// Counts the work of going through so many bytes, and of a page of so many rows, if the fuel is enough for that.
    fn afford(&mut self, bytes: usize, rows: u64, row_bytes: usize, fuel: u64) -> bool {
        let of_rows = rows.min(u32::MAX.into()) * (ROW_WORK + (row_bytes / BYTES_PER_WORK) as u64);
        let work = (bytes / SORTED_BYTES_PER_WORK) as u64 + of_rows;
        self.work += if work <= fuel { work } else { 0 };
        work <= fuel
    }
}

/// The arguments of a read, in the order of the parameters.
fn arguments<'r>(read: &'r Read, parameters: &[Column]) -> Result<Vec<Value<'r>>, ReadRefusal> {
    let refuse = |what: String| {
        let all = Vec::from_iter(parameters.iter().map(|it| format!("`{}: {}`", it.name, it.kind))).join(", ");
        ReadRefusal::BadArgument(format!(
            "{what}; the query takes {}",
            if all.is_empty() { "no arguments" } else { &all }
        ))
    };
    if let Some((name, _)) = read.arguments.iter().find(|(name, _)| parameters.iter().all(|it| it.name != *name)) {
        return Err(refuse(format!("there is no parameter {name:?}")));
    }
    let argument = |Column { name, kind }: &Column| match (read.arguments.iter().find(|it| it.0 == *name), kind) {
        (Some((_, given @ Constant::Symbol(_))), Type::Symbol)
        | (Some((_, given @ Constant::Number(_))), Type::Number) => Ok(given.value()),
        (Some(_), Type::Symbol) => Err(refuse(format!("the argument `{name}` must be a string"))),
        (Some(_), Type::Number) => Err(refuse(format!("the argument `{name}` must be an integer"))),
        (None, _) => Err(refuse(format!("the argument `{name}` is missing"))),
    };
    parameters.iter().map(argument).collect()
}
