//! JSON documents: their canonical form, and an index that finds a member without reading the rest.
//!
//! The canonical form has no white space, and the keys of an object in the order of their bytes. Of equal keys the last counts. Strings
//! and numbers are laid out as in RFC 8785, but a number keeps all its digits. So two documents are equal exactly if their texts are.
//!
//! A *parsed* document is a symbol like any other, so no evaluator needs a cache, and what it is charged depends on nothing else:
//!
//! ```text
//!   parsed   the canonical text, tables, the length of that text, the root's table
//!   table    of an array or an object that is not empty: how many entries it has, and those
//!   entry    where a member's key and its value begin within the container, and the value's table
//! ```
//!
//! Each number is four bytes of ASCII, which keeps the whole UTF-8. The empty symbol stands for a text that is no JSON.

use std::{borrow::Cow, cmp::Ordering, fmt};

use jiter::{Jiter, JiterError, Peek};

use crate::{
    decimal::Decimal,
    value::{Fault, MAX_CAT_BYTES},
};

/// A document whose canonical form is longer is refused.
pub const MAX_BYTES: usize = MAX_CAT_BYTES;
/// So is one with arrays and objects nested deeper.
pub const MAX_DEPTH: usize = 128;

const FIELD_BYTES: usize = 4;
const FIELD_BITS: usize = 7;

/// Why a text is not taken as JSON.
#[derive(Debug)]
pub enum JsonError {
    /// It is none.
    Syntax(JiterError),
    /// See [`MAX_BYTES`].
    TooLong,
    /// See [`MAX_DEPTH`].
    TooDeep,
    /// A number's exponent does not fit in 32 bits.
    Exponent,
}

impl From<JiterError> for JsonError {
    fn from(error: JiterError) -> Self {
        JsonError::Syntax(error)
    }
}

impl fmt::Display for JsonError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            JsonError::Syntax(error) => write!(f, "this is not JSON: {error}"),
            JsonError::TooLong => write!(f, "a JSON value may have {} MiB", MAX_BYTES >> 20),
            JsonError::TooDeep => write!(f, "a JSON value may nest {MAX_DEPTH} deep"),
            JsonError::Exponent => f.write_str("the exponent of a JSON number must fit in 32 bits"),
        }
    }
}

impl std::error::Error for JsonError {}

/// The canonical form of a document.
pub fn canonical(text: &[u8]) -> Result<String, JsonError> {
    let mut out = Vec::with_capacity(text.len().min(MAX_BYTES));
    Builder::new(&mut out).document(text)?;
    Ok(String::from_utf8(out).expect("the parser has checked each string"))
}

/// Makes the parsed form of a document in `out`, which must be empty.
pub(crate) fn parse(text: &[u8], out: &mut Vec<u8>) {
    let mut builder = Builder::new(out);
    match builder.document(text) {
        Ok(root) => builder.finish(root),
        Err(_) => out.clear(),
    }
}

/// The same, of an array of these strings.
pub(crate) fn parse_strings<'s>(strings: impl Iterator<Item = &'s str>, out: &mut Vec<u8>) {
    let mut builder = Builder::new(out);
    for string in strings {
        builder.text.push(if builder.open.is_empty() { b'[' } else { b',' });
        builder.open.push(Entry { key: builder.text.len(), value: builder.text.len(), table: 0 });
        put_escaped(builder.text, string);
    }
    builder.text.push(b']');
    let root = builder.close(0);
    builder.finish(root);
}

/// A member of a container. An element of an array has a key of no length.
#[derive(Clone, Copy)]
struct Entry {
    key: usize,
    value: usize,
    /// Where the value's entries begin among the tables, or 0 if it has none.
    table: usize,
}

struct Builder<'a> {
    text: &'a mut Vec<u8>,
    tables: Vec<u8>,
    /// The members so far of all containers that are open.
    open: Vec<Entry>,
}

impl<'a> Builder<'a> {
    fn new(text: &'a mut Vec<u8>) -> Self {
        Builder { text, tables: Vec::with_capacity(512), open: Vec::with_capacity(32) }
    }

