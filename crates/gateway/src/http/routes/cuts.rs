//! The cuts that have been taken, for the operator.

use std::sync::Arc;

use axum::{
    Json,
    extract::State,
    response::{IntoResponse, Response},
};
use cutwater_api::ListedCut;
use cutwater_log_client::CutVector;
use cutwater_protocol::{Cut, format_time};
use cutwater_topology::{Network, SourceId};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::{
    Reply, Request,
    http::{
        AppState,
        extract::{Operator, QueryString},
        problem::HttpError,
    },
};

/// A response has at most so many cuts, and about so many positions in all.
const PAGE_CUTS: usize = 1000;
const PAGE_POSITIONS: usize = 32_000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct CutsParameters {
    /// The last cut of the page before. Without it the list begins at the oldest cut that is kept.
    after: Option<u64>,
}

/// List cuts
///
/// The list ends at the latest cut that this gateway has heard of. A page is empty only at its end.
#[utoipa::path(
    get, path = "/v1/cuts", tag = "operations", params(CutsParameters),
    responses((status = OK, description = "The next cuts that are kept, in order", body = Vec<ListedCut>)),
)]
pub(super) async fn list_cuts(
    State(app): State<Arc<AppState>>,
    Operator(account): Operator,
    QueryString(CutsParameters { after }): QueryString<CutsParameters>,
) -> Result<Response, HttpError> {
    let network = app.network();
    let limit = PAGE_POSITIONS.div_ceil(network.sources.len().max(1)).min(PAGE_CUTS);
    let from = Cut(after.map_or(0, |after| after.saturating_add(1)));
    let cuts = match app.role.call(Request::Cuts { from, limit }).await {
        Reply::Cuts(cuts) => cuts,
        other => return Err(other.into_refusal().into()),
    };
    let page = cuts.into_iter().map(move |(cut, vector)| describe(&network, cut, &vector));
    Ok(account.run_blocking(|| Json(Vec::from_iter(page)).into_response()).await)
}

fn describe(network: &Network, cut: Cut, vector: &CutVector) -> ListedCut {
    let sources = (0..).map(SourceId).zip(&network.sources);
    let positions = sources.map(|(id, source)| (source.name.clone(), vector.position(id).0)).collect();
    ListedCut { cut: cut.0, time: format_time(vector.time), positions }
}
