//! Responses that are too long to hold, and are fetched page by page as the client reads.
//!
//! The size of a page is not known until it has come. So only a few are fetched at a time, and then they need room.

use axum::{
    body::{Body, Bytes},
    http::header,
    response::{IntoResponse, Response},
};
use futures_util::{StreamExt, stream};

use super::hoard::Reader;
use crate::Refusal;

/// A place in a long response.
pub(super) trait Pages: Sized + Send + 'static {
    /// The text of the next page, and the place after it unless it is the last.
    fn turn(self) -> impl Future<Output = Result<(Vec<u8>, Option<Self>), Refusal>> + Send;

    /// The same, if the reader has room for it. The reader comes back with the place after it.
    fn turn_for(
        self,
        mut reader: Reader,
    ) -> impl Future<Output = Result<(Bytes, Option<(Self, Reader)>), Refusal>> + Send {
        async move {
            let (text, rest) = self.turn().await?;
            let room = reader.take_room(text.len(), rest.is_none())?;
            Ok((room.fill(text)?, rest.map(|rest| (rest, reader))))
        }
    }

    /// A refusal of the first page is the response. One of a later page breaks the connection off.
    async fn respond(self, reader: Reader, content_type: &'static str) -> Result<Response, Refusal> {
        let body = match self.turn_for(reader).await? {
            (only, None) => Body::from(only),
            (first, rest) => {
                let later = stream::try_unfold(rest, |rest| {
                    let page = rest.map(|(place, reader)| place.turn_for(reader));
                    async { if let Some(page) = page { page.await.map(Some) } else { Ok(None) } }
                });
                Body::from_stream(stream::iter([Ok(first)]).chain(later))
            }
        };
        Ok(([(header::CONTENT_TYPE, content_type)], body).into_response())
    }
}
