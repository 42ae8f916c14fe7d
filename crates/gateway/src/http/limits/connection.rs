//! The caps on connections: one for the gateway, and one for each subject.
//!
//! A full gateway refuses new connections and keeps those that it has. A connection counts against the subject of its latest
//! valid token, as a proxy may carry several subjects' requests on it. The listener closes one that has had none for a while.

use std::{
    net::IpAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant, SystemTime},
};

use cutwater_api::Subject;
use prometheus::IntGauge;
use tokio::sync::OwnedSemaphorePermit;

use super::{Account, Accounts, Window};
use crate::{
    Refusal,
    http::{extract::Expiry, metrics::Metrics, redirects::RedirectState},
};

/// The log is told no more often than this that the gateway is full.
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// A connection's buffer grows with the longest head or body that it has read, and never shrinks. This much is free.
const FREE_BUFFER_BYTES: usize = 16 << 10;

/// Keeps a gateway's connections within its capacity.
pub(crate) struct ConnectionLimiter {
    accounts: Arc<Accounts>,
    metrics: Arc<Metrics>,
    warned: Option<Instant>,
}

impl ConnectionLimiter {
    pub(crate) fn new(accounts: Arc<Accounts>, metrics: Arc<Metrics>) -> Self {
        metrics.max_connections.set(accounts.max_connections() as i64);
        ConnectionLimiter { accounts, metrics, warned: None }
    }

    /// How many connections are open.
    pub(crate) fn open(&self) -> usize {
        self.metrics.connections.get() as usize
    }

    /// Counts one more connection until it is dropped, unless the gateway is full.
    pub(crate) fn admit(&mut self, peer: IpAddr, redirects: RedirectState) -> Option<Connection> {
        let most = self.accounts.max_connections();
        self.metrics.max_connections.set(most as i64);
        if self.open() >= most {
            self.metrics.count_refusal("gateway_connections");
            if self.warned.is_none_or(|warned| warned.elapsed() >= WARNING_INTERVAL) {
                self.warned = Some(Instant::now());
                tracing::warn!(
                    open = self.open(),
                    "full, so refusing connections; add gateways, or allow more open files"
                );
            }
            return None;
        }
        self.metrics.connections.inc();
        Some(Connection { peer, redirects, owner: Mutex::default(), open: self.metrics.connections.clone() })
    }
}

/// A client's connection, which each of its requests carries as an extension.
pub(crate) struct Connection {
    pub(crate) peer: IpAddr,
    pub(crate) redirects: RedirectState,
    /// Only the connection's own task takes the lock.
    owner: Mutex<Option<Owner>>,
    open: IntGauge,
}

/// The account that a connection counts against, by its latest valid token.
struct Owner {
    account: Arc<Account>,
    expiry: Expiry,
    _permit: OwnedSemaphorePermit,
    grown_buffer: Option<Window>,
}

impl Connection {
    /// Counts it against a subject that has shown a valid token. If it does already, nothing shared is looked up.
    pub(crate) fn authenticate(
        &self,
        subject: &Subject,
        expiry: Expiry,
        accounts: &Accounts,
    ) -> Result<Arc<Account>, Refusal> {
        let mut owner = self.owner();
        if let Some(owner) = owner.as_mut().filter(|owner| owner.account.subject == *subject) {
            owner.expiry = expiry;
            return Ok(owner.account.clone());
        }
        let account = accounts.get(subject);
        *owner =
            Some(Owner { account: account.clone(), expiry, _permit: account.admit_connection()?, grown_buffer: None });
        Ok(account)
    }

    /// It has read a head or a body of this length. If its buffer has grown for that, a tenant pays until it is closed.
    pub(crate) fn count_buffer(&self, bytes: usize) -> Result<(), Refusal> {
        if bytes > FREE_BUFFER_BYTES
            && let Some(Owner { account, grown_buffer: grown @ None, .. }) = &mut *self.owner()
            && matches!(account.subject, Subject::Tenant(_))
        {
            *grown = Some(account.admit_grown_buffer()?);
        }
        Ok(())
    }

    /// That of its latest valid token.
    pub(crate) fn expiry(&self) -> Option<Expiry> {
        self.owner().as_ref().map(|owner| owner.expiry.clone())
    }

    /// When that token expires.
    pub(crate) fn expires(&self) -> Option<SystemTime> {
        self.owner().as_ref().map(|owner| owner.expiry.at)
    }

    /// Has that token expire now, if it has been revoked.
    pub(crate) fn expire_if_revoked(&self) {
        if let Some(Owner { expiry, .. }) = self.owner().as_mut().filter(|owner| owner.expiry.is_revoked()) {
            expiry.at = expiry.at.min(SystemTime::now());
        }
    }

    fn owner(&self) -> MutexGuard<'_, Option<Owner>> {
        self.owner.lock().expect("a panic ends the process")
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.open.dec();
    }
}
