//! Replacing relations, by one process at a time for each.
//!
//! A replacement writes as the producer `replace:RELATIONS`, whose [`Sink`] fences any other of the very same relations.
//! Those that share only some are kept apart by *claims*: the checkpoint of the producer `replacing:RELATION` names who
//! last set out to replace that relation. A claim is a lock for as long as the producer that it names holds the source.
//!
//! A replacement opens its sink, and then takes each claim by compare-and-set. It stands back from one that is a lock, and
//! first fences the producer of any other. So of two that overlap only one writes rows, and one that fits a single write
//! never holds the source. The parts of one that was broken off stay hidden until it has been run again.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use cutwater_api::{ProducerState, Transaction};
use cutwater_client::{Client, Error, ErrorCode};

use crate::{
    Relation, Sink,
    sink::{WRITE_BYTES, retry},
};

/// The checkpoint of a replacement that holds the source, and has written no part.
const CLAIMING: &str = "claiming";
/// The most that a producer's name has of its relations' names.
const NAMES_BYTES: usize = 240;

/// A sink whose open transaction has emptied these relations, for about so many `bytes` of rows. It needs a `second`
/// client, as the sink takes the first.
pub fn begin_replacement(
    client: Client,
    second: &Client,
    source: &str,
    relations: &[&Relation],
    bytes: u64,
) -> Result<Sink> {
    let names = BTreeSet::from_iter(relations.iter().map(|relation| &*relation.name));
    let (producer, producers) = (producer_for(&names), Producers { client: second, source });
    // One that will hold the source anyway does so at once, or smaller ones could fence it time and again.
    if bytes >= WRITE_BYTES as u64
        && let state @ ProducerState { continued: false, .. } = producers.state(&producer)?
    {
        producers.swap(&producer, &state, Some(CLAIMING), true)?;
    }
    let mut sink = Sink::open(client, source, &producer)?;
    if let Err(error) = names.iter().try_for_each(|relation| producers.claim(relation, &producer)) {
        if sink.checkpoint() == Some(CLAIMING) {
            sink.commit(None)?;
            sink.flush()?;
        }
        return Err(error);
    }
    sink.restart();
    relations.iter().for_each(|relation| sink.clear(relation));
    Ok(sink)
}

fn producer_for(relations: &BTreeSet<&str>) -> String {
    let names = Vec::from_iter(relations.iter().copied()).join(",");
    if names.len() <= NAMES_BYTES {
        return format!("replace:{names}");
    }
    format!("replace:{names:.NAMES_BYTES$}{:08x}", crc32c::crc32c(names.as_bytes()))
}

/// A source's producers, as registers.
struct Producers<'a> {
    client: &'a Client,
    source: &'a str,
}

impl Producers<'_> {
    fn claim(&self, relation: &str, producer: &str) -> Result<()> {
        let claim = format!("replacing:{relation:.NAMES_BYTES$}");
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
