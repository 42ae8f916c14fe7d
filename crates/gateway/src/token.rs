//! Whether a token has been revoked.
//!
//! One that names its subject's generation is void once a later one has begun, and no clock has a say. Any other can only be judged by
//! its time of issue. A revocation then reaches as far ahead as the issuer's clock may be, and a token that is further ahead is
//! not served. Nor is one whose generation lies beyond the next. So whatever could be served before a revocation is void after it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cutwater_api::{ErrorCode, Grant, TokenError};
use cutwater_topology::{Revocations, Revoked};

use crate::Refusal;

/// How far an issuer's clock may be ahead of what is known of it.
const LEAD: Duration = Duration::from_secs(4);
/// How far an identity provider's may be ahead of the cluster's, if it has not told its time.
pub(crate) const UNKNOWN_PROVIDER_LEAD: Duration = Duration::from_secs(60);
/// And if it has. A revocation locks a subject out for so long, should that clock then be corrected.
const LONGEST_PROVIDER_LEAD: Duration = Duration::from_hours(24);
/// How far a generation may be ahead of all that a gateway knows, and yet be of a revocation that it has not heard of.
const LONGEST_GENERATION_LEAD: Duration = Duration::from_hours(24);
/// From so long after a revocation, a new token is good even if its `iat` is rounded down to a second.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(LEAD.as_secs() + 1);

/// A token whose signature is valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    /// What it says.
    pub grant: Grant,
    /// Who has signed it.
    pub issuer: Issuer,
}

/// Who signs tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Issuer {
    /// Anyone who has the cluster's secret.
    Secret,
    /// The identity provider, with the present time of its clock if that is known.
    Provider(Option<SystemTime>),
}

impl Issuer {
    /// What a revocation at the cluster's time `now` must void, if this is the cluster's provider, or else [`Issuer::Secret`].
    pub fn revoked_at(self, now: SystemTime) -> Revoked {
        let milliseconds = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        Revoked {
            until: milliseconds(Issuer::Secret.latest_issue(now)),
            provider_until: milliseconds(self.latest_issue(now)),
        }
    }

    /// The latest `iat` that it can have signed by the cluster's time `now`.
    fn latest_issue(self, now: SystemTime) -> SystemTime {
        match self {
            Issuer::Secret => now + LEAD,
            Issuer::Provider(None) => now + UNKNOWN_PROVIDER_LEAD,
            Issuer::Provider(Some(own)) => own.clamp(now, now + LONGEST_PROVIDER_LEAD) + LEAD,
        }
    }
}

impl Token {
    pub(crate) fn is_revoked(&self, revocations: &Revocations) -> bool {
        revocations.of(&self.grant.subject).is_some_and(|revoked| self.is_voided_by(revoked))
    }

    /// Refuses it if it is revoked. The time only chooses the words: while a revocation also voids fresh tokens, they are "try again".
    pub(crate) fn check_revocation(&self, revocations: &Revocations, now: SystemTime) -> Result<(), Refusal> {
        let Some(revoked) = revocations.of(&self.grant.subject).filter(|&it| self.is_voided_by(it)) else {
            return Ok(());
        };
        let is_fresh = |issued| issued + LEAD > time(revoked.until) && issued <= now + LEAD;
        Err(if self.grant.generation.is_some() {
            Refusal { generation: Some(revoked.until), ..TokenError::Revoked.into() }
        } else if self.grant.issued.is_some_and(is_fresh) && now + LEAD < self.void_until(revoked) + SETTLING_TIME {
            let why = "the subject's tokens are being revoked; send the request again with a later one";
            Refusal::new(ErrorCode::Unavailable, why)
        } else {
            TokenError::Revoked.into()
        })
    }

    /// Refuses it if a revocation at the cluster's time `now` would spare it. If only that is behind the host's `own`, it may be old.
    pub(crate) fn check_issue(
        &self,
        revoked: Option<Revoked>,
        now: SystemTime,
        own: SystemTime,
    ) -> Result<(), Refusal> {
        if let Some(generation) = self.grant.generation {
            return check_generation(generation, revoked.map_or(0, |it| it.until), now, own);
        }
        let is_early = |now| self.grant.issued.is_some_and(|issued| issued > self.issuer.latest_issue(now));
        if !is_early(now) {
            return Ok(());
        }
        let code = if is_early(own) { ErrorCode::BadToken } else { ErrorCode::Unavailable };
        Err(Refusal::new(code, "the token's `iat` is in the future; set the clock of its issuer, or of the cluster"))
    }

