//! The keys by which one read has searched its views. While no row with such a key changes, the same read has the same rows.

use cutwater_rows::Changes;

use crate::public::hash_key;

/// What a read has searched for. A key is known by its hash, so a change may now and then be taken for one that matters.
#[derive(Debug)]
pub struct Searched {
    /// For each way of searching: the view, the columns of the key, and the hashes in order.
    pub(super) searches: Vec<(usize, Box<[usize]>, Vec<u32>)>,
}

impl Searched {
    /// Whether some changes of an own view may give the read other rows.
    pub fn is_touched_by(&self, view: usize, changes: &Changes) -> bool {
        let mut is_touched = false;
        for (_, columns, hashes) in self.searches.iter().filter(|(of, _, hashes)| *of == view && !hashes.is_empty()) {
            changes.for_each(|_, row| is_touched |= hashes.binary_search(&hash_key(row.as_bytes(), columns)).is_ok());
        }
        is_touched
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        self.searches.iter().map(|(_, columns, hashes)| size_of_val(&**columns) + size_of_val(&**hashes)).sum()
    }
}
