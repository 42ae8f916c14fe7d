//! Verifying a token against a provider's key set, by the rules of RFC 8725.
//!
//! The key decides the algorithm, and only asymmetric keys are used. So a token cannot choose `none`, or have a public key taken
//! for an HMAC secret. Keys and URLs in a token's own header are ignored.

use std::{
    sync::{Mutex, MutexGuard},
    time::SystemTime,
};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use cutwater_api::{Grant, TokenError};
use foldhash::HashMap;
use jsonwebtoken::{
    Algorithm, AlgorithmFamily, DecodingKey, Validation,
    dangerous::insecure_decode,
    errors::ErrorKind,
    jwk::{Jwk, KeyAlgorithm, KeyOperations, PublicKeyUse},
};
use serde::Deserialize;
use serde_json::Value;

use super::IdentityProvider;
use crate::token::UNKNOWN_PROVIDER_LEAD;

/// The cache is cleared when its tokens would come to more than this.
const CACHE_BYTES: usize = 16 << 20;

/// Why a token is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Rejection {
    #[error(
        "the token must be a JWT with `exp`, from the identity provider or signed HS256 with this cluster's secret"
    )]
    Invalid,
    #[error("the token's `alg` is {0}; this cluster takes RSA, ES256, ES384 and EdDSA")]
    Unsupported(String),
    #[error("the token's `iss` is no identity provider of this cluster")]
    Issuer,
    #[error("the token's `{0}` does not name this cluster")]
    Audience(String),
    #[error("the token's `{0}` must be a number of seconds")]
    Time(String),
    #[error("the token's `alg` is not that of the identity provider's key")]
    Algorithm,
    #[error("the token's key is not one of the identity provider's")]
    UnknownKey,
    #[error("the token's signature is wrong")]
    Signature,
    #[error("the token's `nbf` is in the future")]
    NotYetValid,
    #[error("the token's claim `{0}` names no subject: {error}", error = TokenError::Subject)]
    Subject(String),
    #[error("the token has expired")]
    Expired,
}

impl Rejection {
    /// Whether later keys might accept the token. A provider may put a new key under an old `kid`.
    pub(super) fn depends_on_keys(&self) -> bool {
        matches!(self, Rejection::UnknownKey | Rejection::Signature | Rejection::Algorithm)
    }
}

/// A provider's signing keys, and the tokens that they have verified. New keys start with an empty cache.
#[derive(Default)]
pub(super) struct KeySet {
    keys: Vec<Key>,
    cache: Mutex<Cache>,
}

struct Key {
    id: Option<String>,
    /// Without it, any algorithm of the key's family will do.
    algorithm: Option<KeyAlgorithm>,
    public: DecodingKey,
}

#[derive(Default)]
struct Cache {
    grants: HashMap<Box<[u8]>, Grant>,
    bytes: usize,
}

impl KeySet {
    /// Reads a JSON Web Key Set. Keys that are of unknown types or for other uses are skipped, as RFC 7517 asks.
    pub(super) fn parse(jwks: &[u8]) -> Result<KeySet, String> {
        #[derive(Deserialize)]
        struct Document {
            keys: Vec<Value>,
        }
        let Document { keys } = serde_json::from_slice(jwks).map_err(|error| format!("that is no JWKS: {error}"))?;
        Ok(KeySet { keys: keys.into_iter().filter_map(Key::parse).collect(), cache: Mutex::default() })
    }

    pub(super) fn count(&self) -> usize {
        self.keys.len()
    }

    /// What a token says, if it is valid at `now`. Its signature is checked once, and its expiry each time.
    pub(super) fn verify(
        &self,
        provider: &IdentityProvider,
        token: &[u8],
        now: SystemTime,
    ) -> Result<Grant, Rejection> {
        let cached = self.cache().grants.get(token).cloned();
        let grant = match cached {
            Some(grant) => grant,
            None => {
                let grant = grant(provider, &self.decode(provider, token)?, now)?;
                self.cache().insert(token, grant.clone());
                grant
            }
        };
        if now < grant.expires { Ok(grant) } else { Err(Rejection::Expired) }
    }

