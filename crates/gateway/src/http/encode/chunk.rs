//! A coded chunk as JSON. Each value of its dictionaries is rendered once, and a row is then a few copies.
//!
//! The rendered dictionaries may be many times as large as the chunk, and thousands of readers may have stopped. So they
//! belong to a small cache of the thread, and a reader that has been away renders them again.

use std::{
    cell::RefCell,
    collections::VecDeque,
    sync::{Arc, Weak},
};

use cutwater_rows::{Changes, Chunk};

use super::json::put_value;

/// For how many unfinished chunks a thread keeps the dictionaries.
const CACHED_CHUNKS: usize = 8;
/// A text of up to this length is copied as a block of this length, which takes no call.
const BLOCK_BYTES: usize = 32;

thread_local! {
    static CACHE: RefCell<VecDeque<Arc<Rendered>>> = RefCell::default();
}

/// Writes the rows of one chunk, some at a time.
pub(super) struct ChunkEncoder {
    chunk: Changes,
    next_row: usize,
    rendered: Weak<Rendered>,
}

struct Rendered {
    /// Each value, with the comma before it and any bracket of its row. A block of padding follows.
    texts: Vec<u8>,
    /// Where each begins, and where the last ends.
    bounds: Vec<u32>,
    /// Row after row, the index of each value.
    cells: Vec<u32>,
    width: usize,
}

impl ChunkEncoder {
    pub(super) fn new(chunk: Changes) -> Self {
        ChunkEncoder { chunk, next_row: 0, rendered: Weak::new() }
    }

    /// Writes a row, and more until `out` is long enough. Returns whether it has written the last.
    pub(super) fn render(&mut self, out: &mut Vec<u8>, limit_bytes: usize, follows_a_row: bool) -> bool {
        let render = || Rendered::new(self.chunk.chunks().next().expect("a chunk")).into();
        let rendered = self.rendered.upgrade().unwrap_or_else(render);
        let Rendered { texts, bounds, cells, width } = &*rendered;
        let mut skipped = usize::from(!follows_a_row);
        out.reserve(limit_bytes.saturating_sub(out.len()).min(2 * self.chunk.size()) + 8 * BLOCK_BYTES);
        for row in cells.chunks(*width).skip(self.next_row) {
            for &cell in row {
                let start = bounds[cell as usize] as usize + std::mem::take(&mut skipped);
                let length = bounds[cell as usize + 1] as usize - start;
                if length <= BLOCK_BYTES {
                    out.extend_from_slice(&texts[start..][..BLOCK_BYTES]);
                    out.truncate(out.len() - BLOCK_BYTES + length);
                } else {
                    out.extend_from_slice(&texts[start..][..length]);
                }
            }
            self.next_row += 1;
            if out.len() >= limit_bytes {
                break;
            }
        }
        let is_done = self.next_row * width == cells.len();
        if !is_done && self.rendered.strong_count() == 0 {
            self.rendered = Arc::downgrade(&rendered);
            CACHE.with_borrow_mut(|cache| {
                cache.truncate(CACHED_CHUNKS - 1);
                cache.push_front(rendered);
            });
        }
        is_done
    }
}

impl Rendered {
    fn new(chunk: Chunk<'_>) -> Self {
        let (columns, width) = (chunk.decode_all(), chunk.width());
        let (mut texts, mut bounds) = (Vec::with_capacity(BLOCK_BYTES * (columns.values().len() + 1)), vec![0]);
        for column in 0..width {
            bounds.extend(columns.get(column).values.iter().map(|&value| {
                texts.push(b',');
                texts.extend((column == 0).then_some(b'['));
                put_value(&mut texts, value);
                texts.extend((column + 1 == width).then_some(b']'));
                texts.len() as u32
            }));
        }
        texts.extend_from_slice(&[0; BLOCK_BYTES]);
        Rendered { texts, bounds, cells: columns.cells(0..chunk.len()), width }
    }
}
