//! `cutwater status`: how each node is, and who is holding a late view or the floor back.

use std::{collections::BTreeMap, io, io::Write};

use anyhow::{Result, ensure};
pub use cutwater_api::notation::some_of;
use cutwater_api::{
    RolloutState, Subject,
    status::{Archive, ArchiveState, Build, Health, Host, HostHealth, Node, Severity, Status as Cluster},
};
use cutwater_topology::FORMAT;
use serde::Deserialize;

use super::{access::Access, print_json, print_table};

/// In a larger cluster, healthy copies of programs are listed only on request.
const MAX_NODES_LISTED: usize = 40;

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

impl Status {
    pub fn run(self) -> Result<()> {
        let document = self.access.client(Subject::Operator)?.status()?;
        let cluster = Cluster::deserialize(&document)?;
        let verdict = judge(&cluster);
        crate::unless_unread(if self.json { print_json(&document) } else { self.print(cluster) }).and(verdict)
    }

    fn print(&self, cluster: Cluster) -> Result<()> {
        let Cluster { problems, waiting, archives, hosts, format, revision, staged, cut, time, nodes, .. } = cluster;
        if !waiting.is_empty() {
            return Ok(waiting.iter().try_for_each(|why| writeln!(io::stdout(), "{why}"))?);
        }
        let all = self.all || nodes.len() <= MAX_NODES_LISTED;
        let listed = nodes.iter().filter(|node| all || node.role != "program" || node.health != Health::Healthy);
        print_table(["NAME\tROLE\tHOST\tHEALTH\tCUT\tLAG".to_owned()].into_iter().chain(listed.map(describe_node)))?;

        let mut out = io::stdout().lock();
        let healthy = nodes.iter().filter(|node| node.health == Health::Healthy).count();
        let more = if all { "" } else { "; --all lists the healthy programs too" };
        writeln!(out, "\n{healthy} of {} nodes are healthy at cut {cut}, taken {time}{more}", nodes.len())?;
        writeln!(out, "revision {revision} is in force")?;
        if let Some(RolloutState::Building { revision, programs, caught_up }) = staged.map(|staged| staged.state) {
            writeln!(
                out,
                "revision {revision} is being built: {caught_up} of {} programs have caught up",
                programs.len()
            )?;
        }
        describe_builds(format, &hosts).try_for_each(|line| writeln!(out, "{line}"))?;
        archives.iter().try_for_each(|archive| writeln!(out, "{}", describe_archive(archive)))?;
        let mut lesser = problems.iter().filter(|problem| problem.severity != Severity::Critical);
        Ok(lesser.try_for_each(|problem| writeln!(out, "{}", problem.text))?)
    }
}

/// Fails if the operator must act.
fn judge(Cluster { waiting, problems, .. }: &Cluster) -> Result<()> {
    ensure!(waiting.is_empty(), "the cluster waits for its operator");
    let critical = problems.iter().filter(|problem| problem.severity == Severity::Critical);
    let texts = Vec::from_iter(critical.map(|problem| &*problem.text));
    ensure!(texts.is_empty(), "{}", texts.join("\n"));
    Ok(())
}

fn describe_archive(Archive { url, state, cut, time, lag_ms, gaps }: &Archive) -> String {
    let state = match state {
        ArchiveState::Following => format!("lags by {lag_ms} ms"),
        ArchiveState::Replaced => "has been restored, and takes no more of this cluster".to_owned(),
        ArchiveState::WritesLost => "has cuts that this cluster lacks".to_owned(),
    };
    let gaps =
        if *gaps > 0 { format!(", and it has had {}", crate::counted(*gaps as usize, "gap")) } else { String::new() };
    format!("the archive {url} {state}; its last cut is {cut}, taken {time}{gaps}")
}

/// The format in force, and the hosts of each build.
fn describe_builds(format: u32, hosts: &[Host]) -> impl Iterator<Item = String> {
    let mut builds = BTreeMap::<_, Vec<_>>::new();
    for (build, host) in hosts.iter().filter_map(|host| Some((host.build.as_ref()?, host))) {
        builds.entry(build).or_default().push(host.name.clone());
    }
    let is_pending = builds.keys().any(|build| build.max_format > format);
    let pending = if is_pending { ", until every node is up and speaks the next" } else { "" };
    let describe = |(Build { version, max_format }, hosts): (&Build, Vec<String>)| {
        format!("version {version}, which speaks formats up to {max_format}, runs on {}", some_of(&hosts))
    };
    let awaited = hosts.iter().filter(move |host| is_pending && host.health == HostHealth::Silent && host.nodes == 0);
    let awaited = awaited.filter_map(move |Host { name, draining, build, .. }| match (draining, build) {
        (false, _) => Some(format!("the next format waits for {name}: start that host, or drain it")),
        (true, Some(build)) if build.max_format <= format => Some(format!(
            "the drained host {name} holds the format: start it without --max-format, or any host with --max-format {FORMAT}"
        )),
        (true, _) => None,
    });
    [format!("format {format} is in force{pending}")].into_iter().chain(builds.into_iter().map(describe)).chain(awaited)
}

fn describe_node(Node { name, role, host, health, cut, lag_ms, waiting_for, .. }: &Node) -> String {
    let awaited = waiting_for.as_ref().map(|input| format!(" for {input}")).unwrap_or_default();
    let cut = cut.map_or("-".to_owned(), |cut| cut.to_string());
    let lag = lag_ms.map_or("-".to_owned(), |lag| format!("{lag} ms"));
    format!("{name}\t{role}\t{host}\t{health}{awaited}\t{cut}\t{lag}")
}
