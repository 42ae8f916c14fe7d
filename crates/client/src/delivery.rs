//! Getting a batch into a source's log, and knowing whether it is there.
//!
//! An attempt without an answer is *in doubt*: it may have been written, or may yet be. The refusal of a retry does not
//! settle that, as a revision may have removed a relation in between. The producer's latest `seq` shows whether it has been
//! written. If not, it is *fenced*: any other write with its first `seq`, if only an empty one, keeps it out for good.
//!
//! A batch may depend on an earlier write, and is then not written on a log that has lost that, as by a restore. If it
//! directly follows that write it is `consecutive`, and otherwise the producer's latest `seq` is read first.
//!
//! A client's own name is *temporary*: a tenant's source may forget it, and then refuses it for good. With no attempt in doubt,
//! the batch goes on under another.

use std::time::UNIX_EPOCH;

use bytes::Bytes;
use cutwater_api::{Changes, EarlierWrite, ErrorCode, Pipelined, ProducerState, StreamError, Written};
use reqwest::{Method, header::CONTENT_TYPE};
use serde::Serialize;

use crate::{
    Client, Error, FirstAttempt, Positions, Problem, RESPONSE_TIMEOUT, Trail, Transaction, history::Sightings, parse,
};

/// A transaction, ready to join a batch.
pub(crate) struct Encoded {
    header: Header,
    /// The members that a transaction of a batch has, as JSON.
    changes: Vec<u8>,
    /// Whether it ends a transaction in parts. Whatever shared its batch would appear with those.
    pub(crate) is_last_part: bool,
}

/// What a request says of its batch as a whole.
#[derive(Clone, Serialize)]
struct Header {
    producer: Option<String>,
    seq: Option<u64>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    consecutive: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    heartbeat: bool,
    follows: Positions,
    #[serde(skip_serializing_if = "Positions::is_empty")]
    if_positions: Positions,
    #[serde(skip_serializing_if = "Option::is_none")]
    history: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    previous: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    instance: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pipeline: Option<Pipelined>,
    checkpoint: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    continued: bool,
}

impl Encoded {
    /// The positions that it follows mean what they do now, however long it waits.
    pub(crate) fn new(transaction: Transaction, sightings: &Sightings) -> Encoded {
        let Transaction { producer, seq, consecutive, follows, history, instance, checkpoint, continued, .. } =
            transaction;
        let Transaction { pipeline, if_positions, meta, alone, clear, delete, insert, .. } = transaction;
        let object = to_json(&Changes { meta, alone, clear, delete, insert });
        let history = history.or_else(|| sightings.history_of(&named(&follows, &if_positions)));
        let header = Header {
            producer,
            seq,
            consecutive,
            heartbeat: transaction.heartbeat,
            follows,
            if_positions,
            history,
            previous: transaction.previous,
            instance,
            pipeline,
            checkpoint,
            continued,
        };
        Encoded { header, changes: object[1..object.len() - 1].into(), is_last_part: false }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.changes.len()
    }

    pub(crate) fn can_share_a_batch(&self, other: &Encoded) -> bool {
        let is_alike = self.terms() == other.terms();
        !self.goes_by_itself() && !other.goes_by_itself() && is_alike
    }

    fn goes_by_itself(&self) -> bool {
        self.has_own_idempotency_key() || self.is_last_part || !self.header.if_positions.is_empty()
    }

    fn terms(&self) -> (&Positions, &Option<String>, bool, bool) {
        (&self.header.follows, &self.header.history, self.header.continued, self.header.consecutive)
    }

    /// The `producer` and `seq` that its caller has given it, so that the caller can send it again.
    pub(crate) fn given_key(&self) -> Option<(&String, u64)> {
        self.header.producer.as_ref().zip(self.header.seq)
    }

    /// Whether it is `continued`.
    pub(crate) fn is_part(&self) -> bool {
        self.header.continued
    }

    pub(crate) fn has_own_idempotency_key(&self) -> bool {
        self.header.producer.is_some() || self.header.seq.is_some()
    }
}

/// So many transactions from the front of a batch are in the log, and the last of them has this position.
pub(crate) struct Delivered {
    pub(crate) count: usize,
    pub(crate) last: u64,
    pub(crate) history: String,
}

