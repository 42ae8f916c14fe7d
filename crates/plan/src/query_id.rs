//! The id of a query. It is here because the engine and the protocol both use it, and neither depends on the other.

use serde::{Deserialize, Serialize};

/// Names one query among many. In a cluster it is the position of the query's registration in the registry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueryId(pub u64);
