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
    fn add(&mut self, subject: &str, until: u64, version: u64) {
        let known = self.until.entry(subject.to_owned()).or_default();
        (*known, self.version) = (until.max(*known), version);
    }

    /// Whether a subject's token is void. One that does not say when it was `issued` counts as older than any revocation.
    pub fn include(&self, subject: &impl ToString, issued: Option<SystemTime>) -> bool {
        !self.until.is_empty() && self.until(subject).is_some_and(|until| issued.is_none_or(|issued| issued <= until))
    }

    /// The time of issue up to which a subject's tokens are void.
    pub fn until(&self, subject: &impl ToString) -> Option<SystemTime> {
        self.until.get(&subject.to_string()).map(|&time| UNIX_EPOCH + Duration::from_millis(time))
    }
}

impl Catalog {
    /// Voids the tokens that another catalog does too, as a part of this version.
    pub fn add_revocations(&mut self, other: &Revocations) {
        for (subject, &until) in &other.until {
            Arc::make_mut(&mut self.revocations).add(subject, until, self.version);
        }
    }

    /// Voids the tokens that a subject has been issued up to a time. A clock that has gone back revives none.
    pub fn revoke(&self, subject: &str, until: SystemTime) -> Result<Catalog, TooManyRevocations> {
        let mut next = self.next();
        let revocations = Arc::make_mut(&mut next.revocations);
        revocations.add(subject, until.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64, next.version);
        if revocations.until.len() > MAX_SUBJECTS { Err(TooManyRevocations) } else { Ok(next) }
    }
}
