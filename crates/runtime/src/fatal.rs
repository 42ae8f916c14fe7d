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
    /// A log server's folder and the catalog are of different histories.
    #[error(
        "{0}. Nothing has been changed. Put the right folders back, or make a backup of what is left with `cutwater recover`"
    )]
    NeedsRecovery(String),
    /// The folder at a log server's path is not as it has left it, so what it has in memory may be of another.
    #[error("this server's folder has been resealed or replaced while it ran, which takes a restart")]
    FolderChanged,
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
    /// A program's copy has loaded a cut that it had published, and has come to other rows.
    #[error(
        "this copy's stream differs from an evaluation from scratch, and is discarded. Check the memory of this host"
    )]
    WrongStream,
    /// A program's copy has restored an image, and has other rows than its stream.
    #[error("this copy's image differs from its stream, and is discarded. Check the memory of this host")]
    WrongImage,
    /// The folder has the logs of another cluster than most of the cut log's servers have.
    #[error(
        "the logs in this folder are those of cluster {found:016x}, and the other log servers have cluster {expected:016x}. They \
         are left as they are, and take no part. If this host is the wrong one, start it on the folder that it has in that \
         cluster, or on an empty one, which is refilled. If the others are, start them on their folders of this cluster"
    )]
    OtherCluster {
        /// The id of the folder's cluster.
        found: u64,
        /// That of the others'.
        expected: u64,
    },
    /// Nothing says which cluster the folder's logs are of, and both other replicas can refill it.
    #[error(
        "the logs in this folder name no cluster, as if they were from before an upgrade or from a backup. They will be kept \
         under names that end in `.aside`, which may be deleted once this server has caught up with the others"
    )]
    Unidentified,
    /// A later process has the seat of this log server.
    #[error("another process has started as this log server since this one did")]
    Succeeded,
    /// Another machine has been found to run this log server.
    #[error(
        "this folder was replaced: another machine runs its log server under this host's name. Turn this machine off. Or, to go \
         back to it, stop the other, and then delete the file `{mark}` in this node's folder"
    )]
    Replaced {
        /// The file that says so.
        mark: String,
    },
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
