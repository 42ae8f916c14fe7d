//! The table of a sieve: rows, each with a span of values, of which those are found that overlap another span.
//!
//! It is an interval tree that is made once (Cormen et al., section 14.3), and is implicit in a sorted list. The two ends are only ever
//! compared with their like, so they may be of different types, and the first may be above the last.

use std::ops::Range;

use cutwater_plan::cidr::Block;
use cutwater_rows::Value;

use super::memo::hash;
use crate::eval::code::Order;

/// No more than this of a text is compared, or is hashed at either end. A search may find too much.
const TEXT_BYTES: usize = 256;
/// What an allocation takes beyond its contents.
const ALLOCATION_BYTES: usize = 16;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum End {
    Number(i64),
    Text(Box<[u8]>),
}

/// The first and the last.
pub(super) type Ends = [End; 2];

impl Default for End {
    fn default() -> End {
        End::Number(0)
    }
}

/// The span from one value to another. `None` if it overlaps nothing.
pub(super) fn ends(order: Order, values: [Value; 2]) -> Option<Ends> {
    Some(match (order, values[0]) {
        (Order::Addresses, Value::Symbol(text)) => Block::parse(text)?.sortable_ends().map(|it| End::Text(it.into())),
        (Order::Hashes, Value::Symbol(text)) => {
            let part = text.len().min(TEXT_BYTES);
            [hash((text.len(), &text[..part], &text[text.len() - part..])) as i64; 2].map(End::Number)
        }
        _ => values.map(|value| match value {
            Value::Number(number) => End::Number(number),
            Value::Symbol(text) => End::Text(text[..text.len().min(TEXT_BYTES)].into()),
        }),
    })
}

struct Span {
    ends: Ends,
    row: u32,
    /// Of the part of the list whose middle this is, the place of the span that ends last.
    furthest: u32,
}

impl Span {
    fn bytes(&self) -> usize {
        let of_text = |end: &End| if let End::Text(text) = end { ALLOCATION_BYTES + text.len() } else { 0 };
        size_of::<Span>() + self.ends.iter().map(of_text).sum::<usize>()
    }
}

#[derive(Default)]
pub(super) struct Spans {
    list: Vec<Span>,
    bytes: usize,
}

impl Spans {
    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a span, unless it is the same as the last.
    pub fn push(&mut self, ends: Ends, row: u32) {
        if self.list.last().is_none_or(|last| last.row != row || last.ends != ends) {
            self.bytes += self.list.push_mut(Span { ends, row, furthest: 0 }).bytes();
        }
    }

    pub fn truncate(&mut self, length: usize) {
        self.bytes -= self.list.drain(length..).map(|span| span.bytes()).sum::<usize>();
    }

    /// The same, ready to be searched.
    pub fn sorted(mut self) -> Spans {
        self.list.sort_unstable_by(|a, b| a.ends[0].cmp(&b.ends[0]));
        self.list.shrink_to_fit();
        self.note_furthest(0..self.list.len());
        self
    }

    fn note_furthest(&mut self, part: Range<usize>) -> Option<usize> {
        let middle = (!part.is_empty()).then(|| part.start.midpoint(part.end))?;
        let halves = [part.start..middle, middle + 1..part.end].map(|half| self.note_furthest(half));
        let furthest = halves.into_iter().flatten().chain([middle]).max_by_key(|&at| &self.list[at].ends[1])?;
        self.list[middle].furthest = furthest as u32;
        Some(furthest)
    }

    /// Adds the row of each span that ends at the first of these or later, and begins at the second or earlier.
    pub fn find(&self, ends: &Ends, found: &mut Vec<u32>) {
        self.find_in(0..self.list.len(), ends, found);
    }

    fn find_in(&self, part: Range<usize>, ends @ [low, high]: &Ends, found: &mut Vec<u32>) {
        let middle = part.start.midpoint(part.end);
        if part.is_empty() || self.list[self.list[middle].furthest as usize].ends[1] < *low {
            return;
        }
        self.find_in(part.start..middle, ends, found);
        let Span { ends: [first, last], row, .. } = &self.list[middle];
        if first <= high {
            found.extend((low <= last).then_some(row));
            self.find_in(middle + 1..part.end, ends, found);
        }
    }
}
