//! A program's rules and its profile, for the operator.

use std::{cmp::Reverse, sync::Arc};

use axum::{Json, extract::State};
use cutwater_api::{
    ErrorCode,
    programs::{Cost, Profile, RelationProfile, RuleFile, RuleProfile},
};
use cutwater_datalog::{File, origin::places};
use cutwater_plan::profile;
use cutwater_runtime::NodeId;
use cutwater_topology::{Network, ProgramId, Publisher, suggest};
use futures_util::future::join_all;

use crate::{
    Refusal, Reply, Request,
    http::{
        AppState,
        extract::{Operator, PathParameter},
        problem::HttpError,
    },
};

/// Read a program's rules
#[utoipa::path(
    get, path = "/v1/programs/{program}/rules", tag = "operations",
    params(("program" = String, Path, description = "Its name")),
    responses((status = OK, description = "Its files, in the present revision", body = Vec<RuleFile>)),
)]
pub(super) async fn read_rules(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
    PathParameter(name): PathParameter,
) -> Result<Json<Vec<RuleFile>>, HttpError> {
    let network = app.network();
    find(&network, &name)?;
    let files = account.run_blocking(move || network.definition.rules_of(&name)).await;
    Ok(Json(files.into_iter().map(|File { name, text }| RuleFile { name, text }).collect()))
}

/// Read a program's profile
///
/// It is of the first copy that answers. While that is in the middle of a large cut, it is of the time before.
#[utoipa::path(
    get, path = "/v1/programs/{program}/profile", tag = "operations",
    params(("program" = String, Path, description = "Its name")),
    responses((status = OK, description = "Its rows, memory and time, by relation and by rule", body = Profile)),
)]
pub(super) async fn read_profile(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
    PathParameter(name): PathParameter,
) -> Result<Json<Profile>, HttpError> {
    let catalog = app.catalog();
    let (network, layout) = (catalog.network().clone(), catalog.layout.clone());
    let nodes = layout.copies(Publisher::Program(find(&network, &name)?));
    let mut copies = nodes.into_iter().map(|node| layout.group(node)).collect::<Vec<_>>();
    copies.dedup();
    let mut copies = copies.into_iter().peekable();
    let (workers, profile) = loop {
        let workers = copies.next().expect("a program has a copy");
        match ask(&app, &workers).await {
            Err(_) if copies.peek().is_some() => {}
            profile => break (workers, profile?),
        }
    };
    app.role.confirm_catalog().await?;
    let nodes = workers.into_iter().map(|worker| layout.node(worker).name.clone()).collect();
    Ok(Json(account.run_blocking(move || describe(nodes, profile, &network.definition.rules_of(&name))).await))
}

fn find(network: &Network, name: &str) -> Result<ProgramId, Refusal> {
    network.programs.iter().find(|(_, program)| program.name == name).map(|(&id, _)| id).ok_or_else(|| {
        let hint = suggest(name, network.programs.values().map(|program| &*program.name));
        Refusal::new(ErrorCode::UnknownProgram, format!("there is no program `{name}`: {hint}"))
    })
}

async fn ask(app: &AppState, workers: &[NodeId]) -> Result<profile::Profile, Refusal> {
    let mut sum = profile::Profile::default();
    for reply in join_all(workers.iter().map(|&worker| app.role.call(Request::Profile(worker)))).await {
        match reply {
            Reply::Profile(profile) => sum.merge(profile),
            other => return Err(other.into_refusal()),
        }
    }
    Ok(sum)
}

fn describe(nodes: Vec<String>, profile: profile::Profile, files: &[File]) -> Profile {
    let (bytes, mut places) = (profile.bytes(), places(files).unwrap_or_default());
    let cost =
        |profile::Cost { time, work, malformed }| Cost { microseconds: time.as_micros() as u64, work, malformed };
    let relation = |(name, it): (_, profile::RelationProfile)| RelationProfile {
        name,
        rows: it.rows,
        bytes: it.bytes,
        cost: cost(it.cost),
    };
    let rule = |(origin, spent)| {
        let place = places.remove(&origin)?;
        Some(RuleProfile { file: place.file, line: place.line, text: place.text, cost: cost(spent) })
    };
    let mut relations = Vec::from_iter(profile.relations.into_iter().map(relation));
    let mut rules = Vec::from_iter(profile.rules.into_iter().filter_map(rule));
    relations.sort_by_key(|relation| Reverse(relation.cost.microseconds));
    rules.sort_by_key(|rule| Reverse(rule.cost.microseconds));
    Profile { nodes, bytes, relations, rules }
}