/// A write that has been acknowledged.
#[derive(Clone)]
pub(crate) struct Acknowledged {
    /// Its `producer` and `seq`.
    pub(crate) key: (String, u64),
    /// `None` while it is still in flight.
    pub(crate) history: Option<String>,
}

/// What is known of one batch, from its first attempt until its last transaction has an outcome.
pub(crate) struct Delivery<'a> {
    client: &'a Client,
    source: &'a str,
    pub(crate) progress: Progress,
}

/// How far a [`Delivery`] has come. Another can go on from it.
pub(crate) struct Progress {
    /// The client's own name, as the batch goes with it.
    name: String,
    /// Whether the client has taken that for this batch.
    is_renamed: bool,
    /// The history of the latest write under the name before. Only this shows a restore until one is written under the new name.
    before_renaming: Option<String>,
    /// That of the first transaction that is not known to be written. `None` if that has its own `producer` or `seq`.
    seq: Option<u64>,
    /// For a transaction with a `producer` and no `seq`: the one after that producer's latest, once that has been read.
    next_of_name: Option<u64>,
    /// The latest write that the log must have, if any. It moves on with each delivery.
    pub(crate) after: Option<Acknowledged>,
    /// How many transactions an attempt may have, while the cause of a refusal is sought.
    most: usize,
    /// The attempts with that `seq`.
    pub(crate) trail: Trail,
    /// A fence that is in doubt itself, and the refusal that it will make final.
    fence: Option<(Encoded, Box<Problem>)>,
    /// Its place in a pipeline. A fence has none, and so keeps out the writes behind it too.
    pub(crate) place: Option<Pipelined>,
    /// The answer to an attempt that was made ahead.
    answer: Option<Written>,
}

impl Progress {
    /// That of a batch which has not been attempted.
    pub(crate) fn new(client: &Client, batch: &[&Encoded], after: Option<Acknowledged>) -> Progress {
        let seq = (!batch[0].has_own_idempotency_key()).then(|| client.reserve_seqs(batch.len()));
        Progress {
            name: client.producer.borrow().clone(),
            is_renamed: false,
            before_renaming: None,
            seq,
            next_of_name: None,
            after,
            most: batch.len(),
            trail: Trail::default(),
            fence: None,
            place: None,
            answer: None,
        }
    }

    /// Goes on from an attempt that was made ahead, now that all before it have been answered.
    pub(crate) fn resume(&mut self, FirstAttempt { outcome, trail, .. }: FirstAttempt) {
        (self.answer, self.trail) = (outcome.ok(), trail);
        self.place.iter_mut().for_each(|place| place.unanswered = 0);
    }
}

