//! Archives the answers at [pins](crate::tenant::Pins) in the registry, and tells up to which cut the floor may rise for them.
//!
//! A pin is due once the cut log has sealed a later cut, or once a quota is about to take its diffs. A wait is also due while its gap is open.
//! A pin's answer is then read from its tenant, or [recomputed](crate::recompute) if no diffs lead back there. Both copies do so, and remember nothing across a restart.
//!
//! The floor waits for the *upper*: the first pin that is not archived, or else the seal. No tenant may stop the floor of all for longer
//! than `Limits::tenant_lag`, so a pin that has waited that long for its own tenant is archived late. Half way there, the tenant's
//! rows at an acknowledged cut are kept, so that this does not depend on the evaluators' disks.
//!
//! A tenant that is behind holds the seal back too. So the time of its acks runs from when it fell behind, and they are due half way.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    task::Poll,
    time::Duration,
};

use cutwater_protocol::Cut;
use cutwater_rows::Changes;
use cutwater_runtime::Instant;

use crate::{
    events::{Pin, PinKind, ReadRequest, Requester, SignedRows},
    registry_client::{Refusal, RegistryClient},
    schedule::Tenants,
    tenant::Tenant,
    tenant_id::TenantId,
};

/// How many answers are being read from their tenants or sent at once.
const MAX_SAVES: usize = 16;
/// A tenant is stalled once a read has waited so long for its turn to end. Its reads then take no slot from others.
const STALL: Duration = Duration::from_secs(1);
/// The floor waits so much longer for a tenant's rows to be kept. It must not wait for a disk that hangs.
const KEEP_TIMEOUT: Duration = Duration::from_secs(30);
/// An answer is sent again if the registry's stream has not told of it after so long.
const RESEND: Duration = Duration::from_secs(10);
/// The tenants that are behind are surveyed so many times within `Limits::tenant_lag`.
const SURVEYS: u32 = 32;

#[derive(Default)]
pub(crate) struct Archiver {
    /// The pins that are due, each with the time since which it has waited for nothing but its tenant.
    due: BTreeMap<Pin, Instant>,
    /// Those that the floor waits for.
    awaited: BTreeSet<Pin>,
    /// Those whose tenants are to be asked when there is a slot.
    queued: BTreeSet<Pin>,
    /// Those that are being read, and since when.
    reading: BTreeMap<Pin, Instant>,
    sending: BTreeSet<Pin>,
    /// Those that the registry has taken, and when.
    sent: BTreeMap<Pin, Instant>,
    stalled: BTreeSet<TenantId>,
    /// The time of the last survey, and the cut that had been ingested then.
    surveyed: Option<(Instant, Cut)>,
    /// The acks of the tenants that it found behind, and since when each has been.
    behind: BTreeMap<Pin, Instant>,
    /// The seal at the last review, and whether any pin was awaited then.
    reviewed: (Cut, bool),
}

impl Archiver {
    /// Takes pins that are due, which it may have already. They have waited for their tenants `since` then.
    pub(crate) fn add(&mut self, since: Instant, pins: impl IntoIterator<Item = Pin>) {
        for pin in pins {
            self.due.entry(pin).or_insert_with(|| {
                self.awaited.insert(pin);
                self.queued.insert(pin);
                since
            });
        }
    }

    /// Finds the acks of the tenants that have not come to the cut of the last survey. Those that are still there after half of the `limit` are due.
    fn survey(&mut self, now: Instant, limit: Duration, tenants: &mut Tenants) {
        if self.surveyed.is_some_and(|(then, _)| now - then < limit / SURVEYS) {
            return;
        }
        let ingested = tenants.backlog.slowest().0.unwrap_or_default();
        let Some((then, cut)) = self.surveyed.replace((now, ingested)) else { return };
        let earlier = std::mem::take(&mut self.behind);
        for pin in tenants.acks_of_those_behind(cut) {
            let since = earlier.get(&pin).copied().unwrap_or(then);
            self.behind.insert(pin, since);
            self.add(since, (now - since >= limit / 2).then_some(pin));
        }
    }

