//! Admission control: which quota a request is held to, and whether the log servers' disks have space for it.
//!
//! A disk that runs full stops its server, so a leader refuses whatever would add to a log while a disk of one of its replicas
//! is below the *low watermark*. What is left keeps the cuts and the floor going, and a rising floor frees the disk again.
//!
//! Only compaction frees anything, and it writes before it removes: a snapshot of the log and one of its stream, each at most
//! as large as what the log stores. So that much does not count as *available*, and a server never admits what it could not
//! compact. The floor waits for a saved answer, so one that finds no space within a grace period is not saved: its cursor expires.

use std::time::Duration;

use bytes::Bytes;
use cutwater_protocol::{
    Cut,
    log::{Command, GapAnswerPiece, Overload, Request},
};
use cutwater_runtime::Instant;
use cutwater_topology::{ByteSize, FORMAT_8, Limits, Network};

use crate::machine::Registry;

/// How many times a byte of a log may be written anew by a compaction.
const COMPACTED_COPIES: u64 = 2;
/// The most that a byte of a request takes from what is available: those, and in the write-ahead log, the archive and the stream.
const AMPLIFICATION: u64 = COMPACTED_COPIES + 3;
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
        Request::BeginSaving { answer, size } => {
            let quota = network.quotas.of(&answer.tenant).saved_answers;
            Command::GrantWithin { answer, size, quota, capacity: network.limits.log_saved_answers }
        }
        Request::Change(Command::SaveGapAnswer(piece)) => {
            let quota = network.quotas.of(&piece.answer.tenant).saved_answers;
            Command::SaveGapAnswer(GapAnswerPiece { quota, capacity: network.limits.log_saved_answers, ..piece })
        }
        other => return other,
    })
}

/// The form in which a request is logged while this format is in force.
pub(crate) fn in_format(request: Request, format: u32) -> Request {
    match request {
        Request::Change(Command::Seal { epoch, cut }) if format >= FORMAT_8 => {
            Request::Change(Command::SealAndExpire { epoch, cut })
        }
        other => other,
    }
}

/// What one server knows of its disk, and of what it has lately admitted.
pub(crate) struct DiskAdmission {
    low_watermark: u64,
    grace: Duration,
    available: u64,
    /// What was admitted since the last check, and in the interval before, which a peer may have yet to notice.
    admitted: [u64; 2],
    /// The registry's latest seal, and when an answer below it first found no space. All share that one grace period.
    seal: Cut,
    waiting_since: Option<Instant>,
}

impl DiskAdmission {
    pub(crate) fn new(limits: &Limits) -> Self {
        DiskAdmission {
            low_watermark: limits.log_low_watermark,
            grace: limits.log_saving_grace,
            available: u64::MAX,
            admitted: [0; 2],
            seal: Cut(0),
            waiting_since: None,
        }
    }

    /// The bytes that were available on this server's disk at the last check.
    pub(crate) fn available(&self) -> u64 {
        self.available
    }

    /// Records how much of the disk is `free`, and how much of it the logs have `stored`.
    pub(crate) fn update(&mut self, free: u64, stored: u64) {
        let was_low = self.available < self.low_watermark;
        self.available = free.saturating_sub(COMPACTED_COPIES * stored);
        self.admitted = [0, self.admitted[0]];
        match (was_low, self.low_watermark.saturating_sub(self.available)) {
            (false, lacking @ 1..) => {
                let watermark = ByteSize(self.low_watermark);
                tracing::warn!(free, stored, lacking, "the disk is below its low watermark of {watermark}");
            }
            (true, 0) => tracing::info!(free, "the disk is above its low watermark again"),
            _ => {}
        }
    }

    /// Gives the request that is to go to a log whose fullest disk has so much `available`, or refuses it.
    /// `registry` is that log's state, if it is the registry and is at hand.
    pub(crate) fn admit(
        &mut self,
        now: Instant,
        request: Request,
        available: u64,
        registry: Option<&Registry>,
    ) -> Result<Request, Overload> {
        if let Request::Change(Command::Seal { cut, .. }) = request
            && std::mem::replace(&mut self.seal, cut) != cut
        {
            self.waiting_since = None;
        }
        let Some(needed) = space_needed(&request, registry) else { return Ok(request) };
        if available >= self.low_watermark + AMPLIFICATION * (self.admitted.iter().sum::<u64>() + needed) {
            self.admitted[0] += request.size() as u64;
            return Ok(request);
        }
        match request {
            Request::Change(Command::GrantWithin { answer, .. } | Command::Save { answer, .. })
                if now - *self.waiting_since.get_or_insert(now) >= self.grace =>
            {
                Ok(Request::Change(Command::Expire(answer)))
            }
            Request::Change(Command::SaveGapAnswer(piece))
                if now - *self.waiting_since.get_or_insert(now) >= self.grace =>
            {
                let refused = GapAnswerPiece { bytes: Bytes::new(), capacity: 0, ..piece };
                Ok(Request::Change(Command::SaveGapAnswer(refused)))
            }
            _ => Err(Overload::Disk),
        }
    }
}

/// How many bytes must fit for a request to be admitted. Nothing, if it adds nothing, frees space or lets the floor rise.
fn space_needed(request: &Request, registry: Option<&Registry>) -> Option<u64> {
    // All the rest of an answer must fit before any more of it is taken, or it would be what stops the writes.
    let rest = |answer| registry.and_then(|registry| registry.bytes_to_come(answer));
    match request {
        Request::Change(Command::Seal { .. } | Command::Fail { .. } | Command::Expire(_)) => None,
        Request::Change(Command::SealQueries { .. } | Command::Postpone(_) | Command::DropGapAnswers { .. }) => None,
        Request::Change(Command::SaveGapAnswer(piece)) => {
            Some(piece.size.min(piece.quota).saturating_sub(piece.offset))
        }
        // It may be what lets programs stop, or the floor rise.
        Request::Change(Command::SetCatalog(_)) => None,
        Request::Change(Command::Delete { tenant, name } | Command::DeleteAt { tenant, name, .. })
            if registry.is_some_and(|all| all.has(tenant, name)) =>
        {
            None
        }
        Request::Change(Command::GrantWithin { size, quota, .. }) if *size == 0 || size > quota => None,
        Request::Change(Command::GrantWithin { answer, size, .. }) => rest(answer).or(Some(*size)),
        Request::Change(Command::Save { answer, piece, .. }) => rest(answer).or(Some(piece.len() as u64)),
        Request::Write { .. } | Request::Change(_) => Some(request.size() as u64),
        _ => None,
    }
}
