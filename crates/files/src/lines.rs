//! Numbered lines of text, which end in LF, CR LF or CR.

use std::io::{BufRead, BufReader, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;

use crate::{Error, Remark};

const BUFFER_BYTES: usize = 64 << 10;

/// A file's text as UTF-8, without a byte order mark. UTF-16 is converted, and other bytes are left to be refused.
pub fn decoded(file: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(file)
}

pub(crate) struct Lines<'a> {
    input: BufReader<Box<dyn Read + 'a>>,
    /// The present line, without its end.
    pub text: String,
    /// That of the present line. The last may have none.
    pub end: &'static str,
    pub number: u64,
}

impl<'a> Lines<'a> {
    pub fn new(file: impl Read + 'a) -> Self {
        let input = BufReader::with_capacity(BUFFER_BYTES, Box::new(decoded(file)) as Box<dyn Read>);
        Lines { input, text: String::new(), end: "\n", number: 0 }
    }

    /// Moves to the next line, if there is one.
    pub fn advance(&mut self) -> Result<bool, Error> {
        if self.input.fill_buf()?.is_empty() {
            return Ok(false);
        }
        let mut bytes = std::mem::take(&mut self.text).into_bytes();
        bytes.clear();
        self.number += 1;
        self.end = loop {
            let buffer = self.input.fill_buf()?;
            let length = memchr::memchr2(b'\n', b'\r', buffer).unwrap_or(buffer.len());
            let last = buffer.get(length).copied();
            bytes.extend_from_slice(&buffer[..length]);
            self.input.consume(length + usize::from(last.is_some()));
            match last {
                None if length == 0 => break "",
                None => {}
                Some(b'\n') => break "\n",
                Some(_) if self.input.fill_buf()?.starts_with(b"\n") => {
                    self.input.consume(1);
                    break "\r\n";
                }
                Some(_) => break "\r",
            }
        };
        self.text = String::from_utf8(bytes).map_err(|error| Remark {
            line: self.number,
            text: String::from_utf8_lossy(error.as_bytes()).into_owned(),
            at: error.utf8_error().valid_up_to(),
            message: "this is not UTF-8; save the file as text in that encoding".to_owned(),
        })?;
        Ok(true)
    }

    pub fn remark(&self, at: usize, message: impl Into<String>) -> Remark {
        Remark { line: self.number, text: self.text.clone(), at, message: message.into() }
    }
}
