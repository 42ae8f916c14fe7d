//! The console: pages for a browser, from the files in `console/`, which are part of the binary.
//!
//! The files are the same for every cluster, so they need no token. All that they show comes through the API, with the
//! user's own. The browser is told to load nothing from anywhere else.

use axum::{Router, http::header, response::Redirect, routing::get};

const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! asset {
    ($name:literal, $media_type:expr) => {
        (concat!("/console/", $name), $media_type, include_str!(concat!("../../../console/", $name)))
    };
}

/// The path, the media type and the text of each file.
const FILES: &[(&str, &str, &str)] = &[
    ("/console/", "text/html; charset=utf-8", include_str!("../../../console/index.html")),
    asset!("console.css", "text/css; charset=utf-8"),
    asset!("icon.svg", "image/svg+xml"),
    asset!("api.js", SCRIPT),
    asset!("answer.js", SCRIPT),
    asset!("derivation.js", SCRIPT),
    asset!("dom.js", SCRIPT),
    asset!("drafts.js", SCRIPT),
    asset!("editor.js", SCRIPT),
    asset!("freshness.js", SCRIPT),
    asset!("graph.js", SCRIPT),
    asset!("hosts.js", SCRIPT),
    asset!("layout.js", SCRIPT),
    asset!("main.js", SCRIPT),
    asset!("network.js", SCRIPT),
    asset!("program.js", SCRIPT),
    asset!("queries.js", SCRIPT),
    asset!("reads.js", SCRIPT),
    asset!("subscriptions.js", SCRIPT),
    asset!("table.js", SCRIPT),
    asset!("tenants.js", SCRIPT),
    asset!("values.js", SCRIPT),
];

pub(super) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let redirect = get(Redirect::to("console/"));
    let redirects = Router::new().route("/", redirect.clone()).route("/console", redirect);
    FILES.iter().fold(redirects, |router, &(path, media_type, text)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, text)))
    })
}
