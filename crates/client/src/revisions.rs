//! Changing the cluster's network, which needs the operator's token.

use std::time::Duration;

use bytes::Bytes;
use cutwater_api::{Apply, ErrorCode, NetworkText, Networks, Preview, Rollout};
use reqwest::{Method, RequestBuilder};

use crate::{Client, Error, Trail, parse};

/// A preview evaluates all that would be rebuilt, on one thread.
const PREVIEW_TIMEOUT: Duration = Duration::from_secs(600);
/// How often the catalog's version is read anew for one change.
const VERSION_ATTEMPTS: usize = 100;

impl Client {
    /// Has the cluster build a network and put it in force. Ask for the [`rollout`](Client::rollout) until that has ended.
    pub fn apply(&self, apply: &Apply) -> Result<Rollout, Error> {
        parse(self.change_catalog(Method::POST, &["revisions"], |request| request.json(apply))?)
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

    /// Sends a change of the catalog with the version that it is for, so that an attempt which was given up undoes no later one.
    ///
    /// It begins with version 0, and reads the present one only if that is refused. So a request that changes nothing waits
    /// for no log, and a gateway that knows no versions is asked for none.
    pub(crate) fn change_catalog(
        &self,
        method: Method,
        path: &[&str],
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, Error> {
        let mut version = Some(0);
        for _ in 0..VERSION_ATTEMPTS {
            match self.call(method.clone(), path, |request| complete(request).query(&[("version", version)])) {
                Err(Error::Refused(why)) if why.code == ErrorCode::VersionConflict => {
                    version = self.networks()?.version
                }
                outcome => return outcome,
            }
        }
        Err(self.gateways.attempt().unavailable("the catalog keeps changing".to_owned()))
    }
}
