//! What a transaction clears and a read asks for: a relation, or its rows that have some values in their leading columns.

use std::fmt;

use cutwater_api::RawJson;
use cutwater_datalog::MAX_COLUMNS;
use cutwater_protocol::log::Scope;
use cutwater_rows::Type;
use cutwater_topology::Source;
use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor, value::MapAccessDeserializer},
};

use super::{Cell, Output, Seed};

/// The most times that the transactions of a batch clear, and the most that the values for that come to. Reading any of the batch
/// back decodes the list of them all.
const BATCH_CLEARS: usize = 1 << 16;
const BATCH_SCOPE_BYTES: usize = 4 << 20;

/// The scope that has the JSON of a value for each of some columns, by name.
fn scope(source: &Source, index: usize, given: &[(impl AsRef<str>, impl AsRef<str>)]) -> Result<Scope, String> {
    let (relation, mut prefix) = (&source.relations[index], Vec::new());
    let leading = &relation.columns[..source.required_columns(index)];
    for at in 0..given.len() {
        let value = leading.get(at).and_then(|column| given.iter().find(|(name, _)| name.as_ref() == column.name));
        let Some((_, value)) = value else {
            let names = Vec::from_iter(leading.iter().map(|column| &*column.name)).join(", ");
            return Err(format!(
                "name leading columns of `{}`, each once and with none left out: {names}",
                relation.name
            ));
        };
        let mut json = serde_json::Deserializer::from_str(value.as_ref());
        Cell(relation, at, &mut prefix, false).deserialize(&mut json).and_then(|()| json.end()).map_err(|_| {
            format!(
                "{:.60} is no {} for {}.{}",
                value.as_ref(),
                relation.type_name(at),
                relation.name,
                leading[at].name
            )
        })?;
    }
    Ok(Scope { relation: index, prefix: prefix.into() })
}

/// The scope that the parameters of a URL name. Only a symbol is written there without quotes.
pub(crate) fn scope_of_url(source: &Source, index: usize, query: &str) -> Result<Scope, String> {
    let relation = &source.relations[index];
    let is_text = |name: &str| {
        let at = relation.columns.iter().position(|column| column.name == name && column.kind == Type::Symbol);
        at.is_some_and(|at| !relation.json_columns.contains(&at))
    };
    let given = form_urlencoded::parse(query.as_bytes());
    if let Some((name, _)) = given.clone().find(|(name, _)| relation.columns.iter().all(|column| column.name != *name))
    {
        let names = Vec::from_iter(relation.columns.iter().map(|column| &*column.name)).join(", ");
        return Err(format!("there is no parameter {name:?}; this request takes leading columns: {names}"));
    }
    let given = given.map(|(name, text)| {
        let json = if is_text(&name) { serde_json::Value::from(text).to_string() } else { text.into_owned() };
        (name, json)
    });
    scope(source, index, &Vec::from_iter(given))
}

/// The member `clear` of a transaction.
pub(super) struct Clears<'a, 'b>(pub(super) &'a mut Output<'b>);

impl<'de> Visitor<'de> for Clears<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array of the names of relations, or of objects with `relation` and `where`")
    }

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut clears: A) -> Result<(), A::Error> {
        let Output { source, batch, scope_bytes, .. } = self.0;
        while let Some(scope) = clears.next_element_seed(Seed(Clear(source)))? {
            *scope_bytes += scope.prefix.len();
            if batch.clears() == BATCH_CLEARS || *scope_bytes > BATCH_SCOPE_BYTES {
                let mebibytes = BATCH_SCOPE_BYTES >> 20;
                return Err(Error::custom(format_args!(
                    "a batch may `clear` {BATCH_CLEARS} times, by {mebibytes} MiB of values"
                )));
            }
            batch.clear(scope);
        }
        Ok(())
    }
}

struct Clear<'a>(&'a Source);

/// Without `where` it is refused, so that a slip empties no relation.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Scoped<'a> {
    relation: String,
    #[serde(borrow, deserialize_with = "Where::read")]
    r#where: Vec<(String, RawJson<'a>)>,
}

/// Its relation may come after it.
struct Where;

impl Where {
    fn read<'de, D: Deserializer<'de>>(json: D) -> Result<Vec<(String, RawJson<'de>)>, D::Error> {
        Seed(Where).deserialize(json)
    }
}

impl<'de> Visitor<'de> for Where {
    type Value = Vec<(String, RawJson<'de>)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Self::Value, A::Error> {
        let mut given = Vec::new();
        while let Some(member) = members.next_entry()? {
            if given.len() == MAX_COLUMNS {
                return Err(Error::custom("this `where` names more columns than any relation has"));
            }
            given.push(member);
        }
        Ok(given)
    }
}

impl Clear<'_> {
    fn find<E: Error>(&self, name: &str) -> Result<usize, E> {
        self.0.relation_named(name).ok_or_else(|| E::custom(format_args!("this source has no relation `{name}`")))
    }
}

impl<'de> Visitor<'de> for Clear<'_> {
    type Value = Scope;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a name, or an object with `relation` and `where`")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<Scope, E> {
        self.find(name).map(Scope::from)
    }

    fn visit_map<A: MapAccess<'de>>(self, members: A) -> Result<Scope, A::Error> {
        let Scoped { relation, r#where } = Scoped::deserialize(MapAccessDeserializer::new(members))?;
        let given = Vec::from_iter(r#where.iter().map(|(name, value)| (name, value.get())));
        if given.is_empty() {
            return Err(Error::custom("this `where` is empty; to clear a whole relation, give only its name"));
        }
        scope(self.0, self.find(&relation)?, &given).map_err(|why| Error::custom(format_args!("in `where`, {why}")))
    }
}
