//! Tokens: who is asking, and until when.
//!
//! A token is a JWT, signed HS256 with the cluster's secret. It is valid until the second that its `exp` names, with no
//! leeway. Clients send the same one with every request, so its signature is checked once and its expiry each time.

use std::{
    fmt,
    str::FromStr,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use foldhash::HashMap;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Serialize};

/// The longest name of a tenant or a source in a token.
const NAME_BYTES: usize = 256;
/// A [`Verifier`]'s cache is cleared when it holds this many tokens.
const CACHED_TOKENS: usize = 1 << 14;
/// A token that claims to last longer lasts this long, which every clock can count to.
const MAX_LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

/// A request with this header is refused unless its token stands for that subject. See [`Subject::to_header`].
pub const EXPECTED_SUBJECT: &str = "cutwater-subject";

/// Whom a token stands for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    /// `tenant:NAME`: has queries, which see its own rows and the public ones.
    Tenant(Arc<str>),
    /// `source:NAME`: writes to that source, and reads its log.
    Source(Arc<str>),
    /// `operator`: has queries, which see all rows, and reads logs, status and metrics.
    Operator,
    /// `monitor`: reads status and metrics, and so no rows.
    Monitor,
}

impl Subject {
    /// As the value of [`EXPECTED_SUBJECT`]: form-encoded, since a name may have any characters.
    pub fn to_header(&self) -> String {
        form_urlencoded::byte_serialize(self.to_string().as_bytes()).collect()
    }
}

impl FromStr for Subject {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        match text.split_once(':').filter(|(_, name)| (1..=NAME_BYTES).contains(&name.len())) {
            Some(("tenant", name)) => Ok(Subject::Tenant(name.into())),
            Some(("source", name)) => Ok(Subject::Source(name.into())),
            None if text == "operator" => Ok(Subject::Operator),
            None if text == "monitor" => Ok(Subject::Monitor),
            _ => Err(TokenError::Subject),
        }
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Subject::Tenant(name) => write!(f, "tenant:{name}"),
            Subject::Source(name) => write!(f, "source:{name}"),
            Subject::Operator => f.write_str("operator"),
            Subject::Monitor => f.write_str("monitor"),
        }
    }
}

/// Why a token cannot be made or used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// Nothing can be signed with an empty secret.
    #[error("the secret is empty")]
    EmptySecret,
    /// It is malformed, forged, or lacks a claim.
    #[error("the token must be a JWT with `sub` and `exp`, signed HS256 with this cluster's secret")]
    Invalid,
    /// Its `sub` names nobody.
    #[error("a token's subject must be `tenant:NAME`, `source:NAME`, `operator` or `monitor`")]
    Subject,
    /// Its `exp` has passed.
    #[error("the token has expired; get a new one")]
    Expired,
    /// It was issued before a revocation of its subject.
    #[error("the token has been revoked; get a new one, which must have `iat`")]
    Revoked,
}

#[derive(Serialize, Deserialize)]
struct Claims {
    sub: String,
    /// In seconds since 1970. RFC 7519 allows a fraction.
    exp: serde_json::Number,
    /// Likewise. Anything but a number counts as missing.
    #[serde(default)]
    iat: serde_json::Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    subscription: Option<String>,
    #[serde(rename = "cutwater_own", default, skip_serializing_if = "std::ops::Not::not")]
    is_own: bool,
    #[serde(rename = "cutwater_generation", skip_serializing_if = "Option::is_none")]
    generation: Option<u64>,
}

impl Claims {
    fn new(subject: &Subject, generation: Option<u64>, expires: SystemTime) -> Claims {
        let exp = expires.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs().into();
        let iat = (SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as f64 / 1e3).into();
        Claims { sub: subject.to_string(), iat, exp, subscription: None, is_own: false, generation }
    }

    fn sign(&self, secret: &[u8]) -> Result<String, TokenError> {
        let key = EncodingKey::from_secret(secret).map_err(|_| TokenError::EmptySecret)?;
        Ok(jsonwebtoken::encode(&Header::new(Algorithm::HS256), self, &key).expect("a secret can sign any claims"))
    }
}

/// Makes a token that is valid until `expires`, rounded down to a second.
pub fn mint(secret: &[u8], subject: &Subject, expires: SystemTime) -> Result<String, TokenError> {
    mint_for_subscription(secret, subject, None, None, expires)
}

/// The same. With a subscription's name, the token may only read and acknowledge that. See also [`Grant::generation`].
pub fn mint_for_subscription(
    secret: &[u8],
    subject: &Subject,
    subscription: Option<String>,
    generation: Option<u64>,
    expires: SystemTime,
) -> Result<String, TokenError> {
    Claims { subscription, ..Claims::new(subject, generation, expires) }.sign(secret)
}

/// Makes a token for a request of the caller's own. It must not be given to anyone: see [`Grant::is_own`].
pub fn mint_own(secret: &[u8], subject: &Subject, generation: u64, expires: SystemTime) -> Result<String, TokenError> {
    Claims { is_own: true, ..Claims::new(subject, Some(generation), expires) }.sign(secret)
}

