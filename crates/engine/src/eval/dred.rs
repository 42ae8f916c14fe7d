//! Deletion in recursive strata: DRed (Gupta, Mumick and Subrahmanian, 1993), cut short by ranks.
//!
//! Counting alone would keep the rows of a cycle present for ever, each derived from the one before. DRed *overdeletes*
//! every row that has lost any derivation, and then *rederives* those that still have one. This differs in two ways:
//!
//! - A row has a *rank*, the round in which it was inserted. A derivation is *well-founded* if all its recursive rows
//!   have lower ranks than the row that it derives. Such derivations form no cycle, so a row is overdeleted only when
//!   it loses the last of them. When a row is inserted, all its derivations are well-founded.
//! - A row also counts all its derivations, as in Hu, Motik and Horrocks (2018), so rederivation needs no backward
//!   join. Once overdeletion has ended, an overdeleted row whose count is positive is inserted again, with a new rank.

use cutwater_store::{
    parallel::{Parallelism, parallel_map},
    table::{
        FRONTIER, NEW, Record, Table,
        hash::RowId,
        words::{join_words, split_words},
    },
};

/// The payload of a row is one number: its rank, and in the low bits the count of its well-founded derivations.
pub(crate) const PAYLOAD_WORDS: u32 = 2;
/// The count wraps. At worst a row is then overdeleted needlessly, and rederived.
const WELL_FOUNDED_BITS: u32 = 16;
const WELL_FOUNDED_MASK: i64 = (1 << WELL_FOUNDED_BITS) - 1;

pub(crate) fn ranks(table: &Table, ids: &[RowId]) -> impl Iterator<Item = i64> {
    table.payloads(ids).map(|payload| join_words(payload) >> WELL_FOUNDED_BITS)
}

#[inline]
fn set_payload(row: &mut Record, rank: i64, well_founded: i64) {
    row.payload().copy_from_slice(&split_words(rank << WELL_FOUNDED_BITS | well_founded & WELL_FOUNDED_MASK));
}

/// Counts a derivation that is gained (1) or lost (-1), given the highest rank among its rows. Returns whether the row
/// is now pending: to be inserted, or overdeleted.
#[inline(always)]
pub(crate) fn count(row: &mut Record, derivation_rank: i64, change: i64) -> bool {
    let count = row.recount(change);
    if row.flags() & NEW == 0 {
        return change > 0 && count == 1;
    }
    let payload = join_words(row.payload());
    let (rank, well_founded) = (payload >> WELL_FOUNDED_BITS, payload + change);
    if derivation_rank >= rank {
        return false;
    }
    set_payload(row, rank, well_founded);
    change < 0 && well_founded & WELL_FOUNDED_MASK == 0
}

/// Counts a row of an input as a derivation. Those arrive in any order, so a count may be negative for a while. Returns
/// whether the row is to be overdeleted. One that is to be inserted is left absent and touched, with a positive count.
#[inline]
pub(crate) fn count_input(row: &mut Record, change: i64) -> bool {
    count(row, 0, change);
    row.flags() & NEW != 0 && join_words(row.payload()) & WELL_FOUNDED_MASK == 0
}

/// Begins a round that inserts these rows, which are sorted.
pub(crate) fn begin_insertion(table: &mut Table, rows: &[RowId], round: i64, threads: Option<Parallelism>) {
    assert!(round < i64::MAX >> WELL_FOUNDED_BITS, "ranks are used up");
    table.update_ascending(threads, rows, |row| {
        set_payload(row, round, row.count());
        row.set_present(true);
        row.toggle(FRONTIER);
        false
    });
}

/// Begins a round that overdeletes these rows, which are sorted. Duplicates and absent rows are dropped from the list.
pub(crate) fn begin_overdeletion(table: &mut Table, rows: &mut Vec<RowId>, threads: Option<Parallelism>) {
    rows.dedup();
    let absent = table.update_ascending(threads, rows, |row| {
        let is_absent = row.flags() & NEW == 0;
        row.toggle(if is_absent { 0 } else { FRONTIER });
        is_absent
    });
    if !absent.is_empty() {
        rows.retain(|&id| table.flags(id) & FRONTIER != 0);
    }
}

/// Ends a round that inserted or overdeleted these rows.
pub(crate) fn end_round(table: &mut Table, rows: &[RowId], present: bool, threads: Option<Parallelism>) {
    table.update_ascending(threads, rows, |row| {
        row.toggle(FRONTIER);
        row.set_present(present);
        false
    });
}

/// Adds the touched rows that are absent and have a derivation to a list, in their order.
pub(crate) fn list_derivable(table: &Table, list: &mut Vec<RowId>, threads: Option<Parallelism>) {
    let Some(threads) = threads else { return list.extend(table.absent_but_counted(table.touched())) };
    let parts = table.touched().chunks(threads.rows());
    let found = parallel_map(threads, parts, |rows| Vec::from_iter(table.absent_but_counted(rows)));
    list.reserve(found.iter().map(Vec::len).sum());
    found.iter().for_each(|rows| list.extend_from_slice(rows));
}
