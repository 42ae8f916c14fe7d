//! The JSON of a key or a value, which Kafka Connect's `JsonConverter` may have wrapped as `{"schema": …, "payload": …}`.
//!
//! Only what is fed is parsed, and numbers stay as they were written. A schema matters only where it shows that bytes are a decimal.

use std::{borrow::Cow, collections::BTreeMap};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use cutwater_api::RawJson;
use num_bigint::{BigInt, Sign};
use serde::Deserialize;

/// What old versions of the converter write for a record without a key.
pub(super) const NO_KEY: &[u8] = br#"{"schema":null,"payload":null}"#;
/// The logical types whose scale is in the schema, and in the value.
const DECIMAL: &str = "org.apache.kafka.connect.data.Decimal";
const VARIABLE_DECIMAL: &str = "io.debezium.data.VariableScaleDecimal";
/// Postgres's limit, which is the widest of the databases'. It bounds both a scale and the bytes.
const DECIMAL_DIGITS: usize = 1 << 17;
/// The digits of a value's decimals may come to so much, which is all that a row holds.
const DECODED_BYTES: usize = 1 << 20;

pub(super) struct Message<'a> {
    payload: RawJson<'a>,
    schema: Option<Schema>,
}

/// A value within a [`Message`].
#[derive(Clone, Copy)]
pub(super) struct Datum<'a> {
    json: RawJson<'a>,
    schema: Option<&'a Schema>,
}

/// Those of an object.
pub(super) struct Fields<'a> {
    values: BTreeMap<String, RawJson<'a>>,
    schema: Option<&'a Schema>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Wrapped<'a> {
    #[serde(borrow)]
    schema: RawJson<'a>,
    #[serde(borrow)]
    payload: RawJson<'a>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Schema {
    /// Of its logical type.
    name: Option<String>,
    /// Its name within a struct.
    field: String,
    fields: Vec<Schema>,
    /// Those of an array.
    items: Option<Box<Schema>>,
    /// Those of a map.
    keys: Option<Box<Schema>>,
    values: Option<Box<Schema>>,
    parameters: BTreeMap<String, String>,
}

impl Schema {
    fn is_decimal(&self) -> bool {
        matches!(self.name.as_deref(), Some(DECIMAL | VARIABLE_DECIMAL))
    }

    fn has_decimal(&self) -> bool {
        let elements = [&self.items, &self.keys, &self.values].into_iter().flat_map(Option::as_deref);
        self.is_decimal() || self.fields.iter().chain(elements).any(Schema::has_decimal)
    }
}

impl<'a> Message<'a> {
    pub(super) fn parse(bytes: &'a [u8]) -> Result<Message<'a>> {
        let whole: RawJson<'_> = serde_json::from_slice(bytes)?;
        let is_schema = |it: &Wrapped<'_>| it.schema.get() == "null" || it.schema.get().starts_with('{');
        let wrapped = whole.get().starts_with('{').then(|| serde_json::from_str(whole.get()).ok());
        let Some(Wrapped { schema, payload }) = wrapped.flatten().filter(is_schema) else {
            return Ok(Message { payload: whole, schema: None });
        };
        let schema = schema.get().contains("Decimal").then(|| serde_json::from_str(schema.get())).transpose()?;
        Ok(Message { payload, schema })
    }

    /// `None` for a key of plain text, which is any but a JSON object or string.
    pub(super) fn parse_key(key: &'a [u8]) -> Option<Message<'a>> {
        matches!(key.trim_ascii_start().first(), Some(b'{' | b'"')).then(|| Message::parse(key).ok())?
    }

    pub(super) fn payload(&self) -> Datum<'_> {
        Datum { json: self.payload, schema: self.schema.as_ref() }
    }
}

impl<'a> Datum<'a> {
    /// The very bytes of the message.
    pub(super) fn json(self) -> &'a str {
        self.json.get()
    }

    pub(super) fn is_null(self) -> bool {
        self.json() == "null"
    }

    /// Whether its schema says so.
    pub(super) fn is_decimal(self) -> bool {
        self.schema.is_some_and(Schema::is_decimal)
    }

    /// `None` unless it is an object.
    pub(super) fn fields(self) -> Option<Fields<'a>> {
        Some(Fields { values: serde_json::from_str(self.json()).ok()?, schema: self.schema })
    }

