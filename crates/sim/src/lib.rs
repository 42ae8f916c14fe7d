//! Deterministic simulation testing, as in FoundationDB and TigerBeetle.
//!
//! A whole cluster runs in one thread: the real log servers, programs, query evaluators and gateways, in a simulated world.
//!
//! ```text
//!   seed ─▶ scenario ─┬─ random_network ─▶ cluster ◀── nemesis, operator
//!                     └─ writers, subscribers ─▶ history ─▶ one checker for each promise ◀── oracle
//! ```
//!
//! A seed picks the graph, the rules, the traffic and the faults. Clients record what the gateways tell them.
//! After the last fault all is healed and everything must arrive; then the history is checked against each promise of
//! the interface. A seed replays its run exactly, so a failure that was seen once can be studied at leisure.

mod absence;
mod causes;
mod cluster;
mod columns;
#[cfg(test)]
mod cut_off;
mod cut_recorder;
#[cfg(test)]
mod edges;
#[cfg(test)]
mod explanations;
#[cfg(test)]
mod failover;
mod failures;
#[cfg(test)]
mod forks;
#[cfg(test)]
mod founding;
#[cfg(test)]
mod freshness;
#[cfg(test)]
mod giving_way;
mod history;
mod host_machine;
mod hosts;
mod images;
mod impostors;
#[cfg(test)]
mod log_hosts;
mod log_moves;
#[cfg(test)]
mod lost_in_a_move;
mod machines;
#[cfg(test)]
mod moves;
mod nemesis;
mod operator;
mod oracle;
#[cfg(test)]
mod pace;
mod packed;
mod partial;
mod promises;
mod random_network;
mod reads;
#[cfg(test)]
mod rebuilds;
mod recovery;
#[cfg(test)]
mod removals;
#[cfg(test)]
mod restarts;
mod restore;
mod revisions;
#[cfg(test)]
mod revocations;
mod scenario;
#[cfg(test)]
mod stalls;
mod subscriber;
#[cfg(test)]
mod subscriptions;
mod supervisors;
mod tenant_gaps;
mod transport;
#[cfg(test)]
mod undone;
mod verdicts;
#[cfg(test)]
mod waiting;
#[cfg(test)]
mod witnesses;
mod writer;

pub use history::Summary;
pub use packed::run_packed;
pub use scenario::{
    run, run_starved, run_with_causes, run_with_columns, run_with_failures, run_with_feeds, run_with_hosts,
    run_with_log_moves, run_with_revisions, run_with_tenant_gaps, run_with_trimming, run_with_workers,
};
pub use verdicts::run_with_verdicts;
