//! The members of each group of a `min` or `max`, as pairing heaps (Fredman, Sedgewick, Sleator and Tarjan, 1986) in
//! one arena.
//!
//! Most members never become their group's extreme, so keeping them sorted would be wasted work. A heap's root is
//! stored in its group's row, so an insertion costs one comparison and one node at the end of the arena. The other
//! members are ordered only when the root's value is deleted.
//!
//! Unlike in the paper, deletion is lazy: it inserts a tombstone with the count -1, which cancels the member when both
//! reach the root. No node is ever freed. Once the arena is mostly garbage it becomes *stale*, and its owner rebuilds
//! it.
//!
//! A root's value is strictly better than any below it, so its count is that of all the members with that value.

use std::io;

use bytemuck::{Pod, Zeroable};
use cutwater_plan::Extreme;
use cutwater_rows::Type;
use cutwater_store::{
    Array,
    image::{Image, Reader, Writer},
    symbols::Symbols,
    table::words::{join_words, split_words},
};

/// A node's place in the array, plus one.
type Link = u32;
const NO_NODE: Link = 0;

/// The heaps are stale once they have taken in this many times the size of their members, and this many bytes more.
const WASTE_FACTOR: i64 = 3;
const SLACK_BYTES: i64 = 256;

/// The top of a heap: the two words of a value, its count, and its first child. All zero for an empty heap.
pub(crate) type Root = [u32; 4];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Node {
    /// A number, or a symbol's word.
    value: [u32; 2],
    /// It wraps, which is exact as a table has fewer than 2^32 rows.
    count: u32,
    child: Link,
    sibling: Link,
}

pub(crate) struct Heaps {
    best: Extreme,
    kind: Type,
    nodes: Array<Node>,
    members: i64,
    /// The sizes of the present members, and of all insertions and deletions so far. A symbol's text is part of its
    /// size.
    member_bytes: i64,
    taken_bytes: i64,
    is_stale: bool,
}

impl Heaps {
    /// Writes all that does not follow from the plan.
    pub fn save(&self, to: &mut Writer) -> io::Result<()> {
        let Heaps { best: _, kind: _, nodes, members, member_bytes, taken_bytes, is_stale } = self;
        (*members, *member_bytes, *taken_bytes, *is_stale).save(to)?;
        nodes.save(to)
    }

    pub fn restore(&mut self, from: &mut Reader) -> io::Result<()> {
        (self.members, self.member_bytes, self.taken_bytes, self.is_stale) = Image::load(from)?;
        self.nodes = Image::load(from)?;
        Ok(())
    }