    /// The claims of a token whose signature, issuer and audience are right.
    fn decode(&self, provider: &IdentityProvider, token: &[u8]) -> Result<Value, Rejection> {
        // What is not verified yet is used only to choose a key, and to refuse.
        let unverified = insecure_decode::<Value>(token).map_err(|_| why_unreadable(token))?;
        let (algorithm, id) = (unverified.header.alg, unverified.header.kid);
        if algorithm.family() == AlgorithmFamily::Hmac {
            return Err(Rejection::Invalid);
        } else if unverified.claims["iss"] != provider.issuer {
            return Err(Rejection::Issuer);
        }
        let mut rejection = Rejection::UnknownKey;
        for key in self.keys.iter().filter(|key| id.is_none() || key.id.is_none() || key.id == id) {
            match key.decode(provider, token, algorithm) {
                // Unless the token names this very key, its own may be another, or one that is not known yet.
                Err(Rejection::Algorithm | Rejection::Signature) if id.is_none() || key.id.is_none() => {}
                Err(mismatch @ (Rejection::Algorithm | Rejection::Signature)) => rejection = mismatch,
                outcome => return outcome,
            }
        }
        Err(rejection)
    }

    fn cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().expect("a panic ends the process")
    }
}

impl Key {
    fn parse(mut jwk: Value) -> Option<Key> {
        normalize(&mut jwk);
        let jwk: Jwk = serde_json::from_value(jwk).ok()?;
        let public = DecodingKey::from_jwk(&jwk).ok().filter(|key| key.family() != AlgorithmFamily::Hmac)?;
        let signs = jwk.common.public_key_use.is_none_or(|purpose| purpose == PublicKeyUse::Signature);
        let verifies = jwk.common.key_operations.is_none_or(|operations| operations.contains(&KeyOperations::Verify));
        (signs && verifies).then_some(Key { id: jwk.common.key_id, algorithm: jwk.common.key_algorithm, public })
    }

    fn decode(&self, provider: &IdentityProvider, token: &[u8], algorithm: Algorithm) -> Result<Value, Rejection> {
        if algorithm.family() != self.public.family() || self.algorithm.is_some_and(|own| own != algorithm.into()) {
            return Err(Rejection::Algorithm);
        }
        let mut validation = Validation::new(algorithm);
        validation.set_required_spec_claims(&["iss"]);
        validation.set_issuer(&[&provider.issuer]);
        validation.validate_aud = false;
        (validation.validate_exp, validation.validate_nbf, validation.leeway) =
            (false, true, UNKNOWN_PROVIDER_LEAD.as_secs());
        let decoded = jsonwebtoken::decode(token, &self.public, &validation).map_err(|error| match error.kind() {
            ErrorKind::InvalidSignature => Rejection::Signature,
            ErrorKind::InvalidClaimFormat(claim) => Rejection::Time(claim.clone()),
            ErrorKind::ImmatureSignature => Rejection::NotYetValid,
            _ => Rejection::Invalid,
        })?;
        let is_named = match claim(&decoded.claims, &provider.audience_claim) {
            Value::Array(all) => all.iter().all(Value::is_string) && all.iter().any(|one| *one == provider.audience),
            one => *one == provider.audience,
        };
        if is_named { Ok(decoded.claims) } else { Err(Rejection::Audience(provider.audience_claim.clone())) }
    }
}

/// The library cannot read a token whose algorithm it lacks.
fn why_unreadable(token: &[u8]) -> Rejection {
    let algorithm = || {
        let header = BASE64_URL_SAFE_NO_PAD.decode(token.split(|&byte| byte == b'.').next()?).ok()?;
        let header: Value = serde_json::from_slice(&header).ok()?;
        ["ES512", "ES256K", "Ed25519", "Ed448"].into_iter().find(|&name| header["alg"] == name)
    };
    algorithm().map_or(Rejection::Invalid, |name| Rejection::Unsupported(name.to_owned()))
}

/// The claim of that name, or at that JSON Pointer. One that is missing is `null`.
fn claim<'a>(claims: &'a Value, name: &str) -> &'a Value {
    if name.starts_with('/') { claims.pointer(name).unwrap_or(&Value::Null) } else { &claims[name] }
}

/// The text of the subject's claim. Only a pointer takes a whole number, or a list of one, as well.
fn subject_text(value: &Value, is_pointer: bool) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        Value::Number(number) if is_pointer && !number.is_f64() => Some(number.to_string()),
        Value::Array(list) if is_pointer && list.len() == 1 => subject_text(&list[0], is_pointer),
        _ => None,
    }
}

