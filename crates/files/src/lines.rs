//! Numbered lines of text, which end in LF, CR LF or CR.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs_rw::{DecodingReader, MalformedError};

use crate::{Error, Remark};

const BUFFER_BYTES: usize = 64 << 10;

/// What to say of bytes that [`decoded`] refuses.
pub const NOT_TEXT: &str = "this is not UTF-8, or UTF-16 with a byte order mark; save the file as text in UTF-8";

/// A file's text as UTF-8, without a byte order mark. UTF-16 is converted. A malformed character is an error of the kind `InvalidData`.
pub fn decoded(file: impl Read) -> impl Read {
    DecodingReader::new(BufReader::with_capacity(BUFFER_BYTES, file), encoding_rs::UTF_8.new_decoder())
}

pub(crate) struct Lines<'a> {
    input: BufReader<Box<dyn Read + 'a>>,
    /// The present line, without its end.
    pub text: String,
    /// That of the present line. The last may have none.
    pub end: &'static str,
    pub number: u64,
    /// Whether a malformed character comes before what `input` gives next.
    is_at_fault: bool,
}

impl<'a> Lines<'a> {
    pub fn new(file: impl Read + 'a) -> Self {
        let input = BufReader::with_capacity(BUFFER_BYTES, Box::new(decoded(file)) as Box<dyn Read>);
        Lines { input, text: String::new(), end: "\n", number: 0, is_at_fault: false }
    }

    /// Moves to the next line, if there is one.
    pub fn advance(&mut self) -> Result<bool, Error> {
        self.fill()?;
        if self.input.buffer().is_empty() && !self.is_at_fault {
            return Ok(false);
        }
        let (mut bytes, mut fault) = (std::mem::take(&mut self.text).into_bytes(), None);
        bytes.clear();
        self.number += 1;
        self.end = loop {
            self.fill()?;
            fault = fault.or(std::mem::take(&mut self.is_at_fault).then_some(bytes.len()));
            let buffer = self.input.buffer();
            let length = memchr::memchr2(b'\n', b'\r', buffer).unwrap_or(buffer.len());
            let last = buffer.get(length).copied();
            bytes.extend_from_slice(&buffer[..length]);
            self.input.consume(length + usize::from(last.is_some()));
            match last {
                None if length == 0 => break "",
                None => {}
                Some(b'\n') => break "\n",
                Some(_) if self.skip_line_feed()? => break "\r\n",
                Some(_) => break "\r",
            }
        };
        self.text = String::from_utf8(bytes).expect("the decoder gives UTF-8");
        let fault = fault.map(|at| (at, NOT_TEXT)).or_else(|| padding_in(&self.text));
        fault.map_or(Ok(true), |(at, message)| Err(self.remark(at, message).into()))
    }

    /// Fills the buffer, and notes any malformed character on the way.
    fn fill(&mut self) -> io::Result<()> {
        loop {
            match self.input.fill_buf() {
                Err(error) if MalformedError::wrapped_in(&error).is_some() => self.is_at_fault = true,
                outcome => return outcome.map(drop),
            }
        }
    }

    fn skip_line_feed(&mut self) -> io::Result<bool> {
        self.fill()?;
        let is_there = !self.is_at_fault && self.input.buffer().starts_with(b"\n");
        self.input.consume(is_there.into());
        Ok(is_there)
    }

    pub fn remark(&self, at: usize, message: impl Into<String>) -> Remark {
        Remark { line: self.number, text: self.text.clone(), at, message: message.into() }
    }
}

/// Where a line has a character that editors do not show and that is no part of a value, and what to say of it.
fn padding_in(line: &str) -> Option<(usize, &'static str)> {
    let at = memchr::memchr2(0, 0x1a, line.as_bytes())?;
    Some(match line.as_bytes()[at] {
        0 => (
            at,
            "this has a NUL, as in a damaged file or UTF-16 without a byte order mark; save the file as text in UTF-8",
        ),
        _ => (at, "this has a Ctrl-Z, with which some tools end a file; remove it"),
    })
}
