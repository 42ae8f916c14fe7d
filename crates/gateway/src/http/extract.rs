//! Extractors: they authenticate and authorize a request, and parse its parameters. Each fails with a problem document.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{
    body::Bytes,
    extract::{FromRequest, FromRequestParts, Path, Request},
    http::{Method, header, request::Parts},
};
use cutwater_api::{EXPECTED_SUBJECT, ErrorCode, Subject, TokenError};
use cutwater_protocol::log::USUAL_LEAD;
use cutwater_topology::{Catalog, Shard};
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use super::{
    AppState,
    audit::Identity,
    early_tokens::is_early,
    heads::head_bytes,
    lease::Lease,
    limits::{Account, Connection},
    parameters,
    problem::HttpError,
};
use crate::{
    Refusal,
    role::{LEASE_TERM, no_lease},
};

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
    /// The token's subject and its time of issue, and where a revocation will show.
    pub(crate) revocable: Option<(Subject, Option<SystemTime>, watch::Receiver<Arc<Catalog>>)>,
    /// For how long that catalog can be trusted. `None` for a [`SourceCaller`].
    pub(crate) lease: Option<Arc<Lease>>,
    /// Whether the sender has signed it for this request.
    pub(crate) is_own: bool,
}

impl Expiry {
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        let now = SystemTime::now();
        // The lease is read before the catalog that it is for.
        let can_tell = self.can_tell(now);
        if self.is_revoked() {
            Err(self.revocation(now))
        } else if now >= self.at {
            Err(TokenError::Expired.into())
        } else if can_tell {
            Ok(())
        } else {
            Err(no_lease())
        }
    }

    /// Whether the gateway would know if a `revoke` had voided the token. It need not know of one that the sender has just signed
    /// with the secret. That lets an operator see to a cluster that is down, and have hosts join it.
    pub(crate) fn can_tell(&self, now: SystemTime) -> bool {
        let is_new = |issued| now.duration_since(issued).unwrap_or_else(|ahead| ahead.duration()) < LEASE_TERM;
        self.lease.as_ref().is_none_or(|lease| lease.is_running_at(now))
            || matches!(self.revocable, Some((Subject::Operator, Some(issued), _)) if self.is_own && is_new(issued))
    }

    pub(crate) fn is_revoked(&self) -> bool {
        let revocable = self.revocable.as_ref();
        revocable.is_some_and(|(subject, issued, catalog)| catalog.borrow().revocations.include(subject, *issued))
    }

    /// Why a revoked token is refused. While a revocation also voids fresh tokens, a client that signs its own is told to try again.
    fn revocation(&self, now: SystemTime) -> Refusal {
        let (earliest, latest) = self.lease.as_ref().map_or((now, now), |lease| lease.time_bounds(now));
        if let Some((subject, Some(issued), catalog)) = &self.revocable
            && let Some(until) = catalog.borrow().revocations.until(subject)
            && latest.min(*issued) + USUAL_LEAD > until
            && earliest < until + Duration::from_secs(1)
        {
            let why = "the subject's tokens are being revoked; send the request again with a later one";
            return Refusal::new(ErrorCode::Unavailable, why);
        }
        TokenError::Revoked.into()
    }

    /// Why a stream must end, if the token has been revoked since the last call, or may have been. That takes no lock.
    pub(crate) fn stream_refusal(&mut self) -> Option<Refusal> {
        let has_lease = self.lease.as_ref().is_none_or(|lease| lease.is_running());
        let changed = self.revocable.as_mut().filter(|(.., catalog)| catalog.has_changed().unwrap_or(false));
        if changed.map(|(.., catalog)| catalog.mark_unchanged()).is_some() && self.is_revoked() {
            return Some(TokenError::Revoked.into());
        }
        (!has_lease).then(no_lease)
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
        let caller = Caller::admit_without_lease(parts, app, acting_as).await?;
        match caller.expiry.check() {
            // If the cluster is down, that is the better reason.
            Err(refusal) if refusal.code == ErrorCode::Unavailable => {
                Err(app.role.execute(crate::Request::HearsCuts).await.err().unwrap_or(refusal).into())
            }
            checked => Ok(checked.map(|()| caller)?),
        }
    }

    /// The same by this gateway's catalog, which may lack a revocation.
    async fn admit_without_lease(
        parts: &mut Parts,
        app: &AppState,
        acting_as: fn(Subject) -> Subject,
    ) -> Result<Self, HttpError> {
        let value = parts.headers.get(header::AUTHORIZATION).map_or(&[][..], |value| value.as_bytes());
        let (_, token) = (value.split_at_checked(SCHEME.len()))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
            .ok_or_else(|| Refusal::new(ErrorCode::BadToken, "send a token, as `Authorization: Bearer TOKEN`"))?;
        let token = token.trim_ascii_start();
        let now = SystemTime::now();
        let verified = app.verifier.lock().expect("a panic ends the process").verify(token, now);
        let grant = match (verified, &app.oidc) {
            // Boxed, or every request would carry the room for this wait.
            (Err(TokenError::Invalid), Some(oidc)) => Box::pin(oidc.verify(token)).await?,
            (verified, _) => verified.map_err(Refusal::from)?,
        };
        if let Some(Identity(identity)) = parts.extensions.get() {
            identity.get_or_init(|| grant.clone());
        }
        let revocable = Some((grant.subject.clone(), grant.issued, app.catalog.clone()));
        let expiry = Expiry { at: grant.expires, revocable, lease: Some(app.lease.clone()), is_own: grant.is_own };
        if expiry.is_revoked() {
            return Err(expiry.revocation(now).into());
        }
        if parts.headers.get(EXPECTED_SUBJECT).is_some_and(|expected| *expected != grant.subject.to_header()) {
            let why = format!("a token acts as its own subject, `{}`, and this request is for another", grant.subject);
            return Err(Refusal::new(ErrorCode::Forbidden, why).into());
        }
        if let Some(own) = grant.subscription.as_deref().filter(|own| !reads_subscription(parts, own)) {
            let why = format!("this token may only read and acknowledge the subscription `{own}`");
            return Err(Refusal::new(ErrorCode::Forbidden, why).into());
        }
        let early = grant
            .issued
            .filter(|&issued| !grant.is_own && is_early(&app.lease, issued, now))
            .map(|issued| (grant.subject.clone(), issued));
        let subject = acting_as(grant.subject);
        let account = connection(parts).authenticate(&subject, expiry.clone(), &app.accounts)?;
        connection(parts).count_buffer(head_bytes(&parts.uri, &parts.headers))?;
        account.admit_request(parts.uri.path_and_query().map_or(0, |target| target.as_str().len())).await?;
        if let Some((subject, issued)) = early {
            Box::pin(app.early_tokens.admit(app, &subject, issued)).await?;
        }
        if let Some(void) =
            expiry.check().err().filter(|refusal| refusal.code != ErrorCode::Unavailable || expiry.is_revoked())
        {
            return Err(void.into());
        }
        parameters::check(parts)?;
        Ok(Caller { subject, expiry, account })
    }
}

