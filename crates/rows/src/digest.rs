//! A digest of a multiset of rows: the sum of their hashes, as in Bellare and Micciancio's AdHash (1997).
//!
//! It depends neither on the order of the rows nor on their encoding, and a delete undoes its insert. So a snapshot and its deltas
//! have the digest of the rows that they leave. It finds accidents, and is no defence against an attacker.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;

use crate::Changes;

const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// That of some rows of some relations. The same build gives the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest(u64);

impl Digest {
    /// That of some changes of the relation with this number.
    pub fn of(relation: usize, changes: &Changes) -> Digest {
        let (state, mut sum) = (FixedState::default(), 0u64);
        for chunk in changes.chunks() {
            let (columns, mut rows) = (chunk.decode_all(), vec![state.hash_one(relation); chunk.len()]);
            for column in (0..chunk.width()).map(|place| columns.get(place)) {
                let values = Vec::from_iter(column.values.iter().map(|value| state.hash_one(value)));
                column.codes.for_each(|row, code| rows[row] = mix(rows[row] ^ values[code]));
            }
            let all = rows.into_iter().fold(0, u64::wrapping_add);
            sum = sum.wrapping_add(all.wrapping_mul(chunk.sign().count() as u64));
        }
        Digest(sum)
    }
}

fn mix(word: u64) -> u64 {
    let product = u128::from(word) * u128::from(ODD);
    product as u64 ^ (product >> 64) as u64
}

impl std::ops::Add for Digest {
    type Output = Digest;

    fn add(self, other: Digest) -> Digest {
        Digest(self.0.wrapping_add(other.0))
    }
}

impl std::iter::Sum for Digest {
    fn sum<I: Iterator<Item = Digest>>(digests: I) -> Digest {
        digests.fold(Digest::default(), std::ops::Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChangesBuilder, Sign};

    fn pairs(pairs: impl IntoIterator<Item = (i64, i64)>) -> Changes {
        let mut rows = ChangesBuilder::default();
        pairs.into_iter().for_each(|(a, b)| rows.push_values(Sign::Insert, [a.into(), b.into(), "text".into()]));
        rows.finish()
    }

    #[test]
    fn it_depends_on_the_rows_that_are_left_and_on_nothing_else() {
        let (all, of) = (|| (0..500).map(|n| (n % 7, n)), |rows: Changes| Digest::of(0, &rows));
        assert_eq!(of(pairs(all())), of(pairs(all().rev()).coded(1000)));
        assert_eq!(of(pairs(all())) + of(pairs(all().skip(9)).negated()), of(pairs(all().take(9))));
        assert_ne!(of(pairs(all())), Digest::of(1, &pairs(all())));
        assert_ne!(of(pairs([(1, 2), (3, 4)])), of(pairs([(1, 4), (3, 2)])));
        assert_ne!(of(pairs([(1, 2)])), of(pairs([(2, 1)])));
    }
}
