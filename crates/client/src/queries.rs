//! Registering, listing and deleting queries.
//!
//! An attempt that was given up may arrive after any later request. So all attempts at one change carry the version that
//! its name had before the first, and the cluster lets none take effect once another request for that name is answered.

use bytes::Bytes;
use cutwater_api::{NameVersion, QueryWarnings, RuleError};
use reqwest::{Method, RequestBuilder, header::CONTENT_TYPE};

use crate::{Client, Error, ErrorCode, Query, Trail, parse};

impl Client {
    /// Registers a query, and gives the warnings of its text. It is no error if the same one exists.
    pub fn add_query(&self, name: &str, rules: &str) -> Result<Vec<RuleError>, Error> {
        self.put_query(name, rules, &[])
    }

    /// The same, but it takes the place of a query of that name which has other rules or has failed. That happens at one cut,
    /// and in its subscriptions too.
    pub fn replace_query(&self, name: &str, rules: &str) -> Result<Vec<RuleError>, Error> {
        self.put_query(name, rules, &[("replace", "true")])
    }

    fn put_query(&self, name: &str, rules: &str, parameters: &[(&str, &str)]) -> Result<Vec<RuleError>, Error> {
        let with_rules = |request: RequestBuilder| {
            request.query(parameters).header(CONTENT_TYPE, "text/plain").body(rules.to_owned())
        };
        let body = self.change_named(Method::PUT, ["queries", name], with_rules)?;
        Ok(if body.is_empty() { Vec::new() } else { parse::<QueryWarnings>(body)?.warnings })
    }

    /// The subject's queries.
    pub fn queries(&self) -> Result<Vec<Query>, Error> {
        parse(self.call(Method::GET, &["queries"], |request| request)?)
    }

    /// Deletes a query. It is refused if there was none when the call began.
    pub fn remove_query(&self, name: &str) -> Result<(), Error> {
        self.change_named(Method::DELETE, ["queries", name], |request| request).map(drop).map(drop)
    }

    /// Changes a query or a subscription.
    pub(crate) fn change_named(
        &self,
        method: Method,
        [kind, name]: [&str; 2],
        complete: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, Error> {
        loop {
            let known: NameVersion = parse(self.call(Method::GET, &[kind, name, "version"], |request| request)?)?;
            let at_version = |request: RequestBuilder| complete(request.query(&[("version", &known.version)]));
            let is_gone = |code| {
                method == Method::DELETE && matches!(code, ErrorCode::UnknownQuery | ErrorCode::UnknownSubscription)
            };
            match self.change(method.clone(), &[kind, name], &mut Trail::default(), at_version) {
                Err(Error::Refused(why)) if why.code == ErrorCode::VersionConflict => {}
                Err(Error::Refused(why)) if is_gone(why.code) && known.exists => return Ok(Bytes::new()),
                outcome => return outcome,
            }
        }
    }
}
