//! Asking without changing anything: a query that is evaluated once, and what a write would do.

use std::{collections::BTreeMap, sync::Arc};

use axum::{body::Body, extract::State, http::request::Parts, response::Response};
use cutwater_api::{Ask, Asked, ErrorCode, RawJson, Subject};
use cutwater_protocol::{Position, examine::Question, log::Transaction};
use cutwater_topology::{Catalog, Network, Shard, SourceId};
use serde::Deserialize;

use super::{inside::examine, judging::judged, read::positions};
use crate::{
    Cursor, Refusal,
    http::{
        AppState, decode,
        decode::BodyKind,
        extract::{AsTenant, Caller, QueryString, connection},
        history,
        problem::HttpError,
    },
    role::sources_of,
};

/// The operator's largest question, as JSON.
const BODY_BYTES: usize = 16 << 20;

/// By the names of their sources. Each is read as its write would be.
#[derive(Deserialize)]
struct Transactions<'a>(
    #[serde(borrow, with = "serde_with::rust::maps_duplicate_key_is_error")] BTreeMap<String, RawJson<'a>>,
);

/// Ask a query once, or preview a write
///
/// With `rules`, it evaluates a query that is not registered, within its tenant's quotas. With `suppose`, it gives the operator the
/// diff that each query would get from those transactions. Nothing is logged, and no diff waits for it.
#[utoipa::path(
    post, path = "/v1/ask", tag = "queries", params(AsTenant), request_body = inline(Ask<String>),
    responses((status = OK, description = "The query's rows, or what the transactions would do", body = inline(Asked<String>))),
)]
pub(super) async fn ask(
    State(app): State<Arc<AppState>>,
    Caller { subject, account, expiry, .. }: Caller,
    QueryString(named): QueryString<AsTenant>,
    parts: Parts,
    body: Body,
) -> Result<Response, HttpError> {
    let (asker, (body, _reservation)) = match subject {
        Subject::Operator => (Shard::OPERATOR.to_owned(), account.read_body(body, BODY_BYTES).await?),
        Subject::Tenant(name) => (name.to_string(), (account.read_small_body(body).await?, None)),
        _ => return Err(Refusal::new(ErrorCode::Forbidden, "this needs a tenant's token, or the operator's").into()),
    };
    let asker = named.or(asker)?;
    connection(&parts).count_buffer(body.len())?;
    expiry.check()?;
    let (app, asker, account, expiry, body) = (&app, &asker, &account, &expiry, &body);
    let attempt = |catalog: Arc<Catalog>| async move {
        let (is_operator, body) = (asker == Shard::OPERATOR, body.clone());
        let Parsed { question, cursor, at_least, history } =
            account.run_blocking(move || parse(&catalog, is_operator, &body)).await?;
        let given = Vec::from_iter(at_least.iter().filter_map(|&(source, position)| Some((source, position?))));
        history::check(app, &given, history.as_deref(), true).await?;
        Ok(examine(app, (asker.clone(), account, expiry.clone()), question, (cursor, at_least)).await?)
    };
    judged((app, account), attempt).await
}

/// A question, and what settles its cut.
struct Parsed {
    question: Question,
    cursor: Option<String>,
    /// As in [`Examine`](crate::Examine).
    at_least: Vec<(SourceId, Option<Position>)>,
    history: Option<String>,
}

fn parse(catalog: &Catalog, is_operator: bool, body: &[u8]) -> Result<Parsed, HttpError> {
    let bad_body = |detail: String| Refusal::new(ErrorCode::BadBody, detail);
    let Ask { rules, suppose, cursor, at_least, history, stale } =
        serde_json::from_slice(body).map_err(|error| bad_body(error.to_string()))?;
    let network = &**catalog.network();
    let then = cursor.as_deref().and_then(|cursor| network_at(catalog, cursor)).unwrap_or(network);
    if cursor.is_some() && !at_least.is_empty() {
        return Err(bad_body("give either `cursor` or `at_least`".to_owned()).into());
    }
    let (question, views) = match (rules, suppose) {
        (Some(text), None) => {
            // What has been taken from tenants is closed to their new queries at once, at any cut.
            let judge = if is_operator { then } else { network };
            let (plan, views) = judge.compile_new_query(&text, is_operator).map_err(HttpError::bad_query)?;
            if plan.parameters().is_some() {
                let why = "a question has no `.param`; put constants in their places, or register it and read it";
                return Err(Refusal::new(ErrorCode::HasParameters, why).into());
            }
            (Question::Ask(text), views)
        }
        (None, Some(Transactions(all))) if is_operator => {
            let all = all.iter().map(|(name, json)| transaction(then, name, *json)).collect::<Result<_, _>>()?;
            (Question::Suppose(all), network.views.keys().copied().collect())
        }
        (None, Some(_)) => return Err(Refusal::new(ErrorCode::Forbidden, "only the operator may `suppose`").into()),
        _ => return Err(bad_body("give either `rules` or `suppose`".to_owned()).into()),
    };
    let mut at_least =
        Vec::from_iter(positions(network, &at_least)?.into_iter().map(|(source, it)| (source, Some(it))));
    if !stale && cursor.is_none() && at_least.is_empty() {
        at_least.extend(sources_of(catalog, &views).into_iter().map(|source| (source, None)));
    }
    Ok(Parsed { question, cursor, at_least, history })
}

/// That of a cursor's cut. The cursor itself is checked later, and is good only in the present epoch.
fn network_at<'a>(catalog: &'a Catalog, cursor: &str) -> Option<&'a Network> {
    // A repair may have begun an epoch while the revision was staged.
    let (epoch, _) = catalog.present().in_force_at.or(catalog.present().staged_at)?;
    Some(&catalog.revision_at((epoch, cursor.parse::<Cursor>().ok()?.unchecked_cut()))?.network)
}

fn transaction(network: &Network, name: &str, json: RawJson<'_>) -> Result<(SourceId, Transaction), Refusal> {
    let source = network.source_named(name).filter(|source| !network.sources[source.0].is_removed);
    let source =
        source.ok_or_else(|| Refusal::new(ErrorCode::UnknownSource, format!("there is no source `{name}`")))?;
    let write =
        decode::parse((network, None), &network.sources[source.0], BodyKind::Transaction, json.get().as_bytes())
            .map_err(|refusal| Refusal { detail: format!("suppose.{name}: {}", refusal.detail), ..refusal })?;
    Ok((source, write.batch.transactions().pop().expect("a batch of one")))
}
