//! Admission control: which quota a request is held to, and whether the log servers' disks have space for it.
//!
//! A disk that runs full stops its server, so a leader refuses whatever would add to a log while a disk of one of its replicas
//! is below the *low watermark*. What is left keeps the cuts and the floor going, and a rising floor frees the disk again.
//!
//! What the logs may yet write of what they have admitted is their [reserve](space), and does not count as *available*. So a server
//! never admits what it could not publish, compact and delete. The floor waits for a saved answer, so one that finds no space within a
//! grace period is not saved: its cursor expires.
//!
//! Nothing frees what a held source takes until it is released. So the write that releases it may use the reserve, and others' writes
//! to it must leave as much room as it has taken. A tenant must likewise leave as much as its own requests have taken.

mod space;

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use cutwater_control::FLOOR_STEPS;
use cutwater_protocol::{
    Cut,
    log::{
        Command, GapAnswerPiece, Overload, Registration, RegistryQuotas, Request,
        subscriptions::{Action, SubscriptionCommand},
    },
};
use cutwater_registry::Registry;
use cutwater_runtime::Instant;
use cutwater_topology::{ByteSize, Limits, Network};

use self::space::Space;
pub(crate) use self::space::{Neighbours, Reserve, Usage};

/// The most that a byte of a request takes from what is available, at one replica: in the write-ahead log, the archive, the stream,
/// two snapshots, and the stream again when it is deleted.
const AMPLIFICATION: u64 = 6;
/// A subscription's acknowledgement counts as if it had named each query, in so many bytes.
const MEMBER_BYTES: usize = 16;
/// So many replicas of a log may be on one volume.
const REPLICAS: u64 = 3;
/// A write that releases a source leaves this part of the low watermark, for the cuts.
const KEPT_FROM_A_RELEASE: u64 = 8;
/// A slow tenant's rows may take its quota `saved_answers`, and at least the room of all answers divided by this.
const ROWS_SHARE: u64 = 8;
/// The texts of a tenant's queries may take its quota `memory`, and at least this.
const MIN_TEXT_BYTES: u64 = 4 << 20;

/// Puts the tenant's quota into a request that is held to one. Quotas may change, and a replay must decide as the leader did.
pub(crate) fn with_quota(request: Request, network: &Network) -> Request {
    Request::Change(match request {
        Request::Change(Command::Register(registration)) => {
            Command::RegisterWithin { quota: network.quotas.of(&registration.tenant).queries, registration }
        }
        Request::Change(Command::RegisterAt { registration, version, .. }) => {
            let quotas = network.quotas.of(&registration.tenant);
            Command::RegisterAt {
                registration,
                version,
                quota: quotas.queries,
                memory: quotas.memory.max(MIN_TEXT_BYTES),
            }
        }
        Request::Change(Command::ReplaceAt { registration, version, .. }) => {
            let quotas = network.quotas.of(&registration.tenant);
            let text_bytes = quotas.memory.max(MIN_TEXT_BYTES);
            let quotas = RegistryQuotas { queries: quotas.queries, text_bytes, members: quotas.watched_queries };
            Command::ReplaceAt { registration, version, quotas }
        }
        Request::BeginSaving { answer, size } => {
            let quota = network.quotas.of(&answer.tenant).saved_answers;
            Command::GrantAnswer { answer, size, quota, capacity: network.limits.log_saved_answers }
        }
        Request::Change(Command::SaveWait(piece, note)) => {
            let quota = network.quotas.of(&piece.answer.tenant).saved_answers;
            Command::SaveWait(GapAnswerPiece { quota, capacity: network.limits.log_saved_answers, ..piece }, note)
        }
        Request::Change(Command::SaveRows(piece)) => {
            let capacity = network.limits.log_saved_answers;
            let quota = network.quotas.of(&piece.answer.tenant).saved_answers.max(capacity / ROWS_SHARE);
            Command::SaveRows(GapAnswerPiece { quota, capacity, ..piece })
        }
        Request::Change(Command::Subscription(command)) => {
            let quotas = network.quotas.of(&command.name.0);
            Command::Subscription(SubscriptionCommand { quotas: (quotas.queries, quotas.watched_queries), ..command })
        }
        other => return other,
    })
}

/// The least that the disks of a log's replicas have.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub(crate) available: u64,
    pub(crate) spare: u64,
}

/// What a request has to do with a hold on its source.
#[derive(Clone, Copy)]
pub(crate) enum HoldPart {
    /// The source is not held, or the request is a holder's next part.
    None,
    /// It ends a holder's transaction.
    Release,
    /// It is somebody else's, and waits behind a hold that has taken so many bytes of the log.
    Behind(u64),
}

/// What one server knows of its disk, and of what it has lately admitted.
pub(crate) struct DiskAdmission {
    low_watermark: u64,
    grace: Duration,
    pub(crate) space: Space,
    /// What was admitted since the last check, and in the interval before, which a peer may have yet to notice.
    recent: [u64; 2],
    /// What other leaders have sent since the last check.
    replicated: u64,
    /// What had been admitted at the last check, and was not yet in a log.
    in_flight: u64,
    /// About what each tenant's requests take of the registry's log. It wanes as the floor rises.
    by_tenant: BTreeMap<String, u64>,
    /// The registry's latest seal, and when an answer below it first found no space. All share that one grace period.
    seal: Cut,
    waiting_since: Option<Instant>,
    was_low: bool,
}