    /// Writes a document, and gives its table.
    fn document(&mut self, input: &[u8]) -> Result<usize, JsonError> {
        let mut json = Jiter::new(input);
        let first = json.peek()?;
        let root = self.value(&mut json, input, first, 0)?;
        json.finish()?;
        Ok(root)
    }

    fn value(&mut self, json: &mut Jiter, input: &[u8], first: Peek, depth: usize) -> Result<usize, JsonError> {
        let (start, outer) = (self.text.len(), self.open.len());
        match first {
            Peek::String => put_string(self.text, json.known_str()?, input),
            Peek::Array | Peek::Object if depth == MAX_DEPTH => return Err(JsonError::TooDeep),
            Peek::Array => {
                self.text.push(b'[');
                let mut next = json.known_array()?;
                while let Some(first) = next {
                    let value = self.text.len() - start;
                    let table = self.value(json, input, first, depth + 1)?;
                    self.open.push(Entry { key: value, value, table });
                    next = json.array_step()?;
                    self.text.extend(next.map(|_| b','));
                }
                self.text.push(b']');
            }
            Peek::Object => {
                self.text.push(b'{');
                let mut next = json.known_object()?;
                while let Some(name) = next {
                    let key = self.text.len() - start;
                    put_string(self.text, name, input);
                    self.text.push(b':');
                    let (value, first) = (self.text.len() - start, json.peek()?);
                    let table = self.value(json, input, first, depth + 1)?;
                    self.open.push(Entry { key, value, table });
                    next = json.next_key()?;
                    self.text.extend(next.map(|_| b','));
                }
                self.text.push(b'}');
                self.sort_members(start, outer);
            }
            Peek::Null => json.known_null().map(|()| self.text.extend_from_slice(b"null"))?,
            Peek::True | Peek::False => {
                self.text.extend_from_slice(if json.known_bool(first)? { b"true" } else { b"false" })
            }
            _ => Decimal::parse(json.known_number_bytes(first)?).ok_or(JsonError::Exponent)?.write(self.text),
        }
        if self.text.len() > MAX_BYTES { Err(JsonError::TooLong) } else { Ok(self.close(outer)) }
    }

    /// Rewrites the object that begins at `start` and has just ended, unless its keys ascend.
    fn sort_members(&mut self, start: usize, outer: usize) {
        let (object, entries) = (&self.text[start..], &self.open[outer..]);
        let key = |entry: &Entry| &object[entry.key + 1..entry.value - 2];
        if entries.is_sorted_by(|a, b| compare_keys(key(a), key(b)).is_lt()) {
            return;
        }
        let ends = entries[1..].iter().map(|next| next.key).chain([object.len()]);
        let mut members = Vec::from_iter(entries.iter().copied().zip(ends));
        members.sort_unstable_by(|(a, _), (b, _)| compare_keys(key(a), key(b)).then(b.key.cmp(&a.key)));
        members.dedup_by(|(a, _), (b, _)| key(a) == key(b));
        let object = self.text.split_off(start);
        self.open.truncate(outer);
        for (Entry { key, value, table }, end) in members {
            self.text.push(if self.open.len() == outer { b'{' } else { b',' });
            let moved = self.text.len() - start;
            self.open.push(Entry { key: moved, value: moved + value - key, table });
            self.text.extend_from_slice(&object[key..end - 1]);
        }
        self.text.push(b'}');
    }

    /// Makes a table of the open entries from this one on, if there are any.
    fn close(&mut self, outer: usize) -> usize {
        if self.open.len() == outer {
            return 0;
        }
        self.tables.extend(field(self.open.len() - outer));
        let table = self.tables.len();
        for Entry { key, value, table } in self.open.drain(outer..) {
            self.tables.extend_from_slice([key, value, table].map(field).as_flattened());
        }
        table
    }

    fn finish(self, root: usize) {
        let footer = [self.text.len(), root].map(field);
        self.text.extend_from_slice(&self.tables);
        self.text.extend_from_slice(footer.as_flattened());
    }
}

