//! Getting a provider's key set: from a file, from a URL, or from the URL in its discovery document.
//!
//! Whoever can change the keys can make any token. So they come only over HTTPS, unless the provider is on this machine.

use std::{
    error::Error,
    fs, io,
    io::Read,
    net::IpAddr,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use reqwest::{Url, blocking::Client, header::DATE, redirect::Policy};
use serde::Deserialize;
use sha2::{Digest, Sha256};

use super::{IdentityProvider, keys::KeySet};

/// How long the provider has for each document.
const TIMEOUT: Duration = Duration::from_secs(10);
/// No more of a document is read.
const MAX_DOCUMENT_BYTES: u64 = 1 << 20;

/// What has been fetched.
pub(super) struct Document {
    pub(super) text: Vec<u8>,
    /// The time by its server's clock, if that has said so.
    pub(super) date: Option<SystemTime>,
}

/// What is needed of a discovery document.
#[derive(Deserialize)]
struct Discovery {
    issuer: String,
    jwks_uri: String,
}

/// Checks all that can be checked without the network.
pub(super) fn check(provider: &IdentityProvider) -> Result<(), String> {
    match &provider.jwks {
        Some(path) if !is_url(path) => match KeySet::parse(&jwks(provider)?.text) {
            Ok(keys) if keys.count() > 0 => Ok(()),
            _ => Err(format!("{path} is no JSON Web Key Set with a public key for signatures")),
        },
        url => secure_url(url.as_ref().unwrap_or(&provider.issuer)).map(drop),
    }
}

/// Whether the keys come from a server.
pub(super) fn is_remote(provider: &IdentityProvider) -> bool {
    provider.jwks.as_deref().is_none_or(is_url)
}

/// The provider's key set.
pub(super) fn jwks(provider: &IdentityProvider) -> Result<Document, String> {
    match &provider.jwks {
        Some(url) if is_url(url) => get(url),
        Some(path) => fs::read(path)
            .map(|text| Document { text, date: None })
            .map_err(|error| format!("cannot read {path}: {error}")),
        None => get(&discover(&provider.issuer)?),
    }
}

/// The URL of an issuer's key set.
fn discover(issuer: &str) -> Result<String, String> {
    let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
    let found: Discovery =
        serde_json::from_slice(&get(&url)?.text).map_err(|error| format!("{url} is no discovery document: {error}"))?;
    if found.issuer != issuer {
        return Err(format!("{url} is of the issuer `{}`, not `{issuer}`", found.issuer));
    }
    Ok(found.jwks_uri)
}

fn get(url: &str) -> Result<Document, String> {
    let url = secure_url(url)?;
    let get = || -> Result<_, Box<dyn Error>> {
        let client = Client::builder().user_agent(cutwater_api::USER_AGENT).http1_only().timeout(TIMEOUT);
        let client = if is_loopback(&url) { client.no_proxy() } else { client };
        // A redirect must not lead to plain HTTP elsewhere.
        let client = match url.scheme() {
            "https" => client.https_only(true),
            _ => client.redirect(Policy::none()).tls_certs_only([]),
        };
        let (response, mut text) = (client.build()?.get(url.clone()).send()?.error_for_status()?, Vec::new());
        let date = response.headers().get(DATE).and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
        response.take(MAX_DOCUMENT_BYTES).read_to_end(&mut text)?;
        Ok(Document { text, date })
    };
    get().map_err(|error| {
        let cause = std::iter::successors(Some(&*error), |&error| error.source()).last();
        format!("cannot get {url}: {}", cause.unwrap_or(&*error))
    })
}

fn is_url(location: &str) -> bool {
    location.contains("://")
}

fn secure_url(text: &str) -> Result<Url, String> {
    let is_secure = |url: &Url| url.scheme() == "https" || (url.scheme() == "http" && is_loopback(url));
    let url = Url::parse(text).ok().filter(is_secure);
    url.ok_or_else(|| format!("an identity provider's keys must come from an https:// URL, unlike `{text}`"))
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default();
    host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

/// Where a gateway saves the keys. The name depends on their origin, so those of an earlier provider are never used.
pub(super) fn saved_path(provider: &IdentityProvider, dir: &Path) -> PathBuf {
    let origin = format!("{} {}", provider.issuer, provider.jwks.as_deref().unwrap_or_default());
    dir.join(format!("jwks-{:.16x}.json", Sha256::digest(origin)))
}

pub(super) fn save(path: &Path, jwks: &[u8]) -> io::Result<()> {
    let temporary = path.with_extension("new");
    fs::write(&temporary, jwks)?;
    fs::rename(temporary, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_come_over_plain_http_only_from_this_machine() {
        for url in ["https://id.example.com/x", "http://localhost:1", "http://127.0.0.1", "http://[::1]:80"] {
            assert!(secure_url(url).is_ok(), "{url}");
        }
        for url in
            ["http://id.example.com", "http://localhost.example.com", "http://127.0.0.1@a.com", "file:///k", "id"]
        {
            assert!(secure_url(url).is_err(), "{url}");
        }
    }
}
