//! Carries bare progress through a relay, so that a cut costs a message only on the links where it has rows.
//!
//! ```text
//!   Outlet ══════════ rows, and the progress that ends them ══════════▶ Inlet
//!     └─▶ RelayClient ── Update ──▶ Tracker ── Notice ──▶ RelayClient ─▶ Route
//! ```
//!
//! As in Naiad (Murray et al., 2013), data goes from node to node, and progress is accumulated on the side. The [`Tracker`] gives a
//! reader one message for all its inputs. It also answers for a program that gets no rows, which so is not woken.
//!
//! A [`Watermark`] stays true however late it comes. A reader *mutes* its publisher's bare progress only while the relay keeps up, so
//! without a relay every subscription works by itself. `docs/model.md` has the argument.
//!
//! While cuts flow through all of a program's inputs, the relay lets it *sleep*: it hears of them seldom, and does not time their silence.
//! If one stalls, the relay says so at once. If the relay itself does, the last node of the chain notices, as that never sleeps. It unmutes
//! its publishers, which wakes them, and so on upstream.

mod client;
mod route;
mod tracker;

use std::time::Duration;

use cutwater_protocol::Cut;
use serde::{Deserialize, Serialize};

pub(crate) use self::route::{Relayed, Report, Route};
pub use self::{
    client::{RelayClient, RelayEvent},
    tracker::Tracker,
};

/// While cuts flow, a program that gets no rows still hears of them this often. That is how it knows that its inputs live.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(30);
/// And this often while it sleeps. Its reports and its answers to probes are then about as old as a standby's.
pub(crate) const SLEEP: Duration = Duration::from_millis(120);

/// A reader's random name for one subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SubscriptionId(#[serde(with = "postcard::fixint::le")] u64);

/// How far a subscription has come: after the progress `sent` on its link, it has nothing up to `upper`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub(crate) sent: Cut,
    pub(crate) upper: Cut,
    /// The last floor that its publisher has told of.
    pub(crate) floor: Cut,
}

/// With `None`, the publisher has *withdrawn* a subscription: its reader is behind, or it has ended.
type Watermarks = Vec<(SubscriptionId, Option<Watermark>)>;

/// From a node to a relay.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Update {
    /// What the node reads through this relay, if that has changed.
    inputs: Option<Inputs>,
    /// News of the subscriptions that it serves.
    outputs: Watermarks,
    /// The last cut that it has written, if from there its outputs change only when those inputs do.
    idle_after: Option<Cut>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Inputs {
    ids: Vec<SubscriptionId>,
    /// How long news of some of them may wait for that of the others.
    linger: Duration,
}

/// From a relay to a node. The first, which is empty, shows that the relay runs.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Notice {
    /// News of the node's inputs, in the order of their ids.
    inputs: Watermarks,
    /// The cut up to which the relay has answered for it.
    answered: Cut,
    /// Whether it may sleep until the next notice.
    may_sleep: bool,
}