    /// The first element of an array, or else itself.
    pub(super) fn first(self) -> Datum<'a> {
        let elements: Vec<RawJson<'_>> = serde_json::from_str(self.json()).unwrap_or_default();
        elements.first().map_or(self, |&json| Datum { json, schema: None })
    }

    /// A string's content, a decimal's digits, or else its JSON, in which each decimal is a number.
    pub(super) fn text(self) -> Result<Cow<'a, str>> {
        #[derive(Deserialize)]
        struct VariableDecimal {
            scale: i32,
            value: String,
        }
        let (json, is_string) = (self.json(), self.json().starts_with('"'));
        Ok(match self.schema.and_then(|schema| Some((schema.name.as_deref()?, &schema.parameters))) {
            Some((DECIMAL, parameters)) if is_string => {
                let scale = parameters.get("scale").context("a decimal's schema has no scale")?;
                decimal(&serde_json::from_str::<String>(json)?, scale.parse()?)?.into()
            }
            Some((VARIABLE_DECIMAL, _)) => {
                let VariableDecimal { scale, value } = serde_json::from_str(json)?;
                decimal(&value, scale)?.into()
            }
            _ if is_string => serde_json::from_str::<String>(json)?.into(),
            _ => self.with_decimals_decoded()?,
        })
    }

    /// All around them stays as it was written.
    fn with_decimals_decoded(self) -> Result<Cow<'a, str>> {
        let (json, mut decimals) = (self.json(), Vec::new());
        self.find_decimals(&mut decimals)?;
        // One that is written as a number needs no decoding.
        if decimals.is_empty() || self.is_decimal() {
            return Ok(json.into());
        }
        let start_of = |decimal: &Datum<'_>| decimal.json().as_ptr().addr() - json.as_ptr().addr();
        decimals.sort_unstable_by_key(start_of);
        let (mut text, mut copied) = (String::new(), 0);
        for decimal in decimals {
            text.extend([&json[copied..start_of(&decimal)], &decimal.text()?]);
            copied = start_of(&decimal) + decimal.json().len();
            ensure!(text.len() <= json.len() + DECODED_BYTES, "its decimals are too long");
        }
        Ok((text + &json[copied..]).into())
    }

    fn find_decimals(self, found: &mut Vec<Datum<'a>>) -> Result<()> {
        let Some(schema) = self.schema.filter(|schema| schema.has_decimal() && !self.is_null()) else { return Ok(()) };
        let mut search =
            |json, schema: &'a Option<Box<Schema>>| Datum { json, schema: schema.as_deref() }.find_decimals(found);
        let misfit = "the value does not fit its schema";
        if schema.is_decimal() {
            found.push(self);
        } else if schema.items.is_some() {
            for item in serde_json::from_str::<Vec<_>>(self.json()).context(misfit)? {
                search(item, &schema.items)?;
            }
        } else if schema.values.is_none() {
            self.fields().context(misfit)?.iter().try_for_each(|(_, field)| field.find_decimals(found))?;
        } else if let Some(map) = self.fields() {
            map.values.into_values().try_for_each(|value| search(value, &schema.values))?;
        } else {
            // A map whose keys are no strings is an array of pairs.
            for (key, value) in serde_json::from_str::<Vec<_>>(self.json()).context(misfit)? {
                search(key, &schema.keys).and_then(|()| search(value, &schema.values))?;
            }
        }
        Ok(())
    }
}

impl<'a> Fields<'a> {
    pub(super) fn get(&self, name: &str) -> Option<Datum<'a>> {
        let schema = self.schema.and_then(|schema| schema.fields.iter().find(|it| it.field == name));
        Some(Datum { json: *self.values.get(name)?, schema })
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (&str, Datum<'a>)> {
        self.values.keys().filter_map(|name| Some((&**name, self.get(name)?)))
    }
}

/// The digits of an integer in two's complement and base 64, of which the last `scale` follow the point.
fn decimal(base64: &str, scale: i32) -> Result<String> {
    let (bytes, places) =
        (BASE64_STANDARD.decode(base64).context("this is no decimal")?, scale.unsigned_abs() as usize);
    ensure!(bytes.len().max(places) <= DECIMAL_DIGITS, "the decimal is too long");
    let (sign, magnitude) = BigInt::from_signed_bytes_be(&bytes).into_parts();
    let mut digits = magnitude.to_string();
    if scale > 0 {
        digits.insert_str(0, &"0".repeat((places + 1).saturating_sub(digits.len())));
        digits.insert(digits.len() - places, '.');
    } else if sign != Sign::NoSign {
        digits.push_str(&"0".repeat(places));
    }
    Ok(if sign == Sign::Minus { format!("-{digits}") } else { digits })
}
