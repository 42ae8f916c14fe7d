//! Asks for the memory that a few rows will need in many tables at once.
//!
//! To count one row in a table that is not cached takes a dozen misses, each of which waits for the one before. Those of different
//! tables need not wait for one another. So each step is taken for all tables before the next (group prefetching; Chen et al., 2004).
//! Nothing here changes a table, and a wrong guess costs only time.

use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use super::{
    Table,
    groups::Groups,
    hash::Hasher,
    index::{Index, places},
    record::{OMITTED, Rows},
};
use crate::id_table::{Buckets, NONE, UNSURE};

const LINE_BYTES: usize = 64;
/// No more of one list is asked for. The processor reads on by itself.
const MOST_BYTES: usize = 32 * LINE_BYTES;

/// The words of a row.
pub type Words = SmallVec<[u32; 12]>;

/// A search of a table, or of one of its indexes.
struct Search<'a> {
    rows: Rows<'a>,
    buckets: Buckets<'a>,
    groups: Option<&'a Groups>,
    hash: u64,
    found: u32,
}

/// Asks for the memory of a value, or of the start of a long one.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, origin) = (std::ptr::from_ref(value).addr(), <&[u8]>::default());
    let (mut line, end) = (start - start % LINE_BYTES, start + size_of_val(value).min(MOST_BYTES));
    while line < end && start < end {
        prefetch_index(origin, line.wrapping_sub(origin.as_ptr().addr()));
        line += LINE_BYTES;
    }
}

impl Table {
    /// Asks for the small parts that any change reads.
    pub fn prefetch_parts(&self) {
        prefetch(&*self.kinds);
        prefetch(&*self.records.places);
        prefetch(&*self.indexes);
        prefetch_index(&self.touched, 0);
        self.ids.prefetch();
    }

    /// Once those have come, asks for their parts, and for where a new row would go.
    fn prefetch_room(&self) {
        let id = self.ids.likely_next();
        prefetch_index(&*self.records.words, id as usize * self.records.stride as usize);
        for (offsets, groups) in self.hash_indexes() {
            prefetch(offsets);
            groups.prefetch_parts(id);
        }
    }

    fn hash_indexes(&self) -> impl Iterator<Item = (&[u32], &Groups)> {
        self.indexes
            .iter()
            .filter_map(|it| if let Index::Hash(key, groups) = it { Some((&**key, groups)) } else { None })
    }
}

/// Asks for what it takes to insert or remove each of some rows in its table, whose [parts](Table::prefetch_parts) are on their way.
pub fn prefetch_rows(rows: &[(&Table, Words)]) {
    rows.chunk_by(|a, b| std::ptr::eq(a.0, b.0)).for_each(|same| same[0].0.prefetch_room());
    let (hasher, mut searches) = (Hasher::get(), SmallVec::<[Search; 64]>::new());
    for (table, words) in rows {
        let mut record = Words::from_elem(0, table.records.stride as usize);
        let stored = table.records.places.iter().zip(words).filter(|&(&place, _)| place != OMITTED);
        stored.for_each(|(&place, &word)| record[place as usize] = word);
        let mut begin = |buckets, groups, hash| {
            Buckets::prefetch(buckets, hash);
            searches.push(Search { rows: table.records.rows(), buckets, groups, hash, found: NONE });
        };
        let whole = &record[1 + table.records.payload as usize..];
        begin(table.rows.buckets(), None, hasher.hash(whole.len(), |at| whole[at]));
        for (offsets, groups) in table.hash_indexes() {
            let key = places(&table.records, offsets);
            begin(groups.buckets(), Some(groups), hasher.hash(key.len(), |at| record[key[at]]));
        }
    }
    for Search { rows, buckets, groups, hash, found } in &mut searches {
        buckets.likely(&[*hash], std::slice::from_mut(found));
        if *found < UNSURE {
            rows.prefetch(*found);
            groups.inspect(|groups| groups.prefetch_parts(*found));
        }
    }
    // The link of a row in its table leads on only once that row is known, and each search of an index follows its table's.
    let mut row = NONE;
    for search in &searches {
        match search.groups {
            None => row = search.found,
            Some(groups) if search.found < UNSURE => {
                groups.prefetch_list(search.found);
                (row < UNSURE).then(|| groups.prefetch_parts(row));
            }
            Some(_) => {}
        }
    }
    for search in searches.iter().filter(|search| search.found < UNSURE) {
        search.groups.inspect(|groups| groups.prefetch_members(search.found));
    }
}
