//! Extractors: they authenticate and authorize a request, and parse its parameters. Each fails with a problem document.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::SystemTime,
};

use axum::{
    body::Bytes,
    extract::{FromRequest, FromRequestParts, MatchedPath, Path, Request},
    http::{Method, header, request::Parts},
};
use cutwater_api::{EXPECTED_SUBJECT, ErrorCode, Subject, TokenError};
use cutwater_topology::{Catalog, Shard};
use serde::{Deserialize, de::DeserializeOwned};
use tokio::sync::watch;
use utoipa::IntoParams;

use super::{
    AppState,
    audit::Identity,
    heads::head_bytes,
    limits::{Account, Connection},
    parameters,
    problem::HttpError,
    request_token,
};
use crate::{Issuer, Refusal, Token, role::fenced};

const SCHEME: &[u8] = b"Bearer ";
/// The longest name of a query.
const NAME_BYTES: usize = 128;

/// The connection on which a request came.
pub(crate) fn connection(parts: &Parts) -> &Arc<Connection> {
    parts.extensions.get().expect("the listener gives every request its connection")
}

/// When a request's token expires, unless it is revoked before. Whatever waits checks it again before it goes on, so nothing new is
/// served or changed on a token that is void. What is left of a response by then has until its connection is closed.
#[derive(Clone)]
pub(crate) struct Expiry {
    pub(crate) at: SystemTime,
    /// The token, and where a revocation will show.
    pub(crate) revocable: Option<(Arc<Token>, watch::Receiver<Arc<Catalog>>)>,
    /// Whether the gateway would have heard of one. `None` for a client that is served while no cuts are taken.
    pub(crate) is_in_touch: Option<Arc<AtomicBool>>,
}

impl Expiry {
    /// Checks it by this gateway's catalog, which may lack a revocation. The role sees to that.
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        let now = SystemTime::now();
        if let Some((token, catalog)) = &self.revocable {
            token.check_revocation(&catalog.borrow().revocations, now)?;
        }
        if now < self.at { Ok(()) } else { Err(TokenError::Expired.into()) }
    }

    pub(crate) fn is_revoked(&self) -> bool {
        self.revocable.as_ref().is_some_and(|(token, catalog)| token.is_revoked(&catalog.borrow().revocations))
    }

    pub(crate) fn is_out_of_touch(&self) -> bool {
        self.is_in_touch.as_ref().is_some_and(|is_in_touch| !is_in_touch.load(Ordering::Relaxed))
    }

    /// Whether its sender has signed it with the secret. That one may see to a cluster that is down, and have hosts join it.
    pub(crate) fn is_own(&self) -> bool {
        self.revocable.as_ref().is_some_and(|(token, _)| token.grant.is_own)
    }

    /// Why a stream must end, if the token has been revoked since the last call, or may have been. That takes no lock.
    pub(crate) fn stream_refusal(&mut self) -> Option<Refusal> {
        let changed = self.revocable.as_mut().filter(|(_, catalog)| catalog.has_changed().unwrap_or(false));
        if changed.map(|(_, catalog)| catalog.mark_unchanged()).is_some() && self.is_revoked() {
            return Some(TokenError::Revoked.into());
        }
        self.is_out_of_touch().then(fenced)
    }
}

/// It must follow the extractor that authenticates the request.
impl<S: Send + Sync> FromRequestParts<S> for Expiry {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Infallible> {
        Ok(connection(parts).expiry().expect("the request has been authenticated"))
    }
}

/// The sender of a request with a valid token, admitted under its quotas on connections and requests.
pub(crate) struct Caller {
    pub(crate) subject: Subject,
    pub(crate) expiry: Expiry,
    pub(crate) account: Arc<Account>,
}

impl FromRequestParts<Arc<AppState>> for Caller {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<AppState>) -> Result<Self, HttpError> {
        Caller::admit(parts, app, |subject| subject).await
    }
}