/// Takes away what RFC 7518 forbids and providers write all the same: padding, and the zeros before an RSA key's numbers.
fn normalize(jwk: &mut Value) {
    for member in ["n", "e", "x", "y"] {
        if let Some(Value::String(text)) = jwk.get_mut(member)
            && let Ok(bytes) = BASE64_URL_SAFE_NO_PAD.decode(text.trim_end_matches('='))
        {
            let zeros = bytes.iter().take_while(|&&byte| byte == 0 && matches!(member, "n" | "e")).count();
            *text = BASE64_URL_SAFE_NO_PAD.encode(&bytes[zeros..]);
        }
    }
}

impl Cache {
    fn insert(&mut self, token: &[u8], grant: Grant) {
        if self.bytes + token.len() > CACHE_BYTES {
            *self = Cache::default();
        }
        self.bytes += token.len();
        self.grants.insert(token.into(), grant);
    }
}

/// What verified claims grant.
fn grant(provider: &IdentityProvider, claims: &Value, now: SystemTime) -> Result<Grant, Rejection> {
    let IdentityProvider { subject_claim, subject_prefix, subscription_claim, .. } = provider;
    let subject = subject_text(claim(claims, subject_claim), subject_claim.starts_with('/'));
    let subject = subject.and_then(|value| format!("{subject_prefix}{value}").parse().ok());
    let subject = subject.ok_or_else(|| Rejection::Subject(subject_claim.clone()))?;
    let exp = claims["exp"].as_f64().ok_or_else(|| Rejection::Time("exp".to_owned()))?;
    // Providers send `null` for an attribute that is not set, and an object is about something else, such as a customer's plan.
    // Any other value that is no name grants nothing.
    let subscription = Some(claim(claims, subscription_claim)).filter(|name| !name.is_null() && !name.is_object());
    let subscription = subscription.map(|name| name.as_str().unwrap_or_default().into());
    Ok(Grant {
        subscription,
        user: claims["sub"].as_str().map(Into::into),
        ..Grant::new(subject, claims["iat"].as_f64(), exp, now)
    })
}

#[cfg(test)]
mod tests {
    use std::{
        sync::Arc,
        time::{Duration, Instant, UNIX_EPOCH},
    };

    use jsonwebtoken::{EncodingKey, Header, encode, get_current_timestamp};
    use serde_json::json;
    use tokio::sync::watch;

    use super::*;
    use crate::http::{
        metrics::Metrics,
        oidc::{EMPTY_SET_GRACE, Health, Latest, Providers, Refresher},
    };

    fn provider(subject_prefix: &str) -> IdentityProvider {
        IdentityProvider {
            issuer: "https://id.example.com".into(),
            audience: "cutwater".into(),
            audience_claim: "aud".into(),
            subject_claim: "role".into(),
            subject_prefix: subject_prefix.into(),
            subscription_claim: "subscription".into(),
            jwks: None,
        }
    }

    /// A new private key, and its public key as a JWK.
    fn key_pair(id: &str) -> (EncodingKey, Value) {
        let pair = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let private = EncodingKey::from_ec_der(&pair.serialize_der());
        let mut jwk = json!(Jwk::from_encoding_key(&private, Algorithm::ES256).unwrap());
        jwk["kid"] = id.into();
        (private, jwk)
    }

    fn key_set(keys: &[&Value]) -> KeySet {
        KeySet::parse(json!({"keys": keys}).to_string().as_bytes()).unwrap()
    }

    /// A token that is valid until second 200, but for the changes to its claims. A null removes one.
    fn token(key: &EncodingKey, algorithm: Algorithm, id: Option<&str>, changes: Value) -> String {
        let mut claims = json!({"iss": "https://id.example.com", "aud": "cutwater", "role": "operator", "exp": 200});
        let members = claims.as_object_mut().unwrap();
        members.extend(changes.as_object().unwrap().clone());
        members.retain(|_, value| !value.is_null());
        encode(&Header { kid: id.map(Into::into), ..Header::new(algorithm) }, &claims, key).unwrap()
    }

    fn check_at(keys: &KeySet, prefix: &str, token: &str, second: u64) -> Result<String, Rejection> {
        let grant = keys.verify(&provider(prefix), token.as_bytes(), UNIX_EPOCH + Duration::from_secs(second))?;
        Ok(grant.subject.to_string())
    }

    fn check(keys: &KeySet, token: &str) -> Result<String, Rejection> {
        check_at(keys, "", token, 100)
    }

