//! The functors that read real values: JSON, times, decimals, versions, texts and addresses.
//!
//! All are strict: the whole of a symbol must be what is asked for. None overflows, as a number that does not fit is malformed.

use std::io::Write as _;

use cutwater_rows::{
    Type,
    Value::{self, Number, Symbol},
};
use jiff::{SignedDuration, civil::DateTime};
use serde::{Deserialize, Serialize};

use super::{Fault, MAX_CAT_BYTES};
use crate::{
    cidr::Block,
    decimal::Decimal,
    json::{self, Node},
};

/// To parse or to convert a byte takes as long as to copy and hash so many.
const PARSING_WEIGHT: usize = 4;
/// So does a step of a pointer, for each of its bytes.
const POINTER_WEIGHT: usize = 16;
const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);
const DAY_SECONDS: i64 = 24 * 60 * 60;

/// One of those functors. The variants are named after what they are in the language.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Builtin {
    /// Of a text: its [parsed form](json), which the other functors of JSON take in its place. It always has a value.
    Parse,
    /// Of a text and a separator: the same, of the array of its pieces.
    Split,
    /// Of a parsed document and a pointer: how many members a generator finds there.
    Count(Members),
    /// Of those and an index below that count: the member.
    Member(Members),
    JsonText,
    JsonNumber,
    JsonValue,
    JsonPointer,
    ToTime,
    FromTime,
    ToDecimal,
    SemverKey,
    Lower,
    Upper,
    Trim,
    CidrLength,
    IpFamily,
    IpFirst,
    IpLast,
    IpNext,
    IpText,
}

/// What a generator gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Members {
    /// Those of an array, as JSON.
    Elements,
    /// Those of an object.
    Keys,
    /// The texts of an array of strings.
    Pieces,
}