    /// Whether the upper may have risen to the seal since the last review.
    pub(crate) fn has_news(&self, tenants: &Tenants) -> bool {
        let (sealed, was_awaiting) = self.reviewed;
        sealed != tenants.backlog.sealed || was_awaiting && self.first_awaited() >= sealed
    }

    fn first_awaited(&self) -> Cut {
        self.awaited.first().map_or(Cut(u64::MAX), |pin| pin.cut)
    }

    /// Looks at every pin that is due, and returns the upper. The streams were at `ingested` as long ago as the `limit` is.
    pub(crate) fn review(
        &mut self,
        (now, limit, ingested): (Instant, Duration, Cut),
        tenants: &mut Tenants,
        client: &mut RegistryClient,
    ) -> io::Result<Cut> {
        let waits = tenants.review_waits();
        self.add(now, waits);
        self.survey(now, limit, tenants);
        self.sent.retain(|_, at| now - *at < RESEND);
        let slow = self.reading.iter().filter(|&(_, &since)| now - since >= STALL).map(|(pin, _)| pin.tenant);
        self.stalled = slow.filter(|&id| tenants.get(id).is_some_and(Tenant::owes_an_answer)).collect();

        let mut to_recompute = BTreeMap::<_, Vec<_>>::new();
        for (pin, mut since) in Vec::from_iter(self.due.iter().map(|(&pin, &since)| (pin, since))) {
            if !tenants.is_unarchived(pin) {
                self.forget(pin);
                continue;
            }
            let is_late = now - since >= limit / 2;
            if self.is_sent(pin) {
                continue;
            } else if !has_diffs(pin, tenants) || is_late && pin.kind == PinKind::Wait {
                to_recompute.entry((pin.cut, pin.tenant, pin.kind)).or_default().push(pin);
            } else if self.is_readable(pin, tenants) {
                self.queued.insert(pin);
            } else if !self.stalled.contains(&pin.tenant)
                && !tenants.is_working_towards(pin.tenant, readable(pin, tenants))
            {
                since = now;
                self.due.insert(pin, now);
            }
            let is_passed = pin.cut < tenants.history.floor;
            let has_rows = pin.kind == PinKind::Wait || is_late && tenants.recomputed.keep_rows(pin.tenant, pin.cut);
            if is_passed || pin.cut <= ingested && now - since >= if has_rows { limit } else { limit + KEEP_TIMEOUT } {
                self.awaited.remove(&pin);
            }
        }
        for pins in to_recompute.into_values() {
            self.recompute(pins, tenants, client)?;
        }
        let sealed = tenants.backlog.sealed;
        self.reviewed = (sealed, self.first_awaited() < sealed);
        Ok(self.first_awaited().min(sealed).min(tenants.first_wait_without_room()))
    }

    /// Has the answers of one tenant's pins at one cut evaluated from scratch.
    fn recompute(&mut self, mut pins: Vec<Pin>, tenants: &mut Tenants, client: &mut RegistryClient) -> io::Result<()> {
        let Pin { cut, tenant, kind, .. } = pins[0];
        if cut < tenants.history.floor {
            // Only kept rows can give them, and whoever has those sees to it.
            _ = kind == PinKind::Ack && tenants.recomputed.fetch_rows(tenant, cut);
            return Ok(());
        }
        pins.retain(|pin| tenants.past(tenant, &[]).has_answer(pin.query, cut));
        match tenants.recompute(tenant, &Vec::from_iter(pins.iter().map(|pin| pin.query)), cut) {
            Poll::Ready(Ok(answers)) => {
                pins.into_iter().zip(answers).try_for_each(|(pin, rows)| self.send(pin, &rows, tenants, client))?;
            }
            Poll::Ready(Err(index)) if kind == PinKind::Wait => tenants.give_up(pins[index], Refusal::Final),
            // The other copy may have the diffs.
            Poll::Ready(Err(_)) | Poll::Pending => {}
        }
        Ok(())
    }

