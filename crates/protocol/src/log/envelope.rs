//! What travels on a link of `Service::Log`.
//!
//! A client never has to guess the leader. Each server tells it which logs it leads, at once and whenever that changes, and
//! a request names the term that it is meant for. So a request that arrives late is refused, and can't overtake its retry.

use cutwater_topology::{CatalogStamp, Publisher};
use serde::{Deserialize, Serialize};

use crate::{
    Ancestry, ClusterId, ConfirmedWrite, EntryId, History, Mark, Position, SeenCut,
    catalog::ProbeResult,
    log::{Reply, Request},
};

/// The time between two of a gateway's [`Call::Beat`].
pub const BEAT: std::time::Duration = std::time::Duration::from_secs(1);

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
        /// A gateway's catalog, by which it has checked its client's token. The log refuses one that lacks a revocation.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        catalog: Option<CatalogStamp>,
    },
    /// From a gateway, which thereby shows that it reaches this server.
    Beat,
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
    /// For [a supervisor](crate::catalog): the cluster that it belongs to, and which history of that it has. The branches come as news.
    Cluster(ClusterId, History, Option<crate::BranchNews>),
    /// For a supervisor too: the answer to its probe of this number.
    Probed(u64, ProbeResult),
    /// And the answer to its heartbeat: the latest cut.
    LatestCut(SeenCut),
    /// And, at most once, to its testimony: the cluster has gone on without this cut.
    Undone(SeenCut),
    /// Or without this write.
    WriteUndone(ConfirmedWrite),
    /// For a client: that of the writes which it confirms from now on.
    Ancestry(Ancestry),
    /// The answer [`Reply::Written`], with its entry.
    Written {
        /// The request's number.
        id: u64,
        /// The entry that has been committed for it.
        entry: EntryId,
        /// The position of its last transaction.
        position: Position,
        /// That under which the position was written.
        mark: Mark,
    },
    /// For a supervisor: it is to read its notes anew, and to testify again.
    Summons,
    /// For a supervisor that the server's note names as its arbiter.
    Claim(crate::TenureClaim),
}
