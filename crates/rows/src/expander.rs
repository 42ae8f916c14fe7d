//! Turns a list into plain rows a part at a time, for a reader that has no room for a whole chunk.

use bytes::{Buf, Bytes};

use crate::{Chunk, chunk::begins_coded, packed::Packer, varint};

/// How far the first entry of some bytes has been taken. It holds no rows, so a reader that stops costs nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expander {
    /// Of a chunk, the rows that have been taken.
    rows_taken: usize,
    /// Of a plain row, the bytes that are left.
    bytes_left: usize,
}

impl Expander {
    /// Takes about `room` bytes of plain rows, and at least one byte, off the front of a list or of the next of its
    /// [parts](crate::Changes::parts). A chunk stays there until all of its rows have been taken.
    pub fn take(&mut self, bytes: &mut Bytes, room: usize) -> Bytes {
        if self.bytes_left == 0 && begins_coded(bytes) {
            let chunk = Chunk::take_entry(&mut &bytes[..]).expect("a chunk");
            let (mut rows, count) = (Packer::default(), (room * chunk.len() / chunk.size()).max(1));
            let columns = chunk.decode_all();
            for row in columns.cells(self.rows_taken..chunk.len().min(self.rows_taken + count)).chunks(chunk.width()) {
                rows.push_values(chunk.sign(), row.iter().map(|&cell| columns.values()[cell as usize]));
                self.rows_taken += 1;
                if rows.size() >= room {
                    break;
                }
            }
            drop(columns);
            if self.rows_taken == chunk.len() {
                self.rows_taken = 0;
                bytes.advance(chunk.bytes.len());
            }
            return rows.finish();
        }
        let (most, mut end) = (room.clamp(1, bytes.len()), self.bytes_left);
        while end < most && !begins_coded(&bytes[end..]) {
            let header = varint::take(&mut &bytes[end..]);
            end += varint::size(header) + header as usize / 2;
        }
        self.bytes_left = end.saturating_sub(most);
        bytes.split_to(end.min(most))
    }
}
