//! Reading a request's body, within limits on its size, its time and the memory of all bodies together.
//!
//! Nearly all bodies are small, and take only their own subject's room. A large one, which only a source may send, is left in its socket until
//! both its source and the gateway have room for it.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use cutwater_api::{ErrorCode, Subject};
use http_body_util::BodyExt;
use serde::Deserialize;
use tokio::{
    sync::{OwnedSemaphorePermit, SemaphorePermit},
    time::{error::Elapsed, timeout},
};

use super::{
    Account,
    account::{Counted, SMALL_BODIES_BYTES},
};
use crate::Refusal;

/// A body up to this size needs no reservation.
const SMALL_BYTES: usize = 256 << 10;
/// A write up to this size takes no room, as it is no larger than what its connection costs anyway.
const TINY_BYTES: u64 = 16 << 10;
/// How long a body may take to arrive, its wait for room included.
const TIMEOUT: Duration = Duration::from_secs(120);

/// The room that a large body takes, until this is dropped.
pub(crate) type Reservation<'a> = Option<[SemaphorePermit<'a>; 2]>;

fn too_slow(_: Elapsed) -> Refusal {
    Refusal::at_limit(ErrorCode::BodyTooSlow, "body_timeout", format!("a body must arrive within {TIMEOUT:?}"))
}

fn too_large(limit: usize) -> Refusal {
    Refusal::at_limit(ErrorCode::BodyTooLarge, "body_bytes", format!("this request's body may be {limit} bytes"))
}

impl Account {
    /// Reads the body of anyone but a source. It is left in its socket until the subject has room for it, and
    /// takes that room until it is dropped. It takes none of the gateway's, which a slow sender would keep from the sources.
    pub(crate) async fn read_small_body(&self, body: Body) -> Result<Bytes, Refusal> {
        let read = async {
            let room = self.small_room(body.size_hint().upper()).await;
            Ok(Bytes::from_owner(Counted(self.collect(body, SMALL_BYTES).await?.0, room)))
        };
        timeout(TIMEOUT, read).await.map_err(too_slow)?
    }

    /// The same for a tenant's write, which may take all of that room.
    pub(crate) async fn read_own_write(&self, body: Body) -> Result<Bytes, Refusal> {
        let read = async {
            let most = body.size_hint().upper().unwrap_or(u64::MAX).min(SMALL_BODIES_BYTES as u64);
            let room = self.small_bodies.clone().acquire_many_owned(most as u32).await.expect("it is never closed");
            Ok(Bytes::from_owner(Counted(self.collect(body, SMALL_BODIES_BYTES).await?.0, room)))
        };
        timeout(TIMEOUT, read).await.map_err(too_slow)?
    }

    /// The same for a read. Its `page` is as long as what two rows have in common, so it may take that room too, if it says its length.
    pub(crate) async fn read_paged_body(&self, body: Body) -> Result<Bytes, Refusal> {
        #[derive(Deserialize)]
        struct Paged {
            page: String,
        }
        if body.size_hint().lower() <= SMALL_BYTES as u64 {
            return self.read_small_body(body).await;
        }
        let bytes = self.read_own_write(body).await?;
        let page_bytes = serde_json::from_slice(&bytes).map_or(0, |Paged { page }| page.len());
        if bytes.len() - page_bytes > SMALL_BYTES { Err(too_large(SMALL_BYTES)) } else { Ok(bytes) }
    }

    /// Reads a body of at most `limit` bytes. Unless it is tiny, or known to be large, it first waits for room as a small one does.
    pub(crate) async fn read_body(&self, body: Body, limit: usize) -> Result<(Bytes, Reservation<'_>), Refusal> {
        let read = async {
            let declared = body.size_hint().exact();
            if declared.is_some_and(|bytes| bytes <= TINY_BYTES || bytes > SMALL_BYTES as u64) {
                return self.collect(body, limit).await;
            }
            // Boxed, or every request would carry the room for this wait.
            let room = Box::pin(self.small_room(declared)).await;
            let (bytes, reservation) = Box::pin(self.collect(body, limit)).await?;
            Ok((if reservation.is_some() { bytes } else { Bytes::from_owner(Counted(bytes, room)) }, reservation))
        };
        timeout(TIMEOUT, read).await.map_err(too_slow)?
    }

    async fn small_room(&self, most: Option<u64>) -> OwnedSemaphorePermit {
        let bytes = most.unwrap_or(u64::MAX).min(SMALL_BYTES as u64);
        self.small_bodies.clone().acquire_many_owned(bytes as u32).await.expect("it is never closed")
    }