/// What a token with a valid signature says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Grant {
    /// Whom it stands for.
    pub subject: Subject,
    /// When it expires.
    pub expires: SystemTime,
    /// When it was issued, if it says so.
    pub issued: Option<SystemTime>,
    /// Its subject's generation when it was signed, if it says so. Each revocation begins a later one, and the first is 0.
    /// This alone then decides whether it has been revoked.
    pub generation: Option<u64>,
    /// The `sub` of a token from an identity provider: the person or the service behind the subject.
    pub user: Option<Arc<str>>,
    /// If it may only read and acknowledge one subscription, its name.
    pub subscription: Option<Arc<str>>,
    /// Whether its sender has signed it for this request. That one has the secret, so no revocation could keep it out.
    pub is_own: bool,
}

impl Grant {
    /// A grant from the time in an `iat` claim until that in an `exp`.
    pub fn new(subject: Subject, iat: Option<f64>, exp: f64, now: SystemTime) -> Grant {
        let time = |seconds: f64| UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(seconds.max(0.0)).ok()?);
        let latest = now + MAX_LIFETIME;
        Grant {
            subject,
            // One in milliseconds would be later than any revocation.
            issued: iat.and_then(time).filter(|&issued| issued < latest),
            expires: time(exp).map_or(latest, |stated| stated.min(latest)),
            generation: None,
            user: None,
            subscription: None,
            is_own: false,
        }
    }
}

/// Checks tokens, and caches the valid ones.
#[derive(Clone)]
pub struct Verifier {
    keys: Vec<DecodingKey>,
    validation: Validation,
    cache: HashMap<Box<[u8]>, Grant>,
}

impl Verifier {
    /// A verifier of tokens that were signed with any of these secrets.
    pub fn new<'a>(secrets: impl IntoIterator<Item = &'a [u8]>) -> Result<Self, TokenError> {
        let key = |secret| DecodingKey::from_secret(secret).map_err(|_| TokenError::EmptySecret);
        let keys = secrets.into_iter().map(key).collect::<Result<_, _>>()?;
        let mut validation = Validation::new(Algorithm::HS256);
        validation.validate_exp = false;
        validation.validate_nbf = true;
        validation.leeway = 0;
        Ok(Verifier { keys, validation, cache: HashMap::default() })
    }

    /// What a token says, if it is valid at `now`.
    pub fn verify(&mut self, token: &[u8], now: SystemTime) -> Result<Grant, TokenError> {
        let grant = match self.cache.get(token) {
            Some(grant) => grant.clone(),
            None => self.decode(token, now)?,
        };
        if now < grant.expires { Ok(grant) } else { Err(TokenError::Expired) }
    }

    fn decode(&mut self, token: &[u8], now: SystemTime) -> Result<Grant, TokenError> {
        let decoded = self.keys.iter().find_map(|key| jsonwebtoken::decode(token, key, &self.validation).ok());
        let claims: Claims = decoded.ok_or(TokenError::Invalid)?.claims;
        let grant =
            Grant::new(claims.sub.parse()?, claims.iat.as_f64(), claims.exp.as_f64().ok_or(TokenError::Invalid)?, now);
        let grant = Grant {
            subscription: claims.subscription.map(Into::into),
            is_own: claims.is_own,
            generation: claims.generation,
            ..grant
        };
        if self.cache.len() == CACHED_TOKENS {
            self.cache.clear();
        }
        self.cache.insert(token.into(), grant.clone());
        Ok(grant)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const SECRET: &[u8] = b"the secret";

    fn at(seconds: u64) -> SystemTime {
        UNIX_EPOCH + Duration::from_secs(seconds)
    }

    fn check(algorithm: Algorithm, secret: &[u8], claims: serde_json::Value) -> Result<String, TokenError> {
        let key = EncodingKey::from_secret(secret).unwrap();
        let token = jsonwebtoken::encode(&Header::new(algorithm), &claims, &key).unwrap();
        Verifier::new([SECRET]).unwrap().verify(token.as_bytes(), at(100)).map(|grant| grant.subject.to_string())
    }

    #[test]
    fn a_cached_token_still_expires_on_the_second() {
        let mut verifier = Verifier::new([SECRET]).unwrap();
        let token = mint(SECRET, &Subject::Operator, at(100)).unwrap();
        assert_eq!(verifier.verify(token.as_bytes(), at(99)).unwrap().subject, Subject::Operator);
        assert_eq!(verifier.verify(token.as_bytes(), at(100)), Err(TokenError::Expired));
    }

    #[test]
    fn only_this_secret_with_hs256_and_an_expiry_makes_a_token() {
        let claims = json!({"sub": "tenant:a:b", "exp": u64::MAX});
        assert_eq!(check(Algorithm::HS256, SECRET, claims.clone()), Ok("tenant:a:b".into()));
        assert_eq!(check(Algorithm::HS256, b"another", claims.clone()), Err(TokenError::Invalid));
        assert_eq!(check(Algorithm::HS512, SECRET, claims), Err(TokenError::Invalid));
        assert_eq!(check(Algorithm::HS256, SECRET, json!({"sub": "operator"})), Err(TokenError::Invalid));
    }

    #[test]
    fn no_tenant_can_take_the_empty_name_of_the_operator() {
        for sub in ["tenant:", "", "north", "operator:x"] {
            assert_eq!(check(Algorithm::HS256, SECRET, json!({"sub": sub, "exp": 200})), Err(TokenError::Subject));
        }
    }
}