    #[test]
    fn the_issuer_the_audience_the_times_and_the_subject_must_all_be_right() {
        let (private, public) = key_pair("a");
        let no_subject = Err(Rejection::Subject("role".into()));
        for (changes, expected) in [
            (json!({}), Ok("operator".to_owned())),
            (json!({"aud": ["other", "cutwater"], "role": "tenant:acme"}), Ok("tenant:acme".into())),
            (json!({"nbf": get_current_timestamp() + 30}), Ok("operator".into())),
            (json!({"iss": "https://id.example.com/"}), Err(Rejection::Issuer)),
            (json!({"iss": null}), Err(Rejection::Issuer)),
            (json!({"aud": "other"}), Err(Rejection::Audience("aud".into()))),
            (json!({"aud": []}), Err(Rejection::Audience("aud".into()))),
            (json!({"aud": null}), Err(Rejection::Audience("aud".into()))),
            (json!({"exp": 100}), Err(Rejection::Expired)),
            (json!({"exp": null}), Err(Rejection::Time("exp".into()))),
            (json!({"nbf": "soon"}), Err(Rejection::Time("nbf".into()))),
            (json!({"aud": ["cutwater", 5]}), Err(Rejection::Audience("aud".into()))),
            (json!({"aud": null, "client_id": "cutwater"}), Err(Rejection::Audience("aud".into()))),
            (json!({"nbf": get_current_timestamp() + 3600}), Err(Rejection::NotYetValid)),
            (json!({"role": null, "sub": "operator"}), no_subject.clone()),
            (json!({"role": ["operator"]}), no_subject.clone()),
            (json!({"role": "acme"}), no_subject),
        ] {
            let token = token(&private, Algorithm::ES256, Some("a"), changes.clone());
            assert_eq!(check(&key_set(&[&public]), &token), expected, "{changes}");
        }
    }

    #[test]
    fn with_a_prefix_the_provider_names_only_tenants_and_a_cached_token_still_expires() {
        let (private, public) = key_pair("a");
        let (keys, token) = (key_set(&[&public]), |changes| token(&private, Algorithm::ES256, Some("a"), changes));
        let operator = token(json!({}));
        assert_eq!(check_at(&keys, "tenant:", &operator, 199), Ok("tenant:operator".into()));
        assert_eq!(check_at(&keys, "tenant:", &operator, 200), Err(Rejection::Expired));
        assert!(check_at(&keys, "tenant:", &token(json!({"role": ""})), 100).is_err());
    }

    #[test]
    fn a_pointer_reaches_into_objects_and_takes_a_number_or_a_list_of_one() {
        let (private, public) = key_pair("a");
        let [audience_claim, subject_claim, subscription_claim] =
            ["client_id", "/org/id", "/org/reads"].map(Into::into);
        let provider = IdentityProvider { audience_claim, subject_claim, subscription_claim, ..provider("tenant:") };
        let grant = |client: &str, id: Value| {
            let claims = json!({"client_id": client, "org": {"id": id, "reads": "s"}});
            let token = token(&private, Algorithm::ES256, Some("a"), claims);
            let grant = key_set(&[&public]).verify(&provider, token.as_bytes(), UNIX_EPOCH)?;
            Ok(format!("{} {}", grant.subject, grant.subscription.unwrap()))
        };
        for id in [json!("7"), json!(7), json!(["7"]), json!([7])] {
            assert_eq!(grant("cutwater", id), Ok("tenant:7 s".to_owned()));
        }
        for id in [json!(null), json!(7.0), json!(true), json!([]), json!([7, 8]), json!({"id": 7})] {
            assert_eq!(grant("cutwater", id), Err(Rejection::Subject("/org/id".into())));
        }
        assert_eq!(grant("other", json!(7)), Err(Rejection::Audience("client_id".into())));
    }

    #[test]
    fn only_the_providers_own_keys_sign_a_token() {
        let [(_, first), (private, second), (forger, _)] = ["a", "b", "c"].map(key_pair);
        let keys = key_set(&[&first, &json!({"kty": "new"}), &second]);
        let signed = |key, id| check(&keys, &token(key, Algorithm::ES256, id, json!({}))).err();
        assert_eq!([signed(&private, Some("b")), signed(&private, None)], [None, None]);
        assert_eq!(signed(&private, Some("a")), Some(Rejection::Signature));
        assert_eq!(signed(&forger, Some("b")), Some(Rejection::Signature));
        assert_eq!(signed(&forger, Some("c")), Some(Rejection::UnknownKey));
        assert_eq!(signed(&forger, None), Some(Rejection::UnknownKey));
    }

