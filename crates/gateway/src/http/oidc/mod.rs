//! Tokens from an identity provider: JWTs that are verified with its public keys (OpenID Connect Discovery 1.0, RFC 7517).
//!
//! A background thread fetches the keys at the start, every few minutes, and when a token fits none that is known. So the
//! provider may rotate them. A failed fetch changes nothing, and the last keys are also kept on disk: a provider that is down
//! stops no token whose key is known, even at a gateway that restarts meanwhile.
//!
//! A request waits for the provider only if its token has the right issuer and fits no known key. However many of those come,
//! the provider is asked once in [`MIN_FETCH_INTERVAL`] at most.
//!
//! The `Date` of each response shows the provider's clock, by which its tokens are revoked.

mod fetch;
mod keys;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use cutwater_api::{ErrorCode, Grant, TokenError};
use prometheus::IntGauge;
use tokio::{sync::watch, time::timeout};

use self::keys::{KeySet, Rejection};
use super::metrics::Metrics;
use crate::{Issuer, Refusal, Token};

/// The keys are fetched this often, so a key that the provider withdraws is refused after this long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);
/// The pause after a fetch that failed, unless a token needs one sooner.
const RETRY_INTERVAL: Duration = Duration::from_secs(15);
/// The least time between two fetches.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(2);
/// How long a request waits for a fetch. A connection's deadline for its first token is longer.
const MAX_WAIT: Duration = Duration::from_secs(5);

/// An identity provider whose tokens gateways accept, beside those that are signed with the cluster's secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdentityProvider {
    /// What a token's `iss` must be.
    pub issuer: String,
    /// What a token's `aud` must be, or contain.
    pub audience: String,
    /// The claim that names the subject.
    pub subject_claim: String,
    /// What is put before that claim's value. With `tenant:`, the provider can name only tenants.
    pub subject_prefix: String,
    /// The claim that confines a token to one subscription.
    pub subscription_claim: String,
    /// The URL or the file of its JSON Web Key Set. Without it, the issuer's discovery document says where that is.
    pub jwks: Option<String>,
}

impl IdentityProvider {
    /// Finds out whether the settings can be used, so that a supervisor can refuse before any node starts. It does not ask
    /// the provider, which may be down.
    pub fn check(&self) -> io::Result<()> {
        fetch::check(self).map_err(io::Error::other)
    }
}

/// Verifies the tokens of one provider. All HTTP threads share it.
pub(crate) struct OidcVerifier {
    provider: IdentityProvider,
    latest: watch::Receiver<Latest>,
    fetch_requests: SyncSender<()>,
}

/// The keys, as of the last fetch.
struct Latest {
    keys: Arc<KeySet>,
    /// When that fetch began.
    began: Instant,
    succeeded: bool,
    /// The provider's time by the last response that had one, and when that came.
    clock: Option<(SystemTime, Instant)>,
}

impl OidcVerifier {
    /// Starts with the keys that were saved in `dir`, and starts the thread that keeps them current.
    pub(crate) fn start(provider: IdentityProvider, dir: &Path, metrics: &Metrics) -> io::Result<Self> {
        let saved = fetch::saved_path(&provider, dir);
        let jwks = std::fs::read(&saved).unwrap_or_default();
        let keys = Arc::new(KeySet::parse(&jwks).unwrap_or_default());
        let (publisher, latest) = watch::channel(Latest { keys, began: Instant::now(), succeeded: false, clock: None });
        let (fetch_requests, requests) = sync_channel(1);
        let help = "Whether the last fetch of the identity provider's keys succeeded (1 or 0).";
        let is_up = metrics.gauge("identity_provider_up", help);
        let refresher = Refresher { provider: provider.clone(), saved, jwks, publisher, is_up };
        super::spawn_thread("oidc", move || refresher.run(&requests))?;
        Ok(OidcVerifier { provider, latest, fetch_requests })
    }

    /// What a token says, if it is valid.
    pub(crate) async fn verify(&self, token: &[u8]) -> Result<Token, Refusal> {
        let mut verified = self.verify_with_known_keys(token);
        if verified.as_ref().is_err_and(Rejection::depends_on_keys) {
            let is_current = self.refresh().await;
            verified = self.verify_with_known_keys(token);
            if verified == Err(Rejection::UnknownKey) && !is_current {
                let detail =
                    "the token's key is not known, and the identity provider cannot be reached; try again later";
                return Err(Refusal::new(ErrorCode::Unavailable, detail));
            }
        }
        verified.map(|grant| Token { grant, issuer: self.issuer() }).map_err(|rejection| match rejection {
            Rejection::Expired => TokenError::Expired.into(),
            other => Refusal::new(ErrorCode::BadToken, other.to_string()),
        })
    }

    /// Asks the provider for its time. If it does not answer, its clock is taken to have run on since it last did.
    pub(crate) async fn read_clock(&self) -> Issuer {
        if fetch::is_remote(&self.provider) {
            self.refresh().await;
        }
        self.issuer()
    }

    fn issuer(&self) -> Issuer {
        Issuer::Provider(self.latest.borrow().clock.map(|(time, came)| time + came.elapsed()))
    }

    fn verify_with_known_keys(&self, token: &[u8]) -> Result<Grant, Rejection> {
        let keys = self.latest.borrow().keys.clone();
        keys.verify(&self.provider, token, SystemTime::now())
    }

    /// Waits for a fetch that begins after this call, and says whether it succeeded in time.
    async fn refresh(&self) -> bool {
        let (asked, mut latest) = (Instant::now(), self.latest.clone());
        // If the channel is full, such a fetch has been asked for already.
        _ = self.fetch_requests.try_send(());
        let fetched = timeout(MAX_WAIT, latest.wait_for(|latest| latest.began >= asked)).await;
        matches!(fetched, Ok(Ok(latest)) if latest.succeeded)
    }
}

/// The state of the thread that fetches the keys.
struct Refresher {
    provider: IdentityProvider,
    /// The file with a copy of `jwks`.
    saved: PathBuf,
    /// The text of the keys that are in use.
    jwks: Vec<u8>,
    publisher: watch::Sender<Latest>,
    is_up: IntGauge,
}

impl Refresher {
    fn run(mut self, requests: &Receiver<()>) {
        let mut last_error = None;
        while !self.publisher.is_closed() {
            let began = Instant::now();
            let error = self.update().err();
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!(error, "cannot fetch the identity provider's keys; those that are known stay in use");
            }
            let succeeded = error.is_none();
            last_error = error;
            self.is_up.set(succeeded.into());
            self.publisher.send_modify(|latest| (latest.began, latest.succeeded) = (began, succeeded));
            thread::sleep(MIN_FETCH_INTERVAL);
            _ = requests.recv_timeout(if succeeded { REFRESH_INTERVAL } else { RETRY_INTERVAL });
        }
    }

    fn update(&mut self) -> Result<(), String> {
        let fetch::Document { text: jwks, date } = fetch::jwks(&self.provider)?;
        self.publisher.send_modify(|latest| latest.clock = date.map(|date| (date, Instant::now())).or(latest.clock));
        let keys = Arc::new(KeySet::parse(&jwks)?);
        if jwks != self.jwks {
            tracing::info!(keys = keys.count(), "the identity provider has new keys");
            if let Err(error) = fetch::save(&self.saved, &jwks) {
                tracing::warn!(%error, "cannot save the identity provider's keys");
            }
            self.publisher.send_modify(|latest| latest.keys = keys);
            self.jwks = jwks;
        }
        Ok(())
    }
}
