//! Quotas that count things. Whoever uses some holds a permit, so nothing is left counted when a client goes.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicU64, Ordering},
};

use cutwater_topology::{Quota, QuotaExceeded, Quotas};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What is left of one subject's quota.
#[derive(Debug)]
pub(crate) struct QuotaCounter {
    /// It only counts: it has far more permits than any limit, which can then change.
    permits: Arc<Semaphore>,
    quota: Quota,
    limit: AtomicU64,
}

impl QuotaCounter {
    pub(crate) fn new(quotas: Quotas, quota: Quota) -> Self {
        QuotaCounter { permits: Semaphore::new(Semaphore::MAX_PERMITS).into(), quota, limit: quotas.get(quota).into() }
    }

    pub(crate) fn set_limit(&self, quotas: Quotas) {
        self.limit.store(quotas.get(self.quota), Ordering::Relaxed);
    }

    pub(crate) fn take(&self, amount: usize) -> Result<OwnedSemaphorePermit, QuotaExceeded> {
        let (permit, limit) =
            (self.permits.clone().try_acquire_many_owned(amount as u32), self.limit.load(Ordering::Relaxed));
        let used = Semaphore::MAX_PERMITS - self.permits.available_permits();
        permit.ok().filter(|_| used as u64 <= limit).ok_or(QuotaExceeded { quota: self.quota, limit })
    }
}

/// A part of a quota whose size can change. It counts until its last clone is dropped.
#[derive(Clone, Debug)]
pub struct QuotaShare(Arc<(Arc<QuotaCounter>, Mutex<OwnedSemaphorePermit>)>);

impl QuotaShare {
    pub(crate) fn take(counter: &Arc<QuotaCounter>, amount: usize) -> Result<Self, QuotaExceeded> {
        Ok(QuotaShare((counter.clone(), counter.take(amount)?.into()).into()))
    }

    /// Only growth can be refused.
    pub(crate) fn resize(&self, amount: usize) -> Result<(), QuotaExceeded> {
        let (counter, permit) = &*self.0;
        let mut permit = permit.lock().expect("a panic ends the process");
        match permit.num_permits() {
            held if held < amount => permit.merge(counter.take(amount - held)?),
            held => drop(permit.split(held - amount)),
        }
        Ok(())
    }
}

impl PartialEq for QuotaShare {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for QuotaShare {}
