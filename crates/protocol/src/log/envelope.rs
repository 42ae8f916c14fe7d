//! What travels on a link of `Service::Log`.
//!
//! A client never has to guess the leader. Each server tells it which logs it leads, at once and whenever that changes, and
//! a request names the term that it is meant for. So a request that arrives late is refused, and can't overtake its retry.

use cutwater_topology::Publisher;
use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, History,
    catalog::ProbeResult,
    log::{Reply, Request},
};

/// From a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call<R = Request> {
    /// The first on a link. The server closes any other link of the same client, so that none has late requests.
    Hello {
        /// A random number that the client keeps while it runs.
        client: u64,
    },
    /// A request for the leader of this term.
    Ask {
        /// The client's number for it.
        id: u64,
        /// The term.
        term: u64,
        /// What is asked.
        request: R,
    },
}

/// From a server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// All the logs that it leads, each with its term.
    Leading(Vec<(Publisher, u64)>),
    /// The answer to a request.
    Reply {
        /// The request's number.
        id: u64,
        /// The answer.
        reply: Reply,
    },
    /// The request did not and will not take effect, as the server no longer leads in that term.
    Deposed {
        /// The request's number.
        id: u64,
    },
    /// For [a supervisor](crate::catalog): the cluster that it belongs to, and which history of that it has.
    Cluster(ClusterId, History),
    /// For a supervisor too: the answer to its probe of this number.
    Probed(u64, ProbeResult),
}