fn field(number: usize) -> [u8; FIELD_BYTES] {
    std::array::from_fn(|at| (number >> (FIELD_BITS * at)) as u8 & 0x7f)
}

fn field_at(bytes: &[u8], at: usize) -> usize {
    bytes[at..at + FIELD_BYTES].iter().rfold(0, |number, &byte| number << FIELD_BITS | usize::from(byte))
}

/// The parser lends a part of its input exactly if the string has no escape.
fn put_string(out: &mut Vec<u8>, string: &str, input: &[u8]) {
    if !input.as_ptr_range().contains(&string.as_ptr()) {
        return put_escaped(out, string);
    }
    out.push(b'"');
    out.extend_from_slice(string.as_bytes());
    out.push(b'"');
}

fn put_escaped(out: &mut Vec<u8>, string: &str) {
    serde_json::to_writer(out, string).expect("memory takes any string");
}

/// The bytes that the inside of a canonical string stands for. It reads no further than it is asked to.
fn unescaped(mut rest: &[u8]) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let byte;
        (byte, rest) = match rest {
            [b'\\', b'u', _, _, high, low, rest @ ..] => {
                ((high - b'0') << 4 | char::from(*low).to_digit(16)? as u8, rest)
            }
            [b'\\', letter, rest @ ..] => {
                (b"bfnrt".iter().position(|it| it == letter).map_or(*letter, |at| b"\x08\x0c\n\r\t"[at]), rest)
            }
            [byte, rest @ ..] => (*byte, rest),
            [] => return None,
        };
        Some(byte)
    })
}

fn compare_keys(a: &[u8], b: &[u8]) -> Ordering {
    match a.iter().zip(b).find(|(a, b)| a != b || **a == b'\\') {
        Some((b'\\', _) | (_, b'\\')) => unescaped(a).cmp(unescaped(b)),
        Some((a, b)) => a.cmp(b),
        None => a.len().cmp(&b.len()),
    }
}

/// A value within a parsed document.
#[derive(Clone, Copy)]
pub(crate) struct Node<'a> {
    /// In canonical form.
    pub text: &'a [u8],
    table: usize,
    tables: &'a [u8],
}

impl<'a> Node<'a> {
    /// The value at a JSON Pointer (RFC 6901). It takes a binary search for each step.
    pub fn at(parsed: &'a [u8], pointer: &[u8]) -> Result<Node<'a>, Fault> {
        let footer = parsed.len().checked_sub(2 * FIELD_BYTES).filter(|_| is_pointer(pointer));
        let footer = footer.ok_or(Fault::Undefined)?;
        let (text, tables) = parsed.split_at(field_at(parsed, footer));
        let root = Node { text, table: field_at(parsed, footer + FIELD_BYTES), tables };
        let (mut node, mut rest) = (root, pointer);
        while let [_slash, steps @ ..] = rest {
            let token;
            (token, rest) = steps.split_at(memchr::memchr(b'/', steps).unwrap_or(steps.len()));
            node = node.step(token).ok_or_else(|| root.fault_of(pointer, rest))?;
        }
        Ok(node)
    }

    /// Why a pointer finds nothing at the step before `after`. If that and others together spell a key, they lack its escapes.
    fn fault_of(self, pointer: &[u8], after: &[u8]) -> Fault {
        let name = name_of(pointer);
        let (mut node, mut start, end) = (Some(self), 1, name.len() - name_len(after));
        for token in pointer.split(|&byte| byte == b'/').skip(1) {
            let Some(here) = node else { break };
            if here.has_key_among(pointer, &name, start, end.max(start + name_len(token) + 1)) {
                return Fault::Undefined;
            }
            (node, start) = (here.step(token), start + name_len(token) + 1);
        }
        Fault::Missing
    }

    /// Whether a key is the pointer's `name` from `start` to the end of a step, which is not before `least`.
    fn has_key_among(self, pointer: &[u8], name: &[u8], start: usize, least: usize) -> bool {
        let (mut end, mut most) = (name.len(), name.len());
        for token in pointer.rsplit(|&byte| byte == b'/') {
            if most.min(end) < least {
                break;
            }
            if end <= most {
                let wanted = &name[start..end];
                let Err(place) = self.search(wanted) else { return true };
                // A key that is shorter begins the one before this place too.
                let Some(before) = place.checked_sub(1).and_then(|it| self.key(it)) else { break };
                most = start + unescaped(inside(before)).zip(wanted).take_while(|(a, b)| a == *b).count();
            }
            end -= name_len(token) + 1;
        }
        false
    }

    fn step(self, token: &[u8]) -> Option<Node<'a>> {
        if self.is_array() {
            let is_index = matches!(token, b"0" | [b'1'..=b'9', ..]);
            return self.member(str::from_utf8(token).ok().filter(|_| is_index)?.parse().ok()?);
        }
        self.member(self.search(&name_of(token)).ok()?)
    }

