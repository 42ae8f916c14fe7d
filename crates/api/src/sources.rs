//! The documents of `/v1/sources`: writes, their receipts, and the log as it is read back.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Deserializer, Serialize, de};
use utoipa::ToSchema;

use crate::{
    Meta, Positions, Row,
    exact_json::{Exact, ExactRows, ExactValues},
    row::schema,
};

/// Changes to one source, which take effect together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Transaction {
    /// Who sends it. A producer has one write in flight, unless it has a `pipeline`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub producer: Option<String>,
    /// Rises with each transaction of the producer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seq: Option<u64>,
    /// Refuses it unless its `seq` directly follows the producer's latest.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub consecutive: bool,
    /// Says that its writer goes on writing though nothing changes. From then on the source is stale after 30 s of silence, unless it has an `expect_every`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub heartbeat: bool,
    /// No cut holds this transaction without these positions.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "each_name_once")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub follows: Positions,
    /// What came with the positions in `follows`. It is refused if a restore has undone one of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub history: Option<String>,
    /// The `history` of the producer's write before it. It is refused if a restore has undone that one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub previous: Option<String>,
    /// Tells apart the writers that share a producer's name: a write is no retry of one with another `instance`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub instance: Option<String>,
    /// Lets it be sent before the producer's earlier writes have been answered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pipeline: Option<Pipelined>,
    /// Is kept until the producer's next write.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<String>,
    /// Keeps it, and all after it, out of every cut until the producer writes without this.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub continued: bool,
    /// A position of its own source. It is refused if a later transaction has changed that source.
    #[serde(skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "each_name_once")]
    #[schema(value_type = BTreeMap<String, u64>)]
    pub if_positions: Positions,
    /// Any JSON object of up to 1 KiB, such as who made the change. Only the operator and the source ever see it.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "Meta::deserialize_checked")]
    #[schema(value_type = Option<Object>)]
    pub meta: Option<Meta>,
    /// Gives it a cut in which no other transaction is new. Each diff of that cut names it as its `cause`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub alone: bool,
    /// What to empty first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub clear: Vec<Clear>,
    /// Rows by relation. They apply before the inserts. Outside a relation's key, `null` matches any value.
    #[serde(deserialize_with = "each_name_once", serialize_with = "ExactRows::serialize")]
    #[schema(value_type = BTreeMap<String, Vec<schema::SourceRow>>)]
    pub delete: BTreeMap<String, Vec<Row>>,
    /// Rows by relation.
    #[serde(deserialize_with = "each_name_once", serialize_with = "ExactRows::serialize")]
    #[schema(value_type = BTreeMap<String, Vec<schema::SourceRow>>)]
    pub insert: BTreeMap<String, Vec<Row>>,
}

/// What a transaction empties.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, deny_unknown_fields, expecting = "a name, or an object with `relation` and `where`")]
pub enum Clear {
    /// The relation of this name.
    Whole(String),
    /// Some of its rows.
    Where {
        /// Its name.
        relation: String,
        /// The value that they have in each of some leading columns, by name.
        #[serde(deserialize_with = "each_name_once", serialize_with = "ExactValues::serialize")]
        #[schema(value_type = BTreeMap<String, schema::SourceValue>)]
        r#where: BTreeMap<String, serde_json::Value>,
    },
}

impl<T: Into<String>> From<T> for Clear {
    fn from(relation: T) -> Clear {
        Clear::Whole(relation.into())
    }
}

/// Some of a source's rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SourceRows {
    /// Those of their relation.
    pub columns: Vec<crate::status::Column>,
    /// At which the source had them. It may be given in `if_positions`.
    pub position: u64,
    /// That of the position.
    pub history: String,
    /// As a write takes them, in no order.
    #[serde(serialize_with = "serde_with::As::<Vec<Vec<Exact>>>::serialize")]
    #[schema(value_type = Vec<schema::SourceRow>)]
    pub rows: Vec<Row>,
}

/// A write's place among the several that its producer has in flight.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Pipelined {
    /// A random string, the same for all these writes.
    pub id: String,
    /// How many requests before this one have yet to be answered. If any have, it applies only directly after a write with this `id`.
    #[schema(maximum = 15)]
    pub unanswered: u8,
}

impl Pipelined {
    /// The most that `unanswered` may be.
    pub const MAX_UNANSWERED: u8 = 15;
}

/// Refuses an object that has a name twice, as a gateway does. A plain map would keep only the last.
fn each_name_once<'de, D: Deserializer<'de>, T: Deserialize<'de>>(object: D) -> Result<BTreeMap<String, T>, D::Error> {
    struct Members<T>(BTreeMap<String, T>);

    impl<'de, T: Deserialize<'de>> de::Visitor<'de> for Members<T> {
        type Value = BTreeMap<String, T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: de::MapAccess<'de>>(mut self, mut members: A) -> Result<Self::Value, A::Error> {
            while let Some(name) = members.next_key::<String>()? {
                if self.0.contains_key(&name) {
                    return Err(de::Error::custom(format!("the name `{name}` comes twice")));
                }
                self.0.insert(name, members.next_value()?);
            }
            Ok(self.0)
        }
    }

    object.deserialize_map(Members(BTreeMap::new()))
}

