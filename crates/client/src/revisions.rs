//! Changing the cluster's network, which needs the operator's token.

use std::time::Duration;

use bytes::Bytes;
use cutwater_api::{Apply, ErrorCode, NetworkText, Networks, Preview, Rollout};
use reqwest::{Method, RequestBuilder};

use crate::{Client, Error, RESPONSE_TIMEOUT, Trail, parse};

/// A preview evaluates all that would be rebuilt, on one thread.
pub(crate) const PREVIEW_TIMEOUT: Duration = Duration::from_secs(600);
/// How often the catalog's version is read anew for one change.
const VERSION_ATTEMPTS: usize = 100;
const KEEPS_CHANGING: &str = "the catalog keeps changing";

impl Client {
    /// Has the cluster build a network and put it in force. Ask for the [`rollout`](Client::rollout) until that has ended.
    pub fn apply(&self, apply: &Apply) -> Result<Rollout, Error> {
        self.stage(apply, None)
    }

    /// The same for a network that is to replace this revision and no other, as in a rollback.
    pub fn apply_after(&self, apply: &Apply, revision: u64) -> Result<Rollout, Error> {
        self.stage(apply, Some(revision))
    }

    fn stage(&self, apply: &Apply, after: Option<u64>) -> Result<Rollout, Error> {
        for _ in 0..VERSION_ATTEMPTS {
            let (Networks { revision, version, present, .. }, mut trail) = (self.networks()?, Trail::default());
            if after.is_some_and(|after| after != revision) && present != apply.text {
                return Err(Error::Unusable(format!("revision {revision} has come into force meanwhile")));
            }
            let conflict =
                match self.change_at(version, (Method::POST, &["revisions"]), &mut trail, |it| it.json(apply)) {
                    Err(Error::Refused(why)) if why.code == ErrorCode::VersionConflict => why,
                    outcome => return parse(outcome?),
                };
            // An attempt whose answer was lost may have been staged, as the next version, and been rolled back since.
            if trail.in_doubt > 0 {
                match self.rollout(version + 1) {
                    Err(Error::Refused(why)) if why.code == ErrorCode::UnknownRevision => {}
                    _ => return Err(self.unsettled(&conflict)),
                }
            }
        }
        Err(self.gateways.attempt().unavailable(KEEPS_CHANGING.to_owned()))
    }

    /// What applying a network would do. It changes nothing.
    pub fn preview(&self, text: &NetworkText) -> Result<Preview, Error> {
        parse(self.call_within(PREVIEW_TIMEOUT, Method::POST, &["previews"], &mut Trail::default(), |request| {
            request.json(text)
        })?)
    }

    /// How far an applied network has come.
    pub fn rollout(&self, id: u64) -> Result<Rollout, Error> {
        parse(self.call(Method::GET, &["rollouts", &id.to_string()], |request| request)?)
    }

    /// The text of the network that is in force, and of the one before.
    pub fn networks(&self) -> Result<Networks, Error> {
        parse(self.call(Method::GET, &["network"], |request| request)?)
    }

    /// A join begins with version 0, and reads the present one only if that is refused. So one that changes nothing waits
    /// for no log, which may be waiting for that very host.
    pub(crate) fn change_hosts(
        &self,
        method: Method,
        path: &[&str],
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, Error> {
        let is_join = matches!(path, ["hosts", _]);
        let mut version = if is_join { 0 } else { self.networks()?.version };
        for _ in 0..VERSION_ATTEMPTS {
            let mut trail = Trail::default();
            match self.change_at(version, (method.clone(), path), &mut trail, &complete) {
                Err(Error::Refused(why)) if why.code == ErrorCode::VersionConflict => {
                    // An attempt whose answer was lost may have been made, and have been undone since.
                    if trail.in_doubt > 0 && !(is_join && version == 0) {
                        return Err(self.unsettled(&why));
                    }
                    version = self.networks()?.version;
                }
                outcome => return outcome,
            }
        }
        Err(self.gateways.attempt().unavailable(KEEPS_CHANGING.to_owned()))
    }

    /// Sends a change of the catalog with the version that it is for, so that an attempt which was given up undoes no later one.
    /// While such an attempt is in doubt, a refusal is the outcome only if it holds for as long as that version does.
    fn change_at(
        &self,
        version: u64,
        (method, path): (Method, &[&str]),
        trail: &mut Trail,
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, Error> {
        use ErrorCode::{BadBody, BadNetwork, BadRequest, UnknownHost, VersionConflict};
        let request = |request| complete(request).query(&[("version", version)]);
        match self.call_within(RESPONSE_TIMEOUT, method, path, trail, request) {
            Err(Error::Refused(why))
                if trail.in_doubt > 0
                    && !matches!(why.code, BadBody | BadNetwork | BadRequest | UnknownHost | VersionConflict) =>
            {
                Err(self.unsettled(&why))
            }
            outcome => outcome,
        }
    }
}
