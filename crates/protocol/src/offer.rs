//! What a replica of a log tells the sequencer: how far a cut may go, and where on the way one must end.

use cutwater_topology::SourceId;
use serde::{Deserialize, Serialize};

use crate::{Head, log::batch::Note};

/// The one transaction that is new in a cut, if it was `alone`. Its position is its source's in that cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// Whose it is.
    pub source: SourceId,
    /// See [`Note::meta`]. No tenant may see it.
    pub meta: Option<String>,
}

/// A place in a source at which a cut must end: before and after each transaction that is `alone`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    /// Where. Any cut with its position will do.
    pub head: Head,
    /// That of the transaction which ends there, if it is the cause of that cut.
    pub note: Option<Note>,
}

/// How far a log can be cut.
///
/// Every stop up to the head is in a committed cut, or is listed, or is at or before `after`. So a sequencer may take any
/// replica's offer, however old, and never passes a stop.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The furthest that a cut may name.
    pub head: Head,
    /// In order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stops: Vec<Stop>,
    /// The last stop that is left out because an earlier offer had it. Whoever has missed that must ignore this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<Head>,
    /// Whether the replica has been sent a heartbeat since it started.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_heartbeats: bool,
}

impl Offer {
    /// Makes it say what it and the next offer of the same replica say together.
    pub fn extend(&mut self, next: Offer) {
        if next.after.is_some_and(|after| after <= self.head) && next.head >= self.head {
            (self.head, self.has_heartbeats) = (next.head, next.has_heartbeats);
            self.stops.extend(next.stops);
        } else {
            *self = next;
        }
    }
}
