//! Agreement among a log's three replicas, by Raft. This is the only module that knows Raft.
//!
//! Section numbers here are those of the paper (Ongaro and Ousterhout, "In Search of an Understandable Consensus
//! Algorithm", 2014) or, where it says so, of Ongaro's dissertation ("Consensus: Bridging Theory and Practice", 2014).
//!
//! A [`Group`] is one replica's part in the protocol. It runs raft-rs with pre-vote (dissertation §9.6), check-quorum
//! (§6.2), ReadIndex (§6.4) and leadership transfer (§3.10). It departs from Raft in four ways:
//!
//! - The members never change. A replica that moves to another host keeps its seat, and a [`fence`] shuts out the old one.
//!   Before that, the other two take over all that it has helped to commit: see `group/handover.rs`.
//!   A whole log moves to another set of servers by a copy, and a term in which it is sealed: see `group/transit.rs`.
//!   A machine that is replaced under its name is shut out by a later [`tenure`].
//! - A replica may restart with an empty or an old disk, because it runs the [`recovery`] protocol after every start,
//!   unless a [`note`] in its machine's memory shows that the disk is neither.
//!   One with the disk of another cluster is kept out by its [`identity`], and one of another history by its [`branches`].
//!   If more than one disk has gone back, their [`seal`]s or the [`roll_call`] show it, and the servers wait.
//! - Election timeouts are staggered in a fixed order, and not random.
//! - A snapshot is pulled by the follower, and not pushed by the leader: see [`transfer`].
//!
//! The library's source is unmodified, but it is not used as its authors intend: [`group`] lists how. All groups of a
//! server share one link to each of its [`Peers`].

mod branches;
mod confirmed;
mod fence;
mod group;
mod identity;
mod members;
mod note;
mod peers;
mod preference;
mod raft_store;
mod recovery;
mod roll_call;
mod seal;
mod slow_peers;
mod stalls;
mod summons;
mod tenure;
mod transfer;
mod witnesses;

pub(crate) use branches::is_of_another_server;
pub use branches::read_history;
pub(crate) use confirmed::{ConfirmedWrites, Witness};
pub(crate) use group::{Conditions, ConfirmedRead, Group, Piece, SILENT_TICKS, TICK, Want, first_term};
pub use identity::identify;
pub(crate) use identity::{Identity, cluster_of};
pub(crate) use members::Members;
pub(crate) use note::{Coverage, Notepad};
pub(crate) use peers::{Envelope, Gossip, PeerEvent, PeerMessage, Peers};
pub(crate) use roll_call::{Holdings, Lack, Loss, Obstacle, Testimony};
pub use seal::{Seal, reseal};
pub(crate) use slow_peers::SlowPeers;
pub(crate) use summons::Summons;
pub(crate) use tenure::check_not_retired;
pub use tenure::has_run_since;
pub(crate) use witnesses::HostWitnesses;
pub use witnesses::Waiver;