    pub fn new(best: Extreme, kind: Type) -> Heaps {
        Heaps { best, kind, nodes: Array::default(), members: 0, member_bytes: 0, taken_bytes: 0, is_stale: false }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.nodes)
    }

    /// That of a node for each member, without the garbage.
    pub fn needed_bytes(&self) -> usize {
        self.members as usize * size_of::<Node>()
    }

    /// Whether they ignore changes until they are rebuilt. Insertions alone never cause that.
    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Every root must be emptied too.
    pub fn clear(&mut self) {
        *self = Heaps::new(self.best, self.kind);
    }

    /// The symbols that they may yet compare. Some of those are in no row any more.
    pub fn symbols(&self) -> impl Iterator<Item = &u32> {
        let nodes = if self.kind == Type::Symbol { &self.nodes[..] } else { &[] };
        nodes.iter().map(|node| &node.value[0])
    }

    /// Applies the insertion (1) or deletion (-1) of a member.
    #[inline]
    pub fn add(&mut self, root: &mut Root, value: i64, change: i64, symbols: &Symbols) {
        let text = if self.kind == Type::Symbol { symbols.text(value as u32).len() } else { 0 };
        let bytes = (size_of::<Node>() + text) as i64;
        self.members += change;
        self.member_bytes += change * bytes;
        self.taken_bytes += bytes;
        self.is_stale |= self.taken_bytes > WASTE_FACTOR * self.member_bytes + SLACK_BYTES;
        if self.is_stale {
            return;
        }
        let mut top = Node::from_root(root);
        let mut other = Node { value: split_words(value), count: change as u32, child: NO_NODE, sibling: NO_NODE };
        if other.value == top.value || top.is_empty() {
            top = Node { value: other.value, count: top.count.wrapping_add(other.count), ..top };
        } else {
            if self.is_better(&other, &top, symbols) {
                std::mem::swap(&mut top, &mut other);
            }
            self.nodes.push(Node { sibling: top.child, ..other });
            top.child = self.nodes.len().try_into().expect("fewer than 2^32 nodes");
        }
        *root = top.to_root();
    }

    /// The best value of a group that has members.
    #[inline]
    pub fn best(&mut self, root: &mut Root, symbols: &Symbols) -> i64 {
        let mut top = Node::from_root(root);
        if top.count == 0 {
            top = self.settle(top, symbols);
            assert_ne!(top.count, 0, "a group has members that its heap lacks");
            *root = top.to_root();
        }
        join_words(&top.value)
    }

    /// The value at a place among a group's members, or else the last. It leaves those before in a chain, so the next call only walks that.
    pub fn nth(&mut self, root: &mut Root, place: u64, symbols: &Symbols) -> i64 {
        let mut last = self.settle(Node::from_root(root), symbols);
        *root = last.to_root();
        let mut passed = u64::from(last.count);
        while passed < place && last.child != NO_NODE {
            let next = *self.node(last.child);
            let next = self.settle(next, symbols);
            *self.node(last.child) = next;
            if next.count == 0 {
                break;
            }
            (last, passed) = (next, passed + u64::from(next.count));
        }
        join_words(&last.value)
    }

    /// The top of a heap once it has all members with its value, unless none is left. It then has one child at most.
    fn settle(&mut self, mut top: Node, symbols: &Symbols) -> Node {
        while top.child != NO_NODE {
            top.child = self.meld_all(top.child, symbols);
            let next = *self.node(top.child);
            if top.count != 0 && next.value != top.value {
                break;
            }
            top = Node { count: top.count.wrapping_add(next.count), ..next };
        }
        top
    }

    /// Makes one heap of a list of siblings: first in pairs, and then those from the last to the first.
    fn meld_all(&mut self, mut rest: Link, symbols: &Symbols) -> Link {
        let mut pairs = NO_NODE;
        while rest != NO_NODE {
            let (first, second) = (self.pop(&mut rest), self.pop(&mut rest));
            let pair = self.meld(first, second, symbols);
            self.node(pair).sibling = std::mem::replace(&mut pairs, pair);
        }
        let mut all = NO_NODE;
        while pairs != NO_NODE {
            let pair = self.pop(&mut pairs);
            all = self.meld(pair, all, symbols);
        }
        all
    }

    /// Takes the first node off a list of siblings, if it has any.
    fn pop(&mut self, list: &mut Link) -> Link {
        let first = *list;
        if first != NO_NODE {
            *list = std::mem::replace(&mut self.node(first).sibling, NO_NODE);
        }
        first
    }

    /// Makes the worse of two nodes the first child of the other. The second may be missing.
    fn meld(&mut self, a: Link, b: Link, symbols: &Symbols) -> Link {
        if b == NO_NODE {
            return a;
        }
        let [first, second] = [a, b].map(|link| *self.node(link));
        let (parent, child) = if self.is_better(&second, &first, symbols) { (b, a) } else { (a, b) };
        self.node(child).sibling = std::mem::replace(&mut self.node(parent).child, child);
        parent
    }

    #[inline]
    fn is_better(&self, a: &Node, b: &Node, symbols: &Symbols) -> bool {
        let (less, more) = if self.best == Extreme::Least { (a.value, b.value) } else { (b.value, a.value) };
        match self.kind {
            Type::Number => join_words(&less) < join_words(&more),
            Type::Symbol => symbols.text(less[0]) < symbols.text(more[0]),
        }
    }

    fn node(&mut self, link: Link) -> &mut Node {
        &mut self.nodes[link as usize - 1]
    }
}

impl Node {
    fn from_root(&[low, high, count, child]: &Root) -> Node {
        Node { value: [low, high], count, child, sibling: NO_NODE }
    }

    fn to_root(self) -> Root {
        [self.value[0], self.value[1], self.count, self.child]
    }

    fn is_empty(&self) -> bool {
        self.count == 0 && self.child == NO_NODE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heap_has_the_best_of_its_members_among_many_ties() {
        let (symbols, mut random) = (Symbols::default(), fastrand::Rng::with_seed(1));
        for best in [Extreme::Least, Extreme::Greatest] {
            let (mut heaps, mut root, mut members) = (Heaps::new(best, Type::Number), Root::default(), Vec::new());
            for round in 0..5000 {
                for _ in 0..random.usize(1..5) {
                    members.push(random.i64(-20..20));
                    heaps.add(&mut root, members[members.len() - 1], 1, &symbols);
                }
                members.sort_by_key(|&member| best.key(member));
                for _ in 0..random.usize(..4 + round / 500 % 2 * 4).min(members.len() - 1) {
                    let place = if random.bool() { 0 } else { random.usize(..members.len()) };
                    heaps.add(&mut root, members.remove(place), -1, &symbols);
                }
                if heaps.is_stale() {
                    heaps.clear();
                    root = Root::default();
                    members.iter().rev().for_each(|&member| heaps.add(&mut root, member, 1, &symbols));
                }
                assert_eq!(heaps.best(&mut root, &symbols), members[0]);
            }
        }
    }
}
