//! A checked network: every name is resolved, all columns agree, and the programs form no cycle.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cutwater_datalog::{Diagnostics, ambiguity, provenance::Rules};
use cutwater_plan::{Column, Constant, Plan, Relation, RelationId, preserved::Preserved};
use serde::{Deserialize, Serialize};

use crate::{Definition, Limits, PackedPlan, QuotaTable, TableDigest, Views};

/// A source's index in [`Network::sources`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SourceId(pub usize);

/// One version of a program: its name, its rules, and the versions that it reads. An id is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProgramId(pub usize);

/// A view with one name, one audience and one list of column types. An id is never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewId(pub usize);

/// Whatever offers a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Publisher {
    /// The cut log.
    Cuts,
    /// The built-in source that holds queries and acknowledgements.
    Registry,
    /// A source of the network file.
    Source(SourceId),
    /// A program.
    Program(ProgramId),
}

/// One relation of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Output {
    /// The stream.
    pub publisher: Publisher,
    /// Its index in [`Source::relations`], or in the relations of [`Program::plan`].
    pub relation: usize,
}

/// Sources, programs and views. Numbering depends on names and inputs only, not on the order in the file.
/// In a later revision, whatever has stayed the same keeps its id.
#[derive(Clone, Debug, Default)]
pub struct Network {
    /// At first in the order of their names. A source keeps its place when it is removed.
    pub sources: Vec<Source>,
    /// Each comes after those that it reads.
    pub programs: BTreeMap<ProgramId, Program>,
    /// At first in the order of their names.
    pub views: Views,
    /// What each tenant may use.
    pub quotas: QuotaTable,
    /// What each node takes on. The network file has no say in these.
    pub limits: Limits,
    /// Its text.
    pub definition: Arc<Definition>,
}

impl Network {
    /// Takes the plans and the files of the revision before in place of its own, where those are equal.
    pub(crate) fn share_with(&mut self, before: &Network) {
        for (id, program) in &mut self.programs {
            if let Some(same) = before.programs.get(id).filter(|it| it.plan == program.plan) {
                program.plan = same.plan.clone();
            }
        }
        let (rest, omitted) = self.definition.abridged(Some(&before.definition));
        self.definition = rest.restored(omitted.as_ref(), Some(&before.definition)).expect("it has those files");
    }

    /// The view of this name.
    pub fn view_named(&self, name: &str) -> Option<ViewId> {
        self.views.iter().find(|(_, view)| view.name == name).map(|(&id, _)| id)
    }

    /// The source of this name, even if it has been removed.
    pub fn source_named(&self, name: &str) -> Option<SourceId> {
        self.sources.iter().position(|source| source.name == name).map(SourceId)
    }

    /// Compiles a query against the views that its owner may read. Also gives the view behind each of its inputs.
    pub fn compile_query(&self, text: &str, is_operator: bool) -> Result<(Plan, Vec<ViewId>), Diagnostics> {
        let find = self.view_finder(text, is_operator);
        let plan = cutwater_datalog::compile_query(text, &|name| Some(&self.views[&find(name)?].columns))?;
        let views = plan.inputs().map(|(_, input)| find(&input.name).expect("an input is a view")).collect();
        Ok((plan, views))
    }

    /// The views that a query's text names, even in rules that its answer does not need. It compiles only while all are there.
    pub fn views_named_in(&self, text: &str, is_operator: bool) -> Vec<ViewId> {
        let find = self.view_finder(text, is_operator);
        let Ok(rules) = Rules::of_query(text, &|name| Some(&self.views[&find(name)?].columns)) else {
            return Vec::new();
        };
        rules.relations().iter().filter(|relation| relation.input).filter_map(|input| find(&input.name)).collect()
    }

    /// A view that a query's text names, and that a later network lacks.
    pub fn view_lost_in(&self, next: &Network, text: &str, is_operator: bool) -> Option<ViewId> {
        let is_lost = |id: &ViewId| !next.views.contains_key(id);
        let may_name_one = self.views.versions().any(|(id, view)| is_lost(&id) && text.contains(&view.name));
        may_name_one.then(|| self.views_named_in(text, is_operator))?.into_iter().find(is_lost)
    }

    /// As [`Network::compile_query`], for a query that is not registered yet, which must have no [`ambiguity`].
    pub fn compile_new_query(&self, text: &str, is_operator: bool) -> Result<(Plan, Vec<ViewId>), Diagnostics> {
        let find = self.view_finder("", is_operator);
        ambiguity::check_query(text, |name| find(name).is_some())?;
        self.compile_query(text, is_operator)
    }
}

