//! Server-sent events, as a gateway writes them: the kind and the id, and then data of any length.

use std::{
    io,
    io::{BufRead, Read},
};

/// The data of one event, without its line ends. It has an end only if the event is whole: otherwise reading fails.
pub(crate) struct Data<R> {
    stream: R,
    line: io::Cursor<String>,
    is_whole: bool,
    pub(crate) is_cut_off: bool,
}

/// The kind, the id and the data of the next event, unless the stream is over.
pub(crate) fn next_event<R: BufRead>(stream: R) -> Option<(String, String, Data<R>)> {
    let mut data = Data { stream, line: io::Cursor::default(), is_whole: false, is_cut_off: false };
    let (mut kind, mut id) = Default::default();
    loop {
        match data.next_line().ok()?.split_once(':') {
            Some(("event", value)) => value.trim().clone_into(&mut kind),
            Some(("id", value)) => value.trim().clone_into(&mut id),
            Some(("data", _)) => return Some((kind, id, data)),
            _ => {}
        }
    }
}

impl<R: BufRead> Data<R> {
    /// Of that line, only data is left to be read.
    fn next_line(&mut self) -> io::Result<&str> {
        let line = self.line.get_mut();
        line.clear();
        if self.stream.read_line(line).is_err() || line.pop() != Some('\n') {
            self.is_cut_off = true;
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let start = line.len() - line.strip_prefix("data:").map_or(0, str::len);
        self.line.set_position(start as u64);
        Ok(self.line.get_ref())
    }
}

impl<R: BufRead> Read for Data<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !self.is_whole && self.line.fill_buf()?.is_empty() {
            self.is_whole = self.next_line()?.is_empty();
        }
        self.line.read(buffer)
    }
}
