//! What travels on a link of `Service::Waiting`.
//!
//! A gateway that hears no cuts sends each log server an empty message. The server answers with an `Option<Waiting>`, at once and
//! whenever that changes. The link needs no catalog that the registry has confirmed, as the registry may be what waits.

use serde::{Deserialize, Serialize};

/// Why a log server waits, in words for the operator.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Waiting {
    /// History has gone back, or may have. The cluster changes nothing.
    ForOperator(String),
    /// It has yet to hear from others since its start.
    ForServers(String),
}