/// A caller at a source, who is served even without a lease: the source's log refuses a gateway that lacks a revocation.
pub(crate) struct SourceCaller(pub(crate) Caller);

impl FromRequestParts<Arc<AppState>> for SourceCaller {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<AppState>) -> Result<Self, HttpError> {
        let mut caller = Caller::admit_without_lease(parts, app, |subject| subject).await?;
        caller.expiry.lease = None;
        Ok(SourceCaller(caller))
    }
}

/// Whether a request is one that the reader of a subscription makes.
fn reads_subscription(parts: &Parts, own: &str) -> bool {
    let path = Vec::from_iter(parts.uri.path().split('/'));
    let ["", "v1", "subscriptions", name, ref rest @ ..] = path[..] else { return false };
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

/// A caller that may own queries: a tenant, or the operator, who then has a tenant's quotas.
pub(crate) struct Owner {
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
            Subject::Tenant(name) => Ok(Owner { tenant: name.to_string(), expiry, account }),
            _ => Err(Refusal::new(ErrorCode::Forbidden, "this needs a tenant's token, or the operator's").into()),
        }
    }
}

/// An owner and the body of its request.
pub(crate) struct OwnerWithBody(pub(crate) Owner, pub(crate) Bytes);

impl FromRequest<Arc<AppState>> for OwnerWithBody {
    type Rejection = HttpError;

    async fn from_request(request: Request, app: &Arc<AppState>) -> Result<Self, HttpError> {
        let (mut parts, body) = request.into_parts();
        let owner = Owner::from_request_parts(&mut parts, app).await?;
        let body = owner.account.read_small_body(body).await?;
        connection(&parts).count_buffer(body.len())?;
        owner.expiry.check()?;
        Ok(OwnerWithBody(owner, body))
    }
}

/// The operator.
pub(crate) struct Operator(pub(crate) Arc<Account>);

impl FromRequestParts<Arc<AppState>> for Operator {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<AppState>) -> Result<Self, HttpError> {
        match Caller::from_request_parts(parts, app).await? {
            Caller { subject: Subject::Operator, account, .. } => Ok(Operator(account)),
            _ => Err(Refusal::new(ErrorCode::Forbidden, "this needs the operator's token").into()),
        }
    }
}

/// A caller that may read the status and the metrics: a monitor, or the operator. While its token cannot be
/// [checked](Expiry::check), it must be told only why the gateway does not serve.
pub(crate) struct Observer(pub(crate) Expiry);

impl FromRequestParts<Arc<AppState>> for Observer {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<AppState>) -> Result<Self, HttpError> {
        let caller = Caller::admit_without_lease(parts, app, |subject| subject).await?;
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
