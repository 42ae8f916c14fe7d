//! Reads values so that an error takes little memory. Serde's own would quote a whole string, at up to six bytes for each.

use std::fmt;

use cutwater_api::RawJson;
use serde::{
    Deserializer,
    de::{DeserializeOwned, DeserializeSeed, Error, MapAccess, SeqAccess, Visitor},
};

/// A visitor gets so much of a string, which is more than any name has.
const NAME_BYTES: usize = 1 << 10;
/// The longest JSON of a member that has no rows. That is room for a history, however it is escaped.
const MEMBER_BYTES: usize = 512 << 10;

/// Reads the value of a member that has no rows.
pub(super) fn small<'de, A: MapAccess<'de>, T: DeserializeOwned>(members: &mut A) -> Result<T, A::Error> {
    let json = members.next_value::<RawJson>()?.get();
    if json.len() > MEMBER_BYTES {
        return Err(Error::custom("this value is far too long"));
    }
    // The error is given its place in the body, and not in the value.
    serde_json::from_str(json).map_err(|error| {
        let place = format!(" at line {} column {}", error.line(), error.column());
        Error::custom(error.to_string().trim_end_matches(&place))
    })
}

/// Reads the next null, name, array or object with a visitor that knows something, such as the schema.
pub(super) struct Seed<V>(pub(super) V);

impl<'de, V: Visitor<'de>> DeserializeSeed<'de> for Seed<V> {
    type Value = V::Value;

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<V::Value, D::Error> {
        json.deserialize_any(self)
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Seed<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(f)
    }

    fn visit_unit<E: Error>(self) -> Result<V::Value, E> {
        self.0.visit_unit()
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<V::Value, E> {
        self.0.visit_str(&text[..text.floor_char_boundary(NAME_BYTES)])
    }

    fn visit_seq<A: SeqAccess<'de>>(self, elements: A) -> Result<V::Value, A::Error> {
        self.0.visit_seq(elements)
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<V::Value, A::Error> {
        self.0.visit_map(members)
    }
}
