//! What is wrong with the cluster, in sentences. `cutwater status` and the console both show these, so they cannot disagree.

use std::collections::BTreeMap;

use cutwater_api::{
    notation::{show_value, some_of},
    status::{
        Archive, ArchiveState, ClusterProblem, FloorHolder, Health, Host, HostHealth, Node, ProgramFailure, Severity,
        SinglePointOfFailure, Status, WaitingTenant,
    },
};
use cutwater_rows::Owner;
use cutwater_topology::ByteSize;

/// The same as in the alert.
const MAX_ARCHIVE_LAG_MS: u64 = 30_000;

/// Fills in `problems` from the other members. The worst come first, and among those a cause before its effects.
pub(super) fn with_problems(status: Status) -> Status {
    let mut problems = Vec::from_iter(status.waiting.iter().map(|why| problem(Severity::Critical, why.clone())));
    // While the cluster waits, the rest may be unknown.
    if problems.is_empty() {
        for find in [of_history, of_programs, of_sources, of_answers, of_hosts, of_nodes, of_placement] {
            find(&status, &mut problems);
        }
    }
    problems.sort_by_key(|problem| problem.severity);
    Status { problems, ..status }
}

fn problem(severity: Severity, text: String) -> ClusterProblem {
    ClusterProblem { severity, text, source: None, program: None, shard: None }
}

fn of_history(Status { lost_history_on, archives, .. }: &Status, found: &mut Vec<ClusterProblem>) {
    if !lost_history_on.is_empty() {
        let text = format!(
            "confirmed writes may have been lost: the log servers have gone on from older folders, and what they lack is \
             known on {}. See \"When a host knows of lost writes\" in docs/operations.md",
            lost_history_on.join(", ")
        );
        found.push(problem(Severity::Critical, text));
    }
    for Archive { url, state, lag_ms, .. } in archives {
        let (severity, text) = match state {
            ArchiveState::WritesLost => (
                Severity::Critical,
                format!(
                    "writes were lost: the archive {url} has cuts that this cluster lacks. To get them back, run `cutwater restore \
                     --archive {url}` into empty folders. See \"When the cluster lacks what the archive has\" in docs/archive.md"
                ),
            ),
            ArchiveState::Replaced => {
                (Severity::Warning, format!("no more of this cluster goes into the archive {url}"))
            }
            ArchiveState::Following if *lag_ms > MAX_ARCHIVE_LAG_MS => {
                (Severity::Warning, format!("the archive {url} lacks the writes of the last {} s", lag_ms / 1000))
            }
            ArchiveState::Following => continue,
        };
        found.push(problem(severity, text));
    }
}

fn of_programs(status: &Status, found: &mut Vec<ClusterProblem>) {
    for program in &status.programs {
        let name = &program.name;
        let mut add =
            |text| found.push(ClusterProblem { program: Some(name.clone()), ..problem(Severity::Error, text) });
        if let Some(failure) = &program.failure {
            add(format!("the program {name} has failed at cut {}, {}", failure.cut, describe_cause(failure)));
        }
        for WaitingTenant { tenant, delayed_others, failure } in &program.waiting_tenants {
            let cause = match delayed_others {
                true => format!("as its rows of {} kept the other tenants waiting", failure.relation),
                false => format!("where its rows made that fail, {}", describe_cause(failure)),
            };
            let owner = match Owner::of(tenant.as_bytes()) {
                Owner::Tenant(tenant) => format!("the tenant {}", tenant.escape_debug()),
                Owner::Operator => "the operator, who has the rows that name no tenant,".to_owned(),
            };
            add(format!("{owner} waits for the program {name} since cut {}, {cause}", failure.cut));
        }
    }
}

fn describe_cause(ProgramFailure { out_of_work, error, relation, memory, .. }: &ProgramFailure) -> String {
    match error {
        Some(error) => format!("as {error}"),
        None if *out_of_work => format!("beyond its limit of work; it was working on {relation}"),
        None => format!("beyond its memory of {}; its largest relation is {relation}", ByteSize(*memory)),
    }
}

fn of_sources(status: &Status, found: &mut Vec<ClusterProblem>) {
    for source in &status.sources {
        let name = &source.name;
        if source.lacks_quorum {
            let text = format!(
                "no writes to {name} are taken, for want of two log servers. See \"When a log has no quorum\" in docs/operations.md"
            );
            found.push(ClusterProblem { source: Some(name.clone()), ..problem(Severity::Critical, text) });
        }
        let mut add =
            |text| found.push(ClusterProblem { source: Some(name.clone()), ..problem(Severity::Error, text) });
        if !source.held_by.is_empty() {
            let producers = Vec::from_iter(source.held_by.iter().map(|name| quote(name)));
            add(format!("the source {name} is held by a continued write of {}", some_of(&producers)));
        }
        if source.stale {
            add(format!("the source {name} is stale: it has been silent for longer than expected"));
        }
        if status.throttled.contains(name) {
            add(format!("writes to {name} are throttled, as they come faster than they can be evaluated"));
        }
    }
}

