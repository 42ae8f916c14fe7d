//! Replacing relations, by one process at a time for each.
//!
//! A replacement writes as the producer `replace:RELATIONS`, whose [`Sink`] fences any other of the very same relations.
//! Those that share only some are kept apart by *claims*: the checkpoint of the producer `replacing:RELATION` names who
//! last set out to replace that relation. A claim is a lock for as long as the producer that it names holds the source.
//!
//! A replacement holds the source first, and then takes each claim by compare-and-set. So of two that overlap, the later
//! sees the earlier and stands back. The parts of one that was broken off stay hidden until it has been run again.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow};
use cutwater_api::{ProducerState, Transaction};
use cutwater_client::{Client, Error, ErrorCode};

use crate::{Relation, Sink, SinkError, sink::retry};

/// The checkpoint of a replacement that holds the source, and has written no part.
const CLAIMING: &str = "claiming";
/// The most that a producer's name has of its relations' names.
const NAMES_BYTES: usize = 240;

/// A sink whose open transaction has emptied these relations. It needs a `second` client, as the sink takes the first.
pub fn begin_replacement(client: Client, second: &Client, source: &str, relations: &[&Relation]) -> Result<Sink> {
    let names = BTreeSet::from_iter(relations.iter().map(|relation| &*relation.name));
    let (producer, producers) = (producer_for(&names), Producers { client: second, source });
    let state = producers.state(&producer)?;
    if !state.continued {
        producers.swap(&producer, &state, CLAIMING, true)?;
    }
    let mut sink = Sink::open(client, source, &producer)?;
    if !sink.is_held() {
        return Err(SinkError::Fenced(producer).into());
    }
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
            if let Some(other) = state.checkpoint.as_deref().filter(|other| *other != producer)
                && self.state(other)?.continued
            {
                return Err(anyhow!(
                    "`{relation}` is being replaced by the producer `{other}`, so this changes nothing. Wait for that \
                     command to end, or if it was broken off, run it again for the relations in that name"
                ));
            }
            if self.swap(&claim, &state, producer, false)? {
                return Ok(());
            }
        }
    }

    fn state(&self, producer: &str) -> Result<ProducerState, Error> {
        Ok(retry(|| self.client.producer_state(self.source, producer))?.unwrap_or_default())
    }

    /// Writes an empty transaction, and says so, unless the producer has written since it was in this state.
    fn swap(&self, producer: &str, state: &ProducerState, checkpoint: &str, continued: bool) -> Result<bool, Error> {
        let (producer, seq, checkpoint) = (Some(producer.into()), Some(state.seq + 1), Some(checkpoint.into()));
        let transaction = Transaction { producer, seq, checkpoint, continued, ..Transaction::default() };
        match retry(|| self.client.write_as_is(self.source, &transaction)) {
            Err(Error::Refused(why)) if why.code == ErrorCode::SeqConflict => Ok(false),
            written => written.map(|_| true),
        }
    }
}
