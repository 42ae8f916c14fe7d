//! `cutwater status`: how each node is, and who is holding a late view or the floor back.

use std::{collections::BTreeMap, io, io::Write};

use anyhow::{Result, bail, ensure};
use cutwater_api::{
    RolloutState, Subject,
    status::{
        Archive, ArchiveState, Build, FloorHolder, Health, Host, HostHealth, Node, ProgramFailure,
        SinglePointOfFailure, Status as Cluster, WaitingTenant,
    },
};
use cutwater_topology::{ByteSize, FORMAT};
use serde::Deserialize;
use serde_json::Value;

use super::{access::Access, notation::show_value, print_json, print_table};

/// In a larger cluster, healthy copies of programs are listed only on request.
const MAX_NODES_LISTED: usize = 40;
/// How many of the nodes that hold a view or the floor back are named.
const MAX_BLOCKERS: usize = 4;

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
        let Cluster {
            waiting,
            archives,
            hosts,
            single_points_of_failure,
            shards,
            wanted_shards,
            wanted_log_servers,
            scaling_logs,
            advised_log_servers,
            format,
            revision,
            staged,
            cut,
            time,
            floor_held_back_by,
            throttled,
            nodes,
            sources,
            programs,
            views,
            ..
        } = cluster;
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
        for program in &programs {
            let name = &program.name;
            if let Some(failure) = &program.failure {
                writeln!(out, "the program {name} has failed at cut {}, {}", failure.cut, describe_cause(failure))?;
            }
            for WaitingTenant { tenant, delayed_others, failure } in &program.waiting_tenants {
                let cause = match delayed_others {
                    true => format!("as its rows of {} kept the other tenants waiting", failure.relation),
                    false => format!("where its rows made that fail, {}", describe_cause(failure)),
                };
                let owner = match cutwater_rows::Owner::of(tenant.as_bytes()) {
                    cutwater_rows::Owner::Tenant(tenant) => format!("the tenant {}", tenant.escape_debug()),
                    cutwater_rows::Owner::Operator => "the operator, who has the rows that name no tenant,".to_owned(),
                };
                writeln!(out, "{owner} waits for the program {name} since cut {}, {cause}", failure.cut)?;
            }
        }
        writeln!(out, "revision {revision} is in force")?;
        if let Some(RolloutState::Building { revision, programs, caught_up }) = staged.map(|staged| staged.state) {
            writeln!(
                out,
                "revision {revision} is being built: {caught_up} of {} programs have caught up",
                programs.len()
            )?;
        }
        nodes.iter().filter_map(|node| node.why.as_ref()).try_for_each(|why| writeln!(out, "{why}"))?;
        hosts.iter().filter_map(describe_host).try_for_each(|line| writeln!(out, "{line}"))?;
        for SinglePointOfFailure { kind, name, takes_down } in &single_points_of_failure {
            let lost = if hosts.len() == 1 { "everything".to_owned() } else { some_of(takes_down) };
            writeln!(out, "the loss of the {kind} {name} would take down {lost}")?;
        }
        if shards != wanted_shards {
            writeln!(out, "the tenants are going from {shards} shards to {wanted_shards}")?;
        }
        if scaling_logs {
            writeln!(out, "the logs are being spread over {wanted_log_servers} log servers")?;
        } else if let Some(count) = advised_log_servers {
            writeln!(
                out,
                "hosts have joined; to spread the writes over them, run `cutwater scale --log-servers {count}`"
            )?;
        }
        describe_builds(format, &hosts).try_for_each(|line| writeln!(out, "{line}"))?;
        for view in views.iter().filter(|view| !view.pace.held_back_by.is_empty()) {
            let blockers = Vec::from_iter(view.pace.held_back_by.iter().cloned());
            writeln!(out, "the view {} is held back by {}", view.view.name, some_of(&blockers))?;
        }
        for source in sources.iter().filter(|source| !source.held_by.is_empty()) {
            let producers = Vec::from_iter(source.held_by.iter().map(|name| show_value(&Value::from(&**name))));
            writeln!(out, "the source {} is held by a continued write of {}", source.name, some_of(&producers))?;
        }
        for source in sources.iter().filter(|source| source.stale) {
            writeln!(out, "the source {} is stale: it has been silent for longer than expected", source.name)?;
        }
        if !floor_held_back_by.is_empty() {
            let holders: Vec<_> = floor_held_back_by.iter().map(describe_holder).collect();
            writeln!(out, "the floor is held back by {}", some_of(&holders))?;
        }
        archives.iter().try_for_each(|archive| writeln!(out, "{}", describe_archive(archive)))?;
        if !throttled.is_empty() {
            writeln!(
                out,
                "writes to {} are throttled, as they come faster than they can be evaluated",
                some_of(&throttled)
            )?;
        }
        Ok(())
    }
}

/// Fails if the operator must act.
fn judge(Cluster { waiting, lost_history_on, archives, .. }: &Cluster) -> Result<()> {
    ensure!(waiting.is_empty(), "the cluster waits for its operator");
    ensure!(
        lost_history_on.is_empty(),
        "confirmed writes may have been lost: the log servers have gone on from older folders, and what they lack is \
         known on {}. See \"When a host knows of lost writes\" in docs/operations.md",
        lost_history_on.join(", ")
    );
    if let Some(Archive { url, .. }) = archives.iter().find(|it| it.state == ArchiveState::WritesLost) {
        bail!(
            "writes were lost: the archive {url} has cuts that this cluster lacks. To get them back, run `cutwater restore \
             --archive {url}` into empty folders. See \"When the cluster lacks what the archive has\" in docs/archive.md"
        );
    }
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

pub fn some_of(names: &[String]) -> String {
    match names.split_at_checked(MAX_BLOCKERS) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// Nothing, if it has nodes and is well.
fn describe_host(Host { name, health, draining, avoided, nodes, .. }: &Host) -> Option<String> {
    let states = [
        (*health == HostHealth::Silent, "silent"),
        (*health == HostHealth::Slow, "slow"),
        (*avoided, "avoided"),
        (*draining, if *nodes == 0 { "drained" } else { "draining" }),
    ];
    let states = Vec::from_iter(states.into_iter().filter_map(|(holds, state)| holds.then_some(state)));
    let states = if states.is_empty() { (*nodes == 0).then_some("up".to_owned())? } else { states.join(" and ") };
    Some(format!("the host {name} is {states}, with {}", crate::counted(*nodes, "node")))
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

fn describe_holder(FloorHolder { name, reason, tenant }: &FloorHolder) -> String {
    let tenant = tenant.as_deref().map(|tenant| format!(" {}", show_value(&Value::from(tenant)))).unwrap_or_default();
    format!("{name} ({reason}{tenant})")
}

fn describe_cause(ProgramFailure { out_of_work, error, relation, memory, .. }: &ProgramFailure) -> String {
    match error {
        Some(error) => format!("as {error}"),
        None if *out_of_work => format!("beyond its limit of work; it was working on {relation}"),
        None => format!("beyond its memory of {}; its largest relation is {relation}", ByteSize(*memory)),
    }
}

fn describe_node(Node { name, role, host, health, cut, lag_ms, waiting_for, .. }: &Node) -> String {
    let awaited = waiting_for.as_ref().map(|input| format!(" for {input}")).unwrap_or_default();
    let cut = cut.map_or("-".to_owned(), |cut| cut.to_string());
    let lag = lag_ms.map_or("-".to_owned(), |lag| format!("{lag} ms"));
    format!("{name}\t{role}\t{host}\t{health}{awaited}\t{cut}\t{lag}")
}
