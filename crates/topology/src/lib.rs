//! The network file, checked, and where its nodes go.
//!
//! A [`Definition`] is text. [`Network::check`] turns it into a [`Network`], or into all that is wrong with it, and
//! [`Layout::plan`] gives the network its processes. Both are pure functions, so every host arrives at the same cluster.
//! The two make its first [`Catalog`], which from then on changes only through the registry.

mod balance;
mod capacity;
mod catalog;
mod check;
mod colocation;
mod cut;
mod defaults;
mod definition;
mod difference;
mod duty;
mod errors;
mod explained;
mod failures;
mod layout;
mod limits;
mod manifest;
mod network;
mod open_files;
mod order;
mod packed;
mod packed_plan;
mod placement;
mod quotas;
mod redundancy;
mod relation_table;
mod relays;
mod size;
mod tenancy;
mod versions;
mod views;
mod wiring;
mod withheld;

pub use balance::{Balancer, Placed};
pub use catalog::{
    Arrival, Catalog, CatalogStamp, Correction, HasFacts, HostChange, HostError, LogMove, LogPlaces, LogSet, Outcome,
    Place, ProviderLead, Reconfigure, Revision, RevisionId, Revocations, Revoked, Roster, Span, StageError,
    StageOptions, Staged, TooManyRevocations,
};
pub use cut::{Cut, Epoch, Position};
pub use definition::{Definition, LoadError};
pub use duty::Duty;
pub use errors::suggest;
pub use explained::Upstream;
pub use failures::{Outage, Untried};
pub use layout::{Family, Layout, Member, Node, NodeKind, Shard};
pub use limits::Limits;
pub use network::{Audience, Network, Output, Program, ProgramId, Publisher, Source, SourceId, View, ViewId};
pub use open_files::{OPEN_FILES_REMEDY, files_reserved_for};
pub use packed::PackedCatalog;
pub use packed_plan::PackedPlan;
pub use placement::{Host, Machine, Placement, PlacementError, SLACK_ROUND_TRIPS};
pub use quotas::{Quota, QuotaExceeded, QuotaTable, Quotas};
pub use redundancy::{Component, FailureDomain};
pub use relation_table::{Declaration, Incompatibility, RelationTable, TableDigest};
pub use size::ByteSize;
pub use tenancy::GapScope;
pub use versions::{FORMAT, OLDEST_FORMAT, OLDEST_SPOKEN_FORMAT, VERSION, this_build};
pub use views::Views;
