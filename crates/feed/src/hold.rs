//! Finds the relations that a feed has left with part of a transaction, by reading its parts back from the source's log.
//!
//! Whatever ends a hold shows those parts, so only a feed that writes all of these relations again may end it. The log keeps
//! all that no cut has, and so has every part.

use std::{
    collections::{BTreeMap, BTreeSet},
    thread,
};

use cutwater_api::Clear;
use cutwater_client::{Client, Error, ErrorCode};
use serde::{Deserialize, de::IgnoredAny};

use crate::{
    PRODUCER,
    sink::{RETRY_AFTER, retry},
};

/// How many transactions are read at a time. Each part has about 4 MiB.
const PAGE_TRANSACTIONS: u64 = 16;

/// A transaction of the log, without its rows.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Outline {
    producer: Option<String>,
    continued: bool,
    clear: Vec<Clear>,
    delete: BTreeMap<String, IgnoredAny>,
    insert: BTreeMap<String, IgnoredAny>,
}

/// Those of the hold whose latest part is at this position. One that somebody else has emptied since has no part left.
pub(crate) fn partial_relations(client: &Client, source: &str, mut position: u64) -> Result<BTreeSet<String>, Error> {
    let (mut partial, mut cleared, mut step) = (BTreeSet::new(), BTreeSet::new(), PAGE_TRANSACTIONS);
    while position > 0 && step > 0 {
        let after = position.saturating_sub(step);
        let page: Vec<Outline> = match retry(|| client.transactions(source, after, position - after)) {
            Err(Error::Refused(why)) if why.code == ErrorCode::LogGone => {
                step /= 2;
                continue;
            }
            page => page?,
        };
        // A proxy may have cut it off at the end of a line, or its replica may be behind.
        if (page.len() as u64) < position - after {
            tracing::warn!("a page of the source's log ends before position {position}, so the feed asks again");
            thread::sleep(RETRY_AFTER);
            continue;
        }
        for Outline { producer, continued, clear, delete, insert } in page.into_iter().rev() {
            if producer.as_deref() != Some(PRODUCER) {
                cleared.extend(clear.into_iter().filter(|it| matches!(it, Clear::Whole(_))).map(relation_of));
            } else if continued {
                let changed = clear.into_iter().map(relation_of).chain(delete.into_keys()).chain(insert.into_keys());
                partial.extend(changed.filter(|name| !cleared.contains(name)));
            } else {
                return Ok(partial);
            }
        }
        position = after;
    }
    Ok(partial)
}

fn relation_of(clear: Clear) -> String {
    let (Clear::Whole(relation) | Clear::Where { relation, .. }) = clear;
    relation
}
