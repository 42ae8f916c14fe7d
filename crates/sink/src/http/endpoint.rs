//! The receiver's address: it takes a body, signs it as in Standard Webhooks, and posts it until there is an answer.
//!
//! A retry has the same bytes. A sink whose POST has failed for as long as its lease gives way, unless it was told when to come back.

use std::{
    fs,
    io::{self, Read, Seek},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use hmac::{Hmac, Mac};
use reqwest::{
    Proxy, StatusCode, Url,
    blocking::{Body, Client},
    header::{CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue, RETRY_AFTER},
    redirect::Policy,
};
use sha2::{Digest, Sha256};
use tempfile::SpooledTempFile;

use super::Receiver;
use crate::{BACKOFF, Lease, Setback};

/// How long the receiver has for a POST, and for how many bytes it has one more second.
const TIMEOUT: Duration = Duration::from_secs(30);
const BYTES_PER_SECOND: u64 = 256 << 10;
/// A receiver's host takes a body of this size at once, even while the receiver does not read.
const WINDOW_BYTES: u64 = 8 << 10;
/// A silent host is probed so many times within a lease, and then taken for dead.
const PROBES: u32 = 3;
/// So much of a response is read.
const RESPONSE_BYTES: u64 = 4 << 10;
/// A longer `Retry-After` counts as this.
const LONGEST_WAIT: Duration = Duration::from_hours(1);
/// An event that has waited so long is read anew, as its cursor may expire before it can be acknowledged.
const OLDEST_EVENT: Duration = Duration::from_mins(1);
/// How a secret of Standard Webhooks begins. The rest is its bytes in base 64, of which it has at least so many.
const SECRET_PREFIX: &[u8] = b"whsec_";
const MIN_SECRET_BYTES: usize = 24;
/// The refusals that may pass, besides the server's errors.
const PASSING: [StatusCode; 3] = [StatusCode::REQUEST_TIMEOUT, StatusCode::TOO_EARLY, StatusCode::TOO_MANY_REQUESTS];
/// How the headers begin that the sink sets itself.
const OWN_HEADERS: [&str; 4] = ["content-", "idempotency-key", "transfer-encoding", "webhook-"];

pub(super) struct Endpoint {
    url: Url,
    keys: Vec<Vec<u8>>,
    header_file: Option<PathBuf>,
    lease: Duration,
    /// For a body of up to [`WINDOW_BYTES`]. It gives a connection up when the host acknowledges nothing for a lease.
    for_small: Client,
    /// Linux would count against that limit the time for which a live receiver does not read. So a larger body has none, and
    /// gets a new connection, which shows that the host is there.
    for_large: Client,
}

/// What the receiver has said.
pub(super) struct Answer {
    pub(super) status: StatusCode,
    pub(super) text: String,
    retry_after: Option<Duration>,
}

impl Answer {
    pub(super) fn describe(&self) -> String {
        format!("the receiver answers {}: {:?}", self.status, &self.text[..self.text.floor_char_boundary(200)])
    }
}

/// A body that can be sent more than once. An attempt that has failed may still be reading, so each has its own offset.
#[derive(Clone)]
pub(super) struct Payload {
    file: Arc<Mutex<SpooledTempFile>>,
    offset: u64,
    pub(super) size: u64,
}

impl Payload {
    /// All that has been written to a file.
    pub(super) fn new(mut file: SpooledTempFile) -> io::Result<Payload> {
        Ok(Payload { size: file.stream_position()?, offset: 0, file: Arc::new(Mutex::new(file)) })
    }
}

impl Read for Payload {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut file = self.file.lock().expect("nothing panics while it has the lock");
        file.seek(io::SeekFrom::Start(self.offset))?;
        file.read(buffer).inspect(|&count| self.offset += count as u64)
    }
}

