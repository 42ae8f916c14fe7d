//! Transactions, as they come in JSON.
//!
//! A body is read against its source's schema, straight into the rows' encoding: there is no tree in between, and no
//! nesting that the schema does not ask for. This is the only place where rows are checked, so it lets nothing pass.

use std::fmt;

use cutwater_datalog::{
    plan::{Column, Relation},
    value::MAX_CAT_BYTES,
};
use cutwater_log::protocol::{Stamp, Transaction};
use cutwater_network::{Network, SourceId};
use cutwater_rows::{Changes, ChangesBuilder, Row, Sign, Type, Value};
use cutwater_stream::Position;
use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Unexpected, Visitor},
};

use super::extract::source_named;
use crate::{Code, Refusal};

/// The longest name of a producer. The log remembers every one.
const PRODUCER_BYTES: usize = 256;

pub(super) fn parse(network: &Network, source: SourceId, body: &[u8]) -> Result<Transaction, Refusal> {
    let refuse = |error: &dyn fmt::Display| Code::BadBody.because(error.to_string());
    let mut json = serde_json::Deserializer::from_str(std::str::from_utf8(body).map_err(|error| refuse(&error))?);
    let transaction = Seed(Whole { network, relations: &network.sources[source.0].relations }).deserialize(&mut json);
    let transaction = transaction.and_then(|whole| json.end().map(|()| whole)).map_err(|error| refuse(&error))?;
    if body.len() > MAX_CAT_BYTES {
        check_symbols(&transaction, network.longest_symbol(source))?;
    }
    Ok(transaction)
}

/// A program can neither send too long a row nor leave it out, so the write that might lead to one is refused.
fn check_symbols(transaction: &Transaction, limit: usize) -> Result<(), Refusal> {
    let lists = transaction.inserts.iter().map(|(_, rows)| rows).filter(|rows| rows.size() > limit);
    let mut values = lists.flat_map(Changes::iter).flat_map(|(_, row)| row.values());
    if values.any(|value| matches!(value, Value::Symbol(text) if text.len() > limit)) {
        let reason = "as an output that depends on it has so many columns";
        return Err(Code::BodyTooLarge.because(format!("a symbol of this source may be {limit} bytes, {reason}")));
    }
    Ok(())
}

/// Reads the next value with a visitor that knows something, such as the schema.
struct Seed<V>(V);

impl<'de, V: Visitor<'de>> DeserializeSeed<'de> for Seed<V> {
    type Value = V::Value;

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<V::Value, D::Error> {
        json.deserialize_any(self.0)
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(field_identifier, rename_all = "lowercase")]
enum Member {
    Producer,
    Seq,
    Follows,
    Delete,
    Insert,
}

struct Whole<'a> {
    network: &'a Network,
    relations: &'a [Relation],
}

impl<'de> Visitor<'de> for Whole<'_> {
    type Value = Transaction;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a transaction: an object with `insert` or `delete`")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Transaction, A::Error> {
        let Whole { network, relations } = self;
        let (mut transaction, mut producer, mut seq, mut seen) = (Transaction::default(), None::<String>, None, 0u8);
        while let Some(member) = members.next_key::<Member>()? {
            if seen & (1 << member as u8) != 0 {
                return Err(Error::custom("this member comes twice"));
            }
            seen |= 1 << member as u8;
            let rows = |sign| Seed(Relations { relations, sign });
            match member {
                Member::Producer => producer = members.next_value()?,
                Member::Seq => seq = members.next_value()?,
                Member::Follows => transaction.follows = members.next_value_seed(Seed(Follows(network)))?,
                Member::Delete => transaction.deletes = members.next_value_seed(rows(Sign::Delete))?,
                Member::Insert => transaction.inserts = members.next_value_seed(rows(Sign::Insert))?,
            }
        }
        transaction.stamp = match (producer, seq) {
            (Some(producer), _) if producer.len() > PRODUCER_BYTES => {
                return Err(Error::custom(format_args!("a producer's name may be {PRODUCER_BYTES} bytes")));
            }
            (Some(producer), Some(seq)) => Some(Stamp { producer, seq }),
            (None, None) => None,
            _ => return Err(Error::custom("`producer` and `seq` make a retry safe only together")),
        };
        Ok(transaction)
    }
}

/// A key that must be the name of something.
struct Name<F>(&'static str, F);

impl<T, F: FnOnce(&str) -> Option<T>> Visitor<'_> for Name<F> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a name")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<T, E> {
        self.1(name).ok_or_else(|| E::custom(format_args!("{} `{name}`", self.0)))
    }
}

/// Adds a member of an object. They are kept in order, so that a retry is the same however its client orders keys.
fn add_member<K: Ord, V, E: Error>(members: &mut Vec<(K, V)>, key: K, value: V) -> Result<(), E> {
    let place = members.binary_search_by(|(other, _)| other.cmp(&key)).err();
    members.insert(place.ok_or_else(|| E::custom("this name comes twice"))?, (key, value));
    Ok(())
}

