//! What the HTTP client of an object store is given beyond the library's: patience with a slow link, and a check of listings.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use async_trait::async_trait;
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
};

/// An upload shows no progress, so beyond the usual timeout it has the time that it takes at a rate. That is between so many bytes a
/// second, and begins at the second.
const UPLOAD_RATES: [u64; 2] = [32 << 10, 2 << 20];
/// The rate is this many times lower than that of the last large upload, or than one that has proved too high.
const UPLOAD_MARGIN: u64 = 8;
/// For S3 and Google, and for Azure: what is in the query of a request for a listing, and how the listing ends.
const LISTINGS: [(&str, &str); 2] = [("list-type=2", "ListBucketResult"), ("comp=list", "EnumerationResults")];

#[derive(Debug)]
pub(crate) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let timeout = options.get_config_value(&ClientConfigKey::Timeout);
        let Some(timeout) = timeout.and_then(|it| humantime::parse_duration(&it).ok()) else {
            return ReqwestConnector::default().connect(options);
        };
        let unlimited = options.clone().with_timeout_disabled();
        let uploads = ReqwestConnector::default().connect(&unlimited)?;
        let others = ReqwestConnector::default().connect(&unlimited.with_read_timeout(timeout))?;
        Ok(HttpClient::new(Transport { uploads, others, timeout, rate: UPLOAD_RATES[1].into() }))
    }
}

#[derive(Debug)]
struct Transport {
    uploads: HttpClient,
    /// It gives up only once nothing has come for the timeout.
    others: HttpClient,
    timeout: Duration,
    rate: AtomicU64,
}

impl Transport {
    /// A large upload that takes too long is repeated with more time, as either its connection is lost or the link is slow.
    async fn upload(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let ([slowest, fastest], bytes) = (UPLOAD_RATES, request.body().content_length() as f64);
        let time_at = |rate: u64| Duration::from_secs_f64(bytes / rate as f64);
        let is_large = time_at(slowest) > self.timeout;
        let mut rate = if is_large { self.rate.load(Relaxed) } else { slowest };
        loop {
            let (began, time) = (Instant::now(), self.timeout + time_at(rate));
            let upload = async { whole(self.uploads.execute(request.clone()).await?, |_| true).await };
            match tokio::time::timeout(time, upload).await {
                Ok(outcome) => {
                    if is_large && outcome.as_ref().is_ok_and(|it| it.status().is_success()) {
                        let measured = (bytes / began.elapsed().as_secs_f64()) as u64;
                        self.rate.store((measured / UPLOAD_MARGIN).clamp(slowest, fastest), Relaxed);
                    }
                    return outcome;
                }
                Err(elapsed) if rate == slowest => return Err(HttpError::new(HttpErrorKind::Timeout, elapsed)),
                Err(_) => tracing::warn!("an upload has had no answer in {time:.0?}, and is repeated with more time"),
            }
            rate = slowest.max(rate / UPLOAD_MARGIN);
        }
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // The library's `is_empty` is the wrong way round for an object's bytes.
        if request.body().content_length() > 0 {
            return self.upload(request).await;
        }
        let query = request.uri().query().unwrap_or_default();
        let listing = LISTINGS.into_iter().find(|(asked, _)| query.split('&').any(|it| it == *asked));
        let response = self.others.execute(request).await?;
        match listing.filter(|_| response.status().is_success()) {
            // The library takes any XML for an empty listing, even an `<Error>`. A restore would then end early.
            Some((_, root)) => whole(response, |body| body.contains(root)).await,
            None => Ok(response),
        }
    }
}

/// Reads a response to its end. If that is not as expected, the library repeats the request.
async fn whole(response: HttpResponse, is_expected: impl Fn(&str) -> bool) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    if !is_expected(&String::from_utf8_lossy(&body)) {
        let error = std::io::Error::other("the store has answered with something else than a listing");
        return Err(HttpError::new(HttpErrorKind::Interrupted, error));
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}
