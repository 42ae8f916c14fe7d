//! A transaction's `meta`. It is kept as it was written, so that no number is rounded, but for the space between its tokens.

use std::{fmt, str::FromStr};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{Error, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

/// The longest, without that space.
const META_BYTES: usize = 1 << 10;
/// It goes into the operator's events, and JSON parsers refuse a document that is nested much deeper.
const MAX_DEPTH: usize = 32;

/// What a writer says of a transaction: a JSON object, on one line.
///
/// Serde drops the text of whatever is `flatten`ed, tagged or `untagged`, so it cannot be read within those.
///
/// `parse` checks one that is to be written. Deserializing takes any JSON, as a reader must take whatever a log has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Meta(Box<RawValue>);

impl Meta {
    /// Its JSON.
    pub fn as_str(&self) -> &str {
        self.0.get()
    }

    /// Deserializes that of a write, with the checks of `parse`.
    pub fn deserialize_checked<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Meta>, D::Error> {
        Option::<Meta>::deserialize(deserializer)?.map(|it| it.as_str().parse().map_err(Error::custom)).transpose()
    }
}

impl PartialEq for Meta {
    fn eq(&self, other: &Meta) -> bool {
        self.as_str() == other.as_str()
    }
}

impl FromStr for Meta {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> serde_json::Result<Meta> {
        let text = compact(serde_json::from_str(text)?).map_err(Error::custom)?;
        serde_json::Deserializer::from_str(&text).deserialize_map(Readable).map_err(|_| -> serde_json::Error {
            Error::custom("`meta` must be an object, with strings of Unicode and numbers within a double's range")
        })?;
        RawValue::from_string(text).map(Meta)
    }
}

fn compact(meta: &RawValue) -> Result<String, String> {
    let (mut text, mut depth, mut is_in_string, mut is_escaped) = (String::new(), 0, false, false);
    for character in meta.get().chars() {
        match character {
            _ if is_escaped => is_escaped = false,
            '\\' => is_escaped = true,
            '"' => is_in_string = !is_in_string,
            _ if is_in_string => {}
            '{' | '[' => depth += 1,
            '}' | ']' => depth -= 1,
            _ if character.is_ascii_whitespace() => continue,
            _ => {}
        }
        text.push(character);
        if text.len() > META_BYTES || depth > MAX_DEPTH {
            return Err(format!("`meta` may be {META_BYTES} bytes, and {MAX_DEPTH} levels deep"));
        }
    }
    Ok(text)
}

/// Any JSON whose strings and numbers every parser can read. `IgnoredAny` does not look at those, and `serde_json::Value` gives
/// the name `$serde_json::private::RawValue` a meaning.
struct Readable;

impl<'de> Deserialize<'de> for Readable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Readable, D::Error> {
        deserializer.deserialize_any(Readable)
    }
}

macro_rules! scalars {
    ($($name:ident: $kind:ty),*) => {$(
        fn $name<E>(self, _: $kind) -> Result<Readable, E> {
            Ok(self)
        }
    )*};
}

impl<'de> Visitor<'de> for Readable {
    type Value = Readable;

    scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("any JSON")
    }

    fn visit_unit<E>(self) -> Result<Readable, E> {
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Readable, A::Error> {
        while let Some(Readable) = elements.next_element()? {}
        Ok(self)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Readable, A::Error> {
        while let Some((Readable, Readable)) = members.next_entry()? {}
        Ok(self)
    }
}
