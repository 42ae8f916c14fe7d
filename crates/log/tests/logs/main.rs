//! Log servers in the simulated world, seen as other nodes see them.

mod cluster;
mod ledger;
mod random;
mod user;
