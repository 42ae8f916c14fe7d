//! Says in the log when a sample of the cuts passes each node, if `--log` has `cutwater::cuts=debug`. `bench/phases` adds that up.
//!
//! The sample is chosen by number, so that all nodes have the same. Large cuts are in it too.

use cutwater_protocol::Cut;
use tracing::Level;

const TARGET: &str = "cutwater::cuts";
const ONE_IN: u64 = 16;
const LARGE_BYTES: usize = cutwater_runtime::kib(128);

pub(crate) fn is_on() -> bool {
    tracing::enabled!(target: TARGET, Level::DEBUG)
}

/// A stream has all the rows of a cut.
pub(crate) fn published(stream: &str, cut: Cut, bytes: usize) {
    if bytes > 0 && cut.0.is_multiple_of(ONE_IN) || bytes >= LARGE_BYTES {
        tracing::debug!(target: TARGET, %cut, stream, bytes, "published");
    }
}

/// All of a reader's inputs have come from one cut to another, of which it holds so many bytes. The `last` was this node's.
pub(crate) fn reached(from: Cut, to: Cut, bytes: usize, last: &str, is_relayed: bool) {
    let cut = if bytes >= LARGE_BYTES { to } else { Cut(to.0 - to.0 % ONE_IN) };
    if cut > from {
        tracing::debug!(target: TARGET, %cut, last, is_relayed, "reached");
    }
}

/// An evaluator sends the end of a watch's diff.
pub fn diff_sent(cut: Cut) {
    if cut.0.is_multiple_of(ONE_IN) {
        tracing::debug!(target: TARGET, %cut, "sent");
    }
}
