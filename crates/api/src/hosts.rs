//! The documents by which an operator changes a cluster's hosts and the numbers of its nodes, and revokes tokens.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A machine that wants to join.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Join {
    /// Its zone, if hosts have zones.
    pub zone: Option<String>,
    /// The first of its nodes' ports. Without one it keeps what it has, or gets that of the cluster's first host.
    pub port: Option<u16>,
    /// Whether its gateways would serve HTTPS. If the cluster's differ, it is refused.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<bool>,
}

impl Join {
    /// What a host is told whose `tls` is not the cluster's.
    pub const TLS_DIFFERS: &str = "give --tls-cert and --tls-key if, and only if, the cluster's other hosts have them";
}

/// What a host needs to run its nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Membership {
    /// The cluster's networks and nodes, in a form that only `cutwater up` reads, as Base64.
    pub catalog: String,
    /// For how long the cluster keeps history.
    pub retention_ms: u64,
    /// Whether its gateways serve HTTPS.
    pub tls: bool,
}

/// How the tenants are to be divided.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Shards {
    /// Among how many shards, each with evaluators of its own.
    pub shards: u32,
}

/// Whose tokens are to be void.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revocation {
    /// `tenant:NAME`, `source:NAME`, `operator` or `monitor`.
    pub subject: String,
}

/// How many nodes of one kind there are to be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Scale {
    /// The gateways.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateways: Option<u32>,
    /// The log servers: a multiple of three. The sources' logs are spread over them anew, even if there are so many already.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_servers: Option<u32>,
}