    #[test]
    fn a_key_is_used_only_for_its_own_algorithm_and_purpose() {
        let [(private, public), (_, other)] = ["a", "b"].map(key_pair);
        let signed = token(&private, Algorithm::ES256, Some("a"), json!({}));
        for (member, value, expected) in [("alg", "ES384", Rejection::Algorithm), ("use", "enc", Rejection::UnknownKey)]
        {
            let mut public = public.clone();
            public[member] = value.into();
            assert_eq!(check(&key_set(&[&public, &other]), &signed), Err(expected));
        }
        // The header {"alg":"none"}.
        let unsigned = format!("eyJhbGciOiJub25lIn0.{}.", signed.split('.').nth(1).unwrap());
        assert_eq!(check(&key_set(&[&public]), &unsigned), Err(Rejection::Invalid));
    }

    #[test]
    fn a_key_that_lists_its_operations_must_have_verify_among_them() {
        let (private, mut public) = key_pair("a");
        let signed = token(&private, Algorithm::ES256, Some("a"), json!({}));
        for (operations, expected) in [(json!(["encrypt"]), Some(Rejection::UnknownKey)), (json!(["verify"]), None)] {
            public["key_ops"] = operations;
            assert_eq!(check(&key_set(&[&public]), &signed).err(), expected);
        }
    }

    #[tokio::test]
    async fn a_new_key_under_an_old_id_works_from_its_first_token_on() {
        let dir = tempfile::tempdir().unwrap();
        let jwks = dir.path().join("published.json");
        let provider = IdentityProvider { jwks: Some(jwks.display().to_string()), ..provider("") };
        let verifier = Providers::start(&[provider], dir.path(), &Metrics::new()).unwrap();
        for (private, public) in ["a", "a"].map(key_pair) {
            std::fs::write(&jwks, json!({"keys": [public]}).to_string()).unwrap();
            let signed = token(&private, Algorithm::ES256, Some("a"), json!({"exp": u32::MAX}));
            verifier.verify(signed.as_bytes()).await.unwrap();
        }
    }

    #[test]
    fn an_empty_set_withdraws_the_keys_only_once_it_has_lasted() {
        let dir = tempfile::tempdir().unwrap();
        let [jwks, saved] = ["published.json", "saved.json"].map(|name| dir.path().join(name));
        let provider = IdentityProvider { jwks: Some(jwks.display().to_string()), ..provider("") };
        let began = Instant::now();
        let (publisher, latest) = watch::channel(Latest { keys: Arc::default(), began, succeeded: false, clock: None });
        let health = Health { gauge: Metrics::new().gauge("up", "Up."), are_up: Arc::default(), index: 0 };
        let mut refresher = Refresher { provider, saved, jwks: Vec::new(), empty_since: None, publisher, health };
        let mut fetch = |keys: Value, has_lasted: bool| {
            std::fs::write(&jwks, json!({"keys": keys}).to_string()).unwrap();
            refresher.empty_since.iter_mut().filter(|_| has_lasted).for_each(|since| *since -= EMPTY_SET_GRACE);
            (refresher.update().is_ok(), latest.borrow().keys.count())
        };
        assert_eq!(fetch(json!([key_pair("a").1]), false), (true, 1));
        assert_eq!([fetch(json!([]), false), fetch(json!([{"kty": "new"}]), false)], [(false, 1); 2]);
        assert_eq!(fetch(json!([]), true), (true, 0));
        assert_eq!([fetch(json!([key_pair("b").1]), false), fetch(json!([]), false)], [(true, 1), (false, 1)]);
    }

    #[test]
    fn nothing_that_a_provider_publishes_is_an_hmac_secret() {
        let (_, mut public) = key_pair("a");
        public.as_object_mut().unwrap().remove("alg");
        // The bytes of "secret".
        let keys = key_set(&[&public, &json!({"kty": "oct", "kid": "a", "k": "c2VjcmV0"})]);
        for secret in [keys.keys[0].public.try_get_as_bytes().unwrap(), public.to_string().as_bytes(), b"secret"] {
            let forged = token(&EncodingKey::from_secret(secret).unwrap(), Algorithm::HS256, Some("a"), json!({}));
            assert_eq!(check(&keys, &forged), Err(Rejection::Invalid));
        }
    }
}
