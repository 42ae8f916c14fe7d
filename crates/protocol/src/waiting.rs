//! What travels on a link of `Service::Waiting`.
//!
//! A gateway that hears no cuts, or finds a log server unwell, sends each log server an empty message. The server answers with an `Option<Waiting>`, at once and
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

impl Waiting {
    /// The words.
    pub fn text(&self) -> &str {
        let (Waiting::ForOperator(why) | Waiting::ForServers(why)) = self;
        why
    }

    /// What to do about any number of [`Waiting::ForServers`].
    pub const FOR_SERVERS_ADVICE: &str = "Start those hosts, each on its latest folder. If one of a log's three is gone, \
        start an empty host under its name. Start all other hosts too, as they may know where a server has moved. If two folders \
        of a log are gone, run `cutwater recover`";
}
