//! The tokens that have been revoked. They are in the catalog, as every gateway follows that, and hosts and backups keep it.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::Catalog;

/// A token may last for a century, so no revocation is ever dropped. Every change of the catalog carries them all.
const MAX_SUBJECTS: usize = 16_384;

/// For some subjects, which of their tokens are void.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revocations {
    /// The version of the catalog that has brought the latest, or 0.
    pub version: u64,
    /// By subject, in milliseconds since 1970.
    until: BTreeMap<String, u64>,
    /// Likewise, where it is later.
    #[serde(default)]
    provider_until: BTreeMap<String, u64>,
}

/// The times of issue up to which a subject's tokens are void, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revoked {
    /// For those that are signed with the secret. Each revocation raises it, whatever the clocks say, so it also serves as the
    /// subject's *generation*. A mere count would be used again after a restore.
    pub until: u64,
    /// For those of an identity provider, whose clock may be ahead.
    pub provider_until: u64,
}

/// A catalog has as many revocations as it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the tokens of {MAX_SUBJECTS} subjects have been revoked, and no more can be; change the secret or the provider's key"
)]
pub struct TooManyRevocations;

impl Revocations {
    fn add(&mut self, subject: &str, Revoked { until, provider_until }: Revoked, version: u64) {
        let known = self.of(&subject).unwrap_or(Revoked { until, provider_until });
        let (until, provider_until) = (until.max(known.until), provider_until.max(known.provider_until));
        self.until.insert(subject.to_owned(), until);
        if provider_until > until {
            self.provider_until.insert(subject.to_owned(), provider_until);
        } else {
            self.provider_until.remove(subject);
        }
        self.version = version;
    }

    /// What has been revoked of a subject's tokens.
    pub fn of(&self, subject: &impl ToString) -> Option<Revoked> {
        let subject = (!self.until.is_empty()).then(|| subject.to_string())?;
        let until = *self.until.get(&subject)?;
        Some(Revoked { until, provider_until: self.provider_until.get(&subject).copied().unwrap_or(until) })
    }
}

impl Catalog {
    /// Voids the tokens that another catalog does too, as a part of this version.
    pub fn add_revocations(&mut self, other: &Revocations) {
        for subject in other.until.keys() {
            let revoked = other.of(subject).expect("one of its subjects");
            Arc::make_mut(&mut self.revocations).add(subject, revoked, self.version);
        }
    }

    /// Begins a subject's next generation, and voids what it has been issued up to some times. A clock that has gone back revives none.
    pub fn revoke(&self, subject: &str, revoked: Revoked) -> Result<Catalog, TooManyRevocations> {
        let until = revoked.until.max(self.revocations.of(&subject).map_or(0, |known| known.until) + 1);
        let mut next = self.next();
        let revocations = Arc::make_mut(&mut next.revocations);
        revocations.add(subject, Revoked { until, ..revoked }, next.version);
        if revocations.until.len() > MAX_SUBJECTS { Err(TooManyRevocations) } else { Ok(next) }
    }
}