    /// The index of a key, or else where it would be.
    fn search(self, name: &[u8]) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            match unescaped(inside(self.key(middle).ok_or(0usize)?)).cmp(name.iter().copied()) {
                Ordering::Less => low = middle + 1,
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    pub fn is_array(self) -> bool {
        self.text[0] == b'['
    }

    pub fn is_object(self) -> bool {
        self.text[0] == b'{'
    }

    /// How many members it has.
    pub fn len(self) -> usize {
        self.table.checked_sub(FIELD_BYTES).map_or(0, |at| field_at(self.tables, at))
    }

    fn entry(self, index: usize) -> Option<Entry> {
        let field = |number| field_at(self.tables, self.table + FIELD_BYTES * (3 * index + number));
        (index < self.len()).then(|| Entry { key: field(0), value: field(1), table: field(2) })
    }

    pub fn member(self, index: usize) -> Option<Node<'a>> {
        let Entry { value, table, .. } = self.entry(index)?;
        let end = self.entry(index + 1).map_or(self.text.len(), |next| next.key);
        Some(Node { text: &self.text[value..end - 1], table, ..self })
    }

    /// That of a member of an object, as a JSON string.
    pub fn key(self, index: usize) -> Option<&'a [u8]> {
        self.entry(index).filter(|_| self.is_object()).map(|Entry { key, value, .. }| &self.text[key..value - 1])
    }
}

/// A part of a pointer without its escapes.
fn name_of(steps: &[u8]) -> Cow<'_, [u8]> {
    if !steps.contains(&b'~') {
        return Cow::Borrowed(steps);
    }
    let mut parts = steps.split(|&byte| byte == b'~');
    let mut name = Vec::from(parts.next().unwrap_or_default());
    for part in parts {
        name.push(if part[0] == b'0' { b'~' } else { b'/' });
        name.extend_from_slice(&part[1..]);
    }
    Cow::Owned(name)
}

fn name_len(steps: &[u8]) -> usize {
    steps.iter().filter(|&&byte| byte != b'~').count()
}

fn inside(string: &[u8]) -> &[u8] {
    &string[1..string.len() - 1]
}

/// The text of a canonical string. If that has escapes, it is made in `scratch`.
pub(crate) fn text_of<'a>(string: &'a [u8], scratch: &'a mut Vec<u8>) -> &'a [u8] {
    if memchr::memchr(b'\\', string).is_none() {
        return inside(string);
    }
    scratch.extend(unescaped(inside(string)));
    scratch
}

/// Whether a text is a JSON Pointer: empty, or steps that each begin with `/`, with `~` only in `~0` and `~1`.
pub fn is_pointer(text: &[u8]) -> bool {
    let mut after_tildes = text.split(|&byte| byte == b'~').skip(1);
    matches!(text, [] | [b'/', ..]) && after_tildes.all(|rest| matches!(rest, [b'0' | b'1', ..]))
}

/// Appends the step of a JSON Pointer that leads to the member with this key.
pub fn put_step(key: &[u8], out: &mut Vec<u8>) {
    out.push(b'/');
    for byte in key {
        out.extend_from_slice(match byte {
            b'~' => b"~0",
            b'/' => b"~1",
            _ => std::slice::from_ref(byte),
        });
    }
}
