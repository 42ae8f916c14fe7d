//! The long results of queries with parameters, kept in order for their further pages.
//!
//! Nothing maintains such a *list*. It knows the keys that its read has searched for, and stands until a row with one of those changes. A task
//! only sets aside the changes that it stages, and the list's next read looks through them. So a write that concerns somebody else costs no new evaluation.

use std::collections::{BTreeMap, VecDeque};

use cutwater_plan::Constant;
use cutwater_protocol::{
    Cut, QueryId,
    read::{Read, SortColumn},
};
use cutwater_rows::Changes;
use cutwater_tenant::Searched;
use cutwater_topology::ViewId;

use super::order::OrderedAnswer;

/// So many bytes of changes are set aside. A list that has not seen those before them is given up.
const CHANGES_BYTES: usize = cutwater_runtime::mib(1);
/// What some changes take beside their rows.
const ENTRY_BYTES: usize = 64;

type ListId = (QueryId, Vec<(String, Constant)>, Vec<SortColumn>);

/// Those of one tenant. They go with its engine into each task.
#[derive(Default)]
pub(crate) struct Lists {
    kept: BTreeMap<ListId, List>,
    /// The latest changes, their size, and how many there have been before them.
    changes: VecDeque<(ViewId, Changes)>,
    bytes: usize,
    dropped: usize,
    /// Those that have yet to be freed.
    retired: Vec<OrderedAnswer>,
}

struct List {
    rows: OrderedAnswer,
    searched: Searched,
    /// So many changes are known not to concern it.
    seen: usize,
    last_read: Cut,
}

fn id(query: QueryId, read: &Read) -> ListId {
    (query, read.arguments.clone(), read.order.clone())
}

impl Lists {
    /// The engine is about to stage some changes.
    pub(super) fn note(&mut self, view: ViewId, changes: &Changes) {
        self.bytes += ENTRY_BYTES + changes.size();
        self.changes.push_back((view, changes.clone()));
        while let Some((_, oldest)) = self.changes.pop_front_if(|_| self.bytes > CHANGES_BYTES) {
            (self.bytes, self.dropped) = (self.bytes - ENTRY_BYTES - oldest.size(), self.dropped + 1);
        }
    }

    /// Keeps the rows of a read. No rows may be staged, as it has not seen those.
    pub(super) fn keep(&mut self, (query, read): (QueryId, &Read), cut: Cut, rows: OrderedAnswer, searched: Searched) {
        let list = List { rows, searched, seen: self.dropped + self.changes.len(), last_read: cut };
        self.retired.extend(self.kept.insert(id(query, read), list).map(|earlier| earlier.rows));
    }

    /// If there may be a list for a read, the size of the changes that it has yet to see, and that of one of its rows.
    pub(super) fn cost(&self, query: QueryId, read: &Read) -> Option<(usize, usize)> {
        let list = self.kept.get(&id(query, read))?;
        let unseen = self.changes.range(list.seen.checked_sub(self.dropped)?..);
        Some((unseen.map(|(_, changes)| changes.size()).sum(), list.rows.mean_row_bytes()))
    }

    /// That list, if it stands at the tenant's cut.
    pub(super) fn get(&mut self, query: QueryId, read: &Read, cut: Cut) -> Option<&OrderedAnswer> {
        let (id, mut list) = self.kept.remove_entry(&id(query, read))?;
        let unseen = list.seen.checked_sub(self.dropped).map(|first| self.changes.range(first..));
        if unseen.is_none_or(|mut all| all.any(|(view, changes)| list.searched.is_touched_by(view.0, changes))) {
            self.retired.push(list.rows);
            return None;
        }
        (list.seen, list.last_read) = (self.dropped + self.changes.len(), cut);
        Some(&self.kept.entry(id).or_insert(list).rows)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// Gives up those that have missed changes, or for whose query, last read and size there is no room. The latest are asked about first.
    pub(super) fn retire(&mut self, mut has_room: impl FnMut(QueryId, Cut, usize) -> bool) -> Vec<OrderedAnswer> {
        let mut newest = Vec::from_iter(std::mem::take(&mut self.kept));
        newest.sort_by_key(|(_, list)| std::cmp::Reverse(list.last_read));
        for (id, list) in newest {
            if list.seen >= self.dropped && has_room(id.0, list.last_read, list.rows.bytes + list.searched.bytes()) {
                self.kept.insert(id, list);
            } else {
                self.retired.push(list.rows);
            }
        }
        std::mem::take(&mut self.retired)
    }
}
