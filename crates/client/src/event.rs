//! Reads an event a row at a time, as one may have millions. `changes` is its last member.

use std::{
    collections::BTreeMap,
    fmt,
    io::{BufReader, Read},
};

use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use crate::{Error, Event, Row};

/// What a change does with a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Sign {
    /// It was present.
    Delete,
    /// It was absent.
    Insert,
}

impl Sign {
    /// As in an event's JSON.
    pub fn name(self) -> &'static str {
        if self == Sign::Insert { "insert" } else { "delete" }
    }
}

/// The parts of an event, in their order.
#[derive(Debug)]
pub enum Part<'a> {
    /// All but its changes, which are empty here.
    Head(Box<Event>),
    /// The rows that follow are of this query, and have this sign.
    List(&'a str, Sign),
    /// One of that list.
    Row(Row),
}

/// Passes each part of an event's JSON to `take`. It succeeds only if the event is whole.
pub fn read<E: From<Error>>(data: &mut dyn Read, mut take: impl FnMut(Part<'_>) -> Result<(), E>) -> Result<(), E> {
    let (mut json, mut failure) = (serde_json::Deserializer::from_reader(BufReader::new(data)), None);
    let take = &mut |part: Part<'_>| take(part).map_err(|error| failure = Some(error)).is_ok();
    let parsed = Walk { within: Within::Event, take }.deserialize(&mut json).and_then(|()| json.end());
    failure.map_or_else(|| Ok(parsed.map_err(Error::from)?), Err)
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
        // They stay text, as a `Value` would round the numbers of a `meta`.
        let mut head = Some(BTreeMap::<String, Box<RawValue>>::new());
        let mut behind = BTreeMap::new();
        while let Some(key) = map.next_key::<String>()? {
            match (self.within, head.take()) {
                (Within::Changes, _) => map.next_value_seed(self.enter(Within::Query(&key)))?,
                (_, None) => return Err(de::Error::custom("`changes` is not the last member")),
                (_, Some(mut members)) if key == "changes" => {
                    let head = RawValue::from_string("{}".to_owned()).and_then(|empty| {
                        members.insert(key, empty);
                        serde_json::from_str(&serde_json::to_string(&members)?)
                    });
                    let mut head: Box<Event> = head.map_err(de::Error::custom)?;
                    head.cut_info.behind = std::mem::take(&mut behind);
                    self.pass(Part::Head(head))?;
                    map.next_value_seed(self.enter(Within::Changes))?;
                }
                // A `RawValue` refuses one name as an object's first, and a tenant may have it.
                (_, Some(members)) if key == "behind" => (head, behind) = (Some(members), map.next_value()?),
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
            Ok::<_, Error>(())
        })
        .unwrap();
        assert_eq!(heads[0].cut_info.behind[tenant].cut, 3);
        assert_eq!(heads, [serde_json::from_str::<Event>(&text).unwrap()]);
    }
}
