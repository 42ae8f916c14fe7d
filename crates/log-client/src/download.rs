//! Puts a saved answer together from the registry's pieces.
//!
//! The registry may have two answers at one cut: that before a gap, and the acknowledged one, which also says who is behind. Which
//! it gives may change between two pieces. They have the same rows, so they differ only if their sizes do.

use cutwater_protocol::log::{AnswerId, Request};

/// What has come of one answer.
#[derive(Default)]
pub struct Download {
    bytes: Vec<u8>,
    size: u64,
}

impl Download {
    /// Asks for the next piece.
    pub fn request(&self, answer: AnswerId) -> Request {
        Request::Fetch { answer, offset: self.bytes.len() as u64 }
    }

    /// Takes the reply to that, and gives the answer once it is whole. After a piece of another answer it begins anew.
    pub fn push(&mut self, piece: &[u8], size: u64) -> Option<Vec<u8>> {
        if std::mem::replace(&mut self.size, size) != size && !self.bytes.is_empty() {
            self.bytes.clear();
            return None;
        }
        self.bytes.reserve_exact(size as usize - self.bytes.len());
        self.bytes.extend_from_slice(piece);
        (self.bytes.len() as u64 == size).then(|| std::mem::take(&mut self.bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 513.
    #[test]
    fn the_pieces_of_two_answers_are_not_joined() {
        let mut download = Download::default();
        let mut fetch = |answer: &[u8]| {
            let piece = answer[download.bytes.len()..].chunks(2).next().unwrap_or_default();
            download.push(piece, answer.len() as u64)
        };
        assert_eq!(fetch(b"rows"), None);
        assert_eq!((0..9).find_map(|_| fetch(b"t:rows")).unwrap(), b"t:rows");
    }
}
