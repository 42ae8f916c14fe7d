//! The one rule for URL parameters: a request may have those that the OpenAPI document gives its operation.
//!
//! One that was passed over would make a misspelt condition, or a `dry_run`, look honoured. Only a list may be given twice.

use std::{borrow::Cow, collections::BTreeMap, sync::LazyLock};

use axum::{
    extract::MatchedPath,
    http::{Method, Uri, request::Parts},
};
use cutwater_api::ErrorCode;
use serde_json::Value;

use super::openapi;
use crate::Refusal;

static DOCUMENT: LazyLock<Value> = LazyLock::new(|| serde_json::from_str(openapi()).expect("the document is JSON"));

/// Refuses a parameter that the request's operation does not have, and one that is repeated and no list.
pub(super) fn check(parts: &Parts) -> Result<(), Refusal> {
    if parts.uri.query().is_none() {
        return Ok(());
    }
    let path = parts.extensions.get::<MatchedPath>().expect("a route has a path").as_str();
    let method = if parts.method == Method::HEAD { "get".to_owned() } else { parts.method.as_str().to_lowercase() };
    let described = DOCUMENT["paths"][path][&method]["parameters"].as_array().into_iter().flatten();
    let known = described.filter(|parameter| parameter["in"] == "query");
    // Such an object's members are the parameters, and its handler checks their names.
    let object = known.clone().find(|parameter| parameter["schema"]["type"] == "object");
    for (name, values) in by_name(&parts.uri) {
        let why = match known.clone().find(|parameter| parameter["name"] == *name).or(object) {
            Some(parameter) if values.len() == 1 || parameter["schema"]["type"] == "array" => continue,
            Some(_) => format!("the parameter `{name}` is given more than once"),
            None => {
                let names = Vec::from_iter(known.filter_map(|parameter| parameter["name"].as_str()));
                let names = if names.is_empty() { "none".to_owned() } else { format!("`{}`", names.join("`, `")) };
                format!("there is no parameter {name:?}; this request takes {names}")
            }
        };
        return Err(Refusal::new(ErrorCode::BadRequest, why));
    }
    Ok(())
}

/// The query string with each name once, and commas between the values that it had.
pub(super) fn joined(uri: &Uri) -> String {
    let pairs = by_name(uri).into_iter().map(|(name, values)| (name, values.join(",")));
    form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish()
}

fn by_name(uri: &Uri) -> BTreeMap<Cow<'_, str>, Vec<Cow<'_, str>>> {
    let mut parameters = BTreeMap::<_, Vec<_>>::new();
    for (name, value) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        parameters.entry(name).or_default().push(value);
    }
    parameters
}
