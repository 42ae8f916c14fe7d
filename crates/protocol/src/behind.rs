//! The tenants that a *partial* watch has left behind. Such a watch is the operator's, and goes on within the gaps of single tenants.
//!
//! Its client has each of those tenants' rows as of an earlier cut than all others. So a cut alone does not say which rows the client
//! has, and its cursor names a digest of those earlier cuts too.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Cut, Position, QueryId};

/// Some tenants, each with the cut as of which a client has its rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Behind(pub BTreeMap<Arc<str>, Cut>);

/// Stands for a [`Behind`]. It is 0 if nobody is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BehindDigest(pub u64);

/// A cut's position of each source, up to the last that has had a transaction.
pub type SourcePositions = Arc<[Position]>;

/// What a gateway knows of who is behind at the cut after which a partial watch starts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partial {
    /// No more than the cursor says. With the queries that the client has there, of which a subscription may have lost some since.
    Digest(BehindDigest, Vec<QueryId>),
    /// An evaluator has told it.
    Known(Behind),
}

/// Who is behind in a watch's events from one cut on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BehindFrom {
    /// That cut.
    pub cut: Cut,
    /// The tenants.
    pub behind: Behind,
    /// The positions of their cuts: at least of those below the floor, which a gateway may not have.
    pub positions: BTreeMap<Cut, SourcePositions>,
}

impl Behind {
    /// Clients keep cursors, so this never changes.
    pub fn digest(&self) -> BehindDigest {
        let mut hash = Sha256::new();
        for (tenant, cut) in &self.0 {
            [cut.0, tenant.len() as u64].iter().for_each(|word| hash.update(word.to_le_bytes()));
            hash.update(tenant.as_bytes());
        }
        let word = u64::from_le_bytes(*hash.finalize().first_chunk().expect("a digest is longer than a word"));
        BehindDigest(if self.0.is_empty() { 0 } else { word.max(1) })
    }

    /// The cut as of which a client has a tenant's rows, if it has the others' as of `cut`.
    pub fn cut_of(&self, tenant: &str, cut: Cut) -> Cut {
        self.0.get(tenant).copied().unwrap_or(cut)
    }
}

impl BehindDigest {
    /// Whether nobody is behind.
    pub fn is_nobody(&self) -> bool {
        self.0 == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_digest_that_cursors_have_is_pinned() {
        assert!(Behind::default().digest().is_nobody());
        assert_eq!(Behind([("big".into(), Cut(7))].into()).digest(), BehindDigest(17910991515152754462));
    }
}