impl Builtin {
    /// The types of its arguments.
    pub fn parameters(self) -> &'static [Type] {
        match self {
            Builtin::Split | Builtin::Count(_) | Builtin::JsonText | Builtin::JsonNumber | Builtin::JsonValue => {
                &[Type::Symbol; 2]
            }
            Builtin::Member(_) => &[Type::Symbol, Type::Symbol, Type::Number],
            Builtin::FromTime => &[Type::Number],
            Builtin::ToDecimal => &[Type::Symbol, Type::Number],
            _ => &[Type::Symbol],
        }
    }

    /// The type of its result.
    pub fn result(self) -> Type {
        use Builtin::*;
        let is_number = matches!(self, Count(_) | JsonNumber | ToTime | ToDecimal | CidrLength | IpFamily);
        if is_number { Type::Number } else { Type::Symbol }
    }

    /// Whether it makes a parsed document.
    pub fn parses(self) -> bool {
        matches!(self, Builtin::Parse | Builtin::Split)
    }

    /// Whether its first argument is one.
    pub fn takes_parsed(self) -> bool {
        use Builtin::*;
        matches!(self, Count(_) | Member(_) | JsonText | JsonNumber | JsonValue)
    }

    /// Its work, in bytes copied, given the lengths of its first two arguments and of its result.
    pub(super) fn weight(self, [first, second]: [usize; 2], result: usize) -> usize {
        result + if self.takes_parsed() { POINTER_WEIGHT * second } else { PARSING_WEIGHT * (first + second) }
    }

    /// The value for well-typed arguments. A symbol that has to be made is made in `scratch`, which is overwritten.
    pub(super) fn apply<'a>(self, arguments: &[Value<'a>], scratch: &'a mut Vec<u8>) -> Result<Value<'a>, Fault> {
        scratch.clear();
        let value = match (self, arguments) {
            (_, &[Symbol(parsed), Symbol(pointer), ref index @ ..]) if self.takes_parsed() => {
                return self.read(Node::at(parsed, pointer)?, index, scratch);
            }
            (Builtin::Parse, &[Symbol(text)]) => {
                json::parse(text, scratch);
                Some(Symbol(scratch))
            }
            (Builtin::Split, &[Symbol(text), Symbol(separator)]) => {
                if let (Ok(text), Ok(separator)) = (str::from_utf8(text), str::from_utf8(separator))
                    && text.len() <= MAX_CAT_BYTES
                    && !separator.is_empty()
                {
                    json::parse_strings(text.split(separator), scratch);
                }
                Some(Symbol(scratch))
            }
            (Builtin::JsonPointer, &[Symbol(key)]) => {
                json::put_step(key, scratch);
                (scratch.len() <= MAX_CAT_BYTES).then_some(Symbol(scratch))
            }
            (Builtin::ToTime, &[Symbol(text)]) => to_time(text).map(Number),
            (Builtin::FromTime, &[Number(seconds)]) => from_time(seconds, scratch).map(|()| Symbol(scratch)),
            (Builtin::ToDecimal, &[Symbol(text), Number(places)]) => {
                Decimal::parse(text).filter(|_| places >= 0).and_then(|it| it.scaled(places)).map(Number)
            }
            (Builtin::SemverKey, &[Symbol(text)]) => semver_key(text, scratch).map(|()| Symbol(scratch)),
            (Builtin::Lower | Builtin::Upper, &[Symbol(text)]) => {
                let convert = if self == Builtin::Lower { str::to_lowercase } else { str::to_uppercase };
                *scratch = convert(str::from_utf8(text).or(Err(Fault::Undefined))?).into_bytes();
                (scratch.len() <= MAX_CAT_BYTES).then_some(Symbol(scratch))
            }
            (Builtin::Trim, &[Symbol(text)]) => str::from_utf8(text).ok().map(|text| text.trim().into()),
            (_, &[Symbol(text)]) => return self.of_block(Block::parse(text).ok_or(Fault::Undefined)?, scratch),
            _ => unreachable!("{self:?} of {arguments:?} is ill typed"),
        };
        value.ok_or(Fault::Undefined)
    }

    fn read<'a>(self, node: Node<'a>, index: &[Value], scratch: &'a mut Vec<u8>) -> Result<Value<'a>, Fault> {
        let value = match (self, node.text, index) {
            (Builtin::JsonValue, text, _) => Some(Symbol(text)),
            (_, b"null", _) => return Err(Fault::Missing),
            (Builtin::JsonText, text @ [b'"', ..], _) => Some(Symbol(json::text_of(text, scratch))),
            (Builtin::JsonText, text @ (b"true" | b"false"), _) => Some(Symbol(text)),
            // A longer number does not fit, and is not paid for.
            (Builtin::JsonNumber, text, _) if text.len() <= "-9223372036854775808".len() => {
                str::from_utf8(text).ok().and_then(|text| text.parse().ok()).map(Number)
            }
            (Builtin::Count(members), ..) => {
                let fits = if members == Members::Keys { node.is_object() } else { node.is_array() };
                fits.then(|| Number(node.len() as i64))
            }
            (Builtin::Member(members), _, &[Number(index)]) => match members {
                Members::Elements => node.member(index as usize).map(|it| it.text),
                Members::Keys => node.key(index as usize).map(|key| json::text_of(key, scratch)),
                Members::Pieces => node.member(index as usize).map(|it| json::text_of(it.text, scratch)),
            }
            .map(Symbol),
            _ => None,
        };
        value.ok_or(Fault::Undefined)
    }

    fn of_block(self, block: Block, scratch: &mut Vec<u8>) -> Result<Value<'_>, Fault> {
        match self {
            Builtin::CidrLength => return Ok(Number(block.length().into())),
            Builtin::IpFamily => return Ok(Number(if block.first().is_ipv4() { 4 } else { 6 })),
            Builtin::IpFirst => Block::write_sortable(block.first(), scratch),
            Builtin::IpLast => Block::write_sortable(block.last(), scratch),
            Builtin::IpNext => Block::write_sortable(block.after().ok_or(Fault::Missing)?, scratch),
            Builtin::IpText => write!(scratch, "{block}").expect("memory takes any text"),
            _ => unreachable!("{self:?} takes no block"),
        }
        Ok(Symbol(scratch))
    }
}