impl Caller {
    /// `acting_as` says under which subject the token's own is admitted.
    async fn admit(parts: &mut Parts, app: &AppState, acting_as: fn(Subject) -> Subject) -> Result<Self, HttpError> {
        let value = parts.headers.get(header::AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
        let (_, token) = (value.split_at_checked(SCHEME.len()))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
            .ok_or_else(|| Refusal::new(ErrorCode::BadToken, "send a token, as `Authorization: Bearer TOKEN`"))?;
        let token = token.trim_ascii_start();
        let now = SystemTime::now();
        let verified = app.verifier.lock().expect("a panic ends the process").verify(token, now);
        let token = Arc::new(match (verified, &app.oidc) {
            // Boxed, or every request would carry the room for this wait.
            (Err(TokenError::Invalid), Some(oidc)) => Box::pin(oidc.verify(token)).await?,
            (verified, _) => Token { grant: verified.map_err(Refusal::from)?, issuer: Issuer::Secret },
        });
        let grant = &token.grant;
        if let Some(Identity(identity)) = parts.extensions.get() {
            identity.get_or_init(|| grant.clone());
        }
        token.check_revocation(&app.catalog.borrow().revocations, now)?;
        if parts.headers.get(EXPECTED_SUBJECT).is_some_and(|expected| *expected != grant.subject.to_header()) {
            let why = format!("a token acts as its own subject, `{}`, and this request is for another", grant.subject);
            return Err(Refusal::new(ErrorCode::Forbidden, why).into());
        }
        if let Some(own) = grant.subscription.as_deref().filter(|own| !reads_subscription(parts, own)) {
            let why = format!("this token may only read and acknowledge the subscription `{own}`");
            return Err(Refusal::new(ErrorCode::Forbidden, why).into());
        }
        let needs_cuts = !grant.is_own && !matches!(grant.subject, Subject::Source(_));
        let expiry = Expiry {
            at: grant.expires,
            revocable: Some((token.clone(), app.catalog.clone())),
            is_in_touch: needs_cuts.then(|| app.is_in_touch.clone()),
        };
        let subject = acting_as(grant.subject.clone());
        request_token::set(Some(token));
        let account = connection(parts).authenticate(&subject, expiry.clone(), &app.accounts)?;
        connection(parts).count_buffer(head_bytes(&parts.uri, &parts.headers))?;
        let is_read =
            parts.extensions.get::<MatchedPath>().is_some_and(|path| path.as_str() == "/v1/queries/{name}/read");
        account.admit_request(parts.uri.path_and_query().map_or(0, |target| target.as_str().len()), is_read).await?;
        expiry.check()?;
        parameters::check(parts)?;
        Ok(Caller { subject, expiry, account })
    }
}

/// Whether a request is one that the reader of a subscription makes.
fn reads_subscription(parts: &Parts, own: &str) -> bool {
    let path = Vec::from_iter(parts.uri.path().split('/'));
    let ["", "v1", "subscriptions", name, ref rest @ ..] = path[..] else {
        return parts.method == Method::GET && path == ["", "v1", "gateways"];
    };
    name == own
        && matches!(
            (&parts.method, rest),
            (&Method::GET, [] | ["events" | "columns"]) | (&Method::POST, ["acks"]) | (&Method::DELETE, ["leases", _])
        )
}

/// The sender of a request that needs no token.
pub(crate) struct Anonymous;

impl<S: Send + Sync> FromRequestParts<S> for Anonymous {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        parameters::check(parts)?;
        Ok(Anonymous)
    }
}

/// The parameter by which the operator reads as a tenant. Only an operation that changes nothing may list it, and any other
/// [refuses it](parameters::check).
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct AsTenant {
    /// For the operator: the tenant whose queries and rows are meant, in place of its own.
    tenant: Option<String>,
}

impl AsTenant {
    /// Whose queries a request is about, given whose its sender's are.
    pub(crate) fn or(self, own: String) -> Result<String, Refusal> {
        match self.tenant {
            None => Ok(own),
            Some(name) if format!("tenant:{name}").parse::<Subject>().is_err() => {
                Err(Refusal::new(ErrorCode::BadRequest, "`tenant` is no tenant's name"))
            }
            Some(name) if own == Shard::OPERATOR || own == name => Ok(name),
            Some(_) => Err(Refusal::new(ErrorCode::Forbidden, "only the operator may name another `tenant`")),
        }
    }
}

/// A caller that may own queries: a tenant, or the operator, who then has a tenant's quotas.
pub(crate) struct Owner {
    /// The caller, or whom it [reads as](AsTenant). The token and the account are the caller's in either case.
    pub(crate) tenant: String,
    pub(crate) expiry: Expiry,
    pub(crate) account: Arc<Account>,
}

impl FromRequestParts<Arc<AppState>> for Owner {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<AppState>) -> Result<Self, HttpError> {
        let as_tenant =
            |subject| if subject == Subject::Operator { Subject::Tenant(Shard::OPERATOR.into()) } else { subject };
        let Caller { subject, expiry, account } = Caller::admit(parts, app, as_tenant).await?;
        match &subject {
            Subject::Tenant(name) if parts.uri.query().is_none() => {
                Ok(Owner { tenant: name.to_string(), expiry, account })
            }
            Subject::Tenant(name) => {
                let QueryString(named) = QueryString::<AsTenant>::from_request_parts(parts, app).await?;
                Ok(Owner { tenant: named.or(name.to_string())?, expiry, account })
            }
            _ => Err(Refusal::new(ErrorCode::Forbidden, "this needs a tenant's token, or the operator's").into()),
        }
    }
}

