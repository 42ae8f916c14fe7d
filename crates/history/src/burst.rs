//! How much may stay in memory because it has only just come.

use cutwater_topology::Limits;

/// How much has been pushed in this second, and in the one before.
#[derive(Default)]
pub struct Burst([usize; 2]);

impl Burst {
    /// So many bytes have come.
    pub fn add(&mut self, bytes: usize) {
        self.0[0] += bytes;
    }

    /// A second has passed.
    pub fn age(&mut self) {
        self.0 = [0, self.0[0]];
    }

    /// Whether so much is more than should stay in memory.
    pub fn is_exceeded(&self, resident: usize, limits: &Limits) -> bool {
        resident > limits.spool_bytes + limits.spool_burst_bytes.min(self.0.iter().sum())
    }
}