/// Late views, and shards in which no evaluator keeps up although it could.
fn of_answers(status: &Status, found: &mut Vec<ClusterProblem>) {
    let late = Vec::from_iter(status.views.iter().filter(|view| !view.pace.held_back_by.is_empty()));
    for view in &late {
        let blockers = some_of(&Vec::from_iter(view.pace.held_back_by.iter().cloned()));
        found.push(problem(Severity::Error, format!("the view {} is held back by {blockers}", view.view.name)));
    }
    let mut shards = BTreeMap::<&str, Vec<&Node>>::new();
    for (shard, node) in status.nodes.iter().filter_map(|node| Some((node.shard.as_ref()?, node))) {
        shards.entry(shard).or_default().push(node);
    }
    let is_blameless =
        |node: &&Node| node.health == Health::Healthy || node.health == Health::Waiting && !late.is_empty();
    for (shard, copies) in shards.into_iter().filter(|(_, copies)| !copies.iter().any(is_blameless)) {
        let whose = match shard.parse::<u32>() {
            Ok(index) if index >= status.shards => continue,
            Ok(index) => format!("the queries of the tenants in shard {index}"),
            Err(_) => "the operator's queries".to_owned(),
        };
        let text = format!("{whose} are held back by {}", describe_nodes(copies));
        found.push(ClusterProblem { shard: Some(shard.to_owned()), ..problem(Severity::Error, text) });
    }
}

fn describe_nodes(nodes: Vec<&Node>) -> String {
    some_of(&Vec::from_iter(nodes.iter().map(|node| format!("{} ({})", node.name, node.health))))
}

fn of_hosts(status: &Status, found: &mut Vec<ClusterProblem>) {
    for Host { name, health, draining, avoided, nodes, .. } in &status.hosts {
        let states = [
            (*health == HostHealth::Silent, "silent"),
            (*health == HostHealth::Slow, "slow"),
            (*avoided, "avoided"),
            (*draining, if *nodes == 0 { "drained" } else { "draining" }),
        ];
        let states = Vec::from_iter(states.into_iter().filter_map(|(holds, state)| holds.then_some(state)));
        let states = match states.is_empty() {
            true if *nodes > 0 => continue,
            true => "up".to_owned(),
            false => states.join(" and "),
        };
        let is_missed = *health != HostHealth::Healthy && !(*draining && *nodes == 0);
        let text = format!("the host {name} is {states}, with {nodes} node{}", if *nodes == 1 { "" } else { "s" });
        found.push(problem(if is_missed { Severity::Warning } else { Severity::Notice }, text));
    }
}

fn of_nodes(Status { nodes, floor_held_back_by, .. }: &Status, found: &mut Vec<ClusterProblem>) {
    let full =
        Vec::from_iter(nodes.iter().filter(|node| node.disk_is_full).map(|it| format!("{} on {}", it.name, it.host)));
    if !full.is_empty() {
        let text = format!(
            "writes are refused for want of disk at {}. See \"When a disk is full\" in docs/operations.md",
            some_of(&full)
        );
        found.push(problem(Severity::Error, text));
    }
    found.extend(nodes.iter().filter_map(|node| Some(problem(Severity::Warning, node.why.clone()?))));
    let in_force = nodes.iter().filter(|node| node.version.is_none());
    let unwell = Vec::from_iter(in_force.filter(|node| !matches!(node.health, Health::Healthy | Health::Waiting)));
    if !unwell.is_empty() {
        found.push(problem(Severity::Warning, format!("not keeping up: {}", describe_nodes(unwell))));
    }
    if !floor_held_back_by.is_empty() {
        let describe = |FloorHolder { name, reason, tenant }: &FloorHolder| {
            format!("{name} ({reason}{})", tenant.as_deref().map(|it| format!(" {}", quote(it))).unwrap_or_default())
        };
        let holders = some_of(&Vec::from_iter(floor_held_back_by.iter().map(describe)));
        found.push(problem(Severity::Warning, format!("the floor is held back by {holders}")));
    }
}

/// What the cluster would not outlast, and what is being moved.
fn of_placement(status: &Status, found: &mut Vec<ClusterProblem>) {
    let mut add = |text| found.push(problem(Severity::Notice, text));
    for SinglePointOfFailure { kind, name, takes_down } in &status.single_points_of_failure {
        let lost = if status.hosts.len() == 1 { "everything".to_owned() } else { some_of(takes_down) };
        add(format!("the loss of the {kind} {name} would take down {lost}"));
    }
    if status.shards != status.wanted_shards {
        add(format!("the tenants are going from {} shards to {}", status.shards, status.wanted_shards));
    }
    if status.scaling_logs {
        add(format!("the logs are being spread over {} log servers", status.wanted_log_servers));
    } else if let Some(count) = status.advised_log_servers {
        add(format!("hosts have joined; to spread the writes over them, run `cutwater scale --log-servers {count}`"));
    }
    status.move_waits.iter().cloned().for_each(add);
}

fn quote(name: &str) -> String {
    show_value(&name.into())
}