/// An owner and the body of its request.
/// One that `HAS_PAGE` may be larger by that.
pub(crate) struct OwnerWithBody<const HAS_PAGE: bool = false>(pub(crate) Owner, pub(crate) Bytes);

impl<const HAS_PAGE: bool> FromRequest<Arc<AppState>> for OwnerWithBody<HAS_PAGE> {
    type Rejection = HttpError;

    async fn from_request(request: Request, app: &Arc<AppState>) -> Result<Self, HttpError> {
        let (mut parts, body) = request.into_parts();
        let owner = Owner::from_request_parts(&mut parts, app).await?;
        let account = &owner.account;
        let body = if HAS_PAGE { account.read_paged_body(body).await? } else { account.read_small_body(body).await? };
        connection(&parts).count_buffer(body.len())?;
        owner.expiry.check()?;
        Ok(OwnerWithBody(owner, body))
    }
}

/// The operator. Many of its routes answer from the gateway's memory, so its token is confirmed first, unless that [is its own](Expiry::is_own).
pub(crate) struct Operator(pub(crate) Arc<Account>);

impl FromRequestParts<Arc<AppState>> for Operator {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<AppState>) -> Result<Self, HttpError> {
        match Caller::from_request_parts(parts, app).await? {
            Caller { subject: Subject::Operator, account, expiry } => {
                if !expiry.is_own() {
                    app.role.confirm_catalog().await?;
                }
                Ok(Operator(account))
            }
            _ => Err(Refusal::new(ErrorCode::Forbidden, "this needs the operator's token").into()),
        }
    }
}

/// A caller that may read the status and the metrics: a monitor, or the operator. Unless its token is
/// [confirmed](crate::Request::ConfirmCatalog), it must be told only why the gateway does not serve.
pub(crate) struct Observer(pub(crate) Expiry);

impl FromRequestParts<Arc<AppState>> for Observer {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<AppState>) -> Result<Self, HttpError> {
        let caller = Caller::from_request_parts(parts, app).await?;
        match caller.subject {
            Subject::Operator | Subject::Monitor => Ok(Observer(caller.expiry)),
            _ => Err(Refusal::new(ErrorCode::Forbidden, "this needs a monitor's token, or the operator's").into()),
        }
    }
}

/// The variable part of a path, or a tuple of them.
pub(crate) struct PathParameter<T = String>(pub(crate) T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for PathParameter<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        Ok(PathParameter(Path::from_request_parts(parts, state).await?.0))
    }
}

/// The parameters after the `?`. A list has commas between its items, however often it was given.
pub(crate) struct QueryString<T>(pub(crate) T);

impl<S: Send + Sync, T: DeserializeOwned> FromRequestParts<S> for QueryString<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        let joined = parameters::joined(&parts.uri);
        let pairs = serde_urlencoded::Deserializer::new(form_urlencoded::parse(joined.as_bytes()));
        let malformed = |error| Refusal::new(ErrorCode::BadRequest, format!("a parameter is wrong: {error}")).into();
        serde_path_to_error::deserialize(pairs).map(QueryString).map_err(malformed)
    }
}

pub(crate) fn query_name(name: &str) -> Result<String, Refusal> {
    name_of("query", name)
}

pub(crate) fn name_of(kind: &str, name: &str) -> Result<String, Refusal> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"_.-".contains(&byte);
    if !(1..=NAME_BYTES).contains(&name.len()) || !name.bytes().all(allowed) {
        let rule = format!("a {kind}'s name is 1 to {NAME_BYTES} letters, digits, `_`, `.` or `-`, unlike {name:?}");
        return Err(Refusal::new(ErrorCode::BadRequest, rule));
    }
    Ok(name.into())
}

/// One name or more, in order and each once.
pub(crate) fn query_names<'a>(names: impl Iterator<Item = &'a str>) -> Result<Vec<String>, Refusal> {
    let mut names = names.map(query_name).collect::<Result<Vec<_>, _>>()?;
    names.sort_unstable();
    names.dedup();
    names.shrink_to_fit();
    if names.is_empty() { Err(Refusal::new(ErrorCode::BadRequest, "name at least one query")) } else { Ok(names) }
}
