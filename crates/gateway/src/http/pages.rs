//! Responses that are too long to hold, and are fetched page by page as the client reads.

use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, stream};

use crate::Refusal;

/// A place in a long response.
pub(super) trait Pages: Sized + Send + 'static {
    /// The text of the next page, and the place after it unless it is the last.
    fn turn(self) -> impl Future<Output = Result<(Vec<u8>, Option<Self>), Refusal>> + Send;

    /// A refusal of the first page is the response. One of a later page breaks the connection off.
    async fn respond(self, content_type: &'static str) -> Result<Response, Refusal> {
        let body = match self.turn().await? {
            (only, None) => Body::from(only),
            (first, rest) => {
                let later = stream::try_unfold(rest, |rest| async {
                    if let Some(place) = rest { place.turn().await.map(Some) } else { Ok(None) }
                });
                Body::from_stream(stream::iter([Ok(first)]).chain(later))
            }
        };
        Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
    }
}