impl<'a> Delivery<'a> {
    pub(crate) fn new(client: &'a Client, source: &'a str, progress: Progress) -> Delivery<'a> {
        Delivery { client, source, progress }
    }

    /// Writes all that is left of the batch, or some from its front. [`Error::Refused`] means that none of it ever will be.
    /// After [`Error::Unavailable`], call it again with the same.
    pub(crate) fn attempt(&mut self, rest: &[&Encoded]) -> Result<Delivered, Error> {
        loop {
            let outcome = match self.progress.fence.take() {
                Some((fence, refusal)) => self.fence_off(fence, refusal).map(Some),
                None => self.attempt_front(&rest[..self.progress.most.min(rest.len())]),
            };
            if outcome.as_ref().is_err_and(is_forgotten) && self.rename(rest[0]) {
                continue;
            }
            let outcome = outcome.map_err(|error| match error {
                Error::Unavailable { gateway, reason } if self.progress.trail.in_doubt > 0 => {
                    Error::Unavailable { gateway, reason: format!("{reason}; {}", self.how_to_find_out(rest[0])) }
                }
                other => other,
            });
            if let Some(delivered) = outcome? {
                let last = self.key(rest[0]).map(|(producer, seq)| (producer, seq + (delivered.count as u64 - 1)));
                let last = last.map(|key| Acknowledged { key, history: Some(delivered.history.clone()) });
                self.progress.after = last.or(self.progress.after.take());
                self.progress.seq = self.progress.seq.map(|seq| seq + delivered.count as u64);
                self.progress.trail = Trail::default();
                return Ok(delivered);
            }
        }
    }

    /// Has the batch go with a new name in place of one that is forgotten, if that is safe, and says so.
    fn rename(&mut self, first: &Encoded) -> bool {
        let Some((old, _)) = self.key(first).filter(|_| !self.progress.is_renamed) else { return false };
        let (progress, is_first) = (&mut self.progress, self.client.retire_name(&old));
        if progress.seq.is_none() || progress.trail.in_doubt > 0 {
            return false;
        }
        (progress.name, progress.is_renamed) = (self.client.producer.borrow().clone(), is_first);
        match progress.after.take_if(|after| after.key.0 == old) {
            Some(after) if is_first => progress.before_renaming = after.history,
            // It was sent behind a batch that has since been written under the new name.
            Some(after) => progress.after = Some(Acknowledged { key: (progress.name.clone(), after.key.1), ..after }),
            None => {}
        }
        true
    }

    /// The error with which the rest of the batch is given up, if it was not refused.
    pub(crate) fn give_up(&self, first: &Encoded, error: Error) -> Error {
        match error {
            Error::InDoubt(_) => error,
            _ if self.progress.trail.in_doubt == 0 => Error::Unusable(format!("it is not written: {error}")),
            Error::Unavailable { .. } => Error::InDoubt(format!("it may have been written: {error}")),
            _ => Error::InDoubt(format!("it may have been written ({error}); {}", self.how_to_find_out(first))),
        }
    }

    fn how_to_find_out(&self, first: &Encoded) -> String {
        let Header { producer, seq, .. } = self.header(&[first]);
        let (source, producer, seq) = (self.source, producer.unwrap_or_default(), seq.unwrap_or_default());
        format!("to find out, GET /v1/sources/{source}/producers/{producer}: it was sent with `seq` {seq}")
    }

    /// `None` if something else is to be tried next.
    fn attempt_front(&mut self, front: &[&Encoded]) -> Result<Option<Delivered>, Error> {
        self.continue_after_latest(front[0])?;
        if !self.is_consecutive(front[0]) {
            if let Some((producer, _)) = self.after().filter(|(producer, _)| has_no_path(producer)) {
                let why = format!(
                    "no restore could be noticed after the producer `{producer}`; give it another name, or `seq`s that rise by 1 from 1"
                );
                return Err(Error::Unusable(why));
            }
            self.check_not_rewound()?;
        }
        let refusal = match self.post(front) {
            Err(Error::Refused(refusal)) => refusal,
            outcome => return outcome.map(Some),
        };
        if refusal.code == ErrorCode::SeqConflict {
            self.check_not_rewound()?;
        }
        let mut latest = None;
        if self.progress.trail.in_doubt > 0 {
            // A producer that its caller names may have other writers, so its `seq` proves nothing.
            if self.progress.seq.is_none() || is_passing(&refusal) {
                return Err(self.in_doubt(front[0], &refusal));
            }
            match self.latest(front[0])? {
                (_, Some(delivered)) => return Ok(Some(delivered)),
                (state, None) => latest = Some(state),
            }
        }
        if front.len() > 1 && matches!(refusal.code, ErrorCode::BadBody | ErrorCode::BodyTooLarge) {
            // Ever smaller attempts write all that precedes the bad transaction, and single it out.
            self.progress.most = front.len() / 2;
            return Ok(None);
        }
        let Some(ProducerState { checkpoint, continued, .. }) = latest else { return Err(Error::Refused(refusal)) };
        let fence = Transaction { checkpoint, continued, ..Transaction::default() };
        self.progress.place = None;
        self.progress.fence = Some((Encoded::new(fence, &self.client.sightings), refusal));
        Ok(None)
    }

    /// Numbers a transaction that has a `producer` and no `seq` after that producer's latest write.
    fn continue_after_latest(&mut self, first: &Encoded) -> Result<(), Error> {
        let (Some(producer), None) = (&first.header.producer, first.header.seq.or(self.progress.next_of_name)) else {
            return Ok(());
        };
        if has_no_path(producer) {
            return Err(Error::Unusable(format!("give the producer `{producer}` a `seq`, or another name")));
        }
        let latest = self.client.producer_state(self.source, producer)?.unwrap_or_default();
        let is_own_part = self.after() == Some(&(producer.clone(), latest.seq));
        if latest.continued && !first.header.continued && !is_own_part {
            return Err(conflict(format!(
                "`{producer}` has left a transaction in parts unfinished, and this write would publish half of it; \
                 to end it, give a `seq` above {}",
                latest.seq
            )));
        }
        self.progress.next_of_name = Some(latest.seq.saturating_add(1));
        Ok(())
    }

    /// The `producer` and `seq` with which the first transaction goes.
    fn key(&self, first: &Encoded) -> Option<(String, u64)> {
        let given = || first.header.producer.clone().zip(first.header.seq.or(self.progress.next_of_name));
        self.progress.seq.map(|seq| (self.progress.name.clone(), seq)).or_else(given)
    }

    fn is_consecutive(&self, first: &Encoded) -> bool {
        // A log takes `seq` 1 also from a producer that has never written, so that does not show that it has `seq` 0.
        let previous = self.key(first).filter(|&(_, seq)| seq > 1).map(|(producer, seq)| (producer, seq - 1));
        previous.is_some() && previous.as_ref() == self.after()
    }

    /// The `producer` and `seq` of the write that the batch depends on.
    fn after(&self) -> Option<&(String, u64)> {
        self.progress.after.as_ref().map(|after| &after.key)
    }

    /// Refuses the batch if the log has lost the write that it depends on.
    fn check_not_rewound(&self) -> Result<(), Error> {
        let (source, Some((producer, after))) = (self.source, self.after()) else { return Ok(()) };
        if has_no_path(producer) {
            return Ok(());
        }
        let latest = match self.client.producer_state(source, producer) {
            Err(Error::Refused(why)) if self.progress.trail.in_doubt > 0 => {
                return if is_passing(&why) { Err(self.client.unsettled(&why)) } else { Ok(()) };
            }
            state => state?.map(|state| state.seq),
        };
        if latest >= Some(*after) {
            return Ok(());
        }
        Err(conflict(format!(
            "`{source}` has been put back to before `seq` {after} of the producer `{producer}`; \
             see what its log has, and go on from there with a new producer"
        )))
    }

    /// Gives the refusal, unless an attempt that was in doubt has come first.
    fn fence_off(&mut self, fence: Encoded, refusal: Box<Problem>) -> Result<Delivered, Error> {
        let outcome = match self.post(&[&fence]) {
            Ok(_) => return Err(Error::Refused(refusal)),
            Err(Error::Refused(why)) if why.code == ErrorCode::SeqConflict => {
                self.latest(&fence).and_then(|(_, delivered)| delivered.ok_or_else(|| self.in_doubt(&fence, &why)))
            }
            Err(Error::Refused(why)) => Err(self.in_doubt(&fence, &why)),
            Err(error) => Err(error),
        };
        outcome.inspect_err(|_| self.progress.fence = Some((fence, refusal)))
    }

    /// Where the producer stands, and what of the batch that includes. The client's own producer has no other writer.
    fn latest(&self, first: &Encoded) -> Result<(ProducerState, Option<Delivered>), Error> {
        let state = match self.client.producer_state(self.source, &self.progress.name) {
            Err(Error::Refused(why)) => return Err(self.in_doubt(first, &why)),
            state => state?.unwrap_or_default(),
        };
        // Later batches may have been written behind it.
        let (seq, last, history) = match state.earlier.iter().find(|write| Some(write.seq) >= self.progress.seq) {
            Some(EarlierWrite { seq, position, history }) => (*seq, *position, history),
            None => (state.seq, state.position, &state.history),
        };
        let beyond = self.progress.seq.and_then(|first| seq.checked_sub(first));
        self.client.sightings.note(history, beyond.unwrap_or(0) + 1);
        let delivered = beyond.map(|beyond| Delivered { count: beyond as usize + 1, last, history: history.clone() });
        Ok((state, delivered))
    }

    /// The error for a refusal that leaves the doubt.
    fn in_doubt(&self, first: &Encoded, refusal: &Problem) -> Error {
        if is_passing(refusal) {
            return self.client.unsettled(refusal);
        }
        let advice = self.how_to_find_out(first);
        Error::InDoubt(format!("it may have been written, and its retry was refused ({refusal}); {advice}"))
    }

    /// The history of the write before, if its caller has named the producer: after a restore, another writer of that name
    /// may have come to the same `seq`.
    fn previous(&self, first: &Encoded) -> Option<String> {
        let (producer, seq) = self.key(first).filter(|_| self.progress.seq.is_none())?;
        if let Some(after) = &self.progress.after {
            return after.history.clone();
        }
        let (read, history) = self.client.latest_writes.borrow().get(&(self.source.to_owned(), producer))?.clone();
        (read.checked_add(1) == Some(seq)).then_some(history)
    }

    fn header(&self, batch: &[&Encoded]) -> Header {
        let mut header = batch[0].header.clone();
        header.checkpoint.clone_from(&batch[batch.len() - 1].header.checkpoint);
        header.heartbeat = batch.iter().any(|it| it.header.heartbeat);
        header.consecutive |= self.is_consecutive(batch[0]);
        header.previous = header.previous.or_else(|| self.previous(batch[0]).or(self.progress.before_renaming.clone()));
        match self.progress.seq {
            Some(seq) => Header {
                producer: Some(self.progress.name.clone()),
                seq: Some(seq),
                pipeline: self.progress.place.clone(),
                ..header
            },
            // Another writer of that name may take the same `seq`, and its equal write is no retry of this one.
            None if self.progress.next_of_name.is_some() => {
                Header { seq: self.progress.next_of_name, instance: Some(self.progress.name.clone()), ..header }
            }
            None => header,
        }
    }

    /// The last segment of the path to which a batch is posted, and its body.
    pub(crate) fn request(&self, batch: &[&Encoded]) -> (&'static str, Bytes) {
        let (endpoint, open, close) =
            if batch.len() == 1 { ("transactions", ",", "}") } else { ("batches", ",\"transactions\":[{", "}]}") };
        let changes = Vec::from_iter(batch.iter().map(|transaction| &transaction.changes[..])).join(&b"},{"[..]);
        let header = to_json(&self.header(batch));
        (endpoint, [&header[..header.len() - 1], open.as_bytes(), &changes, close.as_bytes()].concat().into())
    }

    fn post(&mut self, batch: &[&Encoded]) -> Result<Delivered, Error> {
        let Written { position, history, .. } = self.progress.answer.take().map_or_else(|| self.call(batch), Ok)?;
        self.client.sightings.note(&history, batch.len() as u64);
        Ok(Delivered { count: batch.len(), last: position, history })
    }

    fn call(&mut self, batch: &[&Encoded]) -> Result<Written, Error> {
        let (endpoint, body) = self.request(batch);
        let path = ["sources", self.source, endpoint];
        let answer =
            self.client.call_within(RESPONSE_TIMEOUT, Method::POST, &path, &mut self.progress.trail, |request| {
                request.header(CONTENT_TYPE, "application/json").body(body.clone())
            });
        let Header { follows, if_positions, .. } = &batch[0].header;
        parse(answer.inspect_err(|error| self.client.sightings.note_failure(&named(follows, if_positions), error))?)
    }
}

/// The positions for which a write's `history` is to vouch.
pub(crate) fn named(follows: &Positions, if_positions: &Positions) -> Positions {
    follows.clone().into_iter().chain(if_positions.clone()).collect()
}

/// A name for a new producer that a tenant's source may forget, so that any number of them can come and go.
pub fn temporary_name(prefix: &str, random: u64) -> String {
    format!("{prefix}-{random:016x}~made~{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_millis())
}

pub(crate) fn is_forgotten(error: &Error) -> bool {
    matches!(error, Error::Refused(why) if why.code == ErrorCode::ProducerForgotten)
}

fn conflict(detail: String) -> Error {
    let problem = StreamError { code: ErrorCode::SeqConflict, detail, limit: None, temporary: false }.into();
    Error::Refused(Box::new(Problem { title: "Conflict".into(), status: 409, ..problem }))
}

/// Whether no request can ask where a producer stands.
fn has_no_path(producer: &str) -> bool {
    matches!(producer, "" | "." | "..")
}

/// Whether a refusal is of the token or of the moment, and says nothing of the batch.
fn is_passing(refusal: &Problem) -> bool {
    refusal.status == 401 || refusal.is_crowded()
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("rows and names are JSON")
}
