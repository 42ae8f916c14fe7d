//! The archive: every cut of a cluster, in a folder or an object store. It is to the logs what WAL archiving is to Postgres.
//!
//! ```text
//!   cuts/000/000/042           a chain of records, each with the logs' entries for the next cuts
//!   backups/RECORD-RUN-TIME    a backup, from which the records after RECORD go on
//!   parts/RECORD-ID-INDEX      what is too large for one of those
//!   pruned/RECORD              no earlier record counts
//!   endings/RECORD             a restore has lost the race for a record, and asks the archivers to pause
//! ```
//!
//! No object is ever changed, and each is created only if it is absent. So of all who would add the next record one succeeds,
//! be they archivers or a restore, and that alone keeps the chain from forking. No lease and no clock is needed for it.
//!
//! | module | what it knows |
//! |---|---|
//! | `store` | `object_store`, URLs and credentials |
//! | `transport` | timeouts, and what a listing looks like |
//! | `object` | checksums, and how bytes of any size become objects |
//! | `chain` | the records, and how one is added |
//! | `backups` | when a backup is due, and how it is stored |
//! | `holes` | whether a part is missing |
//! | `pruning` | what is deleted, and when |
//! | `cluster` | what the archiver asks of the cluster |
//! | `archiver` | which cluster may add what, and when a standby does |
//! | `moment` | how a past cut is named |
//! | `replay` | how the logs at a past time are made, and restored |
//! | `past` | how questions are answered from them |

mod archiver;
mod backups;
mod chain;
mod cluster;
mod holes;
mod moment;
mod object;
mod past;
mod pruning;
mod replay;
mod store;
mod transport;

use anyhow::Result;

use self::store::Store;
pub use self::{
    archiver::{Options, forget, run},
    moment::Moment,
    past::Diff,
};

/// An archive, which may still be empty. A clone shares its connections.
#[derive(Clone)]
pub struct Archive {
    store: Store,
}

impl Archive {
    /// The one at a URL or in a folder, to be read.
    pub fn open(url: &str) -> Result<Archive> {
        Ok(Archive { store: Store::open(url, false)? })
    }

    /// The same, to be written. Its folder is made if there is none.
    pub fn create(url: &str) -> Result<Archive> {
        Ok(Archive { store: Store::open(url, true)? })
    }

    /// Its URL, or the whole path of its folder.
    pub fn name(&self) -> &str {
        &self.store.name
    }
}
