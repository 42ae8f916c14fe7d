//! What travels on a link of `Service::Log`.
//!
//! A client never guesses at a leader. Each server tells it which logs it leads, at once and whenever that changes, and
//! a request names the term that it is meant for. So a request that arrives late is refused, and can't overtake its retry.

use cutwater_network::Producer;
use serde::{Deserialize, Serialize};

use crate::protocol::{Reply, Request};

/// From a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Call<R = Request> {
    /// The first on a link. The server closes any other link of the same client, so that none has late requests.
    Hello { client: u64 },
    /// A request for the leader of this term.
    Ask { id: u64, term: u64, request: R },
}

/// From a server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// All the logs that it leads, each with its term.
    Leading(Vec<(Producer, u64)>),
    /// The answer to a request.
    Reply { id: u64, reply: Reply },
    /// The request did not and will not take effect, as the server no longer leads in that term.
    Deposed { id: u64 },
}