    /// Whether a pin is queued, and there is a slot for it.
    pub(crate) fn has_more(&self) -> bool {
        let with_slots = || self.reading.keys().filter(|pin| !self.stalled.contains(&pin.tenant)).count();
        !self.queued.is_empty() && with_slots() + self.sending.len() < MAX_SAVES
    }

    /// Takes what the registry has answered, and asks the tenants for the next answers.
    pub(crate) fn poll(&mut self, now: Instant, tenants: &mut Tenants, client: &mut RegistryClient) {
        for (pin, outcome) in client.take_saved() {
            self.sending.remove(&pin);
            match outcome {
                Ok(()) => _ = self.sent.insert(pin, now),
                Err(refusal) => tenants.give_up(pin, refusal),
            }
        }
        while let Some(&pin) = self.awaited.first().filter(|&&pin| !tenants.is_unarchived(pin)) {
            self.forget(pin);
        }
        while self.has_more()
            && let Some(pin) = self.queued.pop_first()
        {
            let is_new = !self.reading.contains_key(&pin) && !self.is_sent(pin) && tenants.is_unarchived(pin);
            if is_new && has_diffs(pin, tenants) && self.is_readable(pin, tenants) {
                self.reading.insert(pin, now);
                tenants.request_read(pin.tenant, pin.cut, Requester::Save(pin), ReadRequest::AsOf([pin.query].into()));
            }
        }
    }

    /// A pin's read has completed, as of a later cut if the diffs have gone meanwhile.
    pub(crate) fn on_read(
        &mut self,
        (pin, as_of): (Pin, Cut),
        parts: &[SignedRows],
        tenants: &Tenants,
        client: &mut RegistryClient,
    ) -> io::Result<()> {
        self.stalled.remove(&pin.tenant);
        if self.reading.remove(&pin).is_none() || as_of != pin.cut {
            return Ok(());
        }
        self.send(pin, parts.first().map_or(&Changes::default(), |part| &part.rows), tenants, client)
    }

    /// Sends a pin's answer, whose rows are sorted.
    pub(crate) fn send(
        &mut self,
        pin: Pin,
        rows: &Changes,
        tenants: &Tenants,
        client: &mut RegistryClient,
    ) -> io::Result<()> {
        if let Some(tenant) = tenants.get(pin.tenant).filter(|_| !self.is_sent(pin) && tenants.is_unarchived(pin))
            && let Some(upload) = tenant.upload(pin, rows, &tenants.history)?
        {
            self.sending.insert(pin);
            client.save(pin, upload);
        }
        Ok(())
    }

    /// Whether an answer of a tenant is on its way to the registry.
    pub(crate) fn is_saving(&self, tenant: TenantId) -> bool {
        self.sending.iter().chain(self.sent.keys()).any(|pin| pin.tenant == tenant)
    }

    fn is_sent(&self, pin: Pin) -> bool {
        self.sending.contains(&pin) || self.sent.contains_key(&pin)
    }

    fn is_readable(&self, pin: Pin, tenants: &mut Tenants) -> bool {
        !self.stalled.contains(&pin.tenant) && tenants.cut(pin.tenant) >= readable(pin, tenants)
    }

    fn forget(&mut self, pin: Pin) {
        self.due.remove(&pin);
        self.awaited.remove(&pin);
        self.reading.remove(&pin);
        self.sent.remove(&pin);
    }
}

/// Whether a pin's answer can be worked out from the present one.
fn has_diffs(pin: Pin, tenants: &Tenants) -> bool {
    tenants.get(pin.tenant).and_then(|tenant| tenant.live(pin.query)).is_some_and(|query| query.since <= pin.cut)
}

/// The cut that its tenant must have come to for that.
fn readable(pin: Pin, tenants: &Tenants) -> Cut {
    pin.cut.max(tenants.history.start)
}