struct Follows<'a>(&'a Network);

impl<'de> Visitor<'de> for Follows<'_> {
    type Value = Vec<(SourceId, Position)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object with a position for each source")
    }

    fn visit_unit<E: Error>(self) -> Result<Self::Value, E> {
        Ok(Vec::new())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let mut follows = Vec::new();
        let find = |name: &str| source_named(self.0, name);
        while let Some(source) = members.next_key_seed(Seed(Name("there is no source", find)))? {
            add_member(&mut follows, source, members.next_value()?)?;
        }
        Ok(follows)
    }
}

struct Relations<'a> {
    relations: &'a [Relation],
    sign: Sign,
}

impl<'de> Visitor<'de> for Relations<'_> {
    type Value = Vec<(usize, Changes)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object with rows for each relation")
    }

    fn visit_unit<E: Error>(self) -> Result<Self::Value, E> {
        Ok(Vec::new())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let Relations { relations, sign } = self;
        let mut changes = Vec::new();
        let find = |name: &str| relations.iter().position(|known| known.name == name);
        while let Some(index) = members.next_key_seed(Seed(Name("this source has no relation", find)))? {
            add_member(&mut changes, index, members.next_value_seed(Seed(Rows(&relations[index], sign)))?)?;
        }
        Ok(changes)
    }
}

struct Rows<'a>(&'a Relation, Sign);

impl<'de> Visitor<'de> for Rows<'_> {
    type Value = Changes;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "an array of rows of `{}`", self.0.name)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut rows: A) -> Result<Changes, A::Error> {
        let (mut changes, mut row) = (ChangesBuilder::default(), Vec::new());
        while rows.next_element_seed(Seed(Columns(self.0, &mut row)))?.is_some() {
            changes.push(self.1, Row::from_bytes(&row));
            row.clear();
        }
        Ok(changes.finish())
    }
}

/// Encodes one row.
struct Columns<'a>(&'a Relation, &'a mut Vec<u8>);

impl<'de> Visitor<'de> for Columns<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let columns: Vec<_> = self.0.columns.iter().map(|Column { name, kind }| format!("{name}: {kind}")).collect();
        write!(f, "a row of {}({})", self.0.name, columns.join(", "))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut values: A) -> Result<(), A::Error> {
        for (index, column) in self.0.columns.iter().enumerate() {
            if values.next_element_seed(Seed(Cell(self.0, column, self.1)))?.is_none() {
                return Err(Error::invalid_length(index, &self));
            }
        }
        match values.next_element()? {
            Some(IgnoredAny) => Err(Error::invalid_value(Unexpected::Other("too many columns"), &self)),
            None => Ok(()),
        }
    }
}

/// Encodes one value.
struct Cell<'a>(&'a Relation, &'a Column, &'a mut Vec<u8>);

impl Cell<'_> {
    fn put<E: Error>(self, kind: Type, value: Value<'_>, found: Unexpected<'_>) -> Result<(), E> {
        if self.1.kind != kind {
            return Err(E::invalid_type(found, &self));
        }
        value.encode(self.2);
        Ok(())
    }
}

impl Visitor<'_> for Cell<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let wanted = if self.1.kind == Type::Symbol { "a string" } else { "a signed integer of 64 bits" };
        write!(f, "{wanted} for {}.{}", self.0.name, self.1.name)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        self.put(Type::Symbol, text.into(), Unexpected::Other("string"))
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<(), E> {
        self.put(Type::Number, number.into(), Unexpected::Signed(number))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<(), E> {
        let signed = i64::try_from(number).map_err(|_| E::invalid_value(Unexpected::Unsigned(number), &self))?;
        self.visit_i64(signed)
    }
}

#[cfg(test)]
mod tests {
    use cutwater_network::Definition;
    use fastrand::Rng;

    use super::*;
    use crate::http::{json::tests::any_split, transcript::Transcript};

    /// The body as the log would give it back, in pages that end anywhere; or the refusal's detail.
    fn check(body: &str) -> String {
        let schema = [("s.dl", ".decl link(a: symbol, n: number)\n.decl flag()")];
        let network = "sources.north.schema = 's.dl'\nsources.south.schema = 's.dl'";
        let network = std::sync::Arc::new(Network::check(&Definition::new(network, schema)).unwrap());
        let twice = match parse(&network, SourceId(0), body.as_bytes()) {
            Ok(transaction) => postcard::to_stdvec(&[&transaction; 2]).unwrap(),
            Err(refusal) => return refusal.detail,
        };
        let read = |seed| {
            let (mut transcript, mut out) = (Transcript::new(network.clone(), SourceId(0), Position(6)), Vec::new());
            for page in any_split(&mut Rng::with_seed(seed), twice.clone().into()) {
                transcript.feed(page);
                let mut enough = out.len() + 1;
                while transcript.render(&mut out, enough) {
                    enough = out.len() + 1;
                }
            }
            String::from_utf8(out).unwrap()
        };
        let text = read(0);
        let line = text.lines().next().unwrap();
        assert_eq!(text, format!("{line}\n{}\n", line.replacen('7', "8", 1)));
        assert!((1..20).all(|seed| read(seed) == text));
        line.replace("{\"position\":7,", "{")
    }

