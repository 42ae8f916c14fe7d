//! The formats that this build reads and speaks. One number covers all that nodes store and send.
//!
//! The encoding is positional, so any change to a stored type or to a message is a new format. ARCHITECTURE.md has the rules
//! for making one, under "Changing a format", and `log/src/golden` pins the stored bytes of each.

use cutwater_runtime::{Build, Formats};

/// The latest format. A data folder of a later one is refused before anything is changed.
pub const FORMAT: u32 = 13;

/// The earliest format that this build can write and send. A cluster of an earlier one stops all its hosts to upgrade.
pub const OLDEST_SPOKEN_FORMAT: u32 = 13;

/// The earliest format that is still read from disk. It never rises.
pub const OLDEST_FORMAT: u32 = 3;

/// The version of this build.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// This build, held to a format no later than `max_format`.
pub fn this_build(max_format: u32) -> Build {
    let formats = Formats { min: OLDEST_SPOKEN_FORMAT, max: max_format.min(FORMAT) };
    Build { version: VERSION.to_owned(), formats }
}
