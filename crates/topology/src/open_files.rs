//! How many open files a process of a cluster may need. Any node may move to any host, so each host must allow that many.

use crate::{Catalog, Layout, NodeKind, Shard};

/// A log server may have two connections from every node: one for all the streams that it reads, and one for its reports.
/// Within a host, each takes two files.
const FILES_PER_NODE: u64 = 4;
/// Gateways, evaluators and servers have a third, for requests. The spare files cover so many such nodes.
const FILES_PER_CLIENT: u64 = 2;
const SPARE_CLIENTS: usize = 80;
/// A busy log and its stream each have a snapshot, and a segment for each step of the floor within the retention.
const FILES_PER_LOG: u64 = 24;
/// What a node needs besides, for its own files and a few clients.
const SPARE_FILES: u64 = 256;
/// The part of those that is not for links.
const OWN_FILES: u64 = 64;

/// What to do about a limit on open files that is too low.
pub const OPEN_FILES_REMEDY: &str =
    "raise it with `ulimit -Hn` as root, in /etc/security/limits.conf, or with systemd's LimitNOFILE";

/// How many files a server of so many logs keeps from its links.
pub fn files_reserved_for(logs: usize) -> usize {
    FILES_PER_LOG as usize * logs + OWN_FILES as usize
}

impl Layout {
    /// The most that one of its nodes needs.
    pub fn open_files_needed(&self) -> u64 {
        let logs = self.nodes.values().map(|node| if let NodeKind::Log { logs } = &node.kind { logs.len() } else { 0 });
        self.files_of_links(0, 0) + FILES_PER_LOG * logs.max().unwrap_or(0) as u64 + SPARE_FILES
    }

    /// What a log server's links take, once there are so many more relays, and other nodes that are no programs.
    fn files_of_links(&self, relays: usize, clients: usize) -> u64 {
        let is_client = |kind: &NodeKind| !matches!(kind, NodeKind::Program { .. } | NodeKind::Relay { .. });
        let uncovered = (self.with_kind(is_client).len() + clients).saturating_sub(SPARE_CLIENTS);
        FILES_PER_NODE * (self.nodes.len() + relays + clients) as u64 + FILES_PER_CLIENT * uncovered as u64
    }
}

impl Catalog {
    /// The same once it has the gateways, evaluators and relays that are wanted, and has yet to drop any.
    pub fn open_files_wanted(&self) -> u64 {
        let layout = &self.layout;
        let gateways = (self.wanted_gateways.unwrap_or(0) as usize).saturating_sub(layout.gateways().len());
        let is_unbuilt = |&shards: &u32| layout.nodes.values().all(|node| node.kind.shards() != Some(shards));
        let shards = layout.wanted_shards.filter(is_unbuilt).unwrap_or(0) as usize;
        let relays = self.all_revisions().next_back().map_or(0, |latest| layout.wanted_relays(&latest.network));
        let copies = layout.evaluators(Shard::Operator).len();
        let relays = copies * relays.saturating_sub(layout.relays(0).len());
        let (has, wanted) = (layout.log_sets().len(), self.wanted_log_sets());
        // Fewer sets have more logs each.
        let logs = if wanted < has { self.source_ids().count().div_ceil(wanted.max(2) - 1) as u64 } else { 0 };
        let present = layout.files_of_links(0, 0);
        let added =
            layout.files_of_links(relays, gateways + copies * shards + 3 * wanted.saturating_sub(has)) - present;
        layout.open_files_needed().max(present + FILES_PER_LOG * logs + SPARE_FILES) + added
    }
}