/// Of RFC 3339, or of Postgres's text, which has a space for the `T`, and an offset that may lack minutes or have seconds.
/// A fraction is dropped, and a leap second is the second after it.
fn to_time(text: &[u8]) -> Option<i64> {
    let (local, mut rest) = text.split_first_chunk::<19>()?;
    let fits = |(&byte, &wanted): (&u8, &u8)| if wanted == b'0' { byte.is_ascii_digit() } else { byte == wanted };
    let has_shape = |text: &[u8], shape: &[u8]| text.len() == shape.len() && text.iter().zip(shape).all(fits);
    if !has_shape(&local[..10], b"0000-00-00") || !has_shape(&local[11..], b"00:00:00") {
        return None;
    }
    if let [b'.', fraction @ ..] = rest {
        let digits = fraction.iter().take_while(|it| it.is_ascii_digit()).count();
        rest = fraction.get(digits..).filter(|_| digits > 0)?;
    }
    let offset = match rest {
        b"Z" | b"z" => 0,
        [sign @ (b'+' | b'-'), offset @ ..] if [2, 5, 8].iter().any(|&it| has_shape(offset, &b"00:00:00"[..it])) => {
            let part = |at: usize| offset.get(at..at + 2).map_or(0, |it| i64::from((it[0] - b'0') * 10 + it[1] - b'0'));
            let [hours, minutes, seconds] = [0, 3, 6].map(part);
            let size = (hours < 24 && minutes < 60 && seconds < 60).then_some((hours * 60 + minutes) * 60 + seconds)?;
            if *sign == b'-' { -size } else { size }
        }
        _ => return None,
    };
    // The library reads a leap second as the second before it.
    let is_leap = local.ends_with(b"60");
    let local: DateTime = str::from_utf8(local).ok()?.parse().ok()?;
    let seconds = local.duration_since(EPOCH).as_secs() - offset + i64::from(is_leap);
    (!is_leap || seconds % DAY_SECONDS == 0).then_some(seconds)
}

fn from_time(seconds: i64, out: &mut Vec<u8>) -> Option<()> {
    let time = EPOCH.checked_add(SignedDuration::from_secs(seconds)).ok().filter(|time| time.year() >= 0)?;
    write!(out, "{time}Z").ok()
}

/// `1.10.0-rc.1` becomes `a1.b10.a0-rc,#a1`, and `1.10.0` becomes `a1.b10.a0~`. Build metadata has no part in the order.
fn semver_key(text: &[u8], out: &mut Vec<u8>) -> Option<()> {
    let version = semver::Version::parse(str::from_utf8(text).ok()?).ok()?;
    for (number, after) in [version.major, version.minor, version.patch].into_iter().zip([".", ".", ""]) {
        put_sortable_number(&number.to_string(), out);
        out.extend(after.bytes());
    }
    if version.pre.is_empty() {
        out.push(b'~');
        return Some(());
    }
    // Both `,` and `#` sort before every character of an identifier.
    for (index, identifier) in version.pre.split('.').enumerate() {
        out.push(if index == 0 { b'-' } else { b',' });
        if identifier.bytes().all(|byte| byte.is_ascii_digit()) {
            out.push(b'#');
            put_sortable_number(identifier, out);
        } else {
            out.extend(identifier.bytes());
        }
    }
    (out.len() <= MAX_CAT_BYTES).then_some(())
}

/// Its length comes first: as a letter, or after `z` as such a number.
fn put_sortable_number(digits: &str, out: &mut Vec<u8>) {
    out.push(b'a' + (digits.len() - 1).min(25) as u8);
    if out.ends_with(b"z") {
        put_sortable_number(&digits.len().to_string(), out);
    }
    out.extend(digits.bytes());
}

#[cfg(test)]
mod tests;