impl DiskAdmission {
    pub(crate) fn new(limits: &Limits, volume: Option<u64>) -> Self {
        DiskAdmission {
            low_watermark: limits.log_low_watermark,
            grace: limits.log_saving_grace,
            space: Space::new(volume),
            recent: [0; 2],
            replicated: 0,
            in_flight: 0,
            by_tenant: BTreeMap::new(),
            seal: Cut(0),
            waiting_since: None,
            was_low: false,
        }
    }

    /// Records how much of the disk is `free`, what the logs may yet write, and the size of the requests that are `in_flight`.
    pub(crate) fn update(&mut self, now: Instant, free: u64, reserve: Reserve, in_flight: u64) {
        self.space.update(now, free, reserve);
        (self.recent, self.replicated, self.in_flight) = ([0, self.recent[0]], 0, in_flight);
        let lacking = self.low_watermark.saturating_sub(self.space.available());
        match (std::mem::replace(&mut self.was_low, lacking > 0), lacking) {
            (false, 1..) => {
                let watermark = ByteSize(self.low_watermark);
                tracing::warn!(
                    free,
                    reserved = reserve.total,
                    lacking,
                    "the disk is below its low watermark of {watermark}"
                );
            }
            (true, 0) => tracing::info!(free, "the disk is above its low watermark again"),
            _ => {}
        }
    }

    /// Whether the disk was below its low watermark at the last update.
    pub(crate) fn is_low(&self) -> bool {
        self.was_low
    }

    /// Counts what another leader has sent, as that has admitted it against the same disk.
    pub(crate) fn count_replicated(&mut self, bytes: usize) {
        self.replicated += bytes as u64;
    }

    /// Gives the request that is to go to a log whose disks have so much room, or refuses it.
    /// `registry` is that log's state, if it is the registry and is at hand.
    pub(crate) fn admit(
        &mut self,
        now: Instant,
        request: Request,
        (room, hold): (Room, HoldPart),
        registry: Option<&Registry>,
    ) -> Result<Request, Overload> {
        if let Request::Change(Command::SealAndExpire { cut, .. }) = request
            && std::mem::replace(&mut self.seal, cut) != cut
        {
            self.waiting_since = None;
            self.by_tenant.retain(|_, bytes| {
                *bytes -= bytes.div_ceil(FLOOR_STEPS.into());
                *bytes > 0
            });
        }
        let Some(needed) = space_needed(&request, registry) else { return Ok(request) };
        let tenant = tenant_of(&request);
        if self.fits(needed + tenant.and_then(|name| self.by_tenant.get(name)).unwrap_or(&0), room, hold) {
            self.recent[0] += request.size() as u64;
            if let Some(tenant) = tenant {
                *self.by_tenant.entry(tenant.clone()).or_default() += needed;
            }
            return Ok(request);
        }
        match request {
            Request::Change(Command::GrantAnswer { answer, size, quota, .. })
                if registry.is_some_and(|registry| registry.bytes_to_come(&answer).is_none())
                    && now - *self.waiting_since.get_or_insert(now) >= self.grace =>
            {
                Ok(Request::Change(Command::GrantAnswer { answer, size, quota, capacity: 0 }))
            }
            Request::Change(Command::GrantAnswer { answer, .. } | Command::Save { answer, .. })
                if now - *self.waiting_since.get_or_insert(now) >= self.grace =>
            {
                Ok(Request::Change(Command::Expire(answer)))
            }
            Request::Change(Command::SaveWait(piece, _))
                if now - *self.waiting_since.get_or_insert(now) >= self.grace =>
            {
                let refused = GapAnswerPiece { bytes: Bytes::new(), capacity: 0, ..piece };
                Ok(Request::Change(Command::SaveWait(refused, Bytes::new())))
            }
            _ => Err(Overload::Disk),
        }
    }

    fn fits(&self, needed: u64, room: Room, hold: HoldPart) -> bool {
        let sharers = REPLICAS.min(1 + self.space.neighbours.count);
        let amplification = AMPLIFICATION * sharers;
        let recent = self.recent.iter().sum::<u64>();
        // The others on its volume may be admitting as much at this moment.
        let unnoticed = (sharers * self.recent[0] + self.recent[1]).max(self.in_flight);
        let available = room.available.min(self.space.available().saturating_sub(amplification * self.replicated));
        let leaves = |more: u64| available >= self.low_watermark + amplification * (unnoticed + needed + more);
        match hold {
            HoldPart::None => leaves(0),
            HoldPart::Behind(held) => leaves(held),
            HoldPart::Release => {
                room.spare >= self.low_watermark / KEPT_FROM_A_RELEASE + amplification * (recent + needed)
            }
        }
    }
}

