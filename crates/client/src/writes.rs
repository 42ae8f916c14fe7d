//! Writing one transaction at a time, and waiting for each.
//!
//! Every call is a new transaction, unless its caller has named it by a `producer` and a `seq`. So to repeat a call that has
//! ended without its outcome would write it twice. The client keeps that transaction, and takes no other for its source
//! until [`Client::flush`] has settled it.

use std::{borrow::Cow, collections::BTreeMap};

use bytes::Bytes;
use cutwater_api::Written;
use reqwest::{Method, RequestBuilder, header::CONTENT_TYPE};

use crate::{
    Client, Error, Trail, Transaction,
    delivery::{Acknowledged, Delivered, Delivery, Encoded, Progress, is_forgotten, named},
    parse, temporary_name,
};

/// What a client knows of its writes to one source.
#[derive(Default)]
pub(crate) struct Writes {
    /// By producer, the greatest `seq` that a caller chose and whose write has ended in doubt.
    doubted: BTreeMap<String, u64>,
    /// The latest that it numbered, if that was `continued`. The rest must not be written without it.
    part: Option<Acknowledged>,
    /// One that it numbered, and that has no outcome.
    unresolved: Option<(Encoded, Progress)>,
}

impl Client {
    /// Appends a new transaction to a source, once however often it has to be sent, and gives its position.
    ///
    /// After [`Error::Unavailable`] it may be written all the same. Call [`flush`](Client::flush) until that has its outcome:
    /// meanwhile further writes to the source are [`Error::Unresolved`]. A transaction that has its own `producer` and `seq`
    /// is written again instead. One with a `producer` alone continues after that producer's latest write.
    pub fn write(&self, source: &str, transaction: Transaction) -> Result<u64, Error> {
        let (transaction, mut all) = (Encoded::new(transaction, &self.sightings), self.writes.borrow_mut());
        let writes = all.entry(source.to_owned()).or_default();
        if writes.unresolved.is_some() {
            return Err(Error::Unresolved);
        }
        let Some((producer, seq)) = transaction.given_key() else {
            let progress = Progress::new(self, &[&transaction], writes.part.clone());
            return self.deliver(source, writes, (transaction, progress));
        };
        let mut delivery = Delivery::new(self, source, Progress::new(self, &[&transaction], None));
        delivery.progress.trail.in_doubt += usize::from(writes.doubted.get(producer) >= Some(&seq));
        let outcome = delivery.attempt(&[&transaction]);
        if delivery.progress.trail.in_doubt > 0 {
            let greatest = writes.doubted.entry(producer.clone()).or_default();
            *greatest = seq.max(*greatest);
        }
        let Delivered { last, history, .. } = outcome?;
        if *producer != *self.producer.borrow() {
            self.latest_writes.borrow_mut().insert((source.to_owned(), producer.clone()), (seq, history));
        }
        Ok(last)
    }

    /// Goes on with the [`write`](Client::write) to a source that has ended without its outcome, if there is one, and gives
    /// its position. After [`Error::Unavailable`], call it again.
    pub fn flush(&self, source: &str) -> Result<Option<u64>, Error> {
        let mut all = self.writes.borrow_mut();
        let Some(writes) = all.get_mut(source) else { return Ok(None) };
        writes.unresolved.take().map(|write| self.deliver(source, writes, write)).transpose()
    }

    fn deliver(&self, source: &str, writes: &mut Writes, write: (Encoded, Progress)) -> Result<u64, Error> {
        let (transaction, progress) = write;
        let mut delivery = Delivery::new(self, source, progress);
        let outcome = delivery.attempt(&[&transaction]);
        match outcome {
            Ok(_) => writes.part = delivery.progress.after.filter(|_| transaction.is_part()),
            Err(Error::Refused(_) | Error::InDoubt(_)) => {}
            Err(Error::Unusable(_) | Error::Malformed(_)) if delivery.progress.trail.in_doubt == 0 => {}
            Err(_) => writes.unresolved = Some((transaction, delivery.progress)),
        }
        Ok(outcome?.last)
    }

    /// Gives a transaction this client's `producer` and next `seq`, unless it has its own. Until the client writes another,
    /// it is then applied once however often it is written.
    pub fn number(&self, mut transaction: Transaction) -> Transaction {
        if transaction.producer.is_none() && transaction.seq.is_none() {
            (transaction.producer, transaction.seq) =
                (Some(self.producer.borrow().clone()), Some(self.reserve_seqs(1)));
        }
        transaction
    }

    /// Takes a new name if it still has this one, which a source has forgotten, and says so.
    pub(crate) fn retire_name(&self, forgotten: &str) -> bool {
        let is_own = *self.producer.borrow() == forgotten;
        if is_own {
            let random = getrandom::u64().expect("the system has given a random number before");
            self.producer.replace(temporary_name("client", random));
        }
        is_own
    }

    /// Writes a transaction that has its own `producer` and `seq`, so that the caller can send it again.
    /// Any other is [written](Client::write) as usual, or the client's own retries would each be applied.
    /// A refusal says nothing of an earlier call, of which only `write` keeps track.
    pub fn write_as_is(&self, source: &str, transaction: &Transaction) -> Result<u64, Error> {
        if transaction.producer.is_none() || transaction.seq.is_none() {
            return self.write(source, transaction.clone());
        }
        let mut transaction = Cow::Borrowed(transaction);
        if let (None, Some(history)) =
            (&transaction.history, self.history_of(&named(&transaction.follows, &transaction.if_positions)))
        {
            transaction.to_mut().history = Some(history);
        }
        let written = self.write_encoded(source, serde_json::to_vec(&transaction)?.into());
        if written.as_ref().is_err_and(is_forgotten) {
            transaction.producer.iter().for_each(|name| _ = self.retire_name(name));
        }
        written.inspect_err(|error| self.sightings.note_failure(&transaction.follows, error))
    }

    /// The same for one that is JSON already, to which nothing is added. It must have its own `producer` and `seq`.
    pub fn write_encoded(&self, source: &str, json: Bytes) -> Result<u64, Error> {
        Ok(self.post_encoded(source, json)?.position)
    }

    /// The same, with all of the gateway's answer.
    pub fn post_encoded(&self, source: &str, json: Bytes) -> Result<Written, Error> {
        self.post_netted(source, json, false)
    }

    /// The same. If it `is_netted` from several changes, a source that is `alone` refuses it with `source_changed`.
    pub fn post_netted(&self, source: &str, json: Bytes, is_netted: bool) -> Result<Written, Error> {
        let path = ["sources", source, "transactions"];
        let complete = |request| with_write(request, json.clone(), is_netted);
        let written: Written = parse(self.change(Method::POST, &path, &mut Trail::default(), complete)?)?;
        self.sightings.note(&written.history, 1);
        Ok(written)
    }
}

/// Gives a request the body and the headers of a write.
pub(crate) fn with_write(request: RequestBuilder, json: Bytes, is_netted: bool) -> RequestBuilder {
    let request = request.header(CONTENT_TYPE, "application/json").body(json);
    if is_netted { request.header(cutwater_api::status::NETTED_HEADER, "true") } else { request }
}
