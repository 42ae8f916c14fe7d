//! Replacing relations, by one process at a time for each.
//!
//! A replacement writes as the producer `replace:RELATIONS`, whose [`Sink`] fences any other of the very same relations.
//! Those that share only some are kept apart by *claims*: the checkpoint of the producer `replacing:RELATION` names who
//! last set out to replace that relation. A claim is a lock for as long as the producer that it names holds the source.
//!
//! A replacement opens its sink, and then takes each claim by compare-and-set. It stands back from one that is a lock, and
//! first fences the producer of any other. So of two that overlap only one writes rows, and one that fits a single write
//! never holds the source. The parts of one that was broken off stay hidden until it has been run again.
//!
//! One of only some rows has those in its producer's name. If it fits a single write it takes no claim, so that any number of accounts
//! are replaced side by side. The source's log refuses that write if an open replacement has cleared any of its rows, and knows
//! a replacement by the `replace:` in its name. That also binds a tenant, which sees no claim of the source's, and may write no parts.
//!
//! A tenant has room for only so many lasting names. Beyond that, its replacements of the same rows share a temporary one for an hour.

use std::{collections::BTreeSet, time::UNIX_EPOCH};

use anyhow::{Result, ensure};
use cutwater_api::{Clear, ProducerState, Transaction, exact_json};
use cutwater_client::{Client, Error, ErrorCode};
use serde_json::{Value, json};

use crate::{
    Relation, Sink, SinkError,
    sink::{retry, unmarked_checkpoint},
};

/// The checkpoint of a replacement that holds the source, and has written no part.
const CLAIMING: &str = "claiming";
/// The most that a producer's name has of its relations' names.
const NAMES_BYTES: usize = 240;

/// The same if it also has some values, and the most that it has of the first of those.
const SCOPED_NAMES_BYTES: usize = 100;
const VALUE_BYTES: usize = 100;
/// The most that a temporary name has of the lasting one, and for how many milliseconds it stands in for that.
const STEM_BYTES: usize = 200;
const HOUR: u128 = 3_600_000;

/// A sink whose open transaction has emptied these relations, or their rows that have some `leading` values. The new rows
/// [come to](crate::bytes_of) so many `bytes`, and a write is closed at `write_bytes`. It needs a `second` client, as the sink takes its own.
pub fn begin_replacement(
    connect: impl Fn() -> Result<Client>,
    second: &Client,
    source: &str,
    (relations, leading): (&[&Relation], &[(String, Value)]),
    (bytes, write_bytes): (u64, usize),
) -> Result<Sink> {
    let names = BTreeSet::from_iter(relations.iter().map(|relation| &*relation.name));
    let (producer, producers) = (producer_for(&names, leading), Producers { client: second, source });
    // One that will hold the source anyway does so at once, or smaller ones could fence it time and again.
    let is_in_parts = bytes >= write_bytes as u64 && producers.hold(&producer)?;
    let sink = match Sink::open(connect()?, source, &producer) {
        // It has written no row, so what is full is the room for its name.
        Err(SinkError::Refused(Error::Refused(why))) if why.code == ErrorCode::TooManyFacts && !leading.is_empty() => {
            let now = UNIX_EPOCH.elapsed()?.as_millis();
            producers.fence(&temporary_for(&producer, now - HOUR))?;
            Sink::open(connect()?, source, &temporary_for(&producer, now))
        }
        opened => opened,
    };
    let mut sink = sink?.with_writes(write_bytes, is_in_parts);
    if (leading.is_empty() || is_in_parts)
        && let Err(error) = names.iter().try_for_each(|relation| producers.claim(relation, &producer))
    {
        if sink.checkpoint() == Some(CLAIMING) {
            sink.commit(None)?;
            sink.flush()?;
        }
        return Err(error);
    }
    sink.restart();
    relations.iter().for_each(|relation| sink.clear_some(relation, clear_of(relation, leading)));
    Ok(sink)
}

/// Frees the source of a replacement that was refused, unless that would show a part. Gives its producer if that still holds the source.
pub fn abandon_replacement(
    client: &Client,
    source: &str,
    (relations, leading): (&[&Relation], &[(String, Value)]),
) -> Result<Option<String>> {
    let producer = producer_for(&relations.iter().map(|relation| &*relation.name).collect(), leading);
    let producers = Producers { client, source };
    loop {
        let state = producers.state(&producer)?;
        if !state.continued || unmarked_checkpoint(&state).as_deref() != Some(CLAIMING) {
            return Ok(state.continued.then_some(producer));
        }
        // This also keeps out a first part that is still on its way.
        if producers.swap(&producer, &state, None, false)? {
            return Ok(None);
        }
    }
}

