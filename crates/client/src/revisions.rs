//! Changing the cluster's network, which needs the operator's token.

use std::time::Duration;

use cutwater_api::{Apply, NetworkText, Networks, Preview, Rollout};
use reqwest::Method;

use crate::{Client, Error, Trail, parse};

/// A preview evaluates all that would be rebuilt, on one thread.
const PREVIEW_TIMEOUT: Duration = Duration::from_secs(600);

impl Client {
    /// Has the cluster build a network and put it in force. Ask for the [`rollout`](Client::rollout) until that has ended.
    pub fn apply(&self, apply: &Apply) -> Result<Rollout, Error> {
        parse(self.call(Method::POST, &["revisions"], |request| request.json(apply))?)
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
}
