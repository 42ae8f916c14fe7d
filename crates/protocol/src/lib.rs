//! What nodes say to each other, and the ids and cuts that they say it in.
//!
//! A role depends on this crate and not on the roles that it talks to. So a gateway links neither Raft nor an evaluator.
//! Nothing here does I/O. Messages are encoded with the names of their fields and variants, but for [`watch::Reply`]. That, and
//! [`log::Command`] and [`log::batch`] as entries, are positional: the order of their fields and variants is part of the format.
//!
//! | module | from | to |
//! |---|---|---|
//! | [`log`] | gateways and query evaluators | the leader of a log |
//! | [`watch`] | gateways | query evaluators |
//! | [`examine`] | gateways | examiners |
//! | [`report`] | every node | the cut log |
//! | [`ping`] | gateways | the cut log |
//! | [`catalog`] | supervisors | the registry |
//!
//! The frames of streams are private to `cutwater-stream`, which has both of their ends, as Raft's are to `cutwater-log`.

mod behind;
pub mod catalog;
mod confirmed;
mod cut_range;
pub mod examine;
pub mod files;
mod gap;
mod history;
mod ids;
mod lineage;
pub mod log;
mod offer;
pub mod ping;
pub mod read;
pub mod report;
mod tenure;
mod time;
mod waiting;
pub mod watch;

pub use behind::{Behind, BehindDigest, BehindFrom, Partial, SourcePositions};
pub use confirmed::{Ancestry, ConfirmedWrite, Seen};
pub use cut_range::CutRange;
pub use cutwater_plan::QueryId;
pub use cutwater_topology::{Cut, Epoch, Position};
pub use gap::{Attempt, GapNotice, Gaps, Marks, StreamGaps, Tenants};
pub use history::{Branch, BranchNews, Branches, History, LogEnd, SeenCut, Succession, ToldBranches};
pub use ids::{ClusterId, EntryId, Head, Mark};
pub use lineage::{BranchId, Lineage};
pub use offer::{Cause, Offer, Stop};
pub use tenure::{Arbiter, ArbiterId, ArbiterWord, Tenure, TenureClaim};
pub use time::format_time;
pub use waiting::Waiting;
