//! Rows and positions, which the documents of both sources and queries have.

use std::collections::BTreeMap;

/// Strings for symbols, integers for numbers, and any value for a source's `json` column.
pub type Row = Vec<serde_json::Value>;

/// A position for each of some sources.
pub type Positions = BTreeMap<String, u64>;

/// What the OpenAPI document says of a [`Row`].
#[expect(dead_code, reason = "these types are only described")]
pub(crate) mod schema {
    use utoipa::ToSchema;

    /// One column of a row: a string for a `symbol`, an integer for a `number`.
    #[derive(serde::Serialize, ToSchema)]
    #[serde(untagged)]
    pub(crate) enum Value {
        Symbol(String),
        Number(i64),
    }

    /// A row: its columns, in order.
    #[derive(ToSchema)]
    pub(crate) struct Row(Vec<Value>);

    /// One column of a source's row: a string for a `symbol`, an integer for a `number`, and any value for `json`.
    #[derive(ToSchema)]
    pub(crate) struct SourceValue(serde_json::Value);

    /// A row of a source: its columns, in order.
    #[derive(ToSchema)]
    pub(crate) struct SourceRow(Vec<SourceValue>);
}