/// What is said of a write as a whole.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WriteHeader {
    /// Who sends it. A producer has one write in flight, unless it has a `pipeline`.
    pub producer: Option<String>,
    /// That of the first transaction, beyond any that the producer has used. Its latest write, sent again, writes nothing.
    pub seq: Option<u64>,
    /// Up to 4 KiB that are kept until the producer's next write, such as an offset in what it copies from.
    pub checkpoint: Option<String>,
    /// Keeps it out of every cut that lacks these positions of other sources.
    pub follows: Option<BTreeMap<String, u64>>,
    /// Keeps it, and all after it in its source, out of every cut until the producer writes without this.
    pub continued: Option<bool>,
}

/// Changes to one source, applied as one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Changes {
    /// Any JSON object of up to 1 KiB, such as who made the change. Only the operator and the source ever see it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub meta: Option<Meta>,
    /// Gives it a cut in which no other transaction is new. Each diff of that cut names it as its `cause`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub alone: bool,
    /// What to empty first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub clear: Vec<Clear>,
    /// The rows to delete from each relation. Outside a relation's key, `null` matches any value.
    #[serde(serialize_with = "ExactRows::serialize")]
    #[schema(value_type = BTreeMap<String, Vec<schema::SourceRow>>)]
    pub delete: BTreeMap<String, Vec<Row>>,
    /// The rows to insert into each relation.
    #[serde(serialize_with = "ExactRows::serialize")]
    #[schema(value_type = BTreeMap<String, Vec<schema::SourceRow>>)]
    pub insert: BTreeMap<String, Vec<Row>>,
}

/// Transactions that are logged all or none, at consecutive positions and with consecutive `seq`s.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Batch {
    /// What is said of them all.
    #[serde(flatten)]
    pub header: WriteHeader,
    /// Refuses it unless its `seq` directly follows the producer's latest.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub consecutive: Option<bool>,
    /// What came with the positions in `follows`. It is refused if a restore has undone one of them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub history: Option<String>,
    /// The `history` of the producer's write before it. It is refused if a restore has undone that one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub previous: Option<String>,
    /// Tells apart the writers that share a producer's name: a write is no retry of one with another `instance`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub instance: Option<String>,
    /// Lets it be sent before the producer's earlier writes have been answered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pipeline: Option<Pipelined>,
    /// A position of its own source. It is refused if a later transaction has changed that source.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub if_positions: Option<BTreeMap<String, u64>>,
    /// In order.
    #[schema(min_items = 1)]
    pub transactions: Vec<Changes>,
}

/// A transaction in its source's log.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct Logged {
    /// Its position.
    pub position: u64,
    /// The cut at which it took effect, if it has `meta` or `alone`, or `cuts` were asked for. It is left out until there is
    /// one, and once that is older than the retention.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cut: Option<u64>,
    /// When that cut was taken, as in RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = DateTime)]
    pub time: Option<String>,
    /// Who sent it, and what it follows.
    #[serde(flatten)]
    pub header: WriteHeader,
    /// Its rows.
    #[serde(flatten)]
    pub changes: Changes,
}

/// A transaction is on disk at a majority of its log's replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Written {
    /// How many transactions the source has, up to and with this one.
    pub position: u64,
    /// Opaque. Beside the position in `at_least` or `follows`, it has that refused if a restore has undone it.
    #[serde(default)]
    #[schema(required)]
    pub history: String,
    /// Whether its source is `alone`, so that a writer should not net its changes. It is left out if not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub alone: bool,
    /// For a `heartbeat`, after how long a silence the source is stale, if ever.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expect_every_ms: Option<u64>,
}

/// A batch is on disk at a majority of its log's replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BatchWritten {
    /// The position of its first transaction.
    pub first: u64,
    /// That of its last.
    pub position: u64,
    /// Opaque. Beside one of its positions in `at_least` or `follows`, it has that refused if a restore has undone it.
    #[serde(default)]
    #[schema(required)]
    pub history: String,
}

/// A write that was unanswered when its producer's latest was sent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EarlierWrite {
    /// That of its last transaction.
    pub seq: u64,
    /// The position of that transaction.
    pub position: u64,
    /// That of the position.
    pub history: String,
}

/// Where a producer left off.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = Producer)]
pub struct ProducerState {
    /// That of its latest transaction.
    pub seq: u64,
    /// The position of that transaction.
    pub position: u64,
    /// Opaque. Beside the position in `at_least` or `follows`, it has that refused if a restore has undone it.
    #[serde(default)]
    #[schema(required)]
    pub history: String,
    /// The writes that its latest counted as `unanswered`, in order. It is left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<EarlierWrite>,
    /// What came with its latest write, if anything did.
    pub checkpoint: Option<String>,
    /// Whether that write was `continued`, so that the producer holds the source. It is left out if not.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub continued: bool,
}