/// The tenant that has sent a request, if one has.
fn tenant_of(request: &Request) -> Option<&String> {
    match request {
        Request::Change(
            Command::RegisterWithin { registration: Registration { tenant, .. }, .. }
            | Command::RegisterAt { registration: Registration { tenant, .. }, .. }
            | Command::ReplaceAt { registration: Registration { tenant, .. }, .. }
            | Command::AcknowledgeCursor { tenant, .. }
            | Command::Subscription(SubscriptionCommand { name: (tenant, _), .. })
            | Command::Delete { tenant, .. }
            | Command::DeleteAt { tenant, .. },
        ) => Some(tenant),
        _ => None,
    }
}

/// How many bytes must fit for a request to be admitted. Nothing, if it adds nothing, frees space or lets the floor rise.
fn space_needed(request: &Request, registry: Option<&Registry>) -> Option<u64> {
    // All the rest of an answer must fit before any more of it is taken, or it would be what stops the writes.
    let rest = |answer| registry.and_then(|registry| registry.bytes_to_come(answer));
    match request {
        Request::Change(
            Command::SealAndExpire { .. } | Command::Fail { .. } | Command::FailAfter { .. } | Command::Expire(_),
        ) => None,
        Request::Change(
            Command::DropWait { .. } | Command::Judge { .. } | Command::JudgeAt { .. } | Command::Claim { .. },
        ) => None,
        // The floor, which makes room, waits for a late start.
        Request::Change(Command::Lead { lead, .. }) if lead.is_pass() => None,
        Request::Change(Command::SaveWait(piece, _) | Command::SaveRows(piece)) => {
            Some(piece.size.min(piece.quota).saturating_sub(piece.offset))
        }
        // It may be what lets programs stop, or the floor rise.
        Request::Change(Command::SetCatalog(_) | Command::ResumeCatalog(_)) => None,
        Request::Change(Command::Delete { tenant, name } | Command::DeleteAt { tenant, name, .. })
            if registry.is_some_and(|all| all.has(tenant, name)) =>
        {
            None
        }
        Request::Change(Command::Subscription(SubscriptionCommand { action: Action::Delete(version), .. }))
            if version.query.is_some() =>
        {
            None
        }
        Request::Change(Command::Subscription(SubscriptionCommand {
            name,
            action: Action::AcknowledgeCursor { .. } | Action::NoteHeld(_),
            ..
        })) => Some((request.size() + MEMBER_BYTES * registry.map_or(0, |registry| registry.members_of(name))) as u64),
        Request::Change(Command::GrantAnswer { size, quota, .. }) if *size == 0 || size > quota => None,
        Request::Change(Command::GrantAnswer { answer, size, .. }) => rest(answer).or(Some(*size)),
        Request::Change(Command::Save { answer, piece, .. }) => rest(answer).or(Some(piece.len() as u64)),
        Request::Write { .. } | Request::Change(_) => Some(request.size() as u64),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use cutwater_protocol::{Epoch, Position, log::subscriptions::Acknowledged};

    use super::*;

    #[test]
    fn acknowledging_a_subscription_needs_as_much_room_as_naming_its_queries() {
        let (mut registry, mut position, tenant) = (Registry::default(), Position(0), || "t".to_owned());
        let on = |action| {
            Command::Subscription(SubscriptionCommand {
                name: (tenant(), "s".into()),
                action,
                now: 0,
                quotas: (1000, 1000),
            })
        };
        let names = Vec::from_iter((0..1000).map(|n| format!("query-{n}")));
        let register = |name: &String| Command::RegisterWithin {
            registration: Registration { tenant: tenant(), name: name.clone(), text: String::new(), views: Vec::new() },
            quota: 1000,
        };
        let define = on(Action::Define { queries: None, hold_above: None, version: registry.version("t", "") });
        for command in names.iter().map(register).chain([define]) {
            registry.apply(command, &mut position, &mut Default::default());
        }
        let (cursor @ (epoch, cut), behind) = ((Epoch { began: 1, nonce: 1 }, Cut(1)), Default::default());
        let acked = Acknowledged { cursor, position, time: 0, unchanged_since: cut, behind: [behind; 2] };
        let needed = |command| space_needed(&Request::Change(command), Some(&registry));
        let named =
            Command::AcknowledgeCursor { tenant: tenant(), names, cursor: (epoch, cut, behind), registry: position };
        assert!(needed(on(Action::AcknowledgeCursor { acked, macs: [0; 2], lease: None })) >= needed(named));
    }

    #[test]
    fn three_leaders_on_one_volume_together_leave_its_watermark() {
        const WRITE: u64 = 1 << 20;
        let (limits, spare) = (Limits::default(), 180 * WRITE);
        let mut admission = DiskAdmission::new(&limits, Some(1));
        admission.update(Instant::START, limits.log_low_watermark + spare, Reserve::default(), 0);
        admission.space.neighbours.count = 2;
        let room = Room { available: u64::MAX, spare: u64::MAX };
        while admission.fits(WRITE, room, HoldPart::None) {
            admission.recent[0] += WRITE;
        }
        // Each may have admitted its last write at the same moment.
        let together = REPLICAS * (admission.recent[0] - WRITE);
        assert!(together > 0 && together * AMPLIFICATION * REPLICAS <= spare, "{together}");
    }
}