impl Endpoint {
    pub(super) fn new(receiver: Receiver, lease: Duration) -> Result<Endpoint> {
        let Receiver { url, keys, header_file, root, proxy, .. } = receiver;
        ensure!(matches!(url.scheme(), "http" | "https"), "--to must begin with http:// or https://");
        let is_http = |url: &Url| matches!(url.scheme(), "http" | "https");
        ensure!(proxy.iter().all(is_http), "--proxy must begin with http:// or https://");
        let has_tls = proxy.iter().chain([&url]).any(|url| url.scheme() == "https");
        let proxy = proxy.map(Proxy::all).transpose()?;
        header_file.as_deref().map(read_headers).transpose()?;
        if keys.is_empty() {
            tracing::warn!("without --key-file the POSTs are not signed");
        }
        let builder = || {
            let probe_after = (lease / (PROBES + 1)).max(Duration::from_secs(1));
            let builder = Client::builder().user_agent(cutwater_api::USER_AGENT).http1_only();
            let builder = builder.no_proxy().redirect(Policy::none()).connect_timeout(lease);
            let builder =
                builder.tcp_keepalive(probe_after).tcp_keepalive_interval(probe_after).tcp_keepalive_retries(PROBES);
            let builder = proxy.iter().cloned().fold(builder, |builder, proxy| builder.proxy(proxy));
            if root.is_none() && has_tls { builder } else { builder.tls_certs_only(root.clone()) }
        };
        let for_small = builder().tcp_user_timeout(lease).build()?;
        let for_large = builder().tcp_user_timeout(None).pool_max_idle_per_host(0).build()?;
        let keys = keys.into_iter().map(decode_key).collect::<Result<_>>()?;
        Ok(Endpoint { url, keys, header_file, lease, for_small, for_large })
    }

    /// Gives the answer, unless that is a failure which may pass.
    pub(super) fn post(&self, id: &str, body: &Payload, lease: &Lease) -> Result<Answer> {
        // Another reading of an event may have another lease, or its rows in another order.
        let mut digest = Sha256::new();
        io::copy(&mut body.clone(), &mut digest)?;
        let idempotency_key = format!("{id}-{:.16x}", digest.finalize());
        let (began, mut pause) = (Instant::now(), BACKOFF[0]);
        loop {
            lease.check()?;
            let (why, retry_after) = match self.attempt(id, &idempotency_key, body)? {
                Ok(answer) if !answer.status.is_server_error() && !PASSING.contains(&answer.status) => {
                    return Ok(answer);
                }
                Ok(answer) => (answer.describe(), answer.retry_after),
                Err(why) => (why, None),
            };
            ensure!(retry_after.is_some() || began.elapsed() < self.lease, Setback::Unreachable(why));
            let wait = pause.max(retry_after.unwrap_or_default());
            tracing::warn!("{why}; trying again in {wait:.1?}");
            thread::sleep(wait);
            ensure!(began.elapsed() < OLDEST_EVENT, Setback::Again(why));
            pause = BACKOFF[1].min(2 * pause);
        }
    }

    /// The inner error says why a POST that may have arrived has no answer.
    fn attempt(&self, id: &str, idempotency_key: &str, body: &Payload) -> Result<Result<Answer, String>> {
        let headers = match self.header_file.as_deref().map(read_headers).transpose() {
            Ok(headers) => headers.unwrap_or_default(),
            // It may be being rewritten.
            Err(error) => return Ok(Err(format!("{error:#}"))),
        };
        let time = UNIX_EPOCH.elapsed()?.as_secs();
        let http = if body.size <= WINDOW_BYTES { &self.for_small } else { &self.for_large };
        let mut request = (http.post(self.url.clone()).header(CONTENT_TYPE, "application/json"))
            .headers(headers)
            .header("idempotency-key", idempotency_key)
            .header("webhook-id", id)
            .header("webhook-timestamp", time)
            .timeout(TIMEOUT + Duration::from_secs(body.size / BYTES_PER_SECOND));
        let sign = |key: &Vec<u8>| {
            let mut mac = Hmac::<Sha256>::new_from_slice(key)?.chain_update(format!("{id}.{time}."));
            io::copy(&mut body.clone(), &mut mac)?;
            Ok(format!("v1,{}", BASE64_STANDARD.encode(mac.finalize().into_bytes())))
        };
        if !self.keys.is_empty() {
            let signatures = self.keys.iter().map(sign).collect::<Result<Vec<_>>>()?;
            request = request.header("webhook-signature", signatures.join(" "));
        }
        let response = match request.body(Body::sized(body.clone(), body.size)).send() {
            Ok(response) => response,
            Err(error) => {
                let is_out_of_reach = error.is_connect();
                // The address may have a secret in it.
                let why = format!("the receiver did not answer: {:#}", anyhow::Error::from(error.without_url()));
                if is_out_of_reach {
                    bail!(Setback::Unreachable(why));
                }
                return Ok(Err(why));
            }
        };
        let (status, retry_after, mut text) = (response.status(), retry_after(response.headers()), Vec::new());
        Ok(match response.take(RESPONSE_BYTES).read_to_end(&mut text) {
            Ok(_) => Ok(Answer { status, text: String::from_utf8_lossy(&text).into_owned(), retry_after }),
            Err(error) => Err(format!("the receiver's answer was cut off: {error}")),
        })
    }
}

