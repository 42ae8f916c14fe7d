//! The routes: a module for each group of endpoints. The handlers' attributes are the source of the OpenAPI document.

mod archive;
mod ask;
mod backup;
mod console;
mod cuts;
mod hosts;
mod inside;
mod judging;
mod metrics;
mod openapi;
mod own_facts;
mod problems;
mod programs;
mod queries;
mod read;
mod removals;
mod revisions;
mod revocations;
mod source_rows;
mod sources;
mod status;
mod subscriptions;
mod waiting;
mod watch;

use std::sync::Arc;

use axum::{Router, http::Method, middleware::from_fn_with_state};
use cutwater_api::ErrorCode;
use tower_layer::layer_fn;
use utoipa_axum::{router::OpenApiRouter, routes};

pub use self::openapi::openapi;
use super::{AppState, audit, audit::AuditLog, cors, metrics::Timed, problem::HttpError};
use crate::Refusal;

/// The API: its handlers, and their description.
fn api() -> OpenApiRouter<Arc<AppState>> {
    OpenApiRouter::with_openapi(openapi::preamble())
        .routes(routes!(sources::write_transaction, sources::read_log))
        .routes(routes!(sources::write_batch))
        .routes(routes!(sources::read_producer))
        .routes(routes!(sources::list_relations))
        .routes(routes!(source_rows::read_rows))
        .routes(routes!(queries::register_query, queries::describe_query, queries::delete_query))
        .routes(routes!(queries::read_version))
        .routes(routes!(queries::list_queries))
        .routes(routes!(queries::list_views))
        .routes(routes!(queries::acknowledge))
        .routes(routes!(watch::read_answer))
        .routes(routes!(read::read_query))
        .routes(routes!(watch::watch_queries))
        .routes(routes!(ask::ask))
        .routes(routes!(
            subscriptions::define_subscription,
            subscriptions::read_subscription,
            subscriptions::delete_subscription
        ))
        .routes(routes!(subscriptions::read_subscription_version))
        .routes(routes!(subscriptions::list_subscriptions))
        .routes(routes!(subscriptions::list_all_subscriptions))
        .routes(routes!(subscriptions::read_events))
        .routes(routes!(subscriptions::read_columns))
        .routes(routes!(subscriptions::acknowledge_subscription))
        .routes(routes!(subscriptions::release_diff))
        .routes(routes!(subscriptions::order_snapshot))
        .routes(routes!(subscriptions::end_lease))
        .routes(routes!(inside::explain_row))
        .routes(routes!(inside::read_relation))
        .routes(routes!(inside::list_all_queries))
        .routes(routes!(cuts::list_cuts))
        .routes(routes!(programs::read_rules))
        .routes(routes!(programs::read_profile))
        .routes(routes!(revisions::apply))
        .routes(routes!(revisions::preview))
        .routes(routes!(revisions::read_rollout))
        .routes(routes!(revisions::read_network))
        .routes(routes!(hosts::join, hosts::read_membership))
        .routes(routes!(hosts::drain))
        .routes(routes!(hosts::set_shards))
        .routes(routes!(hosts::scale))
        .routes(routes!(revocations::revoke))
        .routes(routes!(status::ready))
        .routes(routes!(status::list_gateways))
        .routes(routes!(status::read_status))
        .routes(routes!(backup::take_backup))
        .routes(routes!(archive::serve_archiver))
        .routes(routes!(metrics::read_metrics))
        .routes(routes!(openapi::read_openapi))
}

/// All that is served. The console is no part of the API, so it is merged in after the layers.
pub(super) fn router(app: AppState, audit_log: Option<Arc<AuditLog>>) -> Router {
    let unknown_path =
        async || HttpError::from(Refusal::new(ErrorCode::UnknownPath, "nothing is here; /openapi.json says what is"));
    let wrong_method =
        async |method: Method| HttpError::from(Refusal::new(ErrorCode::WrongMethod, format!("no {method} here")));
    let app = Arc::new(app);
    let timing = app.clone();
    let mut router = Router::from(api());
    if let Some(log) = audit_log {
        router = router.route_layer(from_fn_with_state(log, audit::layer));
    }
    router
        .route_layer(layer_fn(move |route| Timed(route, timing.clone())))
        .merge(console::routes())
        .fallback(unknown_path)
        .method_not_allowed_fallback(wrong_method)
        .layer(cors::layer())
        .with_state(app)
}
