//! Carries any document of a `json` column through a [`Value`], which by itself rounds long numbers and gives one name a meaning.
//!
//! A long number is read as an object of one member, which has its text. That member's name is random, so no document has it. So is
//! the name that stands for the reserved one. The types of this crate write both as they were, and so does [`to_string`].
//! What is nested deeper than `serde_json` reads is carried as text, just as a long number is.

use std::{
    io::{self, BufRead, BufReader, Read},
    sync::LazyLock,
};

use serde::{
    Serialize, Serializer,
    de::{DeserializeOwned, IgnoredAny},
    ser::Error,
};
use serde_json::{Value, json};
use serde_with::{As, Same, SerializeAs, ser::SerializeAsWrap};

use crate::raw_json::{RESERVED, RawJson};

static TAG: LazyLock<String> = LazyLock::new(|| format!("number-{:016x}", fastrand::u64(..)));
static STAND_IN: LazyLock<String> = LazyLock::new(|| format!("{RESERVED}-{:016x}", fastrand::u64(..)));

/// The deepest level that `serde_json` reads, which is left for the object with a text.
const LAST_LEVEL: usize = 127;

/// The text of a long number, or of what is nested too deeply.
pub fn text_of(value: &Value) -> Option<&str> {
    value.as_object().filter(|object| object.len() == 1)?.get(&*TAG)?.as_str()
}

/// Reads a document.
pub fn from_slice<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    let mut tagged = Vec::new();
    Tagger::new(json, false).read_to_end(&mut tagged).map_err(serde_json::Error::io)?;
    serde_json::from_slice(&tagged)
}

/// Reads transactions that follow one another, each as soon as it has come.
pub fn transactions<T: DeserializeOwned>(json: impl Read) -> impl Iterator<Item = serde_json::Result<T>> {
    serde_json::Deserializer::from_reader(BufReader::new(Tagger::new(BufReader::new(json), true))).into_iter()
}

/// Writes a document.
pub fn to_string(value: &Value) -> String {
    serde_json::to_string(&SerializeAsWrap::<_, Exact>::new(value)).expect("a value is JSON")
}

/// Writes a value with its long numbers.
pub(crate) struct Exact;
/// The same for values, or for rows, by their names.
pub(crate) type ExactValues = As<std::collections::BTreeMap<Same, Exact>>;
pub(crate) type ExactRows = As<std::collections::BTreeMap<Same, Vec<Vec<Exact>>>>;

impl SerializeAs<Value> for Exact {
    fn serialize_as<S: Serializer>(value: &Value, serializer: S) -> Result<S::Ok, S::Error> {
        let exact = SerializeAsWrap::<_, Exact>::new;
        match (value, text_of(value)) {
            (_, Some(text)) => serde_json::from_str::<RawJson<'_>>(text).map_err(Error::custom)?.serialize(serializer),
            (Value::Array(elements), _) => serializer.collect_seq(elements.iter().map(exact)),
            (Value::Object(members), _) => serializer.collect_map(
                members.iter().map(|(name, it)| (if *name == *STAND_IN { RESERVED } else { name }, exact(it))),
            ),
            _ => value.serialize(serializer),
        }
    }
}

/// Rewrites JSON as it passes. `serde_json` shows a number's text only with a feature that changes every crate.
struct Tagger<R> {
    input: R,
    output: io::Cursor<Vec<u8>>,
    scan: Scan,
}

#[derive(Default)]
struct Scan {
    /// Whether the documents are transactions, whose `meta` keeps its own text.
    spares_meta: bool,
    depth: usize,
    is_escaped: bool,
    /// Whether an object has begun, and has no name yet.
    is_at_first_name: bool,
    is_in_meta: bool,
    /// That which is being read, with its opening quote.
    string: Vec<u8>,
    number: Vec<u8>,
    /// The array or object that has begun at the last level.
    deep: Vec<u8>,
}

impl<R> Tagger<R> {
    fn new(input: R, spares_meta: bool) -> Self {
        Tagger { input, output: io::Cursor::default(), scan: Scan { spares_meta, ..Scan::default() } }
    }
}

impl<R: BufRead> Read for Tagger<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.output.fill_buf()?.is_empty() {
            let (input, mut output) = (self.input.fill_buf()?, Vec::new());
            let length = input.len();
            input.iter().for_each(|&byte| self.scan.push(byte, &mut output));
            self.input.consume(length);
            if length == 0 {
                self.scan.end_number(&mut output);
                output.append(&mut self.scan.deep);
                output.append(&mut self.scan.string);
            }
            self.output = io::Cursor::new(output);
            if length == 0 {
                break;
            }
        }
        self.output.read(buffer)
    }
}

impl Scan {
    fn push(&mut self, byte: u8, output: &mut Vec<u8>) {
        if !self.string.is_empty() {
            self.string.push(byte);
            if byte == b'"' && !self.is_escaped {
                self.end_string(output);
            }
            self.is_escaped = byte == b'\\' && !self.is_escaped;
            return;
        }
        let goes_deep = matches!(byte, b'{' | b'[') && self.depth + 1 == LAST_LEVEL && !self.is_in_meta;
        if goes_deep || (!self.deep.is_empty() && byte != b'"') {
            self.end_number(output);
            return self.push_deep(byte, output);
        }
        if matches!(byte, b'-' | b'0'..=b'9') || (b"+.eE".contains(&byte) && !self.number.is_empty()) {
            return self.number.push(byte);
        }
        self.end_number(output);
        match byte {
            b'"' => return self.string.push(byte),
            b'{' | b'[' => (self.depth, self.is_at_first_name) = (self.depth + 1, byte == b'{'),
            b'}' | b']' => (self.depth, self.is_at_first_name) = (self.depth.saturating_sub(1), false),
            _ => {}
        }
        output.push(byte);
    }

