//! The version numbers of what is stored and of what is sent.

/// The format in which this build stores data. It opens a data folder of any format from [`OLDEST_FORMAT`] to this one,
/// and refuses a later one before it changes anything.
///
/// The encoding is positional, so any change to a stored type is a new format. Raise this number once in a release, and:
///
/// - **An entry** names its form by its first byte. Give a new form a new first byte, such as that of a variant added at
///   the end of its enum. The old forms stay, and must come to the same state as a snapshot that was made of them.
/// - **A snapshot** names its format in a header. Keep the old type, and its conversion, in `log/src/machine/format3.rs`
///   or a module like it.
/// - **`cluster.json`** takes a new field only with `#[serde(default)]`.
/// - **Derived data** of another format is discarded, and needs nothing.
///
/// `log/src/golden` pins the bytes of each format.
pub const FORMAT: u32 = 5;

/// The earliest format that is still read. It never rises.
pub const OLDEST_FORMAT: u32 = 3;

/// Numbers the encoding of the messages between nodes. A peer with another is refused at its handshake.
pub const WIRE_VERSION: u32 = 4;
