//! Tests of the real binary: whole clusters of processes, with sockets and disks, on the network in `diamond/`.

mod commands;
mod diffs;
mod floods;
mod harness;
mod model;
mod promises;
mod supervision;