/// A replicated log of transactions.
#[derive(Clone, Debug, Default)]
pub struct Source {
    /// Its name.
    pub name: String,
    /// Its schema. Stored rows name a relation by its index here, so one that is removed keeps its place.
    pub relations: Arc<[Relation]>,
    /// The index of each relation that has a key, and those of the key's columns, in order.
    pub keys: BTreeMap<usize, Vec<usize>>,
    /// The index of each relation whose last columns have defaults, and those.
    pub defaults: BTreeMap<usize, Vec<Constant>>,
    /// The relations that are no longer in its schema. They keep their rows, and take no writes.
    pub removed_relations: BTreeSet<usize>,
    /// Whether it is no longer in the network. It keeps its log, and takes no writes.
    pub is_removed: bool,
    /// Whether each of its transactions that changes something gets a cut of its own.
    pub is_alone: bool,
    /// Whether a tenant may write and read the rows that begin with its name. Every relation of its schema then has that in its key.
    pub is_open_to_tenants: bool,
    /// After how many milliseconds without a write it is stale, if the network file says.
    pub expect_every: Option<u64>,
    /// Stands for its name, relations and keys. Each write carries it to the log.
    pub table_digest: TableDigest,
}

impl Source {
    /// As its `expect_every`, this turns that off.
    pub const NEVER: u64 = u64::MAX;
    /// The default of that, once it has had a heartbeat.
    pub const EXPECTED_WITH_HEARTBEATS: u64 = 30_000;

    /// The relations of its schema, each with its index.
    pub fn schema(&self) -> impl Iterator<Item = (usize, &Relation)> {
        self.relations.iter().enumerate().filter(|(index, _)| !self.removed_relations.contains(index))
    }

    /// The index of each relation of its schema, by its name.
    pub(crate) fn indexes(&self) -> BTreeMap<&str, usize> {
        self.schema().map(|(index, relation)| (&*relation.name, index)).collect()
    }

    /// The index of the relation that its schema has under this name.
    pub fn relation_named(&self, name: &str) -> Option<usize> {
        let is_it =
            |(index, relation): &(usize, &Relation)| relation.name == name && !self.removed_relations.contains(index);
        self.relations.iter().enumerate().find(is_it).map(|(index, _)| index)
    }
}

/// Rules over the relations of sources and other programs.
#[derive(Clone, Debug)]
pub struct Program {
    /// Its name.
    pub name: String,
    /// Its rules. Programs with the same files share them.
    pub plan: Arc<PackedPlan>,
    /// Each input of the plan, and the distinct relations of which it is the set union.
    pub inputs: Vec<(RelationId, Vec<Output>)>,
    /// The sources that it depends on, through any path, in order.
    pub sources: Vec<SourceId>,
    /// How many processes make up each copy.
    pub workers: u32,
    /// How many bytes each of its processes may hold. At a cut that needs more, it fails.
    pub memory: u64,
    /// In place of [`Limits::tenant_turn`].
    pub tenant_turn: Option<Duration>,
    /// If it keeps tenants apart, the column that names the tenant in each relation that has one.
    pub tenant_columns: Preserved,
}

impl Program {
    /// Whether the two have the same stream and the same nodes, so that one can stay where a revision has the other.
    pub fn is_same_version(&self, other: &Program) -> bool {
        let Program { name, plan, inputs, sources: _, workers, memory, tenant_turn, tenant_columns } = self;
        (name, plan, inputs, workers, memory, tenant_turn, tenant_columns)
            == (
                &other.name,
                &other.plan,
                &other.inputs,
                &other.workers,
                &other.memory,
                &other.tenant_turn,
                &other.tenant_columns,
            )
    }

    /// The work that each of its processes may do for one cut, before what it holds is added.
    pub fn work(&self, limits: &Limits) -> u64 {
        self.memory.max(limits.program_work)
    }
}

/// A relation that queries can read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    /// Its name.
    pub name: String,
    /// Its columns.
    pub columns: Vec<Column>,
    /// The distinct relations of which it is the set union.
    pub from: Vec<Output>,
    /// Who sees which rows.
    pub audience: Audience,
    /// Whether a tenant's explanations go on behind it.
    pub is_explained: bool,
    /// The sources that it depends on, through any path, in order.
    pub sources: Vec<SourceId>,
}

impl View {
    /// Whether every query reads the one as it does the other. Only their rows may differ.
    pub fn has_same_interface(&self, other: &View) -> bool {
        let types = |view: &View| Vec::from_iter(view.columns.iter().map(|column| column.kind));
        (&self.name, self.audience, types(self)) == (&other.name, other.audience, types(other))
    }
}

/// Who may read a view, besides the operator, who sees every row of every view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Audience {
    /// Each tenant sees the rows that hold its name in this column.
    Tenant {
        /// The index of a column of symbols.
        column: usize,
    },
    /// Every tenant sees every row.
    Public,
    /// Nobody.
    Operator,
}

impl Audience {
    /// Whether a tenant, or the operator, may use the view in a query.
    pub fn admits(self, is_operator: bool) -> bool {
        is_operator || self != Audience::Operator
    }
}
