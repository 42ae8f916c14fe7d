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

use crate::{Checkpoint, Options, Setback, Target};

/// A larger body waits in a temporary file. It must be whole, and signed, before any of it is sent.
const MEMORY_BYTES: usize = 8 << 20;
/// How long the receiver has for a POST, and for how many bytes it has one more second.
const TIMEOUT: Duration = Duration::from_secs(30);
const BYTES_PER_SECOND: u64 = 256 << 10;
/// So much of a response is read.
const RESPONSE_BYTES: u64 = 4 << 10;

/// A receiver of POSTs.
pub struct Webhook {
    subscription: String,
    url: Url,
    key: Option<Vec<u8>>,
    http: Client,
    /// The cursor of the last POST that the receiver has taken.
    previous: Option<String>,
    /// Whether it has said so itself, and has taken none since.
    has_objected: bool,
}

impl Webhook {
    /// With a `root`, it trusts that certificate and no other.
    pub fn new(options: &Options, url: Url, key: Option<Vec<u8>>, root: Option<Certificate>) -> Result<Webhook> {
        ensure!(matches!(url.scheme(), "http" | "https"), "--to must begin with http:// or https://");
        if key.is_none() {
            tracing::warn!("without --key-file the POSTs are not signed");
        }
        let builder =
            Client::builder().redirect(Policy::none()).connect_timeout(options.lease).tcp_user_timeout(options.lease);
        let builder = if root.is_none() && url.scheme() == "https" { builder } else { builder.tls_certs_only(root) };
        let (subscription, http) = (options.subscription.clone(), builder.no_proxy().build()?);
        Ok(Webhook { subscription, url, key, http, previous: None, has_objected: false })
    }

    /// The event's document, with some more members.
    fn body(&self, kind: EventKind, cursor: &str, data: &mut dyn Read) -> io::Result<SpooledTempFile> {
        let more =
            json!({"subscription": self.subscription, "event": kind, "cursor": cursor, "previous": self.previous});
        let (mut body, mut data) = (BufWriter::new(SpooledTempFile::new(MEMORY_BYTES)), BufReader::new(data));
        write!(body, "{},", more.to_string().strip_suffix('}').expect("an object"))?;
        io::BufRead::skip_until(&mut data, b'{')?;
        io::copy(&mut data, &mut body)?;
        Ok(body.into_inner()?)
    }

    fn post(&self, cursor: &str, mut body: SpooledTempFile) -> Result<(StatusCode, String)> {
        let (size, time) = (body.stream_position()?, UNIX_EPOCH.elapsed()?.as_secs());
        let mut request = (self.http.post(self.url.clone()).header(CONTENT_TYPE, "application/json"))
            .header("idempotency-key", cursor)
            .header("webhook-id", cursor)
            .header("webhook-timestamp", time)
            .timeout(TIMEOUT + Duration::from_secs(size / BYTES_PER_SECOND));
        if let Some(key) = &self.key {
            let mut mac = Hmac::<Sha256>::new_from_slice(key)?.chain_update(format!("{cursor}.{time}."));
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
        Ok((status, String::from_utf8_lossy(&text).into_owned()))
    }
}

impl Target for Webhook {
    fn connect(&mut self, _: &SubscriptionState) -> Result<()> {
        Ok(())
    }

    fn checkpoint(&mut self, subscription: &SubscriptionState) -> Result<Option<Checkpoint>> {
        if !self.has_objected {
            self.previous.clone_from(&subscription.unchanged_since);
        }
        let cursor = if self.has_objected { &self.previous } else { &subscription.acked };
        Ok(cursor
            .clone()
            .zip(self.previous.clone())
            .map(|(cursor, unchanged_since)| Checkpoint { cursor, unchanged_since }))
    }

    fn apply(&mut self, kind: EventKind, cursor: &str, data: &mut dyn Read) -> Result<()> {
        if kind == EventKind::Progress {
            return Ok(());
        }
        let (status, text) =
            self.post(cursor, self.body(kind, cursor, data).context("cannot keep an event in a temporary file")?)?;
        let answer = || format!("the receiver answers {status}: {:?}", &text[..text.floor_char_boundary(200)]);
        if status == StatusCode::CONFLICT {
            let own = own_cursor(&text).with_context(|| format!("{}, and not {{\"cursor\": ITS_OWN}}", answer()))?;
            if own.as_deref() != Some(cursor) {
                (self.previous, self.has_objected) = (own, true);
                bail!(Setback::Elsewhere);
            }
        } else if status.is_server_error()
            || matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS)
        {
            bail!(Setback::Unreachable(answer()));
        } else {
            ensure!(status.is_success(), answer());
        }
        (self.previous, self.has_objected) = (Some(cursor.to_owned()), false);
        Ok(())
    }
}

/// What a `409` says: the receiver's cursor, or that it has none.
fn own_cursor(text: &str) -> Option<Option<String>> {
    serde_json::from_value(serde_json::from_str::<Value>(text).ok()?.get_mut("cursor")?.take()).ok()
}
