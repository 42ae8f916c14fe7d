//! Reads of queries with parameters. Such a query derives no rows. It holds indexes of its views, and is solved on those for each read.
//!
//! A read only borrows its tenant. So it leaves no trace there, and copies that have served other reads still agree on every verdict.
//! That is why the `solver` is not the engine's interpreter, which interns the texts that it meets, and copies the rows of public views.
//! It sees the last commit, whatever has been staged since.

mod searched;
mod solver;
mod words;

use cutwater_engine::{
    budget::{Meter, Metered, Size},
    eval::store::TableId,
    views::Catalog,
};
use cutwater_plan::{
    Column, Plan, QueryId, RuleError,
    goals::{Cost, Goals},
};
use cutwater_rows::Value;
use cutwater_store::table::IndexId;

pub use self::searched::Searched;
use self::solver::Solver;
use crate::{Tenant, public::Columns, views::QueryCatalog};

/// A query with parameters, and the index for each of its searches.
pub(crate) struct Prepared {
    goals: Goals,
    targets: Vec<Target>,
    /// What it is charged.
    pub bytes: usize,
}

enum Target {
    /// A search by no column or by all needs no index.
    Own(TableId, Option<IndexId>),
    /// The number of a public view, and its index.
    Public(usize, Columns),
}

/// What one read may use.
#[derive(Clone, Copy, Debug)]
pub struct ReadLimits {
    /// In the units of [`Budget::work`](cutwater_engine::Budget::work). What it has done is taken off.
    pub work: i64,
    /// For the rows and the texts that it holds meanwhile.
    pub bytes: i64,
    /// A read that has done this much work says what it has [`Searched`]. With no less than `work`, none does.
    pub notes_keys_after: i64,
}

/// Why a read has no rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadError {
    /// It needs more work than it may do.
    Work,
    /// Or more memory.
    Memory,
    /// It makes too long a symbol, as a recursion without an end may.
    Symbol,
    /// Its rules call one another too deeply.
    Depth,
    /// One of them fails for these arguments.
    Rule(RuleError),
}

impl Prepared {
    /// Acquires the indexes that a plan needs, if that has parameters. `views` are those of its inputs.
    pub fn new(plan: &Plan, views: &[usize], catalog: &mut QueryCatalog, meter: &mut Meter) -> Metered<Option<Self>> {
        let charge = &mut |Cost { work, bytes }| meter.spend(work).and_then(|()| meter.grow(Size::of_bytes(bytes)));
        let Some(goals) = Goals::of(plan, charge)? else { return Ok(None) };
        let (inputs, mut targets) = (Vec::from_iter(plan.inputs()), Vec::new());
        for search in &goals.searches {
            let (view, (_, input)) = (views[search.input], inputs[search.input]);
            let id = catalog.table(view, input.columns.iter().map(|column| column.kind).collect());
            let table = &catalog.tables()[id as usize];
            let offsets = Vec::from_iter(search.key.iter().flat_map(|&column| table.offsets(column)));
            targets.push(if catalog.is_public(view) {
                let path = catalog.path(id, &offsets, meter)?;
                let (_, paths) = catalog.views.cache(view);
                Target::Public(view, paths.into_iter().find(|&(it, _)| it == path).expect("just acquired").1)
            } else if table.needs_index(&offsets) {
                Target::Own(id, Some(catalog.index(id, &offsets, None, meter)?))
            } else {
                Target::Own(id, None)
            });
        }
        Ok(Some(Prepared { bytes: goals.bytes() + size_of_val(&*targets), goals, targets }))
    }
}

impl Tenant {
    /// The parameters of a query and the columns of its answer, if it has any parameters.
    pub fn signature(&self, query: QueryId) -> Option<(&[Column], &[Column])> {
        self.prepared(query).map(|Prepared { goals, .. }| (&goals.parameters[..], &goals.columns[..]))
    }

    /// Visits each row of such a query once, for arguments of the right types. Only between commits.
    ///
    /// Public views are read at a `version`, which has to be [pinned](crate::Pin), and up to which no commit is due.
    /// Returns what it has searched for, if that is [wanted](ReadLimits::notes_keys_after) and the query reads none of those.
    pub fn read(
        &self,
        query: QueryId,
        (arguments, version): (&[Value], u64),
        limits: &mut ReadLimits,
        visit: &mut dyn FnMut(&[Value]),
    ) -> Result<Option<Searched>, ReadError> {
        self.assert_finished();
        let prepared = self.prepared(query).expect("a query with parameters");
        let keys =
            Solver::new(prepared, (&self.views, &self.context.symbols), (arguments, version), limits).answer(visit)?;
        let are_own = prepared.targets.iter().all(|target| matches!(target, Target::Own(..)));
        let Some(keys) = keys.filter(|_| are_own) else { return Ok(None) };
        let views = &self.query(self.slot_of[&query]).views;
        let mut searches =
            Vec::from_iter(prepared.goals.searches.iter().map(|it| (views[it.input], it.key[..].into(), Vec::new())));
        keys.into_iter().for_each(|(search, hash)| searches[search].2.push(hash));
        searches.iter_mut().for_each(|(_, _, hashes)| hashes.sort_unstable());
        Ok(Some(Searched { searches }))
    }

    fn prepared(&self, query: QueryId) -> Option<&Prepared> {
        self.query(*self.slot_of.get(&query)?).prepared.as_deref()
    }
}
