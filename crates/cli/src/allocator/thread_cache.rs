//! A thread cache: the last few small blocks of each size that a thread has freed, as in tcmalloc.
//!
//! mimalloc hands out all of a page's other free blocks before one that has just been freed. In a large heap those have long
//! left the processor's caches, so each short-lived block costs a miss. These are handed out last in, first out.

use std::{
    alloc::Layout,
    cell::Cell,
    ptr::{self, NonNull},
};

/// Sizes are rounded up to whole words, as both allocators do anyway.
const WORD_BYTES: usize = size_of::<usize>();
const CLASSES: usize = 128;
/// A thread keeps no further block of a size once those come to this. Each may keep a page from being given back.
const CLASS_BYTES: usize = 2048;

thread_local! {
    static CACHE: ThreadCache = const { ThreadCache([const { FreeList::new() }; CLASSES]) };
}

struct ThreadCache([FreeList; CLASSES]);

/// The first word of each block points to the next.
struct FreeList {
    first: Cell<*mut u8>,
    bytes: Cell<usize>,
}

/// A size of blocks that are cached.
#[derive(Clone, Copy)]
pub(super) struct SizeClass(usize);

impl SizeClass {
    #[inline]
    pub(super) fn of(layout: Layout) -> Option<SizeClass> {
        let index = layout.size().wrapping_sub(1) / WORD_BYTES;
        (index < CLASSES && layout.align() <= WORD_BYTES).then_some(SizeClass(index))
    }

    /// That with which all its blocks are allocated and freed.
    #[inline]
    pub(super) fn layout(self) -> Layout {
        Layout::array::<usize>(self.0 + 1).expect("a small size")
    }

    /// The block that this thread has freed last, if it has kept any.
    #[inline]
    pub(super) fn take(self) -> Option<NonNull<u8>> {
        CACHE.try_with(|cache| cache.pop(self)).ok()?
    }

    /// Keeps a block, if there is room, and says whether there was.
    ///
    /// # Safety
    /// The block has this class's layout, and nobody uses it any more.
    #[inline]
    pub(super) unsafe fn keep(self, block: *mut u8) -> bool {
        let push = |cache: &ThreadCache| {
            let FreeList { first, bytes } = &cache.0[self.0];
            let has_room = bytes.get() < CLASS_BYTES;
            if has_room {
                unsafe { block.cast::<*mut u8>().write(first.replace(block)) };
                bytes.set(bytes.get() + self.layout().size());
            }
            has_room
        };
        CACHE.try_with(push).unwrap_or(false)
    }
}

/// Frees the blocks that this thread has kept.
pub(super) fn flush() {
    CACHE.try_with(ThreadCache::flush).ok();
}

impl FreeList {
    const fn new() -> FreeList {
        FreeList { first: Cell::new(ptr::null_mut()), bytes: Cell::new(0) }
    }
}

impl ThreadCache {
    #[inline]
    fn pop(&self, class: SizeClass) -> Option<NonNull<u8>> {
        let FreeList { first, bytes } = &self.0[class.0];
        let block = NonNull::new(first.get())?;
        // SAFETY: `keep` has written this word, and the block has been the list's since.
        first.set(unsafe { block.cast().read() });
        bytes.set(bytes.get() - class.layout().size());
        Some(block)
    }

    fn flush(&self) {
        for class in (0..CLASSES).map(SizeClass) {
            while let Some(block) = self.pop(class) {
                // SAFETY: It was allocated with this layout, and has left the list.
                unsafe { super::free(block.as_ptr(), class.layout()) }
            }
        }
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        self.flush();
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::GlobalAlloc;

    use super::*;
    use crate::Allocator;

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_and_shrink_and_no_two_overlap() {
        let (mut rng, mut blocks) = (fastrand::Rng::with_seed(1), Vec::new());
        for fill in (0..=u8::MAX).cycle().take(100_000) {
            let scale = rng.u32(..12);
            let size = rng.usize(1..=1 << scale);
            // SAFETY: Each block is used within its size, and is freed once, with its layout.
            unsafe {
                let (block, align) = if blocks.len() <= rng.usize(..1000) {
                    let align = 1 << rng.u32(..6);
                    (Allocator.alloc_zeroed(Layout::from_size_align(size, align).unwrap()), align)
                } else {
                    let (block, layout, own): (_, Layout, _) = blocks.swap_remove(rng.usize(..blocks.len()));
                    let block = Allocator.realloc(block, layout, size);
                    assert!((0..size.min(layout.size())).all(|at| *block.add(at) == own));
                    (block, layout.align())
                };
                assert_eq!(block.addr() % align, 0);
                block.write_bytes(fill, size);
                let layout = Layout::from_size_align(size, align).unwrap();
                if rng.bool() { blocks.push((block, layout, fill)) } else { Allocator.dealloc(block, layout) }
            }
        }
    }

    #[test]
    fn the_block_that_was_freed_last_comes_next_and_can_be_had_zeroed() {
        let layout = Layout::new::<[u8; 100]>();
        // SAFETY: As above.
        unsafe {
            let block = Allocator.alloc(layout);
            block.write_bytes(1, layout.size());
            Allocator.dealloc(block, layout);
            let again = Allocator.alloc_zeroed(layout);
            assert_eq!((again, *again.cast()), (block, [0u8; 100]));
        }
    }
}
