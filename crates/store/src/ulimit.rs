//! The most that this process may map, as under `ulimit -d` or `-v`.
//!
//! Spare capacity and the stacks of threads cost nothing otherwise. Under such a limit they count in full, and an allocation
//! beyond it ends the process before any evaluator could report a failure.

use std::sync::OnceLock;

static BYTES: OnceLock<u64> = OnceLock::new();

/// Has evaluators reserve little more than they use. It is to be called once, before the first of them is made.
pub fn set_ulimit(bytes: u64) {
    BYTES.set(bytes).expect("a process has one limit");
}

pub(crate) fn ulimit() -> Option<u64> {
    BYTES.get().copied()
}
