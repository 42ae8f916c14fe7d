//! Brings the rows of a large result together by one column, which names their tenant.
//!
//! A chunk of one tenant is divided by shard, and again by tenant, with a copy each. A mixed one would be coded anew both times.

use foldhash::HashMap;

/// Fewer rows are not worth grouping, and neither are runs of equal keys that are already this long on average.
const LEAST_ROWS: usize = 256;
const LONG_RUN: usize = 2048;

/// The places of some keys, in the order that brings equal ones together and is otherwise stable. `None` if that is not worth it.
pub fn order(keys: impl ExactSizeIterator<Item = u32> + Clone) -> Option<Vec<u32>> {
    let mut breaks = keys.clone().zip(keys.clone().skip(1)).filter(|(key, next)| key != next);
    if keys.len() < LEAST_ROWS || breaks.nth(keys.len() / LONG_RUN).is_none() {
        return None;
    }
    // A counting sort, by the order in which the keys first come.
    let (keys, mut groups, mut next) = (Vec::from_iter(keys), HashMap::default(), Vec::new());
    let runs = Vec::from_iter(keys.chunk_by(u32::eq).map(|run| {
        let group = *groups.entry(run[0]).or_insert(next.len());
        next.resize(groups.len(), 0);
        next[group] += run.len();
        (group as u32, run.len() as u32)
    }));
    next.iter_mut().fold(0, |start, rows| start + std::mem::replace(rows, start));
    let (mut order, mut place) = (vec![0; keys.len()], 0);
    for (group, rows) in runs {
        let next = &mut next[group as usize];
        order[*next..][..rows as usize].iter_mut().zip(place..).for_each(|(slot, place)| *slot = place);
        (*next, place) = (*next + rows as usize, place + rows);
    }
    Some(order)
}

/// How many of so many rows, from the first on, are in its group. It looks at few, so it is right only if they are together.
pub(super) fn first_length(rows: usize, is_in_first: impl Fn(usize) -> bool) -> usize {
    let (mut last, mut step) = (0, 1);
    while last + step < rows && is_in_first(last + step) {
        (last, step) = (last + step, 2 * step);
    }
    while step > 1 {
        step /= 2;
        last += if last + step < rows && is_in_first(last + step) { step } else { 0 };
    }
    last + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_keys_come_together_in_their_order() {
        let keys = Vec::from_iter((0..5000u32).map(|at| at / 3 * 7919 % 61));
        let mut expected = Vec::from_iter(0..keys.len() as u32);
        expected.sort_by_key(|&at| keys.iter().position(|&key| key == keys[at as usize]));
        assert_eq!(order(keys.iter().copied()), Some(expected));
        assert_eq!(order((0..5000).map(|at| at / 2500)), None);
    }

    #[test]
    fn a_group_ends_where_its_key_does() {
        for (rows, length) in (1..70).flat_map(|rows| (1..=rows).map(move |length| (rows, length))) {
            assert_eq!(first_length(rows, |row| row < length), length);
        }
    }
}
