//! Whether a token has been revoked.
//!
//! One that names its subject's generation is void once a later one has begun, and no clock has a say. Any other can only be judged by
//! its time of issue. A revocation then reaches as far ahead as the issuer's clock may be, and a token that is further ahead is
//! not served. Nor is one whose generation lies beyond the next. So whatever could be served before a revocation is void after it.
//!
//! Gateways may differ on a provider's clock, so none serves by what it believes. It first records that in the catalog, where every
//! revocation finds it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cutwater_api::{ErrorCode, Grant, TokenError};
use cutwater_topology::{ProviderLead, Revocations, Revoked};

use crate::Refusal;

/// How far an issuer's clock may be ahead of what is known of it.
const LEAD: Duration = Duration::from_secs(4);
/// How far an identity provider's may be ahead of the cluster's, if it has not told its time.
pub(crate) const UNKNOWN_PROVIDER_LEAD: Duration = Duration::from_secs(60);
/// And if it has. A revocation locks a subject out for so long, should that clock then be corrected.
const LONGEST_PROVIDER_LEAD: Duration = Duration::from_hours(24);
/// For so long a provider's lead is recorded.
const LEAD_TERM: Duration = Duration::from_mins(10);
/// A smaller difference is not recorded. It is within [`LEAD`], so tokens are still served while a record is renewed.
const LEAST_RECORDED_LEAD: Duration = Duration::from_secs(2);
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
    pub fn revoked_at(self, now: SystemTime, recorded: Option<ProviderLead>) -> Revoked {
        Revoked {
            until: milliseconds(Issuer::Secret.latest_issue(now)),
            provider_until: milliseconds(self.latest_issue(now).max(reach(recorded, now) + LEAD)),
        }
    }

    /// The lead of its clock, if this gateway believes in more than is recorded. Where the clock is unknown, it believes a token that
    /// was `issued` within the margin.
    pub(crate) fn unrecorded_lead(
        self,
        issued: Option<SystemTime>,
        recorded: Option<ProviderLead>,
        now: SystemTime,
    ) -> Option<ProviderLead> {
        let (latest, reach) = (self.latest_issue(now), reach(recorded, now));
        let issued = issued.filter(|&issued| issued <= latest);
        let believed = match self {
            Issuer::Secret => return None,
            Issuer::Provider(Some(_)) => latest - LEAD,
            Issuer::Provider(None) => issued?.min(latest - LEAD),
        };
        (issued > Some(reach + LEAD) || believed > reach + LEAST_RECORDED_LEAD).then(|| ProviderLead {
            ahead: milliseconds(believed) - milliseconds(now),
            until: milliseconds(now + LEAD_TERM),
        })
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

    /// Refuses it if a revocation at the cluster's time `now` would spare it. That is only for now if this gateway believes it,
    /// or would by the host's `own` time.
    pub(crate) fn check_issue(
        &self,
        revocations: &Revocations,
        now: SystemTime,
        own: SystemTime,
    ) -> Result<(), Refusal> {
        if let Some(generation) = self.grant.generation {
            return check_generation(
                generation,
                revocations.of(&self.grant.subject).map_or(0, |it| it.until),
                now,
                own,
            );
        }
        let recorded = revocations.provider_lead.filter(|_| self.issuer != Issuer::Secret);
        let Some(issued) = self.grant.issued.filter(|&issued| issued > reach(recorded, now) + LEAD) else {
            return Ok(());
        };
        let code =
            if issued > self.issuer.latest_issue(now.max(own)) { ErrorCode::BadToken } else { ErrorCode::Unavailable };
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
    let next = |now| Issuer::Secret.revoked_at(now, None).until.max(present + 1);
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

/// The latest time of any provider's that every gateway allows for, at the cluster's time `now`.
fn reach(recorded: Option<ProviderLead>, now: SystemTime) -> SystemTime {
    recorded.map_or(now, |lead| time(lead.reach(milliseconds(now))).max(now))
}

fn milliseconds(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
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

    /// Serves a token as a gateway would, with a second attempt.
    fn serve(token: &Token, revocations: &mut Revocations, now: SystemTime) -> bool {
        revocations.provider_lead = token
            .issuer
            .unrecorded_lead(token.grant.issued, revocations.provider_lead, now)
            .or(revocations.provider_lead);
        token.check_issue(revocations, now, now).is_ok()
    }

    fn revocations(revoked: Option<Revoked>) -> Revocations {
        let until = std::collections::BTreeMap::from_iter(revoked.map(|it| (Subject::Operator.to_string(), it.until)));
        serde_json::from_value(serde_json::json!({ "version": 1, "until": until })).unwrap()
    }

    #[test]
    fn what_any_gateway_has_served_is_void_whatever_the_revoking_one_believes() {
        let mut random = fastrand::Rng::with_seed(1012);
        let (mut revocations, mut now, mut served) = (Revocations::default(), 1000, Vec::new());
        for _ in 0..3000 {
            now += [0, 1, 3, 400][random.usize(..4)];
            let mut belief = || {
                Issuer::Provider(
                    [None, Some(0), Some(3), Some(30), Some(900)][random.usize(..5)].map(|it| time(1000 * (now + it))),
                )
            };
            let (serving, revoking) = (belief(), belief());
            let token = token(serving, now + [0, 5, 33, 59, 900][random.usize(..5)], None);
            if serve(&token, &mut revocations, time(1000 * now)) {
                served.push(token);
            }
            let revoked = revoking.revoked_at(time(1000 * now), revocations.provider_lead);
            assert!(served.iter().all(|token| token.is_voided_by(revoked)));
        }
        assert!(served.len() > 1000);
    }

    #[test]
    fn a_corrected_clock_locks_nobody_out_for_good() {
        let (mut revocations, provider) =
            (Revocations::default(), |second: u64| Issuer::Provider(Some(time(1000 * second))));
        assert!(serve(&token(provider(1600), 1600, None), &mut revocations, time(1_000_000)));
        let revoked = provider(9000).revoked_at(time(9_000_000), revocations.provider_lead);
        assert!(!token(provider(9005), 9005, None).is_voided_by(revoked));
    }

    #[test]
    fn a_token_is_served_exactly_if_a_revocation_at_that_time_would_void_it() {
        let (now, provider) = (time(1_000_000), |second: u64| Issuer::Provider(Some(time(1000 * second))));
        for (issuer, last) in
            [(Issuer::Secret, 1004), (Issuer::Provider(None), 1060), (provider(1600), 1604), (provider(5), 1004)]
        {
            for (iat, is_served) in [(last, true), (last + 1, false)] {
                assert_eq!(serve(&token(issuer, iat, None), &mut Revocations::default(), now), is_served);
                assert_eq!(token(issuer, iat, None).is_voided_by(issuer.revoked_at(now, None)), is_served);
            }
        }
    }

    #[test]
    fn no_clock_decides_about_a_token_that_names_its_generation() {
        let (now, revoked) = (time(1_000_000), Issuer::Secret.revoked_at(time(1_000_000), None));
        for iat in [0, 1000, 900_000] {
            for (generation, is_void) in [(0, true), (revoked.until - 1, true), (revoked.until, false)] {
                assert_eq!(
                    token(Issuer::Secret, iat, Some(generation)).check_issue(&revocations(Some(revoked)), now, now),
                    Ok(())
                );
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
                let checked = token(Issuer::Secret, 0, Some(generation)).check_issue(&revocations(revoked), now, now);
                assert_eq!(checked.err().map(|refusal| refusal.code), code, "{generation} after {present:?}");
            }
        }
    }
}
