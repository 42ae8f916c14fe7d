//! What travels on a link of `Service::Files`, by which `cutwater recover` copies a log server's folder.
//!
//! Each request has one answer. The files are those that the folder had at the listing, and stay readable while the link lasts.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// From `recover`.
#[derive(Debug, Serialize, Deserialize)]
pub enum FileRequest {
    /// Asks for [`FileReply::Listing`].
    List,
    /// Asks for the next [`FileReply::Page`] of a file.
    Read {
        /// Its name in the listing.
        name: String,
        /// Where the page is to begin.
        offset: u64,
    },
}

/// From the log server.
#[derive(Debug, Serialize, Deserialize)]
pub enum FileReply {
    /// What the folder has.
    Listing {
        /// The names of the files.
        names: Vec<String>,
        /// Whether it is sealed, and not known to be damaged.
        is_whole: bool,
        /// Whether its server has caught up, and waits for nothing.
        is_serving: bool,
    },
    /// Some bytes, or none at the file's end.
    Page(Bytes),
    /// The disk fails to read on from there.
    Unreadable,
}
