//! Keeps a cycle from supporting itself.
//!
//! Counting alone would leave the rows of a cycle present for ever, each derived from the one before. So a recursive
//! row also has a rank: the round in which it came. A derivation is *firm* if all its recursive rows have lower ranks
//! than the row that it derives. Firm derivations can form no cycle, and when a row comes, all that it has are firm.
//!
//! A row falls when it loses its last firm derivation. Once nothing more falls, a fallen row that still has some
//! derivation has it from rows that stand on the inputs, and comes again with a new rank.

use super::{
    table::{FRONTIER, NEW, Table},
    words::{join_words, split_words},
};
use crate::slots::RowId;

/// The notes of a row are one number: its rank, and below that the count of its firm derivations.
pub(super) const NOTES: u32 = 2;
/// The count wraps. That can only make a row fall needlessly, and come again.
const FIRM_BITS: u32 = 16;
const FIRM_MASK: i64 = (1 << FIRM_BITS) - 1;

#[inline]
pub(super) fn rank(table: &Table, id: RowId) -> i64 {
    join_words(table.notes(id)) >> FIRM_BITS
}

#[inline]
fn note(table: &mut Table, id: RowId, rank: i64, firm: i64) {
    table.notes_mut(id).copy_from_slice(&split_words(rank << FIRM_BITS | firm & FIRM_MASK));
}

/// Counts a derivation that is gained (1) or lost (-1), and whose highest rank is given. Returns whether the row is
/// now due to come, or to fall.
#[inline(always)]
pub(super) fn count(table: &mut Table, id: RowId, derivation_rank: i64, change: i64) -> bool {
    let count = table.recount(id, change);
    if table.flags(id) & NEW == 0 {
        return change > 0 && count == 1;
    }
    let rank = rank(table, id);
    if derivation_rank >= rank {
        return false;
    }
    let firm = join_words(table.notes(id)) + change;
    note(table, id, rank, firm);
    change < 0 && firm & FIRM_MASK == 0
}

/// Counts a derivation that is a row of an input. Those come in any order, so a count may dip below zero on its way.
/// Returns whether the row is now due to fall. If it is due to come, it is absent and touched, and has a count.
#[inline]
pub(super) fn count_fed(table: &mut Table, id: RowId, change: i64) -> bool {
    count(table, id, 0, change);
    table.flags(id) & NEW != 0 && join_words(table.notes(id)) & FIRM_MASK == 0
}

/// Begins a round in which these rows come.
pub(super) fn raise(table: &mut Table, rows: &[RowId], round: i64) {
    assert!(round < i64::MAX >> FIRM_BITS, "ranks are used up");
    for &id in rows {
        note(table, id, round, table.count(id));
        table.set_present(id, true);
        table.toggle(id, FRONTIER);
    }
}

/// Begins a round in which these rows fall. One that is listed again is dropped from the list.
pub(super) fn topple(table: &mut Table, rows: &mut Vec<RowId>) {
    rows.retain(|&id| {
        let stands = table.flags(id) & (NEW | FRONTIER) == NEW;
        table.toggle(id, if stands { FRONTIER } else { 0 });
        stands
    });
}

/// Ends a round in which these rows came, or fell.
pub(super) fn settle(table: &mut Table, rows: &[RowId], present: bool) {
    for &id in rows {
        table.toggle(id, FRONTIER);
        table.set_present(id, present);
    }
}