    fn is_voided_by(&self, revoked: Revoked) -> bool {
        match self.grant.generation {
            Some(generation) => generation < revoked.until,
            None => self.grant.issued.is_none_or(|issued| issued <= self.void_until(revoked)),
        }
    }

    fn void_until(&self, revoked: Revoked) -> SystemTime {
        time(if self.issuer == Issuer::Secret { revoked.until } else { revoked.provider_until })
    }
}

/// Takes any generation that the next revocation would void, and not only the present one, as a restore forgets revocations.
fn check_generation(named: u64, present: u64, now: SystemTime, own: SystemTime) -> Result<(), Refusal> {
    let next = |now| Issuer::Secret.revoked_at(now).until.max(present + 1);
    if named < next(now) {
        return Ok(());
    }
    let may_have_begun = named < next(now.max(own)) + LONGEST_GENERATION_LEAD.as_millis() as u64;
    let code = if may_have_begun { ErrorCode::Unavailable } else { ErrorCode::BadToken };
    Err(Refusal::new(
        code,
        format!("the token's `cutwater_generation` is later than its subject's, which is {present}"),
    ))
}

fn time(milliseconds: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(milliseconds)
}

#[cfg(test)]
mod tests {
    use cutwater_api::Subject;

    use super::*;

    fn token(issuer: Issuer, iat: u64, generation: Option<u64>) -> Token {
        Token { grant: Grant { generation, ..Grant::new(Subject::Operator, Some(iat as f64), 1e9, time(0)) }, issuer }
    }

    #[test]
    fn a_token_is_served_exactly_if_a_revocation_at_that_time_would_void_it() {
        let (now, provider) = (time(1_000_000), |second: u64| Issuer::Provider(Some(time(1000 * second))));
        for (issuer, last) in
            [(Issuer::Secret, 1004), (Issuer::Provider(None), 1060), (provider(1600), 1604), (provider(5), 1004)]
        {
            for (iat, is_served) in [(last, true), (last + 1, false)] {
                assert_eq!(token(issuer, iat, None).check_issue(None, now, now).is_ok(), is_served);
                assert_eq!(token(issuer, iat, None).is_voided_by(issuer.revoked_at(now)), is_served);
            }
        }
    }

    #[test]
    fn no_clock_decides_about_a_token_that_names_its_generation() {
        let (now, revoked) = (time(1_000_000), Issuer::Secret.revoked_at(time(1_000_000)));
        for iat in [0, 1000, 900_000] {
            for (generation, is_void) in [(0, true), (revoked.until - 1, true), (revoked.until, false)] {
                assert_eq!(token(Issuer::Secret, iat, Some(generation)).check_issue(Some(revoked), now, now), Ok(()));
                assert_eq!(token(Issuer::Secret, iat, Some(generation)).is_voided_by(revoked), is_void);
            }
        }
    }

    #[test]
    fn no_generation_is_served_that_the_next_revocation_would_spare() {
        let (now, day) = (time(1_000_000), 86_400_000);
        let (wait, bad) = (Some(ErrorCode::Unavailable), Some(ErrorCode::BadToken));
        // The last is of a revocation at which the clocks were ahead.
        for (present, next) in [(None, 1_004_000), (Some(5), 1_004_000), (Some(9 * day), 9 * day + 1)] {
            let revoked = present.map(|until| Revoked { until, provider_until: until });
            for (generation, code) in [(0, None), (next - 1, None), (next, wait), (next + day, bad), (u64::MAX, bad)] {
                let checked = token(Issuer::Secret, 0, Some(generation)).check_issue(revoked, now, now);
                assert_eq!(checked.err().map(|refusal| refusal.code), code, "{generation} after {present:?}");
            }
        }
    }
}
