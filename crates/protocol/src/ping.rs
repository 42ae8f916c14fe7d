//! What a gateway and a replica of the cut log say to each other, on a link of `Service::Ping`.

use std::time::Duration;

use cutwater_runtime::NodeId;
use serde::{Deserialize, Serialize};

/// For how long a ping or an answer counts, plus the layout's slack.
pub const FRESH: Duration = Duration::from_millis(500);

/// One gateway's health.
#[derive(Serialize, Deserialize)]
pub struct Ping {
    /// Whether it can serve clients.
    pub is_well: bool,
    /// Whether its pings have long been answered in time, so that it could take more clients.
    pub is_calm: bool,
}

/// The health of all gateways.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pong {
    /// Those that are healthy, in order.
    pub well: Vec<NodeId>,
    /// How many of those could take more clients.
    pub calm: usize,
}