/// Reads lines of `Name: value`. An error shows none of them, as they hold secrets.
fn read_headers(path: &Path) -> Result<HeaderMap> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read the headers in {}", path.display()))?;
    let mut headers = HeaderMap::new();
    for (line, number) in text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()) {
        let parsed = line.split_once(':').and_then(|(name, value)| {
            Some((name.parse::<HeaderName>().ok()?, value.trim().parse::<HeaderValue>().ok()?))
        });
        let (name, value) =
            parsed.with_context(|| format!("line {number} of {} is no `Name: value`", path.display()))?;
        let is_own = OWN_HEADERS.iter().any(|own| name.as_str().starts_with(own));
        ensure!(!is_own, "the sink sets `{name}` itself; take it out of {}", path.display());
        headers.try_append(name, value)?;
    }
    ensure!(!headers.is_empty(), "{} has no header", path.display());
    Ok(headers)
}

/// The bytes that a key stands for.
fn decode_key(key: Vec<u8>) -> Result<Vec<u8>> {
    let Some(encoded) = key.strip_prefix(SECRET_PREFIX) else { return Ok(key) };
    let padded = [encoded, &b"=="[..encoded.len().wrapping_neg() % 4 % 3]].concat();
    let bytes = BASE64_STANDARD.decode(padded).ok().filter(|bytes| bytes.len() >= MIN_SECRET_BYTES);
    bytes.with_context(|| {
        format!("a key that begins with whsec_ must go on with at least {MIN_SECRET_BYTES} bytes in base 64")
    })
}

/// How long a response asks its client to wait, in seconds or until a date.
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let until_date = || httpdate::parse_http_date(text).ok()?.duration_since(SystemTime::now()).ok();
    let wait = text.parse().ok().map(Duration::from_secs).or_else(until_date)?;
    (!wait.is_zero()).then(|| wait.min(LONGEST_WAIT))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_seconds_or_a_date_and_has_a_limit() {
        let wait = |text: &str| retry_after(&HeaderMap::from_iter([(RETRY_AFTER, text.parse().unwrap())]));
        assert_eq!(wait("7"), Some(Duration::from_secs(7)));
        assert_eq!(["18446744073709551615", "Fri, 31 Dec 9999 23:59:59 GMT"].map(wait), [Some(LONGEST_WAIT); 2]);
        assert_eq!(["0", "-1", "soon", "Sun, 06 Nov 1994 08:49:37 GMT"].map(wait), [None; 4]);
    }

    #[test]
    fn a_standard_secret_is_decoded_with_or_without_its_padding() {
        for bytes in (24..28).map(|length| vec![0xfb; length]) {
            let text = format!("whsec_{}", BASE64_STANDARD.encode(&bytes));
            for key in [&*text, text.trim_end_matches('=')] {
                assert_eq!(decode_key(key.into()).unwrap(), bytes);
            }
        }
        assert!(
            ["whsec_", "whsec_c2hvcnQ=", "whsec_not base 64, though long enough for it"]
                .iter()
                .all(|&key| decode_key(key.into()).is_err())
        );
    }
}