    #[test]
    fn long_rows_come_back_as_they_were_sent() {
        let rows = serde_json::json!([["a", 1], ["\u{1}é🌊".repeat(2000), 2], ["b", 3]]);
        let body = format!(r#"{{"delete":{{"link":{rows},"flag":[]}},"insert":{{"link":{rows}}}}}"#);
        assert_eq!(check(&body), body);
        assert_eq!(check("{}"), r#"{"position":7}"#);
    }

    #[test]
    fn a_transaction_comes_back_as_it_was_sent() {
        let body = concat!(
            r#"{"producer":"p\"","seq":18446744073709551615,"follows":{"south":7},"delete":{"link":[]},"#,
            r#""insert":{"link":[["é\n\\",-9223372036854775808],["",9223372036854775807]],"flag":[[]]}}"#
        );
        assert_eq!(check(body), body);
    }

    #[test]
    fn a_retry_is_the_same_whatever_the_order_of_its_keys() {
        assert_eq!(
            check(r#"{"insert": {"flag": [[]], "link": [["\u0061", 1]]}, "delete": null, "seq": 1, "producer": "p"}"#),
            r#"{"producer":"p","seq":1,"insert":{"link":[["a",1]],"flag":[[]]}}"#
        );
    }

    #[test]
    fn no_symbol_is_written_that_a_wide_output_could_repeat_beyond_a_record() {
        let columns = Vec::from_iter((0..1024).map(|column| format!("c{column}: symbol"))).join(", ");
        let copy = ".decl s(x: symbol) .input s .decl t(x: symbol) .output t t(x) :- s(x).";
        let wide =
            format!(".decl t(x: symbol) .input t .decl w({columns}) .output w w({}) :- t(x).", ["x"; 1024].join(","));
        let network = "sources = { north.schema = 's.dl', south.schema = 's.dl' }
            programs.copy = { rules = 'copy.dl', inputs.s = ['north.s'] }
            programs.wide = { rules = 'wide.dl', inputs.t = ['copy.t'] }";
        let files = [("s.dl", ".decl s(x: symbol)"), ("copy.dl", copy), ("wide.dl", &wide)];
        let network = Network::check(&Definition::new(network, files)).unwrap();
        let refusal = |source, member, bytes| {
            let body = format!(r#"{{"{member}": {{"s": [["a"], ["{}"]]}}}}"#, "x".repeat(bytes));
            parse(&network, SourceId(source), body.as_bytes()).err().map(|refusal| refusal.code)
        };
        let limit = 2 * MAX_CAT_BYTES;
        assert_eq!(refusal(0, "insert", limit), None);
        assert_eq!(refusal(0, "insert", limit + 1), Some(Code::BodyTooLarge));
        assert_eq!(refusal(0, "delete", limit + 1), None);
        assert_eq!(refusal(1, "insert", limit + 1), None);
    }

    #[test]
    fn a_refusal_says_what_was_expected() {
        let row = |row: &str| format!(r#"{{"insert": {{"link": [["a", 1], {row}]}}}}"#);
        for (body, expected) in [
            (row(r#"["a"]"#), "expected a row of link(a: symbol, n: number)"),
            (row(r#"["a", 1, 2]"#), "too many columns"),
            (row("[1, 1]"), "expected a string for link.a"),
            (row(r#"["a", "1"]"#), "expected a signed integer of 64 bits for link.n"),
            (row(r#"["a", 1.0]"#), "expected a signed integer"),
            (row(r#"["a", 9223372036854775808]"#), "expected a signed integer"),
            (row(r#"["\ud800", 1]"#), "hex escape"),
            (row(&"[".repeat(100_000)), "expected a string"),
            (r#"{"insert": {"links": []}}"#.into(), "this source has no relation `links`"),
            (r#"{"insert": {"link": [], "link": []}}"#.into(), "comes twice"),
            (r#"{"insert": {}, "insert": {}}"#.into(), "comes twice"),
            (r#"{"inserts": {}}"#.into(), "unknown field `inserts`"),
            (r#"{"follows": {"east": 1}}"#.into(), "there is no source `east`"),
            (r#"{"producer": "p"}"#.into(), "only together"),
            ("{} {}".into(), "trailing characters"),
        ] {
            assert!(check(&body).contains(expected), "{:.80} gave: {}", body, check(&body));
        }
    }
}
