//! Names of queries and columns as Postgres can take them. No name that a tenant chooses may stop its sink.

use sha2::{Digest, Sha256};

use super::{SINKS, TABLES, connection::NAME_BYTES};

/// Every table has these.
const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"];
/// A name that will not do ends with `_` and so many digits of its hash.
const HASH_DIGITS: usize = 8;

/// That of a query's table, unless `--table` gives another.
pub(super) fn of_table(query: &str, changes: Option<&str>) -> String {
    let is_part_of = |own| matches!(query.strip_prefix(own), Some("" | "_pkey" | "_id_seq"));
    fit(query, [SINKS, TABLES].into_iter().chain(changes).any(is_part_of))
}

pub(super) fn of_column(name: &str) -> String {
    fit(name, SYSTEM_COLUMNS.contains(&name))
}

fn fit(name: &str, is_taken: bool) -> String {
    if name.len() <= NAME_BYTES && !is_taken {
        return name.to_owned();
    }
    let start = &name[..name.floor_char_boundary(NAME_BYTES - 1 - HASH_DIGITS)];
    format!("{start}_{:.HASH_DIGITS$x}", Sha256::digest(name))
}
