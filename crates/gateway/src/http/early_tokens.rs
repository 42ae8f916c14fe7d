//! Tokens whose issuer's clock is ahead of the gateway's, or of the cuts' time.
//!
//! A revocation voids a subject's tokens up to a time of issue. That must not be before the `iat` of any token that has been served.
//! So it is [`USUAL_LEAD`] ahead of the log servers' clocks, and a token that is further ahead is served only once the registry has recorded it.
//! One that its sender has signed is not recorded, as `revoke` on a fast host would lock the operator out.

use std::{
    collections::HashMap,
    sync::{Mutex, MutexGuard},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use cutwater_api::{ErrorCode, Subject};
use cutwater_protocol::log::USUAL_LEAD;

use super::{AppState, RoleHandle, lease::Lease};
use crate::{Refusal, Reply, Request};

/// A revocation may lock a subject out for as long as one of its tokens was ahead. This allows for any mistake of time zone.
const LONGEST_LEAD: Duration = Duration::from_hours(24);
/// So much more is recorded, as some clients sign a token for each request.
const RESERVE: Duration = Duration::from_secs(1);

/// By subject, the latest time of issue that the registry is known to have.
#[derive(Default)]
pub(super) struct EarlyTokens(Mutex<HashMap<String, SystemTime>>);

impl EarlyTokens {
    /// Makes sure that any later revocation voids a token that is over [`USUAL_LEAD`] ahead.
    pub(super) async fn admit(&self, app: &AppState, subject: &Subject, issued: SystemTime) -> Result<(), Refusal> {
        let now = SystemTime::now();
        if issued > app.lease.agreed_time(now) + LONGEST_LEAD {
            // If this host agrees with the token, the next cut may too.
            let code = if issued > now + LONGEST_LEAD { ErrorCode::BadToken } else { ErrorCode::Unavailable };
            return Err(Refusal::new(
                code,
                "the token's `iat` is over a day ahead; set the clock of its issuer, or of the cluster",
            ));
        }
        let subject = subject.to_string();
        if self.lock().get(&subject) < Some(&issued) {
            let latest = record(&app.role, &subject, issued + RESERVE).await.map_err(|refusal| {
                let why = format!(
                    "the token's `iat` is ahead of this gateway's clock or the cluster's, which the registry must record: {refusal}"
                );
                Refusal::new(ErrorCode::Unavailable, why)
            })?;
            self.lock().insert(subject, latest);
        }
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<String, SystemTime>> {
        self.0.lock().expect("a panic ends the process")
    }
}

/// The time of issue up to which a revocation must void a subject's tokens. The registry's leader raises what it is sent to the present.
pub(super) async fn void_until(app: &AppState, subject: &str) -> Result<SystemTime, Refusal> {
    let (earliest, _) = app.lease.time_bounds(SystemTime::now());
    record(&app.role, subject, earliest + USUAL_LEAD).await
}

/// Whether a token is so far ahead that it must be recorded.
pub(super) fn is_early(lease: &Lease, issued: SystemTime, now: SystemTime) -> bool {
    issued > now.min(lease.leased_time(now)) + USUAL_LEAD
}

/// Gives the latest time that has been recorded, this one included.
async fn record(role: &RoleHandle, subject: &str, time: SystemTime) -> Result<SystemTime, Refusal> {
    let time = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    match role.call(Request::RecordIssue(subject.to_owned(), time)).await {
        Reply::LatestIssue(latest) => Ok(UNIX_EPOCH + Duration::from_millis(latest)),
        other => Err(other.into_refusal()),
    }
}
