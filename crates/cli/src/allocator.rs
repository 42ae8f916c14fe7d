//! The allocator: mimalloc, except that a program or a relay takes its small blocks from the C library.
//!
//! mimalloc keeps each size class on pages of its own, and can give a page back only once all of its blocks are free. That
//! is quick, which suits the few servers. But it costs each process about a megabyte, and a host runs hundreds of programs.
//! The C library merges free neighbours instead, whatever their sizes, in one heap behind one lock.
//!
//! The threads of a large step would queue at that lock. So once a program has needed a huge block, beside which
//! mimalloc's waste is small, only its main thread stays with the C library.
//!
//! From then on, any node also asks for transparent huge pages for its large arrays. A storm reads those at random and
//! fills them afresh, so it is mostly TLB misses and page faults. In a small process they would only waste memory.

#![expect(unsafe_code, reason = "an allocator is unsafe to implement; journal/memory.md has what this one gains")]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    ffi::{CStr, OsStr},
    os::unix::ffi::OsStrExt,
    process::Command,
    ptr,
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use mimalloc::{
    MiMalloc,
    sys::{mi_any_heap_contains, mi_option_arena_max_object_size, mi_option_arena_reserve},
};

use crate::memory::ulimit;

/// A process that has this in its environment is compact.
const COMPACT: &CStr = c"CUTWATER_COMPACT_HEAP";
/// A larger block has mimalloc's pages to itself, and so wastes none.
const MAX_COMPACT_BYTES: usize = 512 << 10;
/// A program that needs a block of this size has hundreds of thousands of rows in one table.
const HUGE_BYTES: usize = 32 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The least that mimalloc reserves for an arena, and the largest block that a sparing process puts there.
const SPARING_ARENA_KIB: libc::c_long = 32 << 10;
const SPARING_BLOCK_KIB: libc::c_long = 1 << 10;
/// Under a lower limit even such an arena is too much.
const MIN_ULIMIT_FOR_ARENAS: u64 = 256 << 20;

/// Blocks up to this size may come from the C library. The first allocation decides, so nothing here may allocate.
static SYSTEM_BYTES: LazyLock<usize> = LazyLock::new(|| {
    IS_MAIN_THREAD.set(true);
    ulimit().into_iter().for_each(Allocator::reserve_sparingly);
    // SAFETY: The name ends in a zero, and nothing in this program changes the environment.
    if unsafe { libc::getenv(COMPACT.as_ptr()) }.is_null() {
        USES_MIMALLOC.store(true, Relaxed);
        return 0;
    }
    // One heap, which shrinks only on `release`. Otherwise a stream of large messages would pay page faults for each, and
    // what other threads have freed would never be given back.
    #[cfg(target_env = "gnu")]
    for (option, value) in [(libc::M_ARENA_MAX, 1), (libc::M_MMAP_MAX, 0), (libc::M_TRIM_THRESHOLD, -1)] {
        // SAFETY: These change where blocks are put, and nothing else.
        unsafe { libc::mallopt(option, value) };
    }
    MAX_COMPACT_BYTES
});

/// Whether mimalloc has been used. A small program need never set it up.
static USES_MIMALLOC: AtomicBool = AtomicBool::new(false);
/// Whether it has needed a huge block.
static IS_HUGE: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_MAIN_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// The binary's global allocator.
pub struct Allocator;

impl Allocator {
    /// Has the process that a command starts put size before speed.
    pub(crate) fn make_compact(command: &mut Command) {
        command.env(OsStr::from_bytes(COMPACT.to_bytes()), "1");
    }

    /// Has this process map little more than it uses. An arena is a GiB otherwise, and is never unmapped, so this precedes the first block.
    fn reserve_sparingly(ulimit: u64) {
        let arena_kib = if ulimit < MIN_ULIMIT_FOR_ARENAS { 0 } else { SPARING_ARENA_KIB };
        mimalloc::option_set(mi_option_arena_reserve, arena_kib);
        mimalloc::option_set(mi_option_arena_max_object_size, SPARING_BLOCK_KIB);
    }

    /// Gives the memory that is free back to the kernel.
    pub(crate) fn release() {
        if USES_MIMALLOC.load(Relaxed) {
            mimalloc::collect(true);
        }
        // SAFETY: It touches only free blocks, under the heap's lock.
        #[cfg(target_env = "gnu")]
        unsafe {
            libc::malloc_trim(0);
        }
    }
}

/// Whether this thread is to take a block of this size from the C library.
#[inline]
fn is_system(bytes: usize) -> bool {
    if bytes > MAX_COMPACT_BYTES {
        USES_MIMALLOC.store(true, Relaxed);
    }
    if bytes >= HUGE_BYTES {
        IS_HUGE.store(true, Relaxed);
    }
    bytes <= *SYSTEM_BYTES && (!IS_HUGE.load(Relaxed) || IS_MAIN_THREAD.get())
}

/// Whether a block came from the C library. Whoever was handed one of mimalloc's has also seen `IS_HUGE` set.
#[inline]
fn was_system(block: *mut u8, bytes: usize) -> bool {
    // SAFETY: It looks up any address in mimalloc's map of its pages, and does not read the block.
    bytes <= *SYSTEM_BYTES && !(IS_HUGE.load(Relaxed) && unsafe { mi_any_heap_contains(block.cast()) })
}

/// Passes on a new block of mimalloc's, with the advice to use huge pages for as much of it as they would fill.
#[inline]
fn advised(block: *mut u8, bytes: usize) -> *mut u8 {
    if bytes >= 2 * HUGE_PAGE_BYTES && !block.is_null() && IS_HUGE.load(Relaxed) {
        let skipped = block.addr().next_multiple_of(HUGE_PAGE_BYTES) - block.addr();
        let length = (bytes - skipped) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        // mimalloc has disabled them for the whole process.
        _ = rustix::thread::disable_transparent_huge_pages(false);
        // SAFETY: The range lies within the block, and this advice changes none of its bytes.
        unsafe { libc::madvise(block.add(skipped).cast(), length, libc::MADV_HUGEPAGE) };
    }
    block
}

// SAFETY: Each call is passed on as it is, to the allocator that made the block.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let bytes = layout.size();
        unsafe { if is_system(bytes) { System.alloc(layout) } else { advised(MiMalloc.alloc(layout), bytes) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let bytes = layout.size();
        unsafe {
            if is_system(bytes) { System.alloc_zeroed(layout) } else { advised(MiMalloc.alloc_zeroed(layout), bytes) }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if was_system(block, layout.size()) {
                System.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        match (was_system(block, layout.size()), is_system(bytes)) {
            (true, true) => unsafe { System.realloc(block, layout, bytes) },
            (false, false) => advised(unsafe { MiMalloc.realloc(block, layout, bytes) }, bytes),
            _ => unsafe {
                let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, bytes.min(layout.size()));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}
