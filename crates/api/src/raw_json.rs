//! The text of a JSON value, whatever names it has.

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, IgnoredAny, MapAccess, Visitor},
    ser::SerializeStruct,
};

/// By this name `serde_json` is asked for a value's text. Its own types give an object that begins with it a meaning, or refuse it.
pub(crate) const RESERVED: &str = "$serde_json::private::RawValue";

/// As `&RawValue`, but for any document of a user's. It borrows from a slice or a string.
#[derive(Clone, Copy)]
pub struct RawJson<'a>(&'a str);

impl<'a> RawJson<'a> {
    /// Its very bytes.
    pub fn get(self) -> &'a str {
        self.0
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for RawJson<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_newtype_struct(RESERVED, Text).map(RawJson)
    }
}

impl Serialize for RawJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut raw = serializer.serialize_struct(RESERVED, 1)?;
        raw.serialize_field(RESERVED, self.0)?;
        raw.end()
    }
}

struct Text;

impl<'de> Visitor<'de> for Text {
    type Value = &'de str;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("any JSON")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<&'de str, A::Error> {
        map.next_entry()?.map(|(IgnoredAny, text)| text).ok_or_else(|| Error::missing_field(RESERVED))
    }
}
