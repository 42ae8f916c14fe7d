//! The examiner: a role that is idle until somebody wants to look inside the network.
//!
//! A running evaluator holds only the present, and of that only what its outputs need. But the streams hold every cut since
//! the floor, and all that follows from them is a pure function of the rules. So an examiner loads the inputs of one query or
//! program at one cut, and evaluates them from scratch. Nothing is recorded for it beforehand, and no diff waits for it.
//!
//! - `role` takes the gateways' questions, and gives each asker its turn.
//! - `task` lets an examination be straight-line code, which `wait` gets the rows and replies for.
//! - `ask`, `why`, `show` and `preview` are the examinations, and `scope` evaluates a query or a program for the first three.
//! - `capacity` refuses what the process has no memory for.
//! - `offline` answers from an archive, with no role and no streams.

mod ask;
mod capacity;
mod document;
pub mod offline;
mod preview;
mod role;
mod scope;
mod show;
mod task;
mod wait;
mod why;

pub use capacity::Capacity;
pub use role::Examiner;
