//! The earliest catalog by which a gateway may write to a source, or read it. [`CatalogStamp`] names one.
//!
//! It is an entry of the log, and is compared as each write is applied. So it holds under any leader, whatever catalog that has.

use bytes::Bytes;
use cutwater_protocol::log::Overload;
use cutwater_topology::CatalogStamp;
use serde::{Deserialize, Serialize};

/// The first byte of such an entry.
pub(super) const TAG: u8 = 6;

/// The entry that keeps out the catalogs before this one.
pub(crate) fn fence_entry(stamp: CatalogStamp) -> Bytes {
    postcard::to_stdvec(&(TAG, stamp)).expect("every stamp can be encoded").into()
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Fence(Option<CatalogStamp>);

impl Fence {
    pub(super) fn is_unset(&self) -> bool {
        self.0.is_none()
    }

    /// Applies what follows the tag of an entry. One that has come late changes nothing.
    pub(super) fn raise(&mut self, entry: &[u8]) {
        let stamp = Some(postcard::from_bytes(entry).expect("an entry that a checksum kept"));
        if self.check(stamp).is_ok() {
            self.0 = stamp;
        }
    }

    /// Entries before format 11 name no catalog.
    pub(crate) fn check(&self, catalog: Option<CatalogStamp>) -> Result<(), Overload> {
        if catalog.zip(self.0).is_some_and(|(own, fence)| own.is_before(fence)) {
            Err(Overload::Fenced)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fence_only_rises_and_holds_only_in_its_own_cluster() {
        let (mut fence, stamp) = (Fence::default(), |cluster, version| CatalogStamp { cluster: [cluster; 4], version });
        let mut passing_after = |raised| {
            fence.raise(&fence_entry(raised)[1..]);
            [stamp(1, 4), stamp(1, 5), stamp(2, 1), stamp(2, 2)].map(|it| fence.check(Some(it)).is_ok())
        };
        assert_eq!(passing_after(stamp(1, 5)), [false, true, true, true]);
        assert_eq!(passing_after(stamp(1, 3)), [false, true, true, true]);
        assert_eq!(passing_after(stamp(2, 2))[2..], [false, true]);
    }
}
