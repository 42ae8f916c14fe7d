//! Keeps a revoked token from changing anything, and from learning anything that is newer than its revocation.
//!
//! A gateway judges tokens by its catalog, which may be old, and after a pause it cannot tell. So the logs tell it:
//!
//! - Each call to a log names the catalog. The log refuses one that lacks a revocation, and the call is sent again once the
//!   gateway has a later catalog, if its token is still good by that.
//! - Each cut names the catalog that it requires. While the gateway lacks that, it is *outdated*, and serves nothing of its cuts.
//! - A catalog that revokes a token ends its watches and examinations, before any of them goes on.
//!
//! Evaluators and examiners know no tokens. They are asked only after the logs have answered, and all that they send is of a cut.
//! No clock has a part in this. One only decides when a gateway gives up waiting for the catalog, and lets its clients go.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use cutwater_api::TokenError;
use cutwater_protocol::{catalog::CatalogChange, log};
use cutwater_runtime::{Instant, Io};

use super::{Gateway, Reply, Request, RequestId, Shared, calls, calls::Purpose};
use crate::{Issuer, Refusal, Token};

/// For so long a gateway does without a cut that it may serve. A catalog reaches every healthy host much sooner.
const OUT_OF_TOUCH_AFTER: Duration = Duration::from_secs(5);
/// The least time between two attempts to record a provider's lead.
const LEAD_RECORD_INTERVAL: Duration = Duration::from_secs(1);

impl Gateway {
    /// Starts a request of a client with this token. It ends if the token is revoked.
    pub fn submit_with(&mut self, io: &mut dyn Io, request_id: RequestId, request: Request, token: Arc<Token>) {
        self.record_lead(io, token.issuer, token.grant.issued);
        let (now, revocations) = (self.clock.now(io), &self.shared.catalog.revocations);
        let checked = token.check_revocation(revocations, now);
        if let Err(refusal) = checked.and_then(|()| token.check_issue(revocations, now, io.wall_clock())) {
            return self.shared.replies.push((request_id, Reply::Refused(refusal)));
        }
        // A write names the catalog by which its token was checked, and is never sent by another.
        if !matches!(request, Request::Write { .. }) {
            self.shared.tokens.insert(request_id, token);
        }
        self.submit(io, request_id, request);
    }

    /// Tells the catalog if a provider's clock, or a token that it has `issued`, is further ahead than that says. The next call repeats a lost attempt.
    pub(super) fn record_lead(&mut self, io: &mut dyn Io, issuer: Issuer, issued: Option<SystemTime>) {
        if self.clock.is_read()
            && io.now() >= self.next_lead_record
            && let Some(lead) =
                issuer.unrecorded_lead(issued, self.shared.catalog.revocations.provider_lead, self.clock.now(io))
        {
            self.next_lead_record = io.now() + LEAD_RECORD_INTERVAL;
            let change = log::Command::SetCatalog(CatalogChange::to(&self.shared.catalog.with_provider_lead(lead)));
            self.shared.call(io, RequestId(u64::MAX), Purpose::Unanswered, log::Request::Change(change));
        }
    }

    /// Whether it has lately had a cut whose catalog it has. If not, long responses are to be broken off.
    pub fn is_in_touch(&self) -> bool {
        self.is_in_touch
    }

    /// Goes on with what has waited for the catalog, or gives that up. Returns when it would.
    pub(super) fn keep_in_touch(&mut self, io: &mut dyn Io) -> Instant {
        if !self.shared.is_outdated() {
            self.last_served_cut = self.shared.cuts.follower.advanced();
        }
        let until = self.last_served_cut.map_or(Instant::START, |heard| heard + OUT_OF_TOUCH_AFTER);
        let was_in_touch = std::mem::replace(&mut self.is_in_touch, io.now() < until);
        if was_in_touch && !self.is_in_touch && self.shared.is_outdated() {
            tracing::warn!("this gateway has lacked a revision or a revocation for a while; closing all streams");
            self.watches.end_all(io, &mut self.shared, &calls::fenced());
        }
        if !self.awaits_catalog() {
            for (request_id, request) in std::mem::take(&mut self.deferred) {
                self.submit(io, request_id, request);
            }
        }
        if self.is_in_touch { until } else { Instant::NEVER }
    }

    /// Whether it is outdated, and has yet to give up.
    pub(super) fn awaits_catalog(&self) -> bool {
        self.is_in_touch && self.shared.is_outdated()
    }

    /// Ends what the present catalog has revoked. A call that is in flight goes on: its log has it before the revocation, or refuses it.
    pub(super) fn end_revoked(&mut self, io: &mut dyn Io) {
        let Shared { tokens, catalog, .. } = &self.shared;
        let revoked = tokens.iter().filter(|(_, token)| token.is_revoked(&catalog.revocations));
        for request_id in Vec::from_iter(revoked.map(|(&request_id, _)| request_id)) {
            if self.watches.remove(io, &mut self.shared, request_id).is_some()
                || self.examinations.remove(io, request_id)
                || self.deferred.remove(&request_id).is_some()
            {
                self.shared.replies.push((request_id, Reply::Refused(TokenError::Revoked.into())));
            }
        }
    }

    /// Reads the cluster's clock if that is due. Returns when it next is.
    pub(super) fn read_clock(&mut self, io: &mut dyn Io) -> Instant {
        if io.now() >= self.clock.due() {
            self.clock.on_asked(io.now());
            self.shared.call(io, RequestId(u64::MAX), Purpose::Clock, log::Request::Time);
        }
        self.clock.due()
    }

    /// What a client is told whose call a log has fenced off.
    pub(super) fn explain_fence(&self, io: &dyn Io, token: Option<&Token>) -> Refusal {
        let check = |token: &Token| token.check_revocation(&self.shared.catalog.revocations, self.clock.now(io)).err();
        token.and_then(check).unwrap_or_else(calls::fenced)
    }
}

impl Shared {
    /// Whether its latest cut requires a later catalog.
    pub(super) fn is_outdated(&self) -> bool {
        self.catalog.version < self.cuts.follower.required_catalog()
    }

    /// Sends the calls again that an earlier catalog has had fenced off, but for those of revoked tokens.
    pub(super) fn retry_fenced(&mut self, io: &mut dyn Io) {
        let is_good = |token: &Arc<Token>| !token.is_revoked(&self.catalog.revocations);
        self.logs.retry_fenced(io, self.catalog.stamp(), |call| call.token.as_ref().is_none_or(is_good));
    }
}
