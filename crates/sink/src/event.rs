//! Reads an event a row at a time, as one may have millions. `changes` is its last member.

use std::{
    fmt,
    io::{BufReader, Read},
};

use anyhow::Result;
use cutwater_client::{Event, Row};
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::{Map, Value, json};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Sign {
    Delete,
    Insert,
}

impl Sign {
    pub(crate) fn name(self) -> &'static str {
        if self == Sign::Insert { "insert" } else { "delete" }
    }
}

/// The parts of an event, in their order.
pub(crate) enum Part<'a> {
    /// All but its cause and its changes.
    Head(Box<Event>),
    /// The rows that follow are of this query, and have this sign.
    List(&'a str, Sign),
    Row(Row),
}

/// Passes each part to `take`. It succeeds only if the event is whole.
pub(crate) fn read(data: &mut dyn Read, mut take: impl FnMut(Part<'_>) -> Result<()>) -> Result<()> {
    let (mut json, mut failure) = (serde_json::Deserializer::from_reader(BufReader::new(data)), None);
    let take = &mut |part: Part<'_>| take(part).map_err(|error| failure = Some(error)).is_ok();
    let parsed = Walk { within: Within::Event, take }.deserialize(&mut json).and_then(|()| json.end());
    failure.map_or_else(|| Ok(parsed?), Err)
}

#[derive(Clone, Copy)]
enum Within<'a> {
    Event,
    Changes,
    Query(&'a str),
    Rows,
}

struct Walk<'a> {
    within: Within<'a>,
    /// Says whether to go on.
    take: &'a mut dyn FnMut(Part<'_>) -> bool,
}

impl Walk<'_> {
    fn pass<E: de::Error>(&mut self, part: Part<'_>) -> Result<(), E> {
        if (self.take)(part) { Ok(()) } else { Err(E::custom("stopped")) }
    }

    fn enter<'a>(&'a mut self, within: Within<'a>) -> Walk<'a> {
        Walk { within, take: self.take }
    }
}

impl<'de> DeserializeSeed<'de> for Walk<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        if let Within::Rows = self.within {
            deserializer.deserialize_seq(self)
        } else {
            deserializer.deserialize_map(self)
        }
    }
}

impl<'de> Visitor<'de> for Walk<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("part of an event")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<(), A::Error> {
        if let Within::Query(query) = self.within {
            while let Some(sign) = map.next_key()? {
                self.pass(Part::List(query, sign))?;
                map.next_value_seed(self.enter(Within::Rows))?;
            }
            return Ok(());
        }
        let mut head = Some(Map::from_iter([("changes".to_owned(), json!({}))]));
        while let Some(key) = map.next_key::<String>()? {
            match (self.within, head.take()) {
                (Within::Changes, _) => map.next_value_seed(self.enter(Within::Query(&key)))?,
                (_, None) => return Err(de::Error::custom("`changes` is not the last member")),
                (_, Some(members)) if key == "changes" => {
                    self.pass(Part::Head(serde_json::from_value(Value::Object(members)).map_err(de::Error::custom)?))?;
                    map.next_value_seed(self.enter(Within::Changes))?;
                }
                // A `Value` gives one name a meaning as an object's first, and sources choose the names in these two.
                (_, Some(members)) if key == "cause" => (head, de::IgnoredAny) = (Some(members), map.next_value()?),
                (_, Some(members)) if key == "behind" => {
                    _ = head.insert(members).insert(key, Value::Object(map.next_value()?))
                }
                (_, Some(members)) => _ = head.insert(members).insert(key, map.next_value()?),
            }
        }
        head.filter(|_| matches!(self.within, Within::Event))
            .map_or(Ok(()), |_| Err(de::Error::missing_field("changes")))
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut rows: A) -> Result<(), A::Error> {
        while let Some(row) = rows.next_element()? {
            self.pass(Part::Row(row))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 303.
    #[test]
    fn no_name_of_a_waiting_tenant_has_a_meaning() {
        let tenant = "$serde_json::private::RawValue";
        let text = format!(
            r#"{{"cut": 7, "revision": 1, "time": "t", "positions": {{}}, "history": "",
                "behind": {{"{tenant}": {{"cut": 3, "positions": {{}}}}}}, "changes": {{}}}}"#
        );
        let mut heads = Vec::new();
        read(&mut text.as_bytes(), |part| {
            heads.extend(if let Part::Head(head) = part { Some(*head) } else { None });
            Ok(())
        })
        .unwrap();
        assert_eq!(heads[0].cut_info.behind[tenant].cut, 3);
        assert_eq!(heads, [serde_json::from_str::<Event>(&text).unwrap()]);
    }
}
