//! The order of a read's rows. Each row has a *key*: bytes that sort as it does, and from which it can be had back.
//!
//! A page begins after a key. So a row that stays comes in exactly one page, whatever else comes and goes between them.

use std::collections::{BTreeSet, BinaryHeap};

use bytes::Bytes;
use cutwater_plan::Column;
use cutwater_protocol::read::{Read, ReadRefusal, SortColumn};
use cutwater_rows::{Changes, ChangesBuilder, Sign, Value};
use smallvec::SmallVec;

/// Each value of a key begins with its type.
const NUMBER: u8 = 1;
const SYMBOL: u8 = 2;
/// A text ends with two zeros, and a zero within it is followed by this.
const ESCAPE: u8 = 1;
/// A longer key is shortened before it is given to a client, if the next row allows that.
const LONG_KEY_BYTES: usize = 1 << 10;
/// What a key takes in an [`OrderedAnswer`], beside its bytes.
const ENTRY_BYTES: usize = 48;

/// The columns that come first, each with whether it descends.
#[derive(Clone, Default)]
pub(super) struct Order(Vec<(usize, bool)>);

/// Some rows in order, and the place after which more follow.
pub(crate) struct Page {
    pub(crate) rows: Changes,
    pub(crate) next: Option<Bytes>,
}

impl Order {
    pub(super) fn new(wanted: &[SortColumn], columns: &[Column]) -> Result<Order, ReadRefusal> {
        let mut order = Order::default();
        for SortColumn { name, is_descending } in wanted {
            let Some(column) = columns.iter().position(|column| column.name == *name) else {
                let known = Vec::from_iter(columns.iter().map(|column| &*column.name)).join(", ");
                return Err(ReadRefusal::BadOrder(format!(
                    "`order` names {name:?}, and the answer's columns are ({known})"
                )));
            };
            if order.0.iter().any(|&(earlier, _)| earlier == column) {
                return Err(ReadRefusal::BadOrder(format!("`order` names `{name}` twice")));
            }
            order.0.push((column, *is_descending));
        }
        Ok(order)
    }

    /// All the columns of a row, in the order of its key, and the mask with which the bytes of each are flipped. It has no end.
    fn columns(&self) -> impl Iterator<Item = (usize, u8)> {
        let rest = (0..).filter(|column| self.0.iter().all(|(listed, _)| listed != column));
        self.0.iter().map(|&(column, descends)| (column, if descends { !0 } else { 0 })).chain(rest.map(|it| (it, 0)))
    }

    fn encode(&self, row: &[Value], key: &mut Vec<u8>) {
        key.clear();
        for (column, mask) in self.columns().take(row.len()) {
            let start = key.len() + 1;
            match row[column] {
                Value::Number(number) => key.extend([NUMBER].into_iter().chain((number ^ i64::MIN).to_be_bytes())),
                Value::Symbol(text) => {
                    key.push(SYMBOL);
                    for part in text.split_inclusive(|&byte| byte == 0) {
                        key.extend_from_slice(part);
                        key.extend(part.ends_with(&[0]).then_some(ESCAPE));
                    }
                    key.extend([0, 0]);
                }
            }
            key[start..].iter_mut().for_each(|byte| *byte ^= mask);
        }
    }

    fn decode(&self, key: &[u8], rows: &mut ChangesBuilder) {
        let (mut bytes, mut values) = (key.iter().copied(), SmallVec::<[(usize, u8, Vec<u8>); 4]>::new());
        for (column, mask) in self.columns() {
            let Some(kind) = bytes.next() else { break };
            let mut plain = bytes.by_ref().map(|byte| byte ^ mask);
            let value = match kind {
                NUMBER => plain.take(size_of::<i64>()).collect(),
                _ => {
                    std::iter::from_fn(|| plain.next().filter(|&it| it != 0 || plain.next() == Some(ESCAPE))).collect()
                }
            };
            values.push((column, kind, value));
        }
        values.sort_unstable_by_key(|&(column, ..)| column);
        let values = values.iter().map(|(_, kind, bytes)| match bytes.first_chunk().filter(|_| *kind == NUMBER) {
            Some(&number) => Value::Number(i64::from_be_bytes(number) ^ i64::MIN),
            None => Value::Symbol(bytes),
        });
        rows.push_values(Sign::Insert, values);
    }

    /// Picks the page of a read from rows in any order. It holds one more than that has.
    pub(super) fn select(&self, read: &Read, rows: &Changes) -> Page {
        let (mut least, mut key) = (BinaryHeap::<Vec<u8>>::new(), Vec::new());
        for_each_row(rows, |_, row| {
            self.encode(row, &mut key);
            if read.after.as_ref().is_some_and(|after| key[..] <= after[..]) {
            } else if least.len() <= limit(read) {
                least.push(key.clone());
            } else if let Some(mut greatest) = least.peek_mut().filter(|greatest| key < **greatest) {
                std::mem::swap(&mut *greatest, &mut key);
            }
        });
        let mut keys = least.into_vec();
        keys.sort_unstable();
        self.page(read, keys.iter().map(Vec::as_slice))
    }

