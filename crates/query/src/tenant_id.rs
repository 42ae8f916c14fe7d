//! The number by which an evaluator knows a tenant, or its fork.

/// The bit in which a fork's id differs from its tenant's.
const FORK_BIT: u64 = 1 << 62;

/// Unique within one run of an evaluator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct TenantId(pub(crate) u64);

impl TenantId {
    /// The id of its fork.
    pub(crate) fn fork(self) -> TenantId {
        TenantId(self.0 | FORK_BIT)
    }

    /// The id of the tenant whose fork it is, or else itself.
    pub(crate) fn parent(self) -> TenantId {
        TenantId(self.0 & !FORK_BIT)
    }

    pub(crate) fn is_fork(self) -> bool {
        self != self.parent()
    }
}
