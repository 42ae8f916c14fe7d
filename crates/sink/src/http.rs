//! A webhook: one POST for each snapshot or diff, signed as in Standard Webhooks.
//!
//! Each names the cursor of the one before as `previous`. A receiver that is elsewhere answers `409` with its own, and is believed.
//! One that keeps no cursor gets each event at least once, from the acknowledged cursor on.

use std::{
    io,
    io::{BufReader, BufWriter, Read, Seek, Write},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use cutwater_api::subscriptions::SubscriptionState;
use cutwater_client::EventKind;
use hmac::{Hmac, Mac};
use reqwest::{
    Certificate, StatusCode, Url,
    blocking::{Body, Client},
    header::CONTENT_TYPE,
    redirect::Policy,
};
use serde_json::{Value, json};
use sha2::Sha256;
use tempfile::SpooledTempFile;

use crate::{
    Checkpoint, Options, Setback, Target,
    event::{self, Part},
};

/// A larger body waits in a temporary file. It must be whole, and signed, before any of it is sent.
const MEMORY_BYTES: usize = 8 << 20;
/// How long the receiver has for a POST, and for how many bytes it has one more second.
const TIMEOUT: Duration = Duration::from_secs(30);
const BYTES_PER_SECOND: u64 = 256 << 10;
/// A receiver's host takes a body of this size at once, even while the receiver does not read.
const WINDOW_BYTES: u64 = 8 << 10;
/// A silent host is probed so many times within a lease, and then taken for dead.
const PROBES: u32 = 3;
/// So much of a response is read.
const RESPONSE_BYTES: u64 = 4 << 10;

/// A receiver of POSTs.
pub struct Webhook {
    subscription: String,
    url: Url,
    key: Option<Vec<u8>>,
    /// For a body of up to [`WINDOW_BYTES`]. It gives a connection up when the host acknowledges nothing for a lease.
    for_small: Client,
    /// Linux would count against that limit the time for which a live receiver does not read. So a larger body has none, and
    /// gets a new connection, which shows that the host is there.
    for_large: Client,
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
}

impl Webhook {
    /// With a `root`, it trusts that certificate and no other.
    pub fn new(options: &Options, url: Url, key: Option<Vec<u8>>, root: Option<Certificate>) -> Result<Webhook> {
        ensure!(matches!(url.scheme(), "http" | "https"), "--to must begin with http:// or https://");
        if key.is_none() {
            tracing::warn!("without --key-file the POSTs are not signed");
        }
        let builder = || {
            let probe_after = (options.lease / (PROBES + 1)).max(Duration::from_secs(1));
            let builder = Client::builder().no_proxy().redirect(Policy::none()).connect_timeout(options.lease);
            let builder =
                builder.tcp_keepalive(probe_after).tcp_keepalive_interval(probe_after).tcp_keepalive_retries(PROBES);
            if root.is_none() && url.scheme() == "https" { builder } else { builder.tls_certs_only(root.clone()) }
        };
        let for_small = builder().tcp_user_timeout(options.lease).build()?;
        let for_large = builder().tcp_user_timeout(None).pool_max_idle_per_host(0).build()?;
        let subscription = options.subscription.clone();
        Ok(Webhook {
            subscription,
            url,
            key,
            for_small,
            for_large,
            previous: None,
            has_objected: false,
            acked: None,
            must_ask: false,
            is_verified: false,
        })
    }

    /// The event's document, with some more members.
    fn body(
        &self,
        kind: EventKind,
        cursor: &str,
        previous: Option<&str>,
        data: &mut dyn Read,
    ) -> Result<SpooledTempFile> {
        let more = json!({"subscription": self.subscription, "event": kind, "cursor": cursor, "previous": previous});
        let (mut body, mut data) = (BufWriter::new(SpooledTempFile::new(MEMORY_BYTES)), BufReader::new(data));
        write!(body, "{},", more.to_string().strip_suffix('}').expect("an object"))
            .and_then(|()| io::BufRead::skip_until(&mut data, b'{'))
            .and_then(|_| io::copy(&mut data, &mut body))
            .and_then(|_| Ok(body.into_inner()?))
            .context("cannot keep an event in a temporary file")
    }

    /// Asks for the receiver's cursor, with a diff that has the head of an event, changes nothing, and follows itself.
    fn ask(&self, cursor: &str, data: &mut dyn Read) -> Result<(StatusCode, String)> {
        let mut empty = Value::Null;
        event::read(data, |part| {
            if let Part::Head(head) = part {
                empty = serde_json::to_value(&head.cut_info)?;
                (empty["lease"], empty["changes"]) = (json!(head.lease), json!({}));
            }
            Ok(())
        })?;
        // A snapshot may follow at the same cursor, and must not pass for a repetition.
        let id = format!("{cursor}-question");
        self.post(&id, self.body(EventKind::Diff, cursor, Some(cursor), &mut empty.to_string().as_bytes())?)
    }

    /// Makes sure that the receiver has what was acknowledged, as the next diff may be days away. It may refuse the question.
    fn verify(&mut self, cursor: &str, progress: &mut dyn Read) -> Result<()> {
        let (status, text) = self.ask(cursor, progress)?;
        if let Some(own) = own_cursor(&text).filter(|own| status == StatusCode::CONFLICT && *own != self.previous) {
            (self.previous, self.has_objected) = (own, true);
            bail!(Setback::elsewhere());
        }
        self.is_verified = true;
        Ok(())
    }

    /// Succeeds if the answer to a POST shows that the receiver is at its cursor.
    fn settle(&mut self, cursor: &str, (status, text): (StatusCode, String)) -> Result<()> {
        let answer = || describe(status, &text);
        if status == StatusCode::CONFLICT {
            let own = own_cursor(&text).with_context(|| format!("{}, and not {{\"cursor\": ITS_OWN}}", answer()))?;
            if own.as_deref() != Some(cursor) {
                (self.previous, self.has_objected) = (own, true);
                bail!(Setback::elsewhere());
            }
        } else {
            ensure!(status.is_success(), answer());
        }
        (self.previous, self.has_objected, self.is_verified) = (Some(cursor.to_owned()), false, true);
        Ok(())
    }

    /// Gives the answer, unless that is a failure which may pass.
    fn post(&self, id: &str, mut body: SpooledTempFile) -> Result<(StatusCode, String)> {
        let (size, time) = (body.stream_position()?, UNIX_EPOCH.elapsed()?.as_secs());
        let http = if size <= WINDOW_BYTES { &self.for_small } else { &self.for_large };
        let mut request = (http.post(self.url.clone()).header(CONTENT_TYPE, "application/json"))
            .header("idempotency-key", id)
            .header("webhook-id", id)
            .header("webhook-timestamp", time)
            .timeout(TIMEOUT + Duration::from_secs(size / BYTES_PER_SECOND));
        if let Some(key) = &self.key {
            let mut mac = Hmac::<Sha256>::new_from_slice(key)?.chain_update(format!("{id}.{time}."));
            body.rewind()?;
            io::copy(&mut body, &mut mac)?;
            request = request
                .header("webhook-signature", format!("v1,{}", BASE64_STANDARD.encode(mac.finalize().into_bytes())));
        }
        body.rewind()?;
        // The address may have a secret in it.
        let failed = |error: reqwest::Error| {
            Setback::Unreachable(format!("the receiver did not answer: {:#}", anyhow::Error::from(error.without_url())))
        };
        let response = request.body(Body::sized(body, size)).send().map_err(failed)?;
        let (status, mut text) = (response.status(), Vec::new());
        response
            .take(RESPONSE_BYTES)
            .read_to_end(&mut text)
            .map_err(|error| Setback::Unreachable(error.to_string()))?;
        let text = String::from_utf8_lossy(&text).into_owned();
        if status.is_server_error() || matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS) {
            bail!(Setback::Unreachable(describe(status, &text)));
        }
        Ok((status, text))
    }
}

