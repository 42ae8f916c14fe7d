//! `cutwater drain`, `reshard` and `scale`: change where a running cluster's nodes are, and wait until that is done.
//!
//! The cluster carries the change out by itself. If the command is interrupted, running it again waits for the same one.

use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cutwater_api::{
    Subject,
    status::{Health, Host, HostHealth, Status},
};
use cutwater_client::Client;
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use super::{access::Access, status::some_of};
use crate::counted;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A change that `status` has not shown for so long has been undone.
const SHOWN_WITHIN: Duration = Duration::from_secs(60);
/// A change outlasts a restart of the whole cluster, and so does the wait for it, unless no gateway serves for so long.
const OUTAGE: Duration = Duration::from_secs(300);
/// A log's replicas are each on a host of their own only with so many.
const LOG_REPLICAS: usize = 3;

/// Move every node off a host, and wait until nothing runs there
///
/// Each node moves when another copy can do its work meanwhile. The host may be dead. Once this returns, the log servers that
/// it had have caught up elsewhere, and its data folder can be deleted.
#[derive(clap::Args)]
pub struct Drain {
    /// The host's name
    host: String,
    #[command(flatten)]
    access: Access,
}

/// Divide the tenants among another number of query evaluators, while they watch
#[derive(clap::Args)]
pub struct Reshard {
    /// How many shards there are to be
    shards: u32,
    #[command(flatten)]
    access: Access,
}

/// Add or remove gateways or log servers while the cluster serves, and wait until there are so many
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("kind").required(true))]
pub struct Scale {
    /// How many gateways there are to be
    #[arg(long, value_name = "N", group = "kind")]
    gateways: Option<u32>,
    /// How many log servers, a multiple of 3. The sources' logs move to them by their load. From 6 on, three have no source
    #[arg(long, value_name = "N", group = "kind")]
    log_servers: Option<u32>,
    #[command(flatten)]
    access: Access,
}

impl Drain {
    pub fn run(self) -> Result<()> {
        let client = self.access.client(Subject::Operator)?;
        let name = self.host.split('@').next().unwrap_or_default();
        let before: Status = serde_json::from_value(client.status()?)?;
        client.drain(name)?;
        let others = before.hosts.iter().filter(|host| !host.draining && !host.no_logs && host.name != name);
        let (silent, heard): (Vec<_>, Vec<_>) = others.partition(|host| host.health == HostHealth::Silent);
        if let left @ 1..LOG_REPLICAS = silent.len() + heard.len() {
            tell!("with {} left for the logs, a log will have several replicas on one", counted(left, "host"));
        }
        for Host { name, .. } in silent {
            tell!("{name} is silent, and a log server may wait for it; if it will not return, drain it too");
        }
        let mut leaving = BTreeSet::from_iter(before.nodes.into_iter().filter(|it| it.host == name).map(|it| it.name));
        let (mut has_been_draining, began) = (false, Instant::now());
        wait(client, |status| {
            let host = status.hosts.iter().find(|host| host.name == name);
            // A gateway may have yet to hear of the change.
            let Some(host) = host.filter(|host| host.draining) else {
                ensure!(!has_been_draining && began.elapsed() < SHOWN_WITHIN, "{name} has joined again");
                return Ok(vec![name.to_owned()]);
            };
            has_been_draining = true;
            leaving.extend(host.moved.iter().cloned());
            leaving.extend(status.nodes.iter().filter(|node| node.host == name).map(|node| node.name.clone()));
            let awaited = status.nodes.iter().filter(|node| {
                node.host == name
                    || leaving.contains(&node.name) && matches!(node.health, Health::Silent | Health::Loading)
            });
            let supervisor = host.processes.is_some_and(|processes| processes > 0).then(|| name.to_owned());
            Ok(awaited.map(|node| node.name.clone()).chain(supervisor).collect())
        })?;
        tell!("nothing runs on {name}");
        crate::report_json(&json!({"host": name, "moved": leaving}))
    }
}

