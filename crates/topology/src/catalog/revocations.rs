//! The tokens that have been revoked. They are in the catalog, as every gateway follows that, and hosts and backups keep it.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};

use super::Catalog;

/// A token may last for a century, so no revocation is ever dropped. Every change of the catalog carries them all.
const MAX_SUBJECTS: usize = 16_384;

/// For some subjects, the time up to which their tokens are void.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revocations {
    /// The version of the catalog that has brought the latest, or 0.
    pub version: u64,
    /// By subject, in milliseconds since 1970.
    until: BTreeMap<String, u64>,
}

/// A catalog has as many revocations as it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the tokens of {MAX_SUBJECTS} subjects have been revoked, and no more can be; change the secret or the provider's key"
)]
pub struct TooManyRevocations;

impl Revocations {
    /// Whether a subject's token is void. One that does not say when it was `issued` counts as older than any revocation.
    pub fn include(&self, subject: &impl ToString, issued: Option<SystemTime>) -> bool {
        let until = || self.until.get(&subject.to_string()).map(|&time| UNIX_EPOCH + Duration::from_millis(time));
        !self.until.is_empty() && until().is_some_and(|until| issued.is_none_or(|issued| issued <= until))
    }
}

impl Catalog {
    /// Voids the tokens that a subject has been issued so far. A clock that has gone back revives none.
    pub fn revoke(&self, subject: &str, now: SystemTime) -> Result<Catalog, TooManyRevocations> {
        let mut next = self.next();
        let revocations = Arc::make_mut(&mut next.revocations);
        let until = revocations.until.entry(subject.to_owned()).or_default();
        *until = (*until).max(now.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64);
        revocations.version = next.version;
        if revocations.until.len() > MAX_SUBJECTS { Err(TooManyRevocations) } else { Ok(next) }
    }
}