    fn push_deep(&mut self, byte: u8, output: &mut Vec<u8>) {
        self.deep.push(if byte == b'\n' { b' ' } else { byte });
        match byte {
            b'{' | b'[' => self.depth += 1,
            b'}' | b']' => self.depth -= 1,
            _ => {}
        }
        if self.depth < LAST_LEVEL {
            match serde_json::from_slice::<RawJson<'_>>(&self.deep) {
                Ok(text) => output.extend(json!({ &*TAG: text.get() }).to_string().bytes()),
                // The parser says what is wrong with it.
                Err(_) => output.extend(&self.deep),
            }
            self.deep.clear();
        }
    }

    fn end_string(&mut self, output: &mut Vec<u8>) {
        if !self.deep.is_empty() {
            return self.deep.append(&mut self.string);
        }
        let is = |name: &str| {
            self.string.len() > name.len() && serde_json::from_slice::<String>(&self.string).is_ok_and(|it| it == name)
        };
        if self.spares_meta && self.depth == 1 {
            self.is_in_meta = is("meta");
        }
        if self.is_at_first_name && !self.is_in_meta && is(RESERVED) {
            self.string = format!("{:?}", *STAND_IN).into();
        }
        self.is_at_first_name = false;
        output.append(&mut self.string);
    }

    fn end_number(&mut self, output: &mut Vec<u8>) {
        if self.number.is_empty() {
            return;
        }
        if is_long(&self.number) && !self.is_in_meta {
            output.extend([br#"{""#, TAG.as_bytes(), br#"":""#, &self.number, br#""}"#].concat());
        } else {
            output.extend(&self.number);
        }
        self.number.clear();
    }
}

/// Whether it is a number, and a [`Value`] would write another.
fn is_long(number: &[u8]) -> bool {
    let digits = |text: &[u8]| {
        let mantissa = text.iter().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
        String::from_iter(mantissa.filter(|it| it.is_ascii_digit()).map(|&it| char::from(it)))
            .trim_matches('0')
            .to_owned()
    };
    if number.len() <= f64::DIGITS as usize && !number.iter().any(|byte| byte.eq_ignore_ascii_case(&b'e')) {
        return false;
    }
    match serde_json::from_slice::<serde_json::Number>(number) {
        Ok(read) => read.is_f64() && digits(read.to_string().as_bytes()) != digits(number),
        Err(_) => serde_json::from_slice::<IgnoredAny>(number).is_ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Transaction;

    const LONG: [&str; 6] =
        ["0.33333333333333333333", "-12345678.123456789123", "18446744073709551616", "1e400", "1E-400", "3e-324"];

    #[test]
    fn a_long_number_is_written_as_it_was_read() {
        for number in LONG {
            for json in [number.to_owned(), format!(r#"{{"a\"\\":["{number}",{number}],"meta":{number}}}"#)] {
                assert_eq!(to_string(&from_slice(json.as_bytes()).unwrap()), json);
            }
            assert_eq!(text_of(&from_slice(number.as_bytes()).unwrap()), Some(number));
        }
    }

    #[test]
    fn so_is_the_reserved_name() {
        let json = format!(r#"[{{"{RESERVED}":"1"}},{{}},"{RESERVED}",{{"!":1,"{RESERVED}":2}}]"#);
        assert_eq!(to_string(&from_slice(json.as_bytes()).unwrap()), json);
        assert_eq!(serde_json::from_str::<crate::RawJson<'_>>(&json).unwrap().get(), json);
    }

    #[test]
    fn so_is_a_document_of_any_depth() {
        let inner = format!(r#"{{"{RESERVED}":["]\"}}",{}]}}"#, LONG[0]);
        for levels in (120..132).chain([100_000]) {
            let nested = |inner: &str| format!("{}{inner}{}", "[".repeat(levels), "]".repeat(levels));
            for json in [nested(&inner), nested(LONG[0]), nested("[],1,[]")] {
                assert_eq!(to_string(&from_slice(json.as_bytes()).unwrap()), json);
            }
            for json in [nested("[1 2]"), nested("[}"), nested("[")] {
                assert!(from_slice::<Value>(json.as_bytes()).is_err());
            }
        }
    }

    #[test]
    fn all_else_is_read_as_usual() {
        for json in ["[0.25, 1.50e2, -0, 0.0, 1e23, 18446744073709551615, true, false]", "01", "1.e5", "-", "[1-2]", ""]
        {
            assert_eq!(from_slice::<Value>(json.as_bytes()).ok(), serde_json::from_str(json).ok(), "{json}");
        }
    }

    #[test]
    fn a_transaction_keeps_its_numbers_wherever_they_are() {
        let json = r#"{"meta":{"a":N},"clear":[{"relation":"r","where":{"a":N}}],"delete":{"r":[[N]]},"insert":{"meta":[[[N]]]}}"#;
        let json = json.replace('N', LONG[0]);
        let (head, tail) = json.as_bytes().split_at(20);
        let read: Vec<Transaction> =
            transactions(head.chain(tail).chain(json.as_bytes())).map(Result::unwrap).collect();
        assert_eq!(Vec::from_iter(read.iter().map(|it| serde_json::to_string(it).unwrap())), [&*json, &*json]);
    }
}