    /// The page of a read, given the keys beyond its place, in order.
    fn page<'k>(&self, read: &Read, mut keys: impl Iterator<Item = &'k [u8]>) -> Page {
        let (mut rows, mut last) = (ChangesBuilder::default(), None);
        keys.by_ref().take(limit(read)).for_each(|key| self.decode(last.insert(key), &mut rows));
        Page { rows: rows.finish(), next: last.zip(keys.next()).map(|(last, next)| between(last, next)) }
    }
}

fn limit(read: &Read) -> usize {
    read.limit.map_or(usize::MAX, |limit| limit as usize)
}

/// A place from the one key on, and before the other. Of a long key it keeps little more than the two have in common.
fn between(last: &[u8], next: &[u8]) -> Bytes {
    let length = LONG_KEY_BYTES.max(last.iter().zip(next).take_while(|(a, b)| a == b).count() + 1);
    match (length..last.len()).find(|&index| last[index] < u8::MAX) {
        Some(index) => [&last[..index], &[last[index] + 1]].concat().into(),
        None => Bytes::copy_from_slice(last),
    }
}

/// A whole answer in one order, so that a page costs only its own rows.
pub(crate) struct OrderedAnswer {
    order: Order,
    keys: BTreeSet<Box<[u8]>>,
    pub(super) bytes: usize,
}

impl OrderedAnswer {
    pub(super) fn new(order: Order, answer: &Changes) -> Self {
        let (mut keys, mut key) = (Vec::<Box<[u8]>>::with_capacity(answer.len()), Vec::new());
        for_each_row(answer, |_, row| {
            order.encode(row, &mut key);
            keys.push(key[..].into());
        });
        let bytes = keys.iter().map(|key| ENTRY_BYTES + key.len()).sum();
        OrderedAnswer { order, keys: keys.into_iter().collect(), bytes }
    }

    /// Applies the next diff, or some of it.
    pub(super) fn apply(&mut self, diff: &Changes) {
        let mut key = Vec::new();
        for_each_row(diff, |sign, row| {
            self.order.encode(row, &mut key);
            let is_exact =
                if sign == Sign::Insert { self.keys.insert(key[..].into()) } else { self.keys.remove(&key[..]) };
            assert!(is_exact, "a diff leads on from the answer before it");
            self.bytes = self.bytes.strict_add_signed(sign.count() as isize * (ENTRY_BYTES + key.len()) as isize);
        });
    }

    pub(super) fn mean_row_bytes(&self) -> usize {
        self.bytes / self.keys.len().max(1)
    }

    pub(super) fn page(&self, read: &Read) -> Page {
        use std::ops::Bound::{Excluded, Unbounded};
        let beyond = self.keys.range::<[u8], _>((read.after.as_deref().map_or(Unbounded, Excluded), Unbounded));
        self.order.page(read, beyond.map(|key| &**key))
    }
}

fn for_each_row(changes: &Changes, mut visit: impl FnMut(Sign, &[Value])) {
    changes.for_each(|sign, row| visit(sign, &SmallVec::<[_; 8]>::from_iter(row.values())));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_place_after_a_long_key_is_short_whatever_the_length_of_the_next() {
        let long = |first: u8| [vec![first; LONG_KEY_BYTES], vec![u8::MAX; 2], vec![7; 1 << 20]].concat();
        for next in [vec![2], long(2)] {
            let place = between(&long(1), &next);
            assert!(long(1)[..] <= place[..] && place[..] < next[..] && place.len() < 2 * LONG_KEY_BYTES);
        }
    }

    #[test]
    fn pages_have_each_row_once_and_in_order_whatever_its_values() {
        let long = ["a", "b"].map(|end| "x".repeat(2 * LONG_KEY_BYTES) + end + &"y".repeat(LONG_KEY_BYTES));
        let texts = ["", "\0", "\0\0", "\0\u{1}", "\u{1}", "a", "a\0", "ab", "é", &long[0], &long[1]];
        let numbers = [i64::MIN, -1, 0, 1, 256, i64::MAX];
        let rows = Vec::from_iter(texts.iter().flat_map(|&text| numbers.map(|it| [text.into(), Value::Number(it)])));
        let mut answer = ChangesBuilder::default();
        rows.iter().for_each(|row| answer.push_values(Sign::Insert, *row));
        let answer = answer.finish();
        for listed in [vec![], vec![(0, true)], vec![(1, false)], vec![(1, true), (0, true)]] {
            let (order, mut expected) = (Order(listed), rows.clone());
            let compare = |(a, b): (Value, Value), mask| if mask == 0 { a.cmp(&b) } else { b.cmp(&a) };
            for (column, mask) in Vec::from_iter(order.columns().take(2)).into_iter().rev() {
                expected.sort_by(|a, b| compare((a[column], b[column]), mask));
            }
            let ordered = OrderedAnswer::new(order.clone(), &answer);
            for limit in [1, 4, 66] {
                let mut read = Read { limit: Some(limit), ..Read::default() };
                for wanted in expected.chunks(limit as usize) {
                    let (selected, Page { rows, next }) = (order.select(&read, &answer), ordered.page(&read));
                    assert_eq!((&selected.rows, &selected.next), (&rows, &next));
                    assert!(rows.iter().flat_map(|(_, row)| row.values()).eq(wanted.concat()));
                    read.after = next;
                }
                assert_eq!(read.after, None);
            }
        }
    }
}