impl Target for Webhook {
    fn connect(&mut self, _: &SubscriptionState) -> Result<()> {
        Ok(())
    }

    fn checkpoint(&mut self, subscription: &SubscriptionState) -> Result<Option<Checkpoint>> {
        // If that has moved, another sink may have delivered since the objection.
        self.has_objected &= self.acked == subscription.acked;
        self.acked.clone_from(&subscription.acked);
        if !self.has_objected {
            self.previous.clone_from(&subscription.unchanged_since);
        }
        let is_held = subscription.held.is_some() && subscription.hold_above.is_some();
        self.must_ask = is_held && subscription.acked.is_none() && !self.has_objected;
        let cursor = if self.has_objected { &self.previous } else { &subscription.acked };
        Ok(cursor
            .clone()
            .zip(self.previous.clone())
            .map(|(cursor, unchanged_since)| Checkpoint { cursor, unchanged_since }))
    }

    fn must_ask(&self) -> bool {
        self.must_ask
    }

    fn apply(&mut self, kind: EventKind, cursor: &str, data: &mut dyn Read) -> Result<()> {
        if kind == EventKind::Progress {
            return if self.is_verified { Ok(()) } else { self.verify(cursor, data) };
        } else if self.must_ask {
            self.settle(cursor, self.ask(cursor, data)?)?;
            // It has taken that, so it keeps no cursor.
            (self.previous, self.has_objected) = (None, true);
            bail!(Setback::elsewhere());
        }
        self.settle(cursor, self.post(cursor, self.body(kind, cursor, self.previous.as_deref(), data)?)?)
    }
}

fn describe(status: StatusCode, text: &str) -> String {
    format!("the receiver answers {status}: {:?}", &text[..text.floor_char_boundary(200)])
}

/// What a `409` says: the receiver's cursor, or that it has none.
fn own_cursor(text: &str) -> Option<Option<String>> {
    serde_json::from_value(serde_json::from_str::<Value>(text).ok()?.get_mut("cursor")?.take()).ok()
}
