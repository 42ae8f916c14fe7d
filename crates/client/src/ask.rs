//! Asking without changing anything.

use std::collections::BTreeMap;

use cutwater_api::{Ask, Changes, RelationRows, Supposed};
use reqwest::Method;
use serde::de::DeserializeOwned;

use crate::{Client, Error, Trail, parse, revisions::PREVIEW_TIMEOUT};

impl Client {
    /// The answer of a query that is not registered, at a cursor or else with every acknowledged write.
    pub fn ask(&self, rules: &str, cursor: Option<&str>) -> Result<RelationRows, Error> {
        self.examine(&Ask { rules: Some(rules.to_owned()), ..self.question(cursor) })
            .inspect(|rows: &RelationRows| self.sightings.note(&rows.cut_info.history, 1))
    }

    /// The diff that each query would get from a transaction for each of some sources. Nothing is written. It is for the operator.
    pub fn suppose(&self, transactions: BTreeMap<String, Changes>, cursor: Option<&str>) -> Result<Supposed, Error> {
        self.examine(&Ask { suppose: Some(transactions), ..self.question(cursor) })
            .inspect(|supposed: &Supposed| self.sightings.note(&supposed.cut_info.history, 1))
    }

    fn question(&self, cursor: Option<&str>) -> Ask {
        Ask { cursor: cursor.map(String::from), stale: self.stale_ok, ..Ask::default() }
    }

    fn examine<T: DeserializeOwned>(&self, ask: &Ask) -> Result<T, Error> {
        parse(self.call_within(PREVIEW_TIMEOUT, Method::POST, &["ask"], &mut Trail::default(), |it| it.json(ask))?)
    }
}
