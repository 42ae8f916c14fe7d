//! A webhook: one POST for each snapshot or diff, or with `--max-body` for each [part](parts) of a large one.
//!
//! Each names the cursor of the one before as `previous`. A receiver that is elsewhere answers `409` with its own, and is believed.
//! One that keeps no cursor gets each event at least once, from the acknowledged cursor on. That is a replay, so it gets a snapshot
//! in place of a merged diff.

mod endpoint;
mod ids;
mod parts;

use std::{
    io::{self, BufReader, BufWriter, Read, Write},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cutwater_api::{Descent, subscriptions::SubscriptionState};
use cutwater_client::EventKind;
use cutwater_client::event::{self, Part};
use reqwest::{Certificate, StatusCode, Url};
use serde_json::{Value, json};
use tempfile::SpooledTempFile;

use self::{
    endpoint::{Answer, Endpoint, Payload},
    ids::Ids,
    parts::{PartCursor, Parts},
};
use crate::{Checkpoint, Lease, Options, Setback, Target, rivals};

/// A larger body waits in a temporary file. It must be whole, and signed, before any of it is sent.
const MEMORY_BYTES: usize = 8 << 20;
/// How often in a row a snapshot is posted again at once, to get between the events of another cluster's sink.
const OUSTING_ATTEMPTS: usize = 20;

/// Where the POSTs go, and what they must be like.
pub struct Receiver {
    /// Its address.
    pub url: Url,
    /// Each POST is signed with all of them.
    pub keys: Vec<Vec<u8>>,
    /// A file of further headers, which is read for each attempt.
    pub header_file: Option<PathBuf>,
    /// The only certificate to trust, if not the system's.
    pub root: Option<Certificate>,
    /// The way to it, if there is no direct one.
    pub proxy: Option<Url>,
    /// A larger event is sent in parts. Without it none is, as a receiver that was not made for parts would act on half a cut.
    pub max_body: Option<u64>,
    /// For how long it may refuse an event, once it has taken any.
    pub retry_refusals: Duration,
}

/// A receiver of POSTs, as a target.
pub struct Webhook {
    subscription: String,
    endpoint: Endpoint,
    /// The most that the operator allows a body.
    max_body: Option<u64>,
    /// The same, or less since the receiver has refused a part as too large.
    limit: u64,
    retry_refusals: Duration,
    /// When the receiver began to refuse the event at hand.
    refused: Option<Instant>,
    /// The cursor of the last POST that the receiver has taken.
    previous: Option<String>,
    /// Whether it has said so itself, and has taken none since.
    has_objected: bool,
    /// The acknowledged cursor at the last checkpoint.
    acked: Option<String>,
    /// A diff is held and nothing is acknowledged, so only the receiver knows whether it has had its snapshot.
    must_ask: bool,
    /// Whether the receiver has agreed with this sink on `previous`. Until then, that is only what earlier sinks have acknowledged.
    is_verified: bool,
    /// Whether the receiver has ever objected. It then takes no POST that does not follow its last.
    keeps_cursor: bool,
    /// Whether the stream is a replay, and has had no snapshot.
    is_replay: bool,
    ids: Ids,
}

impl Webhook {
    /// Checks the receiver's settings, and sends nothing yet.
    pub fn new(options: &Options, receiver: Receiver) -> Result<Webhook> {
        Ok(Webhook {
            subscription: options.subscription.clone(),
            max_body: receiver.max_body,
            limit: receiver.max_body.unwrap_or(u64::MAX),
            retry_refusals: receiver.retry_refusals,
            endpoint: Endpoint::new(receiver, options.lease)?,
            refused: None,
            previous: None,
            has_objected: false,
            acked: None,
            must_ask: false,
            is_verified: false,
            keeps_cursor: false,
            is_replay: false,
            ids: Ids::default(),
        })
    }

    /// What a body has in place of its event's opening brace.
    fn head(&self, kind: EventKind, cursor: &str, previous: Option<&str>) -> String {
        let more = json!({"subscription": self.subscription, "event": kind, "cursor": cursor, "previous": previous});
        format!("{},", more.to_string().strip_suffix('}').expect("an object"))
    }

    /// The event's document, with some more members.
    fn body(&self, kind: EventKind, cursor: &str, previous: Option<&str>, data: &mut dyn Read) -> Result<Payload> {
        let (mut body, mut data) = (BufWriter::new(SpooledTempFile::new(MEMORY_BYTES)), BufReader::new(data));
        body.write_all(self.head(kind, cursor, previous).as_bytes())
            .and_then(|()| io::BufRead::skip_until(&mut data, b'{'))
            .and_then(|_| io::copy(&mut data, &mut body))
            .and_then(|_| Payload::new(body.into_inner()?))
            .context("cannot keep an event in a temporary file")
    }

    /// Asks for the receiver's cursor, with a diff that has the head of an event, changes nothing, and follows itself.
    fn ask(&self, cursor: &str, data: &mut dyn Read, lease: &Lease) -> Result<Answer> {
        let mut empty = Value::Null;
        event::read(data, |part| {
            if let Part::Head(head) = part {
                empty = serde_json::to_value(&head.cut_info)?;
                (empty["lease"], empty["changes"]) = (json!(head.lease), json!({}));
            }
            anyhow::Ok(())
        })?;
        let body = self.body(EventKind::Diff, cursor, Some(cursor), &mut empty.to_string().as_bytes())?;
        self.endpoint.post(&self.ids.question(cursor, lease.number()), &body, lease)
    }

    /// Makes sure that the receiver has what was acknowledged, if it keeps a cursor. It may refuse the question.
    fn verify(&mut self, cursor: &str, event: &mut dyn Read, lease: &Lease) -> Result<()> {
        if let Some(own) = own_cursor(&self.ask(cursor, event, lease)?) {
            self.keeps_cursor = true;
            ensure!(own == self.previous, self.go_to(own));
        }
        self.is_verified = true;
        Ok(())
    }

    /// Lets a snapshot in a replay pass, unless the receiver keeps a cursor. That can have the diff which the snapshot stands for.
    fn admit_snapshot(&mut self, cursor: &str, body: &Payload, lease: &Lease) -> Result<()> {
        if !self.keeps_cursor {
            self.verify(cursor, &mut body.clone(), lease)?;
        }
        ensure!(!self.keeps_cursor, Setback::Again("the receiver keeps a cursor".to_owned()));
        self.is_replay = false;
        Ok(())
    }

    /// Believes the receiver, which has named its own cursor.
    fn go_to(&mut self, own: Option<String>) -> Setback {
        (self.previous, self.has_objected) = (own, true);
        Setback::elsewhere()
    }

    /// Succeeds if the answer to a POST shows that the receiver is at its cursor.
    fn settle(&mut self, cursor: &str, answer: &Answer) -> Result<()> {
        if let Some(own) = own_cursor(answer) {
            self.keeps_cursor = true;
            ensure!(own.as_deref() == Some(cursor), self.go_to(own));
        } else if !answer.status.is_success() {
            let hint = if answer.status == StatusCode::CONFLICT { r#", and not {"cursor": ITS_OWN}"# } else { "" };
            return Err(self.on_refused(answer, hint));
        }
        self.refused = None;
        (self.previous, self.has_objected, self.is_verified) = (Some(cursor.to_owned()), false, true);
        Ok(())
    }

    /// A receiver that has never taken anything is set up wrongly. Any other may be in a deployment.
    fn on_refused(&mut self, answer: &Answer, hint: &str) -> anyhow::Error {
        let has_taken = self.acked.is_some() || self.previous.is_some();
        let is_recent = self.refused.get_or_insert_with(Instant::now).elapsed() < self.retry_refusals;
        let why = answer.describe() + hint;
        if has_taken && is_recent && answer.status != StatusCode::GONE {
            Setback::Unreachable(why).into()
        } else {
            anyhow!(why)
        }
    }

    /// Posts an event whole, unless it is too large and the operator allows parts, or the receiver has had some already.
    fn deliver(&mut self, kind: EventKind, cursor: &str, body: &Payload, lease: &Lease) -> Result<()> {
        let previous = self.previous.clone().filter(|_| kind != EventKind::Snapshot).unwrap_or_default();
        let at = PartCursor::parse(&previous).unwrap_or(PartCursor { base: &previous, event: cursor, rows: 0 });
        let why = "the receiver has had only some parts of an event, which is no longer served as it was";
        ensure!(at.event == cursor, Setback::Diverged(why.to_owned()));
        if at.rows == 0 && (self.max_body.is_none() || body.size <= self.limit) {
            let id = if kind == EventKind::Snapshot {
                self.begin_series(lease)?;
                self.ids.snapshot(cursor)
            } else {
                self.ids.diff(cursor)
            };
            let answer = self.endpoint.post(&id, body, lease)?;
            if answer.status != StatusCode::PAYLOAD_TOO_LARGE {
                return self.settle(cursor, &answer);
            }
            if self.max_body.is_none() {
                let size = body.size;
                let hint = format!(
                    ". Let it take these {size} bytes. Or if it keeps parts until the last has come, give --max-body"
                );
                return Err(self.on_refused(&answer, &hint));
            }
            self.lower_limit(body.size);
        }
        self.deliver_parts(&Parts::parse(&io::read_to_string(body.clone())?)?, at, lease)
    }

    /// Delivers a snapshot that takes the receiver from another cluster, whose sink may keep moving the cursor.
    fn oust(&mut self, ousted: Descent, cursor: &str, mut body: Payload, lease: &Lease) -> Result<()> {
        let kind = EventKind::Snapshot;
        loop {
            let previous = self.previous.clone();
            let outcome = self.deliver(kind, cursor, &body, lease);
            let is_still_theirs = self.stored_cursor().is_some_and(|stored| Descent::split(stored).0 == ousted);
            self.ids.attempt += 1;
            if self.previous == previous || !is_still_theirs || self.ids.attempt == OUSTING_ATTEMPTS {
                return outcome;
            }
            let head = self.head(kind, cursor, previous.as_deref());
            io::copy(&mut body.by_ref().take(head.len() as u64), &mut io::sink())?;
            body = self.body(kind, cursor, self.previous.as_deref(), &mut b"{".chain(body))?;
        }
    }

    /// A further attempt stays in the series of the first. To wait for the registry would let the other sink in again.
    fn begin_series(&mut self, lease: &Lease) -> Result<()> {
        if self.ids.attempt == 0 {
            self.ids.series = lease.begin_series()?;
        }
        Ok(())
    }

    /// Posts the parts that the receiver lacks.
    fn deliver_parts(&mut self, parts: &Parts, mut at: PartCursor, lease: &Lease) -> Result<()> {
        self.begin_series(lease)?;
        loop {
            let rows = parts.next(at.rows, self.limit.try_into().unwrap_or(usize::MAX), at);
            let (next, is_last) = (PartCursor { rows: rows.end, ..at }, rows.end == parts.rows());
            let cursor = if is_last { at.event.to_owned() } else { next.to_string() };
            let mut body = SpooledTempFile::new(usize::MAX);
            body.write_all(parts.render(rows.clone(), self.previous.as_deref(), &cursor)?.as_bytes())?;
            let body = Payload::new(body)?;
            let answer = self.endpoint.post(&self.ids.part(at.event, &rows), &body, lease)?;
            if answer.status == StatusCode::PAYLOAD_TOO_LARGE {
                if rows.len() <= 1 {
                    let why = "the event's head or one of its rows is so large";
                    return Err(self.on_refused(&answer, &format!(". Let it take these {} bytes, as {why}", body.size)));
                }
                self.lower_limit(body.size);
                continue;
            }
            self.settle(&cursor, &answer)?;
            if is_last {
                return Ok(());
            }
            at = next;
        }
    }

    /// The receiver has refused so many bytes.
    fn lower_limit(&mut self, size: u64) {
        self.limit = size - size.div_ceil(3);
        tracing::warn!("the receiver answers 413 to {size} bytes; sending parts of up to {}", self.limit);
    }
}

impl Target for Webhook {
    fn connect(&mut self, _: &SubscriptionState) -> Result<()> {
        Ok(())
    }

    fn checkpoint(&mut self, subscription: &SubscriptionState) -> Result<Option<Checkpoint>> {
        self.ids = Ids::of(subscription);
        // If that has moved, another sink may have delivered since the objection.
        self.has_objected &= self.acked == subscription.acked;
        self.refused.take_if(|_| self.acked != subscription.acked);
        self.acked.clone_from(&subscription.acked);
        if !self.has_objected {
            self.previous.clone_from(&subscription.unchanged_since);
        }
        let is_held = subscription.held.is_some() && subscription.hold_above.is_some();
        self.must_ask = is_held && subscription.acked.is_none() && !self.has_objected;
        let cursor = if self.has_objected { &self.previous } else { &subscription.acked };
        let may_be_ahead = !self.keeps_cursor;
        let whole = |cursor: &Option<String>| {
            let cursor = cursor.as_deref().map(|cursor| PartCursor::parse(cursor).map_or(cursor, |part| part.base));
            cursor.filter(|cursor| !cursor.is_empty()).map(str::to_owned)
        };
        let checkpoint = whole(cursor).zip(whole(&self.previous));
        self.is_replay = may_be_ahead && checkpoint.is_some();
        Ok(checkpoint.map(|(cursor, unchanged_since)| Checkpoint { cursor, unchanged_since, may_be_ahead }))
    }

    fn stored_cursor(&self) -> Option<&str> {
        let own = self.previous.as_deref().filter(|_| self.has_objected)?;
        Some(PartCursor::parse(own).map_or(own, |part| part.event))
    }

    fn must_ask(&self) -> bool {
        self.must_ask
    }

    fn apply(&mut self, kind: EventKind, cursor: &str, data: &mut dyn Read, lease: &Lease) -> Result<()> {
        if kind == EventKind::Progress {
            return if self.is_verified { Ok(()) } else { self.verify(cursor, data, lease) };
        } else if self.must_ask {
            self.settle(cursor, &self.ask(cursor, data, lease)?)?;
            // It has taken that, so it keeps no cursor.
            bail!(self.go_to(None));
        }
        let body = self.body(kind, cursor, self.previous.as_deref(), data)?;
        if kind == EventKind::Snapshot && self.is_replay {
            self.admit_snapshot(cursor, &body, lease)?;
        }
        match self.stored_cursor().and_then(|stored| rivals::ousted_by(kind, cursor, stored)) {
            Some(ousted) => {
                let outcome = self.oust(ousted, cursor, body, lease);
                self.ids.attempt = 0;
                outcome
            }
            None => self.deliver(kind, cursor, &body, lease),
        }
    }
}

/// What a `409` says: the receiver's cursor, or that it has none.
fn own_cursor(answer: &Answer) -> Option<Option<String>> {
    let text = (answer.status == StatusCode::CONFLICT).then_some(&answer.text)?;
    serde_json::from_value(serde_json::from_str::<Value>(text).ok()?.get_mut("cursor")?.take()).ok()
}
