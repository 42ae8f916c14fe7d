//! A transaction's `meta`, which may be any JSON object.
//!
//! `serde_json::Value` takes an object whose first name is `$serde_json::private::RawValue` for the JSON in that member's text. So
//! a `meta` is read here, where no name has a meaning.

use std::{collections::BTreeMap, fmt, iter};

use serde::{
    Deserialize, Deserializer,
    de::{MapAccess, SeqAccess, Visitor},
};
use serde_json::{Map, Value};

/// What a writer says of a transaction.
pub type Meta = Map<String, Value>;

struct AnyJson(Value);

impl<'de> Deserialize<'de> for AnyJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AnyVisitor).map(AnyJson)
    }
}

struct AnyVisitor;

macro_rules! scalars {
    ($($name:ident: $kind:ty),*) => {$(
        fn $name<E>(self, value: $kind) -> Result<Value, E> {
            Ok(value.into())
        }
    )*};
}

impl<'de> Visitor<'de> for AnyVisitor {
    type Value = Value;

    scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("any JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Value, A::Error> {
        iter::from_fn(|| elements.next_element().transpose()).map(|it| it.map(|AnyJson(value)| value)).collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Value, A::Error> {
        let members = iter::from_fn(|| members.next_entry::<String, AnyJson>().transpose());
        members.map(|it| it.map(|(name, value)| (name, value.0))).collect()
    }
}

/// Reads the text of a [`Meta`].
pub fn parse_meta(text: &str) -> serde_json::Result<Meta> {
    serde_json::from_str(text).map(from_members)
}

pub(crate) fn read<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Meta>, D::Error> {
    Ok(Option::deserialize(deserializer)?.map(from_members))
}

fn from_members(members: BTreeMap<String, AnyJson>) -> Meta {
    members.into_iter().map(|(name, value)| (name, value.0)).collect()
}
