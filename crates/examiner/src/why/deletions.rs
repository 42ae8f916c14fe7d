//! Finds the facts that an explanation lacks, and that were deleted within the retention.
//!
//! They are read from the sources' streams, which have each cut's net effect. A log would not do: a transaction that clears a
//! relation, or replaces a row by its key, does not list the rows that it deletes.
//!
//! The views' streams tell at which cuts they lost a row that is wanted. A fact that went at such a cut is the likeliest cause.
//!
//! If the memory does not do for all those changes, each pattern of a source is marked `partial`, as it may have had more facts.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use cutwater_datalog::reference::owned;
use cutwater_plan::Constant;
use cutwater_protocol::{Cut, examine::Failure};
use cutwater_rows::{Row, Sign};
use cutwater_topology::{Output, Publisher};

use super::{patterns::Patterns, tree::Tree};
use crate::task::{Cluster, Wanted};

/// How many deleted facts are given for one pattern.
const FACTS_PER_PATTERN: usize = 20;
/// The most that is held of the streams. Beyond that, their oldest changes are not looked at.
const MAX_BYTES: u64 = 256 << 20;

/// A pattern that a source lacks, or a relation that feeds a view.
pub(super) struct Lack {
    pub node: usize,
    pub output: Output,
    pub row: Vec<Option<Constant>>,
    /// The column by which only a tenant's rows may be read, if any. The pattern has its name there.
    pub tenant_column: Option<usize>,
    pub is_in_view: bool,
}

impl Lack {
    fn symbol(&self, column: usize) -> Option<(usize, &str)> {
        if let Some(Constant::Symbol(text)) = &self.row[column] { Some((column, text)) } else { None }
    }
}

/// Adds those facts to the tree. Returns the cuts at which the views lost rows.
///
/// Of a relation that is not read by a tenant's name, only the changes after the cut `public_after` count.
pub(super) async fn find(
    cluster: &Cluster,
    lacks: &[Lack],
    tree: &mut Tree<'_>,
    (memory, public_after): (u64, Cut),
) -> Result<BTreeSet<Cut>, Failure> {
    let mut groups = BTreeMap::<_, Vec<&Lack>>::new();
    lacks.iter().for_each(|lack| groups.entry((lack.output, lack.tenant_column)).or_default().push(lack));
    let groups = Vec::from_iter(groups.into_values());
    let wanted = Vec::from_iter(groups.iter().map(|lacks| {
        let Lack { output, row, tenant_column, .. } = lacks[0];
        let is_common = |having: &(usize, &str)| lacks.iter().all(|lack| lack.symbol(having.0) == Some(*having));
        let mut columns = tenant_column.iter().copied().chain((0..row.len()).rev());
        Wanted { output: *output, having: columns.find_map(|column| lacks[0].symbol(column).filter(is_common)) }
    }));
    let history = cluster.history(&wanted, MAX_BYTES.min(memory)).await?;
    if history.is_partial {
        let of_sources = lacks.iter().filter(|lack| matches!(lack.output.publisher, Publisher::Source(_)));
        of_sources.for_each(|lack| tree.mark_partial(lack.node));
    }

    let patterns = Vec::from_iter(groups.iter().map(|lacks| Patterns::new(lacks.iter().map(|lack| &*lack.row))));
    let mut deleted = BTreeMap::<(usize, &[u8]), Cut>::new();
    let counts = |(cut, group, _): &&(Cut, usize, _)| *cut > public_after || groups[*group][0].tenant_column.is_some();
    for (cut, group, changes) in history.changes.iter().filter(counts) {
        for (sign, row) in changes.iter().filter(|&(_, row)| patterns[*group].matching(row).next().is_some()) {
            match sign {
                Sign::Delete => deleted.insert((*group, row.as_bytes()), *cut),
                Sign::Insert => deleted.remove(&(*group, row.as_bytes())),
            };
        }
    }
    let (mut losses, mut facts) = (BTreeSet::new(), BTreeMap::<usize, BTreeSet<_>>::new());
    for (&(group, row), &cut) in &deleted {
        for lack in patterns[group].matching(Row::from_bytes(row)).map(|number| groups[group][number]) {
            losses.extend(lack.is_in_view.then_some(cut));
            if let Publisher::Source(source) = lack.output.publisher {
                facts.entry(lack.node).or_default().insert((Reverse(cut), source, lack.output.relation, row));
            }
        }
    }
    for (node, facts) in facts {
        let (likely, others): (Vec<_>, Vec<_>) = facts.into_iter().partition(|(Reverse(cut), ..)| losses.contains(cut));
        for (Reverse(cut), source, relation, row) in likely.into_iter().chain(others).take(FACTS_PER_PATTERN) {
            tree.add_deleted(node, (source, relation), owned(Row::from_bytes(row)), cut);
        }
    }
    Ok(losses)
}
