//! What the HTTP client of an object store is given beyond the library's: patience with a slow link, and a check of listings.

use std::time::Duration;

use async_trait::async_trait;
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
};

/// An upload shows no progress, so it has the time that it takes at so many bytes a second, beyond the usual timeout.
const SLOWEST_UPLOAD: f64 = (32 << 10) as f64;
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
        Ok(HttpClient::new(Transport { uploads, others, timeout }))
    }
}

#[derive(Debug)]
struct Transport {
    uploads: HttpClient,
    /// It gives up only once nothing has come for the timeout.
    others: HttpClient,
    timeout: Duration,
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        // The library's `is_empty` is the wrong way round for an object's bytes.
        if request.body().content_length() > 0 {
            let time = self.timeout + Duration::from_secs_f64(request.body().content_length() as f64 / SLOWEST_UPLOAD);
            let upload = async { whole(self.uploads.execute(request).await?, |_| true).await };
            return tokio::time::timeout(time, upload)
                .await
                .map_err(|it| HttpError::new(HttpErrorKind::Timeout, it))?;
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
