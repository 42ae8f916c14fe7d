//! Short-lived lists, which each thread reuses.
//!
//! Every step of a join makes a few. The allocator would give a small step blocks from all over its heap, each a cache miss.

use std::{
    cell::RefCell,
    ops::{Deref, DerefMut},
    thread::LocalKey,
};

use crate::table::Group;

/// A thread keeps no more spare lists of a type than this, and none of more bytes than this.
const SPARE_LISTS: usize = 32;
const SPARE_BYTES: usize = 16 << 10;

/// A `Vec` that goes back to its thread's spare ones when it is dropped.
pub struct Buffer<T: Item = u32>(Vec<T>);

/// What a [`Buffer`] can hold.
pub trait Item: Copy + 'static {
    /// The empty lists of each thread.
    fn spare() -> &'static LocalKey<RefCell<Vec<Vec<Self>>>>;
}

macro_rules! items {
    ($($item:ty),*) => {$(
        impl Item for $item {
            #[inline(always)]
            fn spare() -> &'static LocalKey<RefCell<Vec<Vec<Self>>>> {
                thread_local!(static SPARE: RefCell<Vec<Vec<$item>>> = const { RefCell::new(Vec::new()) });
                &SPARE
            }
        }
    )*};
}
items!(bool, u32, u64, i64, Group);

impl<T: Item> Buffer<T> {
    /// An empty one.
    #[inline(never)]
    pub fn new() -> Self {
        Buffer(T::spare().with_borrow_mut(Vec::pop).unwrap_or_default())
    }

    /// One that has one item.
    #[inline(never)]
    pub fn of(item: T) -> Self {
        let mut buffer = Buffer::new();
        buffer.push(item);
        buffer
    }

    /// One that has an item so many times.
    #[inline(never)]
    pub fn filled(item: T, length: usize) -> Self {
        let mut buffer = Buffer::new();
        buffer.resize(length, item);
        buffer
    }
}

impl<T: Item> Default for Buffer<T> {
    /// One that is to stay empty, and takes no spare list.
    #[inline]
    fn default() -> Self {
        Buffer(Vec::new())
    }
}

impl<T: Item> Clone for Buffer<T> {
    fn clone(&self) -> Self {
        self.iter().copied().collect()
    }
}

impl<T: Item> FromIterator<T> for Buffer<T> {
    #[inline(always)]
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut buffer = Buffer::new();
        buffer.extend(items);
        buffer
    }
}

impl<T: Item> Drop for Buffer<T> {
    #[inline(never)]
    fn drop(&mut self) {
        if (1..=SPARE_BYTES / size_of::<T>()).contains(&self.capacity()) {
            self.clear();
            T::spare().with_borrow_mut(|spare| {
                if spare.len() < SPARE_LISTS {
                    spare.push(std::mem::take(&mut self.0));
                }
            });
        }
    }
}

impl<T: Item> Deref for Buffer<T> {
    type Target = Vec<T>;

    #[inline(always)]
    fn deref(&self) -> &Vec<T> {
        &self.0
    }
}

impl<T: Item> DerefMut for Buffer<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Vec<T> {
        &mut self.0
    }
}
