//! The OpenAPI document. Paths, parameters and most bodies come from the handlers themselves.
//!
//! The bodies that are parsed or rendered in one pass are described by their types in `cutwater-api`.

use std::sync::LazyLock;

use axum::{http::header, response::IntoResponse};
use cutwater_api::{Problem, StreamError, Waiting};
use utoipa::{
    OpenApi, openapi,
    openapi::{
        Content, Ref, ResponseBuilder,
        security::{HttpAuthScheme, HttpBuilder, SecurityScheme},
    },
};

use crate::http::{extract::Anonymous, problem};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Cutwater",
        description = "Write transactions, register Datalog queries, and watch their diffs. A URL parameter that is not \
                       listed here is refused, and so is a repeated one that is no array.",
    ),
    tags(
        (name = "sources", description = "With the token of a source. If that has a `tenant_column`, a tenant may write and read its own rows"),
        (name = "queries", description = "With the token of a tenant, or of the operator"),
        (name = "subscriptions", description = "The same. A token with the claim `subscription` may only read and acknowledge that"),
        (name = "revisions", description = "With the token of the operator"),
        (name = "hosts", description = "With the token of the operator"),
        (name = "operations", description = "With the token of a monitor or of the operator, if any"),
    ),
    components(schemas(Problem, StreamError, Waiting)),
    security(("token" = [])),
)]
struct Preamble;

pub(super) fn preamble() -> openapi::OpenApi {
    let mut preamble = Preamble::openapi();
    let token = HttpBuilder::new().scheme(HttpAuthScheme::Bearer).bearer_format("JWT").description(Some(
        "HS256, by the cluster's secret. `sub` is `tenant:NAME`, `source:NAME`, `operator` or `monitor`; `exp` is required. \
         Or a token from the identity provider that the cluster was started with. With the header \
         `Cutwater-Subject: SUBJECT`, form-encoded, the token of any other subject is refused.",
    ));
    preamble.components.get_or_insert_default().add_security_scheme("token", SecurityScheme::Http(token.build()));
    preamble
}

/// The OpenAPI document that gateways serve, as JSON.
pub fn openapi() -> &'static str {
    static TEXT: LazyLock<String> = LazyLock::new(|| {
        let refused = ResponseBuilder::new()
            .description("After a 503 the outcome is unknown: send the same request again. Any other changed nothing.")
            .content(problem::MEDIA_TYPE, Content::new(Some(Ref::from_schema_name("Problem"))))
            .build();
        let mut document = super::api().into_openapi();
        for path in document.paths.paths.values_mut() {
            for operation in [&mut path.get, &mut path.put, &mut path.post, &mut path.delete].into_iter().flatten() {
                operation.responses.responses.insert("default".into(), refused.clone().into());
            }
        }
        document.to_pretty_json().expect("a document is JSON")
    });
    &TEXT
}

/// Read this document
#[utoipa::path(
    get, path = "/openapi.json", tag = "operations", security(()),
    responses((status = OK, description = "The API, in OpenAPI 3.1", body = Object)),
)]
pub(super) async fn read_openapi(_: Anonymous) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, "application/json")], openapi())
}
