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
    /// How far ahead the tokens of identity providers are served, and so how far a revocation must reach.
    #[serde(default)]
    pub provider_lead: Option<ProviderLead>,
}

/// That a provider's clock has been found to be ahead of the cluster's. All is in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProviderLead {
    /// By so much.
    pub ahead: u64,
    /// Up to this time of the cluster's. It is renewed if the clock still is, so one that has been corrected locks nobody out for good.
    pub until: u64,
}

impl ProviderLead {
    /// The latest time of the provider's for which it vouches, at this time of the cluster's.
    pub fn reach(self, now: u64) -> u64 {
        now.min(self.until) + self.ahead
    }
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
        let leads = self.revocations.provider_lead.into_iter().chain(other.provider_lead);
        Arc::make_mut(&mut self.revocations).provider_lead = leads.max_by_key(|lead| lead.reach(u64::MAX));
        for subject in other.until.keys() {
            let revoked = other.of(subject).expect("one of its subjects");
            Arc::make_mut(&mut self.revocations).add(subject, revoked, self.version);
        }
    }

    /// Has a provider's tokens served further ahead. It needs no fence: a gateway that lacks it serves fewer.
    pub fn with_provider_lead(&self, lead: ProviderLead) -> Catalog {
        let mut next = self.next();
        Arc::make_mut(&mut next.revocations).provider_lead = Some(lead);
        next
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
