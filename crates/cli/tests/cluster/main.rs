//! Tests of the real binary: whole clusters of processes, with sockets and disks, on the networks in `diamond/` and `estate/`.

mod backups;
mod commands;
mod diffs;
mod failures;
mod folders;
mod formats;
mod gateways;
mod harness;
mod history;
mod hosts;
mod identity;
mod inside;
mod limits;
mod logging;
mod model;
mod names;
mod offline;
mod previews;
mod producers;
mod promises;
mod revisions;
mod security;
mod supervision;
mod three_hosts;
mod upgrades;
mod workers;
