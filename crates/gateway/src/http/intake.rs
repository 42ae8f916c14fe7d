//! Request bodies, and the slow work on them, within bounds.
//!
//! Small bodies are nearly all, and are read and parsed where they arrive, as part of their connection's [`Load`]. Large
//! ones share a budget of memory, of which no source gets all, and are left in their sockets until there is room.
//! Slow work runs on a few threads of its own, where each client has at most one piece of work in the queue, so that one
//! with thousands to do delays another by only one.

use std::{hash::BuildHasher, sync::Arc, time::Duration};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use cutwater_network::SourceId;
use http_body_util::BodyExt;
use tokio::{
    sync::{Mutex, Semaphore, SemaphorePermit},
    time::timeout,
};

use super::doorkeeper::Load;
use crate::{Code, Refusal};

/// A body up to this size needs no share of the budget.
const SMALL_BYTES: usize = 256 << 10;
/// What all larger bodies may come to, from their first byte until they are answered.
const BUDGET_BYTES: usize = 320 << 20;
/// What those of one source may come to. Only they wait for the budget, so a source never fills the line for it.
const SOURCE_BYTES: usize = 192 << 20;
/// How long a body may take to arrive, its wait for the budget included.
const BODY_TIMEOUT: Duration = Duration::from_secs(120);
/// How many threads do slow work.
const WORKERS: usize = 4;
/// Clients are hashed to this many places in the queue for those threads.
const PLACES: usize = 256;

pub(super) struct Intake {
    budget: Semaphore,
    sources: Vec<Semaphore>,
    workers: Arc<Semaphore>,
    places: Vec<Arc<Mutex<()>>>,
    hasher: foldhash::fast::RandomState,
}

/// A body's share of the budget, which it has until this is dropped.
pub(super) type Share<'a> = Option<[SemaphorePermit<'a>; 2]>;

impl Intake {
    pub(super) fn new(sources: usize) -> Self {
        Intake {
            budget: Semaphore::new(BUDGET_BYTES),
            sources: (0..sources).map(|_| Semaphore::new(SOURCE_BYTES)).collect(),
            workers: Arc::new(Semaphore::new(WORKERS)),
            places: (0..PLACES).map(|_| Arc::default()).collect(),
            hasher: Default::default(),
        }
    }

    /// Reads the body of anyone but a source. It has no share of the budget, which a slow sender would keep from the others.
    pub(super) async fn read_small(&self, body: Body) -> Result<Bytes, Refusal> {
        Ok(in_time(gather(body, SMALL_BYTES, async |_| None)).await?.0)
    }

    /// Reads a source's body of at most `limit` bytes, from a connection that has this load.
    pub(super) async fn read(
        &self,
        source: SourceId,
        load: &Load,
        body: Body,
        limit: usize,
    ) -> Result<(Bytes, Share<'_>), Refusal> {
        let share = |bytes| async move {
            let own = self.sources[source.0].acquire_many(bytes).await.ok()?;
            let common = self.budget.acquire_many(bytes).await.ok()?;
            load.excuse();
            Some([own, common])
        };
        in_time(gather(body, limit, share)).await
    }

    /// Does slow work for a client, off the HTTP threads.
    pub(super) async fn work<T: Send + 'static>(&self, client: &str, work: impl FnOnce() -> T + Send + 'static) -> T {
        let place = self.places[self.hasher.hash_one(client) as usize % PLACES].clone().lock_owned().await;
        let worker = self.workers.clone().acquire_owned().await;
        // The work goes on if its client hangs up, so it takes both along.
        let held = move || {
            let _held = (place, worker);
            work()
        };
        tokio::task::spawn_blocking(held).await.expect("no panic is survived")
    }
}

async fn in_time<T>(reading: impl Future<Output = Result<T, Refusal>>) -> Result<T, Refusal> {
    let too_slow = |_| Code::BodyTooSlow.because(format!("the body did not arrive within {BODY_TIMEOUT:?}"));
    timeout(BODY_TIMEOUT, reading).await.map_err(too_slow)?
}

/// Reads a body, and waits for a share as soon as it is known to be large.
async fn gather<'a, Wait: Future<Output = Share<'a>>>(
    mut body: Body,
    limit: usize,
    wait_for_share: impl Fn(u32) -> Wait,
) -> Result<(Bytes, Share<'a>), Refusal> {
    let too_large = || Code::BodyTooLarge.because(format!("this request's body may be {limit} bytes"));
    let declared = body.size_hint().exact().map(|bytes| usize::try_from(bytes).unwrap_or(usize::MAX));
    let most = declared.unwrap_or(limit);
    if most > limit {
        return Err(too_large());
    }
    let (mut gathered, mut share) = (Vec::new(), None);
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|error| Code::BadBody.because(format!("the body broke off: {error}")))?;
        let Ok(bytes) = frame.into_data() else { continue };
        let length = gathered.len() + bytes.len();
        if length > limit {
            return Err(too_large());
        } else if declared.unwrap_or(length) > SMALL_BYTES && share.is_none() {
            // Boxed, or every request would carry the room for this wait.
            share = Box::pin(wait_for_share(most as u32)).await;
            gathered.reserve_exact(most - gathered.len());
        } else if gathered.is_empty() && declared == Some(length) {
            return Ok((bytes, share));
        }
        gathered.extend_from_slice(&bytes);
    }
    Ok((gathered.into(), share))
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures_util::{FutureExt, stream};

    use super::*;

    /// A body that does not say how long it is.
    fn chunked(chunks: usize) -> Body {
        Body::from_stream(stream::iter((0..chunks).map(|_| Ok::<_, Infallible>(vec![b' '; SMALL_BYTES]))))
    }

    async fn read(intake: &Intake, source: usize, chunks: usize, limit: usize) -> Result<(Bytes, Share<'_>), Refusal> {
        intake.read(SourceId(source), &Load::default(), chunked(chunks), limit).await
    }

    #[tokio::test]
    async fn a_body_of_unknown_length_is_held_to_its_limit() {
        let intake = Intake::new(1);
        assert_eq!(read(&intake, 0, 3, 3 * SMALL_BYTES).await.unwrap().0.len(), 3 * SMALL_BYTES);
        assert_eq!(read(&intake, 0, 4, 3 * SMALL_BYTES).await.unwrap_err().code, Code::BodyTooLarge);
    }

    #[tokio::test]
    async fn a_source_that_has_used_up_its_part_keeps_only_itself_waiting() {
        let intake = Intake::new(2);
        let _hog = read(&intake, 0, 2, SOURCE_BYTES).await.unwrap();
        let mut more = Box::pin(read(&intake, 0, 2, 2 * SMALL_BYTES));
        assert!(more.as_mut().now_or_never().is_none());
        assert!(read(&intake, 1, 2, BUDGET_BYTES - SOURCE_BYTES).await.is_ok());
    }

    #[tokio::test]
    async fn while_the_budget_is_used_up_only_large_bodies_wait() {
        let intake = Intake::new(2);
        let hog = read(&intake, 0, 2, SOURCE_BYTES).await.unwrap();
        let mut large = Box::pin(read(&intake, 1, 2, SOURCE_BYTES));
        assert!(large.as_mut().now_or_never().is_none());
        assert!(read(&intake, 1, 1, SOURCE_BYTES).await.is_ok());
        drop(hog);
        assert!(large.await.is_ok());
    }
}
