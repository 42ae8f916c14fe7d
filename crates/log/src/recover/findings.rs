//! What `recover` tells the operator.

use std::fmt;

use serde::Serialize;

use crate::startup::REGISTRY;

/// Something that a backup lacks, or that the operator should know before it is restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is explained by its text")]
pub enum Finding {
    ServerWaits { reason: String },
    ServerUnheard { server: String },
    FileUnreadable { folder: String, file: String },
    WitnessUnreadable { reason: String },
    HistoryLeftOut { log: String, folder: String },
    FewReplicas { log: String, replicas: usize },
    NoLog { source: String },
    WritesLost { source: String, first: u64, last: u64 },
    WritesReplaced { source: String, through: u64 },
    QueriesLost { all: bool },
    QueryEnded { tenant: String, query: String },
    FollowsLost { source: String, position: u64, follows: String, follows_position: u64 },
    Held { source: String, after: u64, producers: Vec<String> },
    RowsWithoutPlace { source: String, relation: Option<String>, rows: u64 },
    RowsRepaired { source: String, missing: u64 },
    OtherNetwork { revision: u64, differences: Vec<String> },
    StagedLost { revision: u64 },
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Finding::ServerWaits { reason } => write!(f, "a log server says: {reason}"),
            Finding::ServerUnheard { server } => write!(f, "{server} did not answer, and may have later writes"),
            Finding::FileUnreadable { folder, file } => write!(f, "{folder} can read only the start of {file}"),
            Finding::WitnessUnreadable { reason } => write!(f, "a host may know of later writes: {reason}"),
            Finding::HistoryLeftOut { log, folder } => {
                write!(f, "{folder} has another history of {log}, whose writes are left out")
            }
            Finding::FewReplicas { log, replicas } => {
let lost = if log == REGISTRY { "queries, revisions and revocations" } else { "writes" };
                write!(
                    f,
                    "{replicas} of three folders of {log} are known to be whole, and not copies or damaged, so {lost} may be lost that nothing here knows of"
                )
            }
            Finding::NoLog { source } => write!(f, "no folder has a log of `{source}`, which begins empty"),
            Finding::WritesLost { source, first, last } => {
                write!(f, "`{source}` has lost its positions {first} to {last}, and perhaps later ones")
            }
            Finding::WritesReplaced { source, through } => {
                write!(f, "`{source}` has other writes than were confirmed, up to its position {through}")
            }
            Finding::QueriesLost { all: true } => f.write_str("no folder has the registry, so all queries and subscriptions are lost, and revocations may be"),
            Finding::QueriesLost { all: false } => {
                f.write_str("the registry has gone back: queries, subscriptions and revocations may be missing, and deleted ones may be back")
            }
            Finding::QueryEnded { tenant, query } => {
                write!(
                    f,
                    "the query `{query}` of `{tenant}` reads a view that this network lacks, and ends with an error"
                )
            }
            Finding::FollowsLost { source, position, follows, follows_position } => {
                write!(f, "`{source}` at {position} follows `{follows}` at {follows_position}, which is lost")
            }
            Finding::Held { source, after, producers } => {
                write!(
                    f,
                    "the writes to `{source}` after {after} stay out of all answers until released by {producers:?}"
                )
            }
            Finding::RowsWithoutPlace { source, relation: Some(relation), rows } => write!(
                f,
                "the network lacks `{source}.{relation}`; its {rows} rows are kept, and return when a revision adds it"
            ),
            Finding::RowsWithoutPlace { source, relation: None, rows } => {
                write!(f, "`{source}` has {rows} rows of a relation whose name no folder knows, which no view can show")
            }
            Finding::RowsRepaired { source, missing } => write!(
                f,
                "version 0.6.0 may have left `{source}` with rows that were deleted, and without {missing} or more that were not: load it afresh"
            ),
            Finding::OtherNetwork { revision, differences } => {
                let differences = differences.join("; ");
                write!(f, "the network differs from revision {revision}, which is the latest that a folder knows: {differences}")
            }
            Finding::StagedLost { revision } => {
                write!(f, "another network was being applied as revision {revision}, and is left out")
            }
        }
    }
}