impl Reshard {
    pub fn run(self) -> Result<()> {
        let client = self.access.client(Subject::Operator)?;
        client.set_shards(self.shards)?;
        let (mut has_been_wanted, began) = (false, Instant::now());
        wait(client, |status| {
            ensure!(
                status.wanted_shards == self.shards || !has_been_wanted && began.elapsed() < SHOWN_WITHIN,
                "another number of shards has been asked for"
            );
            has_been_wanted = status.wanted_shards == self.shards;
            let is_done = has_been_wanted && status.shards == self.shards;
            Ok(if is_done { Vec::new() } else { vec!["the new evaluators".to_owned()] })
        })?;
        tell!("the tenants are divided among {}", counted(self.shards as usize, "shard"));
        crate::report_json(&json!({"shards": self.shards}))
    }
}

impl Scale {
    pub fn run(self) -> Result<()> {
        let client = self.access.client(Subject::Operator)?;
        match (self.gateways, self.log_servers) {
            (Some(wanted), _) => Scale::gateways(client, wanted),
            (None, wanted) => Scale::log_servers(client, wanted.expect("one of the two is required")),
        }
    }

    fn log_servers(client: Client, wanted: u32) -> Result<()> {
        client.set_log_servers(wanted)?;
        let (mut has_been_wanted, began) = (false, Instant::now());
        wait(client, |status| {
            ensure!(
                status.wanted_log_servers == wanted || !has_been_wanted && began.elapsed() < SHOWN_WITHIN,
                "another number of log servers has been asked for"
            );
            has_been_wanted = status.wanted_log_servers == wanted;
            let servers = status.nodes.iter().filter(|node| node.role == "log");
            let mut awaited =
                Vec::from_iter(servers.filter(|it| it.health != Health::Healthy).map(|it| it.name.clone()));
            awaited.push("the logs to move".to_owned());
            Ok(if has_been_wanted && !status.scaling_logs { Vec::new() } else { awaited })
        })?;
        tell!("the logs are on {wanted} log servers");
        crate::report_json(&json!({"log_servers": wanted}))
    }

    fn gateways(client: Client, wanted: u32) -> Result<()> {
        client.set_gateways(wanted)?;
        let (mut has_been_wanted, began) = (false, Instant::now());
        let (mut places, mut down) = (Vec::new(), Vec::new());
        wait(client, |status| {
            ensure!(
                status.wanted_gateways == wanted || !has_been_wanted && began.elapsed() < SHOWN_WITHIN,
                "another number of gateways has been asked for"
            );
            has_been_wanted = status.wanted_gateways == wanted;
            let gateways = || status.nodes.iter().filter(|node| node.role == "gateway");
            places = gateways().map(|node| format!("{}:{}", node.host, node.port)).collect();
            if !has_been_wanted || places.len() != wanted as usize {
                return Ok(vec![counted(wanted as usize, "gateway")]);
            }
            let is_up = |name| status.hosts.iter().any(|host| host.name == name && host.processes.is_some());
            let unready = || gateways().filter(|it| matches!(it.health, Health::Silent | Health::Loading));
            down = unready().filter(|it| !is_up(&*it.host)).map(|it| format!("{}:{}", it.host, it.port)).collect();
            Ok(unready().filter(|it| is_up(&*it.host)).map(|node| node.name.clone()).collect())
        })?;
        tell!("the gateways are at {}", places.join(" "));
        for place in down {
            tell!("the one at {place} does not serve, as its host is down");
        }
        crate::report_json(&json!({"gateways": wanted}))
    }
}

/// Reads the status until nothing is `awaited`, and tells why a move is held up.
fn wait(client: Client, mut awaited: impl FnMut(&Status) -> Result<Vec<String>>) -> Result<()> {
    let client = client.with_timeout(OUTAGE);
    let spinner = ProgressBar::new_spinner().with_style(ProgressStyle::with_template("{spinner} {msg} ({elapsed})")?);
    let mut told = BTreeSet::new();
    loop {
        let status = client.status().context("the change goes on; run this again to wait for it")?;
        let status: Status = serde_json::from_value(status)?;
        let awaited = awaited(&status)?;
        if awaited.is_empty() {
            spinner.finish_and_clear();
            return Ok(());
        }
        for why in status.move_waits.into_iter().filter(|why| told.insert(why.clone())) {
            spinner.suspend(|| tell!("{why}"));
        }
        spinner.set_message(format!("waiting for {}", some_of(&awaited)));
        thread::sleep(POLL_INTERVAL);
    }
}
