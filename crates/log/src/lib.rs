//! The replicated logs: one for each source, one for the registry of queries, and the cut log that orders them all.
//!
//! Each log is a Raft group of three, and a server hosts replicas of many, as in the Multi-Raft of TiKV and
//! CockroachDB. This crate is the [`LogServer`]. Other roles reach it through `cutwater-log-client`, with the messages
//! of `cutwater-protocol`. From the bottom up:
//!
//! | module | what it knows |
//! |---|---|
//! | `storage` | entries on disk: the shared write-ahead log, each log's archive and snapshot |
//! | `consensus` | Raft, the recovery protocol around it, and the links among servers |
//! | `heap` | a source's rows, in files under an index |
//! | `machine` | the state machines: a source's rows, and those of `cutwater-registry` and `cutwater-sequencer` |
//! | `replica` | one log at one server: its requests, its state, its stream |
//! | `cutter` | how `cutwater-sequencer` and `cutwater-control` meet the cut log's replica |
//! | `admission` | whether the disks have space for a request |
//! | `backup` | how the logs of a new cluster are made from a backup |
//! | `replayer` | how a backup is carried forward by the entries in an archive |
//! | `recover` | how a backup is made from the folders of servers that cannot go on |
//! | `salvage` | what to do about files that the disk fails to read |
//! | `server` | the loop that drives them all |

mod admission;
mod backup;
mod consensus;
mod cut_dispatcher;
mod cutter;
mod gateways;
#[cfg(test)]
mod golden;
mod head_notifier;
mod heap;
mod latest_cut;
mod machine;
mod noted_writes;
mod recorded_relations;
mod recover;
mod replayer;
mod replica;
mod salvage;
mod server;
mod startup;
mod storage;
mod supervisors;
mod testimonies;

pub use backup::{Backup, Summary};
pub use consensus::{Seal, Waiver, has_run_since, identify, read_history, reseal};
pub use recover::{Finding, Folder, Recovered, Recovery, RecoveryError, is_whole};
pub use replayer::{Replayer, scan_cuts};
pub use salvage::Salvage;
pub use server::{LogServer, Settings};
pub use startup::{has_run, last_registry_catalog, make_room, registry_catalog};
pub use storage::survey::{is_padded, is_worth_copying};
