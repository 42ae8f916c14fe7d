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
        Arc, Mutex,
        mpsc::{Receiver, SyncSender, sync_channel},
    },
    thread,
    time::{Duration, Instant, SystemTime},
};

use cutwater_api::{ErrorCode, Grant, TokenError};
use futures_util::future::join_all;
use prometheus::IntGauge;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use self::keys::{KeySet, Rejection};
use super::{metrics::Metrics, role_handle::RoleHandle};
use crate::{Issuer, Refusal, Request, Token};

/// The keys are fetched this often, so a key that the provider withdraws is refused after this long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);
/// The pause after a fetch that failed, unless a token needs one sooner.
const RETRY_INTERVAL: Duration = Duration::from_secs(15);
/// The least time between two fetches.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(2);
/// For so long, a set without keys is taken for a fault of the provider's. After that, it has withdrawn them all.
const EMPTY_SET_GRACE: Duration = Duration::from_secs(60);
/// How often the role is told the providers' time.
const CLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a request waits for a fetch. A connection's deadline for its first token is longer.
const MAX_WAIT: Duration = Duration::from_secs(5);

/// An identity provider whose tokens gateways accept, beside those that are signed with the cluster's secret.
/// A claim is given by its name, or by a JSON Pointer if that begins with `/`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IdentityProvider {
    /// What a token's `iss` must be.
    pub issuer: String,
    /// What a token's audience must be, or contain.
    pub audience: String,
    /// The claim that has that.
    pub audience_claim: String,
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

/// Verifies each token with the keys of the provider that it names, and by that one's settings. All HTTP threads share it.
pub(crate) struct Providers(Vec<OidcVerifier>);

impl Providers {
    /// Starts with the keys that were saved in `dir`, and starts the threads that keep them current.
    pub(crate) fn start(providers: &[IdentityProvider], dir: &Path, metrics: &Metrics) -> io::Result<Self> {
        let help = "Whether the last fetch of each identity provider's keys succeeded (1 or 0).";
        let (gauge, are_up) = (metrics.gauge("identity_provider_up", help), vec![false; providers.len()]);
        let are_up = Arc::new(Mutex::new(are_up));
        let start = |(index, provider): (usize, &IdentityProvider)| {
            let health = Health { gauge: gauge.clone(), are_up: are_up.clone(), index };
            OidcVerifier::start(provider.clone(), dir, health)
        };
        providers.iter().enumerate().map(start).collect::<Result<_, _>>().map(Providers)
    }

    /// What a token says, if it is valid.
    pub(crate) async fn verify(&self, token: &[u8]) -> Result<Token, Refusal> {
        let mut attempts = self.0.iter().map(|verifier| (verifier, verifier.verify_with_known_keys(token)));
        match attempts.find(|(_, verified)| *verified != Err(Rejection::Issuer)) {
            Some((verifier, verified)) => verifier.conclude(token, verified).await,
            None => Err(Refusal::new(ErrorCode::BadToken, Rejection::Issuer.to_string())),
        }
    }

    /// Keeps telling the role the time of the provider that is most ahead. So the cluster knows that, whichever gateway revokes.
    pub(crate) async fn report_clocks(self: Arc<Self>, role: RoleHandle) {
        loop {
            if let Some(time) = self.0.iter().filter_map(OidcVerifier::time).max() {
                role.call(Request::NoteClock(Issuer::Provider(Some(time)))).await;
            }
            sleep(CLOCK_INTERVAL).await;
        }
    }

    /// Asks each provider for its time.
    pub(crate) async fn read_clocks(&self) -> Vec<Issuer> {
        join_all(self.0.iter().map(OidcVerifier::read_clock)).await
    }
}

/// One provider's part in the metric of all.
struct Health {
    gauge: IntGauge,
    are_up: Arc<Mutex<Vec<bool>>>,
    index: usize,
}

impl Health {
    fn set(&self, is_up: bool) {
        let mut are_up = self.are_up.lock().expect("a panic ends the process");
        are_up[self.index] = is_up;
        self.gauge.set((!are_up.contains(&false)).into());
    }
}

/// Verifies the tokens of one provider.
struct OidcVerifier {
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
    fn start(provider: IdentityProvider, dir: &Path, health: Health) -> io::Result<Self> {
        let saved = fetch::saved_path(&provider, dir);
        let jwks = std::fs::read(&saved).unwrap_or_default();
        let keys = Arc::new(KeySet::parse(&jwks).unwrap_or_default());
        let (publisher, latest) = watch::channel(Latest { keys, began: Instant::now(), succeeded: false, clock: None });
        let (fetch_requests, requests) = sync_channel(1);
        let refresher = Refresher { provider: provider.clone(), saved, jwks, empty_since: None, publisher, health };
        super::spawn_thread("oidc", move || refresher.run(&requests))?;
        Ok(OidcVerifier { provider, latest, fetch_requests })
    }

    /// Goes on from what the known keys have made of a token.
    async fn conclude(&self, token: &[u8], mut verified: Result<Grant, Rejection>) -> Result<Token, Refusal> {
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
    async fn read_clock(&self) -> Issuer {
        if fetch::is_remote(&self.provider) {
            self.refresh().await;
        }
        self.issuer()
    }

    fn issuer(&self) -> Issuer {
        Issuer::Provider(self.time())
    }

    fn time(&self) -> Option<SystemTime> {
        self.latest.borrow().clock.map(|(time, came)| time + came.elapsed())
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
    /// Since when each set that has come was without keys.
    empty_since: Option<Instant>,
    publisher: watch::Sender<Latest>,
    health: Health,
}

impl Refresher {
    fn run(mut self, requests: &Receiver<()>) {
        let mut last_error = None;
        while !self.publisher.is_closed() {
            let began = Instant::now();
            let error = self.update().err();
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                let issuer = &self.provider.issuer;
                tracing::warn!(
                    issuer,
                    error,
                    "cannot fetch the identity provider's keys; those that are known stay in use"
                );
            }
            let succeeded = error.is_none();
            last_error = error;
            self.health.set(succeeded);
            self.publisher.send_modify(|latest| (latest.began, latest.succeeded) = (began, succeeded));
            thread::sleep(MIN_FETCH_INTERVAL);
            _ = requests.recv_timeout(if succeeded { REFRESH_INTERVAL } else { RETRY_INTERVAL });
        }
    }

    fn update(&mut self) -> Result<(), String> {
        let fetch::Document { text: jwks, date } = fetch::jwks(&self.provider)?;
        self.publisher.send_modify(|latest| latest.clock = date.map(|date| (date, Instant::now())).or(latest.clock));
        let keys = Arc::new(KeySet::parse(&jwks)?);
        self.empty_since = (keys.count() == 0).then(|| self.empty_since.unwrap_or_else(Instant::now));
        if self.empty_since.is_some_and(|since| since.elapsed() < EMPTY_SET_GRACE) {
            return Err("the JWKS has no public key for signatures".to_owned());
        }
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
