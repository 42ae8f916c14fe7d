//! Why a node cannot go on. Nodes are crash-only: the process ends, and recovers as it would after any crash.

/// An error that ends a node's process, which is then started again.
#[derive(Debug, thiserror::Error)]
pub enum Fatal {
    /// A disk or a socket failed.
    #[error("input or output failed: {0}")]
    Io(std::io::Error),
    /// The disk fails to read a file of the logs.
    #[error("{0}")]
    BadFile(String),
    /// What kept a log server from reading its files is over.
    #[error("{0}, which takes a restart")]
    Salvaged(&'static str),
    /// A message or a stored record cannot be decoded.
    #[error("a malformed {what}: {reason}")]
    Malformed {
        /// What it should have been.
        what: &'static str,
        /// What the decoder said.
        reason: String,
    },
    /// Another node sent what the protocol or the layout does not allow.
    #[error("{0}")]
    Protocol(String),
    /// The node cannot run as it was set up.
    #[error("{0}")]
    Config(String),
    /// All that the node has derived is of an earlier epoch.
    #[error("a new epoch has begun")]
    NewEpoch,
    /// The logs were put back to an older copy, and the node has cuts that they no longer have.
    #[error("the logs were restored, and {0} of the history that was undone")]
    Restored(&'static str),
    /// The node needs cuts that an input has dropped, so it must start from a snapshot.
    #[error("{0}")]
    FellBehind(String),
    /// A program's copy has evaluated cuts that are now within a gap, or the other way round.
    #[error("this copy's stream has other gaps than have been decided")]
    OtherGaps,
    /// An operator has trusted another replica's disk of this log.
    #[error("{0} went on from another disk: this one will be cleared")]
    DiskSuperseded(String),
    /// An operator has trusted this node's disk.
    #[error("told to trust this disk, which takes a restart")]
    DiskTrusted,
}

impl Fatal {
    /// Says that bytes could not be decoded as a `T`.
    pub fn malformed<T>(reason: impl ToString) -> Self {
        Fatal::Malformed { what: std::any::type_name::<T>(), reason: reason.to_string() }
    }

    /// A [`Fatal::Protocol`] for this reason.
    pub fn protocol(reason: impl ToString) -> Self {
        Fatal::Protocol(reason.to_string())
    }

    /// A [`Fatal::Config`] for this reason.
    pub fn config(reason: impl ToString) -> Self {
        Fatal::Config(reason.to_string())
    }
}

impl From<std::io::Error> for Fatal {
    fn from(error: std::io::Error) -> Self {
        Fatal::Io(error)
    }
}