/// What empties a relation, or its rows that have some leading values.
pub fn clear_of(relation: &Relation, leading: &[(String, Value)]) -> Clear {
    match (relation.name.clone(), leading) {
        (relation, []) => Clear::Whole(relation),
        (relation, _) => Clear::Where { relation, r#where: leading.iter().cloned().collect() },
    }
}

/// As in `replace:rule,route where "acme"`. Any further values are a checksum, after a tab.
fn producer_for(relations: &BTreeSet<&str>, leading: &[(String, Value)]) -> String {
    let names = Vec::from_iter(relations.iter().copied()).join(",");
    let Some(((_, first), rest)) = leading.split_first() else {
        return format!("replace:{}", at_most(NAMES_BYTES, names));
    };
    let rest =
        if rest.is_empty() { String::new() } else { format!("\t{}", checksum(&exact_json::to_string(&json!(rest)))) };
    format!(
        "replace:{} where {}{rest}",
        at_most(SCOPED_NAMES_BYTES, names),
        at_most(VALUE_BYTES, exact_json::to_string(first))
    )
}

/// What stands in for a producer in the hour of this time. It is dated at that hour's end, and so is not forgotten before.
fn temporary_for(producer: &str, time: u128) -> String {
    format!("{}~made~{}", at_most(STEM_BYTES, producer.into()), (time / HOUR + 1) * HOUR)
}

fn checksum(text: &str) -> String {
    format!("{:08x}", crc32c::crc32c(text.as_bytes()))
}

fn at_most(bytes: usize, text: String) -> String {
    match text.len() <= bytes {
        true => text,
        false => text[..text.floor_char_boundary(bytes)].to_owned() + &checksum(&text),
    }
}

fn claim_of(relation: &str) -> String {
    format!("replacing:{relation:.NAMES_BYTES$}")
}

/// A source's producers, as registers.
struct Producers<'a> {
    client: &'a Client,
    source: &'a str,
}

impl Producers<'_> {
    /// Opens a producer's transaction, unless it has one, and says whether it may. A tenant may not.
    fn hold(&self, producer: &str) -> Result<bool, Error> {
        let state = self.state(producer)?;
        match (!state.continued).then(|| self.swap(producer, &state, Some(CLAIMING), true)).transpose() {
            Err(Error::Refused(why)) if why.code == ErrorCode::Forbidden => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// Keeps out what a temporary producer is about to write.
    fn fence(&self, producer: &str) -> Result<(), Error> {
        loop {
            match self.state(producer).and_then(|it| Ok(it.seq == 0 || self.swap(producer, &it, None, false)?)) {
                Ok(false) => {}
                Err(Error::Refused(why)) if why.code == ErrorCode::ProducerForgotten => return Ok(()),
                outcome => return outcome.map(drop),
            }
        }
    }

    fn claim(&self, relation: &str, producer: &str) -> Result<()> {
        let claim = claim_of(relation);
        loop {
            let state = self.state(&claim)?;
            if let Some(other) = state.checkpoint.as_deref().filter(|other| *other != producer) {
                let theirs = self.state(other)?;
                ensure!(
                    !theirs.continued,
                    "`{relation}` is being replaced by the producer `{other}`, so this changes nothing. Wait for that \
                     command to end, or if it was broken off, run it again for the relations in that name"
                );
                // It may be about to send its rows.
                if !self.swap(other, &theirs, None, false)? {
                    continue;
                }
            }
            if self.swap(&claim, &state, Some(producer), false)? {
                return Ok(());
            }
        }
    }

    fn state(&self, producer: &str) -> Result<ProducerState, Error> {
        Ok(retry(|| self.client.producer_state(self.source, producer))?.unwrap_or_default())
    }

    /// Writes an empty transaction, and says so, unless the producer has written since it was in this state.
    fn swap(
        &self,
        producer: &str,
        state: &ProducerState,
        checkpoint: Option<&str>,
        continued: bool,
    ) -> Result<bool, Error> {
        let (producer, seq, checkpoint) = (Some(producer.into()), Some(state.seq + 1), checkpoint.map(Into::into));
        let transaction = Transaction { producer, seq, checkpoint, continued, ..Transaction::default() };
        match retry(|| self.client.write_as_is(self.source, &transaction)) {
            Err(Error::Refused(why)) if why.code == ErrorCode::SeqConflict => Ok(false),
            written => written.map(|_| true),
        }
    }
}
