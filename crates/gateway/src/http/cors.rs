//! Cross-origin requests (CORS): a page of any origin may call the API.
//!
//! A list of origins would guard credentials that a browser adds by itself, and a gateway takes none. A page can do only
//! what the token that it sends allows. Two headers are exposed, which say that gateways have moved, and which lease was granted.

use std::time::Duration;

use axum::http::{HeaderName, Method, header};
use cutwater_api::{status::GATEWAY_MOVES, subscriptions::LEASE};
use tower_http::cors::{Any, CorsLayer};

/// For how long a browser may keep the answer to a preflight. Chromium keeps none for longer.
const PREFLIGHT_MAX_AGE: Duration = Duration::from_hours(2);

/// It answers preflights, which carry no token, and lets a page read every response, refusals too.
pub(super) fn layer() -> CorsLayer {
    CorsLayer::new()
        .allow_origin(Any)
        .allow_methods([Method::GET, Method::PUT, Method::POST, Method::DELETE])
        .allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE, HeaderName::from_static("last-event-id")])
        .expose_headers([HeaderName::from_static(GATEWAY_MOVES), HeaderName::from_static(LEASE)])
        .max_age(PREFLIGHT_MAX_AGE)
        .vary([])
}