    async fn collect(&self, mut body: Body, limit: usize) -> Result<(Bytes, Reservation<'_>), Refusal> {
        let declared = body.size_hint().exact().map(|bytes| usize::try_from(bytes).unwrap_or(usize::MAX));
        let check = |length| if length > limit { Err(too_large(limit)) } else { Ok(length) };
        let most = check(declared.unwrap_or(limit))?;
        let (mut collected, mut reservation) = (Vec::new(), None);
        while let Some(frame) = body.frame().await {
            let frame =
                frame.map_err(|error| Refusal::new(ErrorCode::BadBody, format!("the body broke off: {error}")))?;
            let Ok(bytes) = frame.into_data() else { continue };
            let length = check(collected.len() + bytes.len())?;
            self.throttle(bytes.len()).await?;
            if declared.unwrap_or(length) > SMALL_BYTES
                && reservation.is_none()
                && !matches!(self.subject, Subject::Tenant(_))
            {
                // Boxed, or every request would carry the room for this wait.
                reservation = Box::pin(self.reserve(most as u32)).await;
                collected.reserve_exact(most - collected.len());
            } else if collected.is_empty() && declared == Some(length) {
                return Ok((bytes, reservation));
            }
            collected.extend_from_slice(&bytes);
        }
        Ok((collected.into(), reservation))
    }

    /// The subject's own room comes first, so that no source fills the queue for the gateway's.
    async fn reserve(&self, bytes: u32) -> Reservation<'_> {
        let own = self.large_bodies.acquire_many(bytes).await.ok()?;
        Some([own, self.capacity.large_bodies.acquire_many(bytes).await.ok()?])
    }
}

#[cfg(test)]
mod tests {
    use std::{convert::Infallible, sync::Arc};

    use cutwater_topology::Limits;
    use futures_util::{FutureExt, stream};

    use super::*;
    use crate::http::limits::{
        Accounts,
        account::{SMALL_BODIES_BYTES, SMALL_WRITES_BYTES},
    };

    fn sources() -> [Arc<Account>; 2] {
        let accounts = Accounts::new(&Default::default(), 100);
        ["source:north", "source:south"].map(|subject| accounts.get(&subject.parse().unwrap()))
    }

    /// Reads a body that does not say how long it is.
    async fn read(account: &Account, chunks: usize, limit: usize) -> Result<(Bytes, Reservation<'_>), Refusal> {
        let chunks = stream::iter((0..chunks).map(|_| Ok::<_, Infallible>(vec![b' '; SMALL_BYTES])));
        account.read_body(Body::from_stream(chunks), limit).await
    }

    #[tokio::test]
    async fn a_body_of_unknown_length_is_held_to_its_limit() {
        let [north, _] = sources();
        assert_eq!(read(&north, 3, 3 * SMALL_BYTES).await.unwrap().0.len(), 3 * SMALL_BYTES);
        assert_eq!(read(&north, 4, 3 * SMALL_BYTES).await.unwrap_err().code, ErrorCode::BodyTooLarge);
    }

    #[tokio::test]
    async fn a_source_that_has_used_up_its_part_keeps_only_itself_waiting() {
        let ([north, south], Limits { gateway_body_bytes, source_body_bytes, .. }) = (sources(), Limits::default());
        let _held = read(&north, 2, source_body_bytes).await.unwrap();
        let mut more = Box::pin(read(&north, 2, 2 * SMALL_BYTES));
        assert!(more.as_mut().now_or_never().is_none());
        assert!(read(&south, 2, gateway_body_bytes - source_body_bytes).await.is_ok());
    }

    #[tokio::test]
    async fn while_the_budget_is_used_up_only_large_bodies_wait() {
        let ([north, south], Limits { source_body_bytes, .. }) = (sources(), Limits::default());
        let held = read(&north, 2, source_body_bytes).await.unwrap();
        let mut large = Box::pin(read(&south, 2, source_body_bytes));
        assert!(large.as_mut().now_or_never().is_none());
        assert!(read(&south, 1, source_body_bytes).await.is_ok());
        drop(held);
        assert!(large.await.is_ok());
    }

    #[tokio::test]
    async fn only_so_much_of_a_sources_small_bodies_is_held_and_tiny_ones_never_wait() {
        let [north, south] = sources();
        let is_read = |account: &Account, bytes: usize| {
            let read = account.read_body(vec![b' '; bytes].into(), usize::MAX);
            Some(tokio::task::unconstrained(read).now_or_never()?.unwrap().0)
        };
        let mut held = Vec::from_iter((0..1000).map_while(|_| is_read(&north, SMALL_BYTES)));
        assert_eq!(held.len(), SMALL_WRITES_BYTES / SMALL_BYTES);
        assert!(read(&north, 1, SMALL_BYTES).now_or_never().is_none());
        assert!(is_read(&north, TINY_BYTES as usize).is_some() && is_read(&south, SMALL_BYTES).is_some());
        held.pop();
        assert!(is_read(&north, SMALL_BYTES).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn only_so_much_of_a_tenants_bodies_is_held_however_slowly_they_come() {
        let accounts = Accounts::new(&Default::default(), 100);
        let [mal, ann] = ["tenant:mal", "tenant:ann"].map(|subject| accounts.get(&subject.parse().unwrap()));
        let read = async |account: &Account| account.read_small_body(vec![b' '; SMALL_BYTES].into()).await;
        let mut held = Vec::new();
        for _ in 0..SMALL_BODIES_BYTES / SMALL_BYTES {
            held.push(read(&mal).await.unwrap());
        }
        assert_eq!(read(&mal).await.err().map(|refusal| refusal.code), Some(ErrorCode::BodyTooSlow));
        assert!(read(&ann).await.is_ok());
        held.pop();
        assert!(read(&mal).await.is_ok());
    }
}
