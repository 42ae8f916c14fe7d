//! `cutwater status`: how each node is, and who is holding a late view or the floor back.

use std::io::{self, Write};

use anyhow::Result;
use cutwater_gateway::Subject;
use serde::Deserialize;
use serde_json::Value;

use super::{access::Access, notation::show_value, print_json, print_table};

/// In a larger cluster, healthy copies of programs are listed only on request.
const MOST_NODES_LISTED: usize = 40;
/// How many of the nodes that hold a view or the floor back are named.
const MOST_CULPRITS: usize = 4;

/// Print each node's health, cut and lag
#[derive(clap::Args)]
pub struct Status {
    /// List every node, however many there are
    #[arg(long, short)]
    all: bool,
    /// Print JSON, with the network's sources, programs and views
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(Deserialize)]
struct Cluster {
    cut: u64,
    time: String,
    floor_held_back_by: Vec<FloorHolder>,
    overloaded: bool,
    nodes: Vec<Node>,
    views: Vec<View>,
}

#[derive(Deserialize)]
struct Node {
    name: String,
    role: String,
    host: String,
    health: String,
    cut: Option<u64>,
    lag_ms: Option<u64>,
    waiting_for: Option<String>,
}

#[derive(Deserialize)]
struct FloorHolder {
    name: String,
    reason: String,
    tenant: Option<Value>,
}

#[derive(Deserialize)]
struct View {
    name: String,
    held_back_by: Vec<String>,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let document = self.access.client(Subject::Operator)?.status()?;
        if self.json {
            return print_json(&document);
        }
        let Cluster { cut, time, floor_held_back_by, overloaded, nodes, views } = serde_json::from_value(document)?;
        let all = self.all || nodes.len() <= MOST_NODES_LISTED;
        let listed = nodes.iter().filter(|node| all || node.role != "program" || !node.is_healthy());
        print_table(["NAME\tROLE\tHOST\tHEALTH\tCUT\tLAG".to_owned()].into_iter().chain(listed.map(Node::line)))?;

        let mut out = io::stdout().lock();
        let healthy = nodes.iter().filter(|node| node.is_healthy()).count();
        let more = if all { "" } else { "; --all lists the healthy programs too" };
        writeln!(out, "\n{healthy} of {} nodes are healthy at cut {cut}, taken {time}{more}", nodes.len())?;
        for view in views.iter().filter(|view| !view.held_back_by.is_empty()) {
            writeln!(out, "the view {} is held back by {}", view.name, some_of(&view.held_back_by))?;
        }
        if !floor_held_back_by.is_empty() {
            let holders: Vec<_> = floor_held_back_by.iter().map(FloorHolder::describe).collect();
            writeln!(out, "the floor is held back by {}", some_of(&holders))?;
        }
        if overloaded {
            writeln!(out, "writes are being refused, as they come faster than the programs can follow")?;
        }
        Ok(())
    }
}

fn some_of(names: &[String]) -> String {
    match names.split_at_checked(MOST_CULPRITS) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

impl FloorHolder {
    fn describe(&self) -> String {
        let tenant = self.tenant.as_ref().map(|tenant| format!(" {}", show_value(tenant))).unwrap_or_default();
        format!("{} ({}{tenant})", self.name, self.reason)
    }
}

impl Node {
    fn is_healthy(&self) -> bool {
        self.health == "healthy"
    }

    fn line(&self) -> String {
        let Node { name, role, host, health, cut, lag_ms, waiting_for } = self;
        let awaited = waiting_for.as_ref().map(|input| format!(" for {input}")).unwrap_or_default();
        let cut = cut.map_or("-".to_owned(), |cut| cut.to_string());
        let lag = lag_ms.map_or("-".to_owned(), |lag| format!("{lag} ms"));
        format!("{name}\t{role}\t{host}\t{health}{awaited}\t{cut}\t{lag}")
    }
}
